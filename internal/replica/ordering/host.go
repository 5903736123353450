package ordering

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/ordering/spool"
	"github.com/purlane/custody/internal/replica/resolver"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/transfer"
)

// Mesh is one lane's connections to the peers.
type Mesh interface {
	Send(peers protocol.PartySet, frame []byte)
	SendWait(peer protocol.PartyID, frame []byte) bool
}

// Chain takes the finalized blocks. It calls MarkApplied and MarkDurable for them.
type Chain interface {
	// Append must take mempool.MaxQueuedBlocks unapplied blocks without blocking.
	Append(block protocol.FinalizedBlock, envelopes []*state.Prepared)
	SetCosigning(isEnabled bool)
}

// Config holds the dependencies of a Host.
type Config struct {
	Replica *config.Replica
	Store   *storage.Store
	Machine *state.Machine
	Chain   Chain
	// Files must not be in use by a running Host.
	Files *Files
	// Transfer fetches what this party has missed, and has the budget of its answers.
	Transfer *transfer.Service
	// IsQuorumAhead reports whether five peers have cosigned a larger tree than this party has.
	IsQuorumAhead func() bool
	// GetJoiners returns the peers whose last heartbeat said that they are joiners.
	GetJoiners func() protocol.PartySet
	// ConnectedAt is that of consensus.Config.
	ConnectedAt time.Time
	// CheckRulesSupport returns an error unless enough parties can finalize a block of blockVersion.
	CheckRulesSupport func(blockVersion uint8) error
	// The meshes of the lanes with these names.
	Consensus, Control, Envelopes Mesh
	Logger                        *slog.Logger
	Metrics                       prometheus.Registerer
}

// Host is safe for concurrent use. Its methods that pass an event to the loop
// block until Run has started, and do nothing once it has returned.
type Host struct {
	config   Config
	metrics  metrics
	resolver *resolver.Resolver
	voteLog  *durable.RecordLog
	spool    *spool.Spool
	// minPeerCount is that of the core at its start.
	minPeerCount int

	// events is unbuffered, so that each connection has at most one waiting event
	// and a flooding peer gets no more turns than any other.
	events  chan func(now time.Time)
	stopped chan struct{}
	// outputs, spoolBatches and queries are the inputs of writeVotes, writeSpool and answerQueries.
	outputs      chan consensus.Output
	spoolBatches chan spoolBatch
	queries      [protocol.PartyCount + 1]chan mempool.Query
	// matchQueues are the inputs of answerMatchQueries and searchForMatches.
	matchQueues [protocol.PartyCount + 1]matchQueue

	// blocks is the input of appendBlocks. It has room for every block that the mempool has not seen applied.
	blocks chan completeBlock
	// writeVotes records the Sequence of the last durable output, and then sends sequenceSignal
	// to appendBlocks and syncSignal to the loop.
	durableSequence            atomic.Uint64
	sequenceSignal, syncSignal chan struct{}

	// headerRequests and ranges are the inputs of fetchHeaders and fetchRanges. They never block the loop.
	headerRequests chan uint64
	ranges         chan []protocol.EnvelopeLocation

	// The chain records its progress here without waiting for the loop, which takes it after durableSignal.
	appliedCount  atomic.Int64
	durableBlock  atomic.Pointer[protocol.Block]
	durableSignal chan struct{}

	// The loop publishes these.
	status          atomic.Pointer[consensus.Status]
	isCatchUpEnding atomic.Bool

	watchers envelopeWatchers
	loop     loopState
}

