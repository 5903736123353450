package admission

import (
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
)

// reserveDivisor bounds the part of the caller's window that the server cannot use. Callers
// replenish a window when half of it is used or earlier, so the server never waits for that part.
const reserveDivisor = 8

// A Refusal is the response to a stream that has waited too long.
type Refusal struct {
	// fields does not use the HPACK dynamic table, which belongs to the server.
	fields []byte
	body   []byte
}

// NewRefusal encodes a response whose header and body each fit into a frame. header must have no
// Content-Length, because body is omitted when the caller's flow-control windows have no room for it.
func NewRefusal(status int, header http.Header, body []byte) *Refusal {
	fields := appendField(nil, ":status", strconv.Itoa(status))
	for name := range header {
		fields = appendField(fields, strings.ToLower(name), header.Get(name))
	}
	return &Refusal{fields: fields, body: body}
}

func (r *Refusal) appendFrames(frames []byte, refused *stream, peer *peerState) []byte {
	fields := r.fields
	if peer.headerTableSize < initialHeaderTableSize {
		// The first block after that setting must confirm it (RFC 7541, section 4.2), and this can be the first.
		const sizeUpdatePattern, sizePrefixMask = 0x20, 0x1f
		fields = append(appendInteger(nil, sizeUpdatePattern, sizePrefixMask, int(peer.headerTableSize)), fields...)
	}
	bodySize := uint32(len(r.body))
	if refused.isHead || bodySize > min(peer.reservedCredit, peer.streamWindow) {
		frames = appendFrame(frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, refused.id, fields)
	} else {
		peer.reservedCredit -= bodySize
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
	// reservedCredit is the part of the connection's send window that was withheld
	// from the server for the bodies of refusals. It is at most reserveLimit.
	reservedCredit, reserveLimit uint32
}

func (p *peerState) applySettings(frame *http2.SettingsFrame) {
	if size, isSet := frame.Value(http2.SettingInitialWindowSize); isSet {
		p.streamWindow = size
	}
	if size, isSet := frame.Value(http2.SettingHeaderTableSize); isSet {
		p.headerTableSize = size
	}
}

// reserveCredit returns the server's part of an increment of the connection's send window.
func (p *peerState) reserveCredit(increment uint32) uint32 {
	p.reserveLimit = max(p.reserveLimit, increment/reserveDivisor)
	reserved := min(increment, p.reserveLimit-p.reservedCredit)
	p.reservedCredit += reserved
	return increment - reserved
}
