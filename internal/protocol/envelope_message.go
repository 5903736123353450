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

func packMessage(writer *textcode.Writer, request *Request) {
	var texts [len(payoutTemplate)][]byte
	presence, suffix := splitMembers(request, payoutTemplate[:], texts[:])
	if string(suffix) != getPayoutSuffix(presence) {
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

func unpackMessage(reader *textcode.Reader, data, requestID, keyID []byte) []byte {
	if reader.ReadBits(1) == 0 {
		return append(data, reader.ReadBytes(uint(reader.ReadBits(messageSizeBits)))...)
	}
	presence := reader.ReadBits(optionalMemberBits)
	return append(unpackMembers(reader, payoutTemplate[:], presence, data, requestID, keyID), getPayoutSuffix(presence)...)
}

// unpackMembers appends a payout up to its type.
func unpackMembers(reader *textcode.Reader, template []templateMember, presence uint64, data, requestID, keyID []byte) []byte {
	start := len(data)
	for i := range template {
		member := &template[i]
		if presence&member.presenceBit != member.presenceBit {
			continue
		}
		data = append(data, member.prefix...)
		switch member.source {
		case fromText:
			data = reader.AppendText(data)
		case fromKeyID:
			data = append(data, keyID...)
		case fromRequestID:
			data = append(data, requestID...)
		case fromBlindingID, fromHash:
			data = appendBinaryMember(reader, data, member.source)
		}
		data = append(data, '"')
	}
	data[start] = '{'
	return data
}
