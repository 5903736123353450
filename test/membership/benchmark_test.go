package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

var (
	namespaceSize = flag.Int("namespace-size", 1_000_000, "size of the large namespace of BenchmarkNamespace")
	loadDuration  = flag.Duration("duration", 15*time.Second, "length of each load of BenchmarkNamespace")
)

const largeNamespace = devnet.NamespacePrefix + "*"

// BenchmarkNamespace measures what a large namespace costs its users and the signers. Each later step needs create. Run it with
//
//	go test ./test/membership -run '^$' -bench Namespace -benchtime 1x -keys 2000 -rate 12000 -rtt 30ms
func BenchmarkNamespace(b *testing.B) {
	b.Run("empty", func(b *testing.B) {
		f := startFixture(b, *keyCount)
		f.measureSigners(b)
	})
	b.Run("large", func(b *testing.B) {
		f := startFixture(b, *keyCount)
		f.runCommand(f.approveOperation("create-namespace", shopPrefix, "--grant-to", devnet.SubmitterID, "--max-keys", "100")...)
		cluster.RequireNoError(b, f.CreateDerivedKeys(b.Context(), 1))
		create := []string{"keys", "create", "--policy", f.policyFile, "--gateway", f.Manifest.Gateway.URL, "--token-file", f.Manifest.Gateway.TokenFile}
		f.runCommand(append(create, shopPrefix+"{0..99}")...)
		b.Run("create", func(b *testing.B) {
			f.measureCommand(b, "create", 0, append(create, fmt.Sprintf("%s{0..%d}", devnet.NamespacePrefix, *namespaceSize-1))...)
		})
		b.Run("load", f.measureFirstReceipts)
		b.Run("monitor", f.measureMonitors)
		b.Run("commands", f.measureCommands)
		b.Run("signers", f.measureSigners)
	})
}

// measureCommand reports the time and the peak memory of a command, whose output it discards.
func (f *fixture) measureCommand(b *testing.B, name string, expectedCode int, arguments ...string) {
	command, startedAt := exec.CommandContext(b.Context(), cluster.GetBinary(b), arguments...), time.Now()
	command.Stderr = b.Output()
	cluster.RequireNoError(b, command.Start())
	ctx, stopSampling := context.WithCancel(b.Context())
	var sampler sync.WaitGroup
	var peakBytes uint64
	sampler.Go(func() {
		// The kernel's own figure for a child starts at the size of its parent.
		for process, err := procfs.NewProc(command.Process.Pid); err == nil && wait.SleepFor(ctx, 5*time.Millisecond) == nil; {
			status, _ := process.NewStatus()
			peakBytes = max(peakBytes, status.VmHWM)
		}
	})
	_ = command.Wait() // The exit code is checked.
	b.ReportMetric(time.Since(startedAt).Seconds(), name+"-s")
	stopSampling()
	sampler.Wait()
	b.ReportMetric(float64(peakBytes>>20), name+"-MiB")
	if code := command.ProcessState.ExitCode(); code != expectedCode {
		b.Errorf("%q exited with %d, expected %d", arguments, code, expectedCode)
	}
}

