package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/test/suite"
)

// startClusterWithStall returns just before a follower's fsync of 20 s ends. Its later fsyncs are fast.
func startClusterWithStall(t *testing.T) (s *simulation, stalled *simHost) {
	t.Helper()
	const stallDuration, loadDuration = 20 * time.Second, 100 * time.Millisecond
	s = startCluster(t, 30*time.Millisecond)
	stalled, stallEnd := getLaterHost(getLeaders(s)[0], 4), s.now+stallDuration
	stalled.extraDiskDelay = stallDuration
	measureLatencies(t, s, loadDuration)
	stalled.extraDiskDelay = 0
	s.runFor(stallEnd - s.now)
	return s, stalled
}

// The quorum needs the party whose disk has recovered.
func TestFaultyLeadersAfterDiskStallKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	for _, fault := range leaderFaults[:suite.SelectCount(5, uint64(len(leaderFaults)))] {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			s, stalled := startClusterWithStall(t)
			s.runFor(4 * time.Second)
			if timeout := stalled.core.GetStatus().LeaderTimeout; timeout > 100*time.Millisecond {
				t.Errorf("the leader timeout is %s at 4 s after the stall, expected at most 100 ms", timeout)
			}
			hosts := getLeaders(s)
			hosts[0].withholdsSignatures, hosts[1].withholdsSignatures = true, true
			fault.inject(s, hosts, 30*time.Millisecond)
			if p99 := getP99(measureLatencies(t, s, time.Second)); p99 >= promisedLatency {
				t.Errorf("p99 is %s, expected under %s", p99, promisedLatency)
			}
		})
	}
}

// Two leaders send only probes from before the peak expires, so no fast fsync replaces it.
func TestDiskStallExpiresWithoutLaterFsync(t *testing.T) {
	t.Parallel()
	s, _ := startClusterWithStall(t)
	s.runFor(time.Second)
	faulty := getLeaders(s)
	s.intercept = func(from, to *simHost, data []byte) bool {
		if !slices.Contains(faulty, from) {
			return true
		}
		if probe, isProbe := mustParse(data).(*Probe); isProbe {
			probe.TargetTerm = 0
			s.deliverLate(from, to, probe.Marshal(), 0)
		}
		return false
	}
	s.runFor(time.Second)
	if p99 := getP99(measureLatencies(t, s, time.Second)); p99 >= promisedLatency {
		t.Errorf("p99 is %s, expected under %s", p99, promisedLatency)
	}
}
