package faults

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
)

// profile is the size of a run.
type profile struct {
	rate      float64
	keyCount  int
	roundTrip time.Duration
	// The load runs for margin before and after a fault, which lasts faultDuration.
	margin, faultDuration time.Duration
	// assertsLatency enables the checks that need an idle machine.
	assertsLatency bool
}

// scenario is one fault.
type scenario struct {
	name string
	// liars are behind Byzantine proxies, which start out honest.
	liars protocol.PartySet
	// losesQuorum is true if fewer than five honest parties are reachable for a time.
	losesQuorum bool
	// inject causes the fault, waits, and repairs it.
	inject func(r *run)
}

// run is one scenario on its own cluster.
type run struct {
	*cluster.Cluster
	recording
	t        testing.TB
	scenario scenario
	profile  profile
	// sdk records its calls; the load uses loadTarget, and records its outcomes.
	sdk        *history.Client
	loadTarget loadgen.Target
	liars      map[protocol.PartyID]*liar
	result     *result
	// metricsAtOnset holds what the honest parties counted before the fault.
	metricsAtOnset metrics

	mutex   sync.Mutex // guards samples
	samples []sample
}

type sample struct {
	scheduledAt time.Time
	latency     loadgen.Latency
	// isSigned is true if a fresh request got its receipt.
	isSigned bool
}

// result holds the figures of a run. A latency is infinite until it is measured.
type result struct {
	load *loadgen.Report
	// lastingP99 covers the fault without its first third.
	lastingP99 loadgen.Latency
	// violationCount is the history's violations plus the load's wrong answers.
	violationCount int64
	// figures holds what only some scenarios measure.
	figures map[string]int64
}

func newResult() *result {
	return &result{
		load:       &loadgen.Report{WorstWindowP99: loadgen.Infinite, LongestStall: loadgen.Infinite},
		lastingP99: loadgen.Infinite, figures: make(map[string]int64),
	}
}

// runScenario fills result as far as it gets.
func runScenario(t testing.TB, scenario scenario, profile profile, result *result) {
	r := &run{t: t, scenario: scenario, profile: profile, result: result, liars: make(map[protocol.PartyID]*liar)}
	r.startCluster()
	r.startRecording()
	r.loadTarget = r.NewClient(t, nil)
	r.sdk = r.checker.NewClient(r.loadTarget)
	cluster.WaitUntil(t, "the SDK reaches a quorum", func() error { return loadgen.CheckTarget(t.Context(), r.sdk) })

	ctx, stopLoad := context.WithCancel(t.Context())
	var report *loadgen.Report
	var loadErr error
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() { report, loadErr = loadgen.Run(ctx, r.getLoadOptions()) })
	time.Sleep(profile.margin)
	r.metricsAtOnset = r.sumHonestMetrics()
	onset := time.Now()
	scenario.inject(r)
	r.WaitForParties(t, r.getHonestParties())
	time.Sleep(profile.margin)
	stopLoad()
	load.Wait()
	cluster.RequireNoError(t, loadErr)
	result.load, result.violationCount = report, report.WrongCount
	result.lastingP99 = r.computeP99(onset.Add(profile.faultDuration/3), onset.Add(profile.faultDuration))

	if report.WrongCount > 0 || report.ReceiptCount == 0 {
		t.Errorf("%d receipts and %d wrong answers: %v", report.ReceiptCount, report.WrongCount, report.WrongExamples)
	}
	r.requireService(0)
	r.checkBlame()
	r.checkHistory()
	cluster.NewCommand(t, "audit", "--policy", r.Manifest.PolicyFile).RequireSuccess(t)
}

func (r *run) startCluster() {
	nextPort := cluster.ReservePorts(r.t)
	r.t.Cleanup(r.tap.Close)
	r.t.Cleanup(func() {
		for _, liar := range r.liars {
			if !liar.process.IsRunning() {
				r.t.Errorf("%s is not running:\n%s", liar.process.Name, liar.process.ReadLogTail())
			}
			liar.process.Kill()
		}
	})
	r.Cluster = cluster.Start(r.t, devnet.Options{
		KeyCount: r.profile.keyCount, RoundTrip: r.profile.roundTrip, LinkProxies: true,
		EditParty: func(plan *devnet.PartyPlan) error {
			// The last party is never a liar, so the liars' files exist by its turn.
			for _, liar := range r.liars {
				if plan.ID == protocol.PartyCount {
					cluster.RequireNoError(r.t, liar.process.Start())
				}
			}
			if r.scenario.liars.Contains(plan.ID) {
				r.insertLiar(plan, nextPort)
				nextPort += 10
			}
			if !*usesTap {
				return nil
			}
			// A liar's signer is unmodified, so its gate and nonces are checked too.
			return r.tap.InsertProxies(plan)
		},
	})
}

func (r *run) getLoadOptions() loadgen.Options {
	keyIDs := make([]string, r.profile.keyCount)
	for index := range keyIDs {
		keyIDs[index] = devnet.GetKeyID(index)
	}
	return loadgen.Options{
		Target: r.loadTarget, Rate: r.profile.rate, Duration: 10 * time.Minute, BatchSize: 1, KeyIDs: keyIDs, MeanMessageSize: 300,
		RetryFraction: 0.01, ConflictFraction: 0.001, Verifier: r.Verifier, VerifyFraction: 0.01, Seed: 1, OnResult: r.recordOutcome,
	}
}

func (r *run) recordOutcome(outcome loadgen.Outcome) {
	r.checker.RecordOutcome(outcome)
	latency := loadgen.Latency(outcome.CompletedAt.Sub(outcome.ScheduledAt))
	if outcome.IsMiss() {
		latency = loadgen.Infinite
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, sample{outcome.ScheduledAt, latency, outcome.Kind == loadgen.KindFresh && !outcome.IsMiss()})
}

// computeP99 returns the p99 latency of the requests scheduled from begin to end.
func (r *run) computeP99(begin, end time.Time) loadgen.Latency {
	var latencies []loadgen.Latency
	for _, sample := range r.samples {
		if !sample.scheduledAt.Before(begin) && sample.scheduledAt.Before(end) {
			latencies = append(latencies, sample.latency)
		}
	}
	if len(latencies) == 0 {
		return loadgen.Infinite
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func (r *run) recordDuration(name string, duration time.Duration) {
	r.result.figures[name+"_ms"] = duration.Milliseconds()
}

func (r *run) getHonestParties() protocol.PartySet { return protocol.AllParties &^ r.scenario.liars }
