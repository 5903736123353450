package payoutfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	britishIBAN = "GB82WEST12345698765432"
	germanIBAN  = "DE89370400440532013000"
)

// formatFile returns a file with further columns, and one row for each element of values.
func formatFile(names string, values ...string) string {
	text := addColumns(names)
	for i, value := range values {
		text += string(rune('a'+i)) + ",k,1,EUR,A,," + value + "\n"
	}
	return text
}

func formatAmount(amount, code string) string { return header + "a,k," + amount + "," + code + ",A,\n" }

func formatHeaderUnit(unit, code string) string {
	return strings.Replace(formatAmount("7", code), "amount", "Amount ("+unit+")", 1)
}

func TestRowWithAnotherMeaningIsRefused(t *testing.T) {
	for expected, texts := range map[string][]string{
		"may belong to the symbol": {formatAmount("Rs.40", "PKR"), formatAmount("kr.9", "DKK"), formatAmount("EUR.50", "EUR"), formatAmount("₹ .50", "INR"), formatAmount(`"€,50"`, "EUR")},
		"not a positive":           {formatAmount("Rs. .50", "PKR"), formatAmount("Rs..50", "PKR")},
		"means a minor unit":       {formatAmount("7", "GBp"), formatAmount("7", "ZAc"), formatAmount("7", "USd")},
		"not the code or":          {formatAmount("7 GBp", "GBP")},
		"is not the row's account": {formatFile("account,debtor", "42,"+britishIBAN), formatFile("account,Empfänger", germanIBAN+","+britishIBAN)},
		"marker of a missing value": {
			header + "null,k,1,EUR,A,\n", header + "a,k,1,EUR,None None,\n", header + `a,k,1,EUR,A,\N` + "\n", header + "a,k,1,EUR,nan,\n",
			formatFile("account", "<NA>"), formatFile("executing_bank", "undefined"), formatFile("pay_by", "NaT"), formatFile("replaces", "(null)"),
			formatFile("account", "-"), formatFile("executing_bank", "?"), header + ".,k,1,EUR,A,\n", header + "a,k,1,EUR,[object Object],\n",
		},
		"not to be paid":                          {formatFile("State", "Void"), formatFile("Note", "DO NOT PAY - disputed"), formatFile("Type", "Direct debit")},
		"but an IBAN of DE has 22":                {formatFile("account", "DE8937040044532013000"), formatFile("account", "DE89 3704 0044"), formatFile("account", germanIBAN+" (main)")},
		"wrong check digits":                      {formatFile("account", "DE88_3704/0044–0532–0130–00")},
		"damaged IBAN":                            {formatFile("account", "DE8O370400440532013000"), formatFile("account", "DE89 **** **** **** **30 00"), formatFile("account", "DЕ89370400440532013000")},
		"text before an IBAN":                     {formatFile("account", "Konto: "+germanIBAN)},
		"needs a new request ID":                  {formatFile("replaces", "a")},
		`file lacks the columns "request_id", "k`: {"Export\nid;Amount;Currency;Payee\n1;2;EUR;A\n"},
		"expected ISO 20022 pain.001":             {`<?xml version="1.0"?>` + "\n" + `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.008.001.08">`},
		"is a SWIFT MT":                           {"{1:F01BANKDEFFAXXX0000000000}{2:I101}"},
		"on several lines":                        {"{\n  \"payouts\": []\n}"},
		"order of day and month":                  {formatFile("pay_by", "03/04/2040")},
		"no day of the calendar":                  {formatFile("pay_by", "2041-02-29"), formatFile("pay_by", "31.04.2040")},
		"year of two digits":                      {formatFile("pay_by", "15-Jan-40")},
		"serial date":                             {formatFile("pay_by", "51150")},
		"has a time of day":                       {formatFile("pay_by", "2040-01-15T09:30:00Z")},
		"time zone other than UTC":                {formatFile("pay_by", "2040-01-15T00:00:00+09:00")},
		"not a date in a known format":            {formatFile("pay_by", "next week")},
	} {
		for _, text := range texts {
			if _, _, err := readMessages(t, text); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q: error is %v, expected %q", text, err, expected)
			}
		}
	}
}

func TestNameOfTheAmountsColumnIsCheckedAsATitle(t *testing.T) {
	const object = `{"request_id":"%s","key_id":"k","amount %s":"1","currency":"%s","beneficiary":"A","reference":""}` + "\n"
	checkRefusedOnlyForSigning(t, map[string][]string{
		"whole units":             {formatHeaderUnit("¢", "USD"), formatHeaderUnit("%", "EUR")},
		"mentions the currencies": {formatHeaderUnit("£", "EUR"), fmt.Sprintf(object+object, "a", "", "EUR", "b", "€", "USD")},
	})
}

