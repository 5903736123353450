package payoutfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// formatTitled returns a file with one row for each word of codes.
func formatTitled(title, codes string) string {
	text := title + "\n" + header
	for code := range strings.FieldsSeq(codes) {
		text += code + "-1,k,1," + code + ",A,\n"
	}
	return text
}

func TestCurrenciesOfTheTitlesMustBeThoseOfTheRows(t *testing.T) {
	for codes, titles := range map[string][]string{
		"JPY":     {"Amounts in JPY", "amounts in jpy", "All amounts are in Japanese yen", "Amounts in ¥", "Currency:,JPY", "Week 2\nBeträge in JPY", "単位:円"},
		"USD":     {"USD payouts", "Moneda: USD", "payouts_usd_2027", "Amounts in US dollars", "Amounts in $", "Amounts in US$", "Payouts ($US)", "Amounts in U$S"},
		"SEK":     {"Valuta: SEK", "Belopp i kr"},
		"SGD":     {"Amounts in S$"},
		"BRL":     {"Pagamentos (R$)"},
		"CAD":     {"Amounts in Canadian dollars", "Amounts in CA$"},
		"GBP":     {"Figures in pounds sterling", "Payouts (£)"},
		"GBP USD": {"Amounts in GBP and USD", "Total in USD: 1\nTotal in £: 2"},
	} {
		for _, title := range titles {
			checkAcceptedForSigning(t, formatTitled(title, codes))
			checkRefusedOnlyForSigning(t, map[string][]string{"the file is ambiguous": {formatTitled(title, "EUR"), formatTitled(title, "CHF"), formatTitled(title, codes+" EUR")}})
		}
	}
	checkRefusedOnlyForSigning(t, map[string][]string{"the file is ambiguous": {
		formatTitled("Amounts in USD,Settlement: EUR", "EUR"), formatTitled("Amounts in US dollars", "CAD"), formatTitled("Amounts in $", "CAD USD"), formatTitled("Amounts in S$", "USD"),
	}})
}

func TestTitleThatNamesAUnitIsRefused(t *testing.T) {
	checkRefusedOnlyForSigning(t, map[string][]string{"whole units of its currency": mapTexts(func(title string) string { return formatTitled(quoteCell(title), "EUR") },
		"Payouts - amounts (cents)", "EUR thousands", "Amounts in €'000", "Amounts in lakhs", "Beträge in TEUR", "Montants en k€", "Payouts (000)", "Amounts in GBp", "amounts x100", "Unit: minor",
		"Values are in tiyn", "EUR x 1,000", "AmountsInCents", "単位:千円", "Payouts\nin 1/100", "Amounts in 000's", "Amounts in units of 1000", "Amounts in EUR 1,000", "Amounts in 0.01 EUR",
		"Amounts in EUR/100", "Amounts in euro ct", "Amounts in EUR MM", "Figures in € 1000.", "Amounts in EUR (1,000)", "Total amounts in EUR 1,000", "Unit:\tEUR 1000",
	)})
}

func TestOrdinaryTitleIsAccepted(t *testing.T) {
	checkAcceptedForSigning(t, mapTexts(func(title string) string { return formatTitled(title, "EUR") },
		"Week 2", "Payouts January 2027", "Payouts (all)", "Top merchants", "Amounts in € for Acme", "Amounts in local currency", "Dupont & Fils: 1,000 payouts at 3 per cent of 2 000 EUR",
		"Total in EUR 1000", "Amounts in EUR: 100 payouts", "Payouts in 100 countries", "Amounts in EUR 1001", "Montant en EUR 100 250,00", "Currency: EUR,MM/DD/YYYY",
		"Fee 0.01 EUR", "Business unit 100 EUR", "Amounts in EUR (100 payments)",
	)...)
}

func TestAcceptedTitleIsNotCompared(t *testing.T) {
	text := formatTitled("Dollar  Stores Inc,,,,,\nCents & Sense Ltd", "EUR")
	_, _, err := readForSigning(t, text, ReadOptions{})
	assert.CheckErrorText(t, err, `--accept-value="Dollar Stores Inc"`)
	assert.CheckErrorText(t, err, `--accept-value="Cents & Sense Ltd"`)
	titles := []string{"Dollar Stores Inc", "Cents & Sense Ltd"}
	_, summary, err := readForSigning(t, text, ReadOptions{AcceptedValues: titles})
	if err != nil || !slices.Equal(summary.layout.titles, titles) || !strings.Contains(summary.String(), `"Dollar Stores Inc"`) {
		t.Errorf("summary is %v and the error is %v, expected the titles %q", summary, err, titles)
	}
}
