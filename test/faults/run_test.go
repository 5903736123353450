package faults

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/devnet"
	"github.com/purlane/custody/internal/loadgen"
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
	// note is an extra figure for the benchmark's table.
	note string

	mutex   sync.Mutex // guards samples
	samples []sample
}

type sample struct {
	scheduledAt time.Time
	latency     loadgen.Latency
}

// result holds the figures of a run.
type result struct {
	*loadgen.Report
	// lastingP99 covers the fault without its first third.
	lastingP99 loadgen.Latency
	note       string
}

func runScenario(t testing.TB, scenario scenario, profile profile) result {
	r := &run{t: t, scenario: scenario, profile: profile, liars: make(map[protocol.PartyID]*liar)}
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
	onset := time.Now()
	scenario.inject(r)
	r.WaitForParties(t, protocol.AllParties&^scenario.liars)
	time.Sleep(profile.margin)
	stopLoad()
	load.Wait()
	cluster.RequireNoError(t, loadErr)

	if report.WrongCount > 0 || report.ReceiptCount == 0 {
		t.Errorf("%d receipts and %d wrong answers: %v", report.ReceiptCount, report.WrongCount, report.WrongExamples)
	}
	r.signThroughGateway()
	r.checkHistory()
	cluster.NewCommand(t, "audit", "--policy", r.Manifest.PolicyFile).RequireSuccess(t)
	return result{report, r.computeP99(onset.Add(profile.faultDuration/3), onset.Add(profile.faultDuration)), r.note}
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
			// The files of the earlier parties exist by now.
			for _, liar := range r.liars {
				if !liar.process.IsRunning() {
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
	r.samples = append(r.samples, sample{outcome.ScheduledAt, latency})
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

func (r *run) holdFault() { time.Sleep(r.profile.faultDuration) }

func (r *run) addNote(name string, duration time.Duration) {
	r.note += fmt.Sprintf("%s %.1f s ", name, duration.Seconds())
}
