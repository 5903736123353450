// Package coordinator turns logged requests into verified signatures. It runs
// ROAST for each batch of payouts, and for each checkpoint with the log key.
//
// One mutex guards all state. Sessions are started only by the goroutine in Run,
// and are prepared and aggregated on others, outside the mutex.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxPendingItems bounds the items of all running calls; further calls wait.
	maxPendingItems = 1 << 16
	// tickInterval is the resolution of probes and retry delays. Hedges have
	// their own timers.
	tickInterval = 20 * time.Millisecond
)

// ErrStopped is returned by Sign once Run has returned.
var ErrStopped = errors.New("coordinator is stopped")

// Config connects a coordinator to the cluster.
type Config struct {
	Genesis  *protocol.Genesis
	Self     protocol.PartyID
	Identity *transport.Identity
	// Endpoints holds every party's replica, including the own one.
	Endpoints [protocol.PartyCount]transport.Endpoint
	// GetLogKey returns the log key once its ceremony has finished.
	GetLogKey func() (*frost.GroupKey, bool)
	// GetSuspects returns parties that are slow in another role. They are chosen
	// after the others. It may be nil.
	GetSuspects func() protocol.PartySet
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Item is one logged request.
type Item struct {
	Index   uint64
	Key     *frost.GroupKey
	Holders protocol.PartySet
	Message []byte
}

// Coordinator signs with the parties' signers. It is safe for concurrent use.
type Coordinator struct {
	config        Config
	metrics       *metrics
	pendingItems  *semaphore.Weighted
	wake, stopped chan struct{}
	// arithmeticSlots is a semaphore with one slot for each core. Without it, a
	// backlog of curve arithmetic would delay responses and make parties look late.
	arithmeticSlots chan struct{}
	verifier        *frost.Verifier

	mutex   sync.Mutex // guards the fields below and everything that they reach
	parties [protocol.PartyCount]*party
	// chunks holds the items that are not in a batch yet, oldest first.
	chunks []*chunk
	// waiting holds the batches that need a session, oldest first.
	waiting []*batch
	// logCalls holds the calls that need a log signature, and logBatches the
	// unfinished batches that produce one.
	logCalls   []*call
	logBatches []*batch
	// logKeyTime is when the scheduler first had the log key.
	logKeyTime time.Time
	// published is the largest checkpoint with a log signature.
	published *wire.Checkpoint
	// lastPayout and lastLog are finished work that probes sign again.
	lastPayout, lastLog *work
	// unsent holds the sessions that the scheduler has started and not yet sent.
	unsent []*session
	// requestCount orders pools and parties by their last use.
	requestCount uint64
}

// call is one running call of Sign.
type call struct {
	checkpoint *wire.Checkpoint
	signatures []byte
	published  *wire.Checkpoint
	// remainingCount counts unsigned chunks and the missing log signature.
	remainingCount int
	isCanceled     bool
	done           chan struct{}
}

func (c *call) finishStep() {
	if c.remainingCount--; c.remainingCount == 0 {
		close(c.done)
	}
}

// New returns a coordinator, which makes progress while Run runs.
func New(config Config) *Coordinator {
	c := &Coordinator{
		config:          config,
		metrics:         newMetrics(config.Metrics),
		pendingItems:    semaphore.NewWeighted(maxPendingItems),
		verifier:        frost.NewVerifier(),
		wake:            make(chan struct{}, 1),
		stopped:         make(chan struct{}),
		arithmeticSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	for i, id := range protocol.AllParties.Members() {
		c.parties[i] = &party{id: id}
	}
	return c
}

// Run maintains the connections to all parties and schedules sessions until ctx
// ends. Call it once.
func (c *Coordinator) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(c.stopped)
	for i, party := range c.parties {
		workers.Go(func() {
			c.config.Identity.Maintain(ctx, c.config.Endpoints[i], transport.LaneSigning, c.config.Logger,
				func(conn *transport.Conn) { c.serveLink(party, conn) })
		})
	}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.inspectParties()
		case <-c.wake:
		}
		for _, started := range c.scheduleSessions() {
			workers.Go(func() { c.sendSession(started) })
		}
	}
}

func (c *Coordinator) wakeScheduler() { wait.SendSignal(c.wake) }

// Sign returns frost.SignatureSize verified bytes for each item, and a checkpoint
// with a log signature that is at least as large as checkpoint. It retries until
// ctx ends.
//
// checkpoint must have five cosignatures and cover the items, whose indexes must
// be ascending. Sign keeps references to checkpoint and to the items' keys and
// messages, so none of these, nor the returned checkpoint, may be modified.
func (c *Coordinator) Sign(ctx context.Context, checkpoint *wire.Checkpoint, items []Item) (signatures []byte, published *wire.Checkpoint, err error) {
	start := time.Now()
	if err := validateCall(checkpoint, items); err != nil {
		return nil, nil, err
	}
	weight := int64(min(len(items)+1, maxPendingItems))
	if err := c.pendingItems.Acquire(ctx, weight); err != nil {
		return nil, nil, fmt.Errorf("wait to sign %d items: %w", len(items), err)
	}
	defer c.pendingItems.Release(weight)

	current := &call{checkpoint: checkpoint, signatures: make([]byte, len(items)*frost.SignatureSize), done: make(chan struct{})}
	chunks := splitItems(current, items)
	current.remainingCount = len(chunks) + 1
	c.mutex.Lock()
	c.chunks = append(c.chunks, chunks...)
	c.requestLogSignature(current)
	c.mutex.Unlock()
	c.wakeScheduler()

	select {
	case <-current.done:
		if len(items) > 0 {
			c.metrics.signSeconds.Observe(time.Since(start).Seconds())
		}
		return current.signatures, current.published, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-c.stopped:
		err = ErrStopped
	}
	c.mutex.Lock()
	current.isCanceled = true
	c.mutex.Unlock()
	return nil, nil, fmt.Errorf("sign %d items under size %d: %w", len(items), checkpoint.Size, err)
}

func validateCall(checkpoint *wire.Checkpoint, items []Item) error {
	if len(checkpoint.GetRoot()) != 32 {
		return fmt.Errorf("checkpoint root has %d bytes, expected 32", len(checkpoint.GetRoot()))
	}
	for i, item := range items {
		if item.Index >= checkpoint.Size || i > 0 && item.Index <= items[i-1].Index {
			return fmt.Errorf("item %d has index %d, which is not ascending or not below size %d", i, item.Index, checkpoint.Size)
		}
		if item.Key == nil || item.Holders.Count() < protocol.PayoutThreshold {
			return fmt.Errorf("item %d has no key, or fewer than %d holders", i, protocol.PayoutThreshold)
		}
	}
	return nil
}

// GetPartyStatus reports whether the party is kept out of live sessions until it
// passes a probe, and how many of its responses had invalid shares.
func (c *Coordinator) GetPartyStatus(id protocol.PartyID) (slow bool, invalidShares uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	party := c.parties[id-1]
	return party.standing != healthy, party.invalidShareCount
}
