package bank

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const mayReplaceFirst = `may replace "first"`

func (b *testBank) checkRunFails(expected string, receipts ...*receipt.Receipt) {
	b.t.Helper()
	_, _, err := b.acceptFile(allBooked, formatReceipts(receipts...))
	assert.CheckErrorText(b.t, err, expected)
}

func TestReplacementImportedAsIDBlocksItsFamily(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	paid := s.signReplacement("second", first)
	for _, line := range []string{"second", "SECOND", "7 second PAID"} {
		b := s.createBank(t, ownBank, ownKeys, "a", "b", line)
		b.checkRunFails(mayReplaceFirst, first)
		b.checkOutcome(s.signPayout("new "+line), accepted)
		third := s.signReplacement("third "+line, first)
		b.checkRunFails(mayReplaceFirst, third)
		b.checkOutcome(paid, "")
		b.checkOutcomes([]*receipt.Receipt{first, third}, `"second"`, `"second"`)
		b.checkPaidIDs("new " + line)
	}
}

func TestReplacementImportedAsIDBlocksItsFamilyAfterAReturn(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	s.signReplacement("second", first)
	b := s.createBank(t, ownBank, ownKeys, "first", "second")
	assert.RequireValue(b.recordReturn("first"))
	b.checkRunFails(mayReplaceFirst, s.signReplacement("third", first))
}

func TestReplacementImportedAsIDIsFoundAfterInitWithSlowClock(t *testing.T) {
	b := &testBank{newService(t), t, filepath.Join(t.TempDir(), "ledger")}
	first := b.signPayout("first")
	b.signReplacement("second", first)
	config := Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: strings.NewReader("second")}
	assert.RequireValue(createWithClock(b.directory, &config, func() time.Time { return b.now.Add(-time.Hour) }))
	b.checkRunFails(mayReplaceFirst, first)
}

func TestReplacementImportedAsIDBlocksRefusal(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	s.signReplacement("second", first)
	b := s.createBank(t, ownBank, ownKeys, "second")
	otherKey := s.signReplacement("other-key", first, setKey("key-1"))
	otherKey.Replaced = nil
	for _, member := range []*receipt.Receipt{first, s.signReplacement("third", first), otherKey} {
		_, err := b.recordRefusals(0, member)
		assert.CheckErrorText(t, err, mayReplaceFirst)
	}
	assert.RequireValue(b.recordRefusals(0, s.signPayout("later")))
}

func TestReplacementImportedAsIDBlocksRefusalOfUnloggedFirstPayout(t *testing.T) {
	s := newService(t)
	s.signPayout("unrelated")
	replaceFirst := func(p *receipt.Payout) { p.Replaces = "first" }
	s.signPayout("second", replaceFirst)
	_, err := s.createBank(t, ownBank, ownKeys, "second").recordRefusals(0, s.signPayout("third", replaceFirst))
	assert.CheckErrorText(t, err, mayReplaceFirst)
}

// If the imported ID seemed unlogged, it would stand for the unpaid payout.
func TestProxyCannotHideImportedID(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		b := newService(t).createBank(t, ownBank, ownKeys, "ORDER-8")
		log := b.NewLog()
		addPayout(log, "backend", "ORDER-8")
		unpaid := addPayout(log, "backend", "order-8")
		view := log.Publish()
		var requestedSize atomic.Uint64
		recordSize := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestedSize.Store(assert.RequireValue(strconv.ParseUint(strings.Split(request.URL.Path, "/")[2], 10, 64)))
			writer.WriteHeader(http.StatusConflict)
		})
		proxy := logtest.RoutePrefix("/lookup/request/", http.NotFoundHandler(), logtest.RoutePrefix("/absence/", recordSize, view))
		_, err := b.acceptFromParties(proxy, view.CreateReceipt(unpaid))
		assert.CheckErrorText(t, err, `lookup of request_id "ORDER-8" with a signed absence`)
		if requestedSize.Load() != view.Size {
			t.Errorf("the ledger asked for an absence at size %d, expected %d", requestedSize.Load(), view.Size)
		}
		if outcomes := assert.RequireValue(b.acceptFromParties(view, view.CreateReceipt(unpaid))); outcomes[0] != accepted {
			t.Errorf("outcome without the proxy is %q, expected %q", outcomes[0], accepted)
		}
	})
}

func TestImportedIDThatCannotReplaceAPayoutDoesNotStopIt(t *testing.T) {
	s := newService(t)
	s.signPayout("older")
	first := s.signPayout("first")
	s.signPayout("other-key", setKey("key-1"))
	known, booked := s.signReplacement("known", s.signPayout("unrelated")), s.signPayout("booked")
	s.createSuccessor(t, "older\nother-key\nunlogged\n"+string(known.Message), booked).checkSuccessorOutcome(first, accepted)
}

func TestReceiptsOrStatementResolveImportedIDs(t *testing.T) {
	s := newService(t)
	first, second := s.signPayout("first"), s.signPayout("second")
	paid := []*receipt.Receipt{s.signPayout("a"), s.signPayout("b")}

	// A receipt counts for its own run.
	b := s.createBank(t, ownBank, ownKeys, "a", "b", "unlogged")
	b.checkRunFails(`"b"`, first, paid[0])
	b.checkOutcomes([]*receipt.Receipt{first, paid[0], paid[1]}, accepted, earlier, earlier)
	b.checkRunFails(`may replace "second"`, second)

	// The ledger keeps the statement, and the result of a run with the receipts of all IDs.
	assert.RequireValue(b.acceptWithOptions(AcceptOptions{HasNoUnknownReplacements: true}, first))
	b.checkOutcome(second, accepted)
	b = s.createBank(t, ownBank, ownKeys, "a", "b")
	b.checkOutcomes(paid, earlier, earlier)
	b.checkOutcome(first, accepted)
}

