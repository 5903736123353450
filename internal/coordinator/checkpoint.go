package coordinator

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

func (c *Coordinator) requestLogSignature(waiting *call) {
	if !c.offerPublished(waiting) {
		c.logCalls = append(c.logCalls, waiting)
	}
}

// offerPublished gives the call the published checkpoint if that is large enough.
// At equal size the call keeps its own cosignatures, which may be newer.
func (c *Coordinator) offerPublished(waiting *call) bool {
	switch own := waiting.checkpoint; {
	case c.published == nil || c.published.Size < own.Size:
		return false
	case c.published.Size == own.Size && bytes.Equal(c.published.Root, own.Root):
		waiting.published = attachLogSignature(own, c.published.LogSignature)
	default:
		waiting.published = c.published
	}
	waiting.finishStep()
	return true
}

func attachLogSignature(checkpoint *wire.Checkpoint, signature []byte) *wire.Checkpoint {
	return &wire.Checkpoint{
		Size: checkpoint.Size, Root: checkpoint.Root, Cosignatures: checkpoint.Cosignatures,
		LogSignature: signature[:ed25519.SignatureSize:ed25519.SignatureSize],
	}
}

// publishCheckpoint serves every call with a checkpoint up to this size.
func (c *Coordinator) publishCheckpoint(checkpoint *wire.Checkpoint, signature []byte) {
	if c.published == nil || checkpoint.Size > c.published.Size {
		c.published = attachLogSignature(checkpoint, signature)
	}
	c.logCalls = slices.DeleteFunc(c.logCalls, c.offerPublished)
}

// updateLogBatches ensures that a batch covers the largest checkpoint that a call
// waits for. It ends the batches that serve no call, and those without a running
// session that a larger one replaces, so an outage accumulates none.
func (c *Coordinator) updateLogBatches(logKey *frost.GroupKey) {
	c.logCalls = slices.DeleteFunc(c.logCalls, func(waiting *call) bool { return waiting.isCanceled })
	var smallest, largest *wire.Checkpoint
	for _, waiting := range c.logCalls {
		if smallest == nil || waiting.checkpoint.Size < smallest.Size {
			smallest = waiting.checkpoint
		}
		if largest == nil || waiting.checkpoint.Size > largest.Size {
			largest = waiting.checkpoint
		}
	}
	c.logBatches = slices.DeleteFunc(c.logBatches, func(b *batch) bool {
		if smallest == nil || b.checkpoint.Size < smallest.Size || b.checkpoint.Size < largest.Size && len(b.sessions) == 0 {
			b.isFinished = true
		}
		return b.isFinished
	})
	if largest == nil || logKey == nil || slices.ContainsFunc(c.logBatches, func(b *batch) bool { return b.checkpoint.Size >= largest.Size }) {
		return
	}
	body := receipt.Checkpoint{Origin: c.config.Genesis.Origin, Size: largest.Size, Root: [32]byte(largest.Root)}.Body()
	next := &batch{work: work{
		checkpoint: largest, holders: protocol.AllParties, items: []frost.Item{{Key: logKey, Message: body}}, byteCount: itemOverhead,
	}}
	c.logBatches = append(c.logBatches, next)
	c.waiting = slices.Insert(c.waiting, 0, next) // Every call depends on it.
}
