package admission

import (
	"encoding/binary"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

const (
	// maxOutputSize is the size of the unwritten output at which Write blocks.
	maxOutputSize = 64 << 10
)

// outputBuffer merges the server's output with the frames that a Conn itself sends.
type outputBuffer struct {
	// serverBytes has whole frames and header blocks up to boundary.
	serverBytes []byte
	boundary    int
	// hasPreface means that the server's SETTINGS, which no frame may precede, were sent.
	hasPreface bool
	ownFrames  []byte
	// droppedDataSize is the flow-control credit that is due to the caller for data that the server never read.
	droppedDataSize int
	window          sendWindow
	// needsCredit means that serverBytes starts with data for which window had no credit.
	needsCredit bool
}

func (o *outputBuffer) hasFrames() bool {
	return o.boundary > 0 && (!o.needsCredit || o.window.credit > 0) || o.hasPreface && (len(o.ownFrames) > 0 || o.droppedDataSize > 0)
}

// moveFrames appends to frames all that can be sent, and removes it from o.
func (o *outputBuffer) moveFrames(frames []byte) []byte {
	if o.hasPreface {
		// The server resets a refused stream if it reads more of its data. That must not overtake the refusal.
		frames = append(frames, o.ownFrames...)
		o.ownFrames = releaseBuffer(o.ownFrames)
	}
	frames = o.moveServerFrames(frames)
	o.hasPreface = true
	if increment := min(o.droppedDataSize, WindowSize); increment > 0 {
		frames = appendIntegerFrame(frames, http2.FrameWindowUpdate, 0, uint32(increment))
		o.droppedDataSize -= increment
	}
	return frames
}

// moveServerFrames stops at the end of the window, and splits a DATA frame there. The server sends no padding.
func (o *outputBuffer) moveServerFrames(frames []byte) []byte {
	offset := 0
	for o.needsCredit = false; offset < o.boundary && !o.needsCredit; {
		frame := o.serverBytes[offset:]
		length := int(binary.BigEndian.Uint32(frame) >> 8)
		sentLength := length
		if http2.FrameType(frame[3]) == http2.FrameData {
			sentLength = o.window.takeCredit(length)
		}
		o.needsCredit = sentLength < length
		if !o.needsCredit {
			frames = append(frames, frame[:frameHeaderSize+length]...)
			offset += frameHeaderSize + length
		} else if sentLength > 0 {
			frames = appendFrame(frames, http2.FrameData, 0, binary.BigEndian.Uint32(frame[5:]), frame[frameHeaderSize:][:sentLength])
			copy(frame[sentLength:], frame[:frameHeaderSize])
			binary.BigEndian.PutUint32(frame[sentLength:], uint32(length-sentLength)<<8|uint32(http2.FrameData))
			offset += sentLength
		}
	}
	o.serverBytes = append(o.serverBytes[:0], o.serverBytes[offset:]...)
	if len(o.serverBytes) == 0 {
		o.serverBytes = releaseBuffer(o.serverBytes)
	}
	o.boundary -= offset
	return frames
}

// Write buffers the server's output, so that one system call can send many responses. It must not be called concurrently.
func (c *Conn) Write(data []byte) (int, error) {
	c.writeMeter.RecordSize(len(data) * 5 / 4) // The server's framer appends each frame to one buffer.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output := &c.output
	for output.boundary >= maxOutputSize && !c.isClosed {
		c.hasFlushed.Wait()
	}
	if c.isClosed {
		return 0, net.ErrClosed
	}
	output.serverBytes = append(acquireBuffer(output.serverBytes), data...)
	output.boundary += findBoundary(output.serverBytes[output.boundary:])
	if output.boundary > 0 {
		c.hasOutput.Signal()
	}
	return len(data), nil
}

func (c *Conn) returnCredit(dataSize uint32) {
	c.output.droppedDataSize += int(dataSize)
	c.hasOutput.Signal()
}

func (c *Conn) writeSocket() {
	for frames := c.waitForOutput(nil); len(frames) > 0; frames = c.waitForOutput(releaseBuffer(frames)) {
		if c.writeFrames(frames) != nil {
			break
		}
	}
	_ = c.Close()
	_ = c.Conn.Close()
}

func (c *Conn) writeFrames(frames []byte) error {
	for part := range slices.Chunk(frames, maxOutputSize) {
		c.mutex.Lock()
		if !c.isClosed { // Close has set an earlier deadline.
			_ = c.SetWriteDeadline(time.Now().Add(writeTimeout))
		}
		c.mutex.Unlock()
		if _, err := c.Conn.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// waitForOutput appends the next output to frames. It appends nothing if c is closed and has none.
func (c *Conn) waitForOutput(frames []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.output.needsCredit {
		// The server's other frames wait behind that data, as they do behind a socket that is not read.
		defer time.AfterFunc(writeTimeout, func() { _ = c.Close() }).Stop()
	}
	for !c.output.hasFrames() {
		if c.isClosed {
			return frames
		}
		c.hasOutput.Wait()
	}
	c.hasFlushed.Broadcast()
	c.hasRoom.Signal()
	return c.output.moveFrames(acquireBuffer(frames))
}
