package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// makeLeader pauses each leader until h leads.
func makeLeader(t *testing.T, s *simulation, h *simHost) {
	t.Helper()
	for leader := getLeaders(s)[0]; leader != h; leader = getLeaders(s)[0] {
		leader.pauseFor(300 * time.Millisecond)
		measureLatencies(t, s, 400*time.Millisecond)
	}
}

// castHiddenVotes lets only victim and the Byzantine leader see certificates. So no honest
// peer holds victim's votes, which reach two pipelines above every honest position.
func castHiddenVotes(t *testing.T, s *simulation, victim, leader *simHost, hasTermChange bool) {
	t.Helper()
	reportedView := victim.core.certifiedView
	s.intercept = func(_, to *simHost, data []byte) bool {
		return data[1] == typeProposal || data[1] == typeVote && (to == victim || to == leader)
	}
	for range 3 * protocol.PipelineDepth {
		s.submitEnvelope(0)
		s.runFor(s.limits.blockInterval)
	}
	if expected := reportedView + 2*protocol.PipelineDepth; victim.core.findOwnVote(Notarize, expected) == nil {
		t.Fatalf("%s has no vote in view %s, expected one", victim.id, FormatView(expected))
	}
	if !hasTermChange {
		return
	}
	s.intercept = func(_, to *simHost, data []byte) bool {
		return data[1] == typeProbe || data[1] == typeVote && to == victim
	}
	if !s.runUntil(5*time.Second, func() bool { return victim.core.getTerm() > GetTerm(reportedView) }) {
		t.Fatalf("%s has status %+v, expected a later term", victim.id, victim.core.GetStatus())
	}
}

// Each honest party in turn gets an old disk that no report exposes, and counts as honest
// again once it has rejoined. The checker examines its abstention, rejoin and later votes.
func TestUndetectedRollbacksRejoinWithFourReports(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	byzantine := getLeaders(s)[0]
	s.adversary = adversary{parties: protocol.NewPartySet(byzantine.id), lieRate: 1}
	for round := range protocol.PartyCount - 1 {
		makeLeader(t, s, byzantine)
		s.runFor(300 * time.Millisecond)
		victim := getLaterHost(byzantine, 1+round)
		victim.takeBackup()
		castHiddenVotes(t, s, victim, byzantine, round%2 == 1)

		delayed := []*simHost{getLaterHost(byzantine, 1+(round+1)%6), getLaterHost(byzantine, 1+(round+2)%6)}
		isReportDelivered := func(from, to *simHost, data []byte) bool {
			if from == byzantine {
				s.deliverLate(from, to, hideCertificatesAndVotes(data), 0)
			}
			return from != byzantine && !slices.Contains(delayed, from)
		}
		isStalled := true
		s.intercept = func(from, to *simHost, data []byte) bool {
			if data[1] == typeReport {
				return isReportDelivered(from, to, data)
			}
			return data[1] == typeQuery || !isStalled && from != byzantine
		}
		victim.simulateCrash()
		s.runFor(100 * time.Millisecond)
		victim.replaceDisk(victim.backups[len(victim.backups)-1])
		victim.startCore()
		waitForPhase(t, s, PhaseResumed, victim)
		isStalled = false
		waitForPhase(t, s, PhaseRejoined, victim)
		if reportCount := victim.core.recovery.reportCount; reportCount != resumeReportCount {
			t.Fatalf("%s rejoined with %d reports, expected %d", victim.id, reportCount, resumeReportCount)
		}
		s.intercept = nil
		measureLatencies(t, s, time.Second)
	}
	if s.checker.counts.staleStarts > 0 || s.checker.counts.resumedVotes == 0 {
		t.Errorf("the counts are %+v, expected no stale start and some resumed votes", s.checker.counts)
	}
}

func hideCertificatesAndVotes(data []byte) []byte {
	report := mustParse(data).(*Report)
	report.Certificates, report.Votes = nil, nil
	return report.Marshal()
}

// One Byzantine peer and two that lag give three low reports. Any fourth exposes the old disk.
func TestThreeLowReportsDoNotLetRolledBackPartyResume(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	byzantine := getLeaders(s)[0]
	s.adversary = adversary{parties: protocol.NewPartySet(byzantine.id)}
	victim, lagging := getLaterHost(byzantine, 3), []*simHost{getLaterHost(byzantine, 5), getLaterHost(byzantine, 6)}
	victim.takeBackup()
	s.intercept = func(from, to *simHost, _ []byte) bool {
		return slices.Contains(lagging, from) == slices.Contains(lagging, to)
	}
	for range 10 * protocol.PipelineDepth {
		s.submitEnvelope(0)
		s.runFor(s.limits.blockInterval)
	}
	reporters := slices.Clone(lagging)
	s.intercept = func(from, to *simHost, data []byte) bool {
		if data[1] == typeReport && from == byzantine {
			s.deliverLate(from, to, hideCertificatesAndVotes(data), 0)
		}
		return data[1] == typeQuery || data[1] == typeReport && slices.Contains(reporters, from)
	}
	victim.simulateCrash()
	s.runFor(100 * time.Millisecond)
	victim.replaceDisk(victim.backups[len(victim.backups)-1])
	victim.startCore()
	s.runFor(3 * time.Second)
	if status := victim.core.GetStatus(); status.Phase != PhaseQuerying || status.Stale || victim.core.recovery.reportCount != 3 {
		t.Fatalf("status is %+v after %d reports, expected phase %s after 3", status, victim.core.recovery.reportCount, PhaseQuerying)
	}
	reporters = append(reporters, getLaterHost(byzantine, 1))
	s.runFor(3 * time.Second)
	if status := victim.core.GetStatus(); !status.Stale || status.Voting {
		t.Fatalf("status is %+v after the fourth report, expected stale and not voting", status)
	}
	s.intercept = nil
	waitForPhase(t, s, PhaseRejoined, victim)
}
