package state_test

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

const startTimeMS = 1_800_000_000_000

var (
	identities   = protocoltest.NewCluster("example.com/state")
	backendKey   = protocoltest.DeriveKey("backend")
	backendAdded = governance.AddSubmitter("backend", protocoltest.GetPublicKey(backendKey))
)

// node is a machine on a real store.
type node struct {
	*state.Machine
	t           testing.TB
	store       *storage.Store
	timestampMS uint64
	// blockVersion is that of new blocks, or 0 for the newest one. The first block
	// of a version that needs an activation gets one, after the test's envelopes.
	blockVersion uint8
	history      []recordedBlock
	signers      []*dkg.Participant
	signedSize   uint64 // the entries that signers have observed
	// checker has checked the first checkedSize entries.
	checker     governance.Checker
	checkedSize uint64
}

type recordedBlock struct {
	timestampMS uint64
	envelopes   [][]byte
}

func newNode(t testing.TB) *node {
	store := assert.RequireValue(storage.Open(t.TempDir(), slog.New(slog.DiscardHandler), nil))
	t.Cleanup(func() { _ = store.Close() })
	return &node{Machine: assert.RequireValue(state.New(identities.Genesis, store, nil)), t: t, store: store, timestampMS: startTimeMS}
}

// newReadyNode has the keys a, b and c, of which "backend" may use a and b.
func newReadyNode(t testing.TB) *node {
	n := newNode(t)
	n.applyOperations(governance.CreateKeys([]string{"a", "b", "c"}), backendAdded, governance.GrantKeys("backend", []string{"a", "b"}))
	n.runCeremonies(protocol.AllParties)
	return n
}

func (n *node) getTime() time.Time { return time.UnixMilli(int64(n.timestampMS)) }

func (n *node) prepareEnvelope(envelope []byte) *state.Prepared {
	return n.Prepare(assert.RequireValue(protocol.ParseEnvelope(envelope)))
}

// applyEnvelopes applies a block that is one millisecond later than the last.
func (n *node) applyEnvelopes(envelopes ...[]byte) []*state.Outcome {
	n.timestampMS++
	return n.applyPrepared(n.prepareAll(envelopes)...)
}

func (n *node) prepareAll(envelopes [][]byte) (prepared []*state.Prepared) {
	for _, envelope := range envelopes {
		prepared = append(prepared, n.prepareEnvelope(envelope))
	}
	return prepared
}

func (n *node) applyPrepared(prepared ...*state.Prepared) []*state.Outcome {
	envelopeCount := len(prepared)
	isActivation := func(p *state.Prepared) bool {
		membership, _ := n.GetMemberships()
		return governance.FindActivation(membership, p.Envelope) != nil
	}
	if version := n.getBlockVersion(); governance.NeedsActivation(version) && n.GetRulesVersion() < version && !slices.ContainsFunc(prepared, isActivation) {
		activation := n.wrapProposal(n.createProposal(governance.ActivateRules(version, 0)), protocol.Quorum)
		prepared = append(slices.Clip(prepared), n.prepareEnvelope(activation))
	}
	return assert.RequireValue(n.Apply(n.storeBlock(prepared), prepared))[:envelopeCount]
}

func (n *node) getBlockVersion() uint8 { return cmp.Or(n.blockVersion, protocol.MaxBlockVersion) }

func (n *node) storeBlock(prepared []*state.Prepared) *protocol.Block {
	block := &protocol.Block{Version: n.getBlockVersion(), Height: n.store.GetHeight() + 1, TimestampMS: n.timestampMS}
	var envelopes [][]byte
	for _, p := range prepared {
		block.Envelopes = append(block.Envelopes, protocol.EnvelopeRef{Digest: p.Envelope.Digest, Origin: 1, Size: uint32(len(p.Envelope.Bytes))})
		envelopes = append(envelopes, p.Envelope.Bytes)
	}
	if err := n.store.AppendBlock(protocol.FinalizedBlock{Block: block}, envelopes); err != nil {
		n.t.Fatal(err)
	}
	n.history = append(n.history, recordedBlock{n.timestampMS, envelopes})
	return block
}

