package schedule

import (
	"sync"
	"time"

	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/protocol"
)

// minAbsence separates a return from the stutter of a slow host.
const minAbsence = 200 * time.Millisecond

// GetReturnBound returns the time within which a party that was away for absence must sign again.
func GetReturnBound(absence time.Duration) time.Duration { return time.Second + absence/6 }

// Return is a step at which the quorum needs a party that has just resumed.
type Return struct {
	Offset loadgen.Latency `json:"offset_ms"`
	// Absence is the longest among the parties that resume.
	Absence loadgen.Latency `json:"absence_ms"`
	// Stall lasts until the first receipt of a request that was scheduled after the step.
	Stall loadgen.Latency `json:"stall_ms"`
	// Bound is that of Absence, unless a later step falls within it and has a later deadline.
	Bound loadgen.Latency `json:"bound_ms"`
}

// Recorder measures the returns of one run of a schedule. It is safe for concurrent use.
type Recorder struct {
	start time.Time

	mutex   sync.Mutex // guards the stalls
	returns []Return
}

// NewRecorder returns a recorder for the run that begins at start.
func (s *Schedule) NewRecorder(start time.Time) *Recorder {
	r := &Recorder{start: start}
	var absent protocol.PartySet
	var absentAt [protocol.PartyCount + 1]time.Duration
	for _, step := range s.Steps {
		var absence time.Duration
		for _, party := range (absent &^ step.Absent).ListMembers() {
			absence = max(absence, step.Offset-absentAt[party])
		}
		for _, party := range (step.Absent &^ absent).ListMembers() {
			absentAt[party] = step.Offset
		}
		absent = step.Absent
		if absence >= minAbsence && absent.Count() == 2 {
			r.returns = append(r.returns, Return{
				Offset: loadgen.Latency(step.Offset), Absence: loadgen.Latency(absence),
				Stall: loadgen.Infinite, Bound: loadgen.Latency(GetReturnBound(absence)),
			})
		}
	}
	return r
}

// RecordOutcome is a loadgen.Options.OnResult.
func (r *Recorder) RecordOutcome(outcome loadgen.Outcome) {
	if outcome.Kind != loadgen.KindFresh || outcome.IsMiss() {
		return
	}
	scheduled, completed := loadgen.Latency(outcome.ScheduledAt.Sub(r.start)), loadgen.Latency(outcome.CompletedAt.Sub(r.start))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.returns {
		next := &r.returns[index]
		if next.Offset > scheduled {
			break
		}
		next.Stall = min(next.Stall, completed-next.Offset)
	}
}

// ListReturns returns the measurements so far. A stall that a further return
// interrupts before its bound has passed gets the later of the two deadlines.
func (r *Recorder) ListReturns() []Return {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	returns := append([]Return(nil), r.returns...)
	for index := len(returns) - 2; index >= 0; index-- {
		current, next := &returns[index], returns[index+1]
		if gap := next.Offset - current.Offset; gap < min(current.Stall, current.Bound) {
			current.Bound = max(current.Bound, gap+next.Bound)
		}
	}
	return returns
}

// FindWorstReturn returns the return that uses the largest part of its bound, or the zero value.
func FindWorstReturn(returns []Return) (worst Return) {
	for _, next := range returns {
		if float64(next.Stall)*float64(worst.Bound) >= float64(worst.Stall)*float64(next.Bound) {
			worst = next
		}
	}
	return worst
}
