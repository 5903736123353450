package ordering

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// The blocks arrive at one instant, as in a catch-up.
func TestEntryRateCountsBlockTime(t *testing.T) {
	const entriesPerSecond = 12_000
	var monitor loadMonitor
	now := time.Now()
	for second := range uint64(20) {
		monitor.recordLogSize(second*entriesPerSecond, uint64(now.UnixMilli())+1000*second)
	}
	if actual := monitor.classifyLoad(now, new(consensus.Status)).EntryRate; actual != entriesPerSecond {
		t.Errorf("EntryRate is %.0f, expected %d", actual, entriesPerSecond)
	}
}
