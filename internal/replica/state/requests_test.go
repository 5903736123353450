package state_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// checkOutcome compares each position, as its index relative to base or its
// refusal code, with the space-separated expected values.
func checkOutcome(t *testing.T, outcome *state.Outcome, base uint64, expected string) {
	t.Helper()
	var actual []string
	refusals := outcome.Refusals
	for position, index := range outcome.Indexes {
		if index != state.Refused {
			actual = append(actual, fmt.Sprint(int64(index-base)))
			continue
		}
		if len(refusals) == 0 || int(refusals[0].Position) != position {
			t.Fatalf("position %d has no refusal in %v", position, outcome.Refusals)
		}
		code := strings.ToLower(strings.TrimPrefix(wire.Refusal_Code_name[int32(refusals[0].Code)], "CODE_"))
		if code == "limit_exceeded" && refusals[0].Cause == wire.Refusal_CAUSE_APPROVAL_REQUIRED {
			code = "approval_required"
		}
		actual = append(actual, code)
		refusals = refusals[1:]
	}
	if !outcome.Applied || len(refusals) > 0 || strings.Join(actual, " ") != expected {
		t.Fatalf("outcome is %v (applied %t, refusals %v), expected %s", actual, outcome.Applied, outcome.Refusals, expected)
	}
}

func TestFirstBlockLogsGenesisOnce(t *testing.T) {
	n := newNode(t)
	n.applyEnvelopes()
	size := n.store.GetSize()
	n.applyEnvelopes()
	expected := identities.Genesis.MarshalStartEntry(startTimeMS + 1)
	if entry := assert.RequireValue(n.store.ReadEntry(0)); !bytes.Equal(entry, expected) || n.store.GetSize() != size {
		t.Fatalf("entry 0 is %x and an empty block changed the size from %d to %d", entry, size, n.store.GetSize())
	}
}

func TestEntriesFormOneChainForEachKey(t *testing.T) {
	n := newReadyNode(t)
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(request{"1", "a", "m1"}, request{"2", "b", "m2"}, request{"3", "a", "m3"}), base, "0 1 2")
	checkOutcome(t, n.submitRequests(request{"4", "a", "m4"}), base, "3")
	key, _ := n.FindKey([]byte("a"))
	index := key.HeadIndex
	for _, id := range []string{"4", "3", "1"} {
		record := assert.RequireValue(n.store.ReadRecords([]uint64{index}))[0]
		entry := assert.RequireValue(receipt.ParseRequestEntry(record.Entry))
		if err := entry.CheckRequest(id, "a", record.Attachment[:protocol.SaltSize], []byte("m"+id)); err != nil {
			t.Fatal(err)
		}
		if entry.PublicKey != key.GroupKey.PublicKey || string(entry.SubmitterID) != "backend" {
			t.Fatalf("entry %d is %+v", index, entry)
		}
		index = entry.PreviousIndex
	}
	activation := assert.RequireValue(receipt.ParseActivationEntry(assert.RequireValue(n.store.ReadEntry(index))))
	if index != key.ActivationIndex || string(activation.KeyID) != "a" || activation.PublicKey != key.GroupKey.PublicKey {
		t.Fatalf("chain ends at entry %d (%+v), expected the activation at %d", index, activation, key.ActivationIndex)
	}
	n.auditLog()
}

func TestRequestIDYieldsOneEntry(t *testing.T) {
	n := newReadyNode(t)
	base := n.store.GetSize()
	requests := []request{{"1", "a", "m"}, {"1", "a", "m"}, {"1", "a", "other"}, {"1", "b", "m"}}
	const expected = "0 0 request_id_conflict request_id_conflict"
	sameBlock := n.applyEnvelopes(n.signRequests("backend", backendKey, requests...), n.signRequests("backend", backendKey, requests...))
	for _, outcome := range append(sameBlock, n.submitRequests(requests...)) {
		checkOutcome(t, outcome, base, expected)
	}
	if size := n.store.GetSize(); size != base+1 {
		t.Fatalf("log has %d entries, expected %d", size, base+1)
	}
}

func TestRefusedRequestDoesNotReserveItsID(t *testing.T) {
	n := newReadyNode(t)
	base := n.store.GetSize()
	checkOutcome(t, n.submitRequests(request{"1", "x", "m"}, request{"1", "c", "m"}, request{"1", "a", "m"}, request{"1", "a", "m"}), base, "unknown_key forbidden 0 0")
}

