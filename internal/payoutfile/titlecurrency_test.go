package payoutfile

import "testing"

func TestCurrencyOfATitleMustBeThatOfEachRow(t *testing.T) {
	for code, titles := range map[string][]string{
		"JPY": {"Amounts in JPY", "amounts in jpy", "All amounts are in Japanese yen", "Amounts in ¥", "Currency:,JPY", "Payouts (JPY)", "Payouts in JPY", "Week 2\nBeträge in JPY"},
		"USD": {"Amounts in US dollars", "Amounts in $", "Amounts in GBP and USD", "Total in USD: 1\nTotal in GBP: 2", "Amounts in US$", "Payouts ($US)", "Amounts in USD$", "Amounts in U$S",
			"Payouts (GBP) and USD", "Payouts (GBP) / (USD)", "Payouts (GBP) & CHF & USD",
			"Amounts: USD,Account: EUR", "Amounts in USD,Rate EUR 0.92", "Amounts USD from EUR account", "Payouts (USD) / EUR account", "Beträge in CHF oder USD",
			"Amounts: USD,EUR/USD 1.08", "Payouts (USD) / EUR rate 0.92", "Payouts in GBP and USD,Account: Main", "Payouts in GBP and USD - Account 4711", "Amounts in pounds / US dollars", "Amounts in GBP resp. USD",
			"Amounts: USD,Settlement: EUR", "Amounts: USD,1 EUR = 1.08 USD", "Amounts: GBP/USD", "Payouts in GBP/CHF/USD 09.01.2027",
			"Amounts in USD. EUR/USD 1.0850.", "Amounts: GBP, USD", "Amount: USD 500.00, EUR equivalent 460.00", "Total amount: GBP 500.00, USD 1250.00"},
		"ZWG": {"Amounts in Z$"}, "SDG": {"Amounts in £S"}, "CVE": {"Amounts in Esc$"},
		"AUD": {"Amounts in A$", "Amounts in AU$"}, "SGD": {"Amounts in S$"}, "DOP": {"Amounts in RD$"}, "XCD": {"Amounts in EC$"}, "MOP": {"Amounts in MOP$"}, "KYD": {"Amounts in CI$"},
		"GBP": {"Figures in pounds sterling", "Payouts (£)"},
		"CAD": {"Payouts (cad)", "Payouts (amounts: CAD)", "Total amount: USD 5.00 and CAD 7.00", "Amounts CAD", "All amounts are CAD", "Amounts (net): CAD", "Currency (ISO): CAD", "Amounts in (Canadian) dollars"},
		"EGP": {"Amounts in Egyptian pounds", "Amounts in £E"}, "RWF": {"Amounts in Rwandan francs"},
		"CNY": {"Payouts (￥)", "Amounts: CNY", "Amounts in CNY (1 EUR = 8 CNY)"},
	} {
		for _, title := range titles {
			checkAcceptedForSigning(t, title+"\n"+header+"a,k,1,"+code+",A,\n")
			checkRefusedOnlyForSigning(t, map[string][]string{"but the row's currency is EUR": {title + "\n" + header + "a,k,1," + code + ",A,\n" + validRow}})
		}
	}
	for _, title := range []string{"Payouts from the USD account", "PAYOUTS IN ALL REGIONS", "Payouts (all)", "Dollar Stores Inc", "ALL AMOUNTS IN LOCAL CURRENCY", "Totals in all branches",
		"Supplier payments (Sterling Bank)", "PAYOUTS (TOP 100 MERCHANTS)", "Contractors (PHP team)",
		"Payouts (January) USD account", "Payouts (January) and USD account", "Payouts (January) / USD account", "Payouts (USD) and EUR", "Payouts (EUR) and fees", "Payouts (minimum amount $10)", "Amounts for Sterling Ltd"} {
		checkAcceptedForSigning(t, title+"\n"+header+validRow)
	}
}

func TestLettersBesideASymbolSelectItsCurrency(t *testing.T) {
	for code, title := range map[string]string{"BRL": "Pagamentos (R$)", "EGP": "Payouts in E£", "GHS": "Payouts (GH₵)", "CAD": "Amounts in CA$", "AUD": "Amounts in AU$"} {
		checkAcceptedForSigning(t, title+"\n"+header+"a,k,1,"+code+",A,\n")
		checkRefusedOnlyForSigning(t, map[string][]string{"but the row's currency is USD": {title + "\n" + header + "a,k,1,USD,A,\n"}})
	}
	checkAcceptedForSigning(t, "Payouts (Ke$ha)\n"+header+validRow, "Payouts in Ca$hFlow\n"+header+validRow)
}
