package bank

import (
	"bytes"
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

type exportedIDs struct {
	InstructionID string `xml:"InstrId"`
	EndToEndID    string `xml:"EndToEndId"`
}

func (b *testBank) exportBatch(number int) ([]byte, error) {
	var output bytes.Buffer
	err := b.useLedger(func(ledger *Ledger) error { return ledger.ExportBatch(&output, number) })
	return output.Bytes(), err
}

// acceptAndExport accepts a new batch, and returns the identifiers of its export.
func (b *testBank) acceptAndExport(number int, receipts ...*receipt.Receipt) []exportedIDs {
	b.checkOutcomes(receipts, slices.Repeat([]string{"accepted"}, len(receipts))...)
	return b.listExportedIDs(number)
}

func (b *testBank) listExportedIDs(number int) []exportedIDs {
	var document struct {
		IDs []exportedIDs `xml:"CstmrCdtTrfInitn>PmtInf>CdtTrfTxInf>PmtId"`
	}
	assert.RequireNoError(b.t, xml.Unmarshal(assert.RequireValue(b.exportBatch(number)), &document))
	return document.IDs
}

func (b *testBank) readReturnFile(text string) (requestIDs []string, err error) {
	err = b.useLedger(func(ledger *Ledger) (err error) {
		assert.RequireNoError(b.t, ledger.CheckHistory(AcceptOptions{LastBatch: ledger.GetLastBatch(), HasNoHistoryHash: true}))
		requestIDs, err = ledger.ReadReturnFile(strings.NewReader(text))
		return err
	})
	return requestIDs, err
}

func createExportingBank(t *testing.T) *testBank {
	return newService(t).createBank(t, ownBank, "key-0 debits "+isotest.DebtorIBAN)
}

func (s *service) signWithEndToEndID(requestID, endToEndID string) *receipt.Receipt {
	return s.signPayout(requestID, setDebtor(isotest.DebtorIBAN), func(p *receipt.Payout) { p.EndToEndID = endToEndID })
}

func TestExportIdentifiesEachPayout(t *testing.T) {
	b := createExportingBank(t)
	longID := strings.Repeat("x", 127)
	requestIDs := []string{"short", longID + "1", longID + "2", "under_score", "NOTPROVIDED", "named"}
	var receipts []*receipt.Receipt
	for _, requestID := range requestIDs {
		receipts = append(receipts, b.signWithEndToEndID(requestID, map[string]string{"named": "invoice 7"}[requestID]))
	}
	exported := b.acceptAndExport(1, receipts...)
	if len(exported) != len(requestIDs) || exported[0].EndToEndID != "short" || exported[5].EndToEndID != "invoice 7" {
		t.Fatalf("identifiers are %q", exported)
	}
	for i, ids := range exported {
		for _, quoted := range []exportedIDs{ids, {InstructionID: ids.InstructionID}, {EndToEndID: ids.EndToEndID}, {"interbank-1", ids.EndToEndID}} {
			actual, err := b.readReturnFile(isotest.FormatReturns(isotest.FormatReturn(quoted.InstructionID, quoted.EndToEndID, "1.00")))
			if err != nil || !slices.Equal(actual, requestIDs[i:i+1]) {
				t.Errorf("a return of %q gives %q and the error %v, expected %q", quoted, actual, err, requestIDs[i])
			}
		}
	}

	first := assert.RequireValue(b.exportBatch(1))
	isotest.CheckSchema(t, "pain.001.001.09", first)
	b.now = b.now.Add(72 * time.Hour)
	b.acceptAndExport(2, b.signWithEndToEndID("later", ""))
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(b.directory, indexDirectoryName)))
	if second := assert.RequireValue(b.exportBatch(1)); !bytes.Equal(first, second) {
		t.Errorf("the second export is\n%s\nexpected\n%s", second, first)
	}
}

func TestExportWritesNothingUnlessItIsWhole(t *testing.T) {
	b := createExportingBank(t)
	b.acceptAndExport(1, b.signWithEndToEndID("a", ""), b.signWithEndToEndID("b", ""))
	b.checkOutcomes([]*receipt.Receipt{b.signWithEndToEndID("c", ""), b.signPayout("clear")}, "accepted", "accepted")
	assert.RequireValue(b.recordRefusals(2, b.signPayout("refused")))
	path := filepath.Join(b.directory, batchDirectoryName, "1.jsonl")
	assert.RequireNoError(t, os.WriteFile(path, bytes.Replace(assert.RequireValue(os.ReadFile(path)), []byte(`"1.00"`), []byte(`"9.00"`), 1), 0o600))
	for number, expected := range []string{"has not written batch 0", "does not have the hash", `"clear" has no scheme`, "no payout", "has not written batch 4"} {
		output, err := b.exportBatch(number)
		assert.CheckErrorText(t, err, expected)
		if len(output) > 0 || errors.Is(err, ErrEmptyBatch) != (number == 3) {
			t.Errorf("batch %d gives %d bytes and the error %v", number, len(output), err)
		}
	}
}

