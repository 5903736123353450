package client

import "sync/atomic"

const (
	// hedgeBudgetDivisor limits duplicate signing to an eighth of the work in flight.
	hedgeBudgetDivisor = 8
	// minHedgeBudget lets a lightly loaded client hedge one whole envelope.
	minHedgeBudget = 512
)

// hedgeBudget bounds the requests in speculative attempts: those that duplicate
// work which an honest coordinator is probably doing. It limits concurrency and
// not a rate, so a stall cannot leave it empty for the hedges that follow.
type hedgeBudget struct{ reservedCount atomic.Int64 }

// reserveRequests reports whether an attempt of requestCount requests may start.
// As in admission, the attempt's own size does not count.
func (b *hedgeBudget) reserveRequests(requestCount, inFlightCount int) bool {
	if int(b.reservedCount.Add(int64(requestCount)))-requestCount < max(minHedgeBudget, inFlightCount/hedgeBudgetDivisor) {
		return true
	}
	b.releaseRequests(requestCount)
	return false
}

func (b *hedgeBudget) releaseRequests(requestCount int) { b.reservedCount.Add(-int64(requestCount)) }
