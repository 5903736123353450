package payoutfile

import (
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const validRow = "p-1,key-0,1.00,EUR,A,r\n"

func addColumns(names string) string { return strings.TrimSpace(header) + "," + names + "\n" }

func TestDamagedFileIsRefusedWithItsCause(t *testing.T) {
	for expected, texts := range map[string][]string{
		"read as payout rows": {
			header + "a,k,1,EUR,A,\"open\nb,k,2,EUR,B,5 ft 3\"\n", header + "a,k,1,EUR,\",x\nb,k,2,EUR,\",y\n",
			addColumns("note") + "a,k,1,EUR,A,,\"\r\nb,k,2,eur,B,,\"\r\n",
		},
		"spreadsheet has rounded": {header + "4.1E+12,k,1,EUR,A,\n", header + "a,k,1,EUR,\"4,915E+11\",\n", header + "a,k,1,EUR,A,1e+15\n", header + "20270101.0,k,1,EUR,A,\n"},
		"spreadsheet error value": {header + "a,k,1,EUR,#N/A,\n", header + "#BEZUG!,k,1,EUR,A,\n", header + "a,k,1,EUR,A,#DIV/0!\n", header + "a,k,####,EUR,A,\n"},
		"text marker":             {header + "'a,k,1,EUR,A,\n", header + "a,k,1,EUR,'0042,\n", header + "a,k,1,EUR,=\"0042\",\n"},
		"scientific notation":     {header + "a,k,1.54E+04,EUR,A,\n"},
		"value is empty":          {header + "a,k,1,EUR,\u200d \u3164,\n"},
		"U+202E":                  {header + "a,k,1,EUR,\u202e123,\n"},
		"is a totals row":         {header + validRow + "Grand total,,1.00,EUR,,\n", header + validRow + ",,1.00,,,\n", header + validRow + "Total: 1.00\n"},
		"row has 7 fields":        {addColumns("") + "a,k,1,EUR,Smith, John,r\n", addColumns("") + validRow + "a,k,1,EUR,Smith, John,\n"},
		acceptedFormats:           {"", "PK\x03\x04\x00", "[\n{}\n]", strings.Join(strings.Split(header+validRow, ""), "\x00")},
		"CR alone":                {strings.ReplaceAll(header+validRow, "\n", "\r")},
		"wrong check digits":      {addColumns("Account No.") + "a,k,1,EUR,A,,GB82 WEST 1234 5698 7654 33\n"},
		"is not an IBAN": {
			addColumns("IBAN") + "a,k,1,EUR,A,,GB82WEST\n", addColumns("IBAN") + "a,k,1,EUR,A,,RF18539007547034\n",
			`{"request_id":"a","key_id":"k","amount":"1","currency":"EUR","beneficiary":"A","reference":"","iban":"12"}`,
		},
		"would not be signed": {
			addColumns("Konto") + "a,k,1,EUR,A,,GB82 WEST 1234 5698 7654 32\n",
			`{"request_id":"a","key_id":"k","amount":"1","currency":"EUR","beneficiary":"A","reference":"","to":"GB82WEST12345698765432"}`,
		},
		"YYYY-MM-DD": {addColumns("Pay by") + "a,k,1,EUR,A,,01/02/2027\n", addColumns("pay_by") + "a,k,1,EUR,A,,2027-02-29\n"},
	} {
		for _, text := range texts {
			if _, _, err := readMessages(t, text); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q: error is %v, expected %q", text, err, expected)
			}
		}
	}
}

func TestUnusualFileGivesExpectedMessage(t *testing.T) {
	managerText := addColumns("iban,Account manager") + "a,k,1,EUR,A,,,Jo\n"
	refusedColumns := map[string][]string{managerText: {"Account manager"}}
	for text, expected := range map[string]string{
		header + "a,k,1,EUR,\u202aGB82\u200bWEST\u200d12\u202c \ufeff,\n":            `"beneficiary":"GB82WEST12"`,
		header + "a,k,1,EUR,علی\u200cرضا,\n":                                         "\"علی\u200cرضا\"",
		header + "1e5,k,1,EUR,'t Hooft,#4711\n":                                      `"'t Hooft"`,
		header + "a,k,1,EUR,SIA \"Zieds\",Pipe 3\"\n":                                `"SIA \"Zieds\""`,
		header + "a,k,1,EUR,A,\"Flat 1, 2, 3\n4, 5, Main St, Leeds\"\n":              `3\n4`,
		addColumns("") + validRow:                                                    "payout/v1",
		managerText:                                                                  "payout/v1",
		addColumns("IBAN") + "a,k,1,EUR,A,,gb82\u00a0west 1234 5698 7654 32\n":       `{"account":"GB82WEST12345698765432",`,
		header + validRow + strings.Repeat("\n", MaxRowSize+1) + "last,k,1,EUR,A,\n": `"request_id":"last"`,
		addColumns("Account number,Executing bank,Pay-by date") + "a,k,1,EUR,A,,0012,BANKGB2L,2027/3/1\n": `{"account":"0012","amount":"1.00","beneficiary":"A","currency":"EUR",` +
			`"executing_bank":"BANKGB2L","key_id":"k","pay_by":"2027-03-01","reference":"","request_id":"a","type":"custody/payout/v2"}`,
	} {
		if messages, err := readWithRefusedColumns(t, text, refusedColumns[text]...); err != nil || !strings.Contains(messages[len(messages)-1], expected) {
			t.Errorf("%.200q: messages are %q and the error is %v, expected %s", text, messages, err, expected)
		}
	}
}

func TestControlTotalsMustMatch(t *testing.T) {
	_, summary, err := readMessages(t, header+validRow+validRow+"b,k,12.5,EUR,A,\nc,k,7,JPY,A,\n")
	assert.RequireNoError(t, err)
	matching := ReadOptions{ExpectedCount: new(3), ExpectedTotals: []string{"eur=13.5", "JPY=7", "USD=0"}}
	assert.RequireNoError(t, matching.checkControlTotals(summary))
	for expected, options := range map[string]ReadOptions{
		"3 distinct payouts, but --expect-count is 4": {ExpectedCount: new(4)},
		"EUR add up to 13.50":                         {ExpectedTotals: []string{"EUR=13.51", "JPY=7"}},
		"USD add up to 0":                             {ExpectedTotals: []string{"EUR=13.50", "JPY=7", "USD=1"}},
		"in JPY, for which there is no":               {ExpectedTotals: []string{"EUR=13.50"}},
		"without grouping":                            {ExpectedTotals: []string{"EUR=1,350"}},
	} {
		assert.CheckErrorText(t, options.checkControlTotals(summary), expected)
	}
}

func TestIgnoredValueThatIsNoMissingAccountIsAccepted(t *testing.T) {
	for name, row := range map[string]string{
		"trace": "a,k,1,EUR,A,,cf766ede-4ad3-4fb5-a554-83e395679759\n",
		"note":  "a,k,1,EUR,GB82WEST12345698765432,,x\n",
	} {
		_, err := readWithRefusedColumns(t, addColumns(name)+row, name)
		assert.RequireNoError(t, err)
	}
}
