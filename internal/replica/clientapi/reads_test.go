package clientapi

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/state"
)

// decideRequests returns a decided envelope with readItemCount messages of the largest size.
func (f *fixture) decideRequests(submitterID string) *protocol.Envelope {
	envelope := f.buildRequests(submitterID, readItemCount)
	checkpoint := f.log.AppendRecords(relaytest.NewRequest([32]byte{}, []byte("m")))
	applied := newBlock(envelope, &state.Outcome{Applied: true, Indexes: slices.Repeat([]uint64{checkpoint.Size - 1}, readItemCount)})
	applied.Head = chain.TreeHead{Size: checkpoint.Size, Root: [32]byte(checkpoint.Root)}
	f.config.Outcomes.RecordBlock(applied)
	return envelope
}

// readItemCount messages of the largest size have 1 MiB.
const readItemCount = 64

// readAll opens a new submission of envelope, and reads all its messages.
func (c client) readAll(envelope *protocol.Envelope) {
	c.t.Helper()
	job := &wire.Job{Kind: wire.Job_KIND_READ, SubmissionId: 1}
	for position := range uint32(readItemCount) {
		job.Positions = append(job.Positions, position)
	}
	c.sendSubmit(1, envelope.Bytes)
	c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: job}})
	c.receiveResponse()
	if result := c.receiveResponse().GetResult(); len(result.GetMessages()) != readItemCount {
		c.t.Fatalf("got the result %.200v, expected %d messages", result, readItemCount)
	}
}

func TestRepeatedReadsOfAnEnvelopeAreLimitedByRate(t *testing.T) {
	// The envelope pays for 2 reads, and the burst for 16. The others get 2 MiB a second.
	const readCount, minDuration = 2 + 16 + 2, time.Second
	f := startFixture(t)
	envelope, startedAt := f.decideRequests("backend"), time.Now()
	for range readCount {
		c := f.dialAs("backend")
		c.readAll(envelope)
		c.Close()
	}
	if duration := time.Since(startedAt); duration < minDuration {
		t.Errorf("%d reads of 1 MiB took %s, expected at least %s", readCount, duration, minDuration)
	}
}
