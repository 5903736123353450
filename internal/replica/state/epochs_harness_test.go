package state_test

import (
	"fmt"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// epochSigner is a signer process with one secret.
type epochSigner struct {
	*dkg.Participant
	dkgtest.Cheater
	secrets   *protocoltest.Secrets
	shares    map[[32]byte]*[32]byte
	nextIndex uint64
}

// signerSet holds party i at index i-1.
type signerSet []*epochSigner

func newSignerSet(source *protocoltest.Cluster) (signers signerSet) {
	for _, id := range protocol.AllParties.ListMembers() {
		s := &epochSigner{secrets: source.Secrets(id), Cheater: dkgtest.Cheater{Genesis: identities.Genesis, Party: id, SignerKey: source.Secrets(id).SignerKey}}
		s.restartProcess()
		signers = append(signers, s)
	}
	return signers
}

func (s *epochSigner) restartProcess() {
	s.Participant = dkg.NewParticipant(identities.Genesis, s.Party, s.secrets.SignerKey, s.secrets.EncryptionKey)
	s.shares, s.nextIndex = map[[32]byte]*[32]byte{}, 0
	s.FindSecret = func(publicKey [32]byte, _ bool) *[32]byte { return s.shares[publicKey] }
}

// collectMessages feeds the signer the rest of the log, and returns what it owes.
func (s *epochSigner) collectMessages(n *node) [][]byte {
	current, _ := n.GetMemberships()
	indexes := n.ListCeremonyIndexes(s.nextIndex, n.store.GetSize())
	for i, record := range assert.RequireValue(n.store.ReadRecords(indexes)) {
		s.SetEpoch(current.GetEpochOfEntry(indexes[i]))
		for _, share := range assert.RequireValue(s.Observe(record.Entry, record.Attachment)) {
			s.shares[share.PublicKey] = &share.Secret
		}
	}
	s.nextIndex = n.store.GetSize()
	return assert.RequireValue(s.GetPendingMessages())
}

// proposeRefresh applies a proposal with new signer secrets, and returns their signers.
func (n *node) proposeRefresh() signerSet {
	current, _ := n.GetMemberships()
	source, parties := protocoltest.NewCluster(fmt.Sprint("refresh ", n.store.GetSize())), current.Parties
	for i, party := range source.Genesis.Parties {
		parties[i].SignerKey, parties[i].EncryptionKey = party.SignerKey, party.EncryptionKey
	}
	n.applyOperations(governance.ChangeMembers(current, &parties))
	return newSignerSet(source)
}

func (n *node) applyMessage(body []byte) { n.applyEnvelopes(n.wrapBody(protocol.KindCeremony, body)) }

// runSigners lets signers act, with no timeout elapsing, until the log stops growing.
// It then lets the switch delay elapse.
func (n *node) runSigners(signers signerSet) {
	for size := uint64(0); size != n.store.GetSize(); {
		size = n.store.GetSize()
		for _, s := range signers {
			for _, body := range s.collectMessages(n) {
				n.applyMessage(body)
			}
		}
	}
	n.timestampMS += 1000
	n.applyEnvelopes()
}

func (n *node) getEpoch() uint32 {
	current, _ := n.GetMemberships()
	return current.Epoch
}

// listDecisions returns the ceremony entries of a type that is not a message.
func (n *node) listDecisions(entryType dkg.EntryType) (entries []*dkg.Entry) {
	current, _ := n.GetMemberships()
	for _, index := range n.ListCeremonyIndexes(0, n.store.GetSize()) {
		if data := assert.RequireValue(n.store.ReadEntry(index)); data[0] == byte(entryType) {
			entries = append(entries, assert.RequireValue(dkg.ParseEntry(current.GetEpochOfEntry(index), data)))
		}
	}
	return entries
}

// lowerThreshold turns the signer's dealing into a consistent one of constant polynomials.
func (s *epochSigner) lowerThreshold(n *node, m *dkg.Message) []byte {
	_, pending := n.GetMemberships()
	ceremony, payload := n.listDecisions(dkg.TypeStart)[m.CeremonyID-1].Ceremony, append([]byte{}, m.Payload...)
	dealing, identity := assert.RequireValue(ceremony.SplitDealing(payload)), curve.Affine{32: 1}
	var shares []byte
	for keyIndex := range ceremony.GetKeyCount() {
		shares = append(shares, s.shares[[32]byte(ceremony.Resharing.PublicKeys[32*keyIndex:])][:]...)
		for degree := 1; degree < ceremony.GetThreshold(); degree++ {
			copy(dealing.Contributions[keyIndex*len(dealing.Contributions)/ceremony.GetKeyCount()+degree*curve.AffineSize:], identity[:])
		}
	}
	for _, recipient := range protocol.AllParties.ListMembers() {
		copy(dealing.Ciphertexts[recipient-1], assert.RequireValue(ceremony.EncryptShares(pending, s.Party, recipient, shares)))
	}
	return s.SignAsOwn(m.Header, payload)
}

// canReconstruct reports whether the signers' shares interpolate to the secret of publicKey.
func (signers signerSet) canReconstruct(publicKey [32]byte) bool {
	var members []protocol.PartyID
	for _, s := range signers {
		members = append(members, s.Party)
	}
	secret := edwards25519.NewScalar()
	for _, s := range signers {
		share := assert.RequireValue(edwards25519.NewScalar().SetCanonicalBytes(s.shares[publicKey][:]))
		secret.MultiplyAdd(frost.ComputeLagrangeCoefficient(members, s.Party), share, secret)
	}
	return [32]byte(new(edwards25519.Point).ScalarBaseMult(secret).Bytes()) == publicKey
}

func (n *node) listGroupKeys() []frost.GroupKey {
	logKey, _ := n.GetLogKey()
	keys := []frost.GroupKey{*logKey}
	for _, key := range n.ListKeys(0, n.CountKeys()) {
		keys = append(keys, *key.GroupKey)
	}
	return keys
}

// checkShares restarts the signers, and checks their shares against the state's commitments.
func (n *node) checkShares(signers signerSet) {
	keys := n.listGroupKeys()
	for _, s := range signers {
		s.restartProcess()
		s.collectMessages(n)
		var shares []frost.KeyShare
		for _, key := range keys {
			if share := s.shares[key.PublicKey]; share != nil {
				shares = append(shares, frost.KeyShare{PublicKey: key.PublicKey, Secret: *share})
			}
		}
		if err := frost.VerifyKeyShares(s.Party, keys, shares); err != nil {
			n.t.Fatalf("%s in epoch %d: %v", s.Party, n.getEpoch(), err)
		}
	}
}

// auditEpochs returns the first error of the ceremony auditor.
func (n *node) auditEpochs(isOmitted func(index uint64) bool) (err error) {
	current, _ := n.GetMemberships()
	auditor := dkg.NewAuditor(identities.Genesis)
	for index := uint64(0); index < n.store.GetSize() && err == nil; index++ {
		if entry := assert.RequireValue(n.store.ReadEntry(index)); entry[0] == receipt.TypeEpoch {
			err = auditor.SwitchEpoch(current.GetEpochOfEntry(index + 1))
		} else if dkg.IsCeremonyEntry(entry[0]) && !isOmitted(index) {
			err = auditor.Observe(entry)
		}
	}
	return err
}
