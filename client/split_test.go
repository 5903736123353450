package client

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

const oldPrefix = "old-"

// waitForArchive reports whether request concerns an envelope that waits for the archive. Once that is
// back, it orders the waiting envelopes, also those that the client has released.
func (p *fakeParty) waitForArchive(request *wire.ClientRequest) bool {
	if !p.cluster.isArchiveDown.Load() {
		for _, submit := range p.waiting {
			p.sendResponse(&wire.ClientResponse{Body: &wire.ClientResponse_Outcome{Outcome: p.orderEnvelope(submit)}})
		}
		p.waiting = nil
		return false
	}
	if job := request.GetJob(); job != nil && slices.ContainsFunc(p.waiting, func(submit *wire.Submit) bool { return submit.SubmissionId == job.SubmissionId }) {
		p.sendResponse(&wire.ClientResponse{Body: &wire.ClientResponse_Result{Result: &wire.JobResult{SessionId: job.SessionId, Refusal: "released"}}})
		p.addNonces(job.CountNonces())
		return true
	}
	if request.GetSubmit() == nil {
		return false
	}
	report := &wire.OldPositions{SubmissionId: request.GetSubmit().SubmissionId}
	for position, submitted := range assert.RequireValue(protocol.ParseFrame(request.GetSubmit().Envelope)).Requests {
		if bytes.HasPrefix(submitted.ID, []byte(oldPrefix)) {
			report.Positions = append(report.Positions, uint32(position))
		}
	}
	if len(report.Positions) > 0 {
		p.waiting = append(p.waiting, request.GetSubmit())
		p.sendResponse(&wire.ClientResponse{Body: &wire.ClientResponse_OldPositions{OldPositions: report}})
	}
	return len(report.Positions) > 0
}

func (c *fakeCluster) isLogged(requestID string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.indexes[requestID] != 0
}

// startBatch returns a function that waits for the results.
func (c *fakeCluster) startBatch(requests ...Request) (waitForResults func() []Result) {
	results := make(chan []Result, 1)
	go func() {
		received, _ := c.client.SignBatch(c.t.Context(), requests)
		results <- received
	}()
	return func() []Result { return <-results }
}

func TestFreshRequestsDoNotWaitForTheArchive(t *testing.T) {
	c := startClusterWithTimeout(t, 3*time.Second)
	c.requireReceipt(newRequest("logged"), c.signRequest(newRequest("logged")))
	c.isArchiveDown.Store(true)
	// Two parties report other positions, which must neither prevent nor change the split.
	c.setBehavior(protocol.NewPartySet(1, 2), func(response *wire.ClientResponse) bool {
		if report := response.GetOldPositions(); report != nil {
			report.Positions = []uint32{0}
		}
		return true
	})
	requests := []Request{newRequest("fresh"), newRequest(oldPrefix + "1"), {RequestID: "logged", KeyID: testKeyID, Message: []byte("other")}, {RequestID: "refused", KeyID: frozenKeyID, Message: []byte("payout")}}
	results := c.startBatch(requests...)()
	c.requireReceipt(requests[0], results[0])
	requireCode(t, results[1].Err, CodeUnavailable)
	requireCode(t, results[2].Err, CodeRequestIDConflict)
	// The first envelope is still valid, and would log the request after the end of the freeze.
	requireCode(t, results[3].Err, CodeUnavailable)
	c.requireNoLoad()
}

func TestRefusalAfterASplitWaitsForTheFirstEnvelope(t *testing.T) {
	// The wait lasts for a ninth of the timeout.
	c := startClusterWithTimeout(t, 9*CallTimeout)
	c.isArchiveDown.Store(true)
	requests := []Request{newRequest(oldPrefix + "1"), newRequest("fresh"), {RequestID: "early", KeyID: testPrefix + "1", Message: []byte("payout")}, {RequestID: "refused", KeyID: frozenKeyID, Message: []byte("payout")}}
	waitForResults := c.startBatch(requests...)
	waitUntil(t, "the fresh part is applied", func() bool { return c.isLogged("fresh") })
	c.mutex.Lock()
	c.createKey([]byte(testPrefix + "1"))
	c.mutex.Unlock()
	c.isArchiveDown.Store(false)
	results := waitForResults()
	for position, request := range requests[:3] {
		c.requireReceipt(request, results[position])
	}
	requireCode(t, results[3].Err, CodeForbidden)
	c.requireNoLoad()
}

