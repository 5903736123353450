package replica

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

const (
	epochPollInterval       = 250 * time.Millisecond
	maxForwardedConnections = 64
	// A forwarded connection's lifetime doubles each time that it elapses.
	minForwardingLifetime  = 8 * time.Second
	maxForwardingDoublings = 4
)

// waitForNextEpoch returns the epoch after the configured one, for a replica that has
// no seat yet. Meanwhile it forwards its signers' connections to current replicas.
func waitForNextEpoch(ctx context.Context, configuration *config.Replica) (*protocol.Membership, error) {
	listener, err := net.Listen("tcp", configuration.ListenAddress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var forwarder sync.WaitGroup
	defer forwarder.Wait()
	defer listener.Close()
	defer cancel()
	forwarder.Go(func() { forwardConnections(ctx, listener, configuration) })
	for {
		if latest, err := epochs.FetchLatest(ctx, configuration.Membership); err != nil || latest != configuration.Membership {
			return latest, err
		}
		_ = wait.SleepFor(ctx, epochPollInterval)
	}
}

// forwardConnections chooses another replica for each connection and limits its
// lifetime, so a faulty replica only delays the signer. TLS stays end to end.
func forwardConnections(ctx context.Context, listener net.Listener, configuration *config.Replica) {
	var connections errgroup.Group
	connections.SetLimit(maxForwardedConnections)
	defer func() { _ = connections.Wait() }()
	var expiryCount atomic.Uint32
	peers := protocol.AllParties.Without(configuration.Party).ListMembers()
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			_ = wait.SleepFor(ctx, epochPollInterval)
			continue
		}
		if !connections.TryGo(func() error {
			ctx, cancel := context.WithTimeout(ctx, minForwardingLifetime<<min(expiryCount.Load(), maxForwardingDoublings))
			defer cancel()
			if forwardConnection(ctx, accepted, configuration.Endpoints[peers[rand.IntN(len(peers))]-1].Address); ctx.Err() != nil {
				expiryCount.Add(1)
			}
			return nil
		}) {
			_ = accepted.Close()
		}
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

// serveProofsOnly is all that a retired replica does. It may hold the only proof of its successor.
func serveProofsOnly(ctx context.Context, configuration *config.Replica, identity *transport.Identity, logger *slog.Logger) error {
	listener, err := net.Listen("tcp", configuration.ListenAddress)
	if err != nil {
		return err
	}
	identity.BindToEpoch(configuration.Membership.Epoch, nil).Serve(ctx, listener, logger,
		func(lane transport.Lane, _ ed25519.PublicKey) bool { return lane == transport.LaneEpochs },
		func(conn *transport.Conn) { epochs.ServeProofs(conn, configuration.Membership) })
	return nil
}
