package consensus

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

func TestHealthyViewVerifiesEightSignatures(t *testing.T) {
	f := newFixture(t)
	block := f.makeBlock(MakeView(1, 1), nil)
	f.receiveProposal(block)
	for _, kind := range []VoteKind{Notarize, Finalize} {
		f.receiveVotes(makeSubject(kind, block), 1, 2, 3, 4, 5, 6)
		f.receiveMessage(2, makeCertificate(makeSubject(kind, block)))
	}
	if len(f.finalized) != 1 || f.scheme.verifyCount != 8 {
		t.Fatalf("%d blocks were finalized with %d verifications, expected 1 with 8", len(f.finalized), f.scheme.verifyCount)
	}
	if err := VerifyFinalization(testCluster.Genesis, block, f.finalized[0].Certificate); err != nil {
		t.Error(err)
	}
}

func TestEquivocatingLeaderCannotFloodVerification(t *testing.T) {
	f := newFixture(t)
	first := f.makeBlock(MakeView(1, 1), nil)
	for i := range uint64(200) {
		block := *first
		block.TimestampMS += i
		f.receiveProposal(&block)
		f.receiveVotes(makeSubject(Finalize, &block), 1)
	}
	f.expectVote(makeSubject(Notarize, first), true)
	if voteCount := len(listSent[*Vote](f)); voteCount != 1 || f.scheme.verifyCount != 0 || len(f.core.chain.blocks) != 1 {
		t.Errorf("200 proposals caused %d votes, %d verifications and %d held blocks, expected 1, 0 and 1",
			voteCount, f.scheme.verifyCount, len(f.core.chain.blocks))
	}
}

func TestUnverifiedBackfillDoesNotShadowRealBlock(t *testing.T) {
	f := newFixture(t)
	parent := f.makeBlock(MakeView(1, 1), nil)
	child := f.makeBlock(MakeView(1, 2), parent)
	f.receiveMessage(1, makeCertificate(makeSubject(Finalize, child)))
	for _, block := range []*protocol.Block{child, parent} {
		forged := *block
		forged.TimestampMS++
		f.receiveMessage(6, &BackfillBlock{Block: &forged})
		f.receiveMessage(2, &BackfillBlock{Block: block})
	}
	if len(f.finalized) != 2 || len(f.core.chain.blocks) != 2 || f.finalized[0].Block.ComputeDigest() != child.Parent {
		t.Errorf("finalized %d blocks and holds %d, expected exactly the two real ones", len(f.finalized), len(f.core.chain.blocks))
	}
}

func TestCertificateForBlockThatWasNotVotedFor(t *testing.T) {
	f := newFixture(t)
	voted, certified := f.makeBlock(MakeView(1, 1), nil), f.makeBlock(MakeView(1, 1), nil)
	certified.TimestampMS++
	f.receiveProposal(voted)
	f.receiveMessage(2, makeCertificate(makeSubject(Notarize, certified)))
	f.expectVote(makeSubject(Finalize, certified), true)
	f.expectVote(makeSubject(Finalize, voted), false)
	f.receiveVotes(makeSubject(Finalize, certified), 1, 2, 3, 4)
	if len(f.finalized) != 0 {
		t.Fatal("a block was delivered before the certified one arrived")
	}
	f.receiveMessage(2, &BackfillBlock{Block: certified})
	if len(f.finalized) != 1 || f.finalized[0].Block.TimestampMS != certified.TimestampMS {
		t.Errorf("finalized blocks are %+v, expected the certified one", f.finalized)
	}
}

func TestInvalidVoteDoesNotBlockCertificate(t *testing.T) {
	f := newFixture(t)
	block := f.makeBlock(MakeView(1, 1), nil)
	subject := makeSubject(Notarize, block)
	f.receiveProposal(block)
	f.receiveMessage(2, SignVote(protocol.Digest{1}, 2, testCluster.Secrets(2).ReplicaKey, subject))
	f.receiveVotes(subject, 3, 4)
	f.expectView(1, 1)
	f.receiveVotes(subject, 5)
	f.expectView(1, 2)
}

