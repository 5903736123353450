// Package catchup measures how fast returning parties fetch and apply a prepared backlog
// on the emulated network. The backlog is built offline, so it can stand for a load
// that the machine could not order.
package catchup

import (
	"context"
	"errors"
	"flag"
	"io/fs"
	"log"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/largelog"
	"github.com/purlane/custody/test/packetnet"
)

var (
	directory       = flag.String("dir", "", "directory of the cluster; the backlog is built if it does not exist")
	backlogSize     = flag.Uint64("requests", 1_500_000, "payouts in the backlog")
	bandwidth       = flag.Int("bandwidth", 1000, "Mbit/s of each party")
	roundTrip       = flag.Duration("rtt", packetnet.Reference.RoundTrip, "round trip between parties")
	returningCount  = flag.Int("returning", 1, "parties that catch up")
	failedCount     = flag.Int("failed", 0, "parties that are down meanwhile")
	tricklingCount  = flag.Int("trickling", 0, "parties whose links carry 1 Mbit/s meanwhile")
	liveRequestRate = flag.Float64("rate", 0, "payouts a second that are sent meanwhile; they stay in the backlog")
)

const (
	keyCount = 100
	// basePort is free, because the cluster has its own network namespace.
	basePort     = 7400
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *directory == "" || packetnet.IsInNamespace() {
		cluster.Main(m)
		return
	}
	command := packetnet.NewNamespaceCommand(os.Args[0], os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		log.Fatal(err)
	}
}

func startCluster(b *testing.B) *cluster.Cluster {
	// A development cluster divides the cores among its replicas, but here only the returning ones are busy.
	useAllCores := func(plan *devnet.PartyPlan) error {
		plan.ReplicaCommand = plan.ReplicaCommand[:slices.Index(plan.ReplicaCommand, "--cores")]
		return nil
	}
	// KeepsRules lets an earlier release use the same directory.
	return cluster.Start(b, devnet.Options{
		Directory: *directory, BasePort: basePort, KeyCount: keyCount, GetLinkHost: packetnet.GetLinkHost, EditParty: useAllCores, KeepsRules: true,
	})
}

// buildBacklog appends the blocks of a load of 100,000 payouts/s: 100 a second, with four envelopes each.
func buildBacklog(b *testing.B) {
	assert.RequireNoError(b, startCluster(b).Stop())
	workload := largelog.Workload{KeyCount: keyCount, HasPayouts: true}
	options := largelog.Options{Workload: workload, RequestCount: *backlogSize, RequestsPerEnvelope: 250, EnvelopesPerBlock: 4}
	assert.RequireNoError(b, largelog.ExtendLog(b.Context(), *directory, options))
}

// progress is a reading of one replica's metrics.
type progress struct {
	readAt                               time.Time
	entryCount, fetchedBytes, hedgeCount float64
}

var samplePattern = regexp.MustCompile(`\ncustody_storage_(entries|fetched_bytes_total|hedged_requests_total) (\S+)`)

// readProgress returns zero counts for a replica that does not listen yet.
func readProgress(ctx context.Context, party *devnet.Party) progress {
	metrics, _ := clusterstatus.FetchBody(ctx, party.Replica.AdminURL+"/metrics")
	values := map[string]float64{}
	for _, sample := range samplePattern.FindAllSubmatch(metrics, -1) {
		values[string(sample[1])] = assert.RequireValue(strconv.ParseFloat(string(sample[2]), 64))
	}
	return progress{time.Now(), values["entries"], values["fetched_bytes_total"], values["hedged_requests_total"]}
}

// waitForProgress returns the first reading for which isReached is true.
func waitForProgress(b *testing.B, party *devnet.Party, isReached func(progress) bool) progress {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		current := readProgress(b.Context(), party)
		if isReached(current) {
			return current
		}
		if time.Since(start) > cluster.Timeout {
			b.Errorf("%s has %.0f entries after %s", party.ID, current.entryCount, cluster.Timeout)
			return current
		}
	}
}

