package bank

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestKeyDebitsOnlyItsListedAccounts(t *testing.T) {
	s := newService(t)
	b := s.createBank(t, ownBank, "key-{0..1} sole 2040-01-01T00:00:00Z DEBITS de02 1203 0000 0000 2020 51\nkey-1 debits "+otherAccount+"\nkey-2\n")
	b.checkOutcomes([]*receipt.Receipt{
		s.signPayout("a", setDebtor(ownAccount)), s.signPayout("b", setDebtor(otherAccount)), s.signPayout("c", setDebtor(otherAccount), setKey("key-1")),
		s.signPayout("d", setDebtor(ownAccount), setKey("key-2")), s.signPayout("e", setKey("key-2")),
		s.signPayout("f", setDebtor(ownAccount), func(p *receipt.Payout) { p.Beneficiary = strings.Repeat("x", 71) }),
	}, accepted, "ends with debits", accepted, "ends with debits", accepted, "beneficiary: value has 71 characters")

	for _, line := range []string{"key-0 debits", "key-0 debits DE03120300000000202051", "key-0 debits 123456 654321", "key-0 debits 123456 sole 2040-01-01T00:00:00Z"} {
		_, err := ParseKeyList(strings.NewReader(line))
		assert.CheckErrorText(t, err, "debits")
	}
}

func TestOnlyAReceiptWithItsInstructionIsPaid(t *testing.T) {
	s := newService(t)
	b := s.createBank(t, ownBank, modelKeys)
	signed := s.signPayout("a", setDebtor(ownAccount))
	redirected := *signed
	redirected.Instruction = bytes.Replace(signed.Instruction, []byte("DE89370400440532013000"), []byte(otherAccount), 1)
	b.checkOutcomes([]*receipt.Receipt{lookUpReceipt(signed), &redirected, signed, lookUpReceipt(signed)}, "lacks the instruction", "do not match", accepted, earlier)

	const expected = `{"account":"DE89370400440532013000","amount":"1.00","beneficiary":"A","currency":"EUR","debtor_account":"DE02120300000000202051","debtor_name":"Purlane",` +
		`"executing_bank":"BANKDEFF","key_id":"key-0","reference":"","request_id":"a","scheme":"sepa","type":"custody/payout/v4"}` + "\n"
	if batch := assert.RequireValue(os.ReadFile(filepath.Join(b.directory, "batches", "1.jsonl"))); string(batch) != expected {
		t.Errorf("batch is %s, expected %s", batch, expected)
	}
}

func TestReceiptWithoutItsInstructionIsEvidence(t *testing.T) {
	s := newService(t)
	b := s.createBank(t, ownBank, modelKeys)
	lost, refused := s.signPayout("lost", setDebtor(ownAccount)), s.signPayout("refused", setDebtor(ownAccount))
	assert.RequireValue(b.recordRefusals(0, lookUpReceipt(refused)))
	b.checkOutcome(s.signReplacement("second", lookUpReceipt(lost), setDebtor(ownAccount)), accepted)
	b.checkOutcomes([]*receipt.Receipt{lost, s.signReplacement("third", lost), refused}, "same family", "same family", "has refused")
}
