package sdk

import (
	"testing"
	"time"
)

func TestOnlyAnOverloadLimitsTheHedges(t *testing.T) {
	for _, test := range []struct {
		rate, capacity int
		expected       bool
	}{{12_000, 24_000, false}, {12_000, 0, false}, {48_000, 24_000, true}} {
		m := newQueueModel(1)
		m.runWrites(2*time.Second, 12_000, 24_000)
		m.runWrites(3*time.Second, test.rate, test.capacity)
		if isBacklogged := m.clients[0].admission.isBacklogged(m.now); isBacklogged != test.expected {
			t.Errorf("isBacklogged is %t for %+v", isBacklogged, test)
		}
	}
}
