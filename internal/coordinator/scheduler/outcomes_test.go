package scheduler

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// recordOutcomes ends an envelope now, whose outcomes arrived the given times ago. A party with the age never has reported none.
func (m *model) recordOutcomes(ages [protocol.PartyCount]time.Duration) {
	var times OutcomeTimes
	for i, age := range ages {
		if age != never {
			times[i] = m.now.Add(-age)
		}
	}
	m.RecordOutcomes(m.now, times)
}

func TestOnlyOutcomesThatLagTheFifthMarkAPartyAsBehind(t *testing.T) {
	const recent, old = maxOutcomeLag, maxOutcomeLag + 1
	m := newModel(t)
	for _, step := range []struct {
		name     string
		ages     [protocol.PartyCount]time.Duration
		expected protocol.PartySet
	}{
		{"outcomes at the limit", [...]time.Duration{recent, recent, recent, recent, recent, 0, never}, 0},
		{"two early parties", [...]time.Duration{time.Minute, time.Minute, 0, 0, 0, 0, 0}, 0},
		{"no quorum", [...]time.Duration{old, old, old, old, never, never, never}, 0},
		{"a late and a missing outcome", [...]time.Duration{old, old, old, old, old, 0, never}, protocol.NewPartySet(6, 7)},
		{"missing outcomes within the limit", [...]time.Duration{0, 0, 0, 0, 0, never, never}, protocol.NewPartySet(6, 7)},
		{"a timely outcome", [...]time.Duration{recent, recent, recent, recent, recent, 0, never}, protocol.NewPartySet(7)},
	} {
		if m.recordOutcomes(step.ages); m.behind != step.expected {
			t.Errorf("after %s, the parties %q are behind, expected %q", step.name, m.behind, step.expected)
		}
	}
}

func TestPartyThatIsBehindGetsNoJobUntilItsOutcomeIsTimely(t *testing.T) {
	m := newModel(t)
	m.behaviors[7].delay = time.Second
	m.recordOutcomes([...]time.Duration{time.Second, time.Second, time.Second, time.Second, time.Second, time.Second, 0})
	m.runLoad(3 * time.Second)
	m.requireCompletion(oneWayDelay)
	if count := m.nonceCounts[7]; count != 0 {
		t.Errorf("party 7 spent %d nonces while it was behind, expected 0", count)
	}
	m.behaviors[7].delay = 0
	m.recordOutcomes([protocol.PartyCount]time.Duration{})
	m.runLoad(time.Second)
	m.requireCompletion(oneWayDelay)
	if m.nonceCounts[7] == 0 {
		t.Error("party 7 spent no nonce after it had caught up")
	}
}

func TestPartiesThatAreBehindPrecedePenalizedOnes(t *testing.T) {
	m := newModel(t)
	m.recordOutcomes([...]time.Duration{time.Second, time.Second, time.Second, time.Second, time.Second, 0, 0})
	for id := protocol.PartyID(1); id <= 2; id++ {
		m.behaviors[id].delay = never
		m.ReportFault(m.now, id, FaultLate)
	}
	m.runLoad(minEjection / 2)
	m.requireCompletion(oneWayDelay)
}
