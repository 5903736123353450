package relay_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/network/entrycodec"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/signer/gate"
	"github.com/purlane/custody/receipt"
)

// finishJob supplies checkpoint, checks the evidence that the signer gets, and checks
// that the signer's shares reach the coordinator together with that evidence.
func (c *coordinator) finishJob(checkpoint *wire.Checkpoint, expectedOffsets ...uint32) *wire.JobEvidence {
	f := c.fixture
	f.t.Helper()
	f.cosigned <- checkpoint
	evidence := f.receiveCommand().GetEvidence()
	if !proto.Equal(evidence.GetCheckpoint(), checkpoint) || !slices.Equal(evidence.NonceOffsets, expectedOffsets) {
		f.t.Fatalf("got evidence %v, expected size %d and nonce offsets %v", evidence, checkpoint.Size, expectedOffsets)
	}
	if len(expectedOffsets) > 0 {
		if err := gate.NewLogVerifier(f.Genesis).VerifyInclusion(checkpoint, evidence.Indexes, evidence.Entries, evidence.Proof); err != nil {
			f.t.Error(err)
		}
	}
	f.sendResult(&wire.SignerResult{JobId: evidence.JobId, Shares: []byte("shares")})
	expected := &wire.JobResult{
		SessionId: 9, Shares: []byte("shares"), Checkpoint: checkpoint, Proof: evidence.Proof,
	}
	if len(expectedOffsets) > 0 { // The fixture logs other salts, so the entries are sent whole.
		list := entrycodec.EntryList{Indexes: evidence.Indexes, Entries: evidence.Entries, Salts: evidence.Salts}
		expected.Entries = entrycodec.EncodeEntries(list, &protocol.Envelope{Kind: protocol.KindLookups}, expectedOffsets)
	}
	if result := c.receiveResponse().GetResult(); !proto.Equal(result, expected) {
		f.t.Errorf("got result %v, expected %v", result, expected)
	}
	return evidence
}

func TestEarlyJobsReachTheSignerBeforeTheOutcome(t *testing.T) {
	f := startFixture(t)
	c, submission := f.connectSubmitter("a"), f.openSubmission(buildRequests(1, "a", "frozen", "b", "c"))
	c.sendJob(c.newJob(wire.Job_KIND_PAYOUTS, 1, 3))
	job, publicKey := f.receiveCommand().GetJob(), sha256.Sum256([]byte("c"))
	if string(slices.Concat(job.GetMessages()...)) != "13" || !bytes.HasSuffix(job.PublicKeys, publicKey[:]) || job.Nonces.Count != 2 {
		t.Fatalf("got job %v, expected the keys and messages of positions 1 and 3", job)
	}
	f.archived.Store(uint64(3), true)
	checkpoint := f.logRequests(submission)
	if salts := c.finishJob(checkpoint, 1).Salts; !bytes.Equal(salts, relaytest.NewRequest(publicKey, []byte("3")).Attachment[:protocol.SaltSize]) {
		t.Errorf("got salts %x, expected the logged one", salts)
	}

	submission = f.openSubmission(buildRequests(1, "a"))
	c.sendJob(c.newJob(wire.Job_KIND_CHECKPOINT))
	if job := f.receiveCommand().GetJob(); job.GetKind() != wire.Job_KIND_CHECKPOINT || job.Nonces.Count != 1 {
		t.Fatalf("got job %v, expected one for a checkpoint", job)
	}
	c.finishJob(f.logRequests(submission))
}

func TestSignerGetsTheAffinePointsOfACompressedPackage(t *testing.T) {
	f := startFixture(t)
	c, _ := f.connectSubmitter("a"), f.openSubmission(buildRequests(1, "a", "b"))
	job, affine := c.newJob(wire.Job_KIND_PAYOUTS, 0, 1), frosttest.GenerateNonces(new([32]byte), make([]frost.Nonce, 3))
	job.SigningPackage = curve.CompressEncodings(affine)
	c.sendJob(job)
	if received := f.receiveCommand().GetJob().GetSigningPackage(); !bytes.Equal(received, affine) {
		t.Errorf("the signer got the package %x, expected %x", received, affine)
	}
}

