package consensus

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

// proposalRewriter returns what to gets in place of a faulty leader's proposal, or nil.
type proposalRewriter func(to *simHost, proposal *Proposal) *Proposal

// leaderAttack is what two leaders in a row do besides casting no vote.
type leaderAttack struct {
	name string
	// writesEmptyBlocks is true if the voters' disks are busy with empty blocks when a term ends.
	writesEmptyBlocks bool
	inject            func(s *simulation, faulty []*simHost) proposalRewriter
}

var leaderAttacks = []leaderAttack{
	{"proposes as usual", false, omitVictims(0)},
	{"proposes to three", false, omitVictims(2)},
	{"sends two parties another block", false, sendVariants(2, true)},
	{"fills the pipeline and censors", true, fillPipeline(true)},
	{"proposes nothing", false, omitVictims(protocol.Quorum)},
	{"proposes to four", false, omitVictims(1)},
	{"sends one party another block", false, sendVariants(1, true)},
	{"sends two parties an unsigned block", false, sendVariants(2, false)},
	{"stops after 100 ms", false, stopProposing(100 * time.Millisecond)},
	{"stops after 300 ms", false, stopProposing(300 * time.Millisecond)},
	{"fills the pipeline", true, fillPipeline(false)},
	{"censors", true, censorEnvelopes},
}

// presendAttacks send empty blocks before the envelopes that they omit are ready.
var presendAttacks = []leaderAttack{
	{"presends a chain with nine gaps", true, presendChainWithGaps(9)},
	{"presends a chain with two gaps", true, presendChainWithGaps(2)},
	{"presends 256 blocks", true, presendFullChain},
}

func keepProposal(_ *simHost, proposal *Proposal) *Proposal { return proposal }

// isVictim reports whether h is one of the victimCount parties that lead after the faulty ones.
func isVictim(faulty []*simHost, h *simHost, victimCount int) bool {
	return (h.index-faulty[1].index+protocol.PartyCount-1)%protocol.PartyCount < victimCount
}

func omitVictims(victimCount int) func(*simulation, []*simHost) proposalRewriter {
	return func(_ *simulation, faulty []*simHost) proposalRewriter {
		return func(to *simHost, proposal *Proposal) *Proposal {
			if isVictim(faulty, to, victimCount) {
				return nil
			}
			return proposal
		}
	}
}

func sendVariants(victimCount int, isAttested bool) func(*simulation, []*simHost) proposalRewriter {
	return func(s *simulation, faulty []*simHost) proposalRewriter {
		variants := make(map[protocol.Digest]protocol.Digest)
		return func(to *simHost, proposal *Proposal) *Proposal {
			if !isVictim(faulty, to, victimCount) {
				return proposal
			}
			block := *proposal.Block
			block.TimestampMS++
			if parent, ok := variants[block.Parent]; ok {
				block.Parent = parent
			}
			variants[proposal.Block.ComputeDigest()] = s.checker.observeBlock(&block)
			if !isAttested || !proposal.IsAttested {
				return &Proposal{Block: &block}
			}
			return &Proposal{Signature: attestWithChecksum(GetLeader(block.View), makeSubject(Notarize, &block)), IsAttested: true, Block: &block}
		}
	}
}

// stopProposing lets each leader propose for the first duration of its term.
func stopProposing(duration time.Duration) func(*simulation, []*simHost) proposalRewriter {
	return func(s *simulation, _ []*simHost) proposalRewriter {
		return func(_ *simHost, proposal *Proposal) *Proposal {
			if leader := s.hosts[GetLeader(proposal.Block.View)-1].core; leader.now > leader.term.enteredAt+duration {
				return nil
			}
			return proposal
		}
	}
}

func censorEnvelopes(_ *simulation, faulty []*simHost) proposalRewriter {
	faulty[0].censors, faulty[1].censors = true, true
	return keepProposal
}

func fillPipeline(censors bool) func(*simulation, []*simHost) proposalRewriter {
	return func(_ *simulation, faulty []*simHost) proposalRewriter {
		for _, h := range faulty {
			h.censors = censors
			proposeWithoutInterval(h)
			proposeEmptyBlocks(h)
		}
		return keepProposal
	}
}

// proposeEmptyBlocks makes h propose as a leader that has resumed does.
func proposeEmptyBlocks(h *simHost) {
	h.core.recovery.confirmed = false
	h.scheduleAction(time.Millisecond, func() { proposeEmptyBlocks(h) })
}

