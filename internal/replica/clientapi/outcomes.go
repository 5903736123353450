package clientapi

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/state"
)

// The retained outcomes are bounded by their estimated size in bytes.
const (
	maxOutcomeBytes = 64 << 20
	decisionSize    = 256
	indexSize       = 8
	refusalSize     = 112
)

// decision is the outcome of an envelope, and the tree head that ends its block.
type decision struct {
	outcome    *state.Outcome
	head       chain.TreeHead
	digest     protocol.Digest
	notAfterMS uint64
	byteCount  int
	// applyDelay is that of the block.
	applyDelay time.Duration
	// readCount is that of relay.Submission.SetOutcome.
	readCount atomic.Int64
	// wasRequested is set by recordRequest. Outcomes.mutex guards it.
	wasRequested bool
}

// decisionQueue holds the decisions of one submitter in block order.
type decisionQueue struct {
	decisions []*decision
	byteCount int
}

// Outcomes retains the outcomes of applied envelopes until they expire, so that a
// late or repeated Submit gets the same answer. It is safe for concurrent use.
type Outcomes struct {
	mutex     sync.Mutex // guards the fields below
	decisions map[protocol.Digest]*decision
	queues    map[string]*decisionQueue // by submitter ID, and never empty
	byteCount int
	waiters   map[protocol.Digest]map[chan *decision]struct{}
	abandoned map[protocol.Digest]abandonedEnvelope
}

// abandonedEnvelope is in the mempool although its submission has ended.
type abandonedEnvelope struct {
	notAfterMS  uint64
	releaseCost func()
}

// NewOutcomes returns an empty set of outcomes.
func NewOutcomes() *Outcomes {
	return &Outcomes{
		decisions: make(map[protocol.Digest]*decision), queues: make(map[string]*decisionQueue),
		waiters: make(map[protocol.Digest]map[chan *decision]struct{}), abandoned: make(map[protocol.Digest]abandonedEnvelope),
	}
}

// RecordBlock takes each applied block, including those that a restart replays.
// It does not block.
func (o *Outcomes) RecordBlock(applied chain.AppliedBlock) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for position, outcome := range applied.Outcomes {
		envelope := applied.Envelopes[position].Envelope
		if !outcome.Applied || envelope.Kind == protocol.KindCeremony {
			continue
		}
		decided := &decision{
			outcome: outcome, head: applied.Head, digest: envelope.Digest, notAfterMS: envelope.NotAfterMS,
			byteCount: estimateSize(outcome), applyDelay: applied.ApplyDelay,
		}
		queue := o.queues[envelope.SubmitterID]
		if queue == nil {
			queue = new(decisionQueue)
			o.queues[envelope.SubmitterID] = queue
		}
		o.decisions[decided.digest], queue.decisions = decided, append(queue.decisions, decided)
		queue.byteCount += decided.byteCount
		o.byteCount += decided.byteCount
		for waiter := range o.waiters[decided.digest] {
			waiter <- decided
		}
		delete(o.waiters, decided.digest)
	}
	for digest, envelope := range o.abandoned {
		if o.decisions[digest] != nil || envelope.notAfterMS < applied.Block.TimestampMS {
			envelope.releaseCost()
			delete(o.abandoned, digest)
		}
	}
	for submitterID, queue := range o.queues {
		for len(queue.decisions) > 0 && queue.decisions[0].notAfterMS < applied.Block.TimestampMS {
			o.removeOldest(submitterID)
		}
	}
	// The submitter with the most bytes loses its outcomes, so it cannot displace those of another.
	for o.byteCount > maxOutcomeBytes {
		largestID, largestSize := "", 0
		for submitterID, queue := range o.queues {
			if queue.byteCount > largestSize {
				largestID, largestSize = submitterID, queue.byteCount
			}
		}
		o.removeOldest(largestID)
	}
}

// addAbandoned keeps the cost of ticket charged until envelope is applied or expires. A
// submitter could otherwise fill the mempool beyond its grant by ending each submission at once.
func (o *Outcomes) addAbandoned(envelope *protocol.Envelope, ticket *credit.Ticket) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, isCharged := o.abandoned[envelope.Digest]; !isCharged && o.decisions[envelope.Digest] == nil {
		o.abandoned[envelope.Digest] = abandonedEnvelope{envelope.NotAfterMS, ticket.MarkAbandoned()}
	}
}

func (o *Outcomes) removeOldest(submitterID string) {
	queue := o.queues[submitterID]
	oldest := queue.decisions[0]
	delete(o.decisions, oldest.digest)
	o.byteCount -= oldest.byteCount
	queue.byteCount -= oldest.byteCount
	queue.decisions[0], queue.decisions = nil, queue.decisions[1:]
	if len(queue.decisions) == 0 {
		delete(o.queues, submitterID)
	}
}

func estimateSize(outcome *state.Outcome) int {
	size := decisionSize + indexSize*len(outcome.Indexes)
	if len(outcome.Refusals) > 0 {
		// The refusals share one array, which can have an element for each position.
		size += refusalSize * len(outcome.Indexes)
	}
	for _, refusal := range outcome.Refusals {
		size += len(refusal.Detail) + len(refusal.LoggedRequestId)
	}
	return size
}

// recordRequest precedes the addWaiter of a submission, and reports whether an earlier one had the same envelope.
// The first request for a known decision is no repetition, because a client's copy can arrive after a peer's.
func (o *Outcomes) recordRequest(digest protocol.Digest) (isRepeated bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if known := o.decisions[digest]; known != nil {
		isRepeated, known.wasRequested = known.wasRequested, true
		return isRepeated
	}
	_, isAbandoned := o.abandoned[digest]
	return isAbandoned || len(o.waiters[digest]) > 0
}

// addWaiter returns a channel that holds, or will receive, the envelope's decision.
func (o *Outcomes) addWaiter(digest protocol.Digest) (decided <-chan *decision, stopWaiting func()) {
	waiter := make(chan *decision, 1)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if known := o.decisions[digest]; known != nil {
		waiter <- known
		return waiter, func() {}
	}
	if o.waiters[digest] == nil {
		o.waiters[digest] = make(map[chan *decision]struct{})
	}
	o.waiters[digest][waiter] = struct{}{}
	return waiter, func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		delete(o.waiters[digest], waiter)
		if len(o.waiters[digest]) == 0 {
			delete(o.waiters, digest)
		}
	}
}
