package largelog

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"net"
	"net/http"
	"path/filepath"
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
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/polling"
)

var (
	directory       = flag.String("dir", "", "directory of the cluster; BenchmarkExtend creates it")
	oldRequestCount = flag.Uint64("requests", 1, "the number of generated requests in its log")
	hasPayouts      = flag.Bool("payouts", false, "the generated requests are payouts")
	keepsRules      = flag.Bool("keep-rules", false, "leave the cluster at block version 4, which an earlier release can run")
	filterMemoryMiB = flag.Uint("filter-mib", 0, "filter_memory_mib of each replica, or 0 for the default")
	awaitsBackfill  = flag.Bool("complete", true, "BenchmarkRejoin waits until the party is complete")
	requestRate     = flag.Float64("rate", 12000, "requests per second")
	loadDuration    = flag.Duration("duration", 30*time.Second, "length of the load")
	roundTrip       = flag.Duration("rtt", 30*time.Millisecond, "round trip between parties")
	isCold          = flag.Bool("cold", true, "keep the index and the old entries out of the page cache")
	bandwidth       = flag.Int("bandwidth", 0, "Mbit/s of each party, or 0 for no limit")
)

// partitionCount is the number of runs that may lack a filter, one in each partition of the index.
const partitionCount = 16

func startExtendedCluster(b *testing.B, editParty func(*devnet.PartyPlan)) *cluster.Cluster {
	if *directory == "" {
		b.Skip("-dir is not set")
	}
	return cluster.Start(b, devnet.Options{
		Directory: *directory, KeyCount: devnet.DefaultKeyCount, KeepsRules: *keepsRules, RoundTrip: *roundTrip, Bandwidth: *bandwidth, LinkProxies: true,
		EditParty: func(plan *devnet.PartyPlan) error {
			plan.Replica.FilterMemoryMiB = uint32(*filterMemoryMiB)
			editParty(plan)
			return nil
		},
	})
}

var metricsMutex sync.Mutex

// reportMetric is B.ReportMetric for concurrent callers.
func reportMetric(b *testing.B, value float64, unit string) {
	metricsMutex.Lock()
	defer metricsMutex.Unlock()
	b.ReportMetric(value, unit)
}

func getWorkload() Workload {
	return Workload{KeyCount: devnet.DefaultKeyCount, HasPayouts: *hasPayouts}
}

// BenchmarkExtend creates the cluster for the other benchmarks. Its index is merged for -filter-mib.
func BenchmarkExtend(b *testing.B) {
	created := startExtendedCluster(b, func(*devnet.PartyPlan) {})
	assert.RequireNoError(b, created.Stop())
	start := time.Now()
	assert.RequireNoError(b, ExtendLog(b.Context(), *directory, Options{
		Workload: getWorkload(), RequestCount: *oldRequestCount, RequestsPerEnvelope: 512, EnvelopesPerBlock: 1,
		// Each party copies the last segment of the chain, so that has only empty blocks.
		EmptyBlockCount: storage.SegmentSize,
	}))
	reportMetric(b, time.Since(start).Seconds(), "extend-s")
	var mergers errgroup.Group
	for _, id := range protocol.AllParties.ListMembers() {
		mergers.Go(func() error { return mergeIndex(b, storage.GetDirectory(created.GetParty(id).DataDirectory)) })
	}
	assert.RequireNoError(b, mergers.Wait())
}

// mergeIndex does the merges that a replica with -filter-mib would have done while the log grew.
func mergeIndex(b *testing.B, storeDirectory string) error {
	limits := idindex.GetDefaultLimits()
	limits.FilterBytes, limits.MergeBytesPerSecond = cmp.Or(uint64(*filterMemoryMiB)<<20, limits.FilterBytes), 0
	index, err := idindex.Open(filepath.Join(storeDirectory, "ids"), limits, idindex.TreeHead{Size: math.MaxUint64}, func(err error) { b.Error(err) })
	if err != nil {
		return err
	}
	return errors.Join(index.WaitForFastSearches(b.Context()), index.Close())
}