// startAttributableCluster returns a simulation whose blocks have the newest version.
func startAttributableCluster(t *testing.T, roundTrip time.Duration, seed uint64) *simulation {
	t.Helper()
	s := startSeededCluster(t, roundTrip, seed)
	requireActivationBlock(t, s, s.submitActivation(protocol.AllParties, 0), s.hosts)
	return s
}

// attackSetting is the cluster that a leaderAttack meets.
type attackSetting struct {
	seed          uint64
	slowDiskCount int
	fsyncDelay    time.Duration
	// claimsSlowDisk makes the faulty parties state the highest sync delay. Otherwise they state none.
	claimsSlowDisk bool
}

// startAttack makes the leader and its successor faulty. They ask for a later term only while an honest party leads.
func startAttack(s *simulation, attack leaderAttack, claimsSlowDisk bool) {
	faulty := getLeaders(s)
	faulty[0].withholdsSignatures, faulty[1].withholdsSignatures = true, true
	rewrite := attack.inject(s, faulty)
	s.intercept = func(from, to *simHost, data []byte) bool {
		if !slices.Contains(faulty, from) {
			return true
		}
		switch message := mustParse(data).(type) {
		case *Probe:
			message.TargetTerm, message.EchoesUS[from.id-1] = 0, 0
			if claimsSlowDisk {
				message.EchoesUS[from.id-1] = math.MaxUint64
			}
			if !slices.Contains(faulty, getLeaders(s)[0]) {
				message.TargetTerm = GetTerm(s.checker.highestView) + 1
			}
			s.deliverLate(from, to, message.Marshal(), 0)
		case *Proposal:
			if message.IsSigned() || GetLeader(message.Block.View) != from.id || slices.Contains(faulty, to) {
				return false
			}
			if proposal := rewrite(to, message); proposal != nil {
				s.deliverLate(from, to, proposal.Marshal(), 0)
			}
		}
		return false
	}
}

// measureAttack returns the p99 of any 10 s that contain the onset of attack, which is the tenth-highest latency.
func measureAttack(t *testing.T, attack leaderAttack, setting attackSetting) (p99 time.Duration, termChangeCount uint64) {
	t.Helper()
	s := startAttributableCluster(t, 30*time.Millisecond, setting.seed)
	slowDisks(s.hosts[protocol.PartyCount-setting.slowDiskCount:], setting.fsyncDelay)
	// The load continues, so that the attack meets envelopes in every stage.
	firstIndex := len(s.envelopes)
	for end := s.now + time.Second + s.drawDuration(setting.fsyncDelay); s.now < end; s.runFor(10 * time.Millisecond) {
		s.submitPayouts(time.Millisecond)
	}
	earlier, term := s.envelopes[firstIndex:], s.checker.counts.terms
	startAttack(s, attack, setting.claimsSlowDisk)
	latencies := measureLatencies(t, s, 3*time.Second)
	for _, envelope := range earlier {
		latencies = append(latencies, (envelope.signedAt - envelope.submittedAt).Round(time.Millisecond))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)-10], s.checker.counts.terms - term
}

func listAttacks() []leaderAttack {
	return slices.Concat(leaderAttacks[:suite.SelectCount(4, uint64(len(leaderAttacks)))], presendAttacks)
}

// One or two slow disks are in no party's sync delay but their own, since the faulty parties state fast ones.
func TestLeaderAttacksBesideSlowDisksKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	for _, slowDiskCount := range []int{2, 3, 1}[:suite.SelectCount(2, 3)] {
		for _, attack := range listAttacks() {
			t.Run(fmt.Sprint(slowDiskCount, "/", attack.name), func(t *testing.T) {
				t.Parallel()
				setting := attackSetting{seed: 1, slowDiskCount: slowDiskCount, fsyncDelay: 200 * time.Millisecond}
				if attack.writesEmptyBlocks {
					setting.fsyncDelay = 150 * time.Millisecond
				}
				if p99, count := measureAttack(t, attack, setting); p99 >= promisedLatency || count > protocol.MaxFaulty {
					t.Errorf("p99 is %s after %d term changes, expected under %s and no honest leader replaced", p99, count, promisedLatency)
				}
			})
		}
	}
}

func TestCensorsBesideSlowDisksKeepPromisedLatency(t *testing.T) {
	t.Parallel()
	suite.ExpectFailure(t, suite.KnownBug{Name: "selective-proposals-beside-slow-disks"}, func() error {
		for seed := uint64(1); seed <= 8; seed++ {
			setting := attackSetting{seed: seed, slowDiskCount: protocol.Quorum, fsyncDelay: 200 * time.Millisecond}
			if p99, _ := measureAttack(t, leaderAttack{inject: censorEnvelopes}, setting); p99 >= promisedLatency {
				return fmt.Errorf("p99 is %s with %+v, the promise is under %s", p99, setting, promisedLatency)
			}
		}
		return nil
	})
}

