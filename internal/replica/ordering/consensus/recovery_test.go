package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func restartHosts(hosts ...*simHost) {
	for _, h := range hosts {
		h.simulateCrash()
	}
	for _, h := range hosts {
		h.startCore()
	}
}

func wipeAndRestart(h *simHost) {
	h.replaceDisk(simDisk{})
	h.startCore()
}

// expectStall checks that five seconds of work finalize nothing.
func expectStall(t *testing.T, s *simulation) {
	t.Helper()
	envelope := s.submitEnvelope(0)
	s.runFor(5 * time.Second)
	if s.envelopes[envelope].finalizedAt[0] != 0 {
		t.Fatal("an envelope was finalized, expected a stall")
	}
}

func TestServiceResumesAfterRestart(t *testing.T) {
	t.Parallel()
	cases := []struct {
		name                      string
		deadCount, restartedCount int
		limit                     time.Duration
	}{
		{"one of seven", 0, 1, 300 * time.Millisecond},
		{"all seven", 0, 7, time.Second},
		{"one of five", 2, 1, 1500 * time.Millisecond},
		{"all five", 2, 5, 1500 * time.Millisecond},
	}
	for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 80 * time.Millisecond} {
		for _, c := range cases {
			t.Run(roundTrip.String()+"/"+c.name, func(t *testing.T) {
				s := startCluster(t, roundTrip)
				liveCount := protocol.PartyCount - c.deadCount
				for _, h := range s.hosts[liveCount:] {
					h.simulateCrash()
				}
				measureLatencies(t, s, time.Second)
				restartHosts(s.hosts[liveCount-c.restartedCount : liveCount]...)
				latency := measureLatencies(t, s, time.Millisecond)[0]
				t.Logf("the first envelope took %s", latency)
				if latency > c.limit {
					t.Errorf("expected at most %s", c.limit)
				}
			})
		}
	}
}

func TestWipedPartyRejoinsWithoutDelayingTraffic(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	measureLatencies(t, s, 20*time.Second)
	wiped := s.hosts[3]
	wipeAndRestart(wiped)
	if status := wiped.core.GetStatus(); !status.Stale || status.CaughtUp {
		t.Errorf("status after a wipe is %+v, expected stale and not caught up", status)
	}
	if latency := slices.Max(measureLatencies(t, s, 2*time.Second)); latency > 300*time.Millisecond {
		t.Errorf("highest latency during recovery is %s, expected no timeout", latency)
	}
	if status := wiped.core.GetStatus(); status.Phase != PhaseRejoined || status.Stale || s.checker.counts.syncs == 0 {
		t.Errorf("status is %+v after %d syncs, expected a rejoin through block sync", status, s.checker.counts.syncs)
	}
}

func TestStalePartyWaitsForAnotherParty(t *testing.T) {
	t.Parallel()
	disks := map[string]func(*simHost) simDisk{
		"empty disk":                   func(*simHost) simDisk { return simDisk{} },
		"backup before the first vote": func(h *simHost) simDisk { return h.backups[0] },
		"recent backup":                func(h *simHost) simDisk { return h.backups[1] },
	}
	for name, getDisk := range disks {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 30*time.Millisecond)
			stale := s.hosts[4]
			stale.takeBackup()
			s.hosts[5].simulateCrash()
			s.hosts[6].simulateCrash()
			measureLatencies(t, s, time.Second)
			stale.replaceDisk(getDisk(stale))
			stale.startCore()
			expectStall(t, s)

			// The flag is durable, although catching up has replaced the evidence.
			restartHosts(stale)
			expectStall(t, s)
			if status := stale.core.GetStatus(); !status.Stale || !status.CaughtUp {
				t.Errorf("status is %+v, expected stale and caught up", status)
			}
			s.hosts[5].startCore()
			waitForPhase(t, s, PhaseRejoined, stale)
			measureLatencies(t, s, time.Second)
		})
	}
}

func TestForceRecordAllowsOneResumption(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	stale := s.hosts[4]
	s.hosts[5].simulateCrash()
	s.hosts[6].simulateCrash()
	measureLatencies(t, s, time.Second)
	stale.replaceDisk(simDisk{records: [][]byte{startOwnedRecord(recordForce, protocol.Digest{}, stale.id)}})
	stale.startCore()
	measureLatencies(t, s, time.Second)

	// A plain restart needs no second command.
	restartHosts(stale)
	stale.takeBackup()
	measureLatencies(t, s, 2*time.Second)

	// Another rollback does.
	stale.replaceDisk(stale.backups[1])
	stale.startCore()
	expectStall(t, s)
}