func TestProofFollowsALaterCheckpoint(t *testing.T) {
	f := startFixture(t)
	c, submission := f.connectSubmitter("a"), f.openSubmission(buildRequests(1, "a"))
	c.sendJob(c.newJob(wire.Job_KIND_PAYOUTS, 0))
	f.receiveCommand()
	f.logRequests(submission)
	c.finishJob(f.AppendRecords(storage.Record{Entry: []byte{3}}), 0)
}

func TestEarlyLogKeyJobSignsNoLaterCheckpoint(t *testing.T) {
	f := startFixture(t)
	c, submission := f.connectSubmitter("a"), f.openSubmission(buildRequests(1, "a"))
	c.sendJob(c.newJob(wire.Job_KIND_CHECKPOINT))
	jobID := f.receiveCommand().GetJob().GetId()
	f.logRequests(submission)
	f.cosigned <- f.AppendRecords(storage.Record{Entry: []byte{3}})
	c.checkRefused("has no quorum")
	if command := f.receiveCommand(); command.GetAbortJob() != jobID {
		t.Errorf("got command %v, expected job %d to be aborted", command, jobID)
	}
}

func TestSignerGetsNoPackageForAnUngrantedKey(t *testing.T) {
	f := startFixture(t)
	c, submission := f.connectSubmitter("a"), f.openSubmission(buildRequests(1, "forbidden", "a"))
	sent := c.newJob(wire.Job_KIND_PAYOUTS, 0, 1)
	c.sendJob(sent)
	checkpoint := f.logRequests(submission)
	job := f.receiveCommand().GetJob()
	if !slices.Equal(job.GetNonceOffsets(), []uint32{1}) || job.Nonces.Count != 2 || !bytes.Equal(job.SigningPackage, sent.SigningPackage[frost.PackageItemSize:]) {
		t.Fatalf("got job %v, expected both nonces and only the second item", job)
	}
	c.finishJob(checkpoint, 1)
}

// TestScatteredMessagesAreFetchedConcurrently limits the duration of such a fetch to 400 ms. A busy
// machine only moves the deadline away from sentAt and receivedAt, so neither comparison depends on its speed.
func TestFirstReadFetchesAllArchivedMessagesTogetherWithinOneSecond(t *testing.T) {
	const messageCount, timeout = 100, time.Second
	f := startFixture(t)
	f.hasArchive.Store(true)
	c, builder := f.connectSubmitter("a"), protocol.NewEnvelopeBuilderOfKind(protocol.KindLookups, "backend")
	var checkpoint *wire.Checkpoint
	indexes, positions, expected := make([]uint64, messageCount), make([]uint32, messageCount), make([][]byte, messageCount)
	for i := range messageCount {
		expected[i] = fmt.Append(nil, "message ", i)
		checkpoint = f.AppendRecords(relaytest.NewRequest([32]byte{7}, expected[i]))
		indexes[i], positions[i] = checkpoint.Size-1, uint32(i)
		f.archived.Store(indexes[i], true)
		builder.AddRequest(fmt.Sprint(i), "", nil)
	}
	f.openSubmission(builder.Sign(protocol.Digest{}, time.Now(), protocoltest.DeriveKey("backend"))).SetOutcome(indexes, checkpoint.Size, new(atomic.Int64))
	sentAt := time.Now()
	c.sendJob(c.newJob(wire.Job_KIND_READ, positions...))
	f.cosigned <- checkpoint
	result, receivedAt := c.receiveResponse().GetResult(), time.Now()
	if !slices.EqualFunc(result.GetMessages(), expected, bytes.Equal) {
		t.Fatalf("got result %v, expected the %d archived messages", result, messageCount)
	}
	fetch := <-f.fetches
	if !slices.Equal(fetch.indexes, indexes) || fetch.endedEarly {
		t.Errorf("the first fetch is %+v, expected all %d indexes and no cancellation", fetch, messageCount)
	}
	if fetch.deadline.Before(sentAt.Add(timeout)) || fetch.deadline.After(receivedAt.Add(timeout)) {
		t.Errorf("the deadline of the fetch is %s after the job, which took %s, expected a timeout of %s", fetch.deadline.Sub(sentAt), receivedAt.Sub(sentAt), timeout)
	}
}

