package faults

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/loadgen"
	"github.com/purlane/custody/test/cluster"
)

var (
	benchmarkRate      = flag.Float64("rate", 12000, "requests per second in BenchmarkFaults")
	benchmarkRoundTrip = flag.Duration("rtt", 30*time.Millisecond, "round trip between parties in BenchmarkFaults")
	benchmarkDuration  = flag.Duration("fault-duration", 12*time.Second, "length of each fault in BenchmarkFaults")
)

// promisedP99 holds in every 10-second window with five honest parties reachable.
const promisedP99 = loadgen.Latency(2 * time.Second)

func TestMain(m *testing.M) { cluster.Main(m) }

func listScenarios() []scenario { return slices.Concat(crashScenarios, byzantineScenarios) }

func TestFaults(t *testing.T) {
	slots := make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))
	for _, scenario := range listScenarios() {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			t.Cleanup(func() { <-slots })
			runScenario(t, scenario, profile{rate: 100, keyCount: cluster.KeyCount, roundTrip: 20 * time.Millisecond, margin: 500 * time.Millisecond, faultDuration: 3 * time.Second})
		})
	}
}

// BenchmarkFaults prints one table row for each scenario. Run it with -benchtime 1x.
func BenchmarkFaults(b *testing.B) {
	for _, scenario := range listScenarios() {
		b.Run(scenario.name, func(b *testing.B) {
			result := runScenario(b, scenario, profile{rate: *benchmarkRate, keyCount: 2000, roundTrip: *benchmarkRoundTrip, margin: *benchmarkDuration / 4, faultDuration: *benchmarkDuration})
			fmt.Printf("| %s | %s | worst-window p99 %s | lasting p99 %s | longest stall %s | %d of %d missed | %s|\n",
				scenario.name, *benchmarkRoundTrip, result.WorstWindowP99, result.lastingP99, result.LongestStall, result.MissCount, result.RequestCount, result.note)
			if !scenario.losesQuorum && result.WorstWindowP99 >= promisedP99 {
				b.Errorf("the worst-window p99 is %s, the promise is under %s; errors %v, series %v", result.WorstWindowP99, promisedP99, result.Errors, result.Series)
			}
		})
	}
}
