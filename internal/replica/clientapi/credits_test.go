package clientapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
)

func TestPongGrantsCreditsOnlyToASubmitter(t *testing.T) {
	f := startFixture(t)
	if grant := f.dialAs("backend").exchangePing().Grant; grant.GetCreditCount() < 1000 || grant.Saturated || grant.EnvelopeGapUs != 0 {
		t.Errorf("the only submitter got %v, expected the whole window", grant)
	}
	if grant := f.dialAs("anonymous").exchangePing().Grant; grant != nil {
		t.Errorf("an anonymous client got %v, expected nil", grant)
	}
}

func (f *fixture) addSaturatedClient() {
	other := f.window.AddClient("other")
	other.OpenTicket(time.Now(), 1, 1).MarkSubmitted(time.Now().Add(-time.Minute), 0)
	// A sample from the future does not decay during the test.
	other.OpenTicket(time.Now(), 1, 1).MarkSubmitted(time.Now().Add(time.Hour), time.Minute)
	relaytest.WaitUntil(f.t, "the other client is saturated", func() bool { return f.window.GetStatus(time.Now()).SaturatedCount == 1 })
}

// startYielding returns once a flooder's first admittedCount envelopes are submitted, and has checked that the others wait.
func (f *fixture) startYielding(t *testing.T, envelopeCount uint64) (flooder client, admittedCount int) {
	f.addSaturatedClient()
	const requestCount = 60
	flooder, envelope := f.dialAs("backend"), f.buildRequests("backend", requestCount)
	for id := range envelopeCount {
		submit := &wire.Submit{SubmissionId: id, Envelope: envelope.Bytes, ResponseByteCount: requestCount * maxResponseSize}
		flooder.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: submit}})
	}
	flooder.exchangePing()
	admittedCount = 1 + int(credit.MaxCallCost/credit.ComputeCost(requestCount, len(envelope.Bytes)+requestCount*maxResponseSize))
	for range admittedCount {
		<-f.submitted
	}
	time.Sleep(4 * yieldInterval)
	if extraCount := len(f.submitted); extraCount > 1 {
		t.Fatalf("%d of %d envelopes were submitted, expected at most %d", admittedCount+extraCount, envelopeCount, admittedCount+1)
	}
	return flooder, admittedCount
}

func TestEnvelopeBeyondTheGrantWaitsForEarlierOnesWhileOthersAreSaturated(t *testing.T) {
	const envelopeCount = 12
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		flooder, admittedCount := f.startYielding(t, envelopeCount)
		for id := range uint64(admittedCount) {
			flooder.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Release{Release: id}})
		}
		relaytest.WaitUntil(t, "all envelopes are submitted", func() bool { return admittedCount+len(f.submitted) == envelopeCount })
	})
}

func TestEnvelopeBeyondTheGrantIsSubmittedOnceAPeerHasIt(t *testing.T) {
	const envelopeCount = 12
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		_, admittedCount := f.startYielding(t, envelopeCount)
		close(f.acknowledged)
		synctest.Wait()
		if count := admittedCount + len(f.submitted); count != envelopeCount {
			t.Errorf("%d envelopes were submitted at the acknowledgement, expected %d", count, envelopeCount)
		}
	})
}
