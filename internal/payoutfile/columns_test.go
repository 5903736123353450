package payoutfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const jsonRowStart = `{"key_id":"k","amount":"1","currency":"EUR","beneficiary":"A","reference":"",`

func readForSigning(t *testing.T, text string, options ReadOptions) ([]string, *Summary, error) {
	options.isSigning = true
	return readWithOptions(t, text, options)
}

// checkRefusedOnlyForSigning requires each text to be refused with its key in the error, and
// without a suggestion to ignore anything. As a file of expected payouts it must stay readable.
func checkRefusedOnlyForSigning(t *testing.T, textsByCause map[string][]string) {
	t.Helper()
	for expected, texts := range textsByCause {
		for _, text := range texts {
			if _, _, err := readForSigning(t, text, ReadOptions{}); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "--ignore-column") {
				t.Errorf("%q: error is %v, expected %q and no --ignore-column", text, err, expected)
			}
			if _, _, err := readWithOptions(t, text, ReadOptions{}); err != nil {
				t.Errorf("%q is no longer read as a file of expected payouts: %v", text, err)
			}
		}
	}
}

func checkAcceptedForSigning(t *testing.T, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if _, _, err := readForSigning(t, text, ReadOptions{}); err != nil {
			t.Errorf("%q: error is %v, expected none", text, err)
		}
	}
}

func mapTexts(format func(string) string, values ...string) (texts []string) {
	for _, value := range values {
		texts = append(texts, format(value))
	}
	return texts
}

func TestColumnThatIsNotUnderstoodIsRefused(t *testing.T) {
	checkRefusedOnlyForSigning(t, map[string][]string{
		"looks like a field": mapTexts(func(name string) string { return formatFile(name, "4711") },
			"replaces (optional)", "Replaces payment", "Replacement", "Reissue", "payout_replaces", "replaces.1", "Original ID", "originalPaymentId",
			"Original invoice", "account (optional)", "Debit bank", "Due date", "Net amount"),
		"means nothing without it": mapTexts(func(name string) string { return formatFile("account,"+name, "12345678,062000") },
			"bsbNumber", "ABANumber", "beneficiaryBic", "PayeeIFSC", "BankSwiftCode", "bankName", "bankBic", "SWIFTBIC", "BSBNo", "bankBLZ", "payeeBankName"),
		"looks like a status": {
			formatFile("Locked", "1"), formatFile("Disabled", "0"), formatFile("Verified", "1", "0"), formatFile("Ignore", "", "1"), formatFile("Duplicate of", "", "p-7"),
			formatFile("Sperre", "0", "1"), formatFile("Sperre", "", "1"),
			formatFile("Approval Status", "Approved", "Pending"), formatFile("Approval Status", "Pending"), formatFile("Approved", "Yes", "Not yet"),
			formatFile("Transfer Status", "Pending", "Completed"), formatFile("Status", "Approved", ""), formatFile("Status", "Approved", "Ready"),
			formatFile("Status", "Completed", "Completed"), formatFile("Status", "Makulerad"), formatFile("Status", "Approved?"),
			formatFile("State", "PENDING", "REVERTED"), formatFile("State", "NEW", "ERR"), formatFile("Status Code", "ACCP", "CANC"), formatFile("Dispute status", "open"),
			formatFile("Debit or Credit", "D", "C"), formatFile("Dr/Cr", "C", "C"), formatFile("Type", "Debit", "Credit"), formatFile("Stage", "Completed"),
			formatFile("Payment Hold", "N", "Y"), formatFile("Payment Hold", "Y"), formatFile("Date paid", "", "2027-01-02"),
			formatFile("Do not pay", "", "✓"), formatFile("Status", "✅", "❌"), formatFile("Direction", "-", "+"), formatFile("Spärr", "", "✓"),
			jsonRowStart + `"request_id":"a","approved":true}` + "\n" + jsonRowStart + `"request_id":"b"}`,
			jsonRowStart + `"request_id":"a"}` + "\n" + jsonRowStart + `"request_id":"b","approved":true}`,
		},
		"whole units of its currency": slices.Concat(
			mapTexts(func(title string) string { return title + "\n" + header + validRow },
				"Payouts - amounts (cents)", "Amounts in US dollar cents", "Amounts in cent", "EUR thousands", "Amounts in €'000", "Amounts in lakhs", "Beträge in TEUR",
				"Montants en k€", "Payouts (000)", "Amounts in GBp", "amounts x100", "Unit: minor", "Amounts in satoshis", "Values are in tiyn", "EURx100", "x100", "EUR x 1,000", "AmountsInCents", "単位:千円", "\"Payouts\nin 1/100\""),
			mapTexts(func(title string) string { return `"` + title + "\"\n" + header + validRow },
				"Amounts in 000's", "Payouts (in 000’s)", "Amounts in units of 1000", "Amounts in EUR 1,000", "Amounts in 0.01 EUR", "All amounts are in units of 0,01 EUR", "Amounts in EUR/100",
				"Amounts in 100ths of a euro", "Amounts in euro ct", "Amounts in EUR MM", "Amounts in EUR mm.", "Amounts in $MM", "Beträge in 100 EUR", "Figures in € 1000.", "Payouts (in EUR 1,000)",
				"Amounts in EUR 1’000", "Amounts in 1’000 EUR", "Amounts in EUR (1,000)", "Unit: 0.01 EUR", "Amounts (0.01 EUR)", "Payouts in 0.01 EUR", "Total amounts in EUR 1,000",
				"(Unit: EUR 1,000)", "Currency unit: 0.01 EUR", "Payouts March - Unit: EUR 1000", "# Unit: 1000 EUR", "Amounts in EUR1,000", "Amounts in EUR / 100", "Payouts March\tUnit: 1000 EUR",
				"Unit:\tEUR 1000", "Unit:,EUR 1000", "Amounts in\tEUR 1000"),
			mapTexts(func(unit string) string { return formatFile("Unit", unit) }, "EUR cents", "cent", "minor", "Thousand", "000s", "100"),
			[]string{formatFile("amount_in_cents", "true"), formatFile("amountInCents", "true"), formatFile("Amounts in cents", ""), formatFile("Project", "USD cents")},
		),
	})
}

