package bank

import (
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestOpaqueMessageCanBeRefusedUnlessItsIDIsPaid(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	signed := b.signMessage("backend", "a", "key-0", []byte("pay Example Ltd"))
	assert.RequireValue(b.recordRefusals(0, signed))

	payer := &testBank{b.service, t, t.TempDir() + "/ledger"}
	assert.RequireNoError(t, payer.createLedger(ownBank, ownKeys, "a"))
	_, err := payer.recordRefusals(0, signed)
	assert.CheckErrorText(t, err, `"a"`)
}

// The refusal of a replacement of a replacement names the latter as its first payout.
func TestRefusedIDIsNotPaidAsAReplacement(t *testing.T) {
	for isFirstPaid, expected := range map[bool]string{false: `refused request_id "second", but not its first payout`, true: `payout "first" of the same family`} {
		b := newService(t).createBank(t, ownBank, ownKeys)
		first := b.signPayout("first")
		second := b.signReplacement("second", first)
		if isFirstPaid {
			b.checkOutcome(first, accepted)
		}
		assert.RequireValue(b.recordRefusals(0, b.signReplacement("third", second)))
		b.checkOutcome(second, expected)
	}
}

func TestSuccessorPaysNoPayoutThatItCannotRefuseYet(t *testing.T) {
	for _, isStated := range []bool{false, true} {
		s := newService(t)
		refused, imported := s.signPayout("refused"), s.signPayout("imported")
		b, options := s.createSuccessor(t, "imported", s.signPayout("fresh")), AcceptOptions{LastBatch: 1, HasNoUnknownReplacements: isStated}
		_, err := b.recordRefusals(1, refused)
		assert.CheckErrorText(t, err, `may replace "refused"`)
		_, err = b.acceptWithOptions(options, refused, imported)
		assert.CheckErrorText(t, err, "repeat each refusal")

		assert.RequireValue(b.acceptWithOptions(options, imported))
		_, err = b.recordRefusals(1, refused)
		assert.RequireNoError(t, err)
		b.checkSuccessorOutcome(refused, "has refused")
	}
}

// One refusal that stops at an imported ID stops the others of its file too.
func TestSuccessorPaysNothingWhileItResolvesItsImport(t *testing.T) {
	s := newService(t)
	misdirected, imported, refused := s.signPayout("misdirected", setBank("OTHRDEFF")), s.signPayout("imported"), s.signPayout("refused")
	b := s.createSuccessor(t, "imported", s.signPayout("fresh"))
	_, err := b.recordRefusals(1, misdirected, refused)
	assert.CheckErrorText(t, err, `may replace "misdirected"`)
	_, err = b.acceptWithOptions(AcceptOptions{LastBatch: 1}, misdirected, imported, refused)
	assert.CheckErrorText(t, err, "repeat each refusal")
	_, err = b.acceptWithOptions(AcceptOptions{LastBatch: 1, HasNoUnknownReplacements: true}, refused)
	assert.CheckErrorText(t, err, "repeat each refusal")
}

func TestRejectionOfAChainedReplacementDescribesItsRealFamily(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	first := b.signPayout("first")
	b.checkOutcome(first, accepted)
	third := b.signReplacement("third", b.signReplacement("second", first))
	assert.RequireValue(b.recordRefusals(0, third))
	b.checkOutcome(third, `payout "first" of the same family`)
}

func TestSuccessorsBackupTakesAllRefusalsAgain(t *testing.T) {
	s := newService(t)
	first, second := s.signPayout("first"), s.signPayout("second")
	b := s.createSuccessor(t, "unlogged", s.signPayout("fresh"))
	assert.RequireValue(b.recordRefusals(1, first))
	backup := b.copyLedger()
	for expectedCount, refused := range []*receipt.Receipt{first, second} {
		if batches := assert.RequireValue(backup.recordRefusals(2, refused)); len(batches) != expectedCount {
			t.Errorf("the refusal of %q listed %d batches, expected %d", refused.RequestID, len(batches), expectedCount)
		}
	}
	if _, result, err := backup.acceptFile(3, formatReceipts(first, second)); err != nil || result.RejectedCount != 2 {
		t.Errorf("result is %+v and the error is %v, expected 2 rejections", result, err)
	}
}

func TestStoppedRefusalHoldsThePayoutsOfLaterRefusals(t *testing.T) {
	s := newService(t)
	first, second, imported := s.signPayout("first"), s.signPayout("second"), s.signPayout("imported")
	b := s.createSuccessor(t, "imported", s.signPayout("fresh"))
	_, err := b.recordRefusals(1, first)
	assert.CheckErrorText(t, err, `may replace "first"`)
	_, err = b.acceptWithOptions(AcceptOptions{LastBatch: 1}, second, imported)
	assert.CheckErrorText(t, err, "repeat each refusal")
	assert.RequireValue(b.acceptWithOptions(AcceptOptions{LastBatch: 1}, imported))
	assert.RequireValue(b.recordRefusals(1, first))
	b.checkSuccessorOutcome(second, accepted)
}

func TestPaidMemberEndsAStoppedRefusal(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	second := s.signReplacement("second", first)
	b := s.createSuccessor(t, "second", s.signPayout("booked"))
	_, err := b.recordRefusals(1, first)
	assert.CheckErrorText(t, err, mayReplaceFirst)
	b.checkSuccessorOutcome(second, earlier)
	_, err = b.recordRefusals(1, first)
	assert.CheckErrorText(t, err, `payout "second" of the same family`)
	assert.RequireValue(b.recordReturn("second"))
	b.checkSuccessorOutcome(s.signReplacement("third", first), accepted)
}

func TestOneRunEndsTheStoppedRefusalsOfAllPaidFamilies(t *testing.T) {
	s := newService(t)
	first, other, unrelated := s.signPayout("first"), s.signPayout("other"), s.signPayout("unrelated")
	paid := []*receipt.Receipt{s.signReplacement("second", first), s.signReplacement("other-2", other)}
	b := s.createSuccessor(t, "second\nother-2", s.signPayout("booked"))
	_, err := b.recordRefusals(1, first, other)
	assert.CheckErrorText(t, err, `may replace "first"`)
	assert.RequireValue(b.acceptWithOptions(AcceptOptions{LastBatch: 1}, paid...))
	_, err = b.recordRefusals(1, first, other)
	assert.CheckErrorText(t, err, `line 1: payout "second" of the same family`)
	b.checkSuccessorOutcome(unrelated, accepted)
}

func TestFailedRefusalHidesNoPendingOne(t *testing.T) {
	s := newService(t)
	first, other, unrelated := s.signPayout("first"), s.signPayout("other"), s.signPayout("unrelated")
	paid := []*receipt.Receipt{s.signReplacement("second", first), s.signReplacement("other-2", other)}
	b := s.createSuccessor(t, "second\nother-2", s.signPayout("booked"))
	_, err := b.recordRefusals(1, first, other)
	assert.CheckErrorText(t, err, `may replace "first"`)
	for _, replacement := range paid {
		b.checkSuccessorOutcome(replacement, earlier)
		_, err = b.recordRefusals(1, first, other)
		assert.CheckErrorText(t, err, `line 1: payout "second" of the same family`)
	}
	b.checkSuccessorOutcome(unrelated, accepted)
}

func TestFirstLedgerHoldsOnlyTheFamiliesOfAStoppedRefusal(t *testing.T) {
	s := newService(t)
	refused, other, imported := s.signPayout("refused"), s.signPayout("other"), s.signPayout("imported")
	b := s.createBank(t, ownBank, ownKeys, "imported")
	_, err := b.recordRefusals(0, refused)
	assert.CheckErrorText(t, err, "then repeat this refusal")
	b.checkOutcome(imported, earlier)
	b.checkRunFails("has not finished", refused)
	b.checkOutcome(other, accepted)
	assert.RequireValue(b.recordRefusals(allBooked, refused))
	b.checkOutcome(refused, "has refused")
}
