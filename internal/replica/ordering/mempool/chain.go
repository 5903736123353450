package mempool

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
)

const (
	// MaxQueuedBlocks bounds the finalized blocks that wait to be applied.
	MaxQueuedBlocks = 4096
	// catchUpLag is the distance from the last applied block's time to a not_after
	// beyond which the envelope cannot be in any block that is due soon.
	catchUpLag = 2 * protocol.MaxEnvelopeLifetime
	// lagThreshold is the age of the last applied block from which this party
	// stops fetching envelopes that no block needs yet.
	lagThreshold = 3 * time.Second
)

// chain is the finalized chain above the last durable block.
type chain struct {
	// queue holds the blocks that are not yet applied; height is the last one's.
	queue  []protocol.FinalizedBlock
	height uint64
	// takenCount is the number of queued blocks that NextFinalized has returned.
	takenCount int
	// releasedHeight is the highest block that NextFinalized may return.
	releasedHeight uint64
	appliedTimeMS  uint64
	// spooled holds the spool references of applied blocks that are not yet durable.
	spooled []spoolReference
}

type spoolReference struct {
	height  uint64
	segment *segment
}

func (p *Pool) isLagging(now time.Time) bool {
	return now.Sub(time.UnixMilli(int64(p.chain.appliedTimeMS))) > lagThreshold
}

// AddFinalized appends the blocks that extend the finalized chain, up to
// MaxQueuedBlocks, and ignores the others. It returns the chain's height.
func (p *Pool) AddFinalized(blocks []protocol.FinalizedBlock) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, finalized := range blocks {
		if finalized.Block.Height != p.chain.height+1 || len(p.chain.queue) >= MaxQueuedBlocks {
			continue
		}
		p.chain.queue = append(p.chain.queue, finalized)
		p.chain.height++
		for _, ref := range finalized.Block.Envelopes {
			p.getEntry(ref.Digest, fetchedOrigin).finalized = true
		}
	}
	p.ready = slices.DeleteFunc(p.ready, func(target *entry) bool { return target.finalized })
	return p.chain.height
}

// GetChainStatus returns the height of the finalized chain and the number of
// its blocks that wait to be applied.
func (p *Pool) GetChainStatus() (height uint64, queuedBlockCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.chain.height, len(p.chain.queue)
}

// ReleaseFinalized lets NextFinalized return the blocks up to height. The caller
// first makes its own votes durable, since their certificates may count them.
func (p *Pool) ReleaseFinalized(height uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height > p.chain.releasedHeight {
		p.chain.releasedHeight = height
		wait.SendSignal(p.finalizedSignal)
	}
}

// NextFinalized waits until the next block is released and all its envelopes
// are held. It returns false once ctx has ended. One goroutine calls it, and may
// run ahead of MarkApplied.
func (p *Pool) NextFinalized(ctx context.Context) (protocol.FinalizedBlock, []*state.Prepared, bool) {
	for ctx.Err() == nil {
		if finalized, envelopes := p.takeCompleteBlock(); finalized.Block != nil {
			return finalized, envelopes, true
		}
		select {
		case <-ctx.Done():
		case <-p.finalizedSignal:
		}
	}
	return protocol.FinalizedBlock{}, nil, false
}

func (p *Pool) takeCompleteBlock() (protocol.FinalizedBlock, []*state.Prepared) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.chain.queue) == p.chain.takenCount || p.chain.queue[p.chain.takenCount].Block.Height > p.chain.releasedHeight {
		return protocol.FinalizedBlock{}, nil
	}
	next := p.chain.queue[p.chain.takenCount]
	envelopes := make([]*state.Prepared, len(next.Block.Envelopes))
	for position, ref := range next.Block.Envelopes {
		target := p.entries[ref.Digest]
		if target == nil {
			panic(fmt.Sprintf("mempool: block %d repeats the finalized envelope %s", next.Block.Height, ref.Digest))
		}
		if envelopes[position] = target.prepared; target.prepared == nil {
			return protocol.FinalizedBlock{}, nil
		}
	}
	p.chain.takenCount++
	return next, envelopes
}

// MarkApplied removes the oldest block that NextFinalized returned, which must be
// in the block store, and hands its outcomes to the waiting submitters.
func (p *Pool) MarkApplied(block *protocol.Block, outcomes []*state.Outcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chain.queue[0] = protocol.FinalizedBlock{}
	p.chain.queue = p.chain.queue[1:]
	p.chain.takenCount--
	p.chain.appliedTimeMS = block.TimestampMS
	p.outcomes.removeExpired(block.TimestampMS)
	for position, ref := range block.Envelopes {
		target := p.entries[ref.Digest]
		target.outcome = outcomes[position]
		p.outcomes.addOutcome(ref.Digest, target.prepared.Envelope.NotAfterMS, target.outcome)
		p.removeEntry(target)
		if target.segment != nil {
			p.chain.spooled = append(p.chain.spooled, spoolReference{block.Height, target.segment})
		}
	}
}

// MarkDurable lets the spool drop the envelopes of the applied blocks up to height.
func (p *Pool) MarkDurable(height uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.chain.spooled) > 0 && p.chain.spooled[0].height <= height {
		p.chain.spooled[0].segment.releaseReference()
		p.chain.spooled = p.chain.spooled[1:]
	}
}
