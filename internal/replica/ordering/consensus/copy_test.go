package consensus

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// restartFromCopy restarts h from a complete copy of its disk.
func restartFromCopy(h *simHost) {
	h.simulateCrash()
	h.disk.isCopy = true
	h.startCore()
}

// Two peers have departed and two have missed the switch, so no report shows that the epoch has ended.
func TestCopyNeedsFiveReportsAcrossRestartAndSwitch(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	copied := s.hosts[2]
	s.hosts[0].simulateCrash()
	s.hosts[1].simulateCrash()
	restartFromCopy(copied)
	for range 2 {
		expectStall(t, s)
		if status := copied.core.GetStatus(); status.Phase != PhaseQuerying || status.Stale || status.CaughtUp {
			t.Fatalf("status after four reports is %+v, expected phase %s, neither stale nor caught up", status, PhaseQuerying)
		}
		restartHosts(copied)
	}

	earlier := new(protocol.Membership)
	current := &protocol.Membership{Epoch: 1, Previous: earlier}
	records := [][]byte{encodeRecovery(earlier.ComputeEpochID(), 1, durableRecovery{uncertain: true})}
	core, err := newCore(Config{Membership: current, Self: 1, Payloads: new(fixture)}, current.ComputeEpochID(), checksumScheme{}, productionLimits, Stored{Records: records}, simEpoch)
	if err != nil || core.recovery.getMinReportCount() != rejoinReportCount || core.recovery.stale {
		t.Fatalf("the next epoch starts with %+v and error %v, expected only uncertain", core.recovery.durableRecovery, err)
	}

	s.hosts[0].startCore()
	waitForPhase(t, s, PhaseRejoined, copied)

	// After the rejoin it is a party like any other.
	s.hosts[0].simulateCrash()
	restartHosts(copied)
	measureLatencies(t, s, time.Second)
}

func TestCopiesOfAllRunningPartiesResume(t *testing.T) {
	t.Parallel()
	for deadCount := range 2 {
		s := startCluster(t, 30*time.Millisecond)
		measureLatencies(t, s, time.Second)
		for _, h := range s.hosts {
			h.simulateCrash()
		}
		for _, h := range s.hosts[deadCount:] {
			restartFromCopy(h)
		}
		waitForPhase(t, s, PhaseRejoined, s.hosts[deadCount:]...)
		measureLatencies(t, s, time.Second)
	}
}

func TestForcedCopyResumesWithFourReports(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	copied := s.hosts[4]
	for _, h := range s.hosts[4:] {
		h.simulateCrash()
	}
	copied.disk.records = append(copied.disk.records, startOwnedRecord(recordForce, protocol.Digest{}, copied.id))
	restartFromCopy(copied)
	measureLatencies(t, s, time.Second)
}

func TestForceRecordOfVersion2SurvivesSwitch(t *testing.T) {
	t.Parallel()
	earlier := new(protocol.Membership)
	current := &protocol.Membership{Epoch: 1, Previous: earlier}
	records := [][]byte{encodeRecovery(earlier.ComputeEpochID(), 1, durableRecovery{stale: true}), CreateForceRecord(earlier, 1)}
	for _, record := range records {
		record[0] = 2
	}
	core, err := newCore(Config{Membership: current, Self: 1, Payloads: new(fixture)}, current.ComputeEpochID(), checksumScheme{}, productionLimits, Stored{Records: records}, simEpoch)
	if err != nil || !core.recovery.stale || !core.recovery.forced {
		t.Fatalf("the next epoch starts with %+v and error %v, expected stale and forced", core.recovery, err)
	}
}

func TestSimulationWithDetectedCopies(t *testing.T) {
	runSchedules(t, getScheduleCount()/2, func(seed uint64) (simCounts, error) {
		s := newSchedule(seed)
		s.detectsCopies = true
		return s.runChecked(seed, s.checkProgress)
	})
}