func TestUnderstoodColumnIsAccepted(t *testing.T) {
	checkAcceptedForSigning(t,
		formatFile("Address line 1,City,State,ZIP,Country", "1 Penny Lane,Thousand Oaks,CA,91360,US", "2 Main St,Gary,IN,46402,US"),
		formatFile("Payee e-mail,Cost centre,Order #,Invoice No.", "a@example.com,000,7,INV-1", ",Sales,8,INV-2"),
		formatFile("replaces (optional),Supplier IBAN,Remarks", ",,", ",\u200b,"),
		formatFile("Status,Approval status,Approved,On hold,Direction", "Ready to pay,Approved,✓,no,OUT", "READY TO PAY,approved,✓,No,out"),
		formatFile("account,BIC", germanIBAN+",COBADEFF"), formatFile("account,bsbNumber", "062000 12345678,062000"), formatFile("Invoice No.", "1/100", "A 1/1000"),
		"Amounts in EUR\nAll amounts are in US dollars\nTotals in January\nAmounts in € for Acme\nAmounts in Canadian dollars\nBusiness unit of Acme\n"+header+validRow,
		jsonRowStart+`"request_id":"a","type":"custody/payout/v1","tags":[],"remark":null}`,
		"Dupont & Fils: 1,000 payouts at 3 per cent of 2 000 EUR\nCost centre 7\n"+header+validRow,
		"Total in EUR 1000\nTotal amount in EUR 1000.00\nAmounts in EUR: 100 payouts\nPayouts in 100 countries\nAmounts in 2027\nAmounts in EUR 1001\n"+header+validRow,
		"Total amount in EUR 1000\nMontant en EUR 100 250,00\nAmount in EUR 1'000'250.00\nPayouts (in 100 countries)\nCurrency: EUR,MM/DD/YYYY\nTotal 25,000 S$\nFee 0.01 EUR\nFee/unit: EUR 0.01\n"+header+validRow,
		"Business Unit: 1000 EMEA\nUnit: 100 USA\nUnit: FIN100\nUnit: 1000 Europe\nBusiness unit 100 EUR\nAmounts in EUR (100 payments)\nAll amounts in EUR / 100 records\n"+header+validRow,
	)
}

func TestOneErrorNamesAllColumnsAndSuggestsIgnoringOnlyUnknownOnes(t *testing.T) {
	_, _, err := readForSigning(t, formatFile("Category,Supplier IBAN,Status,Unit,Notes", "Food,1,Sent,100,call back"), ReadOptions{})
	for _, expected := range []string{`--ignore-column "Category"`, `column "Supplier IBAN"`, `column "Status"`, `column "Unit"`, `--ignore-column "Notes"`} {
		assert.CheckErrorText(t, err, expected)
	}
	if err != nil && strings.Count(err.Error(), "--ignore-column") != 2 {
		t.Errorf("error is %v, expected 2 suggestions of --ignore-column", err)
	}
}

func TestIgnoredUnknownColumnKeepsTheChecksOfItsValues(t *testing.T) {
	options := ReadOptions{IgnoredColumns: []string{"Notes"}}
	_, _, err := readForSigning(t, formatFile("Notes", "call back"), options)
	assert.RequireNoError(t, err)
	for expected, text := range map[string]string{
		"not to be paid":                        formatFile("Notes", "", "On hold"),
		"is not the row's account":              formatFile("account,Notes", germanIBAN+",use "+britishIBAN),
		"whole units":                           formatFile("Notes", "cents"),
		"differ in a column that is not signed": addColumns("Notes") + "a,k,1,EUR,A,,May\na,k,1,EUR,A,,June\n",
	} {
		_, _, err := readForSigning(t, text, options)
		assert.CheckErrorText(t, err, expected)
		_, _, err = readForSigning(t, strings.Replace(text, "Notes", "Address", 1), ReadOptions{})
		assert.CheckErrorText(t, err, expected)
		_, _, err = readForSigning(t, text, ReadOptions{UncheckedColumns: options.IgnoredColumns})
		assert.RequireNoError(t, err)
		_, _, err = readWithOptions(t, text, options)
		assert.RequireNoError(t, err)
	}
}

func TestSummaryPrintsTitleRows(t *testing.T) {
	_, summary, err := readForSigning(t, "Week 2,,,,,\n,,,,,\n"+header+validRow, ReadOptions{})
	if err != nil || !slices.Equal(summary.Titles, []string{"Week 2"}) || !strings.Contains(summary.String(), `"Week 2"`) {
		t.Errorf("summary is %v and the error is %v, expected the title", summary, err)
	}
}
