package state_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var activateNewest = governance.ActivateRules(protocol.MaxBlockVersion, 0)

// applyActivationBlock applies the first block of the newest version.
func (n *node) applyActivationBlock(envelopes ...[]byte) []*state.Outcome {
	n.blockVersion = protocol.MaxBlockVersion
	return n.applyEnvelopes(envelopes...)
}

func (n *node) requireEntryTypes(firstIndex uint64, expected ...byte) {
	n.t.Helper()
	var actual []byte
	for index := firstIndex; index < n.store.GetSize(); index++ {
		actual = append(actual, assert.RequireValue(n.store.ReadEntry(index))[0])
	}
	if !bytes.Equal(actual, expected) {
		n.t.Fatalf("the entries from index %d have the types %v, expected %v", firstIndex, actual, expected)
	}
}

// requireForgedBlock requires that the machine refuses a block of the newest version with envelope.
func (n *node) requireForgedBlock(envelope []byte) {
	n.t.Helper()
	n.blockVersion = protocol.MaxBlockVersion
	prepared := []*state.Prepared{n.prepareEnvelope(envelope)}
	if _, err := n.Apply(n.storeBlock(prepared), prepared); !errors.Is(err, protocol.ErrForgedHistory) || n.GetRulesVersion() != protocol.BlockVersion4 {
		n.t.Errorf("the block has error %v and starts version %d, expected a forged history and version 4", err, n.GetRulesVersion())
	}
}

func TestActivationPrecedesEveryEnvelopeOfItsBlock(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	first, second, size := n.createProposal(activateNewest), n.createProposal(activateNewest), n.store.GetSize()
	outcomes := n.applyActivationBlock(n.signRequests("backend", backendKey, request{"id", "a", "message"}),
		n.wrapProposal(second, protocol.Quorum-1), n.wrapProposal(first, protocol.Quorum), n.wrapProposal(second, protocol.Quorum))
	n.requireEntryTypes(size, receipt.TypeRules, receipt.TypeProposal, receipt.TypeApprovals, receipt.TypeRequest)
	if index := outcomes[2].Indexes[0]; index != size+2 || outcomes[3].Refusals[0].Detail != governance.ErrRulesActive.Error() {
		t.Fatalf("the activations have the outcomes %v and %v, expected index %d and ErrRulesActive", outcomes[2], outcomes[3], size+2)
	}
	n.restoreFromSnapshot()
	if indexes := n.ListProposalIndexes(n.store.GetSize()); !slices.Equal(indexes[len(indexes)-2:], []uint64{size, size + 2}) {
		t.Errorf("the proposal indexes are %v, expected them to end with %d and %d", indexes, size, size+2)
	}
	again := n.prepareEnvelope(n.wrapProposal(first, protocol.Quorum))
	if outcome := n.FindOutcome(again); outcome == nil || outcome.Indexes[0] != size+2 || n.Admit(again) == nil {
		t.Errorf("the same activation has outcome %v or is admitted, expected index %d", outcome, size+2)
	}
	if version := n.auditLog().GetRulesVersion(); version != protocol.MaxBlockVersion {
		t.Errorf("an auditor finds version %d, expected %d", version, protocol.MaxBlockVersion)
	}
}

// A program without the new rules cannot parse an activation, and only records its envelope as applied.
func TestActivationDecidesNothingInABlockOfEarlierRules(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	proposal, size, before := n.createProposal(activateNewest), n.store.GetSize(), n.MarshalSnapshot()
	prepared := n.prepareEnvelope(n.wrapProposal(proposal, protocol.Quorum))
	assert.RequireNoError(t, n.Admit(prepared))
	refusal := n.applyPrepared(prepared)[0].Refusals[0]
	if refusal.Code != wire.Refusal_CODE_INVALID_REQUEST || refusal.Cause != wire.Refusal_CAUSE_RULES_NOT_ACTIVE || n.store.GetSize() != size {
		t.Fatalf("the refusal is %v after %d new entries, expected RULES_NOT_ACTIVE and none", refusal, n.store.GetSize()-size)
	}
	after := n.MarshalSnapshot()

	n.Machine = assert.RequireValue(state.New(identities.Genesis, n.store, before))
	unparsable := *prepared.Envelope
	unparsable.Body = []byte{0}
	n.applyPrepared(n.Prepare(&unparsable))
	if !n.MarshalSnapshot().Equal(after) {
		t.Fatal("the snapshot differs from that after a proposal which cannot be parsed")
	}

	n.timestampMS++
	if outcome := n.applyActivationBlock(n.wrapProposal(proposal, protocol.Quorum))[0]; outcome.Indexes[0] != size+2 {
		t.Errorf("in a new envelope the proposal has outcome %v, expected index %d", outcome, size+2)
	}
}

