package payoutfile

import (
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func buildMessage(edit func(*receipt.Payout)) []byte {
	payout := receipt.Payout{
		RequestID: "a", KeyID: "k", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 100},
		Beneficiary: "A", Account: germanIBAN, ExecutingBank: "B1", PayBy: "2040-01-15",
	}
	edit(&payout)
	return assert.RequireValue(payout.BuildMessage())
}

func TestLoggedMessageEqualsTheRowWithItsFields(t *testing.T) {
	for _, edit := range []func(*receipt.Payout){
		func(p *receipt.Payout) { p.Beneficiary = "Jose\u0301 \u212b" },
		func(p *receipt.Payout) { p.Beneficiary = "\ufeffA\u200b B\u00ad \u200e" },
		func(p *receipt.Payout) { p.Reference = "\u200b" },
		func(p *receipt.Payout) { p.ExecutingBank = "B\u20601" },
		func(p *receipt.Payout) { p.Account = "DE89/3704/0044/0532/0130/00" },
		func(p *receipt.Payout) { p.Account = "IBAN: DE89\u00a03704 0044 0532 0130 00" },
		func(p *receipt.Payout) { p.Account = "12\u200b34" },
	} {
		logged := buildMessage(edit)
		messages, _, err := readMessages(t, string(logged))
		assert.RequireNoError(t, err)
		if messages[0] == string(logged) || !IsSamePayout([]byte(messages[0]), logged) {
			t.Errorf("the row of %+q gives %+q, expected other bytes of the same payout", logged, messages[0])
		}
	}
}

func TestOtherPayoutDiffersAfterNormalization(t *testing.T) {
	expected := buildMessage(func(*receipt.Payout) {})
	for logged, isOmission := range map[string]bool{
		string(buildMessage(func(p *receipt.Payout) { p.Account = britishIBAN })):                          false,
		string(buildMessage(func(p *receipt.Payout) { p.Beneficiary = "\u0410" })):                         false,
		string(buildMessage(func(p *receipt.Payout) { p.Beneficiary = "\u202eA" })):                        false,
		string(buildMessage(func(p *receipt.Payout) { p.Replaces = "first" })):                             false,
		string(buildMessage(func(p *receipt.Payout) { p.Account, p.Amount.MinorUnits = "", 101 })):         false,
		string(buildMessage(func(p *receipt.Payout) { p.Account, p.ExecutingBank, p.PayBy = "", "", "" })): true,
		string(buildMessage(func(p *receipt.Payout) { p.PayBy, p.Beneficiary = "", "A\u200b" })):           true,
		"opaque": false,
	} {
		if IsSamePayout(expected, []byte(logged)) || OmitsOnlyOptionalFields(expected, []byte(logged)) != isOmission {
			t.Errorf("%+q: expected a different payout, for which OmitsOnlyOptionalFields is %t", logged, isOmission)
		}
	}
}