// measureFirstReceipts creates twenty keys a second beside the load, each in its own call to the gateway, and signs with each.
func (f *fixture) measureFirstReceipts(b *testing.B) {
	const interval = 50 * time.Millisecond
	sdk := f.NewClient(b, func(c *client.Config) { c.BurstSize = int(*requestRate / 4) })
	cluster.RequireNoError(b, loadgen.CheckTarget(b.Context(), sdk))
	latencies, startedAt := make([]time.Duration, *loadDuration/interval), time.Now()
	var callers sync.WaitGroup
	for position := range latencies {
		callers.Go(func() {
			scheduledAt, keyID := startedAt.Add(time.Duration(position)*interval), devnet.NamespacePrefix+rand.Text()
			_ = wait.SleepUntil(b.Context(), scheduledAt)
			_, createErr := f.Client.CreateKeys(b.Context(), []string{keyID})
			signed, err := f.Client.Sign(b.Context(), client.Request{RequestID: keyID, KeyID: keyID, Message: []byte("first payout")})
			latencies[position] = time.Since(scheduledAt)
			if err == nil {
				err = f.Verifier.Verify(signed)
			}
			if err := cmp.Or(createErr, err); err != nil {
				b.Errorf("key %q: %v", keyID, err)
			}
		})
	}
	report := assert.RequireValue(loadgen.Run(b.Context(), loadgen.Options{
		Target: sdk, Rate: *requestRate, Duration: *loadDuration, BatchSize: 1, KeyPrefix: devnet.NamespacePrefix, KeyCount: *namespaceSize,
		PrivateFraction: 1, SendsPayouts: true, Verifier: f.Verifier, VerifyFraction: 0.01,
	}))
	callers.Wait()
	if report.MissCount > 0 {
		b.Errorf("the load has %d misses: %v %q", report.MissCount, report.ErrorDetails, report.WrongExamples)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds(), "first-receipt-p50-s")
	b.ReportMetric(latencies[len(latencies)-1].Seconds(), "first-receipt-max-s")
	b.ReportMetric(time.Duration(report.WorstWindowP99).Seconds(), "load-p99-s")
}

// publishShopPayout returns the request ID of a payout of the small namespace.
func (f *fixture) publishShopPayout(b *testing.B) string {
	signed := f.Sign(b, client.Request{RequestID: "shop payout", KeyID: shopPrefix + "7", Message: []byte("pay")})
	f.GetCheckpoint(b, 1, signed.Proof.Index+1)
	return signed.RequestID
}

func (f *fixture) measureMonitors(b *testing.B) {
	f.publishShopPayout(b)
	policy := "--policy=" + f.policyFile
	for name, key := range map[string]string{"monitor-large": largeNamespace, "monitor-small": shopPrefix + "*", "monitor-key": shopPrefix + "7"} {
		f.measureCommand(b, name, 0, "monitor", policy, "--once", "--state", f.allocatePath("monitor"), "--key", key)
	}
}

func (f *fixture) measureCommands(b *testing.B) {
	policy, requestID := "--policy="+f.policyFile, f.publishShopPayout(b)
	f.measureCommand(b, "list", 0, "keys", "list", policy, largeNamespace)
	f.measureCommand(b, "list-independent", 0, "keys", "list", policy)
	f.measureCommand(b, "governance-list", 0, "governance", "list", policy)
	f.measureCommand(b, "lookup", 0, "lookup", policy, requestID)
	// Each payout is a difference, because the file has no receipt.
	f.measureCommand(b, "reconcile", 2, "reconcile", "--receipts-only", policy, "--key", largeNamespace, "--format", "csv", f.writeFile("receipts", ""))
}

// measureSigners reports the slowest of three starts of a signer, until it has its shares, and the time of a refresh.
func (f *fixture) measureSigners(b *testing.B) {
	var slowest time.Duration
	for _, s := range f.seats[:3] {
		s.signer.Kill()
		startedAt := time.Now()
		cluster.RequireNoError(b, s.signer.Start())
		for f.CheckParty(b.Context(), s.id) != nil && wait.SleepFor(b.Context(), 10*time.Millisecond) == nil {
			if time.Since(startedAt) > cluster.Timeout {
				b.Fatalf("%s has not started", s.signer.Name)
			}
		}
		slowest = max(slowest, time.Since(startedAt))
	}
	b.ReportMetric(slowest.Seconds(), "signer-start-s")
	next, operation := f.prepareRefresh()
	submit, startedAt := f.approveOperation(operation...), time.Now()
	f.runCommand(submit...)
	f.waitForNextEpoch(next)
	b.ReportMetric(time.Since(startedAt).Seconds(), "refresh-s")
}
