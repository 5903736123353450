package loadgen

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

// fakeTarget keeps one message for each request ID and returns unsigned receipts.
type fakeTarget struct {
	Target
	// modify is optional. It runs after the result has been decided.
	modify func(request client.Request, result *client.Result)

	mutex    sync.Mutex
	receipts map[string]receipt.Receipt
}

func (f *fakeTarget) Sign(_ context.Context, request client.Request) (*receipt.Receipt, error) {
	f.mutex.Lock()
	logged, found := f.receipts[request.RequestID]
	if !found {
		logged = receipt.Receipt{RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message, Proof: receipt.Proof{Index: uint64(len(f.receipts))}}
		f.receipts[request.RequestID] = logged
	}
	f.mutex.Unlock()
	result := client.Result{Receipt: &logged}
	if !bytes.Equal(logged.Message, request.Message) {
		result = client.Result{Err: &client.Error{Code: client.CodeRequestIDConflict}}
	}
	if f.modify != nil {
		f.modify(request, &result)
	}
	return result.Unpack()
}

func (f *fakeTarget) SignBatch(ctx context.Context, requests []client.Request) (results []client.Result, _ error) {
	for _, request := range requests {
		signed, err := f.Sign(ctx, request)
		results = append(results, client.Result{Receipt: signed, Err: client.AsError(err)})
	}
	return results, nil
}

// runInVirtualTime sends 100 requests/s for 30 s. modify gets the time since the start.
func runInVirtualTime(t *testing.T, configure func(*Options), modify func(time.Duration, client.Request, *client.Result)) (report *Report) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		target := &fakeTarget{receipts: map[string]receipt.Receipt{}}
		if modify != nil {
			target.modify = func(request client.Request, result *client.Result) { modify(time.Since(startedAt), request, result) }
		}
		options := Options{Target: target, Rate: 100, Duration: 30 * time.Second, BatchSize: 1, KeyIDs: []string{"a", "b"}, MeanMessageSize: 300}
		if configure != nil {
			configure(&options)
		}
		var err error
		if report, err = Run(t.Context(), options); err != nil {
			t.Fatal(err)
		}
	})
	return report
}

func requireLatency(t *testing.T, name string, actual Latency, expected time.Duration) {
	t.Helper()
	if actual < Latency(expected) || float64(actual) > float64(expected)*bucketGrowth {
		t.Errorf("%s is %s, expected %s", name, actual, expected)
	}
}

func TestStallIsMeasuredInOpenLoop(t *testing.T) {
	report := runInVirtualTime(t, nil, func(elapsed time.Duration, _ client.Request, _ *client.Result) {
		if elapsed >= 15*time.Second && elapsed < 17*time.Second {
			time.Sleep(17*time.Second - elapsed)
		} else {
			time.Sleep(5 * time.Millisecond)
		}
	})
	// The 200 stalled requests take 2 s, 1.99 s and so on.
	requireLatency(t, "p50", report.P50, 5*time.Millisecond)
	requireLatency(t, "p99", report.P99, 1700*time.Millisecond)
	requireLatency(t, "worst-window p99", report.WorstWindowP99, 1900*time.Millisecond)
	requireLatency(t, "longest stall", report.LongestStall, 2*time.Second)
	if report.RequestCount != 3000 || report.Rate != 100 || len(report.Series) != 30 {
		t.Fatalf("got %d requests, rate %g and %d seconds", report.RequestCount, report.Rate, len(report.Series))
	}
}

func TestRefusalsAreMissesWithInfiniteLatency(t *testing.T) {
	report := runInVirtualTime(t, nil, func(elapsed time.Duration, _ client.Request, result *client.Result) {
		if elapsed >= 19900*time.Millisecond && elapsed < 20100*time.Millisecond {
			*result = client.Result{Err: &client.Error{Code: client.CodeOverloaded}}
		}
	})
	// Only a window that slides over second 20 has more than 1% of misses.
	if report.P99 == Infinite || report.WorstWindowP99 != Infinite || report.Errors[client.CodeOverloaded] != 20 || report.WrongCount != 0 {
		t.Fatalf("got report %+v", report)
	}
	requireLatency(t, "longest stall", report.LongestStall, 200*time.Millisecond)
	if report.OverloadedP99 == 0 || report.OverloadedP99 == Infinite {
		t.Fatalf("p99 of overloaded is %s, expected the latency of the refusals", report.OverloadedP99)
	}
	encoded, err := json.Marshal(report)
	if err != nil || !bytes.Contains(encoded, []byte(`"worst_window_p99_ms":null`)) {
		t.Fatalf("got JSON %s and error %v", encoded, err)
	}
}

func addRetriesAndConflicts(options *Options) {
	options.RetryFraction, options.ConflictFraction = 0.1, 0.1
}

