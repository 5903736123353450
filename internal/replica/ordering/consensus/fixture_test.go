package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

var (
	testCluster   = protocoltest.NewCluster("consensus.test")
	testClusterID = testCluster.Genesis.ClusterID()
)

// fixtureParty leads none of the first six terms.
const fixtureParty protocol.PartyID = 7

type countingScheme struct {
	signatureScheme
	verifyCount int
}

func (s *countingScheme) verifyVote(vote Vote) bool {
	s.verifyCount++
	return s.signatureScheme.verifyVote(vote)
}

// fixture is one Core with real signatures, whose peers the test plays.
type fixture struct {
	t       *testing.T
	core    *Core
	scheme  *countingScheme
	now     time.Time
	verdict protocol.Verdict
	// activatedVersion is the block version that every payload activates, or 0.
	activatedVersion uint8
	// waitingSince is when an envelope became ready, or zero. Any block with an envelope has it.
	waitingSince     time.Time
	isQuorumFetching bool
	// While isDiskStalled, no record becomes durable and unsynced collects the messages that wait.
	isDiskStalled bool
	unsynced      []Outgoing
	// targets holds the term that each peer asks for.
	targets [protocol.PartyCount + 1]uint64

	startCount byte
	records    [][]byte
	lastStored protocol.FinalizedBlock
	sent       []Message
	finalized  []protocol.FinalizedBlock
	lastOutput Output
}

func (f *fixture) IsQuorumFetching(uint64, time.Time) bool                     { return f.isQuorumFetching }
func (f *fixture) FindActivatedVersion([]protocol.EnvelopeRef) uint8           { return f.activatedVersion }
func (*fixture) HasPendingEnvelope() bool                                      { return false }
func (*fixture) RecordSuspicion()                                              {}
func (*fixture) HasWork([]*protocol.Block) bool                                { return true }
func (*fixture) BuildPayload([]*protocol.Block, uint64) []protocol.EnvelopeRef { return nil }
func (f *fixture) CheckPayload([]*protocol.Block, *protocol.Block, protocol.PartyID) protocol.Verdict {
	return f.verdict
}
func (f *fixture) GetWaitingSince(excluded []*protocol.Block) (time.Time, bool) {
	isIncluded := slices.ContainsFunc(excluded, func(block *protocol.Block) bool { return len(block.Envelopes) > 0 && !isLarge(block) })
	return f.waitingSince, !f.waitingSince.IsZero() && !isIncluded
}

// newFixture returns a party that votes in term 1.
func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: simEpoch, verdict: protocol.BlockValid, records: [][]byte{CreateFirstStartRecord(testCluster.Genesis, fixtureParty)}}
	f.restartCore()
	f.receiveMessage(1, makeCertificate(makeNullifySubject(nil, 1)))
	f.scheme.verifyCount = 0
	return f
}

func newTestConfig(payloads Payloads, challenge byte) Config {
	return Config{
		Membership: testCluster.Genesis, Self: fixtureParty, PrivateKey: testCluster.Secrets(fixtureParty).ReplicaKey,
		Payloads: payloads, Challenge: [32]byte{challenge},
	}
}

// startCore replaces the Core with one that starts from the records.
func (f *fixture) startCore() {
	f.t.Helper()
	f.startCount++
	core, err := New(newTestConfig(f, f.startCount), Stored{Records: f.records, Finalized: f.lastStored}, f.now)
	if err != nil {
		f.t.Fatal(err)
	}
	f.core, f.scheme, f.finalized = core, &countingScheme{signatureScheme: core.scheme}, nil
	core.scheme = f.scheme
}

// receiveReports answers the latest query without any certificate or vote.
func (f *fixture) receiveReports(challenge [32]byte, reporters protocol.PartySet) {
	for _, id := range reporters.ListMembers() {
		f.receiveMessage(id, &Report{Query: Query{Challenge: challenge, Sequence: f.core.recovery.sequence}})
	}
}

// restartCore starts a Core from the records, and lets it resume in a stalled cluster.
func (f *fixture) restartCore() {
	f.t.Helper()
	f.startCore()
	core := f.core
	for range 200 {
		f.receiveReports(core.recovery.challenge, core.others)
		f.advanceClock(10 * time.Millisecond)
		if core.getPhase() == PhaseResumed {
			f.sent = nil
			return
		}
	}
	f.t.Fatalf("status is %+v, expected phase %s", core.GetStatus(), PhaseResumed)
}

// advanceClock lets time pass while all peers keep sending probes.
func (f *fixture) advanceClock(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(10 * time.Millisecond)
		f.receiveAllProbes()
	}
}

func (f *fixture) receiveAllProbes() {
	for _, id := range f.core.others.ListMembers() {
		f.receiveProbe(id)
	}
}

func (f *fixture) receiveProbe(from protocol.PartyID) {
	f.receiveMessage(from, &Probe{
		CertifiedView: f.core.certifiedView, FinalizedView: f.core.finalizedView, DurableView: f.core.finalizedView,
		TargetTerm: f.targets[from], TimestampUS: 1, Voting: true,
	})
}

// setTargets makes the peers ask for term.
func (f *fixture) setTargets(term uint64, peers ...protocol.PartyID) {
	for _, id := range peers {
		f.targets[id] = term
		f.receiveProbe(id)
	}
}

// makeChain returns blocks for the first slotCount slots of term.
func (f *fixture) makeChain(term, slotCount uint64, parent *protocol.Block) []*protocol.Block {
	var blocks []*protocol.Block
	for slot := uint64(1); slot <= slotCount; slot++ {
		parent = f.makeBlock(MakeView(term, slot), parent)
		blocks = append(blocks, parent)
	}
	return blocks
}

