package state_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

var mixedScheduleCount = flag.Uint64("mixed-schedules", 0, "seeds of TestProposalsBesideCeremoniesNeverStopApply")

// ceremonySimulation interleaves proposals with the ceremonies that they start, abort and replace.
type ceremonySimulation struct {
	*node
	random *rand.Rand
	// signers has those of every membership that was proposed, by the signer key of its first party.
	signers map[string]signerSet
	sent    [][]byte
}

// drawKeyName returns one of few names, so that keys and prefixes often collide. Half have nearly the largest size.
func (s *ceremonySimulation) drawKeyName() string {
	name := strings.Repeat("k", 1+s.random.IntN(2)*(protocol.MaxNameSize-5))
	for range s.random.IntN(4) {
		name += fmt.Sprint(s.random.IntN(3))
	}
	return name
}

func (s *ceremonySimulation) drawOperation() governance.Operation {
	current, _ := s.GetMemberships()
	parties := current.Parties
	switch s.random.IntN(8) {
	case 0, 1:
		return governance.CreateKeys([]string{s.drawKeyName(), s.drawKeyName()})
	case 2, 3:
		return governance.CreateNamespace(s.drawKeyName(), 10)
	case 4:
		return governance.FreezeKeys([]string{s.drawKeyName()})
	case 5:
		return governance.CancelChange(current)
	case 6:
		parties[0].Address = fmt.Sprintf("moved-%d.example:7000", s.random.Uint32())
	default:
		source := protocoltest.NewCluster(fmt.Sprint("refresh ", s.random.Uint64()))
		for i, party := range source.Genesis.Parties {
			parties[i].SignerKey, parties[i].EncryptionKey = party.SignerKey, party.EncryptionKey
		}
		s.signers[string(parties[0].SignerKey)] = newSignerSet(source)
	}
	return governance.ChangeMembers(current, &parties)
}

// listSigners returns the signers of the current and of the pending membership.
func (s *ceremonySimulation) listSigners() signerSet {
	current, pending := s.GetMemberships()
	signers := s.signers[string(current.Parties[0].SignerKey)]
	if pending == nil || pending.HasSameKeys(current) {
		return signers
	}
	return slices.Concat(signers, s.signers[string(pending.Parties[0].SignerKey)])
}

// drawEnvelopes returns a proposal, an earlier message, or what one signer owes. The last party corrupts some of its messages.
func (s *ceremonySimulation) drawEnvelopes() (envelopes [][]byte) {
	switch action := s.random.IntN(100); {
	case action < 10:
		operations := []governance.Operation{s.drawOperation(), s.drawOperation()}
		return [][]byte{s.wrapProposal(s.createProposal(operations[:1+s.random.IntN(2)]...), protocol.Quorum)}
	case action < 20 && len(s.sent) > 0:
		return [][]byte{s.wrapBody(protocol.KindCeremony, s.sent[s.random.IntN(len(s.sent))])}
	}
	current, pending := s.GetMemberships()
	signers := s.listSigners()
	signer := signers[s.random.IntN(len(signers))]
	for _, body := range signer.collectMessages(s.node) {
		if signer.Party == protocol.PartyCount && s.random.IntN(4) == 0 {
			if message := assert.RequireValue(dkg.ParseMessage(cmp.Or(pending, current), body)); message.Type != dkg.TypeDealing && len(message.Payload) > 0 {
				body = signer.CorruptPayload(message)
			}
		}
		s.sent, envelopes = append(s.sent, body), append(envelopes, s.wrapBody(protocol.KindCeremony, body))
	}
	return envelopes
}

func (s *ceremonySimulation) applyRandomBlock() {
	var envelopes [][]byte
	for range s.random.IntN(4) {
		envelopes = append(envelopes, s.drawEnvelopes()...)
	}
	s.applyEnvelopes(envelopes...)
	switch action := s.random.IntN(100); {
	case action < 5:
		s.restoreFromSnapshot()
	case action < 8:
		s.timestampMS += s.random.Uint64N(40_000)
	case action < 20:
		s.timestampMS += s.random.Uint64N(1000)
	}
}

func (s *ceremonySimulation) finishCeremonies() {
	for deadlineMS := s.timestampMS + 10_000_000; ; s.timestampMS += 10_000 {
		s.applyEnvelopes()
		if _, pending := s.GetMemberships(); pending == nil && len(s.ListCeremonies()) == 0 {
			return
		}
		if s.timestampMS > deadlineMS {
			s.t.Fatalf("the ceremonies do not end: %+v", s.ListCeremonies())
		}
		s.runSigners(s.listSigners())
	}
}

// Apply panics if the registry and the governance state disagree about a key or a membership, which would stop all parties.
func TestProposalsBesideCeremoniesNeverStopApply(t *testing.T) {
	for seed := range cmp.Or(*mixedScheduleCount, suite.SelectCount(2, 8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &ceremonySimulation{node: newNode(t), random: rand.New(rand.NewPCG(seed, 0))}
			s.signers = map[string]signerSet{string(identities.Genesis.Parties[0].SignerKey): newSignerSet(identities)}
			s.applyEnvelopes()
			for range 200 {
				s.applyRandomBlock()
			}
			s.finishCeremonies()
			audited := s.auditLog()
			if actual, expected := s.CountKeys(), audited.CountIndependentKeys(); actual != expected {
				t.Errorf("%d keys are active, expected the %d that were created", actual, expected)
			}
			for _, namespace := range audited.ListNamespaces() {
				if _, hasRoot := s.FindRoot([]byte(namespace.Prefix)); !hasRoot {
					t.Errorf("namespace %s has no root", namespace.GetName())
				}
			}
			s.checkShares(s.listSigners())
			if !replayWithLateSnapshots(t, s.history).MarshalSnapshot().Equal(s.MarshalSnapshot()) {
				t.Error("a replay of all blocks yields another state")
			}
			t.Logf("%d keys, %d namespaces, %d epochs, %d aborted ceremonies", s.CountKeys(), len(audited.ListNamespaces()), s.getEpoch(), len(s.listDecisions(dkg.TypeAbort)))
		})
	}
}
