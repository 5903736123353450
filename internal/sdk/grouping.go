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

// splitPositions divides grouped positions into envelopes of about target. Only one
// envelope can order requests with the same ID, so a group is never divided
// between envelopes: whatever exceeds maxEnvelopeLoad is deferred.
func splitPositions(requests []Request, positions []int, target load) (parts [][]int, deferred []int) {
	var part []int
	var partLoad load
	for len(positions) > 0 {
		groupSize, fittingSize := 0, 0
		var groupLoad load
		groupID := requests[positions[0]].getCanonicalID()
		for _, position := range positions {
			if groupSize > 0 && requests[position].getCanonicalID() != groupID {
				break
			}
			extended := groupLoad.addLoad(requests[position].getLoad())
			if fittingSize == groupSize && !extended.exceedsLimit(maxEnvelopeLoad) {
				groupLoad = extended
				fittingSize++
			}
			groupSize++
		}
		if len(part) > 0 && partLoad.addLoad(groupLoad).exceedsLimit(target) {
			parts, part, partLoad = append(parts, part), nil, load{}
		}
		part, partLoad = append(part, positions[:fittingSize]...), partLoad.addLoad(groupLoad)
		deferred = append(deferred, positions[fittingSize:groupSize]...)
		positions = positions[groupSize:]
	}
	return append(parts, part), deferred
}
