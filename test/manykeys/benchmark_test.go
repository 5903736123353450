// Package manykeys measures a cluster with millions of keys. BenchmarkCreate makes one in -dir,
// and the other benchmarks use it with the same flags.
package manykeys

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

var (
	directory       = flag.String("dir", "", "directory of the cluster")
	derivedKeyCount = flag.Int("derived-keys", 10_000_000, "number of derived keys, or 0 to sign with the 2,000 independent keys")
	activeKeyCount  = flag.Int("active-keys", 1_000_000, "at most this many derived keys sign, which are scattered among all")
	requestRate     = flag.Float64("rate", 12000, "payouts per second of the open-loop load")
	loadDuration    = flag.Duration("duration", 20*time.Second, "length of each load")
	callCount       = flag.Int("calls", 128, "concurrent calls of the closed-loop load")
	roundTrip       = flag.Duration("rtt", 30*time.Millisecond, "round trip between parties")
)

const (
	batchSize                      = 500
	observedParty protocol.PartyID = 7
	// scatterFactor is a prime, so its multiples give distinct keys.
	scatterFactor = 2_654_435_761
)

var euro = receipt.Currency([]byte("EUR"))

func TestMain(m *testing.M) { cluster.Main(m) }

type run struct {
	*cluster.Cluster
	b   *testing.B
	sdk *client.Client
	// keyIDs has the keys that sign, the busiest first.
	keyIDs []string
}

func startRun(b *testing.B) *run {
	if *directory == "" {
		b.Skip("-dir is not set")
	}
	r := &run{b: b, Cluster: cluster.Start(b, devnet.Options{Directory: *directory, KeyCount: devnet.DefaultKeyCount, RoundTrip: *roundTrip})}
	for rank := range min(*activeKeyCount, *derivedKeyCount) {
		r.keyIDs = append(r.keyIDs, devnet.NamespacePrefix+strconv.Itoa(rank*scatterFactor%*derivedKeyCount))
	}
	if *derivedKeyCount == 0 {
		for index := range devnet.DefaultKeyCount {
			r.keyIDs = append(r.keyIDs, devnet.GetKeyID(index))
		}
	}
	r.sdk = r.NewClient(b, nil)
	cluster.WaitUntil(b, "the SDK reaches a quorum", func() error { return loadgen.CheckTarget(b.Context(), r.sdk) })
	return r
}

// BenchmarkCreate creates the keys, gives them a daily limit, and signs once with each active key.
func BenchmarkCreate(b *testing.B) {
	r := startRun(b)
	limit := governance.Limit{Currency: euro, MaxAmount: 1e9, MaxDailyTotal: 1e17}
	limitedKeys := r.keyIDs
	if *derivedKeyCount > 0 {
		start := time.Now()
		assert.RequireNoError(b, r.CreateDerivedKeys(b.Context(), *derivedKeyCount))
		b.ReportMetric(time.Since(start).Seconds(), "create-s")
		// One key with a limit of its own makes each payout search for such exceptions.
		limitedKeys = []string{devnet.NamespacePrefix + protocol.NamespaceSuffix, r.keyIDs[len(r.keyIDs)-1]}
	}
	proposal := assert.RequireValue(governance.NewProposal(r.Genesis, time.Now().Add(time.Hour), governance.SetLimits("", limitedKeys, limit)))
	assert.RequireNoError(b, submit.Submit(b.Context(), r.Genesis, proposal, assert.RequireValue(r.ApproveProposal(proposal, protocol.AllParties))))
	var nextRank atomic.Int64
	rate := r.runClosedLoop(func() (keyIDs []string) {
		end := int(nextRank.Add(batchSize))
		return r.keyIDs[min(end-batchSize, len(r.keyIDs)):min(end, len(r.keyIDs))]
	})
	b.ReportMetric(rate, "first-payouts/s")
	r.reportMemory()
}

// runClosedLoop signs a batch for each result of selectKeys, until that is empty. It returns the payouts a second.
func (r *run) runClosedLoop(selectKeys func() []string) float64 {
	var callers errgroup.Group
	var payoutCount atomic.Int64
	start := time.Now()
	for range *callCount {
		callers.Go(func() error {
			for keyIDs := selectKeys(); len(keyIDs) > 0; keyIDs = selectKeys() {
				if err := r.signBatch(keyIDs); err != nil {
					return err
				}
				payoutCount.Add(int64(len(keyIDs)))
			}
			return nil
		})
	}
	assert.RequireNoError(r.b, callers.Wait())
	return float64(payoutCount.Load()) / time.Since(start).Seconds()
}

