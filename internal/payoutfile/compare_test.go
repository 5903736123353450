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
			{setAccount("021000021 1234567"), setAccount("026009593 1234567")},
			{keepFields, setAccount("37040044 532013000")},
			{keepFields, setAccount("37040044532013000")},
			{keepFields, setAccount("0532013000 COBADEFF370")},
			{setAccount("0001 123 1234567"), setAccount("０００１ １２３ １２３４５６７")},
			{setAccount("1234567"), setAccount("١٢٣٤٥٦٧")},
			{setAccount("021000021 XXX567"), setAccount("021000021 1234567")},
			{setAccount("021000021 1.23457E+11"), setAccount("021000021 123456789012")},
			{setAccount("****67"), setAccount("1234567")},
			{setAccount("20-00-00 00123456"), setAccount("123456")},
			{setAccount("20-00-00 12345678"), setAccount("12345678/200000")},
		},
		RelationOtherPayout: {
			{keepFields, func(p *receipt.Payout) { p.Amount.MinorUnits = 101 }},
			{keepFields, func(p *receipt.Payout) { p.Account, p.Amount.MinorUnits = "", 101 }},
			{keepFields, setAccount(britishIBAN)},
			{setAccount("ann@example.com"), setAccount("bob@example.com")},
			{setReplaces("first"), setAccount(britishIBAN)},
			{setAccount("20-00-00 12345678"), setAccount("20-00-00 87654321")},
			{setAccount("021000021 1234567"), setAccount("021000021 7654321")},
			{keepFields, func(p *receipt.Payout) { p.Account, p.Beneficiary = "", "Mallory" }},
		},
	} {
		for _, test := range tests {
			row, logged := buildMessage(test.row), buildMessage(test.logged)
			if relation := ComparePayouts(row, logged); relation != expected {
				t.Errorf("row %+q and logged %+q have relation %d, expected %d", row, logged, relation, expected)
			}
		}
	}
	for logged, expected := range map[string]Relation{"opaque": RelationOtherPayout, "<IBAN>" + germanIBAN + "</IBAN>": RelationUndecided} {
		if relation := ComparePayouts(buildMessage(keepFields), []byte(logged)); relation != expected {
			t.Errorf("logged %q has relation %d, expected %d", logged, relation, expected)
		}
	}
}

func TestRequestIDThatWasOnceReadWithQuotesHasTwoReadings(t *testing.T) {
	f := newFixture(t, 1)
	f.writeFile(f.InputPath, header+"\ufeff\"a\",k,1,EUR,A,\n \"b\",k,1,EUR,\u200b\"A\",\n")
	file := assert.RequireValue(OpenFile(t.Context(), f.InputPath, ReadOptions{}))
	defer file.Close()
	assert.CheckErrorText(t, file.CheckSingleReading("a"), "an earlier release may have signed")
	assert.RequireNoError(t, file.CheckSingleReading("b"))
}

func TestAnotherSpellingOfANameIsNoOtherPayee(t *testing.T) {
	buildNamed := func(name string) []byte {
		return buildMessage(func(p *receipt.Payout) { p.Account, p.Beneficiary = "", name })
	}
	for expected, pairs := range map[Relation][][2]string{
		RelationUndecided: {
			{"Müller", "Muller"}, {"Müller", "MUELLER"}, {"Weiß", "Weiss"}, {"Søren", "Soeren"}, {"Łukasz", "Lukasz"}, {"Þór", "Thor"},
			{"Müller", "MÃ¼ller"}, {"Müller", "M?ller"}, {"Ｍｕｌｌｅｒ", "Muller"}, {"Müller-Lüdenscheidt", "Muellerluedenscheidt"},
			{"John Smith", "Smith, John"}, {"J. Smith", "John Smith"}, {"Li Na", "Na Li"}, {"Acme Ltd", "Acme Limited"}, {"A & O GmbH", "A und O GmbH"},
			{"Иванов", "Ivanov"}, {"李明", "Li Ming"}, {"ООО Ромашка Ltd", "Romashka"}, {"張偉", "张伟"},
			{"Schmidt", "Schmitt"}, {"Schmidt", "Smith"}, {"Philipps", "Filips"}, {"Katz", "Kats"}, {"Carl", "Karl"}, {"Mohammed", "Muhamad"},
			{"Tchaikovsky", "Tschaikowski"}, {"Zhang", "Chang"}, {"Johnson", "Jonhson"}, {"Thompson", "Thomson"}, {"Юрьев", "Юрев"}, {"I.B.M. Europe", "IBM Deutschland"},
			{"I. B. M. Deutschland", "IBM"}, {"S. A. P. SE", "SAP"}, {"D H L Express", "DHL GmbH"},
		},
		RelationOtherPayout: {{"Alice", "Mallory"}, {"Acme GmbH", "Thief GmbH"}, {"Ann Lee", "Bob Stone"}, {"Bob", "Eve"}, {"Иванов", "Петров"}},
	} {
		for _, pair := range pairs {
			for i := range pair {
				if relation := ComparePayouts(buildNamed(pair[i]), buildNamed(pair[1-i])); relation != expected {
					t.Errorf("row %q and logged %q have relation %d, expected %d", pair[i], pair[1-i], relation, expected)
				}
			}
		}
	}
}
