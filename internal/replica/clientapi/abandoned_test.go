package clientapi

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/test/assert"
)

// An envelope of the flood states large responses, so that it costs over 2,000 credits.
const floodRequestCount = 60

var floodEnvelopeCost = credit.ComputeCost(floodRequestCount, floodRequestCount*(protocol.MaxMessageSize+maxResponseSize))

func (c client) sendCostlySubmit(id uint64, envelope *protocol.Envelope) {
	submit := &wire.Submit{SubmissionId: id, Envelope: envelope.Bytes, ResponseByteCount: floodRequestCount * maxResponseSize}
	_ = c.SendWait(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: submit}})
}

func (c client) sendRelease(id uint64) {
	c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Release{Release: id}})
}

// abandonEnvelope submits a new envelope on a new connection, and returns once its submission has ended.
func (f *fixture) abandonEnvelope(submitterID string) {
	flooder := f.dialAs(submitterID)
	flooder.sendCostlySubmit(1, f.buildRequests(submitterID, floodRequestCount))
	// An envelope that need not wait reaches the mempool even if it is released at once.
	flooder.sendRelease(1)
	flooder.exchangePing()
	relaytest.WaitUntil(f.t, "the submission has ended", func() bool {
		const byteCount = maxOpenSubmissionBytes * 4 / 5
		isUnused := f.submissionBudget.ReserveBytes("probe", byteCount)
		if isUnused {
			f.submissionBudget.ReleaseBytes("probe", byteCount)
		}
		return isUnused
	})
	flooder.Close()
}

// The flooder ends each submission before its outcome, as a client does whose calls time out. The
// log applies logRate credits a second in the order of arrival, which gives the quiet submitter's latency.
func TestAbandonedEnvelopesDoNotDelayAQuietSubmitter(t *testing.T) {
	const envelopeCount, logRate, maxLatency = 20, 30_000, time.Second
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		f.addSubmitter("quiet")
		f.addSaturatedClient()
		for range envelopeCount {
			f.abandonEnvelope("backend")
		}
		f.dialAs("quiet").sendSubmit(1, f.buildRequests("quiet", 1).Bytes)
		var backlog []*protocol.Envelope
		for envelope := <-f.submitted; envelope.SubmitterID != "quiet"; envelope = <-f.submitted {
			backlog = append(backlog, envelope)
		}
		if latency := time.Duration(float64(len(backlog)) * floodEnvelopeCost / logRate * float64(time.Second)); latency > maxLatency {
			t.Fatalf("the quiet submitter waits for %s behind %d of %d abandoned envelopes, expected at most %s", latency, len(backlog), envelopeCount, maxLatency)
		}

		f.dialAs("backend").sendCostlySubmit(1, f.buildRequests("backend", floodRequestCount))
		for _, envelope := range backlog {
			f.config.Outcomes.RecordBlock(newBlock(envelope, &state.Outcome{Applied: true}))
		}
		relaytest.WaitUntil(t, "the flooder's next envelope is submitted", func() bool { return len(f.submitted) == 1 })
	})
}

func TestExpiredEnvelopeIsNoLongerAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		f.abandonEnvelope("backend")
		envelope := <-f.submitted
		for _, timestampMS := range []uint64{envelope.NotAfterMS, envelope.NotAfterMS + 1} {
			if count := len(f.config.Outcomes.abandoned); count != 1 {
				t.Fatalf("%d envelopes are abandoned before a block at %d ms, expected 1", count, timestampMS)
			}
			block := newBlock(envelope, new(state.Outcome))
			block.Block.TimestampMS = timestampMS
			f.config.Outcomes.RecordBlock(block)
		}
		if count := len(f.config.Outcomes.abandoned); count != 0 {
			t.Errorf("%d envelopes are abandoned after the expiry, expected 0", count)
		}
	})
}

func TestEndOfLaterSubmissionsAdmitsNoEarlierEnvelope(t *testing.T) {
	const envelopeCount = 12
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		flooder, _ := f.startYielding(t, envelopeCount)
		submittedCount, envelope := len(f.submitted), f.buildRequests("backend", floodRequestCount)
		for range envelopeCount {
			flooder.sendCostlySubmit(envelopeCount, envelope)
			flooder.sendRelease(envelopeCount)
		}
		flooder.exchangePing()
		time.Sleep(4 * yieldInterval)
		if count := len(f.submitted); count > 1 {
			t.Errorf("%d further envelopes were submitted, expected none", count-submittedCount)
		}
	})
}

