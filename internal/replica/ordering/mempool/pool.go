// Package mempool disseminates envelopes and holds them from their arrival
// until their block is applied.
//
// A replica accepts an envelope that its state admits, or that three parties
// have acknowledged, since one of those is honest. It then writes the envelope
// to the spool and acknowledges it to all. Five acknowledgements make it ready
// to be proposed. Three of those five are honest, so an envelope that is ready
// at one honest replica is fetched, accepted and ready at all of them.
package mempool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
)

const (
	// maxBytesPerOrigin bounds the envelopes held for one party. Local
	// submissions stop at maxLocalBytes, which leaves slack for slower peers.
	maxBytesPerOrigin = 48 << 20
	maxLocalBytes     = 24 << 20
	// minEnvelopeCost is charged for a smaller envelope, to bound their number.
	minEnvelopeCost = 4 << 10
	// maxPlaceholdersPerParty bounds one party's acknowledgements of envelopes
	// that have not arrived.
	maxPlaceholdersPerParty = 8192
	// fetchedOrigin is the quota of envelopes that were fetched or reloaded.
	fetchedOrigin protocol.PartyID = 0
)

// Errors of Submit.
var (
	ErrFull        = errors.New("the mempool is full")
	ErrNotAdmitted = errors.New("the envelope is not admitted")
	ErrNoOutcome   = errors.New("the envelope expired or its outcome is no longer known")
)

// Machine is the part of the state machine that the pool uses.
type Machine interface {
	Prepare(envelope *protocol.Envelope) *state.Prepared
	Admit(prepared *state.Prepared) error
	WasApplied(digest protocol.Digest) bool
}

// Blocks reads stored blocks, to answer peers that ask for applied envelopes.
type Blocks interface {
	GetHeight() uint64
	ReadHeader(height uint64) (protocol.FinalizedBlock, error)
	ReadEnvelope(height uint64, position int) ([]byte, error)
}

// Sender is one lane's connections to the peers.
type Sender interface {
	Send(peers protocol.PartySet, frame []byte)
	SendWait(peer protocol.PartyID, frame []byte) bool
	GetConnected() protocol.PartySet
}

// Config holds the dependencies of a Pool.
type Config struct {
	Self           protocol.PartyID
	SpoolDirectory string
	Machine        Machine
	Blocks         Blocks
	Control        Sender
	Envelopes      Sender
	// Wake is called, without any lock held, when an answer of
	// consensus.Payloads may have changed.
	Wake    func()
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// entry is the pool's knowledge of one digest that is not yet applied. Without
// prepared it is a placeholder for an envelope that has not arrived.
type entry struct {
	digest    protocol.Digest
	createdAt time.Time
	prepared  *state.Prepared
	// origin is the quota that prepared is charged to; for a placeholder it is
	// the party whose acknowledgement created it, or fetchedOrigin.
	origin protocol.PartyID
	// acknowledged includes this party once it has accepted the envelope.
	acknowledged protocol.PartySet
	// broadcast is true once this party has sent the envelope to all peers.
	broadcast bool
	// segment is the spool segment that holds the envelope durably, or nil.
	segment *segment
	readyAt time.Time
	// proposed is true while the last block that consensus checked refers to it.
	proposed  bool
	finalized bool
	removed   bool
	fetch     fetchState
	// done is closed when the entry is removed; outcome is set before that.
	done    chan struct{}
	outcome *state.Outcome
}

// effect identifies the envelopes from one origin of which only the first matters.
type effect struct {
	origin protocol.PartyID
	key    string
}

// Pool is safe for concurrent use.
type Pool struct {
	config  Config
	peers   protocol.PartySet
	spool   *spool
	queries [protocol.PartyCount + 1]chan query
	// spoolSignal and finalizedSignal wake the spool writer and NextFinalized.
	spoolSignal     chan struct{}
	finalizedSignal chan struct{}
	unadmitted      [protocol.PartyCount + 1]unadmittedBudget

	mutex   sync.Mutex // guards the fields below and those of every entry
	entries map[protocol.Digest]*entry
	// watched omits the placeholders that give no reason to fetch. A faulty peer
	// can create thousands of those, so most sweeps visit only watched.
	watched          map[*entry]struct{}
	effects          map[effect]*entry // those that acceptAdmitted has accepted
	bytesByOrigin    [protocol.PartyCount + 1]int
	placeholderCount [protocol.PartyCount + 1]int
	unspooled        []*entry
	proposals        []*protocol.Block // the recent arguments of CheckPayload
	ready            []*entry          // in the order of readyAt
	chain            chain
	outcomes         outcomeCache
	sources          [protocol.PartyCount + 1]sourceState
}

// Open returns a pool that continues after lastBlock, the last applied block,
// with the unapplied envelopes of the spool.
func Open(config Config, lastBlock *protocol.Block) (*Pool, error) {
	p := &Pool{
		config:          config,
		peers:           protocol.AllParties.Without(config.Self),
		spoolSignal:     make(chan struct{}, 1),
		finalizedSignal: make(chan struct{}, 1),
		entries:         make(map[protocol.Digest]*entry),
		watched:         make(map[*entry]struct{}),
		effects:         make(map[effect]*entry),
		chain:           chain{height: lastBlock.Height, releasedHeight: lastBlock.Height, appliedTimeMS: lastBlock.TimestampMS},
		outcomes:        outcomeCache{byDigest: make(map[protocol.Digest]*state.Outcome)},
	}
	for _, peer := range p.peers.Members() {
		p.queries[peer] = make(chan query, maxQueuedQueries)
	}
	p.unadmitted = newUnadmittedBudgets(config.Metrics)
	var err error
	if p.spool, err = openSpool(config.SpoolDirectory, config.Logger, p.reloadEnvelope); err != nil {
		return nil, fmt.Errorf("open the envelope spool: %w", err)
	}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "custody_mempool_bytes", Help: "Size of the envelopes that wait to be applied.",
	}, p.sumBytes)
	return p, nil
}

