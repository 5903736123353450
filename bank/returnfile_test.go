package bank

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func (b *testBank) checkReturnIsRead(transaction, expectedID string) {
	b.t.Helper()
	if actual, err := b.readReturnFile(isotest.FormatReturns(transaction)); err != nil || !slices.Equal(actual, []string{expectedID}) {
		b.t.Errorf("%s gives %q and the error %v, expected %q", transaction, actual, err, expectedID)
	}
}

func (b *testBank) checkReturnIsRefused(transaction, expectedText string) {
	b.t.Helper()
	_, err := b.readReturnFile(isotest.FormatReturns(transaction))
	assert.CheckErrorText(b.t, err, expectedText)
}

func TestSharedEndToEndIDIsFoundInEachRun(t *testing.T) {
	b := createExportingBank(t)
	receipts := []*receipt.Receipt{b.signWithEndToEndID("january", "LEASE-17")}
	for number := range 600 {
		receipts = append(receipts, b.signWithEndToEndID(fmt.Sprint("other-", number), ""))
	}
	b.acceptAndExport(1, receipts...)
	b.checkReturnIsRead(isotest.FormatReturn("CSM412", "LEASE-17", "1"), "january")
	b.acceptAndExport(2, b.signWithEndToEndID("february", "LEASE-17"))
	assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
		if len(ledger.index.runs) != 2 {
			t.Errorf("the index has %d runs, expected 2", len(ledger.index.runs))
		}
		return nil
	}))
	b.checkReturnIsRefused(isotest.FormatReturn("CSM412", "LEASE-17", "1"), "is ambiguous")
}

func TestReturnWithoutInstructionIDMustFitEachDetail(t *testing.T) {
	b := createExportingBank(t)
	ids := b.acceptAndExport(1, b.signPayout("10452", setDebtor(isotest.DebtorIBAN), func(p *receipt.Payout) {
		p.Beneficiary, p.Reference, p.BIC = "José Núñez", "Settlement of week 12 for the shop in the High Street", "COBADEFFXXX"
	}))
	whole := isotest.FormatReturn("OUT-5120-3", "10452", "1")
	withoutAccount, _, _ := strings.Cut(whole, "<OrgnlTxRef>")
	b.checkReturnIsRefused(withoutAccount+"</TxInf>", "nor the beneficiary's account")
	b.checkReturnIsRead(strings.Replace(withoutAccount, "OUT-5120-3", ids[0].InstructionID, 1)+"</TxInf>", "10452")
	for path, values := range map[string][2]string{
		"OrgnlIntrBkSttlmDt":                  {"2040-03-01", "2040-02-27"},
		"OrgnlGrpInf/OrgnlCreDtTm":            {"2040-02-29T20:00:00-05:00", "2024-11-04T09:00:00Z"},
		"OrgnlTxRef/Cdtr/Nm":                  {"JOSE NUNEZ", "Jose Nunez Ltd"},
		"OrgnlTxRef/Dbtr/Pty/Nm":              {"Purlane", "Lindner Dental GmbH"},
		"RtrChain/Dbtr/Pty/Nm":                {"José Núñez", "Purlane"},
		"OrgnlTxRef/CdtrAgt/FinInstnId/BICFI": {"COBADEFF", "BANKDEFF"},
		"RtrChain/CdtrAgt/FinInstnId/BICFI":   {"BANKDEFFXXX", "COBADEFF"},
		"OrgnlTxRef/RmtInf/Ustrd":             {"Settlement of week 12 for the shop ", "Settlement of week 1"},
	} {
		addValue := func(value string) string {
			for _, name := range slices.Backward(strings.Split(path, "/")) {
				value = "<" + name + ">" + value + "</" + name + ">"
			}
			return strings.Replace(whole, "</TxInf>", value+"</TxInf>", 1)
		}
		b.checkReturnIsRead(addValue(values[0]), "10452")
		b.checkReturnIsRefused(addValue(values[1]), path+" is")
	}
	b.checkReturnIsRefused("<OrgnlGrpInf><OrgnlCreDtTm>2024-11-04T09:00:00Z</OrgnlCreDtTm></OrgnlGrpInf>"+whole, "OrgnlCreDtTm is")
}

