// Package replica joins consensus, the mempool, storage, the state machine,
// cosigning, signing and the public API into one party's server.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/checkpoint"
	"github.com/purlane/custody/internal/replica/clientapi"
	"github.com/purlane/custody/internal/replica/heartbeat"
	"github.com/purlane/custody/internal/replica/logserver"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/internal/replica/ordering/blocksync"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/storesync"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// replica holds the components of one epoch. No field changes after assembleComponents.
type replica struct {
	configuration *config.Replica
	logger        *slog.Logger
	registry      *prometheus.Registry
	metrics       *metrics
	identity      *transport.Identity
	socket        *os.File // runComponents opens it, unless an earlier epoch has.
	follower      *epochs.Follower
	peers         *storesync.Client

	consensusMesh, controlMesh, envelopeMesh *transport.Mesh

	store       *storage.Store
	storeServer *storesync.Server
	machine     *state.Machine
	ordering    *ordering.Host
	chain       *chain.Chain
	syncServer  *blocksync.Server
	collector   *checkpoint.Collector
	publisher   *checkpoint.Publisher
	relay       *relay.Relay
	coordinator *coordinator.Coordinator
	clients     *clientapi.Server
	outcomes    *clientapi.Outcomes
	heartbeats  *heartbeat.Exchange
}

// assembleComponents creates the components. It takes the state from previous, the
// stopped replica of an earlier epoch, or from disk if that is nil.
func (r *replica) assembleComponents(previous *replica) (err error) {
	membership, self := r.configuration.Membership, r.configuration.Party
	r.metrics = newMetrics(r)
	r.consensusMesh = transport.NewMesh(transport.LaneConsensus, self)
	r.controlMesh = transport.NewMesh(transport.LaneControl, self)
	r.envelopeMesh = transport.NewMesh(transport.LaneEnvelopes, self)

	var last protocol.FinalizedBlock
	var previousHost *ordering.Host
	if previous == nil {
		r.outcomes = clientapi.NewOutcomes()
		r.machine, last, err = chain.RestoreMachine(membership, r.store, r.outcomes.RecordBlock)
	} else {
		r.machine, r.outcomes, previousHost = previous.machine, previous.outcomes, previous.ordering
		last, err = chain.ReplayBlocks(r.machine, r.store, previous.chain.GetLastBlock().Height, r.outcomes.RecordBlock)
	}
	if err != nil {
		return err
	}
	r.logger.Info("restored the state", "height", last.Block.Height, "tree_size", r.store.GetSize())
	r.chain = chain.New(chain.Config{
		Store: r.store, Machine: r.machine, Membership: membership, OnApplied: r.observeApplied,
		OnDurable:    func(block *protocol.Block) { r.ordering.MarkDurable(block) },
		Cosign:       func(durableSize uint64) { r.collector.Cosign(durableSize) },
		ApplySeconds: r.metrics.applySeconds, SyncSeconds: r.metrics.syncSeconds,
	}, last.Block)
	r.ordering, err = ordering.Open(ordering.Config{
		Replica: r.configuration, Store: r.store, Machine: r.machine, Chain: r.chain, Previous: previousHost,
		Consensus: r.consensusMesh, Control: r.controlMesh, Envelopes: r.envelopeMesh, Logger: r.logger, Metrics: r.registry,
	}, last)
	if err != nil {
		return err
	}
	r.syncServer = blocksync.NewServer(r.store)
	r.heartbeats = heartbeat.New(self, r.getLocalState)
	size, root := r.store.GetTreeHead()
	r.heartbeats.AddHead(last.Block.Height, size, root)
	r.registry.MustRegister(r.heartbeats)
	r.assembleSigning()
	return nil
}

func (r *replica) observeApplied(applied chain.AppliedBlock) {
	r.outcomes.RecordBlock(applied)
	r.collector.AddHead(applied.Head.Size, applied.Head.Root)
	r.heartbeats.AddHead(applied.Head.Height, applied.Head.Size, applied.Head.Root)
	r.ordering.MarkApplied()
}

// openListener returns a duplicate of socket, so that connections queue up between two epochs.
func (r *replica) openListener() (net.Listener, error) {
	if r.socket == nil {
		listener, err := net.Listen("tcp", r.configuration.ListenAddress)
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		if r.socket, err = listener.(*net.TCPListener).File(); err != nil {
			return nil, err
		}
	}
	return net.FileListener(r.socket)
}

func (r *replica) runComponents(ctx context.Context) error {
	listener, err := r.openListener()
	if err != nil {
		return err
	}
	defer listener.Close()
	publicListener, err := net.Listen("tcp", r.configuration.PublicListenAddress)
	if err != nil {
		return err
	}
	membership, endpoints := r.configuration.Membership, r.configuration.Endpoints
	syncClient := &blocksync.Client{
		Self: r.configuration.Party, Identity: r.identity, Endpoints: endpoints, Chain: r.ordering, LastSwitch: membership.Switch, Logger: r.logger,
		Verify: func(block *protocol.Block, certificate []byte) error {
			return consensus.VerifyFinalization(membership, block, certificate)
		},
	}
	publicServer := logserver.New(r.store, publicSource{r.publisher, r}, membership, r.configuration.PublicBandwidth, r.logger, r.registry)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.ordering.Run(ctx) })
	group.Go(func() error { return r.chain.Run(ctx) })
	group.Go(func() error { return r.proveNextEpoch(ctx) })
	group.Go(func() error { return r.heartbeats.WaitForDivergence(ctx) })
	group.Go(func() error { return publicServer.Serve(ctx, publicListener) })
	group.Go(func() error { return admin.Serve(ctx, r.configuration.AdminListenAddress, r.registry, r.checkServing) })
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-r.store.GetFailed():
			return fmt.Errorf("storage failed: %w", r.store.Err())
		}
	})
	for _, run := range []func(){
		func() { r.identity.Serve(ctx, listener, r.logger, r.authorizePeer, r.dispatchConnection) },
		func() {
			r.consensusMesh.Dial(ctx, r.identity, endpoints, r.logger, ordering.ConsensusHandler{Host: r.ordering})
		},
		func() {
			r.controlMesh.Dial(ctx, r.identity, endpoints, r.logger, controlHandler{r.ordering, r.collector})
		},
		func() {
			r.envelopeMesh.Dial(ctx, r.identity, endpoints, r.logger, ordering.EnvelopeHandler{Host: r.ordering})
		},
		func() { r.heartbeats.Run(ctx, r.identity, endpoints, r.logger) },
		func() { syncClient.Run(ctx) },
		func() { r.runSigning(ctx) },
	} {
		group.Go(func() error { run(); return nil })
	}
	return group.Wait()
}

// isCaughtUp reports whether the replica may cosign, coordinate and serve.
func (r *replica) isCaughtUp() bool { return r.ordering.GetStatus().CaughtUp }

// isServing reports whether the replica is caught up and has published a checkpoint.
func (r *replica) isServing() bool {
	note, _ := r.publisher.GetPublished()
	return note != nil && r.isCaughtUp()
}

func (r *replica) checkServing() error {
	if !r.isServing() {
		return errors.New("the replica has not caught up, or has published no checkpoint")
	}
	return nil
}

func (r *replica) getLocalState() heartbeat.LocalState {
	ordered := r.ordering.GetStatus()
	return heartbeat.LocalState{IsReady: ordered.CaughtUp && !ordered.Stale, SignerCount: r.relay.CountSigners()}
}
