package relay_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

func (c *coordinator) checkDiscarded(job *wire.Job, expectedRefusal string) {
	c.fixture.t.Helper()
	c.sendJob(job)
	if command := c.fixture.receiveCommand(); int(command.GetDiscard().GetCount()) != job.CountNonces() {
		c.fixture.t.Fatalf("got command %.200v, expected %d nonces to be discarded", command, job.CountNonces())
	}
	c.checkRefused(expectedRefusal)
}

func TestMessagesOfAJobAreBounded(t *testing.T) {
	f := startFixture(t)
	c := f.connectSubmitter("a")
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindLookups, "backend")
	var positions []uint32
	for position := range uint32(wire.MaxJobMessages + 1) {
		builder.AddRequest("id", "", nil)
		positions = append(positions, position)
	}
	checkpoint := f.logRequests(f.openSubmission(buildRequests(1, "a")))
	lookups := f.openSubmission(builder.Sign(protocol.Digest{}, time.Now(), protocoltest.DeriveKey("backend")))
	lookups.SetOutcome(slices.Repeat([]uint64{checkpoint.Size - 1}, len(positions)), checkpoint.Size, new(atomic.Int64))
	for expected, messages := range map[string][][]byte{
		"message has 0 bytes": {{}},
		fmt.Sprintf("message has %d bytes", protocol.MaxMessageSize+1): {make([]byte, protocol.MaxMessageSize+1)},
		fmt.Sprintf("job has %d messages", len(positions)):             slices.Repeat([][]byte{{1}}, len(positions)),
	} {
		job := c.newJob(wire.Job_KIND_PAYOUTS, positions[:len(messages)]...)
		job.Messages = messages
		c.checkDiscarded(job, expected)
	}
}

func TestSignerGetsNoCheckpointOfAnotherTree(t *testing.T) {
	f := startFixture(t)
	c := f.connectSubmitter("a")
	job := c.newJob(wire.Job_KIND_CHECKPOINT)
	job.Checkpoint = &wire.Checkpoint{Size: f.logRequests(f.openSubmission(buildRequests(1, "a"))).Size, Root: make([]byte, 32)}
	c.sendJob(job)
	jobID := f.receiveCommand().GetJob().GetId()
	if command := f.receiveCommand(); jobID == 0 || command.GetAbortJob() != jobID {
		t.Errorf("got command %v, expected job %d to be aborted without evidence", command, jobID)
	}
}

func TestOnlyTheRepeatedReadsOfASubmitterWaitForItsRate(t *testing.T) {
	f := startFixture(t)
	exhausted := f.connectSubmitter("a")
	f.relay.ExhaustRepeatedReads()
	other := f.connectSubmitter("b")
	submission := f.openSubmission(buildRequests(1, "a"))
	checkpoint := f.logRequests(submission)
	for _, reader := range []*coordinator{exhausted, exhausted, other, other} {
		reader.sendJob(&wire.Job{SessionId: 9, Kind: wire.Job_KIND_READ, SubmissionId: 1, Positions: []uint32{0}})
		f.cosigned <- checkpoint
		if result := reader.receiveResponse().GetResult(); len(result.GetMessages()) != 1 {
			t.Fatalf("got result %v, expected one message", result)
		}
	}
	exhausted.sendJob(&wire.Job{SessionId: 9, Kind: wire.Job_KIND_READ, SubmissionId: 1, Positions: []uint32{0}})
	select {
	case f.cosigned <- checkpoint:
		t.Fatal("a third read of the position was served, expected it to wait")
	case <-time.After(100 * time.Millisecond):
	}
	submission.cancel(errors.New("released"))
	exhausted.checkRefused("released")
}
