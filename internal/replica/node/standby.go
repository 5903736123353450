package node

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/tlog/epochs"
)

const (
	epochPollInterval       = 250 * time.Millisecond
	maxForwardedConnections = 64
	// A forwarded connection's lifetime doubles each time that it elapses.
	minForwardingLifetime  = 8 * time.Second
	maxForwardingDoublings = 4
)

// standBy waits for the next epoch, for a replica that has no seat yet. Meanwhile
// it forwards its signers' connections to current replicas.
func (n *node) standBy(ctx context.Context) (transition, error) {
	configuration := n.configuration
	n.logger.Info("the replica key has no seat yet; standing by", "epoch", configuration.Membership.Epoch)
	n.enterPhase(n.newPhase(status.PhaseStandby))
	listener, err := n.socket.openListener()
	if err != nil {
		return transition{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var forwarder sync.WaitGroup
	defer forwarder.Wait()
	defer listener.Close()
	defer cancel()
	forwarder.Go(func() { forwardConnections(ctx, listener, configuration) })
	for ctx.Err() == nil {
		latest, err := epochs.FetchLatest(ctx, configuration.Membership)
		if ctx.Err() == nil && (err != nil || latest != configuration.Membership) {
			return transition{latest: latest}, err
		}
		_ = wait.SleepFor(ctx, epochPollInterval)
	}
	return transition{latest: configuration.Membership}, nil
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
			forwardConnection(ctx, accepted, configuration.Endpoints[peers[rand.IntN(len(peers))]-1].Address)
			if ctx.Err() != nil {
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