func TestOldRequestsWaitOutsideTheGrant(t *testing.T) {
	c := startCluster(t)
	c.isArchiveDown.Store(true)
	requests := make([]Request, 20)
	for i := range requests {
		requests[i] = newRequest(fmt.Sprint(oldPrefix, i))
	}
	waitForResults := c.startBatch(requests...)
	waitUntil(t, "the envelope is reported", func() bool { return c.readMetric("custody_client_split_envelopes_total") == 1 })
	c.requireNoLoad()
	c.isArchiveDown.Store(false)
	for position, result := range waitForResults() {
		c.requireReceipt(requests[position], result)
	}
	if count := c.countEnvelopes(); count != 1 {
		t.Errorf("the parties have applied %d envelopes, expected only the first, which has no fresh request", count)
	}
	c.requireNoLoad()
}

// The first request with the ID is old only because of the payout that it replaces.
func TestSplitKeepsTheOrderOfRequestsWithOneID(t *testing.T) {
	c := startClusterWithTimeout(t, time.Minute)
	c.isArchiveDown.Store(true)
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if report := response.GetOldPositions(); report != nil {
			report.Positions = []uint32{0, 1}
		}
		return true
	})
	requests := []Request{newRequest(oldPrefix + "1"), newRequest("repeated"), {RequestID: "repeated", KeyID: testKeyID, Message: []byte("other")}, newRequest("fresh")}
	waitForResults := c.startBatch(requests...)
	waitUntil(t, "the fresh part is applied", func() bool { return c.isLogged("fresh") })
	c.isArchiveDown.Store(false)
	results := waitForResults()
	c.requireReceipt(requests[1], results[1])
	requireCode(t, results[2].Err, CodeRequestIDConflict)
}

func TestExcessOfOldRequestsTakesNoCreditsFromNewOnes(t *testing.T) {
	c := startClusterWithTimeout(t, time.Minute)
	c.isArchiveDown.Store(true)
	requests := newLargeBatch(1500)
	for i := range requests {
		requests[i].RequestID = oldPrefix + requests[i].RequestID
	}
	waitForResults := c.startBatch(requests...)
	waitUntil(t, "the batch is started", func() bool { return c.readMetric("custody_client_split_envelopes_total") > 0 })
	waitUntil(t, "the batch is sent", func() bool { return c.readMetric("custody_client_waiting_requests") == 0 })
	c.requireNoLoad()
	c.requireReceipt(newRequest("fresh"), c.signRequest(newRequest("fresh")))
	c.isArchiveDown.Store(false)
	counts := map[Code]int{}
	for _, result := range waitForResults() {
		counts[result.Err.Code]++
	}
	if len(counts) != 2 || counts[CodeUnknownKey] == 0 || counts[CodeUnavailable] == 0 {
		t.Errorf("the codes are %v, expected the parties' answer to the requests that waited, and unavailable for the others", counts)
	}
}

// The batcher's gap merges the two calls, or else the test repeats them. The archive never answers.
func TestRefusalBesideAnotherCallersOldRetryIsUnavailableEarly(t *testing.T) {
	const callTimeout = 18 * time.Second
	c := startClusterWithTimeout(t, callTimeout)
	c.isArchiveDown.Store(true)
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if pong := response.GetPong(); pong != nil {
			pong.Grant = &wire.Grant{CreditCount: 8000, EnvelopeGapUs: 300_000}
		}
		return true
	})
	var result Result
	for range 20 {
		c.startBatch(newRequest(oldPrefix + "1"))
		if result = c.signRequest(Request{RequestID: "refused", KeyID: frozenKeyID, Message: []byte("payout")}); result.Err.Code != CodeForbidden {
			break
		}
	}
	requireCode(t, result.Err, CodeUnavailable)
	if !strings.Contains(result.Err.Detail, "can still log it") {
		t.Errorf("the detail is %q, expected the end of the short wait, not that of the call", result.Err.Detail)
	}
}
