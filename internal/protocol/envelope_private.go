package protocol

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/purlane/custody/internal/protocol/textcode"
)

// In a frame of privateFrameVersion each message starts with one more bit. After a 0 it is
// packed as in any other frame. After a 1 it is a private payout: as a payout of payoutTemplate,
// but with the bytes of its blinding ID and of its hash in place of their text.

// The bits of the optional members of a private payout.
const (
	hasPrivatePayBy = 1 << iota
	hasPrivateReplaces
	privateMemberBits = iota
)

const (
	privatePayoutSuffix = `,"type":"custody/payout/v4"}`

	blindingIDSize, instructionHashSize = 4, 32
)

var privateTemplate = [...]templateMember{
	{`,"amount":"`, 0, fromText},
	{`,"blinding_id":"`, 0, fromBlindingID},
	{`,"currency":"`, 0, fromText},
	{`,"executing_bank":"`, 0, fromText},
	{`,"instruction_hash":"`, 0, fromHash},
	{`,"key_id":"`, 0, fromKeyID},
	{`,"pay_by":"`, hasPrivatePayBy, fromText},
	{`,"replaces":"`, hasPrivateReplaces, fromText},
	{`,"request_id":"`, 0, fromRequestID},
}

// getBinarySize returns the number of bytes that a member of source is packed to, or 0.
func (s memberSource) getBinarySize() int {
	switch s {
	case fromBlindingID:
		return blindingIDSize
	case fromHash:
		return instructionHashSize
	default:
		return 0
	}
}

func (s memberSource) appendEncoded(text, value []byte) []byte {
	if s == fromBlindingID {
		return hex.AppendEncode(text, value)
	}
	return base64.StdEncoding.AppendEncode(text, value)
}

// appendDecoded reports false unless appendEncoded restores text.
func (s memberSource) appendDecoded(values, text []byte) (extended []byte, isExact bool) {
	var encoded [2 * instructionHashSize]byte
	if len(text) > len(encoded) {
		return values, false
	}
	if s == fromBlindingID {
		extended, _ = hex.AppendDecode(values, text) // The comparison detects each error.
	} else {
		extended, _ = base64.StdEncoding.AppendDecode(values, text)
	}
	value := extended[len(values):]
	return extended, len(value) == s.getBinarySize() && bytes.Equal(s.appendEncoded(encoded[:0], value), text)
}

// splitPrivatePayout is splitPayout for privateTemplate. It appends the bytes of the binary members to values.
func splitPrivatePayout(request *Request, texts *[len(privateTemplate)][]byte, values []byte) (presence uint64, extended []byte, isPrivate bool) {
	if !bytes.HasSuffix(request.GetMessage(), []byte(privatePayoutSuffix)) {
		return 0, nil, false
	}
	presence, suffix := splitMembers(request, privateTemplate[:], texts[:])
	isPrivate = string(suffix) == privatePayoutSuffix
	for i := 0; i < len(texts) && isPrivate; i++ {
		if source := privateTemplate[i].source; source.getBinarySize() > 0 {
			values, isPrivate = source.appendDecoded(values, texts[i])
		}
	}
	return presence, values, isPrivate
}

func packPrivateMessage(writer *textcode.Writer, request *Request) {
	var texts [len(privateTemplate)][]byte
	var buffer [2 * instructionHashSize]byte
	presence, values, isPrivate := splitPrivatePayout(request, &texts, buffer[:0])
	if !isPrivate {
		writer.WriteBits(0, 1)
		packMessage(writer, request)
		return
	}
	writer.WriteBits(presence<<1|1, 1+privateMemberBits)
	for i, text := range &texts {
		if size := privateTemplate[i].source.getBinarySize(); size > 0 {
			for word := range slices.Chunk(values[:size], 4) {
				writer.WriteBits(uint64(binary.LittleEndian.Uint32(word)), 32)
			}
			values = values[size:]
		} else if text != nil {
			writer.WriteText(text)
		}
	}
}

// appendBinaryMember reads the bytes of a member of source, and appends its text.
func appendBinaryMember(reader *textcode.Reader, data []byte, source memberSource) []byte {
	var buffer [instructionHashSize]byte
	value := buffer[:source.getBinarySize()]
	for word := range slices.Chunk(value, 4) {
		binary.LittleEndian.PutUint32(word, uint32(reader.ReadBits(32)))
	}
	return source.appendEncoded(data, value)
}

func unpackPrivateMessage(reader *textcode.Reader, data []byte, request *Request) []byte {
	if reader.ReadBits(1) == 1 {
		data = unpackMembers(reader, privateTemplate[:], reader.ReadBits(privateMemberBits), data, request)
		return append(data, privatePayoutSuffix...)
	}
	data = unpackMessage(reader, data, request)
	request.Opening = data[request.OpeningOffset:]
	if reader.IsValid() {
		if _, _, isPrivate := splitPrivatePayout(request, new([len(privateTemplate)][]byte), nil); isPrivate {
			reader.Invalidate()
		}
	}
	return data
}
