package largelog

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/polling"
)

var (
	directory       = flag.String("dir", "", "directory that extendlog has extended")
	oldRequestCount = flag.Uint64("requests", 1, "the value that extendlog was given")
	hasPayouts      = flag.Bool("payouts", false, "the value that extendlog was given")
	requestRate     = flag.Float64("rate", 12000, "requests per second")
	loadDuration    = flag.Duration("duration", 30*time.Second, "length of the load")
	roundTrip       = flag.Duration("rtt", 30*time.Millisecond, "round trip between parties")
	cachedPercent   = flag.Int64("cached", 0, "percentage of the index that stays in the page cache")
	bandwidth       = flag.Int("bandwidth", 0, "Mbit/s of each party, or 0 for no limit")
)

func startExtendedCluster(b *testing.B, editParty func(*devnet.PartyPlan)) *cluster.Cluster {
	if *directory == "" {
		b.Skip("-dir is not set")
	}
	return cluster.Start(b, devnet.Options{
		Directory: *directory, KeyCount: devnet.DefaultKeyCount, RoundTrip: *roundTrip, Bandwidth: *bandwidth, LinkProxies: true,
		EditParty: func(plan *devnet.PartyPlan) error { editParty(plan); return nil },
	})
}

func connectClient(b *testing.B, running *cluster.Cluster) *client.Client {
	sdk := running.NewClient(b, nil)
	cluster.WaitUntil(b, "the SDK reaches a quorum", func() error { return loadgen.CheckTarget(b.Context(), sdk) })
	return sdk
}

// sendFreshRequests reports the latency of a load, which must get only right answers.
func sendFreshRequests(ctx context.Context, b *testing.B, running *cluster.Cluster, sdk *client.Client, duration time.Duration) {
	options := loadgen.Options{Target: sdk, Rate: *requestRate, Duration: duration, BatchSize: 1, MeanMessageSize: 300, Verifier: running.Verifier, VerifyFraction: 0.01}
	for index := range devnet.DefaultKeyCount {
		options.KeyIDs = append(options.KeyIDs, devnet.GetKeyID(index))
	}
	for _, process := range running.ListProcesses() {
		options.Processes = append(options.Processes, loadgen.Process{Role: process.Role, PID: process.GetPID()})
	}
	report := assert.RequireValue(loadgen.Run(ctx, options))
	b.Logf("fresh: p50 %v, p99 %v, p99 of the answered %v", report.P50, report.P99, report.AnsweredP99)
	if report.WrongCount+report.MissCount > 0 {
		b.Errorf("%d wrong answers %v and %d misses %v", report.WrongCount, report.WrongExamples, report.MissCount, report.ErrorDetails)
	}
	for unit, latency := range map[string]loadgen.Latency{"p50-ms": report.P50, "p99-ms": report.P99, "worst-window-p99-ms": report.WorstWindowP99} {
		b.ReportMetric(time.Duration(latency).Seconds()*1000, unit)
	}
	for _, usage := range report.Roles {
		if usage.Role == "replica" {
			b.ReportMetric(usage.CPUMicroseconds, "replicas-cpu-µs")
			b.ReportMetric(float64(usage.PeakRSSBytes>>20), "replica-MiB")
		}
	}
}

// sendOldRequests sends 1% of the rate as retries, and 1% as conflicts, of random old requests.
func sendOldRequests(ctx context.Context, sdk *client.Client) *polling.Summary {
	workload := Workload{KeyCount: devnet.DefaultKeyCount, HasPayouts: *hasPayouts}
	first, _ := workload.BuildRequest(0)
	firstIndex := assert.RequireValue(sdk.Sign(ctx, first)).Proof.Index
	senders := make([]polling.PollFunc, int(*requestRate/50))
	for i := range senders {
		senders[i] = func(ctx context.Context) []string {
			number, isConflict := rand.Uint64N(*oldRequestCount), i%2 == 1
			request, _ := workload.BuildRequest(number)
			if isConflict {
				request.Message = []byte("another message")
			}
			signed, err := sdk.Sign(ctx, request)
			if isConflict && err != nil && client.AsError(err).Code == client.CodeRequestIDConflict || !isConflict && err == nil && signed.Proof.Index == firstIndex+number {
				return nil
			}
			return []string{fmt.Sprintf("conflict: %t, error: %v", isConflict, err)}
		}
	}
	return polling.Run(ctx, senders, time.Second, *loadDuration)
}