func TestReturnFileIsRefusedInDoubt(t *testing.T) {
	b := createExportingBank(t)
	first := b.acceptAndExport(1, b.signWithEndToEndID("a", ""), b.signWithEndToEndID("b", "shared"), b.signWithEndToEndID("c", ""))
	b.acceptAndExport(2, b.signWithEndToEndID("d", "shared"), b.signWithEndToEndID("e", "c"), b.signWithEndToEndID("f", "own"))
	whole := isotest.FormatReturn("", "a", "1")
	addElement := func(element string) string { return strings.Replace(whole, "</TxInf>", element+"</TxInf>", 1) }
	for expected, returns := range map[string][]string{
		`"shared" is ambiguous`:              {whole, isotest.FormatReturn("", "shared", "1")},
		`"c" is ambiguous`:                   {isotest.FormatReturn("", "c", "1")},
		`with the OrgnlEndToEndId "f"`:       {isotest.FormatReturn("", "f", "1")},
		`RtrdIntrBkSttlmAmt is "0.99 EUR"`:   {isotest.FormatReturn(first[0].InstructionID, "a", "0.99")},
		"a payout of 0.99 EUR":               {isotest.FormatReturn("", "a", "0.99")},
		"a payout of 1.00 USD":               {strings.Replace(whole, "EUR", "USD", 1)},
		`OrgnlIntrBkSttlmAmt is "2 EUR"`:     {addElement(`<OrgnlIntrBkSttlmAmt Ccy="EUR">2</OrgnlIntrBkSttlmAmt>`)},
		"OrgnlTxRef/CdtrAcct/Id/IBAN is":     {strings.Replace(isotest.FormatReturn(first[0].InstructionID, "a", "1"), isotest.CreditorIBAN, otherAccount, 1)},
		"RtrChain/CdtrAcct/Id/IBAN is":       {addElement("<RtrChain><CdtrAcct><Id><IBAN>" + otherAccount + "</IBAN></Id></CdtrAcct></RtrChain>")},
		`"pacs.003.001.08", which is no`:     {addElement("<OrgnlGrpInf><OrgnlMsgNmId>pacs.003.001.08</OrgnlMsgNmId></OrgnlGrpInf>")},
		`"pain.008.001.08", which is no`:     {"<OrgnlGrpInf><OrgnlMsgNmId>pain.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>" + whole},
		"also returns":                       {whole, isotest.FormatReturn(first[0].InstructionID, "", "1")},
		"but the payout with the OrgnlInstr": {isotest.FormatReturn(first[0].InstructionID, "shared", "1")},
		`has the OrgnlInstrId "1-0-0`:        {isotest.FormatReturn("1-0-000000000000", "a", "1")},
		`has the OrgnlInstrId "1-7-0`:        {isotest.FormatReturn("1-7-000000000000", "a", "1")},
		`has the OrgnlInstrId "9-0-0`:        {isotest.FormatReturn("9-0-000000000000", "a", "1")},
		"has neither":                        {isotest.FormatReturn("", "NOTPROVIDED", "1")},
		"has no TxInf":                       nil,
		`NbOfTxs is "2"`:                     {whole, ""},
	} {
		requestIDs, err := b.readReturnFile(isotest.FormatReturns(returns...))
		assert.CheckErrorText(t, err, expected)
		if requestIDs != nil {
			t.Errorf("a file with the error %v returns %q", err, requestIDs)
		}
	}
	whole = addElement("<OrgnlGrpInf><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf><RtrChain><CdtrAcct><Id><IBAN>" + isotest.DebtorIBAN + "</IBAN></Id></CdtrAcct></RtrChain>")
	if actual, err := b.readReturnFile(isotest.FormatReturns(isotest.FormatReturn(first[1].InstructionID, "shared", "1"), whole)); !slices.Equal(actual, []string{"b", "a"}) {
		t.Errorf("request IDs are %q and the error is %v, expected b and a", actual, err)
	}
}

// TestReturnOfLostLedgersPayoutIsNotTakenForALaterOne has a payout of each ledger with one end_to_end_id.
func TestReturnOfLostLedgersPayoutIsNotTakenForALaterOne(t *testing.T) {
	s := newService(t)
	b := s.createSuccessor(t, "earlier", s.signWithEndToEndID("old", "shared"))
	assert.RequireNoError(t, b.setKeys("key-0 debits "+isotest.DebtorIBAN))
	b.checkSuccessorOutcome(s.signWithEndToEndID("new", "shared"), "accepted")
	_, err := b.readReturnFile(isotest.FormatReturns(isotest.FormatReturn("", "shared", "1")))
	assert.CheckErrorText(t, err, "before this ledger began")
}

// TestReturnOfImportedPayoutIsNotTakenForItsReplacement reads the file of the first payout's return after the replacement is paid.
func TestReturnOfImportedPayoutIsNotTakenForItsReplacement(t *testing.T) {
	s := newService(t)
	first := s.signWithEndToEndID("first", "invoice 7")
	b := s.createBank(t, ownBank, "key-0 debits "+isotest.DebtorIBAN, "first")
	assert.RequireValue(b.returnWithOptions(0, ReturnOptions{}, "first"))
	b.now = b.now.Add(time.Hour)
	exported := b.acceptAndExport(1, s.signReplacement("second", first, setDebtor(isotest.DebtorIBAN), func(p *receipt.Payout) { p.EndToEndID = "invoice 7" }))
	_, err := b.readReturnFile(isotest.FormatReturns(isotest.FormatReturn("", "invoice 7", "1")))
	assert.CheckErrorText(t, err, "before this ledger began")
	if actual, err := b.readReturnFile(isotest.FormatReturns(isotest.FormatReturn(exported[0].InstructionID, "invoice 7", "1"))); !slices.Equal(actual, []string{"second"}) {
		t.Errorf("request IDs are %q and the error is %v, expected second", actual, err)
	}
}

func TestNationalDebtorAccountIsBoundWithItsBankCode(t *testing.T) {
	b := newService(t).createBank(t, ownBank, "key-0 debits 040004/12345678")
	for bankCode, expected := range map[string]string{"040004": "accepted", "040005": `debits "040005/12345678"`} {
		b.checkOutcome(b.signPayout(bankCode, setDebtor("12345678"), func(p *receipt.Payout) {
			p.Scheme, p.DebtorBankCode, p.DebtorClearingSystem = "general", bankCode, "GBDSC"
		}), expected)
	}
}
