package state_test

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/test/assert"
)

func TestUnauthenticatedBodyIsNotAdmittedAndHasNoEffect(t *testing.T) {
	n := newReadyNode(t)
	size := n.store.GetSize()
	addition := n.createProposal(governance.AddSubmitter("new", protocoltest.GetPublicKey(protocoltest.DeriveKey("new"))))
	for name, envelope := range map[string][]byte{
		"four approvals to add a submitter": n.wrapProposal(addition, 4),
		"two approvals to freeze":           n.wrapProposal(n.createProposal(governance.FreezeKeys([]string{"a"})), 2),
		"malformed proposal":                n.wrapBody(protocol.KindGovernance, []byte("malformed")),
		"malformed ceremony message":        n.wrapBody(protocol.KindCeremony, []byte("malformed")),
	} {
		if n.Admit(n.prepareEnvelope(envelope)) == nil {
			t.Errorf("%s: envelope was admitted", name)
		}
		n.applyEnvelopes(envelope)
		if n.store.GetSize() != size {
			t.Fatalf("%s: envelope was logged", name)
		}
	}
	// A copy with too few approvals must not decide the proposal.
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(addition, 5))[0], size, "1")
}

func TestLoggedCeremonyMessageIsNotAdmittedAgain(t *testing.T) {
	n := newReadyNode(t)
	for _, block := range n.history[1:] {
		if n.Admit(n.prepareEnvelope(n.wrapBody(protocol.KindCeremony, block.envelopes[0][protocol.EnvelopeHeaderSize:]))) == nil {
			t.Fatal("replayed ceremony message was admitted")
		}
	}
}

func TestResubmittedProposalSucceedsWithoutEffect(t *testing.T) {
	n := newReadyNode(t)
	base := n.store.GetSize()
	freeze := n.createProposal(governance.FreezeKeys([]string{"a"}))
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(freeze, 3))[0], base, "1")
	n.applyOperations(governance.UnfreezeKeys([]string{"a"}))
	size := n.store.GetSize()
	for _, delay := range []time.Duration{0, 2 * time.Hour} {
		n.timestampMS += uint64(delay.Milliseconds())
		n.restoreFromSnapshot()
		replay := n.wrapProposal(freeze, 4)
		checkOutcome(t, n.FindOutcome(n.prepareEnvelope(replay)), base, "1")
		if n.Admit(n.prepareEnvelope(replay)) == nil {
			t.Fatal("replay was admitted")
		}
		checkOutcome(t, n.applyEnvelopes(replay)[0], base, "1")
		if key, _ := n.FindKey([]byte("a")); key.Frozen || n.store.GetSize() != size {
			t.Fatal("replay had an effect")
		}
	}
}

func TestDecisionOutlastsTheKeyOfAnApprover(t *testing.T) {
	n := newReadyNode(t)
	base := n.store.GetSize()
	applied, undecided := n.createProposal(governance.FreezeKeys([]string{"a"})), n.createProposal(governance.FreezeKeys([]string{"b"}))
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(applied, 3))[0], base, "1")
	// After a rotation, an approval of the old key is as invalid as one of a mismatched key.
	wrapWithRetiredKey := func(proposal *governance.Proposal) []byte {
		approvals := []governance.Approval{
			proposal.Approve(1, identities.Secrets(1).OperatorKey), proposal.Approve(2, identities.Secrets(2).OperatorKey),
			proposal.Approve(3, protocoltest.DeriveKey("retired")),
		}
		return n.wrapBody(protocol.KindGovernance, governance.MarshalBody(proposal, approvals))
	}
	checkOutcome(t, n.applyEnvelopes(wrapWithRetiredKey(applied))[0], base, "1")
	checkOutcome(t, n.FindOutcome(n.prepareEnvelope(wrapWithRetiredKey(applied))), base, "1")
	checkOutcome(t, n.applyEnvelopes(wrapWithRetiredKey(undecided))[0], 0, "invalid_request")
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(undecided, 3))[0], base, "3")
}

func TestRejectionIsPermanent(t *testing.T) {
	n := newReadyNode(t)
	grant := n.createProposal(governance.GrantKeys("backend", []string{"c", "d"}))
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(grant, 5))[0], 0, "rejected")
	n.applyOperations(governance.CreateKeys([]string{"d"}))
	n.restoreFromSnapshot()
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(grant, 5))[0], 0, "rejected")
	if n.IsGranted("backend", []byte("c")) {
		t.Fatal("rejected proposal granted a key")
	}
}

