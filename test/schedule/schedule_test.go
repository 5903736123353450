package schedule

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/test/assert"
)

func TestSchedulesPauseAtMostTwoParties(t *testing.T) {
	for _, name := range Names {
		schedule := assert.RequireValue(Build(name, 3*time.Minute, 1))
		if length := schedule.GetLength(); length < 3*time.Minute {
			t.Errorf("%s lasts %s, expected at least 3 minutes", name, length)
		}
		for index, step := range schedule.Steps[:len(schedule.Steps)-1] {
			if duration := schedule.Steps[index+1].Offset - step.Offset; step.Absent.Count() > 2 && duration >= minAbsence {
				t.Errorf("step %d of %s pauses %s for %s", index, name, step.Absent, duration)
			}
		}
	}
}

func TestStallEndsAtFirstReceiptOfLaterRequest(t *testing.T) {
	start := time.Now()
	recorder := assert.RequireValue(Build("return-6s", time.Second, 1)).NewRecorder(start)
	for _, times := range [][2]time.Duration{{5900, 6050}, {6100, 8500}, {7000, 8400}} {
		recorder.RecordOutcome(loadgen.Outcome{ScheduledAt: start.Add(times[0] * time.Millisecond), CompletedAt: start.Add(times[1] * time.Millisecond)})
	}
	const second = loadgen.Latency(time.Second)
	expected := Return{Offset: 6 * second, Absence: 6 * second, Stall: 24 * second / 10, Bound: 2 * second}
	if actual := FindWorstReturn(recorder.ListReturns()); actual != expected {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}
