package state_test

import (
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
)

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// A replica holds an envelope that it does not admit for a while, and charges
// only its encoded size. A key range is far larger once it is expanded.
func TestDecidedProposalIsNotRetained(t *testing.T) {
	n := newNode(t)
	proposal := n.createProposal(governance.FreezeKeys([]string{"key-{0..99999}"}))
	checkOutcome(t, n.applyEnvelopes(n.wrapProposal(proposal, protocol.WeakQuorum))[0], 0, "rejected")
	var replays []*state.Prepared
	before := measureHeapBytes()
	for range 10 {
		replays = append(replays, n.prepareEnvelope(n.wrapProposal(proposal, protocol.WeakQuorum)))
	}
	if growth := measureHeapBytes() - before; growth > 4<<20 {
		t.Errorf("%d replays retain %d bytes, expected at most 4 MiB", len(replays), growth)
	}
	n.timestampMS++
	checkOutcome(t, n.applyPrepared(replays[0])[0], 0, "rejected")
}

// Ordering stores an envelope for ever, so the holder of a revoked key could fill the disk.
func TestRevokedSubmitterIsRefusedWithoutOrdering(t *testing.T) {
	n := newReadyNode(t)
	logged := n.prepareEnvelope(n.signRequests("backend", backendKey, request{"1", "a", "m"}))
	unlogged := n.prepareEnvelope(n.signRequests("backend", backendKey, request{"2", "a", "m"}, request{"3", "x", "m"}))
	forged := n.prepareEnvelope(n.signRequests("backend", identities.Secrets(1).ReplicaKey, request{"4", "a", "m"}))
	n.applyPrepared(logged)
	if n.FindOutcome(unlogged) != nil {
		t.Fatal("an envelope of an unrevoked submitter has an outcome before it is applied")
	}

	n.applyOperations(governance.RevokeSubmitter("backend"))
	known := n.FindOutcome(unlogged)
	if known == nil || n.Admit(unlogged) == nil {
		t.Fatal("an envelope of a revoked submitter has no outcome or is admitted")
	}
	if n.FindOutcome(logged) != nil || n.FindOutcome(forged) != nil {
		t.Fatal("an applied or unauthenticated envelope is reported as refused by the revocation")
	}
	// The SDK needs the same answer from a replica that ordered the envelope.
	applied := n.applyPrepared(unlogged)[0]
	if !slices.Equal(known.Indexes, applied.Indexes) || !slices.EqualFunc(known.Refusals, applied.Refusals, func(a, b *wire.Refusal) bool { return proto.Equal(a, b) }) {
		t.Errorf("the outcome is %v before ordering and %v after it", known, applied)
	}

	n.timestampMS = logged.Envelope.NotAfterMS
	n.applyEnvelopes()
	if n.FindOutcome(logged) != nil {
		t.Error("an applied envelope is reported as refused once it has expired")
	}
}

func TestCopiesHaveOneEffectKey(t *testing.T) {
	n := newReadyNode(t)
	freeze := n.createProposal(governance.FreezeKeys([]string{"a"}))
	if first, second := n.prepareEnvelope(n.wrapProposal(freeze, 3)), n.prepareEnvelope(n.wrapProposal(freeze, 4)); first.EffectKey == "" || first.EffectKey != second.EffectKey {
		t.Errorf("copies of a proposal have effect keys %q and %q", first.EffectKey, second.EffectKey)
	}
	isUsed := map[string]bool{"": true}
	for _, block := range n.history[1:] {
		for _, envelope := range block.envelopes {
			key, copied := n.prepareEnvelope(envelope).EffectKey, n.prepareEnvelope(n.wrapBody(protocol.KindCeremony, envelope[protocol.EnvelopeHeaderSize:]))
			if isUsed[key] || copied.EffectKey != key {
				t.Errorf("effect key %q is empty, is that of another message, or differs from its copy's %q", key, copied.EffectKey)
			}
			isUsed[key] = true
		}
	}
}
