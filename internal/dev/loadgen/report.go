package loadgen

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/purlane/custody/client"
)

// Report holds the figures of a run. A miss is a request that was refused as
// overloaded, was not answered or was answered wrongly; its latency is infinite.
type Report struct {
	OfferedRate float64 `json:"offered_rate"`
	BatchSize   int     `json:"batch_size"`
	KeyCount    int     `json:"key_count"`
	// StartTime is the start of the schedule, in Unix seconds.
	StartTime float64 `json:"start_time"`
	// Seconds lasts until the end of the schedule or the last answer, whichever is later.
	Seconds float64 `json:"seconds"`
	// Rate is the number of correct answers divided by Seconds.
	Rate float64 `json:"rate"`

	RequestCount int64 `json:"request_count"`
	ReceiptCount int64 `json:"receipt_count"`
	// VerifiedCount is the number of receipts that Options.Verifier checked.
	VerifiedCount int64    `json:"verified_count"`
	MissCount     int64    `json:"miss_count"`
	WrongCount    int64    `json:"wrong_count"`
	WrongExamples []string `json:"wrong_examples,omitempty"`
	// Errors includes the expected refusals of conflicts.
	Errors map[client.Code]int64 `json:"errors"`
	// ErrorDetails counts the misses by code and detail, with N in place of each number.
	ErrorDetails map[string]int64 `json:"error_details,omitempty"`

	P50 Latency `json:"p50_ms"`
	P99 Latency `json:"p99_ms"`
	// AnsweredP99 excludes the misses.
	AnsweredP99 Latency `json:"answered_p99_ms"`
	// OverloadedP99 covers only the refusals with code overloaded.
	OverloadedP99 Latency `json:"overloaded_p99_ms"`
	// WorstWindowP99 is over the 10-second windows that start at a whole second.
	WorstWindowP99   Latency `json:"worst_window_p99_ms"`
	WorstWindowStart int     `json:"worst_window_start_second"`
	// LongestStall is the longest time in which an answer was due and none arrived.
	LongestStall Latency `json:"longest_stall_ms"`

	// LatenessP99 is how long after their scheduled time the generator sent its calls.
	LatenessP99 Latency `json:"lateness_p99_ms"`
	// RepeatedCallCount is the number of attempts after a call's first.
	RepeatedCallCount int64 `json:"repeated_call_count,omitempty"`

	Costs

	Series []Second `json:"series"`
}

// Second holds the figures of the requests that were scheduled in one second.
type Second struct {
	Second      int     `json:"second"`
	AnswerCount int64   `json:"answer_count"`
	MissCount   int64   `json:"miss_count"`
	P50         Latency `json:"p50_ms"`
	P99         Latency `json:"p99_ms"`
	// LastOutcomeSeconds is the time from the start of the schedule to the last outcome of these requests.
	LastOutcomeSeconds float64 `json:"last_outcome_seconds"`
}

// WriteText writes the report, without its series, as a table.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(name, format string, operands ...any) {
		fmt.Fprintf(table, "%s\t%s\n", name, fmt.Sprintf(format, operands...))
	}
	writeRow("requests", "%d in %.1f s, %d per call, %d keys", r.RequestCount, r.Seconds, r.BatchSize, r.KeyCount)
	writeRow("rate", "%.0f/s of %.0f/s offered", r.Rate, r.OfferedRate)
	writeRow("p50", "%s", r.P50)
	writeRow("p99", "%s", r.P99)
	if r.MissCount > 0 && r.MissCount < r.RequestCount {
		writeRow("p99 without misses", "%s", r.AnsweredP99)
	}
	if r.OverloadedP99 > 0 {
		writeRow("p99 of overloaded", "%s", r.OverloadedP99)
	}
	writeRow("worst-window p99", "%s (from second %d)", r.WorstWindowP99, r.WorstWindowStart)
	writeRow("longest stall", "%s", r.LongestStall)
	writeRow("receipts", "%d, of which %d verified independently", r.ReceiptCount, r.VerifiedCount)
	writeRow("misses", "%d", r.MissCount)
	for _, code := range slices.Sorted(maps.Keys(r.Errors)) {
		writeRow("error "+string(code), "%d", r.Errors[code])
	}
	for _, detail := range slices.Sorted(maps.Keys(r.ErrorDetails)) {
		writeRow("", "%d × %.160q", r.ErrorDetails[detail], detail)
	}
	writeRow("wrong answers", "%d", r.WrongCount)
	for _, example := range r.WrongExamples {
		writeRow("", "%q", example)
	}
	if r.RepeatedCallCount > 0 {
		writeRow("repeated calls", "%d", r.RepeatedCallCount)
	}
	writeRow("generator lateness", "p99 %s, steal time %.1f%%", r.LatenessP99, r.StealPercent)
	writeRow("arithmetic", "%s", r.Backend)
	writeRow("ed25519.Verify", "%.1f µs", r.VerifyMicroseconds)
	if traffic := r.Traffic; traffic != nil {
		writeRow("for each signature", "%.2f hedges, %.2f nonces, %.0f bytes sent, %.0f received", traffic.Hedges, traffic.Nonces, traffic.SentBytes, traffic.ReceivedBytes)
	}
	if r.CPUMicroseconds > 0 {
		writeRow("CPU per signature", "%.0f µs in all processes below, %.1f × ed25519.Verify", r.CPUMicroseconds, r.CPUMicroseconds/r.VerifyMicroseconds)
	} else {
		writeRow("CPU per signature", "not measured")
	}
	for _, usage := range r.Roles {
		text := fmt.Sprintf("%.0f µs, peak RSS %d MiB", usage.CPUMicroseconds, usage.PeakRSSBytes>>20)
		if usage.FailedSampleCount > 0 {
			text += fmt.Sprintf(" (incomplete: %d samples failed)", usage.FailedSampleCount)
		}
		writeRow(fmt.Sprintf("  %d × %s", usage.ProcessCount, usage.Role), "%s", text)
	}
	return table.Flush()
}
