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
