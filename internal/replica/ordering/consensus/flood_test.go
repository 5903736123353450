package consensus

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

const (
	flooderCount = 40
	// floodEnvelopeCount envelopes of floodRequests cost 780 MiB, which is three full mempools.
	floodEnvelopeCount = 1200
	// floodedLatency applies while two parties obstruct too. They acknowledge the flood, and then withhold it from the voters.
	floodedLatency = 4 * time.Second
)

var floodRequests = make([]protocol.Request, protocol.MaxEnvelopeRequests)

// floodMempools lets submitters that ignore their grants send all their envelopes at once. The
// parties read the connections at different rates, so each fills its mempool with other envelopes.
func (s *simulation) floodMempools() {
	for i := range floodEnvelopeCount {
		index := s.submitEnvelopeTo(protocol.AllParties, fmt.Sprint("flooder-", i%flooderCount), 50*time.Millisecond)
		s.envelopes[index].Requests = floodRequests
	}
}

func runFloodedSchedule(seed uint64) (simCounts, error) {
	s := newLivenessSchedule(seed)
	s.isFlooded = true
	return s.runChecked(seed, s.checkLiveness)
}

func TestLivenessBesideClientsThatIgnoreTheirGrants(t *testing.T) {
	runSchedules(t, cmp.Or(*livenessScheduleCount, suite.SelectCount(4, 20)), runFloodedSchedule)
}

// runFloodedScheduleAtFullDepth requires the promised latency.
func runFloodedScheduleAtFullDepth(seed uint64) (simCounts, error) {
	s := newLivenessSchedule(seed)
	s.isFlooded, s.limits.pipelineDepth = true, protocol.PipelineDepth
	counts, err := s.runChecked(seed, s.checkLiveness)
	if err == nil && counts.maxLatency >= promisedLatency {
		err = fmt.Errorf("an envelope of seed %d took %s, the promise is under %s", seed, counts.maxLatency, promisedLatency)
	}
	return counts, err
}

func TestFloodBesideObstructingPartiesKeepsPromisedLatency(t *testing.T) {
	runSchedules(t, cmp.Or(*livenessScheduleCount, suite.SelectCount(2, 20)), runFloodedScheduleAtFullDepth)
}

func TestFullMempoolsDelayNoQuietSubmitter(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	s.network.fetchTimePerByte = linkTimePerByte
	for round := range 2 {
		s.floodMempools()
		if latencies := measureLatencies(t, s, 500*time.Millisecond); latencies[len(latencies)-1] >= promisedLatency {
			t.Fatalf("an envelope of round %d took %s, expected under %s", round, latencies[len(latencies)-1], promisedLatency)
		}
	}
}

// These seeds draw a pipeline of one block and a round trip of about 90 ms.
func TestFloodThroughPipelineOfOneBlockKeepsLatencyBound(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{223, 461, 585}[:suite.SelectCount(1, 3)] {
		if _, err := runFloodedScheduleAtFullDepth(seed); err != nil {
			t.Error(err)
		}
		if _, err := runFloodedSchedule(seed); err != nil {
			t.Error(err)
		}
	}
}
