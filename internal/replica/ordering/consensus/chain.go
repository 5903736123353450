package consensus

import (
	"fmt"
	"maps"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// heldBlock is a block in memory. It is looked up only by its digest, so that an
// unverified block cannot stand in for a certified one.
type heldBlock struct {
	block  *protocol.Block
	digest protocol.Digest
	// voted is true if the vote log must keep the block until it is archived.
	voted bool
	// final is true once the block has been delivered.
	final bool
}

// chainPosition identifies a delivered block.
type chainPosition struct {
	height, view uint64
	certified    bool
}

// chain holds blocks, and tracks their delivery to the host and their storage.
type chain struct {
	blocks    map[protocol.Digest]*heldBlock
	delivered *heldBlock
	// finalizations are for views above the delivered block, in ascending order.
	finalizations []*Certificate
	unstored      []chainPosition
	stored        chainPosition
	// storedHeight is above that of stored within the blocks that the host has fetched itself.
	storedHeight uint64
	// archivedView is the view of the last stored block that has a certificate.
	// Peers can fetch every block up to it from the host's store.
	archivedView uint64
	// prunedHeight is the stored height when blocks were last removed.
	prunedHeight uint64

	deliveryFetch, pipelineFetch fetchState
	// blockedSince is when delivery stopped at a missing block, or never.
	blockedSince instant
	needsSync    bool
}

func newChain(last protocol.FinalizedBlock) chain {
	ch := chain{blocks: make(map[protocol.Digest]*heldBlock), delivered: &heldBlock{block: new(protocol.Block)}, blockedSince: never}
	if last.Block != nil {
		ch.markDelivered(ch.addBlock(last.Block, last.Block.ComputeDigest()), last.Certificate != nil)
		ch.markStored(last.Block.Height, 1)
	}
	return ch
}

func (ch *chain) addBlock(block *protocol.Block, digest protocol.Digest) *heldBlock {
	held := ch.blocks[digest]
	if held == nil {
		held = &heldBlock{block: block, digest: digest}
		ch.blocks[digest] = held
	}
	return held
}

func (ch *chain) addFinalization(finalization *Certificate, blockWindow uint64) {
	if finalization.View <= ch.delivered.block.View {
		return
	}
	if uint64(len(ch.finalizations)) >= blockWindow {
		ch.finalizations = ch.finalizations[:len(ch.finalizations)-1]
	}
	ch.finalizations = append(ch.finalizations, finalization)
	if uint64(len(ch.blocks)) > 8*blockWindow {
		// Delivery is far behind. The host will fetch these blocks from a store.
		maps.DeleteFunc(ch.blocks, func(_ protocol.Digest, held *heldBlock) bool {
			return !held.voted && !held.final && held.block.View < finalization.View
		})
	}
}

func (ch *chain) markDelivered(held *heldBlock, certified bool) {
	held.final = true
	ch.delivered, ch.blockedSince = held, never
	ch.unstored = append(ch.unstored, chainPosition{height: held.block.Height, view: held.block.View, certified: certified})
	for len(ch.finalizations) > 0 && ch.finalizations[0].View <= held.block.View {
		ch.finalizations = ch.finalizations[1:]
	}
}

func (ch *chain) markStored(height, blockWindow uint64) {
	ch.storedHeight = height
	for len(ch.unstored) > 0 && ch.unstored[0].height <= height {
		ch.stored, ch.unstored = ch.unstored[0], ch.unstored[1:]
		if ch.stored.certified {
			ch.archivedView = ch.stored.view
		}
	}
	// Pruning visits the whole window, so it waits until a sixteenth of that can go.
	if ch.stored.height < ch.prunedHeight+blockWindow/16 {
		return
	}
	ch.prunedHeight = ch.stored.height
	maps.DeleteFunc(ch.blocks, func(_ protocol.Digest, held *heldBlock) bool {
		isRecent := held.final && held.block.Height+blockWindow > ch.delivered.block.Height
		return held.block.View <= ch.archivedView && !isRecent
	})
}

// collectBranch returns the blocks above the delivered one up to digest, newest
// first. That block must be certified, or checked to extend a certified one.
// If one is missing, it returns those above it and its digest.
func (ch *chain) collectBranch(digest protocol.Digest) (branch []*heldBlock, missing protocol.Digest, ok bool) {
	for digest != ch.delivered.digest {
		held := ch.blocks[digest]
		if held == nil {
			return branch, digest, false
		}
		if held.block.Height <= ch.delivered.block.Height || len(branch) > 0 && held.block.Height+1 != branch[len(branch)-1].block.Height ||
			held.block.Height == ch.delivered.block.Height+1 && held.block.Parent != ch.delivered.digest {
			panic(fmt.Errorf("%w: certified block %s at height %d does not extend final block %s at height %d",
				protocol.ErrForgedHistory, digest, held.block.Height, ch.delivered.digest, ch.delivered.block.Height))
		}
		branch, digest = append(branch, held), held.block.Parent
	}
	return branch, protocol.Digest{}, true
}

// isMissingFinalBlock reports whether digest is the first block that the lowest
// finalization at or above view lacks.
func (ch *chain) isMissingFinalBlock(view uint64, digest protocol.Digest) bool {
	index := slices.IndexFunc(ch.finalizations, func(finalization *Certificate) bool { return finalization.View >= view })
	if index < 0 {
		return false
	}
	_, missing, ok := ch.collectBranch(ch.finalizations[index].Digest)
	return !ok && missing == digest
}

// listAncestors returns the block with digest, and the ancestors
// that Payloads needs for a child of it. It starts backfill and returns false if
// a block is missing.
func (c *Core) listAncestors(digest protocol.Digest) (*heldBlock, []*protocol.Block, bool) {
	branch, missing, ok := c.chain.collectBranch(digest)
	if !ok {
		c.requestBackfill(&c.chain.pipelineFetch, BackfillRequest{Digest: missing, AboveView: c.chain.delivered.block.View})
		return nil, nil, false
	}
	parent := c.chain.delivered
	if len(branch) > 0 {
		parent = branch[0]
	}
	return parent, c.listBlocks(branch), true
}

// listBlocks returns the blocks that TakeOutput has not returned, up to the end of branch.
func (c *Core) listBlocks(branch []*heldBlock) []*protocol.Block {
	ancestors := make([]*protocol.Block, 0, len(c.output.Finalized)+len(branch))
	for _, finalized := range c.output.Finalized {
		ancestors = append(ancestors, finalized.Block)
	}
	for _, held := range slices.Backward(branch) {
		ancestors = append(ancestors, held.block)
	}
	return ancestors
}

func (c *Core) isHostBehind() bool {
	return c.chain.delivered.block.Height >= c.chain.storedHeight+c.limits.blockWindow
}

// deliverFinalized outputs finalized blocks in order, as far as the host keeps up.
func (c *Core) deliverFinalized() {
	ch := &c.chain
	ch.deliveryFetch.request, ch.needsSync = BackfillRequest{}, false
	for len(ch.finalizations) > 0 && !c.isHostBehind() {
		finalization := ch.finalizations[0]
		branch, _, ok := ch.collectBranch(finalization.Digest)
		if !ok {
			c.fetchFinalized(branch)
			return
		}
		if len(branch) == 0 {
			panic(fmt.Errorf("%w: block %s of view %s is finalized in view %s",
				protocol.ErrForgedHistory, finalization.Digest, FormatView(ch.delivered.block.View), FormatView(finalization.View)))
		}
		for i := len(branch) - 1; i >= 0 && !c.isHostBehind(); i-- {
			finalized := protocol.FinalizedBlock{Block: branch[i].block}
			if i == 0 && finalization.Subject != c.base {
				finalized.Certificate = finalization.Marshal()
			}
			c.output.Finalized = append(c.output.Finalized, finalized)
			ch.markDelivered(branch[i], i == 0)
		}
	}
}

// fetchFinalized obtains the missing blocks below branch: by backfill if it is
// recent, and through the host if it is old or backfill makes no progress.
func (c *Core) fetchFinalized(branch []*heldBlock) {
	ch := &c.chain
	var gap uint64
	if len(branch) > 0 {
		gap = branch[0].block.Height - ch.delivered.block.Height
	}
	ch.blockedSince = min(ch.blockedSince, c.now)
	isStalled := c.hasReached(ch.blockedSince + c.getStallTimeout())
	// One finalization can commit a long branch that is in no party's store yet.
	if gap <= 2*c.limits.blockWindow || isStalled {
		// An answer runs from child to parent, so one request serves many finalizations.
		_, missing, _ := ch.collectBranch(ch.finalizations[min(len(ch.finalizations), maxAnswerBlocks)-1].Digest)
		c.requestBackfill(&ch.deliveryFetch, BackfillRequest{Digest: missing, AboveView: ch.delivered.block.View})
	}
	ch.needsSync = gap > c.limits.blockWindow || isStalled || ch.delivered.block.View < c.base.View
}

// skipDelivery continues delivery after a final block that the host already has.
func (c *Core) skipDelivery(block *protocol.Block, digest protocol.Digest) {
	c.output.Finalized = slices.DeleteFunc(c.output.Finalized, func(finalized protocol.FinalizedBlock) bool {
		return finalized.Block.Height <= block.Height
	})
	if block.Height > c.chain.delivered.block.Height {
		c.chain.markDelivered(c.chain.addBlock(block, digest), true)
	}
}
