// Package catchup measures how fast returning parties fetch and apply a prepared backlog
// on the emulated network. The backlog is built offline, so it can stand for a load
// that the machine could not order.
package catchup

import (
	"context"
	"errors"
	"flag"
	"io"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/largelog"
	"github.com/purlane/custody/test/packetnet"
)

var (
	directory       = flag.String("dir", "", "directory of the cluster; the backlog is built if it does not exist")
	backlogSize     = flag.Uint64("requests", 1_500_000, "payouts in the backlog")
	envelopeSize    = flag.Uint64("envelope-requests", 50, "payouts in each envelope of the backlog; 50 stands for 400 clients")
	derivedKeyCount = flag.Int("derived-keys", 0, "derived keys; with any, the backlog has private payouts on them")
	profilePath     = flag.String("replica-profile", "", "file for a CPU profile of the first returning party")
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
	pollInterval = 50 * time.Millisecond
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
	options := devnet.Options{Directory: *directory, BasePort: basePort, KeyCount: keyCount, GetLinkHost: packetnet.GetLinkHost, EditParty: useAllCores}
	if *derivedKeyCount > 0 {
		options.DerivedKeyCount = derivedKeyCount
	}
	return cluster.Start(b, options)
}

func getSavedStorePath() string { return filepath.Join(*directory, "store-before-backlog") }

// buildBacklog appends the blocks of a load of 100,000 payouts/s: 100 a second, with about 1,000 payouts each.
func buildBacklog(b *testing.B) {
	running := startCluster(b)
	dataDirectory := running.GetParty(protocol.PartyCount).DataDirectory
	assert.RequireNoError(b, running.Stop())
	workload := largelog.Workload{KeyCount: keyCount, HasPayouts: true}
	if *derivedKeyCount > 0 {
		workload.KeyCount, workload.HasPrivatePayouts = *derivedKeyCount, true
	}
	const requestsPerMillisecond = 100
	options := largelog.Options{
		Workload: workload, RequestCount: *backlogSize, RequestsPerMillisecond: requestsPerMillisecond,
		RequestsPerEnvelope: *envelopeSize, EnvelopesPerBlock: max(10*requestsPerMillisecond / *envelopeSize, 1),
	}
	lastBlockTime := time.Now().Add(time.Duration(*backlogSize/requestsPerMillisecond) * time.Millisecond)
	// The returning parties keep their stores, so the keys are no part of what they fetch.
	assert.RequireNoError(b, os.CopyFS(getSavedStorePath(), os.DirFS(storage.GetDirectory(dataDirectory))))
	assert.RequireNoError(b, largelog.ExtendLog(b.Context(), *directory, options))
	time.Sleep(time.Until(lastBlockTime))
}

// progress is a reading of one replica's metrics.
type progress struct {
	readAt                               time.Time
	entryCount, fetchedBytes, hedgeCount float64
	isConnected                          bool
}

var samplePattern = regexp.MustCompile(`\ncustody_(?:storage_)?(entries|fetched_bytes_total|hedged_requests_total|connected_peers) (\S+)`)

// readProgress returns zero counts for a replica that does not listen yet.
func readProgress(ctx context.Context, party *devnet.Party) progress {
	metrics, _ := clusterstatus.FetchBody(ctx, party.Replica.AdminURL+"/metrics")
	values := map[string]float64{}
	for _, sample := range samplePattern.FindAllSubmatch(metrics, -1) {
		values[string(sample[1])] = assert.RequireValue(strconv.ParseFloat(string(sample[2]), 64))
	}
	return progress{time.Now(), values["entries"], values["fetched_bytes_total"], values["hedged_requests_total"], values["connected_peers"] > 0}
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

// cacheBlocks reads the blocks of all parties. A running server has the recent ones in the page cache, but a start evicts them.
func cacheBlocks(b *testing.B, running *cluster.Cluster) {
	for _, id := range protocol.AllParties.ListMembers() {
		pattern := filepath.Join(storage.GetDirectory(running.GetParty(id).DataDirectory), "chain", "*.segment")
		for _, path := range assert.RequireValue(filepath.Glob(pattern)) {
			file := assert.RequireValue(os.Open(path))
			_, err := io.Copy(io.Discard, file)
			assert.RequireNoError(b, errors.Join(err, file.Close()))
		}
	}
}

func saveProfile(b *testing.B, party *devnet.Party) {
	request := assert.RequireValue(http.NewRequestWithContext(b.Context(), http.MethodGet, party.Replica.AdminURL+"/debug/pprof/profile?seconds=4", nil))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		b.Error(err)
		return
	}
	defer response.Body.Close()
	assert.RequireNoError(b, os.WriteFile(*profilePath, assert.RequireValue(io.ReadAll(response.Body)), 0o600))
}

// BenchmarkCatchUp gives the last parties their store from before the backlog, and times the slowest from its first
// connection until it has applied the backlog. The failed and then the trickling parties are the first ones.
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
	cacheBlocks(b, running)
	returning := parties[protocol.PartyCount-*returningCount:]
	for _, id := range returning {
		running.GetParty(id).Kill()
		assert.RequireNoError(b, os.RemoveAll(running.GetParty(id).DataDirectory))
		store := storage.GetDirectory(running.GetParty(id).DataDirectory)
		assert.RequireNoError(b, os.CopyFS(store, os.DirFS(getSavedStorePath())))
		assert.RequireNoError(b, storage.AssignOwner(store, storage.NewOwner(running.Genesis, id)))
	}
	syscall.Sync() // The copies would otherwise delay the first fsyncs.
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
			starts[i] = waitForProgress(b, party, func(current progress) bool { return current.isConnected })
			if i == 0 && *profilePath != "" {
				measurements.Go(func() { saveProfile(b, party) })
			}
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
	b.ReportMetric((entryCount-starts[0].entryCount)/seconds, "entries/s")
	b.ReportMetric(fetchedBytes/1e6, "fetched-MB")
	b.ReportMetric(hedgeCount, "hedges")
	// The next run needs all seven, with their stores intact.
	links.SetBandwidth(0)
	running.StartParties(b, protocol.AllParties)
	running.WaitForParties(b, protocol.AllParties)
}