func TestReadTellsSlowArchiveFromAbsentMessage(t *testing.T) {
	f := startFixture(t)
	c, checkpoint := f.connectSubmitter("a"), f.AppendRecords(relaytest.NewRequest([32]byte{7}, []byte("stored")))
	f.archived.Store(checkpoint.Size-1, true)
	for _, isSlow := range []bool{false, true} {
		f.isArchiveSlow.Store(isSlow)
		builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindLookups, "backend")
		builder.AddRequest("id", "", nil)
		f.openSubmission(builder.Sign(protocol.Digest{}, time.Now(), protocoltest.DeriveKey("backend"))).SetOutcome([]uint64{checkpoint.Size - 1}, checkpoint.Size, new(atomic.Int64))
		c.sendJob(c.newJob(wire.Job_KIND_READ, 0))
		f.cosigned <- checkpoint
		if result := c.receiveResponse().GetResult(); len(result.GetMessages()) != 1 || result.HasPendingMessages != isSlow {
			t.Errorf("got result %v, expected has_pending_messages %t", result, isSlow)
		}
	}
}

func TestLookupReadsTheStoredMessageAndSignsTheSentOne(t *testing.T) {
	f := startFixture(t)
	c := f.connectSubmitter("a")
	request := relaytest.NewRequest([32]byte{7}, []byte("stored"))
	checkpoint := f.AppendRecords(request, request, storage.Record{Entry: []byte{receipt.TypeCancellation}})
	f.archived.Store(uint64(2), true)
	for index, expected := range map[uint64]string{1: "stored", 2: "", 3: ""} {
		builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindLookups, "backend")
		builder.AddRequest("id", "", nil)
		submission := f.openSubmission(builder.Sign(protocol.Digest{}, time.Now(), protocoltest.DeriveKey("backend")))
		c.sendJob(c.newJob(wire.Job_KIND_READ, 0))
		submission.SetOutcome([]uint64{index}, checkpoint.Size, new(atomic.Int64))
		f.cosigned <- checkpoint
		if result := c.receiveResponse().GetResult(); len(result.GetMessages()) != 1 || string(result.Messages[0]) != expected || result.Entries.IndexDeltas[0] != int64(index) {
			t.Fatalf("got result %v, expected entry %d with message %q", result, index, expected)
		}

		job := c.newJob(wire.Job_KIND_PAYOUTS, 0)
		c.sendJob(job)
		f.receiveCommand()
		c.checkRefused("job has 0 messages, expected 1")
		job.Messages = [][]byte{[]byte("sent")}
		c.sendJob(job)
		switch command := f.receiveCommand(); {
		case index == 3 && command.GetDiscard().GetCount() == 1:
			c.checkRefused("is not a request")
		case index != 3 && string(slices.Concat(command.GetJob().GetMessages()...)) == "sent" && command.GetJob().PublicKeys[0] == 7:
			c.finishJob(checkpoint, 0)
		default:
			t.Fatalf("got command %v for entry %d", command, index)
		}
	}
}

func TestRefusedJobHasItsNoncesDiscarded(t *testing.T) {
	f := startFixture(t)
	c := f.connectSubmitter("a")
	f.logRequests(f.openSubmission(buildRequests(1, "a", "forbidden", "b")))
	for expected, alter := range map[string]func(*wire.Job){
		"position 0 is not ascending": func(job *wire.Job) { job.Positions = []uint32{2, 0} },
		"not below 3":                 func(job *wire.Job) { job.Positions[1] = 3 },
		"signing package has 383":     func(job *wire.Job) { job.SigningPackage = job.SigningPackage[1:] },
		"submission is not open":      func(job *wire.Job) { job.SubmissionId = 2 },
		"checkpoint has more than":    func(job *wire.Job) { job.Checkpoint = &wire.Checkpoint{Size: 1} },
		"expected 0 to 0":             func(job *wire.Job) { job.Kind = wire.Job_KIND_CHECKPOINT },
		"refuses every position": func(job *wire.Job) {
			job.Positions, job.SigningPackage = []uint32{1}, job.SigningPackage[:frost.PackageItemSize]
		},
	} {
		job := c.newJob(wire.Job_KIND_PAYOUTS, 0, 2)
		alter(job)
		c.sendJob(job)
		c.checkRefused(expected)
		nonces := &wire.NonceRange{PoolId: c.poolID, FirstSequence: 5, Count: uint32(job.CountNonces())}
		if command := f.receiveCommand(); !proto.Equal(command.GetDiscard(), nonces) {
			t.Errorf("%s: got command %v, expected a discard of %v", expected, command, nonces)
		}
	}
}