func TestExpiredProposalIsRejected(t *testing.T) {
	n := newReadyNode(t)
	freeze := n.createProposal(governance.FreezeKeys([]string{"a"}))
	n.timestampMS = freeze.ExpiryMS
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(freeze, 3))[0], 0, "rejected")
}

func TestSnapshotMustMatchClusterAndLog(t *testing.T) {
	n := newReadyNode(t)
	snapshot := n.MarshalSnapshot()
	if _, err := state.New(protocoltest.NewCluster("example.com/other").Genesis, n.store, snapshot); err == nil {
		t.Error("snapshot of another cluster was accepted")
	}
	for size := range len(snapshot.Root) {
		if _, err := state.New(identities.Genesis, n.store, &paged.Snapshot{Root: snapshot.Root[:size], Pages: snapshot.Pages}); err == nil {
			t.Fatalf("root truncated to %d of %d bytes was accepted", size, len(snapshot.Root))
		}
	}
	for position, page := range snapshot.Pages {
		for size := range len(page.Data) {
			if _, err := state.New(identities.Genesis, n.store, replacePage(snapshot, position, page.Data[:size])); err == nil {
				t.Fatalf("page %d truncated to %d of %d bytes was accepted", position, size, len(page.Data))
			}
		}
	}
	n.submitRequests(request{"1", "a", "m"})
	if _, err := state.New(identities.Genesis, n.store, snapshot); err == nil {
		t.Error("snapshot that is older than the log was accepted")
	}
}

func replacePage(snapshot *paged.Snapshot, position int, data []byte) *paged.Snapshot {
	pages := slices.Clone(snapshot.Pages)
	pages[position] = &paged.Page{Data: data[:min(len(data), paged.MaxPageSize)]}
	return &paged.Snapshot{Root: snapshot.Root, Pages: pages}
}

// The input is a root without pages, or replaces the root or one page of a valid snapshot.
func FuzzRestoreSnapshot(f *testing.F) {
	n := newNode(f)
	n.blockVersion = protocol.BlockVersion4
	n.applyOperations(governance.CreateKeys([]string{"a"}), backendAdded, governance.GrantKeys("backend", []string{"a"}))
	n.runCeremonies(protocol.AllParties)
	f.Add(n.MarshalSnapshot().Root, -2)
	n.blockVersion = 0
	n.submitRequests(request{"1", "a", "m"})
	valid := n.MarshalSnapshot()
	f.Add(valid.Root, -1)
	for position, page := range valid.Pages {
		f.Add(page.Data, position)
	}
	f.Fuzz(func(t *testing.T, data []byte, position int) {
		snapshot := &paged.Snapshot{Root: data}
		if position == -1 {
			snapshot.Pages = valid.Pages
		} else if position >= 0 {
			snapshot = replacePage(valid, position%len(valid.Pages), data)
		}
		machine, err := state.New(identities.Genesis, n.store, snapshot)
		if err != nil {
			return
		}
		if keys := machine.ListKeys(0, machine.CountKeys()); len(keys) != machine.CountKeys() {
			t.Fatalf("machine lists %d of %d keys", len(keys), machine.CountKeys())
		}
	})
}

// Logged proposals are public, and anybody can submit them again.
func TestReplayedProposalIsNotExpanded(t *testing.T) {
	n := newReadyNode(t)
	keyRange := []string{"merchant-{0..9999}"}
	rejected := n.createProposal(governance.FreezeKeys(keyRange))
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(rejected, 3))[0], 0, "rejected")
	n.timestampMS += uint64(time.Minute.Milliseconds())
	expired := assert.RequireValue(governance.NewProposalAt(identities.Genesis, n.getTime().Add(-time.Hour), n.getTime().Add(-time.Minute), governance.FreezeKeys(keyRange)))
	n.applyEnvelopes()
	for name, proposal := range map[string]*governance.Proposal{"decided": rejected, "expired": expired} {
		envelope := assert.RequireValue(protocol.ParseEnvelope(n.wrapProposal(proposal, 3)))
		if count := testing.AllocsPerRun(3, func() { checkOutcome(t, n.FindOutcome(n.Prepare(envelope)), 0, "rejected") }); count > 1000 {
			t.Errorf("a replay of the %s proposal makes %.0f allocations, expected far fewer than its 10000 keys", name, count)
		}
	}
}