func TestChecksHaveFixedOrder(t *testing.T) {
	n := newReadyNode(t)
	base := n.store.GetSize()
	n.submitRequests(request{"1", "a", "m"})
	n.applyOperations(governance.FreezeKeys([]string{"a"}), governance.CreateKeys([]string{"pending"}), governance.GrantKeys("backend", []string{"pending"}))
	checkOutcome(t, n.submitRequests(
		request{"1", "x", "m"}, request{"1", "pending", "m"}, request{"1", "c", "m"},
		request{"1", "a", "m"}, request{"1", "a", "other"}, request{"2", "a", "m"},
	), base, "unknown_key unknown_key forbidden 0 request_id_conflict forbidden")
	if !n.IsGranted("backend", []byte("a")) || n.IsGranted("backend", []byte("c")) || n.IsGranted("nobody", []byte("a")) {
		t.Fatal("IsGranted must hold for the frozen key a only")
	}
}

func TestRefusedEnvelopeIsNeverAppliedAgain(t *testing.T) {
	n := newReadyNode(t)
	lateKey := protocoltest.DeriveKey("late")
	ungranted := n.signRequests("backend", backendKey, request{"1", "c", "m"})
	unauthenticated := n.signRequests("late", lateKey, request{"2", "c", "m"})
	for _, outcome := range n.applyEnvelopes(ungranted, unauthenticated) {
		checkOutcome(t, outcome, 0, "forbidden")
	}
	n.applyOperations(governance.GrantKeys("backend", []string{"c"}), governance.AddSubmitter("late", protocoltest.GetPublicKey(lateKey)), governance.GrantKeys("late", []string{"c"}))
	n.restoreFromSnapshot()
	size := n.store.GetSize()
	if outcomes := n.applyEnvelopes(ungranted, unauthenticated); outcomes[0].Applied || outcomes[1].Applied || n.store.GetSize() != size {
		t.Fatalf("second application has outcomes %v", outcomes)
	}
}

func TestEnvelopeAppliesOnlyInsideItsWindow(t *testing.T) {
	n := newReadyNode(t)
	base, now := n.store.GetSize(), n.timestampMS
	n.timestampMS += 60_000
	prepared := n.prepareEnvelope(n.signRequests("backend", backendKey, request{"1", "a", "m"}))
	expired := n.prepareEnvelope(n.signRequests("backend", backendKey, request{"2", "a", "m"}))
	envelope := prepared.Envelope

	n.timestampMS = now
	if n.applyPrepared(prepared)[0].Applied || n.WasApplied(envelope.Digest) {
		t.Fatal("envelope was applied before its window")
	}
	n.timestampMS = envelope.NotAfterMS
	outcomes := n.applyPrepared(prepared, prepared)
	checkOutcome(t, outcomes[0], base, "0")
	if outcomes[1].Applied || n.applyPrepared(prepared)[0].Applied || !n.WasApplied(envelope.Digest) {
		t.Fatal("envelope was applied twice at not_after")
	}
	n.timestampMS++
	if n.applyPrepared(expired)[0].Applied || n.Admit(expired) == nil || n.WasApplied(envelope.Digest) {
		t.Fatal("envelope was applied, admitted or remembered after not_after")
	}
}

func TestOnlySubmitterSignatureLogsRequest(t *testing.T) {
	n := newReadyNode(t)
	altered := n.signRequests("backend", backendKey, request{"1", "a", "m"})
	altered[len(altered)-65]++
	otherCluster := protocol.NewEnvelopeBuilder("backend")
	otherCluster.AddRequest("1", "a", []byte("m"))
	for name, envelope := range map[string][]byte{
		"altered message":   altered,
		"replica's key":     n.signRequests("backend", identities.Secrets(1).ReplicaKey, request{"1", "a", "m"}),
		"unknown submitter": n.signRequests("nobody", backendKey, request{"1", "a", "m"}),
		"other cluster":     otherCluster.Sign(protocol.Digest{1}, n.getTime().Add(protocol.DefaultEnvelopeLifetime), backendKey),
	} {
		if n.Admit(n.prepareEnvelope(envelope)) == nil {
			t.Errorf("%s: envelope was admitted", name)
		}
		checkOutcome(t, n.applyEnvelopes(envelope)[0], 0, "forbidden")
	}
}

