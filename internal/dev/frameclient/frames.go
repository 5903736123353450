package frameclient

import (
	"bytes"
	"cmp"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/purlane/custody/client"
)

func (c *connection) writeFrames() error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for {
		controlWrites, calls, err := c.takeOutput()
		for _, write := range controlWrites {
			err = cmp.Or(err, write())
		}
		for _, sent := range calls {
			block.Reset()
			c.encodeFields(encoder, sent)
			err = cmp.Or(err, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: sent.streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
			err = cmp.Or(err, c.writeBody(sent))
		}
		if err := cmp.Or(err, c.socket.flushOutput()); err != nil {
			return err
		}
	}
}

func (c *connection) writeBody(sent *call) error {
	body := sent.requestBody
	for ; len(body) > maxFrameSize; body = body[maxFrameSize:] {
		if err := c.framer.WriteData(sent.streamID, false, body[:maxFrameSize]); err != nil {
			return err
		}
	}
	return c.framer.WriteData(sent.streamID, true, body)
}

func (c *connection) encodeFields(encoder *hpack.Encoder, sent *call) {
	for _, field := range []hpack.HeaderField{
		{Name: ":authority", Value: c.host},
		{Name: ":method", Value: "POST"},
		{Name: ":path", Value: "/v1/sign"},
		{Name: ":scheme", Value: "https"},
		{Name: "authorization", Value: c.authorization},
		{Name: "content-type", Value: "application/json"},
		{Name: "content-length", Value: strconv.Itoa(len(sent.requestBody))},
		{Name: "user-agent", Value: "custody-bench"},
	} {
		_ = encoder.WriteField(field) // It writes to a bytes.Buffer.
	}
}

// takeOutput waits for control frames, or for calls that fit into the send window.
func (c *connection) takeOutput() (controlWrites []func() error, calls []*call, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil {
		calls = c.openStreams()
		controlWrites, c.controlWrites = c.controlWrites, nil
		if len(controlWrites) > 0 || len(calls) > 0 {
			break
		}
		c.hasOutput.Wait()
	}
	return controlWrites, calls, c.err
}

func (c *connection) openStreams() (opened []*call) {
	for len(c.unsent) > 0 && len(c.unsent[0].requestBody) <= c.sendWindow {
		next := c.unsent[0]
		c.unsent = c.unsent[1:]
		if next.isEnded {
			continue
		}
		next.streamID = c.nextStreamID
		c.nextStreamID += 2
		c.sendWindow -= len(next.requestBody)
		c.streams[next.streamID] = next
		opened = append(opened, next)
	}
	return opened
}

func (c *connection) readFrames() error {
	for {
		frame, err := c.framer.ReadFrame()
		if err != nil {
			return err
		}
		c.mutex.Lock()
		c.updateConnection(frame)
		if target := c.streams[frame.Header().StreamID]; target != nil {
			c.updateCall(target, frame)
		}
		c.mutex.Unlock()
	}
}

func (c *connection) updateConnection(frame http2.Frame) {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			c.queueControlWrite(c.framer.WriteSettingsAck)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
			c.hasOutput.Signal()
		}
	case *http2.DataFrame:
		c.receivedSize += frame.Length
		if increment := c.receivedSize; increment >= socketBufferSize {
			c.receivedSize = 0
			c.queueControlWrite(func() error { return c.framer.WriteWindowUpdate(0, increment) })
		}
	}
}

func (c *connection) updateCall(target *call, frame http2.Frame) {
	isLast := false
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		target.status, _ = strconv.Atoi(frame.PseudoValue("status"))
		for _, field := range frame.RegularFields() {
			if field.Name == "retry-after" {
				target.retryAfter = field.Value
			}
		}
		isLast = frame.StreamEnded()
	case *http2.DataFrame:
		target.responseBody = append(target.responseBody, frame.Data()...)
		isLast = frame.StreamEnded()
	case *http2.RSTStreamFrame:
		c.endCall(target, client.Errorf(client.CodeUnavailable, "%s reset the stream with %s", c.host, frame.ErrCode))
	}
	if isLast {
		c.endCall(target, nil)
	}
}
