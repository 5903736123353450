package client

import (
	"testing"
	"time"
)

func TestLoadBelowCapacityIsNotRefusedAtItsStart(t *testing.T) {
	for _, rate := range []int{24, 48, 64, 80, 120} {
		m := newQueueModel()
		m.runLoad(200*time.Millisecond, rate, 0, 0) // The first answers wait for keys and nonces.
		m.runLoad(3*time.Second, rate, 0, rate*5/4)
		if count, p99 := m.refusalCounts[priorityWrite], m.getWriteP99(); count != 0 || p99 > windowDuration {
			t.Errorf("%d,000/s gave %d refusals and a p99 of %v, expected none and at most %v", rate, count, p99, windowDuration)
		}
	}
}