// signBatch repeats the requests that get a retryable error. It verifies one receipt independently of the SDK.
func (r *run) signBatch(keyIDs []string) error {
	requests, prefix := make([]client.Request, len(keyIDs)), rand.Text()[:12]
	for i, keyID := range keyIDs {
		payout := receipt.Payout{RequestID: prefix + strconv.Itoa(i), KeyID: keyID, Beneficiary: "Payee", Amount: receipt.Amount{Currency: euro, MinorUnits: uint64(1000 + 997*i)}}
		requests[i] = client.Request{RequestID: payout.RequestID, KeyID: keyID, Message: assert.RequireValue(payout.BuildMessage())}
	}
	var last *receipt.Receipt
	for len(requests) > 0 {
		results, err := r.sdk.SignBatch(r.b.Context(), requests)
		if err != nil {
			return err
		}
		var repeated []client.Request
		for i, result := range results {
			switch {
			case result.Err != nil && result.Err.IsRetryable():
				repeated = append(repeated, requests[i])
			case result.Err != nil:
				return result.Err
			case result.Receipt.RequestID != requests[i].RequestID || result.Receipt.KeyID != requests[i].KeyID:
				return fmt.Errorf("request %s has the receipt of %s", requests[i].RequestID, result.Receipt.RequestID)
			default:
				last = result.Receipt
			}
		}
		if requests = repeated; len(requests) > 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return r.Verifier.Verify(last)
}

func readNumber(text []byte, pattern string) float64 {
	return assert.RequireValue(strconv.ParseFloat(string(regexp.MustCompile(pattern).FindSubmatch(text)[1]), 64))
}

func (r *run) readMetric(name string) float64 {
	metrics := assert.RequireValue(clusterstatus.FetchBody(r.b.Context(), r.GetParty(observedParty).Replica.AdminURL+"/metrics"))
	return readNumber(metrics, `\n`+name+` (\S+)`)
}

func readPeakMiB(process *devnet.Process) float64 {
	return readNumber(assert.RequireValue(os.ReadFile(fmt.Sprintf("/proc/%d/status", process.GetPID()))), `VmHWM:\s+(\d+)`) / 1024
}

func (r *run) reportMemory() {
	r.b.ReportMetric(readPeakMiB(r.GetParty(observedParty).Replica), "replica-MiB")
	r.b.ReportMetric(readPeakMiB(r.GetParty(observedParty).Signers[0]), "signer-MiB")
}

// runOpenLoop sends single calls, which must all get their receipts.
func (r *run) runOpenLoop(ctx context.Context, duration time.Duration) *loadgen.Report {
	options := loadgen.Options{Target: r.sdk, Rate: *requestRate, Duration: duration, BatchSize: 1, KeyIDs: r.keyIDs, SendsPayouts: true, Verifier: r.Verifier, VerifyFraction: 0.01}
	for _, process := range r.ListProcesses() {
		options.Processes = append(options.Processes, loadgen.Process{Role: process.Role, PID: process.GetPID()})
	}
	report := assert.RequireValue(loadgen.Run(ctx, options))
	if report.WrongCount+report.MissCount > 0 {
		r.b.Errorf("%d wrong answers %v and %d misses %v", report.WrongCount, report.WrongExamples, report.MissCount, report.ErrorDetails)
	}
	return report
}

func (r *run) reportLatency(unit string, latency loadgen.Latency) {
	r.b.ReportMetric(time.Duration(latency).Seconds()*1000, unit)
}

// measureStart reports the time in which the stopped process of observedParty makes that party count again.
func (r *run) measureStart(unit string, startProcess func() error) {
	ctx, cancel := context.WithTimeout(r.b.Context(), 10*time.Minute)
	defer cancel()
	start := time.Now()
	assert.RequireNoError(r.b, startProcess())
	for err := r.CheckParty(ctx, observedParty); err != nil; err = r.CheckParty(ctx, observedParty) {
		if wait.SleepFor(ctx, 20*time.Millisecond) != nil {
			r.b.Fatalf("%s: %v", unit, err)
		}
	}
	r.b.ReportMetric(time.Since(start).Seconds(), unit)
}

// BenchmarkLoad measures the latency at -rate and then the highest rate, both with Zipf-distributed
// keys. It then kills and starts a replica and a signer.
func BenchmarkLoad(b *testing.B) {
	r := startRun(b)
	report := r.runOpenLoop(b.Context(), *loadDuration)
	r.reportLatency("p99-ms", report.P99)
	r.reportLatency("stall-ms", report.LongestStall)
	for _, usage := range report.Roles {
		b.ReportMetric(usage.CPUMicroseconds, usage.Role+"-cpu-µs")
	}

	const snapshotBytesMetric = "custody_storage_snapshot_bytes_total"
	snapshotBytes, start := r.readMetric(snapshotBytesMetric), time.Now()
	b.ReportMetric(r.runClosedLoop(func() (keyIDs []string) {
		zipf := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(mathrand.Uint64(), 0)), 1.1, 1, uint64(len(r.keyIDs)-1))
		for len(keyIDs) < batchSize && time.Since(start) < *loadDuration {
			keyIDs = append(keyIDs, r.keyIDs[zipf.Uint64()])
		}
		return keyIDs
	}), "payouts/s")
	b.ReportMetric((r.readMetric(snapshotBytesMetric)-snapshotBytes)/1e6/time.Since(start).Seconds(), "snapshot-MB/s")
	r.reportMemory()

	party := r.GetParty(observedParty)
	party.Replica.Kill()
	r.measureStart("replica-start-s", party.Replica.Start)
	party.Signers[0].Kill()
	r.measureStart("signer-start-s", party.Signers[0].Start)
}

// BenchmarkWipe empties the disk of a party under load. Once it counts again, two others are killed, so each receipt needs it.
func BenchmarkWipe(b *testing.B) {
	r := startRun(b)
	party := r.GetParty(observedParty)
	party.Kill()
	assert.RequireNoError(b, os.RemoveAll(party.DataDirectory))
	ctx, stopLoad := context.WithCancel(b.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() { r.reportLatency("worst-window-p99-ms", r.runOpenLoop(ctx, time.Hour).WorstWindowP99) })
	r.measureStart("rejoin-s", party.Start)
	b.ReportMetric(r.readMetric("custody_storage_fetched_bytes_total")/1e6, "fetched-MB")
	r.reportMemory()
	stopLoad()
	load.Wait()
	r.KillParties(protocol.NewPartySet(1, 2))
	assert.RequireNoError(b, r.signBatch(r.keyIDs[len(r.keyIDs)-batchSize:]))
}