// startLiveLoad returns a function that ends the load and reports its latency.
func startLiveLoad(b *testing.B, running *cluster.Cluster) (stop func()) {
	sdk := running.NewClient(b, nil)
	cluster.WaitUntil(b, "the SDK reaches a quorum", func() error { return loadgen.CheckTarget(b.Context(), sdk) })
	options := loadgen.Options{Target: sdk, Rate: *liveRequestRate, Duration: time.Hour, BatchSize: 1, SendsPayouts: true, Verifier: running.Verifier, VerifyFraction: 0.01}
	for index := range keyCount {
		options.KeyIDs = append(options.KeyIDs, devnet.GetKeyID(index))
	}
	ctx, cancel := context.WithCancel(b.Context())
	var load sync.WaitGroup
	load.Go(func() {
		report := assert.RequireValue(loadgen.Run(ctx, options))
		if report.WrongCount > 0 {
			b.Errorf("%d wrong answers: %v", report.WrongCount, report.WrongExamples)
		}
		b.ReportMetric(time.Duration(report.AnsweredP99).Seconds()*1000, "live-p99-ms")
		b.ReportMetric(float64(report.MissCount), "live-misses")
	})
	time.Sleep(2 * time.Second)
	return func() {
		cancel()
		load.Wait()
	}
}

// BenchmarkCatchUp wipes the last parties, and times the slowest from its first fetched byte until
// it has applied the backlog. The failed and then the trickling parties are the first ones.
func BenchmarkCatchUp(b *testing.B) {
	if *directory == "" {
		b.Skip("-dir is not set")
	}
	links := assert.RequireValue(packetnet.Start(packetnet.Conditions{RoundTrip: *roundTrip, LossPercent: packetnet.Reference.LossPercent}))
	b.Cleanup(links.Close)
	if _, err := os.Stat(*directory); errors.Is(err, fs.ErrNotExist) {
		buildBacklog(b)
	}
	running, parties := startCluster(b), protocol.AllParties.ListMembers()
	running.WaitForParties(b, protocol.AllParties)
	returning := parties[protocol.PartyCount-*returningCount:]
	for _, id := range returning {
		running.GetParty(id).Kill()
		assert.RequireNoError(b, os.RemoveAll(running.GetParty(id).DataDirectory))
	}
	running.KillParties(protocol.NewPartySet(parties[:*failedCount]...))
	links.SetBandwidth(*bandwidth)
	for _, id := range parties[*failedCount:][:*tricklingCount] {
		links.SetPartyBandwidth(id, 1)
	}
	stopLoad := func() {}
	if *liveRequestRate > 0 {
		stopLoad = startLiveLoad(b, running)
	}
	entryCount := readProgress(b.Context(), running.GetParty(parties[*failedCount])).entryCount

	starts, ends := make([]progress, len(returning)), make([]progress, len(returning))
	var measurements sync.WaitGroup
	for i, id := range returning {
		party := running.GetParty(id)
		assert.RequireNoError(b, party.Replica.Start())
		measurements.Go(func() {
			starts[i] = waitForProgress(b, party, func(current progress) bool { return current.fetchedBytes > 0 })
			ends[i] = waitForProgress(b, party, func(current progress) bool { return current.entryCount >= entryCount })
		})
	}
	measurements.Wait()
	stopLoad()
	var seconds, fetchedBytes, hedgeCount float64
	for i, end := range ends {
		seconds = max(seconds, end.readAt.Sub(starts[i].readAt).Seconds())
		fetchedBytes, hedgeCount = max(fetchedBytes, end.fetchedBytes), max(hedgeCount, end.hedgeCount)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(seconds, "catch-up-s")
	b.ReportMetric(entryCount/seconds, "entries/s")
	b.ReportMetric(fetchedBytes/1e6, "fetched-MB")
	b.ReportMetric(hedgeCount, "hedges")
	// The next run needs all seven, with their stores intact.
	links.SetBandwidth(0)
	running.StartParties(b, protocol.AllParties)
	running.WaitForParties(b, protocol.AllParties)
}
