package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/sdk"
	"github.com/purlane/custody/test/assert"
)

var (
	firstTwo   = protocol.NewPartySet(1, 2)
	firstThree = protocol.NewPartySet(1, 2, 3)
)

// rewriteProofs returns a behavior that modifies each result with entries.
func rewriteProofs(modify func(*wire.JobResult)) behavior {
	return func(response *wire.ClientResponse) bool {
		if response.GetResult().GetEntries() != nil {
			modify(response.GetResult())
		}
		return true
	}
}

func rewriteOutcomes(modify func(*wire.ClientResponse, *wire.Outcome)) behavior {
	return func(response *wire.ClientResponse) bool {
		if outcome := response.GetOutcome(); outcome != nil {
			modify(response, outcome)
		}
		return true
	}
}

func refuseWith(detail string) behavior {
	return rewriteOutcomes(func(_ *wire.ClientResponse, outcome *wire.Outcome) {
		outcome.Refusals = []*wire.Refusal{{Code: wire.Refusal_CODE_FORBIDDEN, Detail: detail}}
	})
}

func failWith(reason wire.Failure_Reason) behavior {
	return rewriteOutcomes(func(response *wire.ClientResponse, outcome *wire.Outcome) {
		response.Body = &wire.ClientResponse_Failure{Failure: &wire.Failure{Reason: reason, SubmissionId: outcome.SubmissionId}}
	})
}

// falsifications apply to the result for the requests a, a and b. The repeated one has
// another salt, so only its entry is sent whole.
var falsifications = map[string]func(*wire.JobResult){
	"share":                 func(r *wire.JobResult) { r.Shares[0] ^= 1 },
	"short shares":          func(r *wire.JobResult) { r.Shares = r.Shares[1:] },
	"salt":                  func(r *wire.JobResult) { r.Entries.Salts[0] ^= 1 },
	"short salts":           func(r *wire.JobResult) { r.Entries.Salts = r.Entries.Salts[1:] },
	"no entries":            func(r *wire.JobResult) { r.Entries = nil },
	"missing entry":         func(r *wire.JobResult) { r.Entries.Entries = nil },
	"missing index":         func(r *wire.JobResult) { r.Entries.IndexDeltas = r.Entries.IndexDeltas[1:] },
	"missing timestamp":     func(r *wire.JobResult) { r.Entries.TimestampDeltas = r.Entries.TimestampDeltas[1:] },
	"entry type":            func(r *wire.JobResult) { r.Entries.Entries[0][0]++ },
	"two entries at index":  func(r *wire.JobResult) { r.Entries.Entries[0][1] ^= 1 },
	"entry timestamp":       func(r *wire.JobResult) { r.Entries.TimestampDeltas[1]++ },
	"previous index":        func(r *wire.JobResult) { r.Entries.PreviousDistances[2]++ },
	"index":                 func(r *wire.JobResult) { r.Entries.IndexDeltas[0]-- },
	"index beyond the tree": func(r *wire.JobResult) { r.Entries.IndexDeltas[2] = math.MaxInt64 },
	"proof":                 func(r *wire.JobResult) { r.Proof[0] ^= 1 },
	"no checkpoint":         func(r *wire.JobResult) { r.Checkpoint = nil },
	"root":                  func(r *wire.JobResult) { r.Checkpoint.Root[0] ^= 1 },
	"four cosignatures":     func(r *wire.JobResult) { r.Checkpoint.Cosignatures = r.Checkpoint.Cosignatures[1:] },
	"repeated cosignature":  func(r *wire.JobResult) { r.Checkpoint.Cosignatures[1] = r.Checkpoint.Cosignatures[0] },
	"timestamp":             func(r *wire.JobResult) { r.Checkpoint.Cosignatures[0].Timestamp = math.MaxInt64 },
	"entry of another ID": func(r *wire.JobResult) { // b gets the proven entry of a.
		entries := r.Entries
		entries.IndexDeltas[2], entries.PreviousDistances[2], entries.TimestampDeltas = 0, 0, entries.TimestampDeltas[:1]
		entries.Entries, entries.Salts = slices.Repeat(entries.Entries, 2), slices.Repeat(entries.Salts, 2)
	},
	"retry rebuilt with its own salt": func(r *wire.JobResult) {
		entries := r.Entries
		entries.PreviousDistances[1], entries.Entries, entries.Salts = entries.PreviousDistances[0], nil, nil
		entries.TimestampDeltas = append(entries.TimestampDeltas, 0)
	},
}

