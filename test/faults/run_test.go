package faults

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
	"github.com/purlane/custody/test/hostfaults"
	"github.com/purlane/custody/test/packetnet"
	"github.com/purlane/custody/test/schedule"
)

// profile is the size of a run.
type profile struct {
	rate      float64
	keyCount  int
	roundTrip time.Duration
	// The load runs for margin before and after a fault, which lasts faultDuration.
	margin, faultDuration time.Duration
	// With scenario.limitsBandwidth, each party has bandwidth Mbit/s, of which a load
	// with a mean of limitedMessageSize bytes takes about half.
	bandwidth, limitedMessageSize int
	// usesPackets replaces the link proxies with the emulated reference network, at roundTrip.
	usesPackets, sendsPayouts bool
	scheduleLength            time.Duration
	// assertsLatency enables the checks that need an idle machine.
	assertsLatency bool
	// executable, unless it is empty, replaces the custody binary.
	executable string
}

// scenario is one fault.
type scenario struct {
	name string
	// faultyParties are behind Byzantine proxies, which start out honest.
	faultyParties protocol.PartySet
	// hasHonestLeader puts faultyParties next in line. Otherwise one of them leads at the onset.
	hasHonestLeader                     bool
	hasFaultySubmitter, limitsBandwidth bool
	// usesGateway sends the load through the gateway instead of an SDK of its own.
	usesGateway bool
	// hasHostFaults fills run.hosts.
	hasHostFaults bool
	// losesQuorum is true if fewer than five honest parties are reachable for a time.
	losesQuorum bool
	// inject causes the fault, waits, and repairs it.
	inject func(r *run)
}

// run is a cluster, and the scenario that currently uses it.
type run struct {
	*cluster.Cluster
	recording
	linkController
	hosts [protocol.PartyCount + 1]*hostfaults.Host
	// packets is nil unless profile.usesPackets.
	packets *packetnet.Network
	// returnRecorder is set while a schedule runs.
	returnRecorder atomic.Pointer[schedule.Recorder]
	t              testing.TB
	scenario       scenario
	profile        profile
	// sdk records its calls; the load uses loadTarget, and records its outcomes.
	sdk         *history.Client
	loadTarget  loadgen.Target
	proxies     map[protocol.PartyID]*proxyProcess
	sdkRegistry *prometheus.Registry
	// submitter runs only with scenario.hasFaultySubmitter.
	submitter byzantine.Submitter
	result    *result
	// metricsAtOnset holds what the honest parties counted before the fault.
	metricsAtOnset metrics
	// earlierEvents holds what the proxies counted in earlier scenarios.
	earlierEvents                         map[byzantine.Event]int
	scenarioCount                         uint64
	hasLostQuorum, hasRegisteredSubmitter bool
	viewAtOnset                           uint64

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
	returns []schedule.Return
	// mayStall exempts a scenario from the promised latency, but not from the return bound.
	mayStall bool
}

func newResult() *result {
	return &result{
		load:       &loadgen.Report{WorstWindowP99: loadgen.Infinite, LongestStall: loadgen.Infinite},
		lastingP99: loadgen.Infinite, figures: make(map[string]int64),
	}
}

// startRun starts a cluster for scenarios with the faultyParties and hasHostFaults of first. It ends with t.
func startRun(t testing.TB, first scenario, profile profile) *run {
	r := &run{
		t: t, scenario: scenario{faultyParties: first.faultyParties, hasHostFaults: first.hasHostFaults}, profile: profile, proxies: make(map[protocol.PartyID]*proxyProcess),
	}
	r.startCluster()
	r.startRecording()
	return r
}

// finishRun checks the history of all scenarios so far, and audits the log.
func (r *run) finishRun(t testing.TB) {
	r.t = t
	r.checkHistory()
	cluster.NewCommand(t, "audit", "--policy", r.Manifest.PolicyFile).RequireSuccess(t)
}

// abandonRun stops the cluster of a failed scenario. If the scenario ran to its
// end, it first checks the history, which may show the cause.
func (r *run) abandonRun(t testing.TB) {
	if r.result.load.RequestCount > 0 {
		r.finishRun(t)
	}
	r.stopObservers()
	r.Gateway.Kill()
	r.Cluster.KillParties(protocol.AllParties)
	if r.packets != nil {
		r.packets.Close()
	}
	r.t = t
}

