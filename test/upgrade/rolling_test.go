package upgrade

import (
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

var (
	benchmarkRate      = flag.Float64("rate", 12000, "requests per second in BenchmarkRollingUpgrade")
	benchmarkBatchSize = flag.Int("batch", 1, "requests in each call of BenchmarkRollingUpgrade")
	benchmarkRoundTrip = flag.Duration("rtt", 30*time.Millisecond, "round trip between parties in BenchmarkRollingUpgrade")
)

// goalP99 bounds the worst 10-second window of an upgrade.
const goalP99 = loadgen.Latency(time.Second)

// stageChecks are the checks that a test adds to the steps of runRollingUpgrade.
type stageChecks struct {
	// checkMixed runs with four upgraded parties.
	checkMixed func(outdated protocol.PartySet)
	// checkDowngraded runs while only party downgraded has the release again. This version
	// has written every file of party rebuilt.
	checkDowngraded func(downgraded, rebuilt protocol.PartyID)
}

// runRollingUpgrade upgrades the parties in random order, takes one back, upgrades it again and activates.
// A party of each version syncs from the others' snapshot. Two parties fail after each step.
func (r *run) runRollingUpgrade(checks stageChecks) {
	order, outdated := r.shuffleParties(protocol.AllParties), protocol.AllParties
	rebuilt := order[0]
	for position, id := range order {
		r.upgradeParty(id, position%2 == 0)
		outdated = outdated.Without(id)
		if id == rebuilt {
			r.syncFromSnapshot(id)
		}
		if outdated.Count() == 3 {
			checks.checkMixed(outdated)
		}
	}
	downgraded := r.shuffleParties(protocol.AllParties.Without(rebuilt))[0]
	r.downgradeParty(downgraded)
	r.failPair(downgraded)
	r.compareSnapshots(downgraded)
	checks.checkDowngraded(downgraded, rebuilt)
	r.syncFromSnapshot(downgraded)
	r.upgradeParty(downgraded, true)

	r.submitActivation(r.approveActivation(0), protocol.AllParties)
	r.failPair(downgraded)
}

func TestRollingUpgrade(t *testing.T) { checkRollingUpgrade(t, lastRelease) }

func TestRollingUpgradeFromVersion4(t *testing.T) { checkRollingUpgrade(t, version4Release) }

func checkRollingUpgrade(t *testing.T, from releaseInfo) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	profile := newTestProfile(from)
	profile.hasLongHistory = true
	r := startRun(t, profile)
	readers := r.newReaders()
	checkOldVerdicts := r.checkNewRefusals
	if from == version4Release {
		checkOldVerdicts = readers.checkPrivatePayoutIsRefused
	}
	stopLoads := r.startLoads(r.Client, r.startCurrentGateway(), testRate, 1)
	readers.checkCommands(release)
	readers.checkCommands(current)
	readers.checkVoid()
	changedVerdicts := r.prepareChangedVerdicts()
	r.runRollingUpgrade(stageChecks{
		checkMixed: func(outdated protocol.PartySet) {
			r.requireUnready(outdated)
			readers.checkCommands(current)
			readers.checkVoid()
			checkOldVerdicts()
			r.checkKeyCreation("mixed-key")
			changedVerdicts.checkAccepted()
		},
		checkDowngraded: func(downgraded, rebuilt protocol.PartyID) {
			r.requireUnready(protocol.NewPartySet(downgraded))
			checkOldVerdicts()
			r.compareStores(downgraded, rebuilt)
			r.downgradeParty(rebuilt)
			r.failPair(rebuilt)
			r.installVersion(current, rebuilt, r.GetParty(rebuilt).ListProcesses()...)
			r.requireOutput(release, "is sound", "audit", "--policy", "policy.txt")
		},
	})
	readers.checkCommands(current)
	readers.checkVoid()
	r.checkKeyCreation("activated-key")
	r.checkNewRefusals()
	changedVerdicts.checkRefused()
	if from == version4Release {
		readers.checkReleaseRejectsPrivatePayout()
	} else {
		readers.checkOutdatedCommands()
	}
	r.checkLateDowngrade(1)
	r.requireNoMiss(stopLoads())
	r.finishRun()
}

// BenchmarkRollingUpgrade sends half of the load through the release's gateway and half through
// this version's SDK. It prints one line of JSON. Run it with -benchtime 1x.
func BenchmarkRollingUpgrade(b *testing.B) {
	r := startRun(b, profile{release: lastRelease, keyCount: devnet.DefaultKeyCount, roundTrip: *benchmarkRoundTrip, faultDuration: 3 * time.Second, hasLongHistory: true})
	stopLoads := r.startLoads(r.Client, r.NewClient(b, nil), *benchmarkRate, *benchmarkBatchSize)
	time.Sleep(r.profile.faultDuration)
	r.runRollingUpgrade(stageChecks{checkMixed: func(protocol.PartySet) {}, checkDowngraded: func(_, _ protocol.PartyID) {}})
	reports := stopLoads()
	r.requireNoMiss(reports)
	releaseReport, currentReport := reports[release], reports[current]
	var worstSecondP99 loadgen.Latency
	for _, second := range slices.Concat(releaseReport.Series, currentReport.Series) {
		if time.Duration(second.Second)*time.Second >= r.profile.faultDuration {
			worstSecondP99 = max(worstSecondP99, second.P99)
		}
	}
	worstWindowP99 := max(releaseReport.WorstWindowP99, currentReport.WorstWindowP99)
	if worstWindowP99 >= goalP99 {
		b.Errorf("the worst-window p99 is %s, expected less than %s", worstWindowP99, goalP99)
		for v, report := range reports {
			slowSeconds := slices.DeleteFunc(report.Series, func(second loadgen.Second) bool { return second.P99 < goalP99 })
			b.Logf("the slow seconds of the %s client are %+v", v, slowSeconds)
		}
	}
	r.finishRun()
	row := assert.RequireValue(json.Marshal(struct {
		Seed           uint64          `json:"seed"`
		IsPassed       bool            `json:"passed"`
		Seconds        int             `json:"seconds"`
		RequestCount   int64           `json:"requests"`
		MissCount      int64           `json:"misses"`
		P50            loadgen.Latency `json:"p50_ms"`
		WorstWindowP99 loadgen.Latency `json:"worst_window_p99_ms"`
		// WorstSecondP99 covers the seconds from the first step on, and so omits the start of the load.
		WorstSecondP99 loadgen.Latency `json:"worst_second_p99_ms"`
		LongestStall   loadgen.Latency `json:"longest_stall_ms"`
		StealPercent   float64         `json:"steal_percent"`
	}{
		*seed, !b.Failed(), int(releaseReport.Seconds), releaseReport.RequestCount + currentReport.RequestCount, releaseReport.MissCount + currentReport.MissCount,
		max(releaseReport.P50, currentReport.P50), worstWindowP99, worstSecondP99,
		max(releaseReport.LongestStall, currentReport.LongestStall), releaseReport.StealPercent,
	}))
	fmt.Printf("\n%s\n", row)
}