// New restores the cores from the data directory, to continue after last, the
// last applied block.
func New(configuration Config, last protocol.FinalizedBlock) (_ *Host, err error) {
	defer recoverForgedHistory(&err)
	replica, now := configuration.Replica, time.Now()
	poolConfig := mempool.Config{
		Self: replica.Party, LastBlock: last.Block, WasApplied: configuration.Machine.WasApplied,
		GetActivatedVersion: func(envelope *protocol.Envelope) uint8 {
			return governance.GetActivatedVersion(replica.Membership, envelope)
		},
	}
	h := &Host{
		config: configuration, metrics: newMetrics(configuration.Metrics), resolver: resolver.New(configuration.Store, configuration.Machine, configuration.Transfer.ReportBlocked),
		events: make(chan func(time.Time)), stopped: make(chan struct{}),
		outputs: make(chan consensus.Output, maxPendingOutputs), spoolBatches: make(chan spoolBatch, 1),
		headerRequests: make(chan uint64, 1), ranges: make(chan []protocol.EnvelopeLocation, maxOpenRanges),
		blocks: make(chan completeBlock, mempool.MaxQueuedBlocks), sequenceSignal: make(chan struct{}, 1),
		durableSignal: make(chan struct{}, 1), syncSignal: make(chan struct{}, 1),
		loop: loopState{
			pool:          mempool.New(poolConfig, now),
			prepared:      make(map[protocol.Digest]*state.Prepared),
			tasks:         resolutionTasks{byDigest: make(map[protocol.Digest]resolutionTask)},
			durableTimeMS: last.Block.TimestampMS,
		},
	}
	h.status.Store(new(consensus.Status))
	for _, peer := range h.listPeers() {
		h.queries[peer] = make(chan mempool.Query, mempool.MaxOpenQueries)
		h.matchQueues[peer] = newMatchQueue()
	}

	files := configuration.Files
	records, err := files.readVoteLog()
	if err != nil {
		return nil, err
	}
	if err := files.restoreEnvelopes(&h.loop, configuration.Machine, h.resolver); err != nil {
		return nil, err
	}
	h.voteLog, h.spool = files.voteLog, files.spool
	stored := consensus.Stored{Records: records, VoteLogLost: len(records) == 0, VoteLogUncertain: h.voteLog.GetInspection().IsUncertain, Previous: files.lastCore}
	if last.Block.Height > 0 {
		stored.Finalized = last
	}
	coreConfig := consensus.Config{Membership: replica.Membership, Self: replica.Party, PrivateKey: replica.ReplicaKey, Payloads: h.loop.pool, ConnectedAt: configuration.ConnectedAt}
	rand.Read(coreConfig.Challenge[:])
	if h.loop.core, err = consensus.New(coreConfig, stored, time.Now()); err != nil {
		return nil, fmt.Errorf("restore consensus from %s: %w", replica.DataDirectory, err)
	}
	h.minPeerCount = h.loop.core.GetMinPeerCount()
	h.loop.pool.SetMinPeerCount(h.minPeerCount)
	files.lastCore, files.unapplied = h.loop.core, h.loop.prepared
	return h, nil
}

// Run serves until ctx ends or a write fails.
func (h *Host) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer recoverForgedHistory(&err)
		h.runLoop(ctx)
		return nil
	})
	group.Go(func() error { return h.writeVotes(ctx) })
	group.Go(func() error { return h.writeSpool(ctx) })
	group.Go(func() error { h.appendBlocks(ctx); return nil })
	group.Go(func() error { h.fetchHeaders(ctx); return nil })
	for range maxOpenRanges {
		group.Go(func() error { h.fetchRanges(ctx); return nil })
	}
	for _, peer := range h.listPeers() {
		group.Go(func() error { h.answerQueries(ctx, peer); return nil })
		group.Go(func() error { h.answerMatchQueries(ctx, peer); return nil })
		group.Go(func() error { h.searchForMatches(ctx, peer); return nil })
	}
	defer h.loop.tasks.running.Wait()
	return group.Wait()
}

// GetStatus returns the state of consensus after the last event.
func (h *Host) GetStatus() *consensus.Status { return h.status.Load() }

// TakesEnvelopes reports whether the party has caught up, or has requested its last range.
// The pending envelopes then arrive during the end of the catch-up, and its first vote does not wait for them.
func (h *Host) TakesEnvelopes() bool { return h.GetStatus().CaughtUp || h.isCatchUpEnding.Load() }

// GetMinPeerCount returns the number of other parties that this one needed to vote at its start.
func (h *Host) GetMinPeerCount() int { return h.minPeerCount }

// MarkApplied reports that the oldest unapplied block of Chain.Append is applied. It
// does not block, and takes effect with the next MarkDurable.
func (h *Host) MarkApplied() { h.appliedCount.Add(1) }

// MarkDurable reports that the applied blocks up to block are durable. It does not block.
func (h *Host) MarkDurable(block *protocol.Block) {
	h.durableBlock.Store(block)
	wait.SendSignal(h.durableSignal)
}

func (h *Host) listPeers() []protocol.PartyID {
	return protocol.AllParties.Without(h.config.Replica.Party).ListMembers()
}