func (f *fixture) receiveMessage(from protocol.PartyID, message Message) {
	f.core.Receive(f.now, from, message.Marshal())
	f.takeOutput()
}

func (f *fixture) takeOutput() {
	output := f.core.TakeOutput()
	f.lastOutput = output
	if output.ReplaceRecords {
		f.records = nil
	}
	f.records, f.finalized = append(f.records, output.Records...), append(f.finalized, output.Finalized...)
	sendable := output.ImmediateMessages
	if f.unsynced = append(f.unsynced, output.Messages...); !f.isDiskStalled {
		sendable, f.unsynced = append(sendable, f.unsynced...), nil
	}
	for _, message := range sendable {
		f.sent = append(f.sent, mustParse(message.Data))
	}
	if !f.isDiskStalled && output.Sequence > f.core.durability.sequence {
		f.core.NotifyDurable(f.now, output.Sequence)
		f.takeOutput()
		f.lastOutput = output
	}
	if len(output.Finalized) > 0 {
		f.core.NotifyStored(f.now, uint64(len(f.finalized)))
		f.takeOutput()
	}
}

func (f *fixture) receiveVotes(subject Subject, signers ...protocol.PartyID) {
	for _, signer := range signers {
		f.receiveMessage(signer, signTestVote(signer, subject))
	}
}

// makeBlock returns a child of parent, which is nil for the first block.
func (f *fixture) makeBlock(view uint64, parent *protocol.Block) *protocol.Block {
	block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, View: view, TimestampMS: uint64(f.now.UnixMilli())}
	if parent != nil {
		block.Height, block.ParentView, block.Parent = parent.Height+1, parent.View, parent.ComputeDigest()
	}
	return block
}

func (f *fixture) receiveProposal(block *protocol.Block) {
	leader := GetLeader(block.View)
	f.receiveMessage(leader, &Proposal{Signature: signTestVote(leader, makeSubject(Notarize, block)).Signature, Block: block})
}

func listSent[T Message](f *fixture) []T {
	var messages []T
	for _, message := range f.sent {
		if message, ok := message.(T); ok {
			messages = append(messages, message)
		}
	}
	return messages
}

func (f *fixture) listSignedProposals() []*Proposal {
	return slices.DeleteFunc(listSent[*Proposal](f), func(proposal *Proposal) bool { return !proposal.IsSigned() })
}

func (f *fixture) expectVote(subject Subject, expected bool) {
	f.t.Helper()
	isSent := false
	for _, vote := range listSent[*Vote](f) {
		isSent = isSent || vote.Subject == subject
	}
	if isSent != expected {
		f.t.Fatalf("%s was sent: %t, expected %t", formatSubject(subject), isSent, expected)
	}
}

func (f *fixture) expectView(term, slot uint64) {
	f.t.Helper()
	if view := f.core.GetStatus().View; view != MakeView(term, slot) {
		f.t.Fatalf("view is %s, expected %d.%d", FormatView(view), term, slot)
	}
}

func (f *fixture) expectTarget(expected uint64) {
	f.t.Helper()
	if target := f.core.sentProbe.TargetTerm; target != expected {
		f.t.Fatalf("the last probe has target term %d, expected %d", target, expected)
	}
}

func makeSubject(kind VoteKind, block *protocol.Block) Subject {
	return Subject{Kind: kind, View: block.View, Digest: block.ComputeDigest()}
}

// makeNullifySubject lets term start from parent, which is nil for the first block.
func makeNullifySubject(parent *protocol.Block, term uint64) Subject {
	subject := Subject{Kind: Nullify, View: MakeView(term, 0)}
	if parent != nil {
		subject.ParentView, subject.Digest = parent.View, parent.ComputeDigest()
	}
	return subject
}

func signTestVote(signer protocol.PartyID, subject Subject) *Vote {
	return SignVote(testClusterID, signer, testCluster.Secrets(signer).ReplicaKey, subject)
}

// makeCertificate returns the certificate of parties 1 to 5.
func makeCertificate(subject Subject) *Certificate {
	certificate := &Certificate{Subject: subject, Signers: protocol.NewPartySet(1, 2, 3, 4, 5)}
	for i, signer := range certificate.Signers.ListMembers() {
		certificate.Signatures[i] = signTestVote(signer, subject).Signature
	}
	return certificate
}

// finalizeBlocks delivers consecutive blocks through a finalization of the last one.
func (f *fixture) finalizeBlocks(blocks ...*protocol.Block) {
	f.receiveMessage(1, makeCertificate(makeSubject(Finalize, blocks[len(blocks)-1])))
	for _, block := range slices.Backward(blocks) {
		f.receiveMessage(1, &BackfillBlock{Block: block})
	}
}

func (f *fixture) expectPhase(expected string) {
	f.t.Helper()
	if status := f.core.GetStatus(); status.Phase != expected {
		f.t.Fatalf("phase in view %s is %s, expected %s", FormatView(status.View), status.Phase, expected)
	}
}

// wipeCore starts a Core from an empty disk, and lets the reporters answer it.
func (f *fixture) wipeCore(reporters protocol.PartySet) {
	f.records, f.sent = nil, nil
	f.startCore()
	for range 200 {
		f.receiveReports(f.core.recovery.challenge, reporters)
		f.advanceClock(10 * time.Millisecond)
	}
}
