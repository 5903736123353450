package loadgen

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/purlane/custody/client"
)

// Report holds the figures of a run. A miss is a request that was refused as
// overloaded, was not answered or was answered wrongly; its latency is infinite.
type Report struct {
	OfferedRate float64 `json:"offered_rate"`
	BatchSize   int     `json:"batch_size"`
	KeyCount    int     `json:"key_count"`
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
	// ErrorDetails holds the detail of the first error with each code.
	ErrorDetails map[client.Code]string `json:"error_details,omitempty"`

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

	// VerifyMicroseconds is the time of one crypto/ed25519.Verify before the load.
	VerifyMicroseconds float64 `json:"ed25519_verify_us"`
	// CPUMicroseconds is the CPU time of all measured processes for each receipt,
	// or 0 unless replicas and signers are among them.
	CPUMicroseconds float64 `json:"cpu_per_signature_us,omitempty"`
	Roles           []Usage `json:"roles,omitempty"`

	Series []Second `json:"series"`
}

// Second holds the figures of the requests that were scheduled in one second.
type Second struct {
	Second      int     `json:"second"`
	AnswerCount int64   `json:"answer_count"`
	MissCount   int64   `json:"miss_count"`
	P50         Latency `json:"p50_ms"`
	P99         Latency `json:"p99_ms"`
}

func (r *Report) setUsage(roles []Usage, verifyTime time.Duration) {
	r.VerifyMicroseconds = float64(verifyTime) / float64(time.Microsecond)
	r.Roles = roles
	if r.ReceiptCount == 0 {
		return
	}
	serverRoleCount, totalMicroseconds := 0, 0.0
	for i := range roles {
		usage := &roles[i]
		usage.CPUMicroseconds = usage.CPUSeconds * 1e6 / float64(r.ReceiptCount)
		if (usage.Role == RoleReplica || usage.Role == RoleSigner) && usage.ProcessCount > 0 {
			serverRoleCount++
		}
		totalMicroseconds += usage.CPUMicroseconds
	}
	if serverRoleCount == 2 {
		r.CPUMicroseconds = totalMicroseconds
	}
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
		writeRow("error "+string(code), "%d, first %.160q", r.Errors[code], r.ErrorDetails[code])
	}
	writeRow("wrong answers", "%d", r.WrongCount)
	for _, example := range r.WrongExamples {
		writeRow("", "%q", example)
	}
	writeRow("ed25519.Verify", "%.1f µs", r.VerifyMicroseconds)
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
