// Package epoch joins consensus, the mempool, the chain, cosigning and signing
// for one membership. An Epoch runs once, and owns no listener.
//
// Connections starts first, so that the handshakes overlap the replay of blocks. Once the Epoch
// runs, each authorized connection goes to the component of its lane. docs/design/architecture.md
// shows how data flows between the components.
package epoch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/checkpoint"
	"github.com/purlane/custody/internal/replica/clientapi"
	"github.com/purlane/custody/internal/replica/heartbeat"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/transfer"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// Config holds what an Epoch takes from the node.
type Config struct {
	// Replica has the epoch's membership, of which it is a member.
	Replica *config.Replica
	// Follower has the identity that is bound to the epoch. The Epoch gives it the proof of the next one.
	Follower *epochs.Follower
	// Connections are served by Run, which stops them.
	Connections *Connections
	// LastBlock is the last block of Store, which Machine has applied.
	LastBlock protocol.FinalizedBlock

	// These outlive the epoch.
	Store      *storage.Store
	Machine    *state.Machine
	Outcomes   *clientapi.Outcomes
	Files      *ordering.Files
	Published  *checkpoint.Published
	Transfer   *transfer.Service
	Heartbeats *heartbeat.Exchange
	Stages     *StageMetrics

	Logger *slog.Logger
	// Metrics takes the metrics that end with the epoch.
	Metrics prometheus.Registerer
}

// Epoch holds the components of one epoch. No field changes after New.
type Epoch struct {
	config     Config
	self       protocol.PartyID
	membership *protocol.Membership
	identity   *transport.Identity

	consensusMesh, controlMesh, envelopeMesh *transport.Mesh

	timestampBound *checkpoint.TimestampBound

	ordering    *ordering.Host
	chain       *chain.Chain
	collector   *checkpoint.Collector
	publisher   *checkpoint.Publisher
	relay       *relay.Relay
	coordinator *coordinator.Coordinator
	clients     *clientapi.Server
}

// New creates the components, and starts none of them.
func New(configuration Config) (*Epoch, error) {
	self, store := configuration.Replica.Party, configuration.Store
	e := &Epoch{
		config: configuration, self: self, membership: configuration.Replica.Membership, identity: configuration.Follower.Identity,
		consensusMesh: new(transport.Mesh),
		controlMesh:   new(transport.Mesh),
		envelopeMesh:  new(transport.Mesh),
	}
	// The chain reports to ordering and the collector, which it calls only while it runs.
	e.chain = chain.New(chain.Config{
		Store: store, Machine: configuration.Machine, Membership: e.membership, OnApplied: e.observeApplied,
		OnDurable:    e.observeDurable,
		Cosign:       func(durableSize uint64) { e.collector.Cosign(durableSize) },
		ApplySeconds: configuration.Stages.applySeconds, SyncSeconds: configuration.Stages.syncSeconds,
	}, configuration.LastBlock.Block)
	var err error
	e.ordering, err = ordering.New(ordering.Config{
		Replica: configuration.Replica, Store: store, Machine: configuration.Machine, Chain: e.chain, Files: configuration.Files, Transfer: configuration.Transfer,
		IsQuorumAhead:     func() bool { return e.collector.IsQuorumAhead() },
		GetJoiners:        configuration.Heartbeats.GetJoiners,
		ConnectedAt:       configuration.Connections.getConnectedAt(),
		CheckRulesSupport: configuration.Heartbeats.CheckRulesSupport,
		Consensus:         e.consensusMesh, Control: e.controlMesh, Envelopes: e.envelopeMesh, Logger: configuration.Logger, Metrics: configuration.Metrics,
	}, configuration.LastBlock)
	if err != nil {
		return nil, err
	}
	e.timestampBound, err = checkpoint.OpenTimestampBound(configuration.Replica.DataDirectory)
	if err != nil {
		return nil, err
	}
	e.assembleSigning()
	size, root := store.GetTreeHead()
	e.collector.AddHead(size, root)
	configuration.Heartbeats.AddHead(configuration.LastBlock.Block.Height, size, root)
	configuration.Heartbeats.MarkDurable(configuration.LastBlock.Block.Height)
	e.registerGauges()
	return e, nil
}

func (e *Epoch) observeApplied(applied chain.AppliedBlock) {
	e.config.Outcomes.RecordBlock(applied)
	e.collector.AddHead(applied.Head.Size, applied.Head.Root)
	e.config.Heartbeats.AddHead(applied.Head.Height, applied.Head.Size, applied.Head.Root)
	e.ordering.MarkApplied()
}

func (e *Epoch) observeDurable(block *protocol.Block) {
	e.ordering.MarkDurable(block)
	e.config.Heartbeats.MarkDurable(block.Height)
}

// Run serves until ctx ends or a write fails. ctx must
// end with that of Config.Follower.
func (e *Epoch) Run(ctx context.Context) error {
	store := e.config.Store
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return e.ordering.Run(ctx) })
	group.Go(func() error { return e.chain.Run(ctx) })
	group.Go(func() error { return e.timestampBound.Run(ctx) })
	group.Go(func() error { return e.proveNextEpoch(ctx) })
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-store.GetFailed():
			return fmt.Errorf("storage failed: %w", store.Err())
		}
	})
	group.Go(func() error { e.config.Connections.serveEpoch(ctx, e); return nil })
	group.Go(func() error { e.runSigning(ctx); return nil })
	return errors.Join(group.Wait(), e.timestampBound.Close())
}
