package admission

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// These values are from RFC 9113.
const (
	frameHeaderSize        = 9
	initialWindowSize      = 65535
	initialHeaderTableSize = 4096
)

// These count the buffers that keep the size of the largest frame and of the largest header list. One that grows by doubling counts twice.
const (
	frameCopyCount  = 4
	headerCopyCount = 7
)

// MaxDecodedSize bounds the header list that is decoded to keep the HPACK state. A larger one
// is a connection error. It is twice what nghttp2, and so curl and Node, send by default.
const MaxDecodedSize = 128 << 10

// HeaderSizeField marks the request that replaces one with an oversized header list, and holds that list's size.
const HeaderSizeField = "Custody-Header-Size"

// An inputFrame is one frame of the caller, or a whole header block. It is valid until the next readFrame.
type inputFrame struct {
	http2.FrameHeader
	// parsed is nil for a header block, and for a frame that the server will answer with a stream error.
	parsed http2.Frame
	// encoded is what the server is to read.
	encoded []byte
	// isHead means that a header block has the method HEAD.
	isHead bool
	// isTooLarge means that a header block exceeds maxHeaderSize, and that encoded is its replacement.
	isTooLarge bool
}

// frameReader reads the caller's frames. It rewrites each header block without references to
// the HPACK dynamic table, so that the server can decode it whichever other blocks are dropped.
type frameReader struct {
	framer        *http2.Framer
	decoder       *hpack.Decoder
	maxHeaderSize int
	// consumed holds the bytes that framer has read of the current frame.
	consumed bytes.Buffer
	// fields is the current header block, and headerFrames is fields in frames.
	fields, headerFrames []byte
	// authorization, isHead and expectsContinue are taken from that block whatever its size.
	authorization           string
	isHead, expectsContinue bool
	// headerSize is the size of the current header list (RFC 9113, section 6.5.2).
	headerSize int
	// These measure the buffers of this reader and of the server that grow with a frame and with a header list.
	frameMeter, headerMeter PeakMeter
}

func newFrameReader(source io.Reader, maxHeaderSize int) *frameReader {
	r := &frameReader{maxHeaderSize: maxHeaderSize}
	r.framer = http2.NewFramer(nil, io.TeeReader(source, &r.consumed))
	r.framer.SetMaxReadFrameSize(MaxFrameSize)
	r.framer.SetReuseFrames()
	r.decoder = hpack.NewDecoder(initialHeaderTableSize, r.addField)
	r.decoder.SetMaxStringLength(MaxDecodedSize)
	return r
}

// readFrame returns only errors that end the connection.
func (r *frameReader) readFrame() (inputFrame, error) {
	r.consumed.Reset()
	header, err := r.framer.ReadFrameHeader()
	if err != nil {
		return inputFrame{}, err
	}
	r.frameMeter.RecordSize(frameCopyCount * int(header.Length))
	parsed, err := r.framer.ReadFrameForHeader(header)
	if streamErr, isStreamErr := errors.AsType[http2.StreamError](err); isStreamErr {
		if header.Type == http2.FrameHeaders {
			// A block that is not decoded leaves the dynamic table unknown.
			return inputFrame{}, http2.ConnectionError(streamErr.Code)
		}
	} else if err != nil {
		return inputFrame{}, err
	}
	if first, isHeaders := parsed.(*http2.HeadersFrame); isHeaders {
		return r.readHeaderBlock(first)
	}
	return inputFrame{FrameHeader: header, parsed: parsed, encoded: r.consumed.Bytes()}, nil
}

func (r *frameReader) readHeaderBlock(first *http2.HeadersFrame) (inputFrame, error) {
	r.fields, r.authorization, r.isHead, r.expectsContinue, r.headerSize = r.fields[:0], "", false, false, 0
	if first.HasPriority() {
		// The server ignores priorities, but validates the dependency.
		r.fields = append(binary.BigEndian.AppendUint32(r.fields, first.Priority.StreamDep), first.Priority.Weight)
	}
	prioritySize := len(r.fields)
	if err := r.decodeFragments(first); err != nil {
		return inputFrame{}, err
	}
	isTooLarge := r.headerSize > r.maxHeaderSize
	if isTooLarge {
		r.fields = r.appendReplacement(r.fields[:prioritySize])
	}
	frames, remaining := r.headerFrames[:0], r.fields
	frameType, flags := http2.FrameHeaders, first.Flags&(http2.FlagHeadersEndStream|http2.FlagHeadersPriority)
	for len(remaining) > MaxFrameSize {
		frames = appendFrame(frames, frameType, flags, first.StreamID, remaining[:MaxFrameSize])
		frameType, flags, remaining = http2.FrameContinuation, 0, remaining[MaxFrameSize:]
	}
	r.headerFrames = appendFrame(frames, frameType, flags|http2.FlagHeadersEndHeaders, first.StreamID, remaining)
	return inputFrame{FrameHeader: first.FrameHeader, encoded: r.headerFrames, isHead: r.isHead, isTooLarge: isTooLarge}, nil
}

