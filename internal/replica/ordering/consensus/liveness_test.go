package consensus

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

var livenessScheduleCount = flag.Uint64("liveness-schedules", 0, "number of schedules that end with a fixed quorum, or 0 for that of the suite")

const (
	// recoveryBound applies to an envelope that is submitted while the quorum recovers
	// from the arbitrary faults, which may have left the timeouts backed off.
	recoveryBound = 10 * time.Second
	// promisedLatency applies to every later envelope.
	promisedLatency = 2 * time.Second
	// obstructedDuration is how long envelopes are submitted after the recovery.
	obstructedDuration = 2 * time.Second
)

// newLivenessSchedule returns a schedule whose block rate and round trip, of at most
// 120 ms, allow promisedLatency.
func newLivenessSchedule(seed uint64) *schedule {
	s := newSchedule(seed)
	s.faultBound = protocol.MaxFaulty
	s.baseDelay = s.drawMilliseconds(1, 10, 15, 15, 40)
	s.network = networkConditions{delay: s.baseDelay, jitter: s.baseDelay / 2}
	s.limits.blockInterval, s.limits.probeInterval = s.drawMilliseconds(10, 20), productionLimits.probeInterval
	if s.checker.counts.upgrades == 0 {
		s.limits.pipelineDepth = drawElement[uint64](s.simulation, 5, 8, protocol.PipelineDepth)
	}
	s.limits.blockWindow = drawElement[uint64](s.simulation, 32, productionLimits.blockWindow)
	return s
}

// fixQuorum heals the network, and returns five honest hosts that run from now on.
// The other two parties obstruct them. They often lead this term and the next.
func (s *schedule) fixQuorum() (quorum []*simHost) {
	s.healNetwork()
	s.network.isOrdered = s.drawBool(0.5)
	faulty := s.adversary.parties | s.checker.rolledBack
	for term := max(GetTerm(s.checker.highestView), 1); faulty.Count() < protocol.MaxFaulty; term++ {
		if s.drawBool(0.7) {
			faulty = faulty.With(getTermLeader(term))
		}
	}
	s.obstruction.parties, s.intercept = faulty, s.obstructMessage
	s.drawObstruction()
	restartRate := s.drawRate(0, 0.2, 0.2, 1)
	for _, h := range s.hosts {
		if faulty.Contains(h.id) {
			continue
		}
		if s.drawBool(restartRate) {
			h.simulateCrash()
		}
		h.startCore()
		quorum = append(quorum, h)
	}
	return quorum
}

// runObstructedStep may change the obstruction, submits envelopes, and returns the index
// of the honest submitter's.
func (s *schedule) runObstructedStep(changeRate, faultySubmitterRate float64) int {
	if s.drawBool(changeRate) {
		s.drawObstruction()
	}
	if s.drawBool(faultySubmitterRate) {
		s.submitEnvelopeTo(s.drawParties(), "faulty", s.drawMilliseconds(0, 200))
	}
	index := s.submitPayouts(s.baseDelay / 2)
	s.runFor(s.drawDuration(s.drawMilliseconds(20, 200, 200, 600)))
	return index
}

// checkLiveness requires that the fixed quorum rejoins and signs every envelope in time.
func (s *schedule) checkLiveness() {
	quorum := s.fixQuorum()
	changeRate, faultySubmitterRate := s.drawRate(0, 0, 0.3), s.drawRate(0, 0.5)
	requireSigned := func(indexes []int, bound time.Duration) (maxLatency time.Duration) {
		for _, index := range indexes {
			envelope := s.envelopes[index]
			s.runUntil(envelope.submittedAt+bound-s.now, func() bool { return envelope.signedAt != 0 })
			if envelope.signedAt == 0 || envelope.signedAt > envelope.submittedAt+bound {
				panic(fmt.Sprintf("envelope %d of %s is not signed within %s%s", index, envelope.submittedAt, bound, describeHosts(quorum)))
			}
			maxLatency = max(maxLatency, envelope.signedAt-envelope.submittedAt)
		}
		return maxLatency
	}

	var early, late []int
	isRecovering := func(h *simHost) bool { return h.core.getPhase() != PhaseRejoined || h.isPaused }
	for end := s.now + recoveryBound; len(early) == 0 || s.envelopes[early[0]].signedAt == 0 || slices.ContainsFunc(quorum, isRecovering); {
		if s.now > end {
			panic(fmt.Sprintf("the quorum has not recovered within %s%s", recoveryBound, describeHosts(quorum)))
		}
		early = append(early, s.runObstructedStep(changeRate, faultySubmitterRate))
	}
	s.logf("recovered")
	latencyBound := promisedLatency
	if s.isFlooded {
		latencyBound = floodedLatency
		s.floodMempools()
	}
	for end := s.now + obstructedDuration; s.now < end; {
		late = append(late, s.runObstructedStep(changeRate, faultySubmitterRate))
	}
	s.checker.counts.maxLatency = requireSigned(late, latencyBound)
	s.checker.counts.maxRecoveryLatency = requireSigned(early, recoveryBound)
}

func describeHosts(hosts []*simHost) string {
	var description strings.Builder
	for _, h := range hosts {
		fmt.Fprintf(&description, "\n%s at height %d: %+v", h.id, len(h.chain), h.core.GetStatus())
	}
	return description.String()
}

func runLivenessSchedule(seed uint64) (simCounts, error) {
	s := newLivenessSchedule(seed)
	return s.runChecked(seed, s.checkLiveness)
}

func TestLiveness(t *testing.T) {
	runSchedules(t, cmp.Or(*livenessScheduleCount, suite.SelectCount(20, 100)), runLivenessSchedule)
}
