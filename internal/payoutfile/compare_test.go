package payoutfile

import (
	"os"
	"path/filepath"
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
		if messages[0] == string(logged) || ComparePayouts([]byte(messages[0]), logged) != RelationSame {
			t.Errorf("the row of %+q gives %+q, expected other bytes of the same payout", logged, messages[0])
		}
	}
}

func TestLoggedPayoutPermitsOnlyASafeReissue(t *testing.T) {
	type edit = func(*receipt.Payout)
	keepFields := func(*receipt.Payout) {}
	setAccount := func(account string) edit { return func(p *receipt.Payout) { p.Account = account } }
	setReplaces := func(requestID string) edit { return func(p *receipt.Payout) { p.Replaces = requestID } }
	for expected, tests := range map[Relation][]struct{ row, logged edit }{
		RelationSame: {{keepFields, func(p *receipt.Payout) { p.Beneficiary = "A\u200b" }}},
		RelationEquivalent: {
			{keepFields, func(p *receipt.Payout) { p.Account, p.ExecutingBank, p.PayBy = "", "", "" }},
			{keepFields, func(p *receipt.Payout) { p.PayBy, p.Beneficiary = "", "A\u200b" }},
			{keepFields, func(p *receipt.Payout) { p.PayBy = "2041-01-15" }},
			{func(p *receipt.Payout) { p.PayBy = "" }, keepFields},
			{keepFields, func(p *receipt.Payout) { p.ExecutingBank = "b1" }},
			{func(p *receipt.Payout) { p.ExecutingBank = "BANKDEFF" }, func(p *receipt.Payout) { p.ExecutingBank = "BANKDEFFXXX" }},
		},
		RelationUndecided: {
			{setReplaces("first"), keepFields}, {keepFields, setReplaces("first")}, {setReplaces("first"), setReplaces("second")},
			{keepFields, func(p *receipt.Payout) { p.ExecutingBank = "B2" }},
			{func(p *receipt.Payout) { p.ExecutingBank = "" }, keepFields},
			{keepFields, func(p *receipt.Payout) { p.KeyID = "other" }},
			{keepFields, func(p *receipt.Payout) { p.Beneficiary = `"A"` }},
			{keepFields, func(p *receipt.Payout) { p.Beneficiary = "\u0410" }},
			{keepFields, func(p *receipt.Payout) { p.Beneficiary = "\u202eA" }},
			{keepFields, func(p *receipt.Payout) { p.Reference = "other" }},
			{keepFields, func(p *receipt.Payout) { p.Account, p.Beneficiary = "", germanIBAN }},
			{setAccount(""), keepFields},
			{keepFields, setAccount("37040044 532013000")},
			{keepFields, setAccount("****3000")},
			{setAccount("ann@example.com"), setAccount("bob@example.com")},
			{setAccount("20-00-00 12345678"), setAccount("20-00-00 87654321")},
			{keepFields, func(p *receipt.Payout) { p.Account, p.Beneficiary = "", "Mallory" }},
			{func(p *receipt.Payout) { p.Account, p.Beneficiary = "", "Robert" }, func(p *receipt.Payout) { p.Account, p.Beneficiary = "", "Bob" }},
		},
		RelationOtherPayout: {
			{keepFields, func(p *receipt.Payout) { p.Amount.MinorUnits = 101 }},
			{keepFields, func(p *receipt.Payout) { p.Account, p.Amount.MinorUnits = "", 101 }},
			{keepFields, setAccount(britishIBAN)},
			{setReplaces("first"), setAccount(britishIBAN)},
			{keepFields, func(p *receipt.Payout) { p.Amount.Currency = receipt.Currency{'U', 'S', 'D'} }},
		},
	} {
		for _, test := range tests {
			row, logged := buildMessage(test.row), buildMessage(test.logged)
			if relation := ComparePayouts(row, logged); relation != expected {
				t.Errorf("row %+q and logged %+q have relation %d, expected %d", row, logged, relation, expected)
			}
		}
	}
	for logged, expected := range map[string]Relation{"opaque": RelationUndecided, "<IBAN>" + germanIBAN + "</IBAN>": RelationUndecided} {
		if relation := ComparePayouts(buildMessage(keepFields), []byte(logged)); relation != expected {
			t.Errorf("logged %q has relation %d, expected %d", logged, relation, expected)
		}
	}
}

func TestRequestIDThatWasOnceReadWithQuotesHasTwoReadings(t *testing.T) {
	path := filepath.Join(t.TempDir(), "payouts.csv")
	assert.RequireNoError(t, os.WriteFile(path, []byte(header+"\ufeff\"a\",k,1,EUR,A,\n \"b\",k,1,EUR,\u200b\"A\",\n"), 0o600))
	file := assert.RequireValue(OpenFile(t.Context(), path, ReadOptions{}))
	defer file.Close()
	assert.CheckErrorText(t, file.CheckSingleReading("a"), "an earlier release may have signed")
	assert.RequireNoError(t, file.CheckSingleReading("b"))
}