// evictStores keeps each party's index and old entries out of the page cache, until the benchmark ends.
func evictStores(b *testing.B, running *cluster.Cluster) {
	var evictors errgroup.Group
	for _, id := range protocol.AllParties.ListMembers() {
		if *isCold {
			evictors.Go(func() error { return EvictStore(b.Context(), storage.GetDirectory(running.GetParty(id).DataDirectory)) })
		}
	}
	b.Cleanup(func() { assert.RequireNoError(b, evictors.Wait()) })
}

func connectClient(b *testing.B, running *cluster.Cluster) *client.Client {
	sdk := running.NewClient(b, nil)
	cluster.WaitUntil(b, "the SDK reaches a quorum", func() error { return loadgen.CheckTarget(b.Context(), sdk) })
	return sdk
}

// sendFreshRequests reports the latency of a load, which must get only right answers. Each unit starts with prefix.
func sendFreshRequests(ctx context.Context, b *testing.B, prefix string, running *cluster.Cluster, sdk *client.Client, duration time.Duration) {
	options := loadgen.Options{Target: sdk, Rate: *requestRate, Duration: duration, BatchSize: 1, MeanMessageSize: 300, Verifier: running.Verifier, VerifyFraction: 0.01}
	for index := range devnet.DefaultKeyCount {
		options.KeyIDs = append(options.KeyIDs, devnet.GetKeyID(index))
	}
	for _, process := range running.ListProcesses() {
		options.Processes = append(options.Processes, loadgen.Process{Role: process.Role, PID: process.GetPID()})
	}
	report := assert.RequireValue(loadgen.Run(ctx, options))
	if report.WrongCount+report.MissCount > 0 {
		b.Errorf("%d wrong answers %v and %d misses %v", report.WrongCount, report.WrongExamples, report.MissCount, report.ErrorDetails)
	}
	for unit, latency := range map[string]loadgen.Latency{"p50-ms": report.P50, "p99-ms": report.P99, "worst-window-p99-ms": report.WorstWindowP99} {
		reportMetric(b, time.Duration(latency).Seconds()*1000, prefix+unit)
	}
	for _, usage := range report.Roles {
		if usage.Role == "replica" {
			reportMetric(b, usage.CPUMicroseconds, prefix+"replicas-cpu-µs")
			reportMetric(b, float64(usage.PeakRSSBytes>>20), prefix+"replica-MiB")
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
		if count := readMetric(b, party, "id_index_unfiltered_runs"); count > partitionCount || count > 0 && *filterMemoryMiB == 0 {
			return fmt.Errorf("%.0f runs have none", count)
		}
		return nil
	})
}

// sendOldRequests sends a retry or a conflict for each 50 fresh requests, and checks each answer.
func sendOldRequests(b *testing.B, sdk *client.Client) (*polling.Summary, error) {
	return getWorkload().SendOldRequests(b.Context(), sdk, *oldRequestCount, int(*requestRate/50), *loadDuration)
}

func checkSummary(b *testing.B, name string, summary *polling.Summary, err error) {
	b.Logf("%s: %s", name, summary)
	if err != nil || summary.CheckSuccess() != nil {
		b.Errorf("%s has failed with error %v", name, err)
	}
}

// BenchmarkLoad signs with a cold index, while monitors fetch proofs and two
// parties serve a forked view. It then kills and starts a replica.
func BenchmarkLoad(b *testing.B) {
	running := startExtendedCluster(b, func(plan *devnet.PartyPlan) { insertForkingProxy(b, plan) })
	sdk := connectClient(b, running)
	for _, id := range protocol.AllParties.ListMembers() {
		waitForFilters(b, running.GetParty(id))
	}
	evictStores(b, running)
	time.Sleep(3 * time.Second)
	party := running.GetParty(syncingParty)
	readCount, size := readMetric(b, party, "id_index_page_reads_total"), readMetric(b, party, "entries")
	var tasks sync.WaitGroup
	tasks.Go(func() {
		summary, err := sendOldRequests(b, sdk)
		checkSummary(b, "old", summary, err)
	})
	tasks.Go(func() {
		summary, err := RunMonitors(b.Context(), assert.RequireValue(receipt.ParsePolicy(running.Policy)), *loadDuration)
		checkSummary(b, "monitor", summary, err)
	})
	sendFreshRequests(b.Context(), b, "", running, sdk, *loadDuration)
	tasks.Wait()
	// Each old request also reads a page, which adds 0.02.
	reportMetric(b, (readMetric(b, party, "id_index_page_reads_total")-readCount)/(readMetric(b, party, "entries")-size), "index-reads/fresh-request")

	start := time.Now()
	party.Replica.Kill()
	assert.RequireNoError(b, party.Replica.Start())
	waitForState(b, "restart-s", start, func() error { return running.CheckParty(b.Context(), syncingParty) })
	waitForFilters(b, party)
	reportMetric(b, time.Since(start).Seconds(), "filters-s")
}