func TestBlockThatRaisesItsVersionWithoutActivationIsForged(t *testing.T) {
	for name, createEnvelope := range map[string]func(*node) []byte{
		"four approvals":  func(n *node) []byte { return n.wrapProposal(n.createProposal(activateNewest), protocol.Quorum-1) },
		"other operation": func(n *node) []byte { return n.wrapProposal(n.createProposal(backendAdded), protocol.Quorum) },
		"expired envelope": func(n *node) []byte {
			envelope := n.wrapProposal(n.createProposal(activateNewest), protocol.Quorum)
			n.timestampMS += uint64(time.Hour.Milliseconds())
			return envelope
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.blockVersion = protocol.BlockVersion4
			n.applyEnvelopes()
			n.requireForgedBlock(createEnvelope(n))
		})
	}
}

func TestActivationThatCannotTakeEffectIsNotAdmitted(t *testing.T) {
	n := newNode(t)
	n.blockVersion = protocol.BlockVersion4
	n.applyEnvelopes()
	expiring := assert.RequireValue(governance.NewProposalAt(identities.Genesis, n.getTime(), n.getTime().Add(time.Second), activateNewest))
	assert.CheckErrorText(t, n.Admit(n.prepareEnvelope(n.wrapProposal(expiring, protocol.Quorum))), "before its envelope")

	// To the next version, this program is what 9c60989 is to version 5.
	future := n.wrapProposal(n.createProposal(governance.ActivateRules(protocol.MaxBlockVersion+1, 0)), protocol.Quorum)
	n.applyActivationBlock()
	size := n.store.GetSize()
	assert.CheckErrorText(t, n.Admit(n.prepareEnvelope(future)), "upgrade it")
	if outcome := n.applyEnvelopes(future)[0]; outcome.Refusals[0].Cause != wire.Refusal_CAUSE_RULES_NOT_ACTIVE || n.FindOutcome(n.prepareEnvelope(future)) != nil {
		t.Errorf("the activation of an unknown version has outcome %v, or is decided", outcome)
	}
	n.requireEntryTypes(size)
}

func TestActivationDuringARefreshAndInTheFirstBlockOfAnEpoch(t *testing.T) {
	n := newReadyNodeOfVersion(t, protocol.BlockVersion4)
	next := n.proposeRefresh()
	n.applyActivationBlock()
	n.runSigners(slices.Concat(newSignerSet(identities), next))
	n.checkShares(next)
	n.auditLog()

	n = newReadyNodeOfVersion(t, protocol.BlockVersion4)
	parties := identities.Genesis.Parties
	parties[0].Address = "moved.example:1"
	n.applyOperations(governance.ChangeMembers(identities.Genesis, &parties))
	size := n.store.GetSize()
	n.applyActivationBlock()
	n.requireEntryTypes(size, receipt.TypeEpochStart, receipt.TypeRules, receipt.TypeProposal, receipt.TypeApprovals)
	n.auditLog()
}

func TestRetiredOperatorKeysActivateNothing(t *testing.T) {
	n, source := newReadyNodeOfVersion(t, protocol.BlockVersion4), protocoltest.NewCluster("successors")
	parties := source.Genesis.Parties
	for i, party := range identities.Genesis.Parties {
		parties[i].ReplicaKey, parties[i].CosignerKey = party.ReplicaKey, party.CosignerKey
	}
	n.applyOperations(governance.ChangeMembers(identities.Genesis, &parties))
	n.runSigners(slices.Concat(newSignerSet(identities), newSignerSet(source)))
	n.requireForgedBlock(n.wrapProposal(n.createProposal(activateNewest), protocol.Quorum))
}

func TestGenesisStartsItsRulesWithoutAnActivation(t *testing.T) {
	genesis := *identities.Genesis
	genesis.FirstRules = protocol.BlockVersion6
	if genesis.ClusterID() == identities.Genesis.ClusterID() || !genesis.NewSuccessor(&genesis.Parties).HasSameKeys(&genesis) {
		t.Error("the first rules must change the cluster ID, and no comparison of keys")
	}
	n := newNode(t)
	n.Machine = assert.RequireValue(state.New(&genesis, n.store, nil))
	assert.RequireValue(n.Apply(n.storeBlock(nil), nil))
	n.Machine = assert.RequireValue(state.New(&genesis, n.store, n.MarshalSnapshot()))
	audited := n.auditLog()
	if n.GetRulesVersion() != protocol.BlockVersion6 || audited.GetRulesVersion() != protocol.BlockVersion6 || audited.GetMembership().ClusterID() != genesis.ClusterID() {
		t.Errorf("the machine has version %d, and the auditor version %d and cluster %s", n.GetRulesVersion(), audited.GetRulesVersion(), audited.GetMembership().ClusterID())
	}
	served := governance.FullState{Permissions: n.GetPermissions().Compress()}
	if actual := assert.RequireValue(served.BuildState()).GetMembership().ClusterID(); actual != genesis.ClusterID() {
		t.Errorf("the served state is of cluster %s, expected %s", actual, genesis.ClusterID())
	}

	var checker governance.Checker
	assert.RequireNoError(t, checker.CheckEntry(genesis.MarshalStartEntry(startTimeMS)))
	assert.RequireNoError(t, checker.CheckEntry(governance.MarshalRulesEntry(startTimeMS, protocol.BlockVersion4)))
	assert.CheckErrorText(t, checker.CheckEntry(assert.RequireValue(n.store.ReadEntry(2))), "precedes the rules of block version 6")
}
