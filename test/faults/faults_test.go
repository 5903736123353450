package faults

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/packetnet"
	"github.com/purlane/custody/test/schedule"
	"github.com/purlane/custody/test/suite"
)

var (
	benchmarkRate      = flag.Float64("rate", 12000, "requests per second in BenchmarkFaults")
	benchmarkRoundTrip = flag.Duration("rtt", 30*time.Millisecond, "round trip between parties in BenchmarkFaults")
	benchmarkBandwidth = flag.Int("bandwidth", 100, "Mbit/s of each party in the limited scenarios of BenchmarkFaults")
	benchmarkDuration  = flag.Duration("fault-duration", 12*time.Second, "length of each fault in BenchmarkFaults")
)

// promisedP99 holds in every 10-second window with five honest parties reachable.
const promisedP99 = loadgen.Latency(2 * time.Second)

func TestMain(m *testing.M) {
	flag.Parse()
	// The fault scenarios keep the latency of a disk in the default suite too.
	if err := os.Setenv("TMPDIR", os.TempDir()); err != nil {
		log.Fatal(err)
	}
	if !*usesPackets || packetnet.IsInNamespace() {
		cluster.Main(m)
	} else if err := runInNamespace(nil, os.Args[1:]...); err != nil {
		log.Fatal(err)
	}
}

func listScenarios() []scenario {
	return slices.Concat(crashScenarios, linkScenarios, byzantineScenarios, clientScenarios)
}

// maxGroupSize is the number of scenarios that share a cluster.
const maxGroupSize = 14

var testProfile = profile{
	rate: 100, keyCount: cluster.KeyCount, roundTrip: 20 * time.Millisecond,
	margin: 500 * time.Millisecond, faultDuration: 3 * time.Second, bandwidth: 12, limitedMessageSize: 4000,
}

// defaultScenarioNames are the scenarios that run outside the full suite. There, crashes
// under load are left to e2e.TestFreezeHoldsUnderLoadAndFaults.
var defaultScenarioNames = []string{"stall-in-every-role", "forge-in-every-role", "forged-submitter"}

func selectScenarios(t *testing.T) []scenario {
	scenarios := listScenarios()
	if suite.IsFull() {
		return scenarios
	}
	scenarios = slices.DeleteFunc(scenarios, func(s scenario) bool { return !slices.Contains(defaultScenarioNames, s.name) })
	if len(scenarios) != len(defaultScenarioNames) {
		t.Fatalf("only %d of the scenarios %q exist", len(scenarios), defaultScenarioNames)
	}
	return scenarios
}

// groupScenarios returns lists of scenarios that have the same faulty parties.
func groupScenarios(scenarios []scenario) (groups [][]scenario) {
	for _, next := range scenarios {
		index := slices.IndexFunc(groups, func(group []scenario) bool {
			return group[0].faultyParties == next.faultyParties && len(group) < maxGroupSize
		})
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], next)
	}
	return groups
}

func TestFaults(t *testing.T) {
	t.Parallel()
	for index, group := range groupScenarios(selectScenarios(t)) {
		t.Run(fmt.Sprint("cluster-", index+1), func(t *testing.T) {
			cluster.RunInParallelUnderLoad(t)
			runGroup(t, group, testProfile)
		})
	}
}

// runGroup runs scenarios that have the same faulty parties on one cluster.
func runGroup(groupTest *testing.T, group []scenario, profile profile) {
	var r *run
	for _, scenario := range group {
		isPassed := groupTest.Run(scenario.name, func(t *testing.T) {
			if r == nil { // A cluster starts only for a scenario that -run selects.
				r = startRun(groupTest, scenario, profile)
			}
			r.runScenario(t, scenario, newResult())
		})
		if !isPassed && r != nil {
			// The fault may be unrepaired, so the next scenario gets a new cluster.
			r.abandonRun(groupTest)
			r = nil
		}
	}
	if r != nil {
		r.finishRun(groupTest)
	}
}

// row is the JSON form of a result. A latency is null if it is infinite, or if
// the scenario failed before it was measured.
type row struct {
	Scenario       string           `json:"scenario"`
	Rate           float64          `json:"rate"`
	RoundTripMS    int64            `json:"rtt_ms"`
	IsPassed       bool             `json:"passed"`
	WorstWindowP99 loadgen.Latency  `json:"worst_window_p99_ms"`
	LastingP99     loadgen.Latency  `json:"lasting_p99_ms"`
	LongestStall   loadgen.Latency  `json:"longest_stall_ms"`
	RequestCount   int64            `json:"requests"`
	MissCount      int64            `json:"misses"`
	ViolationCount int64            `json:"violations"`
	Figures        map[string]int64 `json:"figures,omitempty"`
	WorstReturn    schedule.Return  `json:"worst_return,omitzero"`
}

func printRow(b *testing.B, name string, result *result) {
	load := result.load
	data, err := json.Marshal(row{
		name, *benchmarkRate, benchmarkRoundTrip.Milliseconds(), !b.Failed(), load.WorstWindowP99, result.lastingP99, load.LongestStall,
		load.RequestCount, load.MissCount, result.violationCount, result.figures, schedule.FindWorstReturn(result.returns),
	})
	cluster.RequireNoError(b, err)
	fmt.Printf("\n%s\n", data)
}

// BenchmarkFaults prints one line of JSON for each scenario, also for one that
// fails. Run it with -benchtime 1x.
func BenchmarkFaults(b *testing.B) {
	scenarios := slices.Concat(listScenarios(), slowHostScenarios, slowLeaderScenarios, []scenario{eveningScenario})
	if *usesPackets {
		scenarios = append(scenarios, listPacketScenarios(schedule.Names...)...)
	}
	for _, scenario := range scenarios {
		b.Run(scenario.name, func(b *testing.B) {
			result := newResult()
			b.Cleanup(func() { printRow(b, scenario.name, result) })
			r := startRun(b, scenario, profile{
				rate: *benchmarkRate, keyCount: 2000, roundTrip: *benchmarkRoundTrip,
				margin: *benchmarkDuration / 4, faultDuration: *benchmarkDuration, assertsLatency: true,
				bandwidth: *benchmarkBandwidth, limitedMessageSize: 300,
				usesPackets: *usesPackets, sendsPayouts: *usesPackets || scenario.usesGateway, scheduleLength: *scheduleLength,
			})
			r.runScenario(b, scenario, result)
			r.finishRun(b)
			if load := result.load; !scenario.losesQuorum && !result.mayStall && (load.WorstWindowP99 >= promisedP99 || load.MissCount > 0) {
				b.Errorf("the worst-window p99 is %s with %d misses, the promise is under %s with none; errors %v, series %v",
					load.WorstWindowP99, load.MissCount, promisedP99, load.Errors, load.Series)
			}
		})
	}
}
