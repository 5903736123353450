package mempool

import (
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// maxCachedBranches covers the branches that the consensus core asks about in one step: the
// empty one, the certified one, the one that it has voted for, and that with a new block.
const maxCachedBranches = 4

// branch is what is known about a list of blocks that are not finalized. The consensus core
// asks about the same few lists after every message, until its pipeline changes.
type branch struct {
	blocks   []*protocol.Block
	included map[protocol.Digest]bool
	// readyIndex counts the envelopes, of all that were ever in Core.ready, that are known
	// to be in blocks or to wait no longer.
	readyIndex int
}

// getBranch returns the branch of blocks, which it builds only if it is not among the last ones used.
func (c *Core) getBranch(blocks []*protocol.Block) *branch {
	var found *branch
	index := slices.IndexFunc(c.branches, func(cached *branch) bool { return slices.Equal(cached.blocks, blocks) })
	if index >= 0 {
		found = c.branches[index]
		c.branches = slices.Delete(c.branches, index, index+1)
	} else {
		found = &branch{blocks: slices.Clone(blocks), included: c.collectDigests(blocks)}
		c.branches = slices.Delete(c.branches, 0, max(len(c.branches)+1-maxCachedBranches, 0))
	}
	c.branches = append(c.branches, found)
	return found
}

func (c *Core) collectDigests(blocks []*protocol.Block) map[protocol.Digest]bool {
	digests := make(map[protocol.Digest]bool)
	for _, block := range blocks {
		for _, ref := range block.Envelopes {
			digests[ref.Digest] = true
		}
	}
	c.visitCount += len(digests)
	return digests
}

// findWaiting returns the oldest ready envelope that is neither finalized, expired nor in
// one of the excluded blocks, or nil. It passes each envelope once for each branch.
func (c *Core) findWaiting(excluded []*protocol.Block) *entry {
	isWaiting := func(target *entry) bool { return target.isPending() && c.isValidOnAllClocks(target.envelope) }
	for len(c.ready) > 0 && !isWaiting(c.ready[0]) {
		c.ready, c.prunedReadyCount = c.ready[1:], c.prunedReadyCount+1
	}
	if len(c.ready) == 0 {
		return nil
	}
	b := c.getBranch(excluded)
	for b.readyIndex = max(b.readyIndex, c.prunedReadyCount); b.readyIndex < c.prunedReadyCount+len(c.ready); b.readyIndex++ {
		c.visitCount++
		if target := c.ready[b.readyIndex-c.prunedReadyCount]; isWaiting(target) && !b.included[target.digest] {
			return target
		}
	}
	return nil
}
