package state_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/storecheck"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var merchants = []string{"m-*"}

// newNamespaceNode is newReadyNode with the namespace m-, which "backend" is granted.
func newNamespaceNode(t testing.TB, maxKeys uint64) *node {
	n := newReadyNode(t)
	n.applyOperations(governance.CreateNamespace("m-", maxKeys), governance.GrantKeys("backend", merchants))
	n.runCeremonies(protocol.AllParties)
	return n
}

func (n *node) signCreation(keyIDs ...string) []byte {
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindKeys, "backend")
	for _, keyID := range keyIDs {
		builder.AddRequest("", keyID, nil)
	}
	return builder.Sign(identities.Genesis.ClusterID(), n.getTime().Add(protocol.DefaultEnvelopeLifetime), backendKey)
}

func (n *node) createKeys(keyIDs ...string) *state.Outcome {
	return n.applyEnvelopes(n.signCreation(keyIDs...))[0]
}

// checkDerivation compares the activation at index with the key that the logged root derives.
func (n *node) checkDerivation(index uint64, keyID string) {
	n.t.Helper()
	rootEntry := assert.RequireValue(receipt.ParseRootEntry(assert.RequireValue(n.store.ReadEntry(n.ListNamespaces()[0].RootIndex))))
	expected := assert.RequireValue(derive.NewRoot(identities.Genesis.ClusterID(), rootEntry.PublicKey)).ComputeKey([]byte(keyID))
	entry := assert.RequireValue(receipt.ParseActivationEntry(assert.RequireValue(n.store.ReadEntry(index))))
	derivation := assert.RequireValue(entry.ParseDerivation())
	if string(entry.KeyID) != keyID || entry.PublicKey != expected.PublicKey || string(derivation.Prefix) != "m-" || string(derivation.SubmitterID) != "backend" {
		n.t.Fatalf("entry %d is %+v, expected key %s with public key %x", index, entry, keyID, expected.PublicKey)
	}
}

func TestCreationIsIdempotentAndBounded(t *testing.T) {
	n := newNamespaceNode(t, 3)
	n.applyOperations(governance.CreateNamespace("other-", 9))
	n.runCeremonies(protocol.AllParties)
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(request{"1", "m-1", "m"}), base, "unknown_key")
	checkOutcome(t, n.createKeys("m-1", "m-2", "m-1", "a", "x", "m", "other-1"), base, "0 1 0 forbidden forbidden forbidden forbidden")
	checkOutcome(t, n.createKeys("m-", "m-4", "m-2", "m-"), base, "2 limit_exceeded 1 2")
	n.checkDerivation(base+1, "m-2")
	checkOutcome(t, n.submitRequests(request{"1", "m-1", "m"}, request{"2", "m-1", "m"}, request{"3", "m-4", "m"}), base, "3 4 unknown_key")
	for index, expected := range map[uint64]uint64{base + 3: base, base + 4: base + 3} {
		entry := assert.RequireValue(receipt.ParseRequestEntry(assert.RequireValue(n.store.ReadEntry(index))))
		if key, _ := n.FindKey([]byte("m-1")); entry.PreviousIndex != expected || entry.PublicKey != key.GroupKey.PublicKey {
			t.Errorf("entry %d is %+v, expected previous index %d and public key %x", index, entry, expected, key.GroupKey.PublicKey)
		}
	}
	if independent, derived := n.ListKeys(0, 9), n.ListDerivedKeys("m-", 1, 9); len(independent) != 3 || len(derived) != 2 || derived[0].ID != "m-2" {
		t.Errorf("the lists of keys are %v and %v", independent, derived)
	}
	n.auditLog()
}

func TestCreationThatIsPreparedBeforeItsRoot(t *testing.T) {
	n := newReadyNode(t)
	n.applyOperations(governance.CreateNamespace("m-", 9), governance.GrantKeys("backend", merchants))
	early := n.prepareEnvelope(n.signCreation("m-1"))
	outcome := n.createKeys("m-1")
	checkOutcome(t, outcome, 0, "unknown_key")
	if cause := outcome.Refusals[0].Cause; cause != wire.Refusal_CAUSE_ROOT_PENDING {
		t.Fatalf("the refusal has cause %v, expected a pending root", cause)
	}
	n.restoreFromSnapshot()
	n.runCeremonies(protocol.AllParties)
	// The second envelope is prepared while the key is absent too.
	base, repeated := n.store.GetSize(), n.prepareEnvelope(n.signCreation("m-2", "m-1"))
	outcomes := n.applyPrepared(early, repeated)
	checkOutcome(t, outcomes[0], base, "0")
	checkOutcome(t, outcomes[1], base, "1 0")
	n.checkDerivation(base, "m-1")
}

