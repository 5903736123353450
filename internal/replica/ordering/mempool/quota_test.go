package mempool

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// fillQuota adds envelopes with the acknowledgements of holders to party 1 until one is refused.
func (c *cluster) fillQuota(submitterID string, size, requestCount int, holders ...protocol.PartyID) {
	requests := make([]protocol.Request, requestCount)
	for {
		envelope := c.createEnvelope(submitterID, size)
		envelope.Requests = requests
		for _, holder := range holders {
			c.cores[1].ReceiveAcknowledgements(holder, []Acknowledgement{{Digest: envelope.Digest}})
		}
		if err := c.addEnvelope(1, envelope, Direct); err != nil {
			requireEqual(c.t, "refusal", err, ErrFull)
			return
		}
	}
}

func TestBusySubmittersLeaveRoomForAQuietOne(t *testing.T) {
	c := newCluster(t)
	c.fillQuota("helped", 1<<20, 0, 2, 3, 4)
	for i := range 5 {
		c.fillQuota(fmt.Sprint("busy-", i), 1<<20, 0)
	}
	c.submitTo(c.createEnvelope("quiet", envelopeSize), 1)
	if used := c.cores[1].quotas.usedBytes; used > maxPoolBytes {
		t.Fatalf("pool uses %d bytes, the limit is %d", used, maxPoolBytes)
	}
}

func TestQuotaCountsParsedRequests(t *testing.T) {
	c := newCluster(t)
	c.fillQuota("a", 2*protocol.MaxEnvelopeRequests, protocol.MaxEnvelopeRequests)
	if parsedBytes := len(c.cores[1].entries) * protocol.MaxEnvelopeRequests * RequestOverhead; parsedBytes > capacityBytes/2 {
		t.Fatalf("one submitter holds %d parsed bytes, the limit is %d", parsedBytes, capacityBytes/2)
	}
}

func TestCopiesOfAProposalAreBoundedAndDoNotBlockEachOther(t *testing.T) {
	c := newCluster(t)
	c.effectKey = "proposal"
	var accepted []*protocol.Envelope
	for i := range 100 {
		envelope := c.createEnvelope("", 100)
		envelope.Kind = protocol.KindGovernance
		if err := c.addEnvelope(protocol.PartyID(i%protocol.PartyCount+1), envelope, Direct); err == nil {
			accepted = append(accepted, envelope)
		} else if !errors.Is(err, ErrFull) {
			t.Fatal(err)
		}
	}
	requireEqual(t, "accepted copies", len(accepted), protocol.PartyCount)
	c.advanceTime(time.Second)
	if !slices.ContainsFunc(accepted, func(envelope *protocol.Envelope) bool { return c.listReady(envelope) == protocol.AllParties }) {
		t.Fatal("no copy is ready")
	}
}

func TestQuotaCountsSmallEnvelopes(t *testing.T) {
	c := newCluster(t)
	c.fillQuota("a", 100, 1)
	requireEqual(t, "count without acknowledgements", len(c.cores[1].accepted), maxAccountEnvelopes)
	c.fillQuota("a", 100, 1, 2)
	requireEqual(t, "count with one acknowledgement", len(c.cores[1].accepted), maxAccountEnvelopes*3/2)
	c.submitTo(c.createEnvelope("b", 100), 1)
}
