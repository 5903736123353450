// Package polling runs periodic clients of the public log and summarizes their
// latencies and failures.
package polling

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// PollFunc performs one poll and returns the kinds of its failures, if any.
type PollFunc func(ctx context.Context) (failureKinds []string)

// Summary is the result of Run. The latencies cover failed polls too.
type Summary struct {
	ClientCount int     `json:"client_count"`
	Seconds     float64 `json:"seconds"`
	PollCount   int     `json:"poll_count"`
	FailedCount int     `json:"failed_count"`
	// MissedCount is the number of polls that were due but never started, because
	// their clients were behind schedule until the end.
	MissedCount int            `json:"missed_count"`
	Failures    map[string]int `json:"failures"`
	P50MS       float64        `json:"p50_ms"`
	P99MS       float64        `json:"p99_ms"`
	MaxMS       float64        `json:"max_ms"`
	// CPUSeconds is the CPU time of this process.
	CPUSeconds float64 `json:"cpu_seconds"`
}

type clientResult struct {
	latencies                []time.Duration
	failures                 map[string]int
	failedCount, missedCount int
}

// Run calls each client once per interval, with evenly spread phases, for
// duration or until ctx ends. Latency counts from the time at which a poll was
// due, so a stall is not hidden. With interval 0, clients poll back to back.
func Run(ctx context.Context, clients []PollFunc, interval, duration time.Duration) *Summary {
	start, startCPUTime := time.Now(), GetCPUTime()
	results := make([]clientResult, len(clients))
	var group sync.WaitGroup
	for i, poll := range clients {
		phase := interval * time.Duration(i) / time.Duration(len(clients))
		group.Go(func() { results[i] = runClient(ctx, poll, start.Add(phase), start.Add(duration), interval) })
	}
	group.Wait()

	summary := &Summary{
		ClientCount: len(clients), Failures: map[string]int{},
		Seconds: time.Since(start).Seconds(), CPUSeconds: (GetCPUTime() - startCPUTime).Seconds(),
	}
	var latencies []time.Duration
	for _, result := range results {
		latencies = append(latencies, result.latencies...)
		summary.FailedCount += result.failedCount
		summary.MissedCount += result.missedCount
		for kind, count := range result.failures {
			summary.Failures[kind] += count
		}
	}
	summary.PollCount = len(latencies)
	if summary.PollCount > 0 {
		slices.Sort(latencies)
		getPercentile := func(percent int) float64 { return latencies[(len(latencies)*percent+99)/100-1].Seconds() * 1000 }
		summary.P50MS, summary.P99MS, summary.MaxMS = getPercentile(50), getPercentile(99), getPercentile(100)
	}
	return summary
}

func runClient(ctx context.Context, poll PollFunc, due, end time.Time, interval time.Duration) clientResult {
	result := clientResult{failures: map[string]int{}}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for due.Before(end) {
		if delay := time.Until(due); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return result
			}
		} else if interval > 0 && time.Since(end) > 0 {
			result.missedCount = int((end.Sub(due) + interval - 1) / interval)
			break
		}
		failureKinds := poll(ctx)
		if ctx.Err() != nil {
			break
		}
		result.latencies = append(result.latencies, time.Since(due))
		result.failedCount += min(len(failureKinds), 1)
		for _, kind := range failureKinds {
			result.failures[kind]++
		}
		due = due.Add(interval)
		if interval == 0 {
			due = time.Now()
		}
	}
	return result
}

// GetCPUTime returns the user and system time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// CheckSuccess returns an error if a poll failed or none was made.
func (s *Summary) CheckSuccess() error {
	if s.FailedCount > 0 || s.PollCount == 0 {
		return fmt.Errorf("%d of %d polls failed", s.FailedCount, s.PollCount)
	}
	return nil
}

func (s *Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d clients, %.1f s: %d polls, %d failed, %d missed; %.0f successful polls/s\n",
		s.ClientCount, s.Seconds, s.PollCount, s.FailedCount, s.MissedCount, float64(s.PollCount-s.FailedCount)/s.Seconds)
	fmt.Fprintf(&text, "latency: p50 %.2f ms, p99 %.2f ms, max %.1f ms; client CPU: %.0f µs per poll\n",
		s.P50MS, s.P99MS, s.MaxMS, s.CPUSeconds*1e6/float64(max(s.PollCount, 1)))
	for _, kind := range slices.Sorted(maps.Keys(s.Failures)) {
		fmt.Fprintf(&text, "failure %q: %d\n", kind, s.Failures[kind])
	}
	return text.String()
}
