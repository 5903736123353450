package bank

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// addPayout logs a payout that ownBank pays, and returns its index.
func addPayout(log *logtest.Log, submitterID, requestID string) uint64 {
	payout := buildPayout(requestID)
	return log.AddMessage(payout.KeyID, requestID, assert.RequireValue(payout.BuildMessage()), func(entry *receipt.RequestEntry) { entry.SubmitterID = []byte(submitterID) })
}

// The ledger of this test asks the parties' real log servers.
func TestRunNeedsProvenVoids(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		b := newService(t).createBank(t, ownBank, ownKeys)
		log := b.NewLog()
		cached := log.PublishAs(protocol.AllParties, time.Now().Add(-time.Minute))
		void, valid := addPayout(log, logtest.SubmitterID, "void"), addPayout(log, "successor", "valid")
		view := log.Publish()
		text := formatReceipts(view.CreateReceipt(void), view.CreateReceipt(valid))
		log.AddEntries(b.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(0)))...)
		acceptWith := func(handler http.Handler, options AcceptOptions) (*Result, error) {
			b.Serve(protocol.AllParties, handler)
			ledger := assert.RequireValue(Open(b.directory))
			defer ledger.Close()
			return ledger.Accept(t.Context(), bytes.NewReader(text), options)
		}

		_, err := acceptWith(cached, AcceptOptions{Timeout: 200 * time.Millisecond})
		assert.CheckErrorText(t, err, "have not proven which payouts are void")
		_, err = acceptWith(log.PublishAs(protocol.AllParties, time.Now().Add(time.Hour)), AcceptOptions{})
		assert.CheckErrorText(t, err, "local clock")
		b.checkPaidIDs("")

		result, err := acceptWith(log.Publish(), AcceptOptions{AllowWithoutQuorum: true})
		if err != nil || result.AcceptedCount != 1 || result.RejectedCount != 1 || result.QuorumErr != nil {
			t.Fatalf("result is %+v and the error is %v, expected the void to be rejected", result, err)
		}
		hasOverride := func() bool {
			return bytes.Contains(assert.RequireValue(os.ReadFile(filepath.Join(b.directory, journalName))), []byte("without_quorum"))
		}
		if hasOverride() {
			t.Error("the journal records an override that was not used")
		}
		result, err = acceptWith(cached, AcceptOptions{Timeout: 200 * time.Millisecond, AllowWithoutQuorum: true})
		if err != nil || result.RejectedCount != 1 || result.QuorumErr == nil || !hasOverride() {
			t.Fatalf("result is %+v and the error is %v, expected a recorded override that keeps the known void", result, err)
		}
		b.checkPaidIDs("valid")
	})
}

func TestTwoPartiesNeitherHideNorFakeSlowClock(t *testing.T) {
	for aheadCount, isSlow := range map[int]bool{2: false, 3: true} {
		checkpoint := new(receipt.SignedCheckpoint)
		for witness := range protocol.Quorum {
			cosignature := receipt.Cosignature{Witness: witness, Timestamp: uint64(startTime.Unix())}
			if witness < aheadCount {
				cosignature.Timestamp += 3600
			}
			checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosignature)
		}
		if err := checkClock(&logclient.CurrentState{Checkpoint: checkpoint}, startTime); (err != nil) != isSlow {
			t.Errorf("error is %v with %d of 5 cosigners an hour ahead", err, aheadCount)
		}
	}
}

// A cache can serve the checkpoint of an idle log that is as old as the clock is slow.
func TestChallengeRevealsSlowClock(t *testing.T) {
	assert.CheckErrorText(t, checkClock(&logclient.CurrentState{Checkpoint: new(receipt.SignedCheckpoint), PartyTime: startTime.Add(6 * time.Second)}, startTime), "local clock")
}

// acceptFromParties runs a ledger that asks the parties' real log servers.
func (b *testBank) acceptFromParties(handler http.Handler, receipts ...*receipt.Receipt) (outcomes []string, err error) {
	b.Serve(protocol.AllParties, handler)
	ledger := assert.RequireValue(Open(b.directory))
	defer ledger.Close()
	_, err = ledger.Accept(b.t.Context(), bytes.NewReader(formatReceipts(receipts...)), AcceptOptions{
		ReportDecision: func(decision Decision) { outcomes = append(outcomes, describeOutcome(decision)) },
	})
	return outcomes, err
}