func (n *node) restoreFromSnapshot() {
	n.Machine = assert.RequireValue(state.New(identities.Genesis, n.store, n.MarshalSnapshot()))
}

func (n *node) createProposal(operations ...governance.Operation) *governance.Proposal {
	if slices.ContainsFunc(operations, func(o governance.Operation) bool { return o.Kind.CanLiftRestriction() }) {
		if governanceState := n.auditLog(); governanceState != nil && governanceState.GetRulesVersion() >= protocol.BlockVersion4 {
			operations = assert.RequireValue(governanceState.AddPrecondition(operations))
		}
	}
	return assert.RequireValue(governance.NewProposalAt(identities.Genesis, n.getTime(), n.getTime().Add(time.Hour), operations...))
}

func (n *node) wrapProposal(proposal *governance.Proposal, approvalCount int) []byte {
	var approvals []governance.Approval
	for _, party := range protocol.AllParties.ListMembers()[:approvalCount] {
		approvals = append(approvals, proposal.Approve(party, identities.Secrets(party).OperatorKey))
	}
	return n.wrapBody(protocol.KindGovernance, governance.MarshalBody(proposal, approvals))
}

func (n *node) wrapBody(kind protocol.EnvelopeKind, body []byte) []byte {
	return protocol.WrapBody(kind, n.getTime().Add(protocol.DefaultEnvelopeLifetime), body)
}

// applyOperations applies a proposal that must succeed.
func (n *node) applyOperations(operations ...governance.Operation) {
	n.t.Helper()
	if outcome := n.applyEnvelopes(n.wrapProposal(n.createProposal(operations...), protocol.Quorum))[0]; !outcome.Applied || len(outcome.Refusals) > 0 {
		n.t.Fatalf("proposal has outcome %v", outcome)
	}
}

// runCeremonies runs real signers of parties until none has a message to send.
func (n *node) runCeremonies(parties protocol.PartySet) {
	for _, party := range protocol.AllParties.ListMembers()[len(n.signers):] {
		secrets := identities.Secrets(party)
		n.signers = append(n.signers, dkg.NewParticipant(identities.Genesis, party, secrets.SignerKey, secrets.EncryptionKey))
	}
	for {
		records := assert.RequireValue(n.store.ReadRecords(n.ListCeremonyIndexes(n.signedSize, n.store.GetSize())))
		n.signedSize = n.store.GetSize()
		var envelopes [][]byte
		for _, party := range protocol.AllParties.ListMembers() {
			for _, record := range records {
				assert.RequireValue(n.signers[party-1].Observe(record.Entry, record.Attachment))
			}
			if parties.Contains(party) {
				for _, body := range assert.RequireValue(n.signers[party-1].GetPendingMessages()) {
					envelopes = append(envelopes, n.wrapBody(protocol.KindCeremony, body))
				}
			}
		}
		if len(envelopes) == 0 {
			return
		}
		for chunk := range slices.Chunk(envelopes, 4) {
			n.applyEnvelopes(chunk...)
		}
	}
}

type request struct{ id, keyID, message string }

// signRequests gives each request a new salt.
func (n *node) signRequests(submitterID string, key ed25519.PrivateKey, requests ...request) []byte {
	builder := protocol.NewEnvelopeBuilder(submitterID)
	for _, r := range requests {
		if !builder.AddRequest(r.id, r.keyID, []byte(r.message)) {
			n.t.Fatal("envelope is full")
		}
	}
	return builder.Sign(identities.Genesis.ClusterID(), n.getTime().Add(protocol.DefaultEnvelopeLifetime), key)
}

func (n *node) submitRequests(requests ...request) *state.Outcome {
	return n.applyEnvelopes(n.signRequests("backend", backendKey, requests...))[0]
}

// auditLog feeds the whole log to the auditor's checker, and returns its governance state.
func (n *node) auditLog() *governance.State {
	n.t.Helper()
	for ; n.checkedSize < n.store.GetSize(); n.checkedSize++ {
		if err := n.checker.CheckEntry(assert.RequireValue(n.store.ReadEntry(n.checkedSize))); err != nil {
			n.t.Fatalf("entry %d: %v", n.checkedSize, err)
		}
	}
	return n.checker.GetGovernanceState()
}
