package largelog

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/polling"
)

var (
	directory       = flag.String("dir", "", "directory that logtool extend has extended")
	oldRequestCount = flag.Uint64("requests", 1, "the value that logtool extend was given")
	hasPayouts      = flag.Bool("payouts", false, "the value that logtool extend was given")
	requestRate     = flag.Float64("rate", 12000, "requests per second")
	loadDuration    = flag.Duration("duration", 30*time.Second, "length of the load")
	roundTrip       = flag.Duration("rtt", 30*time.Millisecond, "round trip between parties")
	isCold          = flag.Bool("cold", true, "keep the index and the old entries out of the page cache")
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

// insertForkingProxy is a devnet.Options.EditParty.
func insertForkingProxy(b *testing.B, plan *devnet.PartyPlan) {
	if !byzantineParties.Contains(plan.ID) {
		return
	}
	listener := assert.RequireValue(net.Listen("tcp", plan.Replica.PublicListenAddress))
	plan.Replica.PublicListenAddress = fmt.Sprintf("127.0.0.1:%d", cluster.ReservePorts(b))
	proxy := assert.RequireValue(NewForkingProxy(*directory, plan.Genesis, plan.ID, *oldRequestCount/2+1, plan.Replica.PublicListenAddress))
	server := &http.Server{Handler: proxy}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	b.Cleanup(func() {
		_ = server.Close()
		serving.Wait()
	})
}

func readMetric(b *testing.B, party *devnet.Party, name string) float64 {
	metrics := assert.RequireValue(clusterstatus.FetchBody(b.Context(), party.Replica.AdminURL+"/metrics"))
	sample := regexp.MustCompile(`\ncustody_storage_` + name + ` (\S+)`).FindSubmatch(metrics)
	return assert.RequireValue(strconv.ParseFloat(string(sample[1]), 64))
}

func waitForFilters(b *testing.B, party *devnet.Party) {
	cluster.WaitUntil(b, "the filters", func() error {
		if count := readMetric(b, party, "id_index_unfiltered_runs"); count > 0 {
			return fmt.Errorf("%.0f runs have none", count)
		}
		return nil
	})
}

// BenchmarkLoad signs with a cold index, while monitors fetch proofs and two
// parties serve a forked view. It then restarts a replica.
func BenchmarkLoad(b *testing.B) {
	running := startExtendedCluster(b, func(plan *devnet.PartyPlan) { insertForkingProxy(b, plan) })
	sdk := connectClient(b, running)
	ctx, stopEvicting := context.WithCancel(b.Context())
	var evictors errgroup.Group
	for _, id := range protocol.AllParties.ListMembers() {
		waitForFilters(b, running.GetParty(id))
		if *isCold {
			evictors.Go(func() error { return EvictStore(ctx, storage.GetDirectory(running.GetParty(id).DataDirectory)) })
		}
	}
	time.Sleep(3 * time.Second)
	party, workload := running.GetParty(syncingParty), Workload{KeyCount: devnet.DefaultKeyCount, HasPayouts: *hasPayouts}
	readCount, size := readMetric(b, party, "id_index_page_reads_total"), readMetric(b, party, "entries")
	var tasks sync.WaitGroup
	for name, run := range map[string]func() (*polling.Summary, error){
		"old": func() (*polling.Summary, error) {
			return workload.SendOldRequests(b.Context(), sdk, *oldRequestCount, int(*requestRate/50), *loadDuration)
		},
		"monitor": func() (*polling.Summary, error) {
			return RunMonitors(b.Context(), assert.RequireValue(receipt.ParsePolicy(running.Policy)), *loadDuration)
		},
	} {
		tasks.Go(func() {
			summary := assert.RequireValue(run())
			b.Logf("%s: %s", name, summary)
			if summary.CheckSuccess() != nil {
				b.Fail()
			}
		})
	}
	sendFreshRequests(b.Context(), b, running, sdk, *loadDuration)
	tasks.Wait()
	// Each old request also reads a page, which adds 0.02.
	b.ReportMetric((readMetric(b, party, "id_index_page_reads_total")-readCount)/(readMetric(b, party, "entries")-size), "index-reads/fresh-request")

	start := time.Now()
	assert.RequireNoError(b, running.GetParty(syncingParty).Replica.Restart())
	cluster.WaitUntil(b, "the restart", func() error { return running.CheckParty(b.Context(), syncingParty) })
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	waitForFilters(b, party)
	b.ReportMetric(time.Since(start).Seconds(), "filters-s")
	stopEvicting()
	assert.RequireNoError(b, evictors.Wait())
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
	for _, name := range []string{"fetched_bytes_total", "entries"} {
		b.ReportMetric(readMetric(b, party, name), name)
	}
	// The load continues while the party fetches old messages.
	time.Sleep(*loadDuration)
	b.ReportMetric(float64(assert.RequireValue(clusterstatus.FetchReport(ctx, party.PublicURL, party.ID)).Storage.MissingBlockCount), "missing-blocks")
}
