package payoutfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const (
	// A valid row of this profile has values in only four of its seven columns.
	sparseProfile = `version = 1
[fields]
request_id = "{ID}"
key_id = "k"
amount = "{Amount}"
currency = "EUR"
beneficiary = "{Payee}"
account = "{IBAN} | {Sort code} {Number}"
reference = "{Note}"
`
	sparseScheme = "scheme = 'general'\nexecuting_bank = 'BANKDEFF'\ndebtor_name = 'Purlane'\ndebtor_account = '" + britishIBAN + "'\n"
	sparseHeader = "ID,Payee,IBAN,Sort code,Number,Amount,Note\n"
	sparseRow    = "T-9,Zeta," + germanIBAN + ",,,9.00,\n"
)

func checkRowCount(t *testing.T, profile, text string, expectedCount int) {
	t.Helper()
	if messages, err := readWithProfile(t, profile, text); len(messages) != expectedCount {
		t.Errorf("%q: messages are %q and the error is %v, expected %d messages", text, messages, err, expectedCount)
	}
}

func TestRowWithFewValuesAboveTheHeaderIsNoTitle(t *testing.T) {
	for _, profile := range []string{sparseProfile, sparseProfile + sparseScheme} {
		// All rows but the first two would be refused below the header, and are debts all the same.
		for _, cells := range []string{
			"Acme," + germanIBAN + ",,,100.00,", "\"Acme\nLtd\"," + germanIBAN + ",,,\"100,00 €\",",
			"Acme," + germanIBAN + ",,,1.500,", "Acme,DE00370400440532013000,,,100,", "Acme,,,40118822,100,", "\"Acme," + germanIBAN + ",,,100,",
		} {
			_, err := readWithProfile(t, profile, "Week 2\nT-1,"+cells+"\n"+sparseHeader+sparseRow)
			assert.CheckErrorText(t, err, "line 2 may be a payout")
		}
		for _, title := range []string{"Week 2,,,,,,", "Payouts,Acme Ltd,Week 2", "Total,,,,,9.00,", "Report,Acme Ltd,Date:,,,2027-01-10,", "Report,Acme Ltd,Period:,,,Week 2,", ",Payer,Bank,,,9.00,"} {
			checkRowCount(t, profile, title+"\n"+sparseHeader+sparseRow, 1)
		}
	}
	// Only a scheme requires an account.
	const text = "Batch 7,Acme,,,,9.00,\n" + sparseHeader + sparseRow
	_, err := readWithProfile(t, sparseProfile, text)
	assert.CheckErrorText(t, err, "line 1 may be a payout")
	checkRowCount(t, sparseProfile+sparseScheme, text, 1)
}

func TestRowsWithOneIDMustAgreeInEachCellOfATemplate(t *testing.T) {
	joinedID := strings.NewReplacer(`"{ID}"`, `"{ID}{Note}"`, `reference = "{Note}"`, "").Replace(sparseProfile)
	for name, test := range map[string]struct{ profile, format, first, second string }{
		"unused alternative":       {sparseProfile, "T-1,A," + germanIBAN + ",,%s,1,\n", "40118822", "40119933"},
		"bank code beside an IBAN": {sparseProfile, "T-1,A,,%s," + germanIBAN + ",1,\n", "200000", ""},
		"joined request ID":        {joinedID, "%s\n", "T-1,A,,,,1,23", "T-12,A,,,,1,3"},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := fmt.Sprintf(test.format, test.first), fmt.Sprintf(test.format, test.second)
			_, err := readWithProfile(t, test.profile, sparseHeader+first+second)
			assert.CheckErrorText(t, err, "only one of them would be paid")
			_, err = readWithProfile(t, test.profile, sparseHeader+first+first)
			assert.RequireNoError(t, err)
		})
	}
	_, err := readWithProfile(t, sparseProfile, sparseHeader+sparseRow+strings.Replace(sparseRow, "9.00", "9", 1))
	assert.RequireNoError(t, err)
}

func TestTrailingSeparatorOfTheHeaderDoesNotHideRowsInQuotes(t *testing.T) {
	const profile = "version = 1\nignore = ['Note']\n[fields]\nrequest_id = '{ID}'\nkey_id = 'k'\namount = '{Amount}'\nbeneficiary = '{Payee}'\ncurrency = "
	for _, test := range []struct{ currency, names, amount string }{{"'EUR'", "ID,Amount,Payee,Note", "1.00"}, {"'{Currency}'", "ID,Amount,Currency,Payee,Note", "1.00,EUR"}} {
		for _, end := range []string{"\n", ",\n", ",,,\n"} {
			_, err := readWithProfile(t, profile+test.currency, test.names+end+"T-1,"+test.amount+",A,\"\nT-2,"+test.amount+",B,\"\n")
			assert.CheckErrorText(t, err, "read as payout rows")
		}
	}
	// This note has too few separators for a row of its file, in which every line ends with one.
	checkRowCount(t, profile+"'EUR'", "ID,Amount,Payee,Note,\nT-1,1.00,A,\"Flat 2, 1 Main St,\nLeeds, UK\",\n", 1)
}

func TestRepeatedHeaderIsNoPayout(t *testing.T) {
	const profile = "version = 1\nignore = ['Page 1']\n[fields]\nrequest_id = 'claim-{Claim}'\nkey_id = 'k'\namount = '25.00'\ncurrency = 'EUR'\n" +
		"beneficiary = 'Acme'\naccount = '" + germanIBAN + "'\nreference = '{Customer}'\n"
	const format = "Claim,Customer,Page 1\n1001,Alpha,\n%s\n1002,Beta,\n"
	for _, line := range []string{"Claim,Customer,Page 1", "Claim,Customer,Page 2", "\ufeffClaim,Customer,", `"CLAIM", customer ,`, "Customer,Claim,"} {
		_, err := readWithProfile(t, profile, fmt.Sprintf(format, line))
		assert.CheckErrorText(t, err, "line 3: row repeats the header")
	}
	checkRowCount(t, profile, fmt.Sprintf(format, "1003,Customer,"), 3)
}