func TestCorrectAnswersToRetriesAndConflicts(t *testing.T) {
	var kindCounts [3]atomic.Int64
	report := runInVirtualTime(t, func(options *Options) {
		addRetriesAndConflicts(options)
		options.BatchSize = 7
		options.OnResult = func(outcome Outcome) { kindCounts[outcome.Kind].Add(1) }
	}, nil)
	conflictCount := kindCounts[KindConflict].Load()
	if report.MissCount != 0 || conflictCount < 200 || kindCounts[KindRetry].Load() < 200 ||
		report.Errors[client.CodeRequestIDConflict] != conflictCount || report.ReceiptCount != 3000-conflictCount {
		t.Fatalf("got %d conflicts and report %+v", conflictCount, report)
	}
}

func TestWrongAnswersAreDetected(t *testing.T) {
	modifyReceipt := func(modify func(time.Duration, *receipt.Receipt)) func(time.Duration, client.Request, *client.Result) {
		return func(elapsed time.Duration, _ client.Request, result *client.Result) {
			if result.Receipt != nil {
				modify(elapsed, result.Receipt)
			}
		}
	}
	for expected, modify := range map[string]func(time.Duration, client.Request, *client.Result){
		"does not match":  modifyReceipt(func(_ time.Duration, signed *receipt.Receipt) { signed.Message = nil }),
		"another request": modifyReceipt(func(_ time.Duration, signed *receipt.Receipt) { signed.Proof.Index = 0 }),
		"retry has index": modifyReceipt(func(elapsed time.Duration, signed *receipt.Receipt) { signed.Proof.Index = uint64(elapsed) }),
		"unexpected refusal": func(_ time.Duration, _ client.Request, result *client.Result) {
			*result = client.Result{Err: &client.Error{Code: client.CodeRequestIDConflict}}
		},
		"second message": func(_ time.Duration, request client.Request, result *client.Result) {
			if result.Err != nil {
				*result = client.Result{Receipt: &receipt.Receipt{RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message}}
			}
		},
	} {
		report := runInVirtualTime(t, addRetriesAndConflicts, modify)
		if report.WrongCount == 0 || !strings.Contains(strings.Join(report.WrongExamples, "\n"), expected) {
			t.Errorf("got wrong answers %q, expected %q", report.WrongExamples, expected)
		}
	}
}

func TestUnsignedReceiptsFailVerification(t *testing.T) {
	genesis := protocoltest.NewCluster("test.example/loadgen").Genesis
	policy, err := receipt.ParsePolicy(cosign.FormatPolicy(genesis, protocoltest.GetPublicKey(protocoltest.DeriveKey("log"))))
	if err != nil {
		t.Fatal(err)
	}
	report := runInVirtualTime(t, func(options *Options) { options.Verifier, options.VerifyFraction = receipt.NewVerifier(policy), 1 }, nil)
	if report.WrongCount != report.RequestCount {
		t.Fatalf("%d of %d answers are wrong, expected all", report.WrongCount, report.RequestCount)
	}
}

func TestWorkloadHasUnevenKeysAndTheMeanSize(t *testing.T) {
	const requestCount = 50000
	options := &Options{MeanMessageSize: 300}
	for i := range 2000 {
		options.KeyIDs = append(options.KeyIDs, fmt.Sprint("key-", i))
	}
	generator, byteCount, keyCounts := newWorkload(options, 0, 0), 0, map[string]int{}
	for range requestCount {
		request := generator.generateRequest()
		byteCount += len(request.Message)
		keyCounts[request.KeyID]++
	}
	if mean := float64(byteCount) / requestCount; math.Abs(mean-300) > 5 || keyCounts["key-0"] < requestCount/7 || len(keyCounts) < 1500 {
		t.Fatalf("got mean size %g, %d requests of key-0 and %d keys", mean, keyCounts["key-0"], len(keyCounts))
	}
	if first, second := newWorkload(options, 0, 0).generateRequest(), newWorkload(options, 0, 0).generateRequest(); first.RequestID == second.RequestID {
		t.Fatalf("two runs with one seed both use request_id %q", first.RequestID)
	}
}

func TestUsageCountsScrapedAndLocalProcesses(t *testing.T) {
	var scrapeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total %d\n", 100+3*min(scrapeCount.Add(1), 2))
		fmt.Fprint(w, "# TYPE process_resident_memory_bytes gauge\nprocess_resident_memory_bytes 1e+06\n")
	}))
	defer server.Close()
	roles := startUsageMonitor([]Process{{Role: RoleReplica, AdminURL: server.URL}, {Role: "bench", PID: os.Getpid()}}).stopSampling()
	report := &Report{ReceiptCount: 1000}
	report.Roles = roles
	report.divideUsage(float64(report.ReceiptCount))
	if roles[0].CPUMicroseconds != 3000 || roles[0].PeakRSSBytes != 1e6 || report.CPUMicroseconds != 0 {
		t.Fatalf("got roles %+v and a total of %g µs, expected 3000 µs and no total without signers", roles, report.CPUMicroseconds)
	}
	if _, err := os.Stat("/proc/self/stat"); err == nil && roles[1].PeakRSSBytes == 0 {
		t.Fatalf("got usage %+v for this process", roles[1])
	}
}