func TestReceiptOfForkIsRejected(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		b := newService(t).createBank(t, ownBank, ownKeys)
		createReceipt := func(log *logtest.Log, requestID string) *receipt.Receipt {
			index := addPayout(log, "backend", requestID)
			return log.Publish().CreateReceipt(index)
		}
		log, fork := b.NewLog(), b.NewLog()
		genuine := []*receipt.Receipt{createReceipt(log, "a"), createReceipt(log, "b")}
		// The fork's checkpoints are smaller than the log, as large, and larger.
		forked := []*receipt.Receipt{createReceipt(fork, "b"), createReceipt(fork, "c"), createReceipt(fork, "d")}

		_, err := b.acceptFromParties(logtest.RewriteBodies(log.Publish(), "/proof/consistency/", func([]byte) []byte { return []byte("{}") }), genuine...)
		assert.CheckErrorText(t, err, "have not proven that a receipt's checkpoint")
		outcomes := assert.RequireValue(b.acceptFromParties(log.Publish(), append(forked, genuine...)...))
		for i, expected := range []string{"signed fork", "signed fork", "signed fork", accepted, accepted} {
			if !strings.Contains(outcomes[i], expected) {
				t.Errorf("line %d: outcome is %q, expected %q", i+1, outcomes[i], expected)
			}
		}
		b.checkPaidIDs("a b")
	})
}

func TestFirstPayoutOfForkIsNoEvidence(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	forked := b.forkLog().signPayout("first")
	b.signPayout("first", setBank(otherBank))
	b.checkOutcome(b.signReplacement("second", forked), "signed fork")
}

// lateReader produces its text at the first read.
type lateReader struct{ produceText func() io.Reader }

func (r lateReader) Read(buffer []byte) (int, error) { return r.produceText().Read(buffer) }

func TestReceiptNewerThanRunIsAccepted(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	input := lateReader{sync.OnceValue(func() io.Reader { return bytes.NewReader(formatReceipts(b.signPayout("late"))) })}
	assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
		_, err := ledger.Accept(t.Context(), input, AcceptOptions{})
		return err
	}))
	b.checkPaidIDs("late")
}

func TestLogDecidesWhatImportedLineMeans(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		b := newService(t).createBank(t, ownBank, ownKeys, "42", "a/B.", "..")
		log := b.NewLog()
		damaged, distinct := addPayout(log, "backend", "0042"), addPayout(log, "backend", "A/b.")
		imported := addPayout(log, "backend", "a/B.")
		view := log.Publish()
		receipts := []*receipt.Receipt{view.CreateReceipt(damaged), view.CreateReceipt(distinct)}
		_, err := b.acceptFromParties(logtest.RoutePrefix("/lookup/", logtest.NewStatusHandler(http.StatusServiceUnavailable), view), receipts...)
		assert.CheckErrorText(t, err, "answered the lookup")
		_, err = b.acceptFromParties(log.Publish(), receipts...)
		assert.CheckErrorText(t, err, `"a/B." was imported without its message, and may replace "A/b."`)
		receipts = append(receipts, view.CreateReceipt(imported))
		if outcomes := assert.RequireValue(b.acceptFromParties(log.Publish(), receipts...)); !slices.Equal(outcomes, []string{earlier, accepted, earlier}) {
			t.Errorf("outcomes are %q, expected only the second payout to be accepted", outcomes)
		}
	})
}

// unreachableLog counts the requests that would wait for a timeout.
type unreachableLog struct {
	*service
	requestCount atomic.Int64
}

func (u *unreachableLog) FetchPrefix(ctx context.Context, _, _ receipt.Checkpoint, _ logclient.Sources) (logclient.Prefix, error) {
	if ctx.Err() != nil {
		return logclient.Prefix{}, ctx.Err()
	}
	u.requestCount.Add(1)
	return logclient.Prefix{}, errors.New("timeout")
}

func TestFirstMissingProofEndsRun(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	var text []byte
	for i := range 3 * maxOpenPrefixChecks {
		text = append(text, formatReceipts(b.signPayout(strconv.Itoa(i)))...)
	}
	log := &unreachableLog{service: b.service}
	assert.CheckErrorText(t, b.useLedger(func(ledger *Ledger) error {
		ledger.openLog = func(*receipt.Policy, logclient.Options) (publicLog, error) { return log, nil }
		_, err := ledger.Accept(t.Context(), bytes.NewReader(text), AcceptOptions{})
		return err
	}), "timeout")
	if count := log.requestCount.Load(); count > maxOpenPrefixChecks {
		t.Errorf("the run sent %d requests, expected at most %d", count, maxOpenPrefixChecks)
	}
	b.checkPaidIDs("")
}
