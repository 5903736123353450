package protocol

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/purlane/custody/internal/protocol/textcode"
)

// A frame is the form in which an envelope is sent and stored. That of a KindRequests
// envelope is packed, unless that saves nothing. Any other is the envelope's bytes.
//
// A packed frame is packedFrameVersion (1), the envelope's size (4), the number of
// requests (2), the envelope's bytes before its first request (1 + n), the
// signature (64) and the requests as a textcode stream.
//
// Only request IDs and key IDs, which the log publishes, refer to the previous
// request. Each message is packed by itself, so a caller who chooses one message and
// sees the frame's size cannot test guesses about the others.
const (
	packedFrameVersion = 0x81
	// privateFrameVersion takes its place for an envelope of privateEnvelopeVersion.
	privateFrameVersion   = 0x82
	packedFrameHeaderSize = 1 + 4 + 2 + 1

	// maxFrameExpansion keeps a short frame from claiming a large buffer. The densest
	// request, which repeats both IDs, unpacks from 49 bits to under 540 bytes.
	maxFrameExpansion = 90

	sharedPrefixBits = 7
	messageSizeBits  = 15
)

var errMalformedFrame = errors.New("envelope frame is malformed")

// IsPackedFrame reports whether frame differs from the bytes of its envelope.
func IsPackedFrame(frame []byte) bool {
	return len(frame) > 0 && (frame[0] == packedFrameVersion || frame[0] == privateFrameVersion)
}

func getRequestCount(packedFrame []byte) int { return int(binary.BigEndian.Uint16(packedFrame[5:])) }

// ParseFrame returns the envelope of a frame, which the caller must not modify
// afterwards. An envelope has only one valid packed frame, so a sender cannot pad it.
// ParseFrame also accepts the bytes of any envelope, and packs them.
func ParseFrame(frame []byte) (*Envelope, error) {
	data, err := DecodeFrame(frame)
	if err != nil {
		return nil, err
	}
	envelope, err := parseEnvelope(data, frame)
	if err != nil {
		return nil, err
	}
	if IsPackedFrame(frame) && !bytes.Equal(frame, envelope.Frame) {
		return nil, errors.New("envelope frame is not canonical")
	}
	return envelope, nil
}

// GetDecodedSize returns the size of the envelope in frame without decoding it.
// DecodeFrame allocates no more, and fails unless the size is exact.
func GetDecodedSize(frame []byte) (int, error) {
	size := uint64(len(frame))
	if IsPackedFrame(frame) {
		if len(frame) < packedFrameHeaderSize {
			return 0, errMalformedFrame
		}
		size = uint64(binary.BigEndian.Uint32(frame[1:]))
	}
	maxSize := min(uint64(len(frame))*maxFrameExpansion, MaxEnvelopeSize)
	if size < uint64(len(frame)) || size > maxSize {
		return 0, fmt.Errorf("envelope has %d bytes, expected at least its frame's %d and at most %d", size, len(frame), maxSize)
	}
	return int(size), nil
}