func TestLateFirstStartIsNotStale(t *testing.T) {
	t.Parallel()
	s := newSimulation(1)
	for _, h := range s.hosts[:5] {
		h.startCore()
	}
	measureLatencies(t, s, 2*time.Second)
	s.hosts[4].simulateCrash()
	s.hosts[5].startCore()
	measureLatencies(t, s, time.Second)
}

// Five peers lose their disks one after another, and each reports to the victim
// while it is empty. At most two parties are faulty at any time. If these reports
// added up, the victim would rejoin below its lost votes.
func TestReportsFromDifferentTimesDoNotAddUp(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	measureLatencies(t, s, time.Second)
	victim := s.hosts[6]
	var isolated *simHost
	s.intercept = func(from, to *simHost, _ []byte) bool {
		isVictimLink, isIsolatedLink := from == victim || to == victim, from == isolated || to == isolated
		return isVictimLink == isIsolatedLink
	}
	wipeOnceLinksAreEmpty := func(h *simHost) {
		h.simulateCrash()
		s.runFor(100 * time.Millisecond)
		wipeAndRestart(h)
	}
	wipeOnceLinksAreEmpty(victim)
	for _, h := range s.hosts[:5] {
		isolated = h
		wipeOnceLinksAreEmpty(h)
		s.runFor(time.Second)
		isolated = nil
		waitForPhase(t, s, PhaseRejoined, h)
		s.runFor(100 * time.Millisecond)
	}
	if reporterCount, status := victim.core.countReporters(), victim.core.GetStatus(); reporterCount != 5 || status.Term != 0 || status.Phase != PhaseQuerying {
		t.Fatalf("status is %+v after %d reports, expected to be querying in term 0 after 5", status, reporterCount)
	}
	s.intercept = nil
	waitForPhase(t, s, PhaseRejoined, victim)
}

// Two peers lag and two hide their certificates, so all four reports are low.
func TestFourReportsDoNotBoundEarlierVotes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	blocks := f.makeChain(1, 3*protocol.PipelineDepth, nil)
	parent, lost := blocks[len(blocks)-2], blocks[len(blocks)-1]
	f.finalizeBlocks(blocks[:len(blocks)-1]...)
	f.receiveProposal(lost)
	f.expectVote(makeSubject(Notarize, lost), true)
	f.wipeCore(protocol.NewPartySet(1, 2, 3, 4))
	f.finalizeBlocks(blocks[:len(blocks)-1]...)
	other := f.makeBlock(lost.View, parent)
	f.receiveProposal(other)
	f.expectVote(makeSubject(Notarize, other), false)
}

func TestRejoinNeedsTwoPipelinesAboveReports(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.wipeCore(protocol.NewPartySet(1, 2, 3, 4))
	blocks := f.makeChain(1, 2*protocol.PipelineDepth+2, nil)
	f.receiveMessage(1, makeCertificate(makeSubject(Notarize, blocks[0])))
	for f.core.recovery.reportCount < rejoinReportCount {
		f.receiveReports(f.core.recovery.challenge, f.core.others)
		f.advanceClock(10 * time.Millisecond)
	}
	for _, block := range blocks {
		f.expectPhase(PhaseAbstaining)
		f.receiveProposal(block)
		f.finalizeBlocks(block)
	}
	f.expectPhase(PhaseResumed)
	f.receiveAllProbes()
	f.expectPhase(PhaseRejoined)
	if votes := listSent[*Vote](f); len(votes) > 0 {
		t.Errorf("the party voted %s while it abstained", formatSubject(votes[0].Subject))
	}
}

// The party may have been the only one to enter the later term before its wipe.
func TestRejoinInLaterTermNeedsWholePipeline(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.wipeCore(f.core.others)
	for _, block := range f.makeChain(4, protocol.PipelineDepth+1, nil) {
		f.expectPhase(PhaseAbstaining)
		f.finalizeBlocks(block)
	}
	f.expectPhase(PhaseResumed)
	f.receiveAllProbes()
	f.expectPhase(PhaseRejoined)
}

func TestReportsForEarlierStartAreIgnored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	earlierChallenge := f.core.recovery.challenge
	f.startCore()
	for range 100 {
		f.receiveReports(earlierChallenge, f.core.others)
		f.advanceClock(10 * time.Millisecond)
	}
	f.expectPhase(PhaseQuerying)
}

// No block store holds the notarized block, so only the vote logs can supply it.
func TestNotarizedBlockSurvivesTotalPowerLoss(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	s.intercept = func(_, _ *simHost, data []byte) bool {
		vote, ok := mustParse(data).(*Vote)
		return !ok || vote.Kind != Finalize
	}
	envelope := s.submitEnvelope(0)
	s.runFor(200 * time.Millisecond)
	powerLossMS := uint64(s.hosts[0].getClock().UnixMilli())
	s.intercept = nil
	restartHosts(s.hosts...)
	waitForPhase(t, s, PhaseRejoined, s.hosts[0])
	if block := s.hosts[0].chain[s.envelopes[envelope].height-1].Block; block.TimestampMS >= powerLossMS {
		t.Error("the block that was notarized before the power loss is not in the chain")
	}
}

