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
)

// payoutTemplate lists the members before the type, in canonical order.
var payoutTemplate = [...]struct {
	// prefix is the text before the value. The first member has a brace for the comma.
	prefix string
	// presenceBit is 0 for a required member.
	presenceBit uint64
	source      memberSource
}{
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

// splitPayout sets texts to the private members, if the message fits the template.
func splitPayout(request *Request, texts *[len(payoutTemplate)][]byte) (presence uint64, isPayout bool) {
	rest, delimiter := request.GetMessage(), byte('{')
	for i := range payoutTemplate {
		member := &payoutTemplate[i]
		if len(rest) < len(member.prefix) || rest[0] != delimiter || string(rest[1:len(member.prefix)]) != member.prefix[1:] {
			if member.presenceBit == 0 {
				return 0, false
			}
			continue
		}
		rest = rest[len(member.prefix):]
		length := findClosingQuote(rest)
		switch {
		case length < 0,
			member.source == fromKeyID && !bytes.Equal(rest[:length], request.KeyID),
			member.source == fromRequestID && !bytes.Equal(rest[:length], request.ID):
			return 0, false
		case member.source == fromText:
			texts[i] = rest[:length]
		}
		presence |= member.presenceBit
		rest, delimiter = rest[length+1:], ','
	}
	return presence, string(rest) == getPayoutSuffix(presence)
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
	presence, start := reader.ReadBits(optionalMemberBits), len(data)
	for i := range payoutTemplate {
		member := &payoutTemplate[i]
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
		}
		data = append(data, '"')
	}
	data[start] = '{'
	return append(data, getPayoutSuffix(presence)...)
}
