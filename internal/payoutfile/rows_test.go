package payoutfile

import (
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func quoteCell(value string) string { return `"` + strings.ReplaceAll(value, `"`, `""`) + `"` }

func formatRequestID(id string) string { return header + quoteCell(id) + ",k,1,EUR,A,\n" }

func formatAccount(account string) string { return formatFile("account", quoteCell(account)) }

func TestRowThatIsNoWholePayoutIsNotSigned(t *testing.T) {
	const referenceFirst = "reference,request_id,key_id,amount,currency,beneficiary\n"
	checkRefusedOnlyForSigning(t, map[string][]string{
		"looks like a comment": append(mapTexts(formatRequestID, "# p-2", "#p-2", "## 7", "//p-2", "-- p-2", "--Payout-2027-000123", "; p-2", "REM p-2", "p-2 # paid"),
			header+"1001,k,1,EUR,A,\n#1002,k,1,EUR,A,\n", header+"1001,k,1,EUR,A,\n\"#1002\",k,1,EUR,A,\n",
			referenceFirst+"# May,a,k,1,EUR,A\n", referenceFirst+"//,a,k,1,EUR,A\n", referenceFirst+"7,a,k,1,EUR,A\n#8,b,k,1,EUR,A\n"),
		"totals row":            append(mapTexts(formatRequestID, "Total", "TOTAL_EUR", "Grand total:", "key-0 Total", "Summe", "Totals (2)", "total:2027-01-08", "TOTAL_EUR (2)"), header+"p-3,k,1,EUR,Total,\n"),
		"has reformatted":       mapTexts(formatRequestID, "1001.0", "7,00", "20,270,108", "1.001", "1'001", "20 270 108", "$1,001.00", "payout-1001.0", "P1001.0", "p-1.23457E+11", "1E-05", "8-Jan", "2027-01-08 00:00:00"),
		"missing value":         mapTexts(formatRequestID, "payout-None", "null_7", "2027/undefined/3", "p-nan", "p-none", "payoutNone", "p-#N/A", "p-NaN-7", "p-nan-eur", "cus_NffrFeUfNV2Hib-None", "p-<NA>"),
		"with a quote":          mapTexts(formatRequestID, `"p-1"`, `p-1"`),
		"marks a missing value": mapTexts(formatRequestID, "NOTPROVIDED", "Not provided", "NONREF", "tbd", "unknown", "XXX", "00000000-0000-0000-0000-000000000000"),
		"is masked":             mapTexts(formatAccount, "****6789", "021000021 XXX789"),
		"lacks a part":          mapTexts(formatAccount, "021000021 NULL"),
		"starts like an IBAN":   mapTexts(formatAccount, "DE8937040044"),
		"has a question mark":   {header + "a,k,1,EUR,?????? ????????,\n", header + "a,k,1,EUR,?ukasz,\n", header + "a,k,1,EUR,Jos? Silva,\n", header + "a,k,1,EUR,A,???? 7\n"},
	})
}

func TestUnusualIdentifierIsSigned(t *testing.T) {
	checkAcceptedForSigning(t, slices.Concat(
		mapTexts(formatRequestID, "1001", "0012", "1e5", "total-1", "payout-NA-1", "Order #1001", "2027.01.08-1", "1/12/2027", "2027-01-08T00:00:00.000Z", "-Nx3_kQ", "--Xk3vQ9aZb1LmN0pq_7R",
			"eNKHrAnlEI0s8PJsD_NaN", "--ARAbQus9Ft", "P-NAN-Y8N4G3", "payout:total-wine:2027-01-08", "payout:soma-yoga:2027-01-08", "payout:nan-bakery:2027-01-08"),
		mapTexts(formatAccount, "021000021 123456789", "max@example.com"),
		[]string{header + "#1001,k,1,EUR,A,\n#1002,k,1,EUR,A,why?\n", formatFile("replaces", "1001.0", "# p-2", "Total", "payout-None"), header + "a,k,1,EUR,Total Wine,\n"},
	)...)
	random := rand.NewChaCha8([32]byte{})
	for range 20_000 {
		var token [16]byte
		_, _ = random.Read(token[:])
		for _, encoding := range []*base64.Encoding{base64.StdEncoding, base64.RawURLEncoding} {
			assert.RequireNoError(t, lint.CheckRequestID(encoding.EncodeToString(token[:])))
		}
	}
}

func TestAcceptedValueOverridesOnlyItsOwnRefusal(t *testing.T) {
	for value, text := range map[string]string{"p-none": formatRequestID("p-none"), "--abc": header + "--abc,k,1,EUR,A,\n", "0235-123456.00": formatAccount("0235-123456.00")} {
		_, _, err := readForSigning(t, text, ReadOptions{AcceptedValues: []string{"other"}})
		assert.CheckErrorText(t, err, `--accept-value="`+value)
		_, _, err = readForSigning(t, text, ReadOptions{AcceptedValues: []string{value}})
		assert.RequireNoError(t, err)
	}
}

func TestLastLineWithoutEndIsRefusedIfItMayBeCut(t *testing.T) {
	const amountLast = "request_id,key_id,currency,beneficiary,reference,amount\na,k,EUR,A,,"
	trimLineEnd := func(text string) string { return strings.TrimSuffix(text, "\n") }
	texts := []string{
		amountLast + "1", "key_id,amount,currency,beneficiary,reference,request_id\nk,1,EUR,A,,p-1", "request_id,amount,currency,beneficiary,reference,key_id\na,1,EUR,A,,key-1",
		trimLineEnd(formatFile("account", "021000021 1234")), trimLineEnd(formatFile("replaces", "p-1")), trimLineEnd(formatFile("replaces", "")), trimLineEnd(formatFile("pay_by", "2040-01-1")),
		trimLineEnd(formatFile("pay_by", "2040/1/1")), trimLineEnd(formatFile("pay_by", "")), trimLineEnd(formatFile("executing_bank", "")), trimLineEnd(formatFile("hold", "")),
	}
	checkRefusedOnlyForSigning(t, map[string][]string{"has no line end": texts})
	controlTotals := ReadOptions{ExpectedTotals: []string{"EUR=1"}, ExpectedCount: new(1)}
	for _, text := range texts[1:] {
		_, _, err := readForSigning(t, text, controlTotals)
		assert.CheckErrorText(t, err, "has no line end")
	}
	_, _, err := readForSigning(t, amountLast+"1", ReadOptions{ExpectedTotals: controlTotals.ExpectedTotals})
	assert.RequireNoError(t, err)
	_, _, err = readForSigning(t, amountLast+"1", ReadOptions{ExpectedCount: new(1)})
	assert.CheckErrorText(t, err, "has no line end")
	checkAcceptedForSigning(t, amountLast+`"1"`, amountLast+"1\r", trimLineEnd(header+validRow), trimLineEnd(formatFile("account", germanIBAN)), trimLineEnd(formatFile("pay_by", "2040-01-15")),
		trimLineEnd(formatFile("executing_bank", "BANKDEFF")), trimLineEnd(formatFile("email", "")))
}

func TestLastCellThatSelectsThePayeeOrTheBankNeedsALineEnd(t *testing.T) {
	const beneficiaryLast = "request_id,key_id,amount,currency,reference,account,beneficiary\na,k,1,EUR,,"
	formatUnterminated := func(name string, values ...string) string {
		return strings.TrimSuffix(formatFile(name, values...), "\n")
	}
	checkRefusedOnlyForSigning(t, map[string][]string{"has no line end": {
		beneficiaryLast + ",Merchant 1", formatUnterminated("executing_bank", "BANKDE"), formatUnterminated("executing_bank", "BANKDEFF5"),
		formatUnterminated("executing_bank", "Deutsche"), formatUnterminated("executing_bank", "BANKDEFF500", "BANKDEFF"),
		formatUnterminated("Approval", ""), formatUnterminated("Supplier IBAN", ""), formatUnterminated("Unit", ""),
	}})
	checkAcceptedForSigning(t, beneficiaryLast+germanIBAN+",Merchant 1", formatUnterminated("executing_bank", "BANKDEFF", "BANKGB2L500"),
		formatUnterminated("executing_bank", "Bank A", "Bank A"), formatUnterminated("notes", "", ""), formatUnterminated("Category", ""))
}

func TestRowWithALineBreakAboveTheHeaderIsNoTitle(t *testing.T) {
	const rows = "request_id,key_id,beneficiary,amount,currency,reference\nb,k,B,2,EUR,\n"
	_, _, err := readMessages(t, "Week 2\na,k,\"Acme Ltd\nAccounts\",1,EUR,\n"+rows)
	assert.CheckErrorText(t, err, "line 2 may be a payout")
	checkAcceptedForSigning(t, "\"Payouts, week 2\nAcme Ltd, Leeds, UK\",,,,,\n"+rows)
}

func TestWrappedHeaderAndInvisiblePaddingGiveEqualBytes(t *testing.T) {
	const row = "a,k,1,EUR,A,,2040-01-15\n"
	expected, _, err := readMessages(t, addColumns("pay_by")+row)
	assert.RequireNoError(t, err)
	for _, text := range []string{
		addColumns("\"Pay\nby\"") + row,
		"\"Pay\r\nby\"," + header + "2040-01-15,a,k,1,EUR,A,\n",
		"Week 2\n\"Request\nID\",\"Key\nID\",amount,currency,beneficiary,reference,\"Pay\n\nby\"\n" + row,
		"\"Week 2\n" + addColumns(`"pay_by"`) + row,
		"\"Week 2\n" + addColumns("pay_by") + row,
		"\ufeff" + addColumns("pay_by") + "\ufeff\"a\",\u200b\"k\"\u200e,1,EUR, \u2060 \"A\",,2040-01-15\n\ufeff",
		"\ufeff\ufeff" + expected[0] + "\n\ufeff",
	} {
		if messages, _, err := readMessages(t, text); err != nil || !slices.Equal(messages, expected) {
			t.Errorf("%q: messages are %q and the error is %v, expected %q", text, messages, err, expected)
		}
	}
	for cause, text := range map[string]string{
		"line 3, column 3":    addColumns("\"Pay\nby\"") + "a,k,x,EUR,A,,\n",
		"read as payout rows": addColumns(`"Address`) + "a,k,1,EUR,A,,5 ft 3\"\nb,k,1,EUR,A,,\n",
		"U+202E":              header + "a,k,1,EUR,\u202e\"A\",\n",
	} {
		_, _, err := readMessages(t, text)
		assert.CheckErrorText(t, err, cause)
	}
}

func TestValueThatOnlyABackendSignsIsComparedOnceAccepted(t *testing.T) {
	for value, edit := range map[string]func(*receipt.Payout, string){
		"100234.0":                func(p *receipt.Payout, value string) { p.RequestID = value },
		"100235.0":                func(p *receipt.Payout, value string) { p.Replaces = value },
		"Sparkasse " + germanIBAN: func(p *receipt.Payout, value string) { p.Account = value },
		"NA":                      func(p *receipt.Payout, value string) { p.Reference = value },
		"A\u202eB":                func(p *receipt.Payout, value string) { p.Beneficiary = value },
		"HRK":                     func(p *receipt.Payout, value string) { p.Amount.Currency = receipt.Currency([]byte(value)) },
	} {
		message := string(buildMessage(func(p *receipt.Payout) { edit(p, value) }))
		_, _, err := readWithOptions(t, message, ReadOptions{})
		assert.CheckErrorText(t, err, "--accept-value")
		options := ReadOptions{AcceptedValues: []string{value}}
		if messages, _, err := readWithOptions(t, message, options); !slices.Equal(messages, []string{message}) {
			t.Errorf("accepting %+q gives %+q and the error %v, expected %+q", value, messages, err, message)
		}
		if _, _, err := readForSigning(t, message, options); (err == nil) != (len(value) == len("100234.0") || value == "NA") {
			t.Errorf("signing %+q gives the error %v, expected none only if a word list refuses the value", message, err)
		}
	}
}

func TestTrailingCommaOfTheHeaderDoesNotHideASplitName(t *testing.T) {
	const prefix = "request_id,key_id,amount,currency,beneficiary,reference,\na,k,1.00,EUR,"
	checkRefusedOnlyForSigning(t, map[string][]string{"may be one beneficiary": {prefix + "Smith, John,\n", prefix + " Smith, John,\n", prefix + "Smith ,  John,\n", prefix + "Smith,\u00a0John,\n",
		"address," + strings.Replace(prefix, "\n", "\n\"1, 2, 3, 4, 5, 6, 7\",", 1) + "Smith, John,\n"}})
	checkAcceptedForSigning(t, prefix+"Smith,rent,\n", strings.ReplaceAll(prefix+"Smith,rent,\n", ",", ", "), prefix+"\"Smith\", rent,\n", prefix+"Smith, ,\n",
		"request_id, key_id, amount, currency, address, beneficiary, reference,\na, k, 1.00, EUR, \"1, Main St,\nGary\", Smith, rent,\n")
}

func TestTrailingCommaOfTheHeaderDoesNotHideASplitAmount(t *testing.T) {
	const prefix = "request_id,key_id,beneficiary,currency,amount,reference,\na,k,B,EUR,"
	checkRefusedOnlyForSigning(t, map[string][]string{"changes the amount": {prefix + "1,2501,\n", prefix + "12,3333,\n", prefix + "1,250.00,\n", prefix + "1,250,\n", prefix + "1250,50,\n",
		prefix + "12,50-,\n", prefix + "1,250.00 (2 invoices),\n", prefix + "12,50 + 19% VAT,\n", prefix + "12,50 inkl 19% MwSt,\n", prefix + "1,250'00,\n", prefix + "1,25E+03,\n", prefix + "1,250.005,\n", prefix + "01,250.00-,\n", prefix + "1,250.00 USD,\n",
		prefix + "1,250.00 EUR,\n", prefix + "€1,250.00,\n", prefix + "1\u00a0250,50 €,\n", prefix + "1'250,50,\n", strings.Replace(prefix, "EUR", "tnd", 1) + "1250,505,\n"}})
	checkAcceptedForSigning(t, prefix+"1.00,250,\n", prefix+"1,invoice 250,\n", prefix+"100,20-00-00 12345678,\n", prefix+"100,15.01.2099,\n", prefix+"\"100\",\"12\",\n", strings.ReplaceAll(prefix+"1,250,\n", ",", ";"),
		strings.ReplaceAll(prefix+"1,250,\n", ",\n", "\n"))
}

func TestZeroPaddedAmountWithThreeDigitsAfterItsSeparatorIsAmbiguous(t *testing.T) {
	formatRow := func(amount, code string) string { return header + `a,k,"` + amount + `",` + code + ",A,\n" }
	checkRefusedOnlyForSigning(t, map[string][]string{"is ambiguous": {formatRow("001,250", "EUR"), formatRow("000,980", "EUR"), formatRow("01.250", "EUR"), formatRow("00001,250", "EUR"), formatRow("€012,500", "EUR"), formatRow("001,250", "KWD")}})
	checkAcceptedForSigning(t, formatRow("0,010", "EUR"), formatRow("001,25", "EUR"), formatRow("0001250.000", "EUR"), formatRow("001.250", "KWD"))
	// A file of expected payouts has the decimal reading, so no other may be signed.
	text := formatRow("001,250", "EUR")
	if messages, _, err := readForSigning(t, text, ReadOptions{DecimalSeparator: DecimalComma}); err != nil || !strings.Contains(messages[0], `"1.25"`) {
		t.Errorf("a decimal comma gives %q and the error %v, expected the amount 1.25", messages, err)
	}
	if messages, _, err := readForSigning(t, text, ReadOptions{DecimalSeparator: DecimalPoint}); err == nil {
		t.Errorf("a decimal point gives %q, expected a refusal", messages)
	}
}

func TestOneRowWithASingleReadingSettlesTheTrailingSeparator(t *testing.T) {
	const ambiguous = "request_id,key_id,beneficiary,currency,amount,reference,\na,k,B,EUR,100,250,\n"
	checkAcceptedForSigning(t, ambiguous+"b,k,B,EUR,12.50,rent,\n", ambiguous+"b,k,B,EUR,12,,\n", ambiguous+strings.Repeat("a,k,B,EUR,100,250,\n", 2*maxChunkRows)+"b,k,B,EUR,12,\"7\",\n")
	checkRefusedOnlyForSigning(t, map[string][]string{"changes the amount": {
		ambiguous + "b,k,B,EUR,12,7,\n",
		// The second row has another reading too, in which its reference has a comma.
		"request_id,key_id,currency,amount,reference,beneficiary,city,\na,k,EUR,100,250,B,York,\nb,k,EUR,12.50,rent,B,Leeds,\n",
		"request_id,key_id,currency,beneficiary,amount,reference,\na,k,EUR,Studio,5.4,12.50,\n",
	}})
	_, _, err := readForSigning(t, ambiguous, ReadOptions{ExpectedTotals: []string{"EUR=100"}})
	assert.RequireNoError(t, err)
	_, _, err = readForSigning(t, ambiguous, ReadOptions{ExpectedTotals: []string{"EUR=100250"}})
	assert.CheckErrorText(t, err, "add up to 100.00")
}

func TestTwoSpellingsOfAUUIDAreRefusedButStayReadable(t *testing.T) {
	const uuid = "0f3a7c1e-52bb-4d8a-a1c7-9e2d4b60f5e8"
	for _, other := range []string{strings.ToUpper(uuid), "{" + uuid + "}", strings.ReplaceAll(uuid, "-", "")} {
		text := formatRequestID(uuid) + other + ",k,2,EUR,B,\n" + other + ",k,2,EUR,B,\n"
		_, _, err := readForSigning(t, text, ReadOptions{AcceptedValues: []string{uuid, other}})
		assert.CheckErrorText(t, err, "lines 2 and 3 have one UUID in two spellings")
		file := &File{spool: newSpool(&memoryStorage{})}
		summary := assert.RequireValue(validateRows(t.Context(), strings.NewReader(text), ReadOptions{}, file.spool))
		if row := assert.RequireValue(file.FindRow(other)); row.Line != 3 || summary.RepeatedRowCount != 1 || assert.RequireValue(file.FindRow("{"+strings.ToUpper(uuid)+"}")) != nil {
			t.Errorf("%s is found on line %d with %d repeated rows, expected line 3, one such row, and no row for a third spelling", other, row.Line, summary.RepeatedRowCount)
		}
	}
}

func TestOnlySigningRefusesFileWithoutRows(t *testing.T) {
	_, _, err := readWithOptions(t, header, ReadOptions{})
	assert.RequireNoError(t, err)
	_, _, err = readForSigning(t, header, ReadOptions{})
	assert.CheckErrorText(t, err, "no payout rows")
}