func TestHostFarBehindDoesNotVote(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	slow := s.hosts[3]
	s.limits.blockWindow, slow.core.limits.blockWindow, slow.isStoring = 16, 16, true
	measureLatencies(t, s, 10*time.Second)
	voteCount := len(s.checker.parties[slow.id].votes)
	measureLatencies(t, s, time.Second)
	if backlog := uint64(len(slow.chain) - len(slow.disk.blocks)); backlog != s.limits.blockWindow {
		t.Errorf("%d blocks await storage, expected %d", backlog, s.limits.blockWindow)
	}
	if blockCount := uint64(len(slow.core.chain.blocks)); blockCount > 9*s.limits.blockWindow {
		t.Errorf("%d blocks are in memory, expected at most %d", blockCount, 9*s.limits.blockWindow)
	}
	if len(s.checker.parties[slow.id].votes) != voteCount || slow.core.GetStatus().CaughtUp || s.hosts[0].core.isAvailable(slow.id) {
		t.Errorf("%s has status %+v, expected it to be unavailable and not to vote", slow.id, slow.core.GetStatus())
	}
	slow.isStoring = false
	waitForPhase(t, s, PhaseRejoined, slow)
}

func TestMemoryAndVoteLogStayBounded(t *testing.T) {
	t.Parallel()
	s := newSimulation(1)
	s.limits.compactionBytes, s.limits.blockWindow = 10_000, 16
	s.checker.historyLimit = 4 * protocol.PipelineDepth
	for _, h := range s.hosts {
		h.startCore()
	}
	measureLatencies(t, s, 20*time.Second)
	h := s.hosts[0]
	if len(h.chain) < 500 || len(h.disk.records) > 200 || len(h.core.rounds) > 3 || len(h.core.ownVotes) > 3 || len(h.core.chain.blocks) > 20 {
		t.Errorf("at height %d there are %d records, %d rounds, %d own votes and %d blocks",
			len(h.chain), len(h.disk.records), len(h.core.rounds), len(h.core.ownVotes), len(h.core.chain.blocks))
	}
}

func TestForcedPartyNullifiesWithoutLostNotarization(t *testing.T) {
	t.Parallel()
	for _, hasLostVote := range []bool{false, true} {
		f := newFixture(t)
		block := f.makeChain(1, 1, nil)[0]
		f.wipeCore(protocol.NewPartySet(3, 4, 5, 6))
		report := &Report{Query: Query{Challenge: f.core.recovery.challenge, Sequence: f.core.recovery.sequence}, Certificates: []*Certificate{makeCertificate(makeNullifySubject(nil, 1))}}
		if hasLostVote {
			report.Votes = []*Vote{signTestVote(fixtureParty, makeSubject(Finalize, block))}
		}
		f.receiveMessage(3, report)
		f.records = append(f.records, CreateForceRecord(testCluster.Genesis, fixtureParty))
		f.restartCore()
		f.setTargets(3, 3, 4, 5, 6)
		f.advanceClock(10 * time.Second)
		if !f.core.hasOwnVote(makeNullifySubject(nil, 3)) {
			t.Errorf("hasLostVote %t: no Nullify vote in phase %s, expected one", hasLostVote, f.core.getPhase())
		}
	}
}

// Only the victim and the Byzantine leader see notarizations, so the victim votes
// two pipelines above every honest report. The checker examines its abstention.
func TestLostVotesReachTwoPipelinesAboveReports(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	leaders := getLeaders(s)
	victim := s.hosts[(leaders[1].index+1)%protocol.PartyCount]
	s.adversary = adversary{parties: protocol.NewPartySet(leaders[0].id, leaders[1].id), lieRate: 1}
	reportedView := victim.core.certifiedView
	s.intercept = func(_, to *simHost, data []byte) bool {
		return data[1] == typeProposal || data[1] == typeQuery || data[1] == typeReport || data[1] == typeVote && (to == victim || to == leaders[0])
	}
	for range 3 * protocol.PipelineDepth {
		s.submitEnvelope(0)
		s.runFor(s.limits.blockInterval)
	}
	if expected := reportedView + 2*protocol.PipelineDepth; victim.core.findOwnVote(Notarize, expected) == nil {
		t.Fatalf("the victim has no vote in view %s, expected one", FormatView(expected))
	}
	wipeAndRestart(victim)
	waitForPhase(t, s, PhaseAbstaining, victim)
	s.intercept = nil
	waitForPhase(t, s, PhaseRejoined, victim)
}
