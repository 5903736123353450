package loadgen

import (
	"fmt"
	"regexp"
	"sync"
	"time"

	"github.com/purlane/custody/client"
)

const (
	windowSeconds = 10
	// maxExampleCount bounds the wrong answers that a report describes.
	maxExampleCount = 10
	maxDetailCount  = 30
)

var numberPattern = regexp.MustCompile(`[0-9][0-9.]*`)

// recorder aggregates outcomes by the second of their scheduled send time, in
// under 6 KB for each second of the run.
type recorder struct {
	startedAt time.Time

	mutex   sync.Mutex // guards the fields below
	seconds []*histogram
	// lastOutcomes holds, for each of seconds, the time from startedAt to its last outcome.
	lastOutcomes []time.Duration
	report       Report
	// overloaded holds the latencies of refusals with CodeOverloaded.
	overloaded histogram
	lateness   histogram
	// lastErrorKey is the key of lastError in ErrorDetails.
	lastError    client.Error
	lastErrorKey string
	// waitingSince is the time since which an answer has been due and none has
	// arrived. It is zero while nothing is due.
	waitingSince     time.Time
	outstandingCount int
}

func newRecorder(startedAt time.Time) *recorder {
	return &recorder{startedAt: startedAt, report: Report{Errors: map[client.Code]int64{}, ErrorDetails: map[string]int64{}}}
}

func (r *recorder) recordSend(scheduledAt time.Time, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outstandingCount += count
	r.lateness.addAnswer(time.Since(scheduledAt))
	if r.waitingSince.IsZero() {
		r.waitingSince = scheduledAt
	}
}

func (r *recorder) recordOutcomes(outcomes []Outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i := range outcomes {
		r.recordOutcome(&outcomes[i])
	}
}

func (r *recorder) recordOutcome(outcome *Outcome) {
	second := int(outcome.ScheduledAt.Sub(r.startedAt) / time.Second)
	for len(r.seconds) <= second {
		r.seconds = append(r.seconds, &histogram{})
		r.lastOutcomes = append(r.lastOutcomes, 0)
	}
	r.lastOutcomes[second] = max(r.lastOutcomes[second], outcome.CompletedAt.Sub(r.startedAt))
	r.outstandingCount--
	if outcome.Violation != nil {
		r.report.WrongCount++
		if r.report.WrongCount <= maxExampleCount {
			r.report.WrongExamples = append(r.report.WrongExamples, fmt.Sprintf("%s: %v", outcome.Request.RequestID, outcome.Violation))
		}
	}
	if err := outcome.Result.Err; err != nil {
		r.report.Errors[err.Code]++
		if outcome.IsMiss() {
			r.countDetail(err)
		}
		if err.Code == client.CodeOverloaded {
			r.overloaded.addAnswer(outcome.CompletedAt.Sub(outcome.ScheduledAt))
		}
	}
	if outcome.IsMiss() {
		r.seconds[second].missCount++
		return
	}
	if outcome.Result.Receipt != nil {
		r.report.ReceiptCount++
	}
	r.seconds[second].addAnswer(outcome.CompletedAt.Sub(outcome.ScheduledAt))
	r.extendStall(outcome.CompletedAt)
	if r.outstandingCount == 0 {
		r.waitingSince = time.Time{}
	} else if outcome.CompletedAt.After(r.waitingSince) {
		r.waitingSince = outcome.CompletedAt
	}
}

func (r *recorder) countDetail(err *client.Error) {
	if err.Code != r.lastError.Code || err.Detail != r.lastError.Detail {
		r.lastError, r.lastErrorKey = *err, numberPattern.ReplaceAllString(err.Error(), "N")
	}
	key := r.lastErrorKey
	if r.report.ErrorDetails[key] == 0 && len(r.report.ErrorDetails) >= maxDetailCount {
		key = "other details"
	}
	r.report.ErrorDetails[key]++
}

func (r *recorder) countReceipts() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report.ReceiptCount
}

func (r *recorder) extendStall(now time.Time) {
	if !r.waitingSince.IsZero() {
		r.report.LongestStall = max(r.report.LongestStall, Latency(now.Sub(r.waitingSince)))
	}
}

// buildReport is called once, after all outcomes of a schedule of the given length.
func (r *recorder) buildReport(now time.Time, scheduleLength time.Duration) *Report {
	r.extendStall(now)
	report := &r.report
	var total histogram
	for start, second := range r.seconds {
		total.mergeCounts(second)
		report.Series = append(report.Series, Second{
			Second: start, AnswerCount: second.answerCount, MissCount: second.missCount,
			P50: second.computePercentile(50), P99: second.computePercentile(99),
			LastOutcomeSeconds: r.lastOutcomes[start].Seconds(),
		})
	}
	// A run shorter than a window is one window.
	for start := range max(len(r.seconds)-windowSeconds, 0) + 1 {
		var window histogram
		for _, second := range r.seconds[start:min(start+windowSeconds, len(r.seconds))] {
			window.mergeCounts(second)
		}
		if p99 := window.computePercentile(99); p99 > report.WorstWindowP99 {
			report.WorstWindowP99, report.WorstWindowStart = p99, start
		}
	}
	report.RequestCount, report.MissCount = total.answerCount+total.missCount, total.missCount
	report.P50, report.P99 = total.computePercentile(50), total.computePercentile(99)
	total.missCount = 0
	report.AnsweredP99 = total.computePercentile(99)
	report.OverloadedP99 = r.overloaded.computePercentile(99)
	report.LatenessP99 = r.lateness.computePercentile(99)
	report.StartTime = float64(r.startedAt.UnixMilli()) / 1000
	report.Seconds = max(now.Sub(r.startedAt), scheduleLength).Seconds()
	report.Rate = float64(total.answerCount) / report.Seconds
	return report
}
