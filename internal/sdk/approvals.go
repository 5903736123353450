package sdk

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

func hasApprovals(candidate item) bool { return len(candidate.Approvals) > 0 }

// removeUselessApprovals removes all approvals if the parties lack block version 5. They then have no approvers,
// and would drop the envelope unanswered. While that is unknown the approvals stay, so that no payout is refused for want of them.
func (e *Engine) removeUselessApprovals(items []item) {
	if !slices.ContainsFunc(items, hasApprovals) {
		return
	}
	ctx, cancel := context.WithTimeout(e.ctx, e.config.CallTimeout)
	defer cancel()
	if isActive, err := e.waitForRules(ctx, time.Time{}); !isActive && err == nil {
		for i := range items {
			items[i].Approvals, items[i].hasOmittedApprovals = nil, hasApprovals(items[i])
		}
	}
}

var errOmittedApprovals = errors.New("the approvals were not sent, because the parties activated block version 5 only a moment ago")

// checkOmittedApprovals makes approval_required retryable after removeUselessApprovals. That refusal proves that it read outdated pongs.
func (i *item) checkOmittedApprovals(result Result) Result {
	if !i.hasOmittedApprovals {
		return result
	}
	if refusal, isRefusal := errors.AsType[*RefusalError](result.Err); isRefusal && refusal.Cause == wire.Refusal_CAUSE_APPROVAL_REQUIRED {
		return Result{Err: errOmittedApprovals}
	}
	return result
}

// collectApprovals reports whether the approvals of items fit one envelope with them. Those of a single item always do.
func collectApprovals(items []item) (section *approval.SectionBuilder, isFitting bool) {
	section = new(approval.SectionBuilder)
	byteCount := 0
	for position := range items {
		section.AddRequest(position, items[position].Message, items[position].Approvals)
		byteCount += items[position].getLoad().byteCount
	}
	return section, section.FitsWithin(max(maxEnvelopeLoad.byteCount-byteCount, 0))
}

// sendHalves sends both halves of items at once if it can divide them between two request IDs. Requests
// with the same ID take effect in their order, so otherwise the second half waits for the first.
func (e *Engine) sendHalves(startedAt time.Time, kind protocol.EnvelopeKind, items []item, releaseBytes, endFlight func()) {
	middle := len(items) / 2
	boundary := middle
	for boundary < len(items) && items[boundary].getCanonicalID() == items[boundary-1].getCanonicalID() {
		boundary++
	}
	var first sync.WaitGroup
	defer first.Wait()
	if boundary == len(items) {
		boundary = middle
		e.sendItems(startedAt, kind, items[:boundary], func() {}, func() {})
	} else {
		first.Go(func() { e.sendItems(startedAt, kind, items[:boundary], func() {}, func() {}) })
	}
	e.sendItems(startedAt, kind, items[boundary:], releaseBytes, endFlight)
}