func TestFalseClaimsOfSlowDisksGainFaultyLeadersLittle(t *testing.T) {
	t.Parallel()
	const limit = 320 * time.Millisecond
	for _, attack := range listAttacks() {
		t.Run(attack.name, func(t *testing.T) {
			t.Parallel()
			if p99, _ := measureAttack(t, attack, attackSetting{seed: 1, claimsSlowDisk: true}); p99 > limit {
				t.Errorf("p99 is %s, expected at most %s", p99, limit)
			}
		})
	}
}

// attackAsSecondLeader lets the first leader make the quorum late by omitting two voters, and
// then stop. Only its successor carries out attack, and sets hasAttacked.
func attackAsSecondLeader(attack leaderAttack, hasAttacked *bool) leaderAttack {
	return leaderAttack{inject: func(s *simulation, faulty []*simHost) proposalRewriter {
		rewriteFirst, rewriteSecond, stopAt := omitVictims(2)(s, faulty), attack.inject(s, faulty), s.now+500*time.Millisecond
		faulty[0].censors = false
		// A silent successor would be skipped.
		sendKeepalives(faulty[0])
		sendKeepalives(faulty[1])
		return func(to *simHost, proposal *Proposal) *Proposal {
			switch {
			case GetLeader(proposal.Block.View) == faulty[1].id:
				*hasAttacked = true
				return rewriteSecond(to, proposal)
			case s.now < stopAt:
				return rewriteFirst(to, proposal)
			}
			return nil
		}
	}}
}

func TestFalseClaimsOfSlowDisksGainSecondLeaderLittle(t *testing.T) {
	t.Parallel()
	const limit = 320 * time.Millisecond
	for _, attack := range append(slices.Clip(leaderAttacks[:suite.SelectCount(4, uint64(len(leaderAttacks)))]), leaderAttack{"presends 256 blocks", true, presendFullChain}) {
		t.Run(attack.name, func(t *testing.T) {
			t.Parallel()
			var hasAttacked bool
			p99, _ := measureAttack(t, attackAsSecondLeader(attack, &hasAttacked), attackSetting{seed: 1, claimsSlowDisk: true})
			if p99 > limit || !hasAttacked {
				t.Errorf("p99 is %s and hasAttacked is %t, expected at most %s and true", p99, hasAttacked, limit)
			}
		})
	}
}

func TestFalseClaimsOfSlowDisksRaiseTimeoutWithinBound(t *testing.T) {
	t.Parallel()
	s := startAttributableCluster(t, 30*time.Millisecond, 1)
	startAttack(s, leaderAttack{inject: omitVictims(0)}, true)
	for _, raise := range []func(*simulation){func(*simulation) {}, raiseMargins} {
		raise(s)
		measureLatencies(t, s, 300*time.Millisecond)
		if timeout := getHighestLeaderTimeout(s.hosts); timeout > 850*time.Millisecond {
			t.Errorf("the leader timeout is %s, expected 750 ms more than three delays of 15 ms and a margin of %s", timeout, timeoutMargin)
		}
	}
}

// Only the party with the slow disk relays, and the leader keeps the block rate that it has with blocks of version 4.
func TestOneSlowDiskOfSevenDelaysNoPayout(t *testing.T) {
	t.Parallel()
	measureP99 := func(s *simulation) time.Duration {
		slow := getLaterHost(getLeaders(s)[0], 3)
		slow.extraDiskDelay = 200 * time.Millisecond
		measureLatencies(t, s, time.Second)
		s.intercept = func(from, _ *simHost, data []byte) bool {
			if proposal, ok := mustParse(data).(*Proposal); ok && from != slow && from.id != GetLeader(proposal.Block.View) {
				t.Fatalf("%s relays the proposal of view %s, expected only %s to relay", from.id, FormatView(proposal.Block.View), slow.id)
			}
			return true
		}
		return getP99(measureLatencies(t, s, 2*time.Second))
	}
	for _, roundTrip := range listRoundTrips() {
		limit := measureP99(startCluster(t, roundTrip)) + productionLimits.blockInterval
		if p99 := measureP99(startAttributableCluster(t, roundTrip, 1)); p99 > limit {
			t.Errorf("p99 is %s at a round trip of %s, expected at most %s", p99, roundTrip, limit)
		}
	}
}
