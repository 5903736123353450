package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

var (
	firstTwo   = protocol.NewPartySet(1, 2)
	firstThree = protocol.NewPartySet(1, 2, 3)
)

func modifyResults(modify func(*wire.Results)) behavior {
	return func(_ *wire.ClientRequest, answerHonestly func() *wire.Results) *wire.ClientResponse {
		results := answerHonestly()
		modify(results)
		return answerWith(results)
	}
}

func TestTwoFaultyCoordinatorsCostOnlyTime(t *testing.T) {
	for name, behave := range map[string]behavior{
		"accepts and never answers": omitResponse,
		"refuses and logs":          refuseWith(wire.Refusal_CODE_FORBIDDEN, "false"),
		"not_found for a submit":    refuseWith(wire.Refusal_CODE_NOT_FOUND, "false"),
		"false signature":           modifyResults(func(results *wire.Results) { results.Signatures[40] ^= 1 }),
		"false entry":               modifyResults(func(results *wire.Results) { results.Entries[0][1] ^= 1 }),
		"empty results":             modifyResults(func(results *wire.Results) { results.Reset() }),
		"empty response":            func(*wire.ClientRequest, func() *wire.Results) *wire.ClientResponse { return &wire.ClientResponse{} },
		"busy":                      failWith(wire.Failure_REASON_BUSY),
		"unavailable":               failWith(wire.Failure_REASON_UNAVAILABLE),
		"not admitted":              failWith(wire.Failure_REASON_NOT_ADMITTED),
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.setBehavior(firstTwo, behave)
			request := newRequest("a")
			c.requireReceipt(request, c.signRequest(request))
			if count := c.countEnvelopes(); count != 1 {
				t.Fatalf("the request went out in %d envelopes, expected 1", count)
			}
			waitUntil(t, "party 1 has been penalized", func() bool { return c.getPartyState(1).probation > 0 })
		})
	}
}

func TestHedgeReachesTwoPartiesAndCancelsTheLosers(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(firstTwo, omitResponse)
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	waitUntil(t, "both silent parties have a cancellation", func() bool {
		return len(c.listReceived(func(request receivedRequest) bool { return request.GetCancel() && firstTwo.Contains(request.party) })) == 2
	})
}

func TestPartialAnswerIsCompletedWithNarrowedPositions(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(protocol.NewPartySet(1), func(request *wire.ClientRequest, _ func() *wire.Results) *wire.ClientResponse {
		if request.GetSubmit() != nil {
			request = &wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{Envelope: request.GetSubmit().Envelope, Positions: []uint32{1}}}}
		}
		return answerWith(c.answerRequest(request, protocoltest.GetPublicKey(c.client.submitterKey)))
	})
	requests := []Request{newRequest("a"), newRequest("b"), newRequest("c")}
	results, err := c.client.SignBatch(t.Context(), requests)
	assert.RequireNoError(t, err)
	for position, request := range requests {
		c.requireReceipt(request, results[position])
	}
	// A hedge before the partial answer would ask for all positions.
	for _, submit := range c.listSubmits() {
		if positions := submit.GetSubmit().Positions; positions != nil && !slices.Equal(positions, []uint32{0, 2}) {
			t.Fatalf("%s was asked for positions %v, expected [0 2]", submit.party, positions)
		}
	}
}

func TestRefusalsNeedEnoughMatchingAnswers(t *testing.T) {
	forbid := refuseWith(wire.Refusal_CODE_FORBIDDEN, "frozen")
	deny := refuseWith(wire.Refusal_CODE_NOT_FOUND, "absent")
	type assignment map[protocol.PartySet]behavior
	for name, current := range map[string]struct {
		isFetch   bool
		behaviors assignment
		expected  Code
	}{
		"two refusals":   {false, assignment{firstTwo: forbid}, CodeUnavailable},
		"three refusals": {false, assignment{firstThree: forbid}, CodeForbidden},
		"other detail":   {false, assignment{firstTwo: forbid, protocol.NewPartySet(3): refuseWith(wire.Refusal_CODE_FORBIDDEN, "other")}, CodeUnavailable},
		"other code":     {false, assignment{firstTwo: forbid, protocol.NewPartySet(3): refuseWith(wire.Refusal_CODE_UNKNOWN_KEY, "frozen")}, CodeUnavailable},
		"one party thrice": {false, assignment{firstTwo: modifyResults(func(results *wire.Results) {
			results.Reset()
			results.Refusals = slices.Repeat([]*wire.Refusal{{Code: wire.Refusal_CODE_FORBIDDEN}}, 3)
		})}, CodeUnavailable},
		"two not_found":   {true, assignment{firstTwo: deny}, CodeUnavailable},
		"three not_found": {true, assignment{firstThree: deny}, CodeNotFound},
		"forbidden fetch": {true, assignment{firstThree: forbid}, CodeForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			if current.expected == CodeUnavailable {
				c.client.callTimeout = time.Second
			}
			c.setBehavior(protocol.AllParties, failWith(wire.Failure_REASON_UNAVAILABLE))
			for parties, behave := range current.behaviors {
				c.setBehavior(parties, behave)
			}
			if current.isFetch {
				requireCode(t, c.fetchReceipt("a").Err, current.expected)
			} else {
				requireCode(t, c.signRequest(newRequest("a")).Err, current.expected)
			}
		})
	}
}