func TestOpenJobIsRefusedWithoutAnOutcome(t *testing.T) {
	f := startFixture(t)
	c, submission := f.connectSubmitter("a"), f.openSubmission(buildRequests(1, "a"))
	c.sendJob(c.newJob(wire.Job_KIND_PAYOUTS, 0))
	f.sendResult(&wire.SignerResult{JobId: f.receiveCommand().GetJob().GetId(), Refusal: "invalid package"})
	c.checkRefused("invalid package")
	f.receiveCommand()

	c.sendJob(c.newJob(wire.Job_KIND_PAYOUTS, 0))
	jobID := f.receiveCommand().GetJob().GetId()
	submission.cancel(errors.New("never logged"))
	c.checkRefused("never logged")
	if command := f.receiveCommand(); command.GetAbortJob() != jobID {
		t.Errorf("got command %v, expected job %d to be aborted", command, jobID)
	}
}

func TestPoolBelongsToOneConnectionPair(t *testing.T) {
	f := startFixture(t)
	f.openSubmission(buildRequests(1, "a"))
	first, second := f.connectSubmitter("a"), f.connectSubmitter("a")
	second.sendJob(first.newJob(wire.Job_KIND_PAYOUTS, 0))
	second.checkRefused("pool is closed")
	second.Close()
	if command := f.receiveCommand(); command.GetClosePool() != second.poolID {
		t.Errorf("got command %v, expected pool %d to close", command, second.poolID)
	}

	f.signer.Send(&wire.SignerEvent{Body: &wire.SignerEvent_EvictedPool{EvictedPool: first.poolID}})
	if command := f.receiveCommand(); command.GetClosePool() != first.poolID {
		t.Errorf("got command %v, expected the eviction of pool %d to be confirmed", command, first.poolID)
	}
	replacementID := f.receiveCommand().GetSetPool().GetPoolId()
	if response := first.receiveResponse(); response.GetClosedPool() != first.poolID || replacementID <= second.poolID {
		t.Errorf("got %v and pool %d, expected pool %d to be replaced by a new one", response, replacementID, first.poolID)
	}
	f.connectSigner()
	if settings := f.receiveCommand().GetSetPool(); settings.GetDepth() != wire.MaxPoolDepth/2 {
		t.Errorf("got settings %v, expected half of the depth", settings)
	}
	f.signer.Close()
	if response := first.receiveResponse(); response.GetClosedPool() != replacementID || f.relay.CountSigners() != 1 {
		t.Errorf("got %v, expected pool %d to close with its signer", response, replacementID)
	}
}

func TestPeerSignsOnlyItsOwnCheckpoints(t *testing.T) {
	f := startFixture(t)
	checkpoint := f.logRequests(f.openSubmission(buildRequests(1, "a")))
	replaced, peer := f.connectPeer(2), f.connectPeer(2)
	replaced.checkDisconnected()
	for _, job := range []*wire.Job{peer.newJob(wire.Job_KIND_READ, 0), peer.newJob(wire.Job_KIND_PAYOUTS, 0), peer.newJob(wire.Job_KIND_CHECKPOINT)} {
		peer.sendJob(job)
		peer.checkRefused("submission is not open")
	}
	job := peer.newJob(wire.Job_KIND_CHECKPOINT)
	job.Checkpoint = checkpoint
	peer.sendJob(job)
	var evidence *wire.JobEvidence
	for evidence == nil {
		evidence = f.receiveCommand().GetEvidence()
	}
	if !proto.Equal(evidence.Checkpoint, checkpoint) {
		t.Errorf("got evidence %v, expected the job's checkpoint", evidence)
	}
}

// A slow machine only makes the lower bound on the duration easier to meet.
func TestReconnectingPeerIsLimitedByRate(t *testing.T) {
	f, start := startFixture(t), time.Now()
	for range 7 {
		f.connectPeer(2)
	}
	if elapsed := time.Since(start); elapsed < 399*time.Millisecond {
		t.Errorf("a peer got 7 pools in %v, expected a burst of 5 and then 5 a second", elapsed)
	}
}

