package history

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"
	"golang.org/x/sys/unix"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

// testHistory is a valid history that a test case may change before it is
// recorded: requests a and b at indexes 2 and 3, and a signer's job for a.
type testHistory struct {
	*fixture
	t     *testing.T
	a, b  Call
	job   *signerJob
	other client.Request // a's ID with another message
}

func (h *testHistory) getReceipt() *receipt.Receipt { return h.a.Result.Receipt }

// appendUnacknowledged appends request c, whose call timed out, after edit has changed its entry.
func (h *testHistory) appendUnacknowledged(edit func(entry []byte)) {
	entry := h.log.encodeRequest(newRequest("c"))
	edit(entry)
	h.log.appendEntry(entry)
	h.recordFailure(newRequest("c"), client.CodeUnavailable, 30)
}

// cosignSmallerTreeLater shows the checker a cosignature of party on a prefix of the log, with timestamp 1.
func (h *testHistory) cosignSmallerTreeLater(party int) {
	body := newTestLog("a").formatBody()
	name, id, _ := describeKey(party)
	payload := slices.Concat(id, []byte{7: 1}, ed25519.Sign(signingKeys[party], []byte("cosignature/v1\ntime 1\n"+body)))
	h.observeNote([]byte(body+"\n— "+name+" "+encodeBase64(payload)+"\n"), "the test")
}

// signWithFixedNonce returns a valid signature whose nonce point is the base point.
func signWithFixedNonce(message []byte) []byte {
	expanded := sha512.Sum512(payoutKey.Seed())
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32])
	nonce, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	point := edwards25519.NewGeneratorPoint().Bytes()
	hash := sha512.Sum512(slices.Concat(point, payoutKey[32:], message))
	challenge, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
	return append(point, secret.MultiplyAdd(challenge, secret, nonce).Bytes()...)
}

type testCase struct {
	name string
	// expected is the only check that fails; it is empty for a valid history.
	expected Check
	edit     func(h *testHistory)
}

var receiptCases = []testCase{
	{"valid", "", func(*testHistory) {}},
	{"receipt delivered twice", "", func(h *testHistory) { h.RecordCall(h.a) }},
	{"bad signature", InvalidReceipt, func(h *testHistory) { h.getReceipt().Signature[40] ^= 1 }},
	{"bad inclusion proof", InvalidReceipt, func(h *testHistory) { h.getReceipt().Proof.Hashes[0][0] ^= 1 }},
	{"four cosigners", InvalidReceipt, func(h *testHistory) { h.getReceipt().Proof.Checkpoint = h.log.signNote(0, 1, 2, 3, 4, 4) }},
	{"no log signature", InvalidReceipt, func(h *testHistory) { h.getReceipt().Proof.Checkpoint = h.log.signNote(1, 2, 3, 4, 5) }},
	{"invalid sixth cosignature", InvalidReceipt, func(h *testHistory) {
		note := h.log.signNote(0, 1, 2, 3, 4, 5, 6)
		copy(note[len(note)-20:], "AAAAAAAA")
		h.getReceipt().Proof.Checkpoint = note
	}},
	{"salt byte moved to message", InvalidReceipt, func(h *testHistory) {
		signed := h.getReceipt()
		signed.Salt, signed.Message = testSalt[1:], append([]byte{0}, signed.Message...)
		signed.Signature = ed25519.Sign(payoutKey, signed.Message)
	}},
	{"message that is not logged", InvalidReceipt, func(h *testHistory) {
		h.getReceipt().Message, h.getReceipt().Signature = h.other.Message, ed25519.Sign(payoutKey, h.other.Message)
	}},
	{"ID differs from entry", InvalidReceipt, func(h *testHistory) { h.getReceipt().RequestID = "b" }},
	{"receipt of another request", MismatchedReceipt, func(h *testHistory) { h.a.Result = h.b.Result }},
	{"receipt of another message", MismatchedReceipt, func(h *testHistory) { call := h.a; call.Request = h.other; h.RecordCall(call) }},
	{"nonce point twice", RepeatedNoncePoint, func(h *testHistory) {
		h.getReceipt().Signature, h.b.Result.Receipt.Signature = signWithFixedNonce(h.a.Request.Message), signWithFixedNonce(h.b.Request.Message)
	}},
	{"ID acknowledged twice", DuplicateID, func(h *testHistory) {
		h.log.appendEntry(h.log.encodeRequest(h.other))
		h.RecordCall(Call{h.other, false, h.getTime(30), h.getTime(31), client.Result{Receipt: h.log.buildReceipt(h.other, 4, h.log.signNote(fullQuorum...))}})
	}},
}

