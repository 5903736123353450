package protocol

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/protocol/textcode"
)

// restartInterval is the number of requests between two restart points.
const restartInterval = 32

// restartPoint is the start of a request: bitOffset in the frame, and offset in the envelope.
type restartPoint struct{ bitOffset, offset uint32 }

// FrameIndex decodes single messages of a packed frame that ParseFrame has accepted before. It starts at
// the nearest restart point, and only measures the IDs and the other messages. It is immutable, and retains no frame.
type FrameIndex struct {
	frameSize, envelopeSize, requestCount int
	isPrivate, hasSalts                   bool
	// points has every restartInterval-th request from the first, as far as DecodeMessages has read.
	points []restartPoint
}

// NewFrameIndex returns an index with only the restart point of the first request.
func NewFrameIndex(frame []byte) (*FrameIndex, error) {
	if !IsPackedFrame(frame) {
		return nil, errMalformedFrame
	}
	decoder, err := newFrameDecoder(frame)
	if err != nil {
		return nil, err
	}
	return &FrameIndex{
		frameSize: len(frame), envelopeSize: decoder.size, requestCount: decoder.requestCount, isPrivate: decoder.isPrivate, hasSalts: decoder.seed == nil,
		points: []restartPoint{{uint32(8*packedFrameHeaderSize + decoder.reader.GetPosition()), uint32(len(decoder.envelope.Bytes))}},
	}, nil
}

// findPoint returns the number of the last restart point before the opening of request, or 0.
func (x *FrameIndex) findPoint(request *Request) int {
	next, _ := slices.BinarySearchFunc(x.points, request.OpeningOffset, func(point restartPoint, offset int) int { return cmp.Compare(int(point.offset), offset) })
	return max(next-1, 0)
}

// LocateMessages returns the bytes [begin, end) of the frame that DecodeMessages needs for requests.
func (x *FrameIndex) LocateMessages(requests []Request) (begin, end int) {
	begin, end = int(x.points[x.findPoint(&requests[0])].bitOffset/8), x.frameSize
	if next := x.findPoint(&requests[len(requests)-1]) + 1; next < len(x.points) {
		end = int(x.points[next].bitOffset+7) / 8
	}
	return begin, end
}

// DecodeMessages returns the message of each of requests, which is not empty. They have their ID, KeyID and OpeningOffset, and
// ascend by that. part holds the bytes that LocateMessages returns. extended also has the restart points that were passed.
func (x *FrameIndex) DecodeMessages(part []byte, requests []Request) (messages [][]byte, extended *FrameIndex, err error) {
	begin, _ := x.LocateMessages(requests)
	reader, partBitOffset := textcode.NewReader(part), 8*uint(begin)
	// The buffer has room for the salt, which precedes a message in its request.
	buffer := make([]byte, SaltSize, SaltSize+min(x.envelopeSize, MaxMessageSize))
	extended = new(*x)
	extended.points = slices.Clip(x.points)
	offset, nearest := 0, x.findPoint(&requests[0])
	for position := -1; position < x.requestCount && len(requests) > 0; position++ {
		if nearest*restartInterval > position {
			position, offset = nearest*restartInterval, int(x.points[nearest].offset)
			reader.SetPosition(uint(x.points[nearest].bitOffset) - partBitOffset)
		} else if position == len(extended.points)*restartInterval {
			extended.points = append(extended.points, restartPoint{uint32(partBitOffset + reader.GetPosition()), uint32(offset)})
		}
		idSize := skipID(reader)
		keyIDSize := skipID(reader)
		if x.hasSalts {
			reader.ReadBytes(SaltSize)
		}
		if offset += 1 + idSize + 1 + keyIDSize + 2; offset != requests[0].OpeningOffset {
			offset += SaltSize + skipMessage(reader, x.isPrivate, idSize, keyIDSize)
		} else {
			opening := appendMessage(reader, x.isPrivate, buffer, &Request{ID: requests[0].ID, KeyID: requests[0].KeyID})
			for ; len(requests) > 0 && requests[0].OpeningOffset == offset; requests = requests[1:] {
				messages = append(messages, bytes.Clone(opening[SaltSize:]))
			}
			offset += len(opening)
			if len(requests) > 0 {
				nearest = x.findPoint(&requests[0])
			}
		}
		if !reader.IsValid() {
			return nil, nil, errMalformedFrame
		}
	}
	if len(requests) > 0 {
		return nil, nil, fmt.Errorf("envelope has no salt and message at offset %d", requests[0].OpeningOffset)
	}
	return messages, extended, nil
}

// skipID returns the size of the ID that unpackID would append.
func skipID(reader *textcode.Reader) int {
	sharedCount := int(reader.ReadBits(sharedPrefixBits))
	return sharedCount + reader.SkipText()
}

// skipMessage returns the number of bytes that appendMessage would append.
func skipMessage(reader *textcode.Reader, isPrivate bool, idSize, keyIDSize int) int {
	switch {
	case isPrivate && reader.ReadBits(1) == 1:
		return skipMembers(reader, privateTemplate[:], reader.ReadBits(privateMemberBits), idSize, keyIDSize) + len(privatePayoutSuffix)
	case reader.ReadBits(1) == 1:
		presence := reader.ReadBits(optionalMemberBits)
		return skipMembers(reader, payoutTemplate[:], presence, idSize, keyIDSize) + len(getPayoutSuffix(presence))
	default:
		return len(reader.ReadBytes(uint(reader.ReadBits(messageSizeBits))))
	}
}

// skipMembers returns the number of bytes that unpackMembers would append.
func skipMembers(reader *textcode.Reader, template []templateMember, presence uint64, idSize, keyIDSize int) (size int) {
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
			size += keyIDSize
		case fromRequestID:
			size += idSize
		case fromBlindingID, fromHash:
			var text [2 * instructionHashSize]byte
			size += len(appendBinaryMember(reader, text[:0], member.source))
		}
	}
	return size
}