func newTriple(round int) []Request {
	return []Request{newRequest(fmt.Sprint("a", round)), newRequest(fmt.Sprint("b", round)), newRequest(fmt.Sprint("a", round))}
}

func TestFalseResultsAreRejected(t *testing.T) {
	for name, modify := range falsifications {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var resultCount atomic.Int32
			c.setBehavior(protocol.AllParties, rewriteProofs(func(result *wire.JobResult) {
				if name == "share" { // Equal changes of all four shares could cancel.
					clear(result.Shares)
				}
				modify(result)
				if resultCount.Add(1) > 5*protocol.PayoutThreshold {
					cancel()
				}
			}))
			for _, result := range assert.RequireValue(c.client.SignBatch(ctx, newTriple(0))) {
				requireCode(t, result.Err, CodeUnavailable)
			}
		})
	}
}

func TestTwoFaultyPartiesCostOnlyTime(t *testing.T) {
	behaviors := map[string]behavior{
		"pause":            func(*wire.ClientResponse) bool { return false },
		"withhold results": func(response *wire.ClientResponse) bool { return response.GetResult() == nil },
		"withhold nonces":  func(response *wire.ClientResponse) bool { return response.GetCommitments() == nil },
		"false refusal":    refuseWith("false detail"),
		"busy":             failWith(wire.Failure_REASON_BUSY),
		"not admitted":     failWith(wire.Failure_REASON_NOT_ADMITTED),
		"refuse jobs":      rewriteProofs(func(result *wire.JobResult) { result.Refusal = "no" }),
		"false tree head":  rewriteOutcomes(func(_ *wire.ClientResponse, outcome *wire.Outcome) { outcome.TreeSize++ }),
		"false keys and commitments": func(response *wire.ClientResponse) bool {
			for _, key := range response.GetKeys().GetKeys() {
				key.PublicKey[0] ^= 1
			}
			clear(response.GetCommitments().GetCommitments())
			return true
		},
	}
	for name, modify := range falsifications {
		behaviors[name] = rewriteProofs(modify)
	}
	for name, behave := range behaviors {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			var hasActed atomic.Bool
			c.setBehavior(firstTwo, func(response *wire.ClientResponse) bool {
				original := proto.CloneOf(response)
				isSent := behave(response)
				hasActed.CompareAndSwap(false, !isSent || !proto.Equal(original, response))
				return isSent
			})
			for round := 0; round < 4 || !hasActed.Load(); round++ {
				requests := newTriple(round)
				for position, result := range assert.RequireValue(c.client.SignBatch(t.Context(), requests)) {
					c.requireReceipt(requests[position], result)
				}
			}
			for _, id := range (protocol.AllParties &^ firstTwo).ListMembers() {
				if invalidCount := c.readMetric("custody_coordinator_faults_total", id.String(), "invalid_share"); invalidCount != 0 {
					t.Errorf("honest %s is blamed for %v invalid results", id, invalidCount)
				}
			}
		})
	}
}

func TestRefusalNeedsThreeMatchingAnswers(t *testing.T) {
	c := startCluster(t)
	c.setBehavior(firstTwo, refuseWith("first detail"))
	c.setBehavior(protocol.NewPartySet(3, 4), refuseWith("second detail"))
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	if err := c.signRequest(Request{RequestID: "b", KeyID: frozenKeyID, Message: []byte("payout")}).Err; err == nil || err.Detail != "honest detail" {
		t.Fatalf("got error %v, expected the detail of the three matching parties", err)
	}
}

func TestLaterHeadIsSignedIfTheOutcomeHeadHasNoQuorum(t *testing.T) {
	c := startCluster(t)
	c.mutex.Lock()
	c.skipsOutcomeHeads = true
	c.mutex.Unlock()
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	assert.RequireNoError(t, c.auditor.VerifyCancellation(assert.RequireValue(c.client.Cancel(t.Context(), "b", testKeyID)).Cancellation))
}

func TestCancellationOrReceiptDecidesAnID(t *testing.T) {
	c := startCluster(t)
	c.requireReceipt(newRequest("signed"), c.signRequest(newRequest("signed")))
	c.requireReceipt(newRequest("signed"), Result{Receipt: assert.RequireValue(c.client.Cancel(t.Context(), "signed", testKeyID)).Receipt})
	first, second := assert.RequireValue(c.client.Cancel(t.Context(), "a", testKeyID)), assert.RequireValue(c.client.Cancel(t.Context(), "a", testKeyID))
	assert.RequireNoError(t, c.auditor.VerifyCancellation(first.Cancellation))
	if !bytes.Equal(first.Cancellation.Entry, second.Cancellation.Entry) {
		t.Errorf("a repeated cancellation has another entry")
	}
	requireCode(t, c.signRequest(newRequest("a")).Err, CodeCancelled)
	requireCode(t, c.fetchReceipt("a").Err, CodeCancelled)
}