func TestReceiptOverridesTwoNotFoundAnswers(t *testing.T) {
	c := startCluster(t)
	request := newRequest("a")
	c.requireReceipt(request, c.signRequest(request))
	c.setBehavior(protocol.NewPartySet(2, 3), refuseWith(wire.Refusal_CODE_NOT_FOUND, "absent"))
	c.requireReceipt(request, c.fetchReceipt("a"))
}

func TestRefusalIsConfirmedDespiteTwoSilentParties(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(protocol.NewPartySet(2, 3), omitResponse)
	requireCode(t, c.signRequest(Request{"a", frozenKeyID, []byte("payout")}).Err, CodeForbidden)
	requireCode(t, c.fetchReceipt("a").Err, CodeNotFound)
}

func TestBusyClusterIsUnavailableAndNotOverloaded(t *testing.T) {
	c := startCluster(t)
	c.client.callTimeout = time.Second
	c.setBehavior(protocol.AllParties, failWith(wire.Failure_REASON_BUSY))
	requireCode(t, c.signRequest(newRequest("a")).Err, CodeUnavailable)
	if count := len(c.listSubmits()); count > 2*protocol.PartyCount {
		t.Fatalf("got %d attempts, expected backoff to allow at most %d", count, 2*protocol.PartyCount)
	}
}

func TestUnadmittedSubmitterGetsTheCause(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(protocol.AllParties, failWith(wire.Failure_REASON_NOT_ADMITTED))
	err := c.signRequest(newRequest("a")).Err
	requireCode(t, err, CodeUnavailable)
	if !strings.Contains(err.Detail, "did not admit") {
		t.Fatalf("detail %q does not name the cause", err.Detail)
	}
}

func TestPausedAndDeadPartiesAreAvoided(t *testing.T) {
	c := startCluster(t)
	c.mutex.Lock()
	c.paused = protocol.NewPartySet(1)
	c.mutex.Unlock()
	c.setBehavior(protocol.NewPartySet(2), func(*wire.ClientRequest, func() *wire.Results) *wire.ClientResponse {
		c.stop[1]()
		return nil
	})
	for i := range 3 * protocol.PartyCount {
		request := newRequest(fmt.Sprint(i))
		c.requireReceipt(request, c.signRequest(request))
	}
	waitUntil(t, "the five other parties are preferred", func() bool {
		return protocol.NewPartySet(c.client.pool.selectParties(time.Now(), protocol.Quorum, protocol.AllParties)...) == protocol.AllParties&^firstTwo
	})
}

func TestMissingQuorumNamesTheParties(t *testing.T) {
	c := startCluster(t)
	for _, id := range firstThree.Members() {
		c.stop[id-1]()
	}
	waitUntil(t, "the client is not ready", func() bool { return c.client.pool.getReadyParties().Count() < protocol.Quorum })
	err := c.signRequest(newRequest("a")).Err
	requireCode(t, err, CodeUnavailable)
	if !strings.Contains(err.Detail, "4 of 7 parties") || !strings.Contains(err.Detail, firstThree.String()) || c.countEnvelopes() != 0 {
		t.Fatalf("got detail %q and %d envelopes, expected the missing parties and no envelope", err.Detail, c.countEnvelopes())
	}
	c.requireNoLoad()
}

func TestProbationEndsThroughAValidProbe(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(protocol.NewPartySet(1), modifyResults(func(results *wire.Results) { results.Salts[0] ^= 1 }))
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	waitUntil(t, "party 1 has failed a probe", func() bool {
		return len(c.listReceived(func(request receivedRequest) bool { return request.party == 1 && request.GetSubmit() != nil })) > 1
	})
	if c.client.sendProbe(1, "a") || !c.getPartyState(1).isOnProbation {
		t.Fatal("a false receipt ended the probation")
	}
	c.setBehavior(protocol.AllParties, behaveHonestly)
	waitUntil(t, "party 1 is reinstated", func() bool { return !c.getPartyState(1).isOnProbation })
}
