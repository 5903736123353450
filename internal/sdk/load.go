package sdk

import "github.com/purlane/custody/internal/network/credit"

// load is an amount of work. byteCount is the size of its requests, and responseByteCount
// the expected size of their results and logged messages.
type load struct{ requestCount, byteCount, responseByteCount int }

func (l load) addLoad(other load) load {
	return load{l.requestCount + other.requestCount, l.byteCount + other.byteCount, l.responseByteCount + other.responseByteCount}
}

func (l load) subtractLoad(other load) load {
	return load{l.requestCount - other.requestCount, l.byteCount - other.byteCount, l.responseByteCount - other.responseByteCount}
}

// exceedsLimit ignores the responses.
func (l load) exceedsLimit(limit load) bool {
	return l.requestCount > limit.requestCount || l.byteCount > limit.byteCount
}

// getCost returns the work in credits, without its envelopes.
func (l load) getCost() float64 {
	return credit.ComputeCost(l.requestCount, l.byteCount+l.responseByteCount)
}
