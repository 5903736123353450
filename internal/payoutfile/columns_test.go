package payoutfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const jsonRowStart = `{"key_id":"k","amount":"1","currency":"EUR","beneficiary":"A","reference":"",`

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
		"looks like a field, a status or a unit": slices.Concat(
			mapTexts(func(name string) string { return formatFile(name, "4711") },
				"replaces (optional)", "Replacement", "Reissue", "Original ID", "account (optional)", "Debit bank", "Due date", "Net amount", "amountCurrency",
				"Supplier IBAN", "acct_no", "Executing Bank BIC", "Pay by (UTC)", "To Account", "Supersedes", "Unit", "amount_in_cents"),
			[]string{
				formatFile("Locked", "1"), formatFile("Sperre", "0", "1"), formatFile("Sperre", "", "1"), formatFile("Spärr", "", "✓"), formatFile("Amounts in cents", ""),
				formatFile("Status", "Approved", ""), formatFile("Status", "Approved", "Ready"), formatFile("Status", "Completed"), formatFile("Status", "godkänd", "makulerad"),
				formatFile("Status", "Approved?"), formatFile("Payment Status", "Not Paid"), formatFile("Dr/Cr", "C", "C"), formatFile("Type", "Debit", "Credit"),
				jsonRowStart + `"request_id":"a","approved":true}` + "\n" + jsonRowStart + `"request_id":"b"}`,
			}),
	})
}

func TestStatusThatExcludesRowsIsNoRecordOfIntendedPayouts(t *testing.T) {
	for _, text := range []string{
		formatFile("Approval Status", "Pending"), formatFile("Approved?", "yes", "no"), formatFile("Payment Hold", "Y"), formatFile("is_test", "1"), formatFile("Status", "Pending", "Completed"),
	} {
		_, _, err := readMessages(t, text)
		assert.CheckErrorText(t, err, "list its values that permit payment")
	}
}

func TestBankCodeIsNeverDropped(t *testing.T) {
	formatInCurrency := func(code, names, values string) string {
		return strings.Replace(formatFile(names, values), "EUR", code, 1)
	}
	checkRefusedOnlyForSigning(t, map[string][]string{
		"means nothing without it": append(
			mapTexts(func(name string) string { return formatFile("account,"+name, "12345678,062000") }, "bsbNumber", "abartn", "beneficiaryBic", "PayeeIFSC", "bankName", "Sort Code", "Branch", "Clearing no."),
			formatFile("account,Bank code", "0581234567,058"), formatFile("account,Sort code", "20000012345678,20-00-00")),
		"looks like a bank code":   {formatFile("account,code 2", "55001201,011000015"), formatFile("account,Kód banky", "2000145399,0800")},
		"has 8 digits, expected 9": {formatInCurrency("USD", "account", "11000015 55001201"), formatFile("account,ABA", "55001201/11000015,11000015")},
		"has 10 digits":            {formatInCurrency("USD", "account,Routing number", "0110000150 55001201,0110000150")},
		"is a BIC with":            {formatFile("executing_bank", "BANKDEFF.")},
	})
	checkAcceptedForSigning(t, formatInCurrency("USD", "account,Routing number", "011000015 55001201,011000015"), formatInCurrency("GBP", "account,Routing number", "401276 55001201,401276"))
}

func TestUnderstoodColumnIsAccepted(t *testing.T) {
	checkAcceptedForSigning(t,
		formatFile("Address line 1,City,State,ZIP,Country", "1 Penny Lane,Thousand Oaks,CA,91360,US", "2 Main St,Gary,IN,46402,US"),
		formatFile("Payee e-mail,Cost centre,Order #,Invoice No.", "a@example.com,000,7,INV-1", ",Sales,8,INV-2"),
		formatFile("replaces (optional),Supplier IBAN,Remarks", ",,", ",\u200b,"),
		formatFile("Status,Approval status,Approved,On hold,Direction", "Ready to pay,Approved,✓,no,OUT", "READY TO PAY,approved,✓,No,out"),
		formatFile("account,BIC", germanIBAN+",COBADEFF"), formatFile("account,bsbNumber", "062000 12345678,062000"), formatFile("Invoice No.", "1/100", "A 1/1000"),
		jsonRowStart+`"request_id":"a","type":"custody/payout/v1","tags":[],"remark":null}`,
	)
}

func TestOneErrorNamesAllColumnsAndSuggestsIgnoringOnlyUnknownOnes(t *testing.T) {
	_, _, err := readForSigning(t, formatFile("Recipient type,Supplier IBAN,Status,Unit,Recipient bank country,$(id)", "Person,1,Sent,100,DE,z"), ReadOptions{})
	for _, expected := range []string{`--ignore-column "Recipient type"`, `column "Supplier IBAN"`, `column "Status"`, `column "Unit"`, `--ignore-column "Recipient bank country"`, `--ignore-column '$(id)'`} {
		assert.CheckErrorText(t, err, expected)
	}
	if err != nil && strings.Count(err.Error(), "--ignore-column") != 3 {
		t.Errorf("error is %v, expected 3 suggestions of --ignore-column", err)
	}
}

func TestValuesAreCheckedUnlessTheirColumnIsIgnored(t *testing.T) {
	for expected, text := range map[string]string{
		"not to be paid":           formatFile("Invoice", "", "On hold"),
		"whole units":              formatFile("Invoice", "cents"),
		"is not the row's account": formatFile("account,Invoice", germanIBAN+","+britishIBAN),
	} {
		_, _, err := readForSigning(t, text, ReadOptions{})
		assert.CheckErrorText(t, err, expected)
		_, _, err = readForSigning(t, strings.Replace(text, "Invoice", "Notes", 1), ReadOptions{IgnoredColumns: []string{"Notes"}})
		assert.RequireNoError(t, err)
	}
}

func TestRowsWithOneIDMustAgreeInEveryColumn(t *testing.T) {
	const expected = "differ in a column that is not signed"
	text := addColumns("Invoice") + "a,k,1,EUR,A,,May\na,k,1,EUR,A,,June\n"
	for _, ignored := range [][]string{nil, {"Invoice"}} {
		_, _, err := readForSigning(t, text, ReadOptions{IgnoredColumns: ignored})
		assert.CheckErrorText(t, err, expected)
		_, _, err = readForSigning(t, text, ReadOptions{IgnoredColumns: ignored, AcceptedValues: []string{"a"}})
		assert.RequireNoError(t, err)
	}
	for _, edit := range [][2]string{{"cancelled", "other"}, {"Not Paid", "Awaiting Payment"}} {
		_, err := readWithProfile(t, exportProfile, exportHeader+exportRow+strings.Replace(exportRow, edit[0], edit[1], 1))
		assert.CheckErrorText(t, err, expected)
	}
}
