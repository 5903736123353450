package replica

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// minBlockInterval separates blocks that have envelopes. A block costs the
// cluster about 25 ms of CPU whatever its size, so on a network that is faster
// than this interval more blocks would add load and save little latency.
const minBlockInterval = 15 * time.Millisecond

// pacedPayloads reports no work until minBlockInterval after the last proposal
// with envelopes, so an idle cluster still proposes at once. Every party delays
// alike, which keeps the wait out of the leader timer. Only the core calls it.
type pacedPayloads struct {
	consensus.Payloads
	lastView uint64
	dueAt    time.Time
	// timer wakes the core at dueAt.
	timer *time.Timer
}

func newPacedPayloads(payloads consensus.Payloads, wake func()) *pacedPayloads {
	timer := time.AfterFunc(time.Hour, wake)
	timer.Stop()
	return &pacedPayloads{Payloads: payloads, timer: timer}
}

func (p *pacedPayloads) HasWork(ancestors []*protocol.Block) bool {
	if remaining := time.Until(p.dueAt); remaining > 0 {
		p.timer.Reset(remaining)
		return false
	}
	return p.Payloads.HasWork(ancestors)
}

func (p *pacedPayloads) BuildPayload(ancestors []*protocol.Block, timestampMS uint64) []protocol.EnvelopeRef {
	refs := p.Payloads.BuildPayload(ancestors, timestampMS)
	if len(refs) > 0 {
		p.dueAt = time.Now().Add(minBlockInterval)
	}
	return refs
}

func (p *pacedPayloads) CheckPayload(ancestors []*protocol.Block, block *protocol.Block) consensus.Verdict {
	// The core checks a block again after each Pending verdict.
	if block.View != p.lastView && len(block.Envelopes) > 0 {
		p.lastView, p.dueAt = block.View, time.Now().Add(minBlockInterval)
	}
	return p.Payloads.CheckPayload(ancestors, block)
}