func TestRowWithOneMeaningIsAccepted(t *testing.T) {
	// refusedColumns has the columns that signing refuses in a text. It accepts all other texts.
	refusedColumns := map[string][]string{}
	expectRefusal := func(text string, names ...string) string {
		refusedColumns[text] = names
		return text
	}
	for expected, texts := range map[string][]string{
		`"amount":"7.00"`: {
			formatAmount("Rs. 7", "PKR"), formatAmount("Rs.7.00", "LKR"), formatAmount("7 kr.", "DKK"), formatAmount("7", "gbp"), formatAmount("7", "Gbp"),
			formatHeaderUnit("€", "EUR"), formatHeaderUnit("$", "CAD"),
		},
		`"account":"` + germanIBAN: {
			formatFile("account", "de89‑3704‑0044‑0532‑0130‑00"), formatFile("account", "IBAN: ＤＥ89 3704 0044 0532 0130 00"),
			expectRefusal(formatFile("account,BIC,copy", germanIBAN+",COBADEFF,DE89 3704 0044 0532 0130 00"), "copy"),
		},
		`"account":"20-00-00 1234"`:      {formatFile("account,Sort code", "20-00-00 1234,200000")},
		`"account":"19-2000145399/0800"`: {formatFile("account,Bank code", "19-2000145399/0800,0800")},
		`"account":"de1234567890@a.de`:   {formatFile("account", "de1234567890@a.de")},
		`"account":"MC00123456"`:         {formatFile("account", "MC00123456")},
		`"pay_by":"2040-01-15"`: {
			formatFile("pay_by", "2040-01-15 00:00:00"), formatFile("pay_by", "2040-01-15T00:00:00.000Z"), formatFile("pay_by", "1/15/2040 12:00:00 AM"),
			formatFile("pay_by", "15.01.2040"), formatFile("pay_by", "15 Jan 2040"), formatFile("pay_by", "20400115"),
		},
		`"replaces":"first","request_id":"a","type":"custody/payout/v3"`: {formatFile("Replaces", "first")},
		"payout/v1": {
			header + "a,k,1,EUR,Anna Null,N/A\n", header + "a,k,1,EUR,Nan,\n",
			expectRefusal(formatFile("Creditor Reference", "RF18539007547034"), "Creditor Reference"),
			expectRefusal(formatFile("Invoice,Cost centre,State,Note", "7,Sales,TX,refund of a cancelled order", "8,IT,IN,"), "Note"),
			header + "a,k,1,EUR,A,-\n",
			expectRefusal(formatFile("Account manager,Vendor account,Payee account type,Active", "B,4711,savings,yes"), "Account manager", "Vendor account", "Payee account type"),
			expectRefusal(formatFile("Status,Approved,Cancelled", "Approved,yes,", "READY,x,FALSE"), "Status", "Approved", "Cancelled"),
			expectRefusal(formatFile("Dr/Cr", "C", "c"), "Dr/Cr"),
			addColumns("Order") + "a,k,1,EUR,A,,7\na,k,1,EUR,A,, 7\n",
		},
	} {
		for _, text := range texts {
			if messages, err := readWithRefusedColumns(t, text, refusedColumns[text]...); err != nil || !strings.Contains(messages[0], expected) {
				t.Errorf("%q: messages are %q and the error is %v, expected %s", text, messages, err, expected)
			}
		}
	}
}

func TestIgnoredColumnIsNeitherCheckedNorSigned(t *testing.T) {
	text := addColumns("Account,IBAN,Our IBAN,Order status,Zone") +
		"a,k,1,EUR,A,,42," + germanIBAN + "," + britishIBAN + ",cancelled,1\n" +
		"a,k,1,EUR,A,,42," + germanIBAN + "," + britishIBAN + ",cancelled,1\n"
	names := []string{"account", "our_iban", "Order status", "ZONE"}
	messages, summary, err := readMessages(t, text, names...)
	if err != nil || !strings.Contains(messages[0], germanIBAN) || summary.RepeatedRowCount != 1 || !strings.Contains(summary.String(), `["Account" "Our IBAN" "Order status" "Zone"]`) {
		t.Fatalf("messages are %q, the summary is %+v and the error is %v", messages, summary, err)
	}
	for i, name := range names {
		if _, _, err := readForSigning(t, text, ReadOptions{IgnoredColumns: append(names[:i:i], names[i+1:]...)}); err == nil {
			t.Errorf("the file is accepted although %q is not ignored", name)
		}
	}
}

func BenchmarkValidateRows(b *testing.B) {
	const rowCount = 15_000
	var text strings.Builder
	text.WriteString(addColumns("account,executing_bank,pay_by,Invoice"))
	for i := range rowCount {
		fmt.Fprintf(&text, "%036d,key-%d,%d.50,EUR,Merchant %[2]d GmbH,Settlement %[1]d,%[4]s,BANKDEFF,2040-01-15,INV-%[1]d\n", i, i%2000, i%5000, germanIBAN)
	}
	for b.Loop() {
		rows := newSpool(&memoryStorage{})
		assert.RequireValue(validateRows(b.Context(), strings.NewReader(text.String()), ReadOptions{}, rows))
		assert.RequireNoError(b, rows.file.Close())
	}
}

// A parsed account or date is canonical, and replicas accept the account.
func FuzzParseField(f *testing.F) {
	for _, text := range []string{germanIBAN, "IBAN gb82 west-1234 5698 7654 32", "20-00-00 1234", "15 Jan 2040 00:00", "Rs.7.00"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = new(amountParser).parseAmount(text, receipt.Currency{'P', 'K', 'R'})
		for _, parsed := range []field{fieldAccount, fieldPayBy} {
			value, err := parseValue(parsed, text)
			if err != nil {
				continue
			}
			if again, err := parseValue(parsed, value); err != nil || again != value || receipt.CheckAccount(value) != nil {
				t.Fatalf("%s %q is parsed as %q, and then as %q with error %v", fieldNames[parsed], text, value, again, err)
			}
		}
	})
}
