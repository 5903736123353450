package admission

import (
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/net/http2"
)

// readSocket passes its error to the server through Read, upon which the server closes the connection.
func (c *Conn) readSocket() {
	err := c.readPreface()
	reader := newFrameReader(c.Conn, c.options.MaxHeaderSize)
	reader.frameMeter.OnGrowth, reader.headerMeter.OnGrowth = c.options.OnGrowth, c.options.OnGrowth
	for err == nil {
		err = c.receiveFrame(reader)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readErr = err
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	// The server of Go 1.27 has its own error types, so it would not send this GOAWAY.
	if code, isConnectionErr := errors.AsType[http2.ConnectionError](err); isConnectionErr {
		c.output.ownFrames, c.readErr = appendGoAway(c.output.ownFrames, c.lastForwardedID, http2.ErrCode(code)), io.EOF
		c.hasOutput.Signal()
	}
	sendSignal(c.readable)
}

func (c *Conn) readPreface() error {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.Conn, preface); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forwardBytes(preface)
	return nil
}

// receiveFrame routes one frame, and waits until the buffers have room for another.
func (c *Conn) receiveFrame(reader *frameReader) error {
	frame, err := reader.readFrame()
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case frame.StreamID == 0:
		c.routeConnectionFrame(frame)
		c.hasSettings = true
		c.forwardShutdown()
	case frame.Type == http2.FrameHeaders && frame.StreamID%2 == 1 && frame.StreamID > c.lastOpenedID:
		c.openStream(frame)
	case frame.isTooLarge:
		return http2.ConnectionError(http2.ErrCodeProtocol) // These are trailers, which no route uses.
	default:
		c.routeStreamFrame(frame)
	}
	for !c.isClosed {
		if c.waiting.byteCount+c.input.Len()+len(c.output.ownFrames) < c.bufferLimit {
			return nil
		}
		c.hasRoom.Wait()
	}
	return net.ErrClosed
}

func (c *Conn) routeConnectionFrame(frame inputFrame) {
	switch parsed := frame.parsed.(type) {
	case *http2.SettingsFrame:
		c.peer.applySettings(parsed)
	case *http2.WindowUpdateFrame:
		increment := c.output.window.addCredit(parsed.Increment)
		c.hasOutput.Signal()
		if increment == 0 {
			sendSignal(c.readable) // Refusals may wait for this credit.
			return
		}
		frame.encoded = appendIntegerFrame(frame.encoded[:0], http2.FrameWindowUpdate, 0, increment)
	case *http2.GoAwayFrame:
		c.forwardWaiting()
	}
	c.forwardBytes(frame.encoded)
}

// forwardWaiting must precede a GOAWAY, since the server ignores the streams that it reads afterwards.
func (c *Conn) forwardWaiting() {
	for c.waiting.getOldest() != nil {
		c.forwardOldest()
	}
}

// StartShutdown makes the server announce its GOAWAY, finish its calls and close the connection.
func (c *Conn) StartShutdown() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isShutdownDue = true
	c.forwardShutdown()
}

// forwardShutdown gives the server a GOAWAY as if the caller had sent it.
func (c *Conn) forwardShutdown() {
	if c.isShutdownDue && c.hasSettings {
		c.isShutdownDue = false
		c.forwardWaiting()
		c.forwardBytes(appendGoAway(nil, 0, http2.ErrCodeNo))
	}
}

func (c *Conn) routeStreamFrame(frame inputFrame) {
	id := frame.StreamID
	isClientStream := id%2 == 1
	if frame.Type == http2.FrameRSTStream && (c.abandonStream(&c.waiting, id) || c.abandonStream(&c.expired, id)) {
		return
	}
	target := c.waiting.findStream(id)
	switch {
	case target != nil:
		c.holdFrame(target, frame)
	case isClientStream && c.lastForwardedID < id && id <= c.lastOpenedID, c.expired.findStream(id) != nil:
		// The stream was dropped. The server considers it idle, and so its frames a connection
		// error, until it reads a later stream. From then on it considers it closed.
		if frame.Type == http2.FrameData {
			c.returnCredit(frame.Length)
		}
	default:
		c.forwardBytes(frame.encoded)
	}
}

// abandonStream reports whether queue held the stream.
func (c *Conn) abandonStream(queue *streamQueue, id uint32) bool {
	abandoned := queue.findStream(id)
	if abandoned == nil {
		return false
	}
	c.dropStream(queue, abandoned)
	c.options.Abandoned.Inc()
	return true
}

func (c *Conn) openStream(frame inputFrame) {
	c.lastOpenedID = frame.StreamID
	if c.waiting.getOldest() == nil {
		sendSignal(c.readable)
	}
	opened := c.waiting.addStream(stream{id: frame.StreamID, openedAt: time.Since(c.createdAt), isHead: frame.isHead})
	c.holdFrame(opened, frame)
}

func (c *Conn) holdFrame(target *stream, frame inputFrame) {
	c.waiting.appendFrames(target, frame.encoded)
	if frame.Type == http2.FrameData {
		target.dataSize += frame.Length
	}
	if (frame.Type == http2.FrameData || frame.Type == http2.FrameHeaders) && frame.Flags.Has(http2.FlagDataEndStream) {
		target.isEnded = true
	}
}

func (c *Conn) forwardBytes(encoded []byte) {
	c.appendInput(encoded)
	sendSignal(c.readable)
}