// appendReplacement appends the fields of a request that the server can decode. Its handler then
// refuses it, so that the server's flow control applies to the upload and to the response.
func (r *frameReader) appendReplacement(block []byte) []byte {
	method := http.MethodPost
	if r.isHead {
		method = http.MethodHead
	}
	block = appendField(block, ":method", method)
	block = appendField(block, ":scheme", "https")
	block = appendField(block, ":path", "/")
	block = appendField(block, "authorization", r.authorization)
	if r.expectsContinue {
		block = appendField(block, "expect", "100-continue")
	}
	return appendField(block, strings.ToLower(HeaderSizeField), strconv.Itoa(r.headerSize))
}

// decodeFragments decodes first and its CONTINUATION frames.
func (r *frameReader) decodeFragments(first *http2.HeadersFrame) error {
	fragment, isLast := first.HeaderBlockFragment(), first.HeadersEnded()
	for encodedSize := 0; ; {
		if _, err := r.decoder.Write(fragment); err != nil {
			return http2.ConnectionError(http2.ErrCodeCompression)
		}
		encodedSize += len(fragment)
		r.headerMeter.RecordSize(headerCopyCount * max(encodedSize, r.headerSize))
		if r.headerSize > MaxDecodedSize {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		if isLast {
			break
		}
		r.consumed.Reset()
		next, err := r.framer.ReadFrame()
		if err != nil {
			return err
		}
		continuation := next.(*http2.ContinuationFrame) // The framer returns an error for any other type.
		fragment, isLast = continuation.HeaderBlockFragment(), continuation.HeadersEnded()
	}
	if err := r.decoder.Close(); err != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	return nil
}

func (r *frameReader) addField(field hpack.HeaderField) {
	r.headerSize += int(field.Size())
	if r.headerSize <= r.maxHeaderSize {
		r.fields = appendField(r.fields, field.Name, field.Value)
	}
	switch {
	case field.Name == ":method":
		r.isHead = field.Value == http.MethodHead
	case field.Name == "expect":
		r.expectsContinue = true
	case field.Name == "authorization" && len(field.Value) <= r.maxHeaderSize/2:
		r.authorization = field.Value
	}
}

// appendField appends a literal field without indexing (RFC 7541, section 6.2.2). It is a copy,
// whereas hpack.Encoder would search its tables and apply the Huffman code.
func appendField(block []byte, name, value string) []byte {
	const lengthPrefixMask = 0x7f
	block = append(block, 0)
	block = append(appendInteger(block, 0, lengthPrefixMask, len(name)), name...)
	return append(appendInteger(block, 0, lengthPrefixMask, len(value)), value...)
}

// appendInteger appends an HPACK integer, whose first byte has pattern outside prefixMask.
func appendInteger(block []byte, pattern, prefixMask byte, value int) []byte {
	if value < int(prefixMask) {
		return append(block, pattern|byte(value))
	}
	return binary.AppendUvarint(append(block, pattern|prefixMask), uint64(value-int(prefixMask)))
}

func appendFrame(frames []byte, frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) []byte {
	frames = binary.BigEndian.AppendUint32(frames, uint32(len(payload))<<8|uint32(frameType))
	frames = binary.BigEndian.AppendUint32(append(frames, byte(flags)), streamID)
	return append(frames, payload...)
}

// appendIntegerFrame appends a WINDOW_UPDATE or RST_STREAM frame.
func appendIntegerFrame(frames []byte, frameType http2.FrameType, streamID, value uint32) []byte {
	var payload [4]byte
	binary.BigEndian.PutUint32(payload[:], value)
	return appendFrame(frames, frameType, 0, streamID, payload[:])
}

// findBoundary returns the length of the longest prefix of frames that ends neither
// inside a frame nor inside a header block.
func findBoundary(frames []byte) (boundary int) {
	for offset := 0; offset+frameHeaderSize <= len(frames); {
		header := frames[offset:]
		frameType, flags := http2.FrameType(header[3]), http2.Flags(header[4])
		offset += frameHeaderSize + int(binary.BigEndian.Uint32(header)>>8)
		hasFields := frameType == http2.FrameHeaders || frameType == http2.FrameContinuation
		if offset <= len(frames) && (!hasFields || flags.Has(http2.FlagHeadersEndHeaders)) {
			boundary = offset
		}
	}
	return boundary
}

func appendGoAway(frames []byte, lastStreamID uint32, code http2.ErrCode) []byte {
	payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, lastStreamID), uint32(code))
	return appendFrame(frames, http2.FrameGoAway, 0, 0, payload)
}