func TestCauseOfAnEndedContextIsNoAnswer(t *testing.T) {
	c := startCluster(t)
	c.requireReceipt(newRequest("signed"), c.signRequest(newRequest("signed")))
	assert.RequireValue(c.client.Cancel(t.Context(), "cancelled", testKeyID))
	cancelled := c.fetchReceipt("cancelled").Err
	for _, cause := range []error{
		cancelled, cancelled.Cause, sdk.ErrArchived, sdk.ErrOverloaded,
		&sdk.ConflictError{KeyID: testKeyID}, &sdk.RefusalError{Code: wire.Refusal_CODE_NOT_FOUND},
	} {
		for _, endsAfterSending := range []bool{false, true} {
			ctx, cancel := context.WithCancelCause(t.Context())
			returned := make(chan struct{})
			c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
				if response.GetOutcome() != nil && endsAfterSending {
					cancel(cause)
					<-returned
				}
				return true
			})
			if !endsAfterSending {
				cancel(cause)
			}
			result, err := c.client.CancelRequest(ctx, newRequest("signed"))
			close(returned)
			c.requireNoLoad()
			if result != (CancelResult{}) || AsError(err).Code != CodeUnavailable || !errors.Is(err, cause) {
				t.Errorf("cause %q, endsAfterSending %t: got result %+v and error %v, expected unavailable with that cause", cause, endsAfterSending, result, err)
			}
		}
	}
}

func TestLookupReadsTheMessageFromAnyPartyThatHasIt(t *testing.T) {
	c := startCluster(t)
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	replaceMessages := func(message []byte) behavior {
		return rewriteProofs(func(result *wire.JobResult) {
			for i := range result.Messages {
				result.Messages[i] = message
			}
		})
	}
	c.setBehavior(protocol.AllParties, replaceMessages(nil))
	requireCode(t, c.fetchReceipt("a").Err, CodeArchived)
	_, err := c.client.Cancel(t.Context(), "a", testKeyID)
	requireCode(t, AsError(err), CodeArchived)
	c.requireReceipt(newRequest("a"), Result{Receipt: assert.RequireValue(c.client.CancelRequest(t.Context(), newRequest("a"))).Receipt})
	c.setBehavior(firstTwo, replaceMessages([]byte("not the logged message")))
	c.setBehavior(protocol.NewPartySet(7), nil)
	results := make([]Result, 50)
	var calls sync.WaitGroup
	for i := range results {
		calls.Go(func() { results[i] = c.fetchReceipt("a") })
	}
	calls.Wait()
	for _, result := range results {
		c.requireReceipt(newRequest("a"), result)
	}
}

func TestSlowArchiveIsNotReportedAsArchived(t *testing.T) {
	c := startCluster(t)
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	var pendingCount atomic.Int64
	// The archives answer after more than two rounds of reads.
	c.setBehavior(protocol.AllParties, rewriteProofs(func(result *wire.JobResult) {
		if len(result.Messages) > 0 && pendingCount.Add(1) <= 3*protocol.PartyCount {
			result.Messages, result.HasPendingMessages = make([][]byte, len(result.Messages)), true
		}
	}))
	c.requireReceipt(newRequest("a"), c.fetchReceipt("a"))

	withholdMessages := func(isPending bool) behavior {
		return rewriteProofs(func(result *wire.JobResult) {
			result.Messages, result.HasPendingMessages = make([][]byte, len(result.Messages)), isPending
		})
	}
	c.setBehavior(protocol.AllParties, withholdMessages(true))
	_, err := c.client.CancelRequest(t.Context(), Request{RequestID: "a", KeyID: testKeyID, Message: []byte("another message")})
	requireCode(t, AsError(err), CodeRequestIDConflict)
	c.setBehavior(protocol.AllParties&^firstTwo, withholdMessages(false))
	requireCode(t, c.fetchReceipt("a").Err, CodeArchived)
}

