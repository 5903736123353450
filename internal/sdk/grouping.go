package sdk

import (
	"cmp"
	"slices"

	"github.com/purlane/custody/receipt"
)

func (r *Request) getCanonicalID() string { return receipt.CanonicalizeRequestID(r.RequestID) }

// groupByRequestID reorders positions so that requests with the same ID, in any spelling, are
// adjacent and keep their relative order.
func groupByRequestID(requests []Request, positions []int) {
	if len(positions) == 1 {
		return
	}
	firstPositions := make(map[string]int, len(positions))
	for _, position := range slices.Backward(positions) {
		firstPositions[requests[position].getCanonicalID()] = position
	}
	if len(firstPositions) < len(positions) {
		slices.SortStableFunc(positions, func(a, b int) int {
			return cmp.Compare(firstPositions[requests[a].getCanonicalID()], firstPositions[requests[b].getCanonicalID()])
		})
	}
}

// deferPositions removes from each group of grouped positions what exceeds maxEnvelopeLoad. Only one
// envelope can order requests with the same ID, so a group is never divided between envelopes that are in flight together.
func deferPositions(requests []Request, positions []int) (kept, deferred []int) {
	kept = positions[:0]
	var groupID string
	var groupLoad load
	for _, position := range positions {
		if id := requests[position].getCanonicalID(); id != groupID {
			groupID, groupLoad = id, load{}
		}
		groupLoad = groupLoad.addLoad(requests[position].getLoad())
		if groupLoad.exceedsLimit(maxEnvelopeLoad) {
			deferred = append(deferred, position)
		} else {
			kept = append(kept, position)
		}
	}
	return kept, deferred
}