var signerCases = []testCase{
	{"commitment after restart", RepeatedCommitment, func(h *testHistory) { h.openSigner(0) }},
	{"second share", ReusedNonce, func(h *testHistory) {
		connection := h.openSigner(1)
		answerJob(connection, h.job)
		answerJob(connection, h.log.newJob(3, h.b.Request))
	}},
	{"nonce of an earlier connection", ReusedNonce, func(h *testHistory) { answerJob(h.newSignerConnection(1), h.job) }},
	{"share without job", UngatedShare, func(h *testHistory) { answerJob(h.openSigner(1), nil) }},
	{"share with four cosigners", UngatedShare, func(h *testHistory) { lines := h.job.evidence.Checkpoint.Cosignatures; lines[4] = lines[0] }},
	{"share with bad cosignature", UngatedShare, func(h *testHistory) { h.job.evidence.Checkpoint.Cosignatures[0].Timestamp++ }},
	{"share with bad multiproof", UngatedShare, func(h *testHistory) { h.job.evidence.Proof[0] ^= 1 }},
	{"share beyond the checkpoint", UngatedShare, func(h *testHistory) { h.job.evidence.Indexes[0], h.job.evidence.Proof = 9, h.log.tree.Hash() }},
	{"share of altered message", UngatedShare, func(h *testHistory) { h.job = h.log.newJob(2, h.other) }},
	{"share of type 2 entry", UngatedShare, func(h *testHistory) { h.job = h.log.newJob(1, h.other) }},
	{"log key share", "", func(h *testHistory) { h.job.Kind, h.job.Signers = wire.Job_KIND_CHECKPOINT, 0b11111 }},
	{"log key share in a group of four", UngatedShare, func(h *testHistory) { h.job.Kind = wire.Job_KIND_CHECKPOINT }},
	{"share before its evidence", UngatedShare, func(h *testHistory) { h.job.evidence = nil }},
	{"share under another key", UngatedShare, func(h *testHistory) { h.job.PublicKeys[0] ^= 1 }},
}

var logCases = []testCase{
	{"faulty parties fork", "", func(h *testHistory) {
		h.setBody("/7/checkpoint", newTestLog("x").signNote(6, 7))
		h.pollParty(h.t.Context(), 7, treeHead{})
	}},
	{"honest party cosigns a fork", ForkedLog, func(h *testHistory) {
		h.setBody("/7/checkpoint", newTestLog("x").signNote(5, 6, 7))
		h.pollParty(h.t.Context(), 7, treeHead{})
	}},
	{"two roots of one size", ForkedLog, func(h *testHistory) { h.setLog(7, newTestLog("a", "x")); h.pollParty(h.t.Context(), 7, treeHead{}) }},
	{"one party has other entries", ForkedLog, func(h *testHistory) {
		h.setLog(4, newTestLog("a", "x"))
		h.setBody("/4/checkpoint", h.log.signNote(fullQuorum...))
	}},
	{"one party lost an entry", LostRequest, func(h *testHistory) { h.setLog(4, newTestLog("a")) }},
	{"short bundle", LostRequest, func(h *testHistory) { h.setBody("/3/tile/entries/000.p/4", []byte{0, 1, 3}) }},
	{"honest party serves an invalid checkpoint", InvalidResponse, func(h *testHistory) {
		h.setBody("/2/checkpoint", h.log.signNote(0, 1, 2))
		h.pollParty(h.t.Context(), 2, treeHead{})
		h.setBody("/2/checkpoint", h.log.signNote(fullQuorum...))
	}},
	{"no Cache-Control", InvalidResponse, func(h *testHistory) { h.setBody("/2/checkpoint", nil) }},
	{"valid consistency proof", "", func(h *testHistory) { h.pollParty(h.t.Context(), 2, treeHead{3, [32]byte(h.log.tree.HashAt(3))}) }},
	{"bad consistency proof", InvalidResponse, func(h *testHistory) {
		h.setBody("/2/proof/consistency/3/4", []byte(`{"hashes": []}`))
		h.pollParty(h.t.Context(), 2, treeHead{3, [32]byte(h.log.tree.HashAt(3))})
	}},
	{"faulty party dates a smaller tree later", "", func(h *testHistory) { h.cosignSmallerTreeLater(7) }},
	{"honest party dates a smaller tree later", MisdatedCosignature, func(h *testHistory) { h.cosignSmallerTreeLater(2) }},
	{"checkpoint shrinks", RegressedLog, func(h *testHistory) { h.pollParty(h.t.Context(), 2, treeHead{size: 5}) }},
	{"unknown outcome is logged", "", func(h *testHistory) { h.appendUnacknowledged(func([]byte) {}) }},
	{"time decreases", InvalidEntry, func(h *testHistory) { h.appendUnacknowledged(func(entry []byte) { entry[8]-- }) }},
	{"wrong previous_index", InvalidEntry, func(h *testHistory) { h.appendUnacknowledged(func(entry []byte) { entry[16]-- }) }},
	{"wrong public key", InvalidEntry, func(h *testHistory) { h.appendUnacknowledged(func(entry []byte) { entry[20]++ }) }},
	{"bytes after a request", InvalidEntry, func(h *testHistory) { h.log.appendEntry(append(h.log.encodeRequest(newRequest("c")), 0)) }},
	{"key activated twice", InvalidEntry, func(h *testHistory) { entry := slices.Clone(h.log.entries[1]); entry[1] = 1; h.log.appendEntry(entry) }},
	{"ID logged twice", DuplicateID, func(h *testHistory) { h.appendUnacknowledged(func([]byte) {}); h.appendUnacknowledged(func([]byte) {}) }},
	{"forged request", UnsentRequest, func(h *testHistory) { h.log.appendEntry(h.log.encodeRequest(newRequest("c"))) }},
	{"request below FirstIndex", "", func(h *testHistory) { h.log.appendEntry(h.log.encodeRequest(newRequest("c"))); h.config.FirstIndex = 5 }},
	{"forged message under a sent ID", UnsentRequest, func(h *testHistory) {
		h.a.Request, h.a.Result = h.other, client.Result{Err: &client.Error{Code: client.CodeUnavailable}}
	}},
	{"concurrent calls in any order", "", func(h *testHistory) { h.b.SentAt = h.getTime(5); h.b.CompletedAt = h.a.SentAt }},
	{"later call has lower index", ReorderedRequest, func(h *testHistory) { h.b = h.newCall(h.log, 3, 5) }},
	{"earlier attempt explains lower index", "", func(h *testHistory) {
		h.b = h.newCall(h.log, 3, 5)
		h.recordFailure(h.a.Request, client.CodeUnavailable, 1)
	}},
}

