package protocol

import (
	"bytes"
	"fmt"

	"github.com/purlane/custody/internal/protocol/textcode"
)

const maxEncodedRequestSize = 1 + MaxRequestIDSize + 1 + MaxNameSize + 2 + SaltSize + MaxMessageSize

// DecodeOpenings returns the salt and message at each of offsets, which are Request.OpeningOffset values in
// ascending order. It is for packed frames that ParseFrame has accepted before. Unlike DecodeFrame, it
// stops after the last of offsets, and only measures the other messages.
func DecodeOpenings(frame []byte, offsets []int) ([][]byte, error) {
	if !IsPackedFrame(frame) {
		return nil, errMalformedFrame
	}
	decoder, err := newFrameDecoder(frame)
	if err != nil {
		return nil, err
	}
	// The IDs of a request refer to those of the previous one, so two buffers alternate.
	var requests [2]Request
	capacity := min(decoder.size, maxEncodedRequestSize)
	buffers := [2][]byte{make([]byte, 0, capacity), make([]byte, 0, capacity)}
	openings, offset := make([][]byte, 0, len(offsets)), len(decoder.envelope.Bytes)
	for position := 0; position < decoder.requestCount && len(openings) < len(offsets); position++ {
		request := &requests[position%2]
		data := decoder.appendIDs(buffers[position%2], request, &requests[1-position%2])
		offset += len(data)
		if offset != offsets[len(openings)] {
			offset += decoder.skipOpening(request)
			continue
		}
		decoder.appendOpening(data, request)
		for len(openings) < len(offsets) && offsets[len(openings)] == offset {
			openings = append(openings, bytes.Clone(request.Opening))
		}
		offset += len(request.Opening)
	}
	if !decoder.reader.IsValid() {
		return nil, errMalformedFrame
	}
	if len(openings) < len(offsets) {
		return nil, fmt.Errorf("envelope has no salt and message at offset %d", offsets[len(openings)])
	}
	return openings, nil
}

// skipOpening returns the number of bytes that appendOpening would append.
func (d *frameDecoder) skipOpening(request *Request) int {
	size := len(d.readSalt())
	switch {
	case d.isPrivate && d.reader.ReadBits(1) == 1:
		return size + skipMembers(d.reader, privateTemplate[:], d.reader.ReadBits(privateMemberBits), request) + len(privatePayoutSuffix)
	case d.reader.ReadBits(1) == 1:
		presence := d.reader.ReadBits(optionalMemberBits)
		return size + skipMembers(d.reader, payoutTemplate[:], presence, request) + len(getPayoutSuffix(presence))
	default:
		return size + len(d.reader.ReadBytes(uint(d.reader.ReadBits(messageSizeBits))))
	}
}

// skipMembers returns the number of bytes that unpackMembers would append.
func skipMembers(reader *textcode.Reader, template []templateMember, presence uint64, request *Request) (size int) {
	for i := range template {
		member := &template[i]
		if presence&member.presenceBit != member.presenceBit {
			continue
		}
		size += len(member.prefix) + len(`"`)
		switch member.source {
		case fromText:
			size += reader.SkipText()
		case fromKeyID:
			size += len(request.KeyID)
		case fromRequestID:
			size += len(request.ID)
		case fromBlindingID, fromHash:
			var text [2 * instructionHashSize]byte
			size += len(appendBinaryMember(reader, text[:0], member.source))
		}
	}
	return size
}
