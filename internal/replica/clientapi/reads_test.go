package clientapi

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/test/assert"
)

// decideRequests returns a decided envelope with readItemCount messages of the largest size.
func (f *fixture) decideRequests(submitterID string) *protocol.Envelope {
	envelope := f.buildRequests(submitterID, readItemCount)
	f.decideEnvelope(envelope, []byte("m"))
	return envelope
}

// decideEnvelope gives each position of envelope a new entry with loggedMessage.
func (f *fixture) decideEnvelope(envelope *protocol.Envelope, loggedMessage []byte) {
	checkpoint := f.log.AppendRecords(relaytest.NewRequest([32]byte{}, loggedMessage))
	applied := newBlock(envelope, &state.Outcome{Applied: true, Indexes: slices.Repeat([]uint64{checkpoint.Size - 1}, readItemCount)})
	applied.Head = chain.TreeHead{Size: checkpoint.Size, Root: [32]byte(checkpoint.Root)}
	f.config.Outcomes.RecordBlock(applied)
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

// decideLookups returns a decided envelope of readItemCount lookups, whose messages have the largest size.
func (f *fixture) decideLookups(prefix string) *protocol.Envelope {
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindLookups, "backend")
	for index := range readItemCount {
		builder.AddRequest(fmt.Sprint(prefix, "-", index), "", nil)
	}
	envelope := assert.RequireValue(protocol.ParseEnvelope(builder.Sign(f.log.Genesis.ClusterID(), time.Now().Add(protocol.DefaultEnvelopeLifetime), protocoltest.DeriveKey("backend"))))
	f.decideEnvelope(envelope, make([]byte, protocol.MaxMessageSize))
	return envelope
}

func TestFirstReadsBeyondTheStatedSizeAreLimitedByRate(t *testing.T) {
	// No envelope states a response. The burst pays for 16 reads, and the others get 2 MiB a second.
	const readCount, minDuration = 16 + 3, time.Second
	f := startFixture(t)
	startedAt := time.Now()
	for index := range readCount {
		c := f.dialAs("backend")
		c.readAll(f.decideLookups(fmt.Sprint(index)))
		c.Close()
	}
	if duration := time.Since(startedAt); duration < minDuration {
		t.Errorf("%d reads of 1 MiB took %s, expected at least %s", readCount, duration, minDuration)
	}
}