func TestArchivedMessageFailsNoOtherLookup(t *testing.T) {
	c := startCluster(t)
	archived, kept := Request{RequestID: "archived", KeyID: testKeyID, Message: []byte("old payout")}, newRequest("kept")
	assert.RequireValue(c.client.SignBatch(t.Context(), []Request{archived, kept}))
	c.setBehavior(protocol.AllParties, rewriteProofs(func(result *wire.JobResult) {
		for i, message := range result.Messages {
			if bytes.Equal(message, archived.Message) {
				result.Messages[i] = nil
			}
		}
	}))
	// These parties answer pings, so only a timeout ends the search for the message.
	c.setBehavior(firstTwo, func(response *wire.ClientResponse) bool { return response.GetResult() == nil })
	results := make([]Result, 40)
	var calls sync.WaitGroup
	for i := range results {
		calls.Go(func() { results[i] = c.fetchReceipt([]string{"archived", "kept"}[i%2]) })
	}
	calls.Wait()
	for i := 0; i < len(results); i += 2 {
		requireCode(t, results[i].Err, CodeArchived)
		c.requireReceipt(kept, results[i+1])
	}
}

func TestCancellationOfAnotherMessageIsAConflictAndSignsNothing(t *testing.T) {
	c := startCluster(t)
	logged := Request{RequestID: "a", KeyID: testKeyID, Message: []byte("pay another account")}
	c.requireReceipt(logged, c.signRequest(logged))
	for _, expected := range []Request{newRequest("a"), {RequestID: "a", KeyID: frozenKeyID, Message: logged.Message}, {RequestID: "a", KeyID: frozenKeyID, Message: nil}} {
		result, err := c.client.CancelRequest(t.Context(), expected)
		conflict := AsError(err)
		requireCode(t, conflict, CodeRequestIDConflict)
		if result != (CancelResult{}) || conflict.LoggedKeyID != logged.KeyID || !bytes.Equal(conflict.LoggedMessage, logged.Message) {
			t.Errorf("got result %+v and error %+v, expected only the logged key and message", result, *conflict)
		}
	}
	if count := c.readMetric("custody_coordinator_payouts_total", "first"); count != 1 {
		t.Errorf("%v payouts got a session, expected only the logged request", count)
	}
	c.requireReceipt(logged, Result{Receipt: assert.RequireValue(c.client.CancelRequest(t.Context(), logged)).Receipt})
	assert.RequireNoError(t, c.auditor.VerifyCancellation(assert.RequireValue(c.client.CancelRequest(t.Context(), newRequest("b"))).Cancellation))
}

func TestEnvelopeIsResentToABusyCluster(t *testing.T) {
	c := startCluster(t)
	var outcomeCount atomic.Int32
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		return response.GetOutcome() == nil || outcomeCount.Add(1) > 3*protocol.PartyCount || failWith(wire.Failure_REASON_BUSY)(response)
	})
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	if count := c.countEnvelopes(); count != 1 {
		t.Fatalf("got %d envelopes, expected 1", count)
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

func TestMissingQuorumNamesTheParties(t *testing.T) {
	c := startClusterWithTimeout(t, 2500*time.Millisecond)
	for _, id := range firstThree.ListMembers() {
		c.stop[id-1]()
	}
	waitUntil(t, "the quorum is lost", func() bool { return c.readMetric("custody_client_ready_parties") == 4 })
	err := c.signRequest(newRequest("a")).Err
	requireCode(t, err, CodeUnavailable)
	if !strings.Contains(err.Detail, "4 of 7 parties") || !strings.Contains(err.Detail, firstThree.String()) || c.countEnvelopes() != 0 {
		t.Fatalf("got detail %q and %d envelopes, expected the missing parties and none", err.Detail, c.countEnvelopes())
	}
}

// callWhileLiarsAnswerFirst lets the first two parties apply falsify to their read
// results, and holds the others' until delay after the first of those. It repeats
// makeCall until then, so a liar is the first source of at least one call.
func (c *fakeCluster) callWhileLiarsAnswerFirst(delay time.Duration, falsify, modifyHonest func(*wire.JobResult), makeCall func() Result) (results []Result) {
	falsified, resumed := make(chan struct{}), make(chan struct{})
	// A party that holds a result answers nothing else. Five silent parties can keep the SDK
	// from asking a liar at all, so they wait for the first lie only for a limited time.
	waiting, stopWaiting := context.WithTimeout(c.t.Context(), CallTimeout/3)
	defer stopWaiting()
	startDelay := sync.OnceFunc(func() {
		close(falsified)
		stopWaiting()
		time.AfterFunc(delay, func() { close(resumed) })
	})
	c.setBehavior(protocol.AllParties, rewriteProofs(func(result *wire.JobResult) {
		<-waiting.Done()
		select {
		case <-falsified:
			<-resumed
		default:
		}
		modifyHonest(result)
	}))
	c.setBehavior(firstTwo, rewriteProofs(func(result *wire.JobResult) {
		if len(result.Messages) > 0 {
			falsify(result)
			startDelay()
		}
	}))
	finished := make(chan Result)
	for callCount := 1; ; callCount++ {
		go func() { finished <- makeCall() }()
		select {
		case <-time.After(10 * time.Millisecond):
		case <-falsified:
			for range callCount {
				results = append(results, <-finished)
			}
			return results
		}
	}
}

func omitMessages(result *wire.JobResult) { clear(result.Messages) }

func keepResult(*wire.JobResult) {}

// A salt without a message opens nothing, so the SDK cannot verify it.
func TestFalseSaltWithoutAMessageIsNoConflict(t *testing.T) {
	falsifySalts := func(result *wire.JobResult) {
		omitMessages(result)
		clear(result.Entries.Salts)
	}
	for name, modifyHonest := range map[string]func(*wire.JobResult){"stored": keepResult, "archived": omitMessages} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			logged := newRequest("a")
			c.requireReceipt(logged, c.signRequest(logged))
			for _, result := range c.callWhileLiarsAnswerFirst(100*time.Millisecond, falsifySalts, modifyHonest, func() Result {
				outcome, err := c.client.CancelRequest(t.Context(), logged)
				return Result{outcome.Receipt, AsError(err)}
			}) {
				c.requireReceipt(logged, result)
			}
			_, err := c.client.CancelRequest(t.Context(), Request{RequestID: "a", KeyID: testKeyID, Message: []byte("pay another account")})
			requireCode(t, AsError(err), CodeRequestIDConflict)
		})
	}
}

