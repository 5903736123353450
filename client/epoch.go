package client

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

// epoch holds all that a Client knows of one membership and its shares.
type epoch struct {
	membership  *protocol.Membership
	policy      *receipt.Policy
	follower    *epochs.Follower
	registry    *prometheus.Registry
	coordinator *coordinator.Coordinator
	keys        *keyCache
	heads       *headCache
	// ctx ends with the epoch. replaced is closed once Client.epoch is a later one.
	ctx      context.Context
	replaced chan struct{}
}

// GetPolicy returns the configured trust policy, extended to the latest proven
// membership. It verifies every receipt that the Client has returned.
func (c *Client) GetPolicy() *receipt.Policy { return c.epoch.Load().policy }

func (c *Client) enterEpoch(configuration *Config, identity *transport.Identity, membership *protocol.Membership, policy *receipt.Policy) error {
	policy, err := epochs.AlignPolicy(policy, membership)
	if err != nil {
		return fmt.Errorf("extend the policy to epoch %d: %w", membership.Epoch, err)
	}
	next := &epoch{
		membership: membership, policy: policy, registry: prometheus.NewRegistry(), replaced: make(chan struct{}),
		keys: newKeyCache(c.connections.broadcastRequest), heads: newHeadCache(membership.Origin, cosign.NewNoteVerifier(membership, policy)),
	}
	next.coordinator = coordinator.New(coordinator.Config{
		PoolDepth: configuration.BurstSize * protocol.PayoutThreshold / protocol.Quorum, Logger: configuration.Logger, Metrics: next.registry,
	})
	next.follower, next.ctx = epochs.NewFollower(c.ctx, identity, membership)
	if previous := c.epoch.Swap(next); previous != nil {
		next.coordinator.SetUnresponsive(protocol.AllParties)
		close(previous.replaced)
	}
	if configuration.Metrics == nil {
		return nil
	}
	return configuration.Metrics.Register(next.registry)
}

// followEpochs maintains the connections of one epoch after another, until the client is closed.
func (c *Client) followEpochs(configuration *Config, identity *transport.Identity) {
	configured := c.epoch.Load().membership
	for {
		current := c.epoch.Load()
		var dialers sync.WaitGroup
		for _, id := range protocol.AllParties.ListMembers() {
			endpoint := config.GetEndpoint(configured, current.membership, id, configuration.Addresses[int(id)])
			dialers.Go(func() {
				current.follower.Identity.Maintain(current.ctx, endpoint, transport.LaneClient, configuration.Logger,
					func(conn *transport.Conn) { c.serveConnection(current, id, conn) })
			})
		}
		current.coordinator.Run(current.ctx)
		dialers.Wait()
		latest := current.follower.Stop()
		if c.ctx.Err() != nil {
			return
		}
		configuration.Logger.Info("entering a new epoch", "epoch", latest.Epoch)
		if configuration.Metrics != nil {
			configuration.Metrics.Unregister(current.registry)
		}
		if err := c.enterEpoch(configuration, identity, latest, current.policy); err != nil {
			configuration.Logger.Error("cannot follow the membership", "error", err)
			c.cancel(err)
			return
		}
	}
}