func TestRestrictionsOfANamespaceAndOfItsKeys(t *testing.T) {
	n := newNamespaceNode(t, 9)
	base := n.store.GetSize()
	n.createKeys("m-1", "m-2", "m-3")
	n.applyOperations(governance.FreezeKeys([]string{"m-*", "m-1"}), governance.WithdrawKeys("backend", []string{"m-2"}))
	checkOutcome(t, n.createKeys("m-1", "m-2", "m-4"), base, "0 forbidden forbidden")
	checkOutcome(t, n.submitRequests(request{"1", "m-3", "m"}), base, "forbidden")
	n.applyOperations(governance.UnfreezeKeys(merchants))
	base = n.store.GetSize()
	checkOutcome(t, n.submitRequests(request{"1", "m-1", "m"}, request{"2", "m-2", "m"}, request{"3", "m-3", "m"}), base, "forbidden forbidden 0")
	n.applyOperations(governance.WithdrawKeys("backend", merchants), governance.GrantKeys("backend", []string{"m-2"}))
	base = n.store.GetSize()
	checkOutcome(t, n.submitRequests(request{"2", "m-2", "m"}, request{"4", "m-3", "m"}), base, "0 forbidden")
	checkOutcome(t, n.createKeys("m-4"), base, "forbidden")
	n.auditLog()
}

func TestProposalWithAMistypedDerivedKeyIsRejected(t *testing.T) {
	n := newNamespaceNode(t, 9)
	n.createKeys("m-1")
	for _, operations := range [][]governance.Operation{
		{governance.FreezeKeys([]string{"m-1", "m-7"})},
		{governance.CreateNamespace("n-", 9), governance.FreezeKeys([]string{"n-1"})},
	} {
		size := n.store.GetSize()
		checkOutcome(t, n.applyEnvelopes(n.wrapProposal(n.createProposal(operations...), protocol.Quorum))[0], 0, "rejected")
		if key, _ := n.FindKey([]byte("m-1")); key.Frozen || n.store.GetSize() != size {
			t.Fatalf("the rejected proposal %v had an effect", operations)
		}
	}
}

func TestOwnLimitKeepsTheSpendingUnderTheDefault(t *testing.T) {
	n := newNamespaceNode(t, 9)
	n.createKeys("m-1", "m-2")
	n.applyOperations(governance.SetLimits("", merchants, newEuroLimit(governance.Unlimited, 1000)))
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(newPayout("1", "m-1", "8.00 EUR"), newPayout("2", "m-1", "2.01 EUR"), newPayout("2", "m-2", "10.00 EUR"), request{"3", "m-1", "m"}),
		base, "0 limit_exceeded 1 limit_exceeded")
	n.applyOperations(governance.SetLimits("", []string{"m-1"}, newEuroLimit(governance.Unlimited, 900)))
	n.restoreFromSnapshot()
	base = n.store.GetSize()
	checkOutcome(t, n.submitRequests(newPayout("3", "m-1", "1.01 EUR"), newPayout("3", "m-1", "1.00 EUR")), base, "limit_exceeded 0")
	n.applyOperations(governance.RemoveLimits("", []string{"m-1"}))
	base = n.store.GetSize()
	checkOutcome(t, n.submitRequests(newPayout("4", "m-1", "1.01 EUR"), newPayout("4", "m-1", "1.00 EUR")), base, "limit_exceeded 0")
	assert.RequireValue(storecheck.CheckLimits(t.Context(), n.store))
}

func TestNamespaceDecidesNothingBeforeVersion5(t *testing.T) {
	n := newNode(t)
	n.blockVersion = protocol.BlockVersion4
	n.applyOperations(backendAdded)
	creation := n.createProposal(governance.CreateNamespace("m-", 9))
	freeze := n.createProposal(governance.FreezeKeys(merchants))
	size := n.store.GetSize()
	for _, proposal := range []*governance.Proposal{creation, freeze} {
		checkOutcome(t, n.applyEnvelopes(n.wrapProposal(proposal, protocol.Quorum))[0], 0, "invalid_request")
	}
	if n.store.GetSize() != size {
		t.Fatal("a namespace was logged under the rules of version 4")
	}
	n.blockVersion = protocol.BlockVersion5
	n.applyEnvelopes()
	for _, proposal := range []*governance.Proposal{creation, freeze} {
		if outcome := n.applyEnvelopes(n.wrapProposal(proposal, protocol.Quorum))[0]; len(outcome.Refusals) > 0 {
			t.Fatalf("the proposal is refused after the activation: %v", outcome.Refusals)
		}
	}
}