func TestTwoPartiesCannotDeclareAMessageArchived(t *testing.T) {
	const delay = 1500 * time.Millisecond // It exceeds the timeout of the search for a message.
	c := startCluster(t)
	logged := newRequest("a")
	c.requireReceipt(logged, c.signRequest(logged))
	for _, result := range c.callWhileLiarsAnswerFirst(delay, omitMessages, keepResult, func() Result { return c.fetchReceipt("a") }) {
		c.requireReceipt(logged, result)
	}
}

func TestLateInvalidShareIsBlamed(t *testing.T) {
	for name, isPayout := range map[string]bool{"payout key": true, "log key": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			// The first party that has a share makes it invalid, and holds it until the call has its receipt.
			var isChosen atomic.Bool
			returned := make(chan struct{})
			release := sync.OnceFunc(func() { close(returned) })
			defer release()
			c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
				result := response.GetResult()
				if len(result.GetShares()) > 0 && (result.Entries != nil) == isPayout && isChosen.CompareAndSwap(false, true) {
					result.Shares[0] ^= 1
					<-returned
				}
				return true
			})
			c.requireReceipt(newRequest("late"), c.signRequest(newRequest("late")))
			release()
			waitUntil(t, "one party is blamed", func() bool { return c.readMetric("custody_coordinator_faults_total", "invalid_share") == 1 })
		})
	}
}

func TestMessageBesideACancellationIsRejected(t *testing.T) {
	c := startCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var paddedCount atomic.Int32
	c.setBehavior(protocol.AllParties, rewriteProofs(func(result *wire.JobResult) {
		result.Messages[0] = []byte("padding")
		if paddedCount.Add(1) > protocol.PartyCount {
			cancel()
		}
	}))
	_, err := c.client.Cancel(ctx, "a", testKeyID)
	requireCode(t, AsError(err), CodeUnavailable)
}

func TestMessageBesideACancellationIsBlamedAndTheCallRecovers(t *testing.T) {
	c := startCluster(t)
	// Each party pads its first result, so the client cannot accept an honest one before it has checked a padded one.
	for _, id := range protocol.AllParties.ListMembers() {
		var hasPadded atomic.Bool
		c.setBehavior(protocol.PartySet(0).With(id), rewriteProofs(func(result *wire.JobResult) {
			if len(result.Messages) == 1 && !hasPadded.Swap(true) {
				result.Messages[0] = []byte("padding")
			}
		}))
	}
	if result, err := c.client.Cancel(t.Context(), "a", testKeyID); err != nil || result.Cancellation == nil {
		t.Fatalf("got %+v and %v, expected a cancellation", result, err)
	}
	if count := c.readMetric("custody_coordinator_faults_total", "invalid_share"); count < 1 || count > protocol.PartyCount {
		t.Errorf("%v results are blamed, expected 1 to %d", count, protocol.PartyCount)
	}
}
