package protocol

import (
	"bytes"

	"github.com/purlane/custody/internal/protocol/textcode"
)

// A packed message starts with one bit. After a 0 it has its size and its bytes. After
// a 1 it is a payout: a bit for each optional member that is present, and the text of
// each private member, still escaped. The other members follow from the request.
//
// This is a stored format, so it must not follow changes of package receipt. It checks
// nothing: a message that differs from the template in any byte is stored whole.

// The bits of the optional members of a payout.
const (
	hasAccount = 1 << iota
	hasExecutingBank
	hasPayBy
	hasReplaces
	optionalMemberBits = iota
)

type memberSource uint8

const (
	fromText memberSource = iota
	fromKeyID
	fromRequestID
	fromBlindingID
	fromHash
)

type templateMember struct {
	// prefix is the text before the value. The first member has a brace for the comma.
	prefix string
	// presenceBit is 0 for a required member.
	presenceBit uint64
	source      memberSource
}

// payoutTemplate lists the members before the type, in canonical order.
var payoutTemplate = [...]templateMember{
	{`,"account":"`, hasAccount, fromText},
	{`,"amount":"`, 0, fromText},
	{`,"beneficiary":"`, 0, fromText},
	{`,"currency":"`, 0, fromText},
	{`,"executing_bank":"`, hasExecutingBank, fromText},
	{`,"key_id":"`, 0, fromKeyID},
	{`,"pay_by":"`, hasPayBy, fromText},
	{`,"reference":"`, 0, fromText},
	{`,"replaces":"`, hasReplaces, fromText},
	{`,"request_id":"`, 0, fromRequestID},
}

func getPayoutSuffix(presence uint64) string {
	switch {
	case presence&hasReplaces != 0:
		return `,"type":"custody/payout/v3"}`
	case presence != 0:
		return `,"type":"custody/payout/v2"}`
	default:
		return `,"type":"custody/payout/v1"}`
	}
}

// splitPayout is splitMembers for payoutTemplate. It reports whether the message is packed as a payout.
func splitPayout(request *Request, texts *[len(payoutTemplate)][]byte) (presence uint64, isPayout bool) {
	presence, suffix := splitMembers(request, payoutTemplate[:], texts[:])
	return presence, string(suffix) == getPayoutSuffix(presence)
}

func packMessage(writer *textcode.Writer, request *Request) {
	var texts [len(payoutTemplate)][]byte
	presence, isPayout := splitPayout(request, &texts)
	if !isPayout {
		writer.WriteBits(uint64(len(request.GetMessage()))<<1, 1+messageSizeBits)
		writer.WriteBytes(request.GetMessage())
		return
	}
	writer.WriteBits(presence<<1|1, 1+optionalMemberBits)
	for _, text := range &texts {
		if text != nil {
			writer.WriteText(text)
		}
	}
}

// splitMembers sets texts to the members that do not follow from the request, and returns the rest
// of the message. That is nil if the message does not fit template.
func splitMembers(request *Request, template []templateMember, texts [][]byte) (presence uint64, suffix []byte) {
	rest, delimiter := request.GetMessage(), byte('{')
	for i := range template {
		member := &template[i]
		if len(rest) < len(member.prefix) || rest[0] != delimiter || string(rest[1:len(member.prefix)]) != member.prefix[1:] {
			if member.presenceBit == 0 {
				return 0, nil
			}
			continue
		}
		rest = rest[len(member.prefix):]
		length := findClosingQuote(rest)
		switch {
		case length < 0,
			member.source == fromKeyID && !bytes.Equal(rest[:length], request.KeyID),
			member.source == fromRequestID && !bytes.Equal(rest[:length], request.ID):
			return 0, nil
		case member.source != fromKeyID && member.source != fromRequestID:
			texts[i] = rest[:length]
		}
		presence |= member.presenceBit
		rest, delimiter = rest[length+1:], ','
	}
	return presence, rest
}

// findClosingQuote returns the offset of the first unescaped quote, or -1.
func findClosingQuote(text []byte) int {
	if offset := bytes.IndexByte(text, '"'); offset <= 0 || text[offset-1] != '\\' {
		return offset
	}
	for offset := 0; offset < len(text); offset++ {
		switch text[offset] {
		case '\\':
			offset++
		case '"':
			return offset
		}
	}
	return -1
}

// unpackMessage appends the message of request, whose IDs and OpeningOffset are set.
func unpackMessage(reader *textcode.Reader, data []byte, request *Request) []byte {
	if reader.ReadBits(1) == 1 {
		presence := reader.ReadBits(optionalMemberBits)
		return append(unpackMembers(reader, payoutTemplate[:], presence, data, request), getPayoutSuffix(presence)...)
	}
	data = append(data, reader.ReadBytes(uint(reader.ReadBits(messageSizeBits)))...)
	request.Opening = data[request.OpeningOffset:]
	if reader.IsValid() {
		if _, isPayout := splitPayout(request, new([len(payoutTemplate)][]byte)); isPayout {
			reader.Invalidate()
		}
	}
	return data
}

// unpackMembers appends a payout up to its type. It fails unless splitMembers finds the same members in it.
func unpackMembers(reader *textcode.Reader, template []templateMember, presence uint64, data []byte, request *Request) []byte {
	start, escapeCount := len(data), reader.CountEscapes()
	for i := range template {
		member := &template[i]
		if presence&member.presenceBit != member.presenceBit {
			continue
		}
		data = append(data, member.prefix...)
		valueOffset := len(data)
		switch member.source {
		case fromText:
			data = reader.AppendText(data)
		case fromKeyID:
			data = append(data, request.KeyID...)
		case fromRequestID:
			data = append(data, request.ID...)
		case fromBlindingID, fromHash:
			data = appendBinaryMember(reader, data, member.source)
		}
		data = append(data, '"')
		// A valid key ID has no quote or backslash, and a text has them only as escapes.
		if member.source == fromRequestID || reader.CountEscapes() != escapeCount {
			escapeCount = reader.CountEscapes()
			if valueOffset+findClosingQuote(data[valueOffset:]) != len(data)-1 {
				reader.Invalidate()
			}
		}
	}
	data[start] = '{'
	return data
}
