package bank

import (
	"testing"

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
		assert.CheckErrorText(t, err, `may replace "refused"`)

		assert.RequireValue(b.acceptWithOptions(options, imported))
		_, err = b.recordRefusals(1, refused)
		assert.RequireNoError(t, err)
		b.checkSuccessorOutcome(refused, "has refused")
	}
}
