package gateway

import (
	"net"
	"sync"

	"github.com/purlane/custody/internal/gateway/admission"
)

const socketBufferSize = 32 << 10

var socketBuffers = sync.Pool{New: func() any { return new([socketBufferSize]byte) }}

// bufferedListener returns each connection as a *bufferedConn.
type bufferedListener struct{ net.Listener }

func (l bufferedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &bufferedConn{Conn: conn}, nil
}

// bufferedConn saves system calls: crypto/tls reads little more than one record at a time.
// It holds a buffer only while the socket has a backlog, so an idle connection has none.
type bufferedConn struct {
	net.Conn
	// isEnabled is for HTTP/2, where a socket can hold many calls.
	isEnabled bool
	// hasBacklog means that the latest read of the socket filled its buffer.
	hasBacklog bool
	// unread is a part of buffer, which is nil if unread is empty.
	buffer *[socketBufferSize]byte
	unread []byte
	// recordMeter measures the buffer in which crypto/tls keeps records, which is the target of each read.
	recordMeter admission.PeakMeter
}

func (c *bufferedConn) Read(target []byte) (int, error) {
	c.recordMeter.RecordSize(len(target))
	if c.buffer == nil {
		if !c.isEnabled || !c.hasBacklog || len(target) >= socketBufferSize {
			count, err := c.Conn.Read(target)
			c.hasBacklog = count == len(target)
			return count, err
		}
		buffer := socketBuffers.Get().(*[socketBufferSize]byte)
		count, err := c.Conn.Read(buffer[:])
		if count == 0 {
			socketBuffers.Put(buffer)
			return 0, err
		}
		c.buffer, c.unread, c.hasBacklog = buffer, buffer[:count], count == socketBufferSize
	}
	count := copy(target, c.unread)
	if c.unread = c.unread[count:]; len(c.unread) == 0 {
		socketBuffers.Put(c.buffer)
		c.buffer, c.unread = nil, nil
	}
	return count, nil
}