func TestAlteredIDsAreAmbiguous(t *testing.T) {
	b := createExportingBank(t)
	otherAmount := b.signPayout("rent-2040-01-042-2-extra", setDebtor(isotest.DebtorIBAN), func(p *receipt.Payout) { p.Amount.MinorUnits++ })
	ids := b.acceptAndExport(1, b.signWithEndToEndID("rent-2040-01-042", ""), b.signWithEndToEndID("rent-2040-01-042-2", ""), otherAmount,
		b.signWithEndToEndID("AB-8", ""), b.signWithEndToEndID("ab-8", ""), b.signWithEndToEndID("77", ""), b.signWithEndToEndID("order-77", ""))
	for _, endToEndID := range []string{"rent-2040-01-042", "AB-8", "77"} {
		b.checkReturnIsRefused(isotest.FormatReturn("", endToEndID, "1"), "is ambiguous")
	}
	b.checkReturnIsRead(isotest.FormatReturn("", "rent-2040-01-042-2", "1"), "rent-2040-01-042-2")
	exact := ids[0].InstructionID
	for _, altered := range []string{strings.ToUpper(exact), exact[:len(exact)-1], exact[:3]} {
		b.checkReturnIsRefused(isotest.FormatReturn(altered, "rent-2040-01-042-2", "1"), "may be an exported InstrId")
	}
	for _, endToEndID := range []string{"NOTPROVIDED", "RENT-2040-01-042-2", "rent-2040-01-042"} {
		b.checkReturnIsRead(isotest.FormatReturn(ids[1].InstructionID, endToEndID, "1"), "rent-2040-01-042-2")
	}
}

func TestAlteredIDOfAnImportedPayoutIsAmbiguous(t *testing.T) {
	s := newService(t)
	booked := formatRecords(s.signWithEndToEndID("RENT-042-2", ""), s.signWithEndToEndID("old", "invoice 70"))
	b := assert.RequireValue(s.createSuccessorWith(t, Config{
		Keys: parseKeys("key-0 debits " + isotest.DebtorIBAN), Booked: strings.NewReader(booked), LastBatch: 1, HasNoHistoryHash: true, HasNoRefusals: true,
	}))
	b.acceptAndExport(2, s.signWithEndToEndID("rent-042", ""), s.signWithEndToEndID("new", "invoice 7"), s.signWithEndToEndID("1-0", ""), s.signWithEndToEndID("other", "invoice 8"))
	for _, endToEndID := range []string{"rent-042", "invoice 7", "1-0"} {
		b.checkReturnIsRefused(isotest.FormatReturn("", endToEndID, "1"), "before this ledger began")
	}
	b.checkReturnIsRead(isotest.FormatReturn("", "invoice 8", "1"), "other")

	// A payout that was imported as an ID can have any end_to_end_id.
	b = s.createBank(t, ownBank, "key-0 debits "+isotest.DebtorIBAN, "january")
	b.acceptAndExport(1, s.signWithEndToEndID("february", "LEASE-17"))
	b.checkReturnIsRefused(isotest.FormatReturn("", "LEASE-17", "1"), "before this ledger began")
}

func TestReturnOfADuplicateIsRefused(t *testing.T) {
	b := createExportingBank(t)
	whole := isotest.FormatReturn(b.acceptAndExport(1, b.signWithEndToEndID("a", ""))[0].InstructionID, "a", "1")
	b.checkReturnIsRead(whole, "a")
	for _, reason := range []string{
		"<Rsn><Cd>AM05</Cd></Rsn>", "<Rsn><Cd>DUPL</Cd></Rsn>", "<Rsn><Cd>FOCR</Cd></Rsn>", "<Rsn><Cd>RF01</Cd></Rsn>", "<Rsn><Cd>ARDT</Cd></Rsn>", "<Rsn><Prtry>am05</Prtry></Rsn>",
		"<Rsn><Cd>NARR</Cd></Rsn><AddtlInf>Duplicate payment</AddtlInf>",
	} {
		element := "<RtrRsnInf>" + reason + "</RtrRsnInf>"
		b.checkReturnIsRefused(strings.Replace(whole, "<OrgnlTxRef>", element+"<OrgnlTxRef>", 1), "one copy may stay paid")
		b.checkReturnIsRefused("<OrgnlGrpInf>"+element+"</OrgnlGrpInf>"+whole, "one copy may stay paid")
	}
}