// runScenario fills result as far as it gets. Its SDK is new, so that no penalty
// from an earlier scenario keeps a faulty party out of the sessions.
func (r *run) runScenario(t testing.TB, scenario scenario, result *result) {
	profile := r.profile
	r.t, r.scenario, r.result, r.samples = t, scenario, result, nil
	r.sdkRegistry, r.submitter = prometheus.NewRegistry(), byzantine.Submitter{}
	r.scenarioCount++
	r.hasLostQuorum = r.hasLostQuorum || scenario.losesQuorum
	r.loadTarget = r.NewClient(t, func(configuration *client.Config) { configuration.Metrics = r.sdkRegistry })
	r.sdk = r.checker.NewClient(r.loadTarget)
	cluster.WaitUntil(t, "the SDK reaches a quorum", func() error { return loadgen.CheckTarget(t.Context(), r.sdk) })
	r.electLeader()
	if scenario.hasFaultySubmitter {
		r.startSubmitter()
	}

	defer r.startReaders()()
	ctx, stopLoad := context.WithCancel(t.Context())
	var report *loadgen.Report
	var loadErr error
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() { report, loadErr = loadgen.Run(ctx, r.getLoadOptions()) })
	time.Sleep(profile.margin)
	r.metricsAtOnset = r.sumHonestMetrics()
	r.electLeader() // The start of the load can end a term on a busy machine.
	if scenario.limitsBandwidth && !profile.usesPackets {
		r.SetBandwidth(profile.bandwidth)
		defer r.SetBandwidth(0)
	}
	r.viewAtOnset = r.fetchView(0)
	onset := time.Now()
	scenario.inject(r)
	r.WaitForParties(t, r.getHonestParties())
	loadEnd := time.Now().Add(profile.margin)
	r.waitForCatchUp(r.getHonestParties())
	time.Sleep(time.Until(loadEnd))
	result.figures["term_changes"] = r.countTermChanges(0)
	stopLoad()
	load.Wait()
	cluster.RequireNoError(t, loadErr)
	result.load, result.violationCount = report, report.WrongCount
	result.lastingP99 = r.computeP99(onset.Add(profile.faultDuration/3), onset.Add(profile.faultDuration))

	if report.WrongCount > 0 || report.ReceiptCount == 0 {
		t.Errorf("%d receipts and %d wrong answers: %v", report.ReceiptCount, report.WrongCount, report.WrongExamples)
	}
	r.checkBlame()
}

func (r *run) startCluster() {
	// A build in EditParty would count towards the timeout of the cluster's start.
	if r.scenario.faultyParties != 0 {
		getProxyBinary(r.t)
	}
	if r.scenario.hasHostFaults {
		getLauncherBinary(r.t)
	}
	nextPort := cluster.ReservePorts(r.t)
	r.t.Cleanup(r.tap.Close)
	r.t.Cleanup(func() {
		for _, proxy := range r.proxies {
			if !proxy.process.IsRunning() {
				r.t.Errorf("%s is not running:\n%s", proxy.process.Name, proxy.process.ReadLogTail())
			}
			proxy.process.Kill()
		}
	})
	options := devnet.Options{
		KeyCount: r.profile.keyCount, RoundTrip: r.profile.roundTrip, LinkProxies: true, Executable: r.profile.executable,
		EditParty: func(plan *devnet.PartyPlan) error {
			// The last party is never a faulty party, so the faulty parties' files exist by its turn.
			for _, proxy := range r.proxies {
				if plan.ID == protocol.PartyCount {
					cluster.RequireNoError(r.t, proxy.process.Start())
				}
			}
			if r.scenario.faultyParties.Contains(plan.ID) {
				r.insertProxy(plan, nextPort)
				nextPort += 10
			}
			if r.scenario.hasHostFaults {
				r.insertHost(plan)
			}
			if !*usesTap {
				return nil
			}
			// A faulty party's signer is unmodified, so its gate and nonces are checked too.
			return r.tap.InsertProxies(plan)
		},
	}
	if r.profile.usesPackets {
		r.startPacketNetwork()
		options.RoundTrip, options.LinkProxies, options.GetLinkHost = 0, false, packetnet.GetLinkHost
	}
	r.Cluster = cluster.Start(r.t, options)
	if r.packets == nil {
		r.linkController = r.Network
	}
}

func (r *run) startPacketNetwork() {
	conditions := packetnet.Reference
	conditions.RoundTrip = r.profile.roundTrip
	var err error
	r.packets, err = packetnet.Start(conditions)
	cluster.RequireNoError(r.t, err)
	r.t.Cleanup(r.packets.Close)
	r.linkController = r.packets
}

func (r *run) getLoadOptions() loadgen.Options {
	keyIDs := make([]string, r.profile.keyCount)
	for index := range keyIDs {
		keyIDs[index] = devnet.GetKeyID(index)
	}
	messageSize := 300
	if r.scenario.limitsBandwidth {
		messageSize = r.profile.limitedMessageSize
	}
	target := r.loadTarget
	if r.scenario.usesGateway {
		target = r.Client
	}
	// A private payout is shorter than the other messages, so it replaces none where their size is part of the fault or of a measurement.
	privateFraction := 0.25
	if r.scenario.limitsBandwidth || r.profile.assertsLatency || r.profile.sendsPayouts {
		privateFraction = 0
	}
	return loadgen.Options{
		Target: target, Rate: r.profile.rate, Duration: time.Hour, BatchSize: 1, KeyIDs: keyIDs, MeanMessageSize: messageSize,
		SendsPayouts: r.profile.sendsPayouts, PrivateFraction: privateFraction,
		RetryFraction: 0.01, ConflictFraction: 0.001, Verifier: r.Verifier, VerifyFraction: 0.01, Seed: r.scenarioCount, OnResult: r.recordOutcome,
	}
}

func (r *run) recordOutcome(outcome loadgen.Outcome) {
	r.checker.RecordOutcome(outcome)
	if recorder := r.returnRecorder.Load(); recorder != nil {
		recorder.RecordOutcome(outcome)
	}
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

func (r *run) getHonestParties() protocol.PartySet {
	return protocol.AllParties &^ r.scenario.faultyParties
}