func TestPrepareAllChecksEachSignature(t *testing.T) {
	n := newReadyNode(t)
	var envelopes []*protocol.Envelope
	const envelopeCount = 40
	for i := range envelopeCount {
		submitterID, key := "backend", backendKey
		switch i % 5 {
		case 1:
			key = identities.Secrets(1).ReplicaKey
		case 3:
			submitterID = "nobody"
		}
		envelopes = append(envelopes, assert.RequireValue(protocol.ParseEnvelope(n.signRequests(submitterID, key, request{fmt.Sprint(i), "a", "m"}))))
	}
	nextIndex := n.store.GetSize()
	for i, outcome := range n.applyPrepared(n.PrepareAll(envelopes)...) {
		if i%5 == 1 || i%5 == 3 {
			checkOutcome(t, outcome, nextIndex, "forbidden")
			continue
		}
		checkOutcome(t, outcome, nextIndex, "0")
		nextIndex++
	}
}

func TestRotationAndRevocationOverrideEarlierPreparation(t *testing.T) {
	n := newReadyNode(t)
	newKey := protocoltest.DeriveKey("new")
	withOldKey := n.prepareEnvelope(n.signRequests("backend", backendKey, request{"1", "a", "m"}))
	withNewKey := n.prepareEnvelope(n.signRequests("backend", newKey, request{"2", "a", "m"}))
	afterRevocation := n.prepareEnvelope(n.signRequests("backend", newKey, request{"3", "a", "m"}, request{"4", "x", "m"}))

	n.applyOperations(governance.RotateSubmitter("backend", protocoltest.GetPublicKey(newKey)))
	if _, found := n.FindSubmitter(protocoltest.GetPublicKey(backendKey)); found || n.Admit(withOldKey) == nil || n.Admit(withNewKey) != nil {
		t.Fatal("only the new key must be known after the rotation")
	}
	base := n.store.GetSize()
	outcomes := n.applyPrepared(withOldKey, withNewKey)
	checkOutcome(t, outcomes[0], base, "forbidden")
	checkOutcome(t, outcomes[1], base, "0")

	n.applyOperations(governance.RevokeSubmitter("backend"))
	if id, _ := n.FindSubmitter(protocoltest.GetPublicKey(newKey)); id != "backend" || n.Admit(afterRevocation) == nil || n.IsGranted("backend", []byte("a")) {
		t.Fatal("a revoked submitter must be found, not be admitted, and have no grant")
	}
	checkOutcome(t, n.applyPrepared(afterRevocation)[0], base, "forbidden forbidden")
	n.auditLog()
}

func TestSeventhPartyBecomesHolder(t *testing.T) {
	n := newReadyNode(t)
	n.applyOperations(governance.CreateKeys([]string{"d"}))
	sixParties := protocol.AllParties.Without(7)
	for range 10 {
		n.runCeremonies(sixParties)
		n.timestampMS += 5000
		n.applyEnvelopes()
	}
	if key, found := n.FindKey([]byte("d")); !found || key.Holders != sixParties {
		t.Fatalf("key is %+v (found %t), expected six holders", key, found)
	}
	n.runCeremonies(protocol.AllParties)
	n.restoreFromSnapshot()
	keys := n.ListKeys(2, 10)
	if _, found := n.GetLogKey(); !found || len(keys) != 2 || keys[1].ID != "d" || keys[1].Holders != protocol.AllParties || len(n.ListKeys(9, 1)) != 0 {
		t.Fatalf("keys are %+v, expected c and d with seven holders", keys)
	}
}

func listFullEnvelope(batchNumber int, keyIDs []string) []request {
	requests := make([]request, protocol.MaxEnvelopeRequests)
	for i := range requests {
		requests[i] = newPayout(fmt.Sprintf("payout-%08d-%04d", batchNumber, i), keyIDs[i*7919%len(keyIDs)], "1250.00 EUR")
	}
	return requests
}

func buildFullEnvelope(n *node, batchNumber int, keyIDs []string) *state.Prepared {
	return n.prepareEnvelope(n.signRequests("backend", backendKey, listFullEnvelope(batchNumber, keyIDs)...))
}

func TestApplyDoesNotAllocateForEachRequest(t *testing.T) {
	n := newReadyNode(t)
	log := &discardingLog{Store: n.store, size: n.store.GetSize()}
	n.Machine = assert.RequireValue(state.New(identities.Genesis, log, n.MarshalSnapshot()))
	prepared := []*state.Prepared{buildFullEnvelope(n, 0, []string{"a", "b", "c"})}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	outcome := assert.RequireValue(n.Apply(&protocol.Block{TimestampMS: n.timestampMS}, prepared))[0]
	runtime.ReadMemStats(&after)
	if count := after.Mallocs - before.Mallocs; count > 200 || !slices.Contains(outcome.Indexes, log.size-1) || len(outcome.Refusals) == 0 {
		t.Fatalf("%d allocations for %d requests with %d refusals", count, len(outcome.Indexes), len(outcome.Refusals))
	}
}
