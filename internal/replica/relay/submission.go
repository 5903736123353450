package relay

import (
	"context"

	"github.com/purlane/custody/internal/protocol"
)

// Submission is a submitter's envelope. Its outcome authorizes the jobs that name it.
type Submission struct {
	ctx      context.Context
	envelope *protocol.Envelope
	// decided is closed once the fields below are set.
	decided  chan struct{}
	indexes  []uint64
	treeSize uint64
}

// NewSubmission returns a submission without an outcome. Its jobs are refused when ctx ends.
func NewSubmission(ctx context.Context, envelope *protocol.Envelope) *Submission {
	return &Submission{ctx: ctx, envelope: envelope, decided: make(chan struct{})}
}

// SetOutcome takes the Indexes of the envelope's state.Outcome, and the size of the
// tree at the end of its block. Call it once.
func (c *Submission) SetOutcome(indexes []uint64, treeSize uint64) {
	c.indexes, c.treeSize = indexes, treeSize
	close(c.decided)
}
