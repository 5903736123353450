package node

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	maxForwardedConnections = 64
	// A forwarded connection's lifetime doubles each time that it elapses.
	minForwardingLifetime  = 8 * time.Second
	maxForwardingDoublings = 4
)

// forwarder connects the signers of a replica on standby to current replicas. TLS stays end to end.
type forwarder struct {
	configuration *config.Replica
	// isEnabled is false while connections are closed instead.
	isEnabled   atomic.Bool
	expiryCount atomic.Uint32
}

// serveConnections closes listener once ctx ends.
func (f *forwarder) serveConnections(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var connections errgroup.Group
	connections.SetLimit(maxForwardedConnections)
	defer func() { _ = connections.Wait() }()
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			_ = wait.SleepFor(ctx, health.RetryInterval)
			continue
		}
		isForwarded := f.isEnabled.Load() && connections.TryGo(func() error {
			f.forwardToRandomReplica(ctx, accepted)
			return nil
		})
		if !isForwarded {
			_ = accepted.Close()
		}
	}
}

// forwardToRandomReplica limits the connection's lifetime, so a faulty replica only delays the signer.
func (f *forwarder) forwardToRandomReplica(ctx context.Context, accepted net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, minForwardingLifetime<<min(f.expiryCount.Load(), maxForwardingDoublings))
	defer cancel()
	peers := protocol.AllParties.Without(f.configuration.Party).ListMembers()
	forwardConnection(ctx, accepted, f.configuration.Endpoints[peers[rand.IntN(len(peers))]-1].Address)
	if ctx.Err() != nil {
		f.expiryCount.Add(1)
	}
}

func forwardConnection(ctx context.Context, accepted net.Conn, address string) {
	defer accepted.Close()
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer dialed.Close()
	ctx, cancel := context.WithCancel(ctx)
	go func() { _, _ = io.Copy(dialed, accepted); cancel() }()
	go func() { _, _ = io.Copy(accepted, dialed); cancel() }()
	<-ctx.Done()
}
