package node

import (
	"net"
	"os"
)

// sharedSocket is a listening socket that outlives its listeners, so that
// connections queue up between two epochs instead of being refused.
type sharedSocket struct{ file *os.File }

func openSharedSocket(address string) (*sharedSocket, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	file, err := listener.(*net.TCPListener).File()
	return &sharedSocket{file}, err
}

// openListener returns a duplicate of the socket, which the caller closes.
func (s *sharedSocket) openListener() (net.Listener, error) { return net.FileListener(s.file) }

func (s *sharedSocket) Close() error { return s.file.Close() }