func TestFarFutureFloodIsBounded(t *testing.T) {
	f := newFixture(t)
	for i := uint64(1); i < 5000; i++ {
		for _, view := range []uint64{MakeView(1, i), MakeView(i, 1), math.MaxUint64 - i + 1} {
			nullify := Subject{Kind: Nullify, View: MakeView(GetTerm(view)+1, 0), ParentView: view}
			f.receiveMessage(1, &Vote{Subject: nullify, Signer: 1})
			f.receiveMessage(1, &Vote{Subject: makeNullifySubject(nil, i), Signer: 1})
			f.receiveMessage(1, &Vote{Subject: Subject{Kind: Finalize, View: view}, Signer: 1})
			f.receiveMessage(1, &Proposal{Block: &protocol.Block{Version: protocol.MinProposedBlockVersion, View: view}})
			f.receiveMessage(1, &Certificate{Subject: nullify, Signers: protocol.NewPartySet(1, 2, 3, 4, 6)})
		}
	}
	f.expectView(1, 1)
	if len(f.core.rounds) > slotWindow+maxTermStep || len(f.core.chain.blocks) > slotWindow || len(f.core.nullifyTallies) > maxTermStep || f.scheme.verifyCount != 1 {
		t.Errorf("the flood left %d rounds and %d blocks and caused %d verifications", len(f.core.rounds), len(f.core.chain.blocks), f.scheme.verifyCount)
	}
}

func TestAnswersAreBoundedAndRateLimitedPerPeer(t *testing.T) {
	f := newFixture(t)
	var block *protocol.Block
	for _, block = range f.makeChain(1, 2*maxAnswerBlocks, nil) {
		f.receiveMessage(1, makeCertificate(makeSubject(Finalize, block)))
		f.receiveMessage(1, &BackfillBlock{Block: block})
	}
	countAnswers := func(from protocol.PartyID, requestCount int) int {
		f.sent = nil
		for range requestCount {
			f.receiveMessage(from, &BackfillRequest{Digest: block.ComputeDigest()})
		}
		return len(listSent[*BackfillBlock](f))
	}
	if count, limit := countAnswers(6, 1000), answerBurst/minAnswerCost*maxAnswerBlocks; count == 0 || count > limit {
		t.Errorf("a flood of requests got %d blocks, expected 1 to %d", count, limit)
	}
	if count := countAnswers(5, 1); count != maxAnswerBlocks {
		t.Errorf("another peer got %d blocks, expected %d", count, maxAnswerBlocks)
	}
}

func TestBlockTimeIsCheckedOnlyWhenVoting(t *testing.T) {
	for offset, isValid := range map[time.Duration]bool{
		-protocol.MaxClockSkew - time.Millisecond: false, -protocol.MaxClockSkew: true,
		protocol.MaxClockSkew:                    true,
		protocol.MaxClockSkew + time.Millisecond: false,
	} {
		f := newFixture(t)
		block := f.makeBlock(MakeView(1, 1), nil)
		block.TimestampMS = uint64(f.now.Add(offset).UnixMilli())
		f.receiveProposal(block)
		f.expectVote(makeSubject(Notarize, block), isValid)
		if !isValid {
			f.expectTarget(2)
		}
		f.receiveMessage(2, makeCertificate(makeSubject(Finalize, block)))
		if len(f.finalized) != 1 {
			t.Errorf("a certified block with time offset %s was not delivered", offset)
		}
	}
}

func TestPendingPayloadDelaysVote(t *testing.T) {
	f := newFixture(t)
	block := f.makeBlock(MakeView(1, 1), nil)
	f.verdict = protocol.BlockPending
	f.receiveProposal(block)
	f.expectVote(makeSubject(Notarize, block), false)
	f.verdict = protocol.BlockValid
	f.core.Wake(f.now)
	f.takeOutput()
	f.expectVote(makeSubject(Notarize, block), true)
}

// Peers cannot verify a stored block that has no certificate and no stored
// descendant, so the vote log must keep it for backfill.
func TestVotedBlockIsKeptUntilStoredWithCertificate(t *testing.T) {
	f := newFixture(t)
	var block *protocol.Block
	for _, block = range f.makeChain(1, 2, nil) {
		f.receiveProposal(block)
		f.receiveMessage(1, makeCertificate(makeSubject(Notarize, block)))
	}
	f.lastStored = protocol.FinalizedBlock{Block: block}
	f.restartCore()
	f.core.voteLog.mustReplace = true
	f.takeOutput()
	f.restartCore()
	f.receiveMessage(1, &BackfillRequest{Digest: block.ComputeDigest()})
	if answers := listSent[*BackfillBlock](f); len(answers) != 2 {
		t.Errorf("backfill returned %d blocks, expected 2", len(answers))
	}
}

