package sdk

import (
	"context"
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
)

// epoch holds all that an Engine knows of one membership and its shares.
type epoch struct {
	membership  *protocol.Membership
	policy      *receipt.Policy
	follower    *epochs.Follower
	registry    *prometheus.Registry
	coordinator *coordinator.Coordinator
	connections *connections
	keys        *keyCache
	heads       *headCache
	// ctx ends with the epoch. replaced is closed once Engine.epoch is a later one.
	ctx      context.Context
	replaced chan struct{}
}

// GetPolicy returns the configured trust policy, extended to the latest proven
// membership.
func (e *Engine) GetPolicy() *receipt.Policy { return e.epoch.Load().policy }

func (e *Engine) enterEpoch(membership *protocol.Membership, policy *receipt.Policy) error {
	policy, err := epochs.AlignPolicy(policy, membership)
	if err != nil {
		return fmt.Errorf("extend the policy to epoch %d: %w", membership.Epoch, err)
	}
	verifier := cosign.NewNoteVerifier(membership, policy)
	// A policy of a later epoch is checked when that epoch is entered.
	if err := verifier.CheckPolicy(); err != nil && policy.Epoch == membership.Epoch {
		return err
	}
	next := &epoch{
		membership: membership, policy: policy, registry: prometheus.NewRegistry(), replaced: make(chan struct{}),
		heads: newHeadCache(membership.Origin, verifier),
	}
	var predecessor *coordinator.Coordinator
	if previous := e.epoch.Load(); previous != nil {
		predecessor = previous.coordinator
	}
	next.coordinator = coordinator.New(coordinator.Config{
		PoolDepth: e.config.BurstSize * protocol.PayoutThreshold / protocol.Quorum, Logger: e.config.Logger, Metrics: next.registry,
		Predecessor: predecessor,
	})
	next.connections = newConnections(next.coordinator, e.dispatcher, e.metrics)
	next.keys = newKeyCache(next.connections, e.clusterID)
	next.follower, next.ctx = epochs.NewFollower(e.ctx, e.identity, membership)
	if previous := e.epoch.Swap(next); previous != nil {
		close(previous.replaced)
	}
	if e.config.Metrics == nil {
		return nil
	}
	return e.config.Metrics.Register(next.registry)
}

// followEpochs maintains the connections of one epoch after another, until the Engine is closed.
func (e *Engine) followEpochs() {
	for {
		current := e.epoch.Load()
		var workers sync.WaitGroup
		for _, id := range protocol.AllParties.ListMembers() {
			endpoint := config.GetEndpoint(current.membership, id, e.config.Addresses[int(id)])
			workers.Go(func() {
				current.follower.Identity.Maintain(current.ctx, endpoint, transport.LaneClient, e.config.Logger,
					func(conn *transport.Conn) { e.serveConnection(current, id, conn) })
			})
		}
		workers.Go(func() { current.prepareVerification(e.config.BurstSize > 0) })
		current.coordinator.Run(current.ctx)
		workers.Wait()
		latest := current.follower.Stop()
		if e.ctx.Err() != nil {
			return
		}
		e.config.Logger.Info("entering a new epoch", "epoch", latest.Epoch)
		if e.config.Metrics != nil {
			e.config.Metrics.Unregister(current.registry)
		}
		if err := e.enterEpoch(latest, current.policy); err != nil {
			e.config.Logger.Error("cannot follow the membership", "error", err)
			e.cancel(err)
			return
		}
	}
}
