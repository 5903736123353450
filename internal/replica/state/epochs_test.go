package state_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

var refreshScheduleCount = flag.Uint64("refresh-schedules", 0, "number of simulated schedules, each with two refreshes, or 0 for that of the suite")

func TestSharesOfDifferentEpochsDoNotCombine(t *testing.T) {
	n, old := newReadyNode(t), newSignerSet(identities)
	keys, proposalIndex := n.listGroupKeys(), n.store.GetSize()
	next := n.proposeRefresh()
	n.runSigners(slices.Concat(old, next[:6]))
	if n.getEpoch() != 0 {
		t.Fatal("the epoch changed with six acknowledgements")
	}
	n.checkShares(old)
	n.runSigners(slices.Concat(old, next))
	n.checkShares(next)
	for _, key := range keys {
		threshold := key.GetThreshold()
		if !next[:threshold].canReconstruct(key.PublicKey) || next[:threshold-1].canReconstruct(key.PublicKey) || slices.Concat(old[:3], next[3:6]).canReconstruct(key.PublicKey) {
			t.Errorf("key %x does not need exactly %d shares of one epoch", key.PublicKey, threshold)
		}
	}
	if n.auditEpochs(func(index uint64) bool { return index >= proposalIndex }) == nil {
		t.Error("the auditor accepts new keys without a resharing")
	}
}

// The alert for a stalled ceremony reads this count, and a refresh activates no key before its switch.
func TestCeremoniesOfRefreshCountAsCompleted(t *testing.T) {
	n, old := newReadyNode(t), newSignerSet(identities)
	next, previousCount := n.proposeRefresh(), n.CountCompletedCeremonies()
	n.runSigners(slices.Concat(old, next[:6]))
	n.timestampMS += 60_000
	n.applyEnvelopes()
	if count := n.CountCompletedCeremonies() - previousCount; count != 0 || len(n.listDecisions(dkg.TypeAbort)) == 0 {
		t.Errorf("%d ceremonies have completed without the seventh signer, expected only a restart", count)
	}
	n.runSigners(slices.Concat(old, next))
	if count := n.CountCompletedCeremonies() - previousCount; count != 2 {
		t.Errorf("%d ceremonies have completed, expected those of the log key and of the payout keys", count)
	}
}

func TestCheatingDealersAreNamed(t *testing.T) {
	n, old := newReadyNode(t), newSignerSet(identities)
	next := n.proposeRefresh()
	_, pending := n.GetMemberships()
	old[1].FindSecret = func([32]byte, bool) *[32]byte { return &[32]byte{7} }
	for range 2 { // the log key, then the payout keys
		for _, body := range old[4].collectMessages(n) {
			n.applyMessage(old[4].lowerThreshold(n, assert.RequireValue(dkg.ParseMessage(pending, body))))
		}
		n.runSigners(slices.Concat(old[:4], old[5:], next))
	}
	n.checkShares(next)
	var named []protocol.PartyID
	for _, entry := range n.listDecisions(dkg.TypeExclusion) {
		named = append(named, entry.Exclusion.Dealer)
	}
	slices.Sort(named)
	if !slices.Equal(named, []protocol.PartyID{2, 2, 5, 5}) {
		t.Errorf("exclusions name %v, expected party-2 and party-5 in both ceremonies", named)
	}
}

func TestRetiredOperatorKeyApprovesNothing(t *testing.T) {
	n, source := newReadyNode(t), protocoltest.NewCluster("successors")
	parties := source.Genesis.Parties
	if outcome := n.applyEnvelopes(n.wrapProposal(n.createProposal(governance.ChangeMembers(identities.Genesis, &parties)), protocol.Quorum))[0]; len(outcome.Refusals) == 0 {
		t.Fatal("seven replica keys changed in one epoch")
	}
	for i, party := range identities.Genesis.Parties {
		parties[i].ReplicaKey, parties[i].CosignerKey = party.ReplicaKey, party.CosignerKey
	}
	n.applyOperations(governance.ChangeMembers(identities.Genesis, &parties))
	preparedEarly := n.prepareEnvelope(n.wrapProposal(n.createProposal(governance.FreezeKeys([]string{"a"})), protocol.Quorum))
	n.runSigners(slices.Concat(newSignerSet(identities), newSignerSet(source)))
	if n.Admit(preparedEarly) == nil || len(n.applyPrepared(preparedEarly)[0].Refusals) == 0 {
		t.Error("approvals of epoch 0 count in epoch 1")
	}
}

