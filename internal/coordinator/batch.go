package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// itemOverhead estimates an item's entry, package and proof bytes in a job.
	itemOverhead  = 1 << 10
	maxBatchBytes = 1 << 20
)

// work is what one session signs. It is immutable once it is in a batch.
type work struct {
	checkpoint *wire.Checkpoint
	holders    protocol.PartySet
	// indexes is empty if the only item is the checkpoint's body.
	indexes   []uint64
	items     []frost.Item
	byteCount int
}

func (w *work) isLog() bool { return len(w.indexes) == 0 }

func (w *work) getThreshold() int {
	if w.isLog() {
		return protocol.LogThreshold
	}
	return protocol.PayoutThreshold
}

// isSmall reports whether the work is worth merging with more.
func (w *work) isSmall() bool {
	return 2*len(w.items) <= wire.MaxSigningItems && 2*w.byteCount <= maxBatchBytes
}

// chunk is a part of one call that fits a session.
type chunk struct {
	work
	call *call
	// positions holds each item's position in the call.
	positions []int
}

// batch is one instance of ROAST: it gets sessions until one succeeds.
type batch struct {
	work
	// chunks receive the signatures, in order. Log batches and probes have none.
	chunks []*chunk
	// probed is the party that the batch tests, in a single session.
	probed *party

	// sessions holds those whose unanswered requests count as debts, and latest
	// the one whose delay or failure starts another.
	sessions     []*session
	latest       *session
	attemptCount int
	// failed holds the parties that failed a session of this batch.
	failed    protocol.PartySet
	retryTime time.Time
	// blockTime is since when the batch has been waiting for nonces.
	blockTime  time.Time
	isFinished bool
}

// isNeeded reports whether a result would still be used.
func (b *batch) isNeeded() bool {
	return !b.isFinished && (len(b.chunks) == 0 || slices.ContainsFunc(b.chunks, func(c *chunk) bool { return !c.call.isCanceled }))
}

// getDebtors returns the parties that owe a share for the batch.
func (b *batch) getDebtors() (debtors protocol.PartySet) {
	for _, session := range b.sessions {
		debtors |= session.debtors
	}
	return debtors
}

// splitItems groups items by holder set, and cuts each group into chunks of
// nearly equal size, which different parties and cores sign in parallel.
func splitItems(owner *call, items []Item) []*chunk {
	var remainingCounts [protocol.AllParties + 1]int
	for i := range items {
		remainingCounts[items[i].Holders&protocol.AllParties]++
	}
	var chunks []*chunk
	var open [protocol.AllParties + 1]*chunk
	for position, item := range items {
		holders, byteCount := item.Holders&protocol.AllParties, len(item.Message)+itemOverhead
		current := open[holders]
		if current == nil || len(current.items) == cap(current.items) || current.byteCount+byteCount > maxBatchBytes {
			itemCount := divideUp(remainingCounts[holders], divideUp(remainingCounts[holders], wire.MaxSigningItems))
			current = &chunk{call: owner, positions: make([]int, 0, itemCount), work: work{
				checkpoint: owner.checkpoint, holders: holders,
				indexes: make([]uint64, 0, itemCount), items: make([]frost.Item, 0, itemCount),
			}}
			open[holders], chunks = current, append(chunks, current)
		}
		current.positions = append(current.positions, position)
		current.indexes = append(current.indexes, item.Index)
		current.items = append(current.items, frost.Item{Key: item.Key, Message: item.Message})
		current.byteCount += byteCount
		remainingCounts[holders]--
	}
	return chunks
}

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// mergeChunks returns a batch of the first chunk and of later ones with the same
// holders, up to the first that does not fit. It sets those to nil in queue.
func mergeChunks(queue []*chunk) *batch {
	merged := &batch{work: work{checkpoint: queue[0].checkpoint, holders: queue[0].holders}}
	itemCount := 0
	for i, next := range queue {
		if next == nil || next.holders != merged.holders || slices.ContainsFunc(merged.chunks, next.overlapsChunk) {
			continue
		}
		if itemCount+len(next.items) > wire.MaxSigningItems || merged.byteCount+next.byteCount > maxBatchBytes {
			break
		}
		if next.checkpoint.Size > merged.checkpoint.Size {
			merged.checkpoint = next.checkpoint
		}
		merged.chunks, queue[i] = append(merged.chunks, next), nil
		itemCount += len(next.items)
		merged.byteCount += next.byteCount
	}
	slices.SortFunc(merged.chunks, func(a, b *chunk) int { return cmp.Compare(a.indexes[0], b.indexes[0]) })
	merged.indexes, merged.items = make([]uint64, 0, itemCount), make([]frost.Item, 0, itemCount)
	for _, chunk := range merged.chunks {
		merged.indexes, merged.items = append(merged.indexes, chunk.indexes...), append(merged.items, chunk.items...)
	}
	return merged
}

// overlapsChunk reports whether the chunks' index ranges intersect, as after a retry.
// A proof needs distinct indexes, so such chunks go in different batches.
func (c *chunk) overlapsChunk(other *chunk) bool {
	return c.indexes[0] <= other.indexes[len(other.indexes)-1] && other.indexes[0] <= c.indexes[len(c.indexes)-1]
}

// finishBatch hands out the verified signatures of the first session to succeed.
func (c *Coordinator) finishBatch(finished *batch, signatures []byte) {
	if finished.isFinished {
		return
	}
	finished.isFinished = true
	if finished.isLog() {
		c.lastLog = &finished.work
		c.publishCheckpoint(finished.checkpoint, signatures)
		return
	}
	c.lastPayout = &work{
		checkpoint: finished.checkpoint, holders: finished.holders,
		indexes: finished.indexes[:1], items: finished.items[:1], byteCount: len(finished.items[0].Message) + itemOverhead,
	}
	c.metrics.signatures.Add(float64(len(finished.items)))
	for _, chunk := range finished.chunks {
		for _, position := range chunk.positions {
			copy(chunk.call.signatures[position*frost.SignatureSize:], signatures[:frost.SignatureSize])
			signatures = signatures[frost.SignatureSize:]
		}
		chunk.call.finishStep()
	}
}
