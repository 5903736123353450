package ordering

import (
	"context"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/transfer"
)

// maxOpenRanges bounds the ranges that are fetched or prepared at once.
const maxOpenRanges = transfer.MaxRangeWindow

// dispatchCatchUp starts the fetches of headers and ranges that are due.
func (h *Host) dispatchCatchUp(needsSync bool) {
	l := &h.loop
	chainHeight, hasRoom := l.pool.GetChainStatus()
	lacksHeaders := needsSync || l.hasHeaderBacklog || l.deliveredHeight > chainHeight
	if hasRoom && !l.isFetchingHeaders && lacksHeaders {
		l.isFetchingHeaders = true
		h.headerRequests <- chainHeight + 1
	}
	for l.pool.GetOpenRangeCount() == 0 || l.pool.GetOpenRangeCount() < h.config.Transfer.GetRangeWindow() {
		locations := l.pool.TakeRange()
		if len(locations) == 0 {
			break
		}
		h.ranges <- locations
	}
	h.isCatchUpEnding.Store(l.pool.UpdateCatchUp(lacksHeaders))
}

func (h *Host) fetchHeaders(ctx context.Context) {
	reader := h.config.Transfer.NewHeaderReader(h.config.Replica.Membership)
	for {
		select {
		case <-ctx.Done():
			return
		case height := <-h.headerRequests:
			blocks, err := reader.FetchHeaders(ctx, height)
			if err != nil {
				blocks = nil
				_ = wait.SleepFor(ctx, health.MinRetryDelay)
			}
			hasBacklog := reader.HasBacklog()
			h.postEvent(func(now time.Time) { h.loop.addHeaders(now, blocks, hasBacklog) })
		}
	}
}

// addHeaders takes consecutive proven blocks, of which the chain may have some.
func (l *loopState) addHeaders(now time.Time, blocks []protocol.FinalizedBlock, hasBacklog bool) {
	l.isFetchingHeaders, l.hasHeaderBacklog = false, hasBacklog
	if len(blocks) == 0 {
		return
	}
	l.pool.AddFinalized(blocks)
	last := blocks[len(blocks)-1]
	if chainHeight, _ := l.pool.GetChainStatus(); last.Block.Height <= chainHeight {
		l.core.NotifySynced(now, last)
	}
}

func (h *Host) fetchRanges(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case locations := <-h.ranges:
			h.fetchRange(ctx, locations)
		}
	}
}

// fetchRange fetches and prepares the envelopes at locations, and gives them to the mempool.
func (h *Host) fetchRange(ctx context.Context, locations []protocol.EnvelopeLocation) {
	var envelopes []*protocol.Envelope
	for len(envelopes) < len(locations) {
		prefix, err := h.config.Transfer.FetchEnvelopes(ctx, locations[len(envelopes):])
		if err != nil {
			break
		}
		envelopes = append(envelopes, prefix...)
	}
	var fetched []*state.Prepared
	h.config.Transfer.RunRangeWork(func() { fetched = h.config.Machine.PrepareAll(envelopes) })
	inspected := inspectAll(fetched, h.resolver)
	h.postEvent(func(time.Time) {
		for _, next := range inspected {
			if h.loop.pool.AddFetched(next.Envelope, next.resolution) {
				h.loop.keepEnvelope(next)
			}
		}
		h.loop.pool.ReturnRange(locations[len(fetched):])
	})
}
