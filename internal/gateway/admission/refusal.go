package admission

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// A Refusal is the response to a stream that the server never reads.
type Refusal struct {
	// fields has the header block for each Retry-After in seconds. It does not use the HPACK dynamic table, which belongs to the server.
	fields [maxPacedDelay/time.Second + 1][]byte
	body   []byte
}

// NewRefusal encodes a response whose header and body each fit into a frame. header must have no
// Content-Length, because body is omitted when the caller's flow-control windows have no room for it.
// Each response gets its own Retry-After in place of that of header.
func NewRefusal(status int, header http.Header, body []byte) *Refusal {
	fields := appendField(nil, ":status", strconv.Itoa(status))
	for name := range header {
		if name != "Retry-After" {
			fields = appendField(fields, strings.ToLower(name), header.Get(name))
		}
	}
	refusal := &Refusal{body: body}
	for seconds := range refusal.fields {
		refusal.fields[seconds] = appendField(slices.Clip(fields), "retry-after", strconv.Itoa(seconds))
	}
	return refusal
}

func (r *Refusal) appendFrames(frames []byte, refused *stream, retryDelay time.Duration, peer *peerState, window *sendWindow) []byte {
	fields := r.fields[retryDelay/time.Second]
	if peer.headerTableSize < initialHeaderTableSize {
		// The first block after that setting must confirm it (RFC 7541, section 4.2), and this can be the first.
		const sizeUpdatePattern, sizePrefixMask = 0x20, 0x1f
		fields = append(appendInteger(nil, sizeUpdatePattern, sizePrefixMask, int(peer.headerTableSize)), fields...)
	}
	if refused.isHead || uint32(len(r.body)) > peer.streamWindow || !window.canBorrow(len(r.body)) {
		frames = appendFrame(frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, refused.id, fields)
	} else {
		window.borrowCredit(len(r.body))
		frames = appendFrame(frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders, refused.id, fields)
		frames = appendFrame(frames, http2.FrameData, http2.FlagDataEndStream, refused.id, r.body)
	}
	if !refused.isEnded {
		// This stops the upload without invalidating the response (RFC 9113, section 8.1).
		frames = appendIntegerFrame(frames, http2.FrameRSTStream, refused.id, uint32(http2.ErrCodeNo))
	}
	return frames
}

// peerState holds the caller's limits that apply to a refusal.
type peerState struct {
	streamWindow, headerTableSize uint32
}

func (p *peerState) applySettings(frame *http2.SettingsFrame) {
	if size, isSet := frame.Value(http2.SettingInitialWindowSize); isSet {
		p.streamWindow = size
	}
	if size, isSet := frame.Value(http2.SettingHeaderTableSize); isSet {
		p.headerTableSize = size
	}
}