// forEachFile visits the files of party 1, which the others share.
func forEachFile(pattern string, visit func(file *os.File, cachedSize int64)) {
	for _, path := range assert.RequireValue(filepath.Glob(filepath.Join(*directory, "party-1", "data", "store", pattern))) {
		if file, err := os.Open(path); err == nil { // A merge may have removed it.
			visit(file, assert.RequireValue(file.Stat()).Size()**cachedPercent/100)
			_ = file.Close()
		}
	}
}

// limitPageCache evicts the log once, and keeps evicting the index beyond -cached until ctx ends.
func limitPageCache(ctx context.Context) {
	forEachFile("log/*/*.segment", func(file *os.File, _ int64) { _ = durable.DropCache(file, 0) })
	forEachFile("ids/*.run", func(file *os.File, cachedSize int64) { _, _ = io.CopyN(io.Discard, file, cachedSize) })
	go func() {
		for err := ctx.Err(); err == nil; err = wait.SleepFor(ctx, 2*time.Second) {
			forEachFile("ids/*.run", func(file *os.File, cachedSize int64) { _ = durable.DropCache(file, cachedSize) })
		}
	}()
}

// BenchmarkLoad signs with a cold index, while monitors fetch proofs and two
// parties serve a forked view. It then restarts a replica.
func BenchmarkLoad(b *testing.B) {
	running := startExtendedCluster(b, func(plan *devnet.PartyPlan) { insertForkingProxy(b, plan) })
	sdk := connectClient(b, running)
	limitPageCache(b.Context())
	time.Sleep(3 * time.Second)
	var tasks sync.WaitGroup
	for name, run := range map[string]func() *polling.Summary{
		"old":     func() *polling.Summary { return sendOldRequests(b.Context(), sdk) },
		"monitor": func() *polling.Summary { return runMonitors(b.Context(), running.Policy, *loadDuration) },
	} {
		tasks.Go(func() {
			summary := run()
			if b.Logf("%s: %s", name, summary); summary.CheckSuccess() != nil {
				b.Fail()
			}
		})
	}
	sendFreshRequests(b.Context(), b, running, sdk, *loadDuration)
	tasks.Wait()

	start := time.Now()
	assert.RequireNoError(b, running.GetParty(syncingParty).Replica.Restart())
	cluster.WaitUntil(b, "the restart", func() error { return running.CheckParty(b.Context(), syncingParty) })
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
}

// BenchmarkRejoin wipes a party under load, while two of its peers send false stored data.
func BenchmarkRejoin(b *testing.B) {
	var forger storeForger
	forger.isEnabled.Store(true)
	running := startExtendedCluster(b, func(plan *devnet.PartyPlan) { forger.insertProxies(b, plan) })
	sdk, party := connectClient(b, running), running.GetParty(syncingParty)
	wipeParty(b, party)
	var load sync.WaitGroup
	defer load.Wait()
	ctx, stopLoad := context.WithTimeout(b.Context(), cluster.Timeout) // The load writes 2 GB a minute.
	defer stopLoad()
	load.Go(func() { sendFreshRequests(ctx, b, running, sdk, time.Hour) })
	time.Sleep(2 * time.Second)

	start := time.Now()
	assert.RequireNoError(b, party.Start())
	for running.CheckParty(ctx, party.ID) != nil {
		assert.RequireNoError(b, wait.SleepFor(ctx, 50*time.Millisecond))
	}
	b.ReportMetric(time.Since(start).Seconds(), "rejoin-s")
	metrics := assert.RequireValue(clusterstatus.FetchBody(ctx, party.Replica.AdminURL+"/metrics"))
	for _, name := range []string{"fetched_bytes_total", "entries"} {
		sample := regexp.MustCompile(`\ncustody_storage_` + name + ` (\S+)`).FindSubmatch(metrics)
		b.ReportMetric(assert.RequireValue(strconv.ParseFloat(string(sample[1]), 64)), name)
	}
	// The load continues while the party fetches old messages.
	time.Sleep(*loadDuration)
	b.ReportMetric(float64(assert.RequireValue(clusterstatus.FetchReport(ctx, party.PublicURL, party.ID)).Storage.MissingBlockCount), "missing-blocks")
}