var refusalCases = []testCase{
	{"true refusals", "", func(h *testHistory) {
		h.recordFailure(h.a.Request, client.CodeOverloaded, 1)
		h.recordFailure(client.Request{RequestID: "a"}, client.CodeNotFound, 10)
		h.recordFailure(h.other, client.CodeRequestIDConflict, 30)
		h.recordFailure(newRequest("c"), client.CodeForbidden, 30)
	}},
	{"forbidden and logged", FalseRefusal, func(h *testHistory) { h.b.Result = client.Result{Err: &client.Error{Code: client.CodeForbidden}} }},
	{"overloaded and logged", FalseRefusal, func(h *testHistory) { h.b.Result = client.Result{Err: &client.Error{Code: client.CodeOverloaded}} }},
	{"not_found after receipt", FalseRefusal, func(h *testHistory) { h.recordFailure(client.Request{RequestID: "a"}, client.CodeNotFound, 12) }},
	{"unknown_key after receipt", FalseRefusal, func(h *testHistory) { h.recordFailure(h.a.Request, client.CodeUnknownKey, 12) }},
	{"conflict with itself", FalseRefusal, func(h *testHistory) { h.recordFailure(h.a.Request, client.CodeRequestIDConflict, 1) }},
	{"conflict with nothing", FalseRefusal, func(h *testHistory) { h.recordFailure(newRequest("c"), client.CodeRequestIDConflict, 1) }},
	{"receipt without quorum", SignedWithNoQuorum, func(h *testHistory) { h.DeclareNoQuorum(h.getTime(19), h.getTime(22)) }},
	{"share without quorum", SignedWithNoQuorum, func(h *testHistory) {
		// The share is released now, and the receipts come after the interval.
		h.a.CompletedAt = h.getTime(9000)
		h.b = h.newCall(h.log, 3, 9000)
		h.DeclareNoQuorum(h.getTime(9), h.getTime(8000))
	}},
	{"retry without quorum", "", func(h *testHistory) {
		h.RecordCall(h.newCall(h.log, 2, 31))
		h.DeclareNoQuorum(h.getTime(30), h.getTime(40))
	}},
}

func TestHistories(t *testing.T) {
	for _, test := range slices.Concat(receiptCases, signerCases, logCases, refusalCases, cancellationCases, spellingCases, limitCases, keyCases) {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "a", "b")
			h := &testHistory{f, t, f.newCall(f.log, 2, 10), f.newCall(f.log, 3, 20), f.log.newJob(2, newRequest("a")), newRequest("a")}
			h.other.Message = []byte("pay twice")
			test.edit(h)
			h.RecordCall(h.a)
			h.RecordCall(h.b)
			answerJob(h.openSigner(0), h.job)
			report := h.finishHistory(t)
			if failed := slices.Collect(maps.Keys(report.ViolationCounts)); fmt.Sprint(failed) != "["+string(test.expected)+"]" {
				t.Errorf("failed checks are %v, expected [%s]: %v", failed, test.expected, report.GetError())
			}
		})
	}
}

