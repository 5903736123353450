package ordering

import (
	"time"

	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/transfer"
)

const (
	// congestionDelay is the excess of the round trip over its base that shows a queue.
	congestionDelay = 10 * time.Millisecond
	// baseRoundTripDrift is the elapsed time per unit by which the base round
	// trip may rise, so that it follows a changed route but not a queue.
	baseRoundTripDrift = 1000
	// entryRateIntervalMS is long enough that the backlog after a stall hardly raises the rate.
	entryRateIntervalMS = 5000
)

// loadMonitor tells the transfer budget how much capacity the live traffic leaves.
type loadMonitor struct {
	baseRoundTrip time.Duration
	updatedAt     time.Time
	// entryRate is that of the last interval, which ended with sampleSize entries at sampleTimeMS.
	entryRate                float64
	sampleSize, sampleTimeMS uint64
}

// recordLogSize uses block time, so that this party's own catch-up does not count as a higher load.
func (m *loadMonitor) recordLogSize(size, blockTimeMS uint64) {
	if blockTimeMS >= m.sampleTimeMS+entryRateIntervalMS {
		m.entryRate = float64(size-m.sampleSize) * 1000 / float64(blockTimeMS-m.sampleTimeMS)
		m.sampleSize, m.sampleTimeMS = size, blockTimeMS
	}
}

func (m *loadMonitor) classifyLoad(now time.Time, status *consensus.Status) transfer.Load {
	if m.baseRoundTrip == 0 {
		m.baseRoundTrip = status.RoundTrip
	}
	m.baseRoundTrip = min(m.baseRoundTrip+now.Sub(m.updatedAt)/baseRoundTripDrift, status.RoundTrip)
	m.updatedAt = now
	return transfer.Load{IsCongested: status.RoundTrip > m.baseRoundTrip+congestionDelay, Unavailable: status.SkippedLeaders, EntryRate: m.entryRate}
}