func (p *Pool) sumBytes() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	total := 0
	for _, size := range p.bytesByOrigin {
		total += size
	}
	return float64(total)
}

// Run does the pool's background work until ctx ends or the spool fails.
func (p *Pool) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.writeSpool(ctx) })
	group.Go(func() error { p.runSweeps(ctx); return nil })
	for _, peer := range p.peers.Members() {
		group.Go(func() error { p.answerQueries(ctx, peer); return nil })
	}
	return errors.Join(group.Wait(), p.spool.closeLog())
}

// Submit broadcasts an envelope from a client and waits for its outcome.
func (p *Pool) Submit(ctx context.Context, envelope *protocol.Envelope) (*state.Outcome, error) {
	target, err := p.addLocal(envelope)
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-target.done:
	}
	if target.outcome == nil || !target.outcome.Applied {
		return nil, ErrNoOutcome
	}
	return target.outcome, nil
}

// Broadcast is Submit without waiting for the outcome.
func (p *Pool) Broadcast(envelope *protocol.Envelope) error {
	_, err := p.addLocal(envelope)
	return err
}

// addLocal returns an entry whose done channel signals the envelope's outcome.
func (p *Pool) addLocal(envelope *protocol.Envelope) (*entry, error) {
	prepared, err := p.prepareIfNew(envelope)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if outcome, found := p.outcomes.byDigest[envelope.Digest]; found {
		applied := &entry{outcome: outcome, done: make(chan struct{})}
		close(applied.done)
		return applied, nil
	}
	target := p.entries[envelope.Digest]
	if target == nil || target.prepared == nil {
		switch {
		case prepared == nil:
			return nil, ErrNoOutcome
		case err != nil:
			return nil, fmt.Errorf("%w: %w", ErrNotAdmitted, err)
		case p.bytesByOrigin[p.config.Self]+computeCost(envelope) > maxLocalBytes:
			return nil, ErrFull
		}
		target = p.storeEnvelope(prepared, p.config.Self)
		p.acceptEntry(target)
	}
	// An envelope that is not ready may have come from a party that withheld it from others.
	if !target.broadcast && !target.finalized && p.isAccepted(target) && target.acknowledged.Count() < protocol.Quorum {
		target.broadcast = true
		p.config.Envelopes.Send(p.peers, envelope.Bytes)
	}
	if target.done == nil {
		target.done = make(chan struct{})
	}
	return target, nil
}

