package relay

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
)

// The responses for a small envelope wait for its last result, so that they share one packet. The client needs all of them anyway.
const (
	// maxOutcomeDelay exceeds the usual wait for five cosignatures.
	maxOutcomeDelay = 40 * time.Millisecond
	maxResultDelay  = 10 * time.Millisecond
	// The packets of up to maxSmallRequestCount requests cost about as much as the requests themselves.
	maxSmallRequestCount = 128
)

// Submission is a submitter's envelope. Its outcome authorizes the jobs that name it.
type Submission struct {
	ctx      context.Context
	envelope *protocol.Envelope
	ticket   *credit.Ticket
	// openJobCount jobs of first sessions are unanswered.
	openJobCount atomic.Int32
	// prepaidByteCount is what remains for the messages of prepaid reads. It can be negative.
	prepaidByteCount atomic.Int64
	// decided is closed once the fields below are set.
	decided   chan struct{}
	indexes   []uint64
	treeSize  uint64
	readCount *atomic.Int64
}

// NewSubmission returns a submission without an outcome. Its jobs are refused when ctx ends.
// paidSize is the number of bytes that ticket covers.
func NewSubmission(ctx context.Context, envelope *protocol.Envelope, ticket *credit.Ticket, paidSize int) *Submission {
	c := &Submission{ctx: ctx, envelope: envelope, ticket: ticket, decided: make(chan struct{})}
	c.prepaidByteCount.Store(prepaidReadCount * int64(paidSize))
	return c
}

// SetOutcome takes the Indexes of the envelope's state.Outcome, and the size of the
// tree at the end of its block. Call it once. readCount counts the positions
// of jobs of KIND_READ, and must be the same for all submissions of the envelope.
func (c *Submission) SetOutcome(indexes []uint64, treeSize uint64, readCount *atomic.Int64) {
	c.indexes, c.treeSize, c.readCount = indexes, treeSize, readCount
	close(c.decided)
}

// GetMaxOutcomeDelay returns the time for which the outcome may wait for the results.
func (c *Submission) GetMaxOutcomeDelay() time.Duration { return c.limitDelay(maxOutcomeDelay) }

// limitDelay returns 0 unless a result will follow that a response should wait for.
func (c *Submission) limitDelay(delay time.Duration) time.Duration {
	if c.openJobCount.Load() == 0 || !c.isSmall() {
		return 0
	}
	return delay
}

func (c *Submission) isSmall() bool {
	return c.envelope.Kind == protocol.KindRequests && len(c.envelope.Requests) <= maxSmallRequestCount
}

func (c *Submission) openJob() {
	c.openJobCount.Add(1)
	c.ticket.OpenJob()
}

// closeJob returns the time for which the result of the job may wait for the others.
func (c *Submission) closeJob(arrivedAt time.Time) (maxDelay time.Duration) {
	c.openJobCount.Add(-1)
	c.ticket.CloseJob(time.Now(), arrivedAt)
	return c.limitDelay(maxResultDelay)
}
