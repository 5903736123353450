package consensus

import (
	"time"
	"unsafe"
)

// monotonicEpoch is simEpoch with a monotonic reading, as the results of time.Now have.
var monotonicEpoch = func() time.Time {
	now := time.Now()
	return now.Add(simEpoch.Sub(now))
}()

// timeFields is the layout of time.Time, which has no method that changes only one of its two readings.
type timeFields struct {
	_         uint64
	monotonic time.Duration
	_         *time.Location
}

// getClock returns a time whose monotonic reading omits clockStep.
func (h *simHost) getClock() time.Time {
	clock := monotonicEpoch.Add(h.sim.now + h.clockOffset + h.clockStep)
	(*timeFields)(unsafe.Pointer(&clock)).monotonic -= h.clockStep
	return clock
}
