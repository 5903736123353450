package protocol

import (
	"bytes"
	"fmt"

	"github.com/purlane/custody/internal/protocol/textcode"
)

// DecodeOpenings sets the Opening of each of requests, which have their ID, KeyID and OpeningOffset, and ascend by that.
// It is for packed frames that ParseFrame has accepted before. Unlike DecodeFrame, it stops after the last
// of requests, and only measures the IDs and the other messages.
func DecodeOpenings(frame []byte, requests []Request) error {
	if !IsPackedFrame(frame) {
		return errMalformedFrame
	}
	decoder, err := newFrameDecoder(frame)
	if err != nil {
		return err
	}
	// The buffer starts with the two bytes in which appendOpening states the size.
	const sizeBytes = 2
	buffer := make([]byte, sizeBytes, sizeBytes+min(decoder.size, SaltSize+MaxMessageSize))
	offset := len(decoder.envelope.Bytes)
	for position := 0; position < decoder.requestCount && len(requests) > 0; position++ {
		idSize := skipID(decoder.reader)
		keyIDSize := skipID(decoder.reader)
		offset += 1 + idSize + 1 + keyIDSize + sizeBytes
		if offset != requests[0].OpeningOffset {
			offset += decoder.skipOpening(idSize, keyIDSize)
			continue
		}
		decoded := Request{ID: requests[0].ID, KeyID: requests[0].KeyID, OpeningOffset: sizeBytes}
		decoder.appendOpening(buffer, &decoded)
		for ; len(requests) > 0 && requests[0].OpeningOffset == offset; requests = requests[1:] {
			requests[0].Opening = bytes.Clone(decoded.Opening)
		}
		offset += len(decoded.Opening)
	}
	if !decoder.reader.IsValid() {
		return errMalformedFrame
	}
	if len(requests) > 0 {
		return fmt.Errorf("envelope has no salt and message at offset %d", requests[0].OpeningOffset)
	}
	return nil
}

// skipID returns the size of the ID that unpackID would append.
func skipID(reader *textcode.Reader) int {
	sharedCount := int(reader.ReadBits(sharedPrefixBits))
	return sharedCount + reader.SkipText()
}

// skipOpening returns the number of bytes that appendOpening would append.
func (d *frameDecoder) skipOpening(idSize, keyIDSize int) int {
	size := len(d.readSalt())
	switch {
	case d.isPrivate && d.reader.ReadBits(1) == 1:
		return size + skipMembers(d.reader, privateTemplate[:], d.reader.ReadBits(privateMemberBits), idSize, keyIDSize) + len(privatePayoutSuffix)
	case d.reader.ReadBits(1) == 1:
		presence := d.reader.ReadBits(optionalMemberBits)
		return size + skipMembers(d.reader, payoutTemplate[:], presence, idSize, keyIDSize) + len(getPayoutSuffix(presence))
	default:
		return size + len(d.reader.ReadBytes(uint(d.reader.ReadBits(messageSizeBits))))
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