// actAsFaulty sends a corrupted copy of each owed message, or a false complaint.
func (s *epochSigner) actAsFaulty(n *node, random *rand.Rand, dealings []dkg.Header) {
	_, pending := n.GetMemberships()
	if len(dealings) > 0 && random.IntN(2) == 0 {
		n.applyMessage(s.AccuseDealer(dealings[random.IntN(len(dealings))]))
		return
	}
	for _, body := range s.collectMessages(n) {
		switch m := assert.RequireValue(dkg.ParseMessage(pending, body)); {
		case m.Type == dkg.TypeDealing && random.IntN(4) == 0:
			body = s.lowerThreshold(n, m)
		case m.Type == dkg.TypeDealing:
			s.Genesis = pending
			defect, victims := dkgtest.Defect(random.IntN(dkgtest.DefectCount)), protocol.PartySet(random.Uint32()&random.Uint32())&protocol.AllParties
			body = assert.RequireValue(s.CorruptDealing(n.listDecisions(dkg.TypeStart)[m.CeremonyID-1].Ceremony, m, defect, victims))
		case random.IntN(2) == 0:
			body = s.CorruptPayload(m)
		}
		n.applyMessage(body)
	}
}

// simulateRefresh returns the signers of the next epoch. Two old signers lie and then
// fall silent. Two new ones lie until the faults end.
func (n *node) simulateRefresh(random *rand.Rand, old signerSet) signerSet {
	epoch, next, order := n.getEpoch(), n.proposeRefresh(), random.Perm(protocol.PartyCount)
	faultyDealers, faultyRecipients := order[:2], random.Perm(protocol.PartyCount)[:2]
	var sent [][]byte
	var dealings []dkg.Header
	for stepCount := random.IntN(150); stepCount > 0 && n.getEpoch() == epoch; stepCount-- {
		index := random.IntN(protocol.PartyCount)
		s, isFaulty := old[index], slices.Contains(faultyDealers, index)
		if random.IntN(2) == 0 {
			s, isFaulty = next[index], slices.Contains(faultyRecipients, index)
		}
		switch action := random.IntN(100); {
		case action < 2:
			next = n.proposeRefresh()
		case action < 10:
			s.restartProcess()
		case action < 18:
			n.restoreFromSnapshot()
		case action < 24:
			n.timestampMS += random.Uint64N(12_000)
		case action < 32 && len(sent) > 0:
			n.applyMessage(sent[random.IntN(len(sent))])
		case isFaulty:
			s.actAsFaulty(n, random, dealings)
		default:
			_, pending := n.GetMemberships()
			for _, body := range s.collectMessages(n) {
				if m := assert.RequireValue(dkg.ParseMessage(pending, body)); m.Type == dkg.TypeDealing {
					dealings = append(dealings, m.Header)
				} else if m.Type == dkg.TypeComplaint && !slices.Contains(faultyDealers, int(m.Subject-1)) || m.Type == dkg.TypeAnswer && !slices.Contains(faultyRecipients, int(m.Subject-1)) {
					n.t.Fatalf("%s sends a %s with the honest subject %s", m.Sender, m.Type, m.Subject)
				}
				sent = append(sent, body)
				if random.IntN(5) > 0 {
					n.applyMessage(body)
				}
			}
		}
	}
	running := slices.Clone(next)
	for _, index := range order[2:] {
		running = append(running, old[index])
	}
	for deadlineMS := n.timestampMS + 1_000_000; n.getEpoch() == epoch; n.timestampMS += 5_000 {
		n.applyEnvelopes()
		if n.timestampMS > deadlineMS {
			n.t.Fatalf("the refresh does not end: %+v", n.ListCeremonies())
		}
		n.runSigners(running)
	}
	return next
}

func TestRefreshSimulation(t *testing.T) {
	for seed := range cmp.Or(*refreshScheduleCount, suite.SelectCount(3, 12)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n, signers, random := newReadyNode(t), newSignerSet(identities), rand.New(rand.NewPCG(seed, 0))
			keys := n.listGroupKeys()
			for range 2 {
				signers = n.simulateRefresh(random, signers)
				n.checkShares(signers)
			}
			for _, key := range keys {
				if !signers[:key.GetThreshold()].canReconstruct(key.PublicKey) {
					t.Errorf("key %x is lost", key.PublicKey)
				}
			}
			n.auditLog()
			if err := n.auditEpochs(func(uint64) bool { return false }); err != nil {
				t.Error(err)
			}
			if !replayWithLateSnapshots(t, n.history).MarshalSnapshot().Equal(n.MarshalSnapshot()) {
				t.Error("a replay of all blocks yields another state")
			}
		})
	}
}