func TestEnvelopeThatWaitedUntilItsCallerLeavesIsSubmittedOnlyOnceAPeerHasIt(t *testing.T) {
	const envelopeCount = 12
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		flooder, admittedCount := f.startYielding(t, envelopeCount)
		flooder.sendSubmit(envelopeCount, f.signWithLifetime(1, staleLifetime).Bytes)
		flooder.exchangePing()
		relaytest.WaitUntil(t, "all submissions have started", func() bool { return f.countWaiters() == envelopeCount+1 })
		time.Sleep(4 * yieldInterval)
		for id := range uint64(admittedCount) {
			flooder.sendRelease(id)
		}
		relaytest.WaitUntil(t, "the recent envelopes are submitted", func() bool { return admittedCount+len(f.submitted) >= envelopeCount })
		for id := range uint64(envelopeCount) {
			flooder.sendRelease(id)
		}
		flooder.exchangePing()
		time.Sleep(4 * yieldInterval)
		if count := admittedCount + len(f.submitted); count != envelopeCount {
			t.Fatalf("%d envelopes were submitted, expected only the %d recent ones", count, envelopeCount)
		}
		close(f.acknowledged)
		relaytest.WaitUntil(t, "the last envelope is submitted", func() bool { return admittedCount+len(f.submitted) == envelopeCount+1 })
	})
}

// staleLifetime is that of an envelope whose caller is about to leave, even if its clock is slow.
const staleLifetime = mempool.MinAwaitedLifetime - protocol.MaxClockSkew

func (f *fixture) signWithLifetime(requestCount int, lifetime time.Duration) *protocol.Envelope {
	builder := protocol.NewEnvelopeBuilder("backend")
	for index := range requestCount {
		builder.AddRequest(strconv.Itoa(index), "key", make([]byte, protocol.MaxMessageSize))
	}
	return assert.RequireValue(protocol.ParseEnvelope(builder.Sign(f.log.Genesis.ClusterID(), time.Now().Add(lifetime), protocoltest.DeriveKey("backend"))))
}

// sendUntilYielding returns once some of envelopeCount copies of envelope wait for the grant. Their IDs start at 0.
func (f *fixture) sendUntilYielding(flooder client, envelopeCount int, envelope *protocol.Envelope) {
	f.addSaturatedClient()
	waiterCount := f.countWaiters() + envelopeCount
	for id := range uint64(envelopeCount) {
		flooder.sendCostlySubmit(id, envelope)
	}
	relaytest.WaitUntil(f.t, "all submissions have started", func() bool { return f.countWaiters() == waiterCount })
	time.Sleep(4 * yieldInterval)
	if len(f.submitted) == envelopeCount {
		f.t.Fatal("no envelope waits for the grant")
	}
}

// With a slow clock, a new envelope has as little lifetime as one whose caller is about to leave.
func TestWaitingEnvelopesOfASlowClockAreSubmitted(t *testing.T) {
	const envelopeCount = 12
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		// The clock was correct for the connection's first envelope.
		flooder := f.dialAs("backend")
		flooder.sendSubmit(envelopeCount, f.buildRequests("backend", 1).Bytes)
		<-f.submitted
		f.sendUntilYielding(flooder, envelopeCount, f.signWithLifetime(floodRequestCount, mempool.MinAwaitedLifetime))
		for id := range uint64(envelopeCount) {
			relaytest.WaitUntil(t, "the next envelope is submitted", func() bool { return len(f.submitted) > 0 })
			<-f.submitted
			flooder.sendRelease(id)
		}
	})
}

func TestStaleEnvelopesDoNotDelayAFreshOne(t *testing.T) {
	const envelopeCount = 24
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		flooder := f.dialAs("backend")
		f.sendUntilYielding(flooder, envelopeCount, f.signWithLifetime(floodRequestCount, staleLifetime))
		for id := range uint64(4) {
			flooder.sendRelease(id)
		}
		flooder.sendSubmit(envelopeCount, f.buildRequests("backend", 1).Bytes)
		relaytest.WaitUntil(t, "the fresh envelope is submitted", func() bool { return len(f.submitted) > 0 && len((<-f.submitted).Requests) == 1 })
	})
}

func (f *fixture) countWaiters() (count int) {
	f.config.Outcomes.mutex.Lock()
	defer f.config.Outcomes.mutex.Unlock()
	for _, waiters := range f.config.Outcomes.waiters {
		count += len(waiters)
	}
	return count
}