// waitForState reports the seconds from start until check returns nil. It fails after the time for 10^8 entries at 100 Mbit/s.
func waitForState(b *testing.B, unit string, start time.Time, check func() error) {
	ctx, cancel := context.WithTimeout(b.Context(), 30*time.Minute)
	defer cancel()
	for err := check(); err != nil; err = check() {
		if wait.SleepFor(ctx, 50*time.Millisecond) != nil {
			b.Errorf("%s: %v", unit, err)
			return
		}
	}
	reportMetric(b, time.Since(start).Seconds(), unit)
}

// BenchmarkRejoin wipes a party under load, while two of its peers send false stored data. Two
// other parties are killed as soon as it counts, so each later answer needs it. The load is then mixed with old IDs,
// and then fresh until after the party is complete.
func BenchmarkRejoin(b *testing.B) {
	var forger storeForger
	forger.isEnabled.Store(true)
	running := startExtendedCluster(b, func(plan *devnet.PartyPlan) { forger.insertProxies(b, plan) })
	sdk, party, killedParties := connectClient(b, running), running.GetParty(syncingParty), protocol.NewPartySet(3, 4)
	evictStores(b, running)
	time.Sleep(evictionInterval)
	wipeParty(b, party)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stopLoad := context.WithCancel(b.Context())
	defer stopLoad()
	tasks.Go(func() { sendFreshRequests(ctx, b, "rejoining-", running, sdk, time.Hour) })
	time.Sleep(2 * time.Second)

	start := time.Now()
	assert.RequireNoError(b, party.Start())
	waitForState(b, "rejoin-s", start, func() error { return running.CheckParty(ctx, party.ID) })
	stopLoad()
	tasks.Wait()
	running.KillParties(killedParties)
	reportMetric(b, readMetric(b, party, "fetched_bytes_total")/1e6, "rejoin-MB")
	backfill, endBackfill := context.WithCancel(b.Context())
	go func() {
		defer endBackfill()
		if *awaitsBackfill {
			measureBackfill(b, party, start)
		}
	}()
	defer func() { <-backfill.Done() }()
	tasks.Go(func() { sendFreshRequests(b.Context(), b, "mixed-", running, sdk, *loadDuration) })
	summary, err := sendOldRequests(b, sdk)
	checkSummary(b, "old", summary, err)
	tasks.Wait()
	reportMetric(b, readMetric(b, party, "fetched_bytes_total")/1e6, "mixed-MB")
	sendFreshRequests(b.Context(), b, "five-", running, sdk, *loadDuration)
	if backfill.Err() == nil {
		sendFreshRequests(backfill, b, "backfill-", running, sdk, time.Hour)
	}
	if *awaitsBackfill {
		sendFreshRequests(b.Context(), b, "complete-", running, sdk, *loadDuration)
	}
	running.StartParties(b, killedParties)
	running.WaitForParties(b, killedParties)
}

func measureBackfill(b *testing.B, party *devnet.Party, start time.Time) {
	waitForState(b, "indexed-s", start, func() error {
		return checkReport(b, party, func(report *status.Report) bool { return !report.Storage.IsJoiner })
	})
	waitForState(b, "complete-s", start, func() error {
		return checkReport(b, party, func(report *status.Report) bool { return report.Complete })
	})
	reportMetric(b, readMetric(b, party, "fetched_bytes_total")/1e6, "complete-MB")
}

func checkReport(b *testing.B, party *devnet.Party, isExpected func(*status.Report) bool) error {
	report, err := clusterstatus.FetchReport(b.Context(), party.PublicURL, party.ID)
	if err == nil && !isExpected(report) {
		return fmt.Errorf("%s reports %+v", party.ID, report.Storage)
	}
	return err
}
