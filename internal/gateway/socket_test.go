package gateway

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestIdleConnectionHoldsNoBuffer(t *testing.T) {
	socket, peer := net.Pipe()
	defer socket.Close()
	conn, source := &bufferedConn{Conn: socket, isEnabled: true}, rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, 1000, 1001, socketBufferSize, 3*socketBufferSize + 7, 5} {
		sent, received := make([]byte, size), make([]byte, size)
		_, _ = source.Read(sent)
		go func() { _, _ = peer.Write(sent) }()
		for offset := 0; offset < size; offset += 1000 {
			assert.RequireValue(io.ReadFull(conn, received[offset:min(offset+1000, size)]))
		}
		if !bytes.Equal(received, sent) || conn.buffer != nil {
			t.Fatalf("after %d bytes, isEqual is %t and hasBuffer %t, expected true and false", size, bytes.Equal(received, sent), conn.buffer != nil)
		}
	}
}