func TestVerifyFinalizationRejectsOtherCertificates(t *testing.T) {
	block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, View: 1}
	valid := makeCertificate(makeSubject(Finalize, block))
	repeated, fourSigners := *valid, *valid
	repeated.Signatures[1] = repeated.Signatures[0]
	fourSigners.Signers = fourSigners.Signers.Without(5)
	for name, message := range map[string]Message{
		"notarization":       makeCertificate(makeSubject(Notarize, block)),
		"another block":      makeCertificate(makeSubject(Finalize, &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 2, View: 1})),
		"repeated signature": &repeated,
		"four signers":       &fourSigners,
		"single vote":        signTestVote(1, valid.Subject),
	} {
		if VerifyFinalization(testCluster.Genesis, block, message.Marshal()) == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	renamed := *testCluster.Genesis
	renamed.Origin = "other.test"
	if VerifyFinalization(&renamed, block, valid.Marshal()) == nil {
		t.Error("a finalization was accepted in another cluster with the same keys")
	}
}

func TestNewRejectsMismatchedVoteLog(t *testing.T) {
	own := CreateFirstStartRecord(testCluster.Genesis, fixtureParty)
	for expected, record := range map[string][]byte{
		"belongs to party-1": CreateFirstStartRecord(testCluster.Genesis, 1),
		"belongs to party-7": CreateForceRecord(protocoltest.NewCluster("other.test").Genesis, fixtureParty),
		"has version 4":      append([]byte{4}, own[1:]...),
		"is malformed":       own[:len(own)-1],
	} {
		if _, err := New(newTestConfig(new(fixture), 1), Stored{Records: [][]byte{record}}, simEpoch); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// rejoinCore finalizes enough blocks for the party to rejoin, and returns the last.
func (f *fixture) rejoinCore() *protocol.Block {
	blocks := f.makeChain(1, 3*protocol.PipelineDepth, nil)
	f.finalizeBlocks(blocks...)
	f.receiveAllProbes()
	f.expectPhase(PhaseRejoined)
	return blocks[len(blocks)-1]
}

// Each block is notarized before the previous one is finalized, so the vote log is never idle.
func TestBlockWaitsOnlyForOwnVoteInItsCertificate(t *testing.T) {
	f := newFixture(t)
	first := f.makeBlock(MakeView(1, 3*protocol.PipelineDepth+1), f.rejoinCore())
	second := f.makeBlock(first.View+1, first)
	var voteSequences []uint64
	for _, block := range []*protocol.Block{first, second} {
		f.receiveProposal(block)
		f.receiveVotes(makeSubject(Notarize, block), 2, 3, 4)
		voteSequences = append(voteSequences, f.lastOutput.Sequence)
	}
	f.receiveProposal(f.makeBlock(second.View+1, second))

	f.receiveMessage(1, makeCertificate(makeSubject(Finalize, first)))
	if required := f.lastOutput.RequiredSequence; required >= voteSequences[0] {
		t.Errorf("a certificate of five peers requires output %d, expected one before %d", required, voteSequences[0])
	}
	f.receiveVotes(makeSubject(Finalize, second), 1, 2, 3, 4)
	if required := f.lastOutput.RequiredSequence; required != voteSequences[1] || required == f.lastOutput.Sequence {
		t.Errorf("a certificate with the own vote requires output %d of %d, expected %d", required, f.lastOutput.Sequence, voteSequences[1])
	}
}

func TestBlocksWaitForAllRecordsUntilRejoinAndForReplacement(t *testing.T) {
	f := newFixture(t)
	expectAllRequired := func() {
		t.Helper()
		if output := f.lastOutput; output.RequiredSequence != output.Sequence {
			t.Errorf("blocks require output %d, expected %d", output.RequiredSequence, output.Sequence)
		}
	}
	f.receiveProposal(f.makeChain(1, 1, nil)[0])
	expectAllRequired()
	f.rejoinCore()
	f.core.voteLog.mustReplace = true
	f.takeOutput()
	expectAllRequired()
}