func TestAcknowledgedEntryIsReplaced(t *testing.T) {
	f := newFixture(t, "b", "a")
	f.RecordCall(f.newCall(newTestLog("a"), 2, 1))
	if report := f.finishHistory(t); report.ViolationCounts[LostRequest] != 1 || report.ViolationCounts[ForkedLog] == 0 {
		t.Errorf("%s; expected %s and %s", report, LostRequest, ForkedLog)
	}
}

func TestWorstWindowCountsRefusalsAsMisses(t *testing.T) {
	for refusalCount, expected := range map[int]time.Duration{1: 500 * time.Millisecond, 2: time.Duration(loadgen.Infinite)} {
		f := newFixture(t, "a")
		call := f.newCall(f.log, 2, 0)
		// Each window has 100 requests, the whole run 600.
		for number := range 600 {
			outcome := loadgen.Outcome{Request: call.Request, Result: call.Result, ScheduledAt: f.getTime(5 + number/10)}
			outcome.CompletedAt = outcome.ScheduledAt.Add(time.Millisecond)
			if number == 299 {
				outcome.CompletedAt = outcome.ScheduledAt.Add(500 * time.Millisecond)
			} else if number >= 300 && number < 300+refusalCount {
				outcome.Result = client.Result{Err: &client.Error{Code: client.CodeOverloaded}}
			}
			f.RecordOutcome(outcome)
		}
		if actual := time.Duration(f.finishHistory(t).WorstWindowP99); actual < expected || actual-expected > expected/50 {
			t.Errorf("with %d refusals the worst-window p99 is %s, expected %s", refusalCount, actual, expected)
		}
	}
}

func TestFormatBundlePath(t *testing.T) {
	if actual, expected := formatBundlePath(1234067, 8), "/tile/entries/x001/x234/067.p/8"; actual != expected {
		t.Errorf("path is %q, expected %q", actual, expected)
	}
}

// FuzzParsers requires that no input panics, and that only the signed body is accepted.
func FuzzParsers(f *testing.F) {
	fixture := newFixture(f, "a")
	for _, seed := range append(slices.Clone(fixture.log.entries), fixture.log.signNote(fullQuorum...), fixture.config.Policy) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = parseRequestEntry(data)
		_, _, _ = parseActivationEntry(data)
		_, _ = parsePolicy(data)
		if result := fixture.verifier.verifyNote(data); result.err == nil && fixture.verifier.formatBody(result.treeHead) != fixture.log.formatBody() {
			t.Errorf("note %q is accepted", data)
		}
	})
}

// BenchmarkRecordOutcome reports the CPU time and the retained memory of a
// request, without the final download. Run it with -benchtime 200000x.
func BenchmarkRecordOutcome(b *testing.B) {
	requestIDs := make([]string, b.N)
	for number := range requestIDs {
		requestIDs[number] = fmt.Sprint("request-", number)
	}
	f := newFixture(b, requestIDs...)
	note, outcomes := f.log.signNote(fullQuorum...), make([]loadgen.Outcome, b.N)
	for number, requestID := range requestIDs {
		request := newRequest(requestID)
		result := client.Result{Receipt: f.log.buildReceipt(request, uint64(number+2), note)}
		outcomes[number] = loadgen.Outcome{Request: request, Result: result, ScheduledAt: f.getTime(1), CompletedAt: f.getTime(2)}
	}
	measureUsage := func() (cpuMicroseconds, heapBytes float64) {
		var usage unix.Rusage
		var memory runtime.MemStats
		cluster.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000, float64(memory.HeapAlloc)
	}
	cpuBefore, heapBefore := measureUsage()
	b.ResetTimer()
	for _, outcome := range outcomes {
		f.RecordOutcome(outcome)
	}
	f.Close()
	b.StopTimer()
	cpuAfter, heapAfter := measureUsage()
	runtime.KeepAlive(outcomes)
	start := time.Now()
	cluster.RequireNoError(b, f.Finish(b.Context()).GetError())
	b.ReportMetric(float64(time.Since(start).Microseconds())/float64(b.N), "finish-µs/op")
	b.ReportMetric((cpuAfter-cpuBefore)/float64(b.N), "cpu-µs/op")
	b.ReportMetric((heapAfter-heapBefore)/float64(b.N), "retained-B/op")
}