func TestStatementNeedsIntactReceipts(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	text := formatReceipts(first, s.signReplacement("second", first))
	b, options := s.createBank(t, ownBank, ownKeys, "second"), AcceptOptions{HasNoUnknownReplacements: true}
	for _, damaged := range [][]byte{nil, text[:len(text)-100]} {
		assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
			_, err := ledger.Accept(t.Context(), bytes.NewReader(damaged), options)
			assert.CheckErrorText(t, err, "statement is not recorded")
			_, _, err = ledger.RecordRefusals(t.Context(), bytes.NewReader(nil), options)
			assert.CheckErrorText(t, err, "no receipt")
			return nil
		}))
		b.checkRunFails(mayReplaceFirst, first)
	}
}

func TestReceiptInReplacedDoesNotResolveAnImportedReplacement(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	imported := s.signReplacement("second", first)
	b := s.createBank(t, ownBank, ownKeys, "second")
	assert.RequireValue(b.recordReturn("second"))
	assert.RequireValue(b.recordRefusals(0, s.signReplacement("third", imported)))
	b.checkRunFails(mayReplaceFirst, first)
}

func TestRejectionThatMayOmitAnImportedReplacementStopsTheRun(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	s.signReplacement("second", first)
	b := s.createBank(t, ownBank, ownKeys, "second", string(s.signReplacement("foreign", first).Message))
	b.checkRunFails(mayReplaceFirst, s.signReplacement("third", first))
}

func TestBatchWithoutQuorumDoesNotDateTheImport(t *testing.T) {
	b := &testBank{newService(t), t, t.TempDir() + "/ledger"}
	first := b.signPayout("first")
	b.signReplacement("second", first)
	config := Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: strings.NewReader("second")}
	assert.RequireValue(createWithClock(b.directory, &config, func() time.Time { return b.now.Add(-time.Hour) }))
	other := b.signPayout("other")
	assert.RequireNoError(t, b.useLedgerWithClock(-time.Hour, func(ledger *Ledger) error {
		ledger.fetchState = func(context.Context, *receipt.Policy, time.Time, logclient.Options) (*logclient.CurrentState, error) {
			return &logclient.CurrentState{Policy: b.Policy}, errors.New("no quorum")
		}
		_, err := ledger.Accept(t.Context(), bytes.NewReader(formatReceipts(other)), AcceptOptions{AllowWithoutQuorum: true})
		return err
	}))
	b.checkPaidIDs("other")
	b.checkRunFails(mayReplaceFirst, first)
}

func TestSearchForImportedReplacementsNeedsSignedHeads(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	b := s.createBank(t, ownBank, ownKeys, "other")
	s.signsNoHeads = true
	b.checkRunFails("fewer than 3 parties signed", first)
	b.checkPaidIDs("")
	s.signsNoHeads = false
	b.checkOutcome(first, accepted)
}

// The ledger of this test reads the start of the parties' real logs.
func TestImportedIDMayReplaceAnyPayoutOfAnOldLog(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		logtest.Simulate(t, func(t *testing.T) {
			b := newService(t).createBank(t, ownBank, ownKeys, "second")
			b.RulesVersion = protocol.BlockVersion4
			log := b.NewLog()
			if isOld {
				addPayout(log, "backend", "second")
			}
			log.AddEntries(b.ListActivationEntries(protocol.BlockVersion5)...)
			if !isOld {
				addPayout(log, "backend", "second")
			}
			first := addPayout(log, "backend", "first")
			view := log.Publish()
			outcomes, err := b.acceptFromParties(view, view.CreateReceipt(first))
			if isOld {
				assert.CheckErrorText(t, err, mayReplaceFirst)
			} else if err != nil || outcomes[0] != accepted {
				t.Errorf("outcomes are %q and the error is %v, expected %s", outcomes, err, accepted)
			}
		})
	}
}

func TestEarlyReplacementBlocksAFirstPayoutFromAfterTheImport(t *testing.T) {
	s := newService(t)
	s.hasOldRequests = true
	early := s.signPayout("second", func(p *receipt.Payout) { p.Replaces = "first" })
	b := s.createBank(t, ownBank, ownKeys, "second", "unlogged")
	first := s.signPayout("first")
	b.checkRunFails(mayReplaceFirst, first)
	assert.RequireValue(b.acceptWithOptions(AcceptOptions{HasNoUnknownReplacements: true}, early))
	b.checkOutcomes([]*receipt.Receipt{first, s.signPayout("other")}, nameMember("second"), accepted)
}

// A proxy can replay any absence to a run that knows no current size.
func TestRunWithoutQuorumReliesOnNoAbsence(t *testing.T) {
	s := newService(t)
	unpaid := s.signPayout("ab-8")
	b := s.createBank(t, ownBank, ownKeys, "AB-8")
	assert.CheckErrorText(t, b.useLedger(func(ledger *Ledger) error {
		ledger.fetchState = func(context.Context, *receipt.Policy, time.Time, logclient.Options) (*logclient.CurrentState, error) {
			return &logclient.CurrentState{Policy: b.Policy}, errors.New("no quorum")
		}
		_, err := ledger.Accept(t.Context(), bytes.NewReader(formatReceipts(unpaid)), AcceptOptions{AllowWithoutQuorum: true})
		return err
	}), `whether the log lacks request_id "AB-8"`)
}