func listPositions(count int) []uint32 {
	positions := make([]uint32, count)
	for i := range positions {
		positions[i] = uint32(i)
	}
	return positions
}

func TestFaultyJobEndsTheConnection(t *testing.T) {
	f := startFixture(t)
	c := f.connectSubmitter("a")
	c.sendJob(c.newJob(wire.Job_KIND_PAYOUTS, listPositions(wire.MaxSigningItems+1)...))
	c.checkDisconnected()

	c = f.connectSubmitter("a")
	for range 4 {
		c.sendJob(c.newJob(wire.Job_KIND_PAYOUTS, listPositions(wire.BaseSigningItems)...))
		c.checkRefused("submission is not open")
	}
	c.sendJob(c.newJob(wire.Job_KIND_CHECKPOINT)) // No announced nonce is left.
	c.checkDisconnected()
}

// countAdmittedItems sends jobs of itemCount items until the relay refuses one, and
// returns the number of items before that. No job can wait.
func (c *coordinator) countAdmittedItems(itemCount int) (admittedCount int) {
	c.fixture.relay.FillWaitingBudget()
	for ; ; admittedCount += itemCount {
		if admittedCount%1024 == 0 {
			c.announceNonces()
		}
		c.sendJob(c.newJob(wire.Job_KIND_PAYOUTS, listPositions(itemCount)...))
		if c.fixture.receiveCommand().GetJob() == nil {
			c.checkRefused("too many open jobs")
			return admittedCount
		}
	}
}

func TestJobBeyondTheBudgetWaitsWithinABound(t *testing.T) {
	const itemCount = 64
	f := startFixture(t)
	f.openSubmission(buildRequests(protocol.MaxMessageSize, slices.Repeat([]string{"a"}, itemCount)...))
	c := f.connectSubmitter("a")
	c.countAdmittedItems(itemCount)
	f.relay.ReleaseWaitingBytes(32 << 10) // That is room for one job.
	c.announceNonces()
	waiting := c.newJob(wire.Job_KIND_PAYOUTS, listPositions(itemCount)...)
	waiting.FirstSequence = 1000
	c.sendJob(waiting)
	c.sendJob(c.newJob(wire.Job_KIND_PAYOUTS, listPositions(itemCount)...))
	if command := f.receiveCommand(); command.GetDiscard() == nil || command.GetDiscard().FirstSequence == waiting.FirstSequence {
		t.Fatalf("got command %v, expected the nonces of only the second job to be discarded", command)
	}
	c.checkRefused("too many open jobs")

	f.sendResult(&wire.SignerResult{JobId: 1, Refusal: "ended"})
	for command := f.receiveCommand(); command.GetJob().GetNonces().GetFirstSequence() != waiting.FirstSequence; command = f.receiveCommand() {
		if command.GetAbortJob() != 1 {
			t.Fatalf("got command %v, expected the job that has waited", command)
		}
	}
}

func TestOpenJobsAreBoundedBySubmitter(t *testing.T) {
	f := startFixture(t)
	const itemCount, stalledCount = 64, 3 * 2 * 12_000 // Three sessions each, for 2 s at 12,000/s.
	f.openSubmission(buildRequests(256, slices.Repeat([]string{"a"}, itemCount)...))
	count := f.connectSubmitter("a").countAdmittedItems(itemCount)
	secondConnectionCount, otherSubmitterCount := f.connectSubmitter("a").countAdmittedItems(itemCount), f.connectSubmitter("b").countAdmittedItems(itemCount)
	if count < stalledCount || secondConnectionCount != 0 || otherSubmitterCount < 12_000 || count+otherSubmitterCount > 6*wire.MaxPoolDepth {
		t.Errorf("admitted %d items, %d on a second connection and %d of another submitter", count, secondConnectionCount, otherSubmitterCount)
	}

	f = startFixture(t)
	f.openSubmission(buildRequests(protocol.MaxMessageSize, slices.Repeat([]string{"a"}, itemCount)...))
	if size := f.connectSubmitter("a").countAdmittedItems(itemCount) * protocol.MaxMessageSize; size > wire.MaxOpenJobBytes/2 {
		t.Errorf("admitted %d bytes of messages, expected at most %d", size, wire.MaxOpenJobBytes/2)
	}
}