// prepareIfNew returns nil if the envelope is held or applied already.
// Otherwise the error is the reason why the state does not admit it.
func (p *Pool) prepareIfNew(envelope *protocol.Envelope) (*state.Prepared, error) {
	p.mutex.Lock()
	known := p.entries[envelope.Digest]
	isHeld, isFinalized := known != nil && known.prepared != nil, known != nil && known.finalized
	p.mutex.Unlock()
	if isHeld || !isFinalized && p.config.Machine.WasApplied(envelope.Digest) {
		return nil, nil
	}
	prepared := p.config.Machine.Prepare(envelope)
	return prepared, p.admitEnvelope(prepared)
}

func (p *Pool) admitEnvelope(prepared *state.Prepared) error {
	if nowMS := uint64(time.Now().UnixMilli()); !prepared.Envelope.IsValidAt(nowMS) {
		return fmt.Errorf("not_after is %d ms, expected a time from %d ms to %s later", prepared.Envelope.NotAfterMS, nowMS, protocol.MaxEnvelopeLifetime)
	}
	return p.config.Machine.Admit(prepared)
}

func computeCost(envelope *protocol.Envelope) int { return max(len(envelope.Bytes), minEnvelopeCost) }

// getEntry returns the entry of digest. If there is none it creates a
// placeholder that is charged to creator.
func (p *Pool) getEntry(digest protocol.Digest, creator protocol.PartyID) *entry {
	target := p.entries[digest]
	if target == nil {
		target = &entry{digest: digest, createdAt: time.Now(), origin: creator}
		p.entries[digest] = target
		p.placeholderCount[creator]++
	}
	return target
}

// storeEnvelope puts an envelope that is not held into its entry.
func (p *Pool) storeEnvelope(prepared *state.Prepared, origin protocol.PartyID) *entry {
	target := p.getEntry(prepared.Envelope.Digest, origin)
	p.placeholderCount[target.origin]--
	target.prepared, target.origin, target.createdAt = prepared, origin, time.Now()
	p.bytesByOrigin[origin] += computeCost(prepared.Envelope)
	p.watched[target] = struct{}{}
	if target.finalized {
		wait.SendSignal(p.finalizedSignal)
	}
	return target
}

func (p *Pool) isAccepted(target *entry) bool { return target.acknowledged.Contains(p.config.Self) }

// acceptEntry queues a held envelope for the spool. The caller tells the peers.
func (p *Pool) acceptEntry(target *entry) {
	target.acknowledged = target.acknowledged.With(p.config.Self)
	if !target.finalized {
		p.unspooled = append(p.unspooled, target)
		wait.SendSignal(p.spoolSignal)
	}
}

// acceptAdmitted accepts a peer's envelope that the state admits, unless it has
// the effect of another one from that peer. Anybody can wrap a message in new
// envelopes, and each one that is ordered is stored for ever.
func (p *Pool) acceptAdmitted(target *entry) bool {
	if key := target.prepared.EffectKey; key != "" {
		if p.effects[effect{target.origin, key}] != nil {
			return false
		}
		p.effects[effect{target.origin, key}] = target
	}
	p.acceptEntry(target)
	return true
}

// updateReadiness reports whether target has just become ready.
func (p *Pool) updateReadiness(target *entry) bool {
	if !target.readyAt.IsZero() || target.finalized || target.segment == nil || target.acknowledged.Count() < protocol.Quorum {
		return false
	}
	target.readyAt = time.Now()
	p.ready = append(p.ready, target)
	return true
}

// removeEntry forgets target. The caller releases its spool segment.
func (p *Pool) removeEntry(target *entry) {
	delete(p.entries, target.digest)
	delete(p.watched, target)
	target.removed = true
	if target.prepared == nil {
		p.placeholderCount[target.origin]--
	} else {
		p.bytesByOrigin[target.origin] -= computeCost(target.prepared.Envelope)
		if held := (effect{target.origin, target.prepared.EffectKey}); p.effects[held] == target {
			delete(p.effects, held)
		}
	}
	if target.done != nil {
		close(target.done)
	}
}
