package transport

import (
	"bufio"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const readBufferSize = 64 << 10

// socket is the TCP connection below TLS. crypto/tls makes one system call for
// each record of 16 KiB; socket merges them.
type socket struct {
	net.Conn
	// rawConn is nil unless Conn has a file descriptor.
	rawConn syscall.RawConn
	reader  io.Reader

	// mutex guards the fields below. TLS also writes from Read, to answer a key update.
	mutex sync.Mutex
	// batch, unless nil, collects the writes until flushBatch.
	batch        []byte
	writtenBytes uint64
}

// sendState is the kernel's view of the sending half of a socket.
type sendState struct {
	minRoundTrip time.Duration
	// freeWindow is the number of bytes that congestion control would send at once.
	freeWindow        int
	segmentSize       int
	unsentBytes       int
	acknowledgedBytes uint64
	// isRetransmitting means that TCP is recovering from a loss.
	isRetransmitting bool
	// isClosedByPeer is true even while the bytes that the peer sent before are unread.
	isClosedByPeer bool
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn, reader: conn}
	if descriptor, ok := conn.(syscall.Conn); ok {
		s.rawConn, _ = descriptor.SyscallConn() // It fails only on a nil connection.
		s.Conn = newDirectConn(conn, s.rawConn)
		s.reader = s.Conn
	}
	s.setOptions()
	return s
}

// enableReadBuffer is for a connection's first stripe, which has the largest chunks.
func (s *socket) enableReadBuffer() { s.reader = bufio.NewReaderSize(s.Conn, readBufferSize) }

func (s *socket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writtenBytes += uint64(len(data))
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

func (s *socket) startBatch(buffer []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch = buffer[:0]
}

// flushBatch returns the number of bytes written since the socket was opened.
func (s *socket) flushBatch() (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(s.batch)
	s.batch = nil
	return s.writtenBytes, err
}
