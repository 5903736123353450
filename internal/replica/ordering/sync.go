package ordering

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// syncDemand is the next height that block sync must fetch, or 0 for none.
type syncDemand struct {
	height uint64
	// changed is closed when another demand replaces this one.
	changed chan struct{}
}

func (h *Host) publishSyncDemand(isCoreBlocked bool) {
	var height uint64
	if chainHeight, hasRoom := h.loop.pool.GetChainStatus(); hasRoom && (isCoreBlocked || h.loop.deliveredHeight > chainHeight) {
		height = chainHeight + 1
	}
	if h.syncDemand.Load().height != height {
		close(h.syncDemand.Swap(&syncDemand{height, make(chan struct{})}).changed)
	}
}

// GetSyncHeight implements blocksync.Chain.
func (h *Host) GetSyncHeight() (uint64, <-chan struct{}) {
	demand := h.syncDemand.Load()
	return demand.height, demand.changed
}

// AddSynced implements blocksync.Chain.
func (h *Host) AddSynced(blocks []protocol.FinalizedBlock) {
	_ = h.callLoop(func() error {
		h.loop.pool.AddFinalized(blocks)
		last := blocks[len(blocks)-1]
		if chainHeight, _ := h.loop.pool.GetChainStatus(); last.Block.Height <= chainHeight {
			h.loop.core.NotifySynced(time.Now(), last)
		}
		// The caller must not see the old height. The end of this step withdraws
		// the demand if the core is no longer blocked.
		h.publishSyncDemand(true)
		return nil
	})
}
