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
// signature (64), in an envelope of version 4 the approvals (4 + n), and the requests as a textcode stream.
//
// Only request IDs and key IDs, which the log publishes, refer to the previous
// request. Each message is packed by itself, so a caller who chooses one message and
// sees the frame's size cannot test guesses about the others.
const (
	packedFrameVersion = 0x81
	// privateFrameVersion takes its place for an envelope of privateEnvelopeVersion or later.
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

// ParseFrame returns the envelope of a frame, which the caller must not modify
// afterwards. An envelope has only one valid packed frame, so a sender cannot pad it.
// ParseFrame also accepts the bytes of any envelope, and packs them.
func ParseFrame(frame []byte) (*Envelope, error) {
	if !IsPackedFrame(frame) {
		return ParseEnvelope(frame)
	}
	envelope, err := unpackFrame(frame)
	if err != nil {
		return nil, err
	}
	for position := range envelope.Requests {
		if err := envelope.Requests[position].validateFields(KindRequests); err != nil {
			return nil, fmt.Errorf("request %d: %w", position, err)
		}
	}
	envelope.computeDigests()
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
	if !IsPackedFrame(frame) {
		_, err := GetDecodedSize(frame)
		return frame, err
	}
	envelope, err := unpackFrame(frame)
	if err != nil {
		return nil, err
	}
	return envelope.Bytes, nil
}

// frameDecoder reads the requests of a packed frame in order.
type frameDecoder struct {
	reader *textcode.Reader
	// envelope has the fields of the header, which is all of its Bytes.
	envelope             *Envelope
	size, requestCount   int
	isPrivate            bool
	signature, approvals []byte
	// seed is nil if the frame has the salts. Otherwise unpackFrame sets salts to those of the remaining requests.
	seed, salts []byte
}

// newFrameDecoder reads all that precedes the requests.
func newFrameDecoder(frame []byte) (*frameDecoder, error) {
	size, err := GetDecodedSize(frame)
	if err != nil {
		return nil, err
	}
	d := &frameDecoder{
		reader: textcode.NewReader(frame[packedFrameHeaderSize:]), size: size,
		requestCount: int(binary.BigEndian.Uint16(frame[5:])), isPrivate: frame[0] == privateFrameVersion,
	}
	header := d.reader.ReadBytes(uint(frame[packedFrameHeaderSize-1]))
	d.signature = d.reader.ReadBytes(ed25519.SignatureSize)
	if !d.reader.IsValid() || size == len(frame) {
		return nil, errMalformedFrame
	}
	if d.envelope, err = parseHeader(header); err != nil {
		return nil, err
	}
	seed, rest, err := d.envelope.parseSubmitter(header)
	if err != nil {
		return nil, err
	}
	if len(rest) > 0 || d.envelope.Kind != KindRequests || frame[0] != getFrameVersion(header[0]) || d.requestCount == 0 || d.requestCount > MaxEnvelopeRequests {
		return nil, errMalformedFrame
	}
	d.approvals = unpackApprovals(d.reader, header[0])
	d.seed = seed
	return d, nil
}

// appendIDs appends the next request up to its opening, and lets request alias data. The result is
// meaningful only if the reader is still valid, and data has not outgrown its capacity.
func (d *frameDecoder) appendIDs(data []byte, request, previous *Request) []byte {
	data, request.ID = unpackID(d.reader, data, previous.ID)
	data, request.KeyID = unpackID(d.reader, data, previous.KeyID)
	data = append(data, 0, 0)
	request.OpeningOffset = len(data)
	return data
}

func (d *frameDecoder) readSalt() (salt []byte) {
	if d.salts == nil {
		return d.reader.ReadBytes(SaltSize)
	}
	salt, d.salts = d.salts[:SaltSize], d.salts[SaltSize:]
	return salt
}

// appendOpening appends the rest of the request after appendIDs.
func (d *frameDecoder) appendOpening(data []byte, request *Request) []byte {
	data = appendMessage(d.reader, d.isPrivate, append(data, d.readSalt()...), request)
	request.Opening = data[request.OpeningOffset:]
	binary.BigEndian.PutUint16(data[request.OpeningOffset-2:], uint16(len(request.Opening)))
	return data
}

// appendMessage appends the next message to data, which ends with the salt of request.
func appendMessage(reader *textcode.Reader, isPrivate bool, data []byte, request *Request) []byte {
	if isPrivate {
		return unpackPrivateMessage(reader, data, request)
	}
	return unpackMessage(reader, data, request)
}

// unpackFrame accepts a packed frame only if encodeFrame returns it for the result. It
// neither validates the fields of the requests nor computes the digests.
func unpackFrame(frame []byte) (*Envelope, error) {
	decoder, err := newFrameDecoder(frame)
	if err != nil {
		return nil, err
	}
	if decoder.seed != nil {
		decoder.salts = deriveSalts(decoder.seed, decoder.requestCount)
	}
	envelope, reader, size, signature, approvals := decoder.envelope, decoder.reader, decoder.size, decoder.signature, decoder.approvals
	data := append(make([]byte, 0, size), envelope.Bytes...)
	envelope.Requests = make([]Request, decoder.requestCount)
	previous := new(Request)
	for position := range envelope.Requests {
		request := &envelope.Requests[position]
		data, previous = decoder.appendOpening(decoder.appendIDs(data, request, previous), request), request
		// With room for the signature, data is still in its first allocation, as the requests require.
		if !reader.IsValid() || len(data)+len(signature) > size {
			return nil, errMalformedFrame
		}
	}
	if approvals != nil {
		data = appendApprovals(data, approvals)
		envelope.Approvals = data[len(data)-approvalsSizeBytes-len(approvals):][:len(approvals)]
	}
	if !reader.ReadEnd() || len(data)+len(signature) != size {
		return nil, errMalformedFrame
	}
	envelope.Bytes, envelope.Frame = append(data, signature...), frame
	envelope.Body = envelope.Bytes[EnvelopeHeaderSize:]
	return envelope, nil
}

func getFrameVersion(envelopeVersion byte) byte {
	if envelopeVersion >= privateEnvelopeVersion {
		return privateFrameVersion
	}
	return packedFrameVersion
}

// frameBuffers holds the scratch space of encodeFrame.
var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encodeFrame returns the frame of a parsed envelope.
func (e *Envelope) encodeFrame() []byte {
	if e.Kind != KindRequests {
		return e.Bytes
	}
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	*buffer = e.appendPackedFrame((*buffer)[:0])
	if len(*buffer) >= len(e.Bytes) {
		return e.Bytes
	}
	return bytes.Clone(*buffer)
}

func (e *Envelope) appendPackedFrame(frame []byte) []byte {
	first := &e.Requests[0]
	header := e.Bytes[:first.OpeningOffset-2-len(first.KeyID)-1-len(first.ID)-1]
	version := getFrameVersion(header[0])
	frame = append(frame, version)
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(e.Bytes)))
	frame = binary.BigEndian.AppendUint16(frame, uint16(len(e.Requests)))
	writer := textcode.NewWriter(append(frame, byte(len(header))))
	writer.WriteBytes(header)
	writer.WriteBytes(e.signature)
	if e.Approvals != nil {
		writer.WriteBytes(binary.BigEndian.AppendUint32(nil, uint32(len(e.Approvals))))
		writer.WriteBytes(e.Approvals)
	}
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

// countSharedBytes returns the length of the prefix that id takes from previous. The
// prefix never reaches into a final UUID, which packs better whole.
func countSharedBytes(id, previous []byte) (sharedCount int) {
	limit := min(len(id), len(previous), 1<<sharedPrefixBits-1)
	for sharedCount < limit && id[sharedCount] == previous[sharedCount] {
		sharedCount++
	}
	if sharedCount == 0 {
		return 0
	}
	return min(sharedCount, len(textcode.TrimUUID(id)))
}

// packID writes the length of the prefix that id shares with previous, and the rest as text.
func packID(writer *textcode.Writer, id, previous []byte) {
	sharedCount := countSharedBytes(id, previous)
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
	if len(data)-offset > MaxRequestIDSize || countSharedBytes(data[offset:], previous) != sharedCount {
		reader.Invalidate()
		return data, nil
	}
	data[offset-1] = byte(len(data) - offset)
	return data, data[offset:]
}