func TestRefreshResharesTheRootAndNoDerivedKey(t *testing.T) {
	n, old := newNamespaceNode(t, 9), newSignerSet(identities)
	n.createKeys("m-1", "m-2")
	before, firstIndex := *n.ListNamespaces()[0].Root, n.store.GetSize()
	next := n.proposeRefresh()
	n.restoreFromSnapshot()
	n.runSigners(slices.Concat(old, next))
	assert.RequireNoError(t, n.auditEpochs(func(uint64) bool { return false }))
	n.restoreFromSnapshot()
	root := n.ListNamespaces()[0].Root
	if n.getEpoch() != 1 || root.PublicKey != before.PublicKey || bytes.Equal(root.Commitments, before.Commitments) {
		t.Fatalf("epoch %d has the root %x, expected epoch 1 and new commitments of %x", n.getEpoch(), root.PublicKey, before.PublicKey)
	}
	// A new signer reads only the entries of its refresh.
	signer := next[0]
	signer.restartProcess()
	var shares []dkg.Share
	for _, record := range assert.RequireValue(n.store.ReadRecords(n.ListCeremonyIndexes(firstIndex, n.store.GetSize()))) {
		shares = append(shares, assert.RequireValue(signer.Observe(record.Entry, record.Attachment))...)
	}
	if len(shares) != 5 {
		t.Fatalf("the signer has %d shares, expected those of the log key, of 3 keys and of the root", len(shares))
	}
	roots := slices.DeleteFunc(shares, func(share dkg.Share) bool { return share.RootPrefix == "" })
	if len(roots) != 1 || roots[0].RootPrefix != "m-" {
		t.Fatalf("the signer has %d roots, expected that of m-", len(roots))
	}
	assert.RequireNoError(t, frost.VerifyKeyShares(signer.Party, []frost.GroupKey{*root}, []frost.KeyShare{roots[0].KeyShare}))
	n.applyEnvelopes() // The epoch's first block logs its start entry.
	base := n.store.GetSize()
	checkOutcome(t, n.createKeys("m-3"), base, "0")
	n.checkDerivation(base, "m-3")
}

func TestDerivedKeysDependOnBlocksAlone(t *testing.T) {
	detailCounts := map[string]int{}
	for seed := range uint64(3) {
		w := &workload{node: newReadyNode(t), random: rand.New(rand.NewPCG(seed, 45))}
		drawKeyID := func() string { return fmt.Sprint(w.drawName("m-", "m-", "n-"), w.random.IntN(12)) }
		drawOperation := func() governance.Operation {
			names := []string{w.drawName("m-*", "n-*", drawKeyID(), drawKeyID())}
			operations := []governance.Operation{
				governance.FreezeKeys(names), governance.UnfreezeKeys(names), governance.UnfreezeKeys(names), governance.RemoveLimits("", names),
				governance.WithdrawKeys("backend", names), governance.GrantKeys("backend", names), governance.GrantKeys("backend", names),
				governance.SetLimits("", names, newEuroLimit(200, w.random.Uint64N(600))),
			}
			return operations[w.random.IntN(len(operations))]
		}
		for blockNumber := range 90 {
			switch blockNumber {
			case 3, 30:
				creation := governance.CreateNamespace(map[int]string{3: "n-", 30: "m-"}[blockNumber], 8)
				w.applyOperations(creation, governance.GrantKeys("backend", creation.KeyPatterns))
			case 8, 35:
				w.runCeremonies(protocol.AllParties)
			}
			payouts := make([]request, 4)
			for i := range payouts {
				payouts[i] = newPayout(fmt.Sprint(blockNumber, "-", i), drawKeyID(), "1.00 EUR")
			}
			w.applyEnvelopes(w.signCreation(drawKeyID(), drawKeyID()), w.signRequests("backend", backendKey, payouts...),
				w.wrapProposal(w.createProposal(drawOperation()), 4+w.random.IntN(4)))
		}
		w.auditLog()
		compareReplays(t, w.history, w.random, detailCounts)
	}
	for _, detail := range []string{
		governance.ErrFrozen.Error(), governance.ErrNotGranted.Error(), governance.ErrOutsideNamespaces.Error(),
		governance.ErrNamespaceFrozen.Error(), governance.ErrRootPending.Error(), governance.ErrNamespaceFull.Error() + " of 8",
	} {
		if detailCounts[detail] == 0 {
			t.Errorf("workload never caused the refusal %q", detail)
		}
	}
}
