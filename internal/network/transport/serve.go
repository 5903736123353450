package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

// maxPendingHandshakes bounds the memory held for unauthenticated peers.
const maxPendingHandshakes = 1024

// Serve accepts connections until ctx ends. It calls handle in a new goroutine
// for each connection that authorize admits, and closes the connection when
// handle returns. Serve closes listener and waits for the handlers.
func (i *Identity) Serve(ctx context.Context, listener net.Listener, logger *slog.Logger, authorize Authorizer, handle func(*Conn)) {
	config := i.newTLSConfig(slices.Sorted(maps.Keys(maxFrameSizes)), authorize)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var handlers sync.WaitGroup
	defer handlers.Wait()
	handshakes := make(chan struct{}, maxPendingHandshakes)
	for {
		tcpConn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			logger.Warn("accept failed", "error", err)
			time.Sleep(maxRedialDelay)
			continue
		}
		handshakes <- struct{}{}
		handlers.Go(func() {
			defer tcpConn.Close()
			tlsConn := tls.Server(tcpConn, config)
			handshakeCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
			err := tlsConn.HandshakeContext(handshakeCtx)
			cancel()
			<-handshakes
			if err != nil {
				logger.Debug("handshake failed", "address", tcpConn.RemoteAddr(), "error", err)
				return
			}
			conn := newConn(ctx, tlsConn)
			defer conn.Close()
			handle(conn)
		})
	}
}