// DecodeFrame returns the bytes of the envelope in frame, and does not check them.
// It is for frames that ParseFrame has accepted before.
func DecodeFrame(frame []byte) ([]byte, error) {
	size, err := GetDecodedSize(frame)
	if err != nil || !IsPackedFrame(frame) {
		return frame, err
	}
	requestCount := getRequestCount(frame)
	reader := textcode.NewReader(frame[packedFrameHeaderSize:])
	header := reader.ReadBytes(uint(frame[packedFrameHeaderSize-1]))
	signature := reader.ReadBytes(ed25519.SignatureSize)
	if !reader.IsValid() || len(header) < EnvelopeHeaderSize || requestCount > MaxEnvelopeRequests {
		return nil, errMalformedFrame
	}
	var salts []byte
	if hasSeed(header[0]) {
		if len(header) < saltSeedSize {
			return nil, errMalformedFrame
		}
		salts = deriveSalts(header[len(header)-saltSeedSize:], requestCount)
	}
	data := append(make([]byte, 0, size), header...)
	var id, keyID []byte
	for position := range requestCount {
		data, id = unpackID(reader, data, id)
		data, keyID = unpackID(reader, data, keyID)
		data = append(data, 0, 0)
		openingOffset := len(data)
		if salts != nil {
			data = append(data, salts[position*SaltSize:][:SaltSize]...)
		} else {
			data = append(data, reader.ReadBytes(SaltSize)...)
		}
		if frame[0] == privateFrameVersion {
			data = unpackPrivateMessage(reader, data, id, keyID)
		} else {
			data = unpackMessage(reader, data, id, keyID)
		}
		if !reader.IsValid() || len(data) > size {
			return nil, errMalformedFrame
		}
		binary.BigEndian.PutUint16(data[openingOffset-2:], uint16(len(data)-openingOffset))
	}
	if len(data)+len(signature) != size {
		return nil, errMalformedFrame
	}
	return append(data, signature...), nil
}

// frameBuffers holds the scratch space of encodeFrame.
var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encodeFrame returns the frame of a parsed envelope. It allocates none if that
// equals receivedFrame.
func (e *Envelope) encodeFrame(receivedFrame []byte) []byte {
	if e.Kind != KindRequests {
		return e.Bytes
	}
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	*buffer = e.appendPackedFrame((*buffer)[:0])
	switch {
	case len(*buffer) >= len(e.Bytes):
		return e.Bytes
	case bytes.Equal(*buffer, receivedFrame):
		return receivedFrame
	default:
		return bytes.Clone(*buffer)
	}
}

func (e *Envelope) appendPackedFrame(frame []byte) []byte {
	first := &e.Requests[0]
	header := e.Bytes[:first.OpeningOffset-2-len(first.KeyID)-1-len(first.ID)-1]
	version := byte(packedFrameVersion)
	if header[0] == privateEnvelopeVersion {
		version = privateFrameVersion
	}
	frame = append(frame, version)
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(e.Bytes)))
	frame = binary.BigEndian.AppendUint16(frame, uint16(len(e.Requests)))
	writer := textcode.NewWriter(append(frame, byte(len(header))))
	writer.WriteBytes(header)
	writer.WriteBytes(e.signature)
	previous := new(Request)
	for position := range e.Requests {
		request := &e.Requests[position]
		packID(writer, request.ID, previous.ID)
		packID(writer, request.KeyID, previous.KeyID)
		if !hasSeed(header[0]) {
			writer.WriteBytes(request.Opening[:SaltSize])
		}
		if version == privateFrameVersion {
			packPrivateMessage(writer, request)
		} else {
			packMessage(writer, request)
		}
		previous = request
	}
	return writer.Flush()
}

// packID writes the length of the prefix that id shares with previous, and the rest
// as text. The prefix never reaches into a final UUID, which packs better whole.
func packID(writer *textcode.Writer, id, previous []byte) {
	limit := min(len(textcode.TrimUUID(id)), len(previous), 1<<sharedPrefixBits-1)
	sharedCount := 0
	for sharedCount < limit && id[sharedCount] == previous[sharedCount] {
		sharedCount++
	}
	writer.WriteBits(uint64(sharedCount), sharedPrefixBits)
	writer.WriteText(id[sharedCount:])
}

// unpackID appends an ID with its length byte to data, and also returns the ID.
func unpackID(reader *textcode.Reader, data, previous []byte) (extended, id []byte) {
	sharedCount := int(reader.ReadBits(sharedPrefixBits))
	if sharedCount > len(previous) {
		reader.Invalidate()
		return data, nil
	}
	offset := len(data) + 1
	data = append(append(data, 0), previous[:sharedCount]...)
	data = reader.AppendText(data)
	if len(data)-offset > MaxRequestIDSize {
		reader.Invalidate()
		return data, nil
	}
	data[offset-1] = byte(len(data) - offset)
	return data, data[offset:]
}
