package payoutfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	exportProfile = `version = 1
ignore = ["E-mail", "Phone"]

[fields]
request_id = "bills-{Transfer ID}"
key_id = "key-0"
amount = "{Gross}"
currency = "GBP"
beneficiary = "{First name} {Last name}"
account = "{Sort code} {Account number}"
reference = "Bill {Bill}"

[require]
Status = ["Not Paid", "Awaiting Payment"]
`
	exportHeader  = "Transfer ID,First name,Last name,Sort code,Account number,Gross,Bill,Status,E-mail\n"
	exportRow     = "7001,Ida,Marsh,20-00-00,40118822,12.5,31,Not Paid,cancelled\n"
	exportMessage = `{"account":"20-00-00 40118822","amount":"12.50","beneficiary":"Ida Marsh","currency":"GBP","key_id":"key-0","reference":"Bill 31","request_id":"bills-7001","type":"custody/payout/v2"}`
	exportObject  = `{"transfer_id":7001,"firstName":"Ida","lastName":"Marsh","sortCode":"20-00-00","accountNumber":"40118822","gross":12.5,"bill":"31","status":"Not Paid","phone":{"home":1}}`
)

func readWithProfile(t *testing.T, profile, text string) ([]string, error) {
	messages, _, err := readForSigning(t, text, ReadOptions{Profile: assert.RequireValue(ReadProfile(strings.NewReader(profile)))})
	return messages, err
}

func TestProfileReadsAnExportInEachForm(t *testing.T) {
	for name, text := range map[string]string{
		"standard":            exportHeader + exportRow,
		"semicolons":          "Bills due\n\n" + strings.ReplaceAll(strings.ToUpper(exportHeader)+exportRow, ",", ";"),
		"trailing separators": strings.ReplaceAll(exportHeader+exportRow, "\n", ",\r\n"),
		"another letter case": exportHeader + strings.Replace(exportRow, "Not Paid", "NOT PAID", 1),
		"no final newline":    exportHeader + strings.TrimSpace(exportRow),
		"JSON Lines":          exportObject,
	} {
		if messages, err := readWithProfile(t, exportProfile, text); !slices.Equal(messages, []string{exportMessage}) {
			t.Errorf("%s: messages are %q and the error is %v, expected %s", name, messages, err, exportMessage)
		}
	}
}

func TestProfileLeavesOutEmptyParts(t *testing.T) {
	messages, err := readWithProfile(t, exportProfile, exportHeader+"7001,,Marsh,,"+britishIBAN+",12.5,,Not Paid,\n")
	if expected := `{"account":"` + britishIBAN + `","amount":"12.50","beneficiary":"Marsh","currency":"GBP","key_id":"key-0","reference":"",`; err != nil || !strings.HasPrefix(messages[0], expected) {
		t.Errorf("messages are %q and the error is %v, expected %s", messages, err, expected)
	}
}

func TestFileThatContradictsItsProfileIsRefused(t *testing.T) {
	edit := func(old, replacement string) string {
		return strings.Replace(exportHeader+exportRow, old, replacement, 1)
	}
	for expected, texts := range map[string][]string{
		`does not mention the columns "Hold"`: {edit("E-mail", "Hold"), strings.Replace(exportObject, "phone", "Hold", 1)},
		`lacks the columns "Status"`:          {edit("Status", "Phone")},
		`the file lacks the columns "Status"`: {strings.Replace(exportObject, "status", "e-mail", 1)},
		"but the profile requires one of":     {edit("Not Paid", "Paid"), edit("Not Paid", "")},
		"Gross in columns 6 and 9":            {edit("E-mail", "gross")},
		"(request_id): value is empty":        {edit("7001", "")},
		"missing value":                       {edit("7001", "NULL"), edit("7001", "TBD"), edit("Ida", "None"), edit("7001", "000")},
		"a program has reformatted":           {edit("7001", "8-Jan"), edit("7001", `"7,001"`)},
		"label of a totals row":               {edit("7001", "Total")},
		"no digit other than 0":               {edit("40118822", "pending")},
		"wrong check digits":                  {edit("40118822", "GB83WEST12345698765432")},
		"header is not valid UTF-8":           {edit("Gross", "Gro\xdf")},
		"spreadsheet has rounded":             {edit("7001", "7.001E+12")},
		`the column "Sort code" is empty`:     {edit("20-00-00", "")},
		"has 5 digits, expected 6":            {edit("20-00-00", "4-00-04")},
		"is masked":                           {edit("40118822", "****8822")},
		"mentions the currencies":             {"EUR bills\n" + exportHeader + exportRow},
		"may be a payout":                     {exportRow + exportHeader + exportRow},
		"read as payout rows":                 {edit(",31,", `,"31,`) + strings.Replace(exportRow, ",31,", `,32",`, 1)},
		"is not a JSON string":                {strings.Replace(exportObject, "12.5", "[12.5]", 1), strings.Replace(exportObject, "7001", "false", 1), strings.Replace(exportObject, `"31"`, "false", 1)},
	} {
		for _, text := range texts {
			_, err := readWithProfile(t, exportProfile, text)
			assert.CheckErrorText(t, err, expected)
		}
	}
	for name, expected := range map[string]string{"Gross (pence)": "whole units", "Gross USD": "mentions the currencies", "Gross €": "mentions the currencies"} {
		_, err := readWithProfile(t, strings.Replace(exportProfile, "Gross", name, 1), edit("Gross", name))
		assert.CheckErrorText(t, err, expected)
	}
	_, err := readWithProfile(t, strings.Replace(exportProfile, "Phone", "gross", 1), exportHeader+exportRow)
	assert.CheckErrorText(t, err, `"Gross" is ignored, but the profile uses it`)
	_, err = readWithProfile(t, exportProfile+`Unit = ["GBP"]`, strings.NewReplacer("E-mail", "Unit", "cancelled", "GBp").Replace(exportHeader+exportRow))
	assert.CheckErrorText(t, err, "but the profile requires")
	_, err = readWithProfile(t, strings.Replace(exportProfile, "{Sort code} ", "", 1)+`"Sort code" = ["20-00-00"]`, exportHeader+exportRow)
	assert.CheckErrorText(t, err, "means nothing without it")
	_, _, err = readForSigning(t, exportObject, ReadOptions{Profile: assert.RequireValue(ReadProfile(strings.NewReader(exportProfile))), DecimalSeparator: DecimalComma})
	assert.CheckErrorText(t, err, "is not a JSON string")
}

func TestInvalidProfileIsRefusedWithItsCause(t *testing.T) {
	for _, test := range [][3]string{
		{"version = 1", "version = 2", "version is 2, expected 1"},
		{"version = 1", "", "version is 0"},
		{"ignore =", "skip =", "line 2"},
		{`"key-0"`, "7", "line 6"},
		{"key_id", "key", `"key" is no field`},
		{"[require]", "fee = \"1\"\n[require]", `"fee" is no field that this version can sign`},
		{"[require]", "scheme = \"sepa\"\n[require]", "fields.debtor_account: a profile with a scheme needs this field"},
		{"[require]", "bic = \"BANKDEFF\"\n[require]", "fields.bic needs fields.scheme"},
		{`"GBP"`, `"Pounds"`, "fields.currency"},
		{`amount = "{Gross}"`, "", "fields.amount: value is empty"},
		{"{Gross}", "{Gross}00", "expected one column"},
		{"{Bill}", "{Bill", "has a brace"},
		{"{Bill}", "{}", "has a brace"},
		{"bills-{Transfer ID}", "", "a file without request IDs"},
		{"bills-{Transfer ID}", "bills-1", "a file without request IDs"},
		{"bills-{Transfer ID}", "week-2-{Last name}-{Gross}", "a file without request IDs"},
		{"{Account number}", "{Account number} | 40118822", "an alternative without a column"},
		{`["Not Paid", "Awaiting Payment"]`, "[]", "the values that permit payment"},
		{"[require]", strings.Repeat("#", maxProfileSize), "more than 65536 bytes"},
	} {
		_, err := ReadProfile(strings.NewReader(strings.Replace(exportProfile, test[0], test[1], 1)))
		assert.CheckErrorText(t, err, test[2])
	}
}

func getDraft(t *testing.T, text string) string {
	t.Helper()
	_, _, err := readForSigning(t, text, ReadOptions{})
	if err == nil || !strings.Contains(err.Error(), "\nversion = 1\n") {
		t.Fatalf("error is %v, expected a draft profile", err)
	}
	return err.Error()[strings.Index(err.Error(), "\nversion = 1\n"):]
}

func TestDraftNeedsTheUsersDecisionsAndThenReadsTheFile(t *testing.T) {
	const text = "Bills\nBill no;Payee;Sort code;Account number;Total amount;Memo;\"Kind \"\"A\"\"\";Status;amountCurrency;City;Spare;Kód\n" +
		"b-1;Ida Marsh;200000;40118822;12,50;May;goods;Not Paid;source;Leeds;;0800\nb-2;Ole Fenn;200000;40118823;3,00;May;goods;Not Paid;source;York;;0800\n"
	draft := getDraft(t, text)
	for _, decision := range [][2]string{
		{`request_id = ""`, `request_id = "{Bill no}"`}, {`"Bill no" = []`, ""}, {`key_id = ""`, `key_id = "k"`}, {`currency = ""`, `currency = "GBP"`},
		{`"Status" = []`, `"Status" = ["Not Paid"]`}, {`"amountCurrency" = []`, `"amountCurrency" = ["source"]`}, {`"Kód" = []`, `"Kód" = ["0800"]`},
		{`"Kind \"A\"" = []`, `"Kind \"A\"" = ["goods"]`}, {`clearing_system = ""`, `clearing_system = "GBDSC"`},
		{`executing_bank = ""`, `executing_bank = "BANKGB2L"`}, {`debtor_name = ""`, `debtor_name = "Purlane"`}, {`debtor_account = ""`, `debtor_account = "GB29NWBK60161331926819"`},
	} {
		if _, err := ReadProfile(strings.NewReader(draft)); err == nil || !strings.Contains(draft, decision[0]) {
			t.Fatalf("the draft loads or lacks %s:\n%s", decision[0], draft)
		}
		draft = strings.Replace(draft, decision[0], decision[1], 1)
	}
	messages, err := readWithProfile(t, draft, text)
	assert.RequireNoError(t, err)
	if expected := `{"account":"40118822","amount":"12.50","bank_code":"200000","beneficiary":"Ida Marsh","clearing_system":"GBDSC",`; !strings.HasPrefix(messages[0], expected) || !receipt.IsPrivate([]byte(messages[0])) {
		t.Errorf("messages are %q, expected a private payout that starts with %s", messages, expected)
	}
}

func TestDraftWithoutItsSchemeKeepsTheMessages(t *testing.T) {
	for _, text := range []string{formatFile("Category", "Food"), jsonRowStart + `"request_id":"a","Category":"Food"}`} {
		expected, _, _ := readMessages(t, text, "Category")
		profile := strings.NewReplacer(`"Category" = []`, `"Category" = ["Food"]`, "\nscheme", "\n# scheme").Replace(getDraft(t, text))
		if messages, err := readWithProfile(t, profile, text); err != nil || !slices.Equal(messages, expected) {
			t.Errorf("messages are %q and the error is %v, expected %q", messages, err, expected)
		}
	}
}

func TestDraftDecidesNothingThatBearsOnThePayment(t *testing.T) {
	for text, expected := range map[string][]string{
		formatFile("Notes", "DO NOT PAY"):                                                {`"Notes" = []`},
		formatFile("Previous", "po-1"):                                                   {`"Previous" = []`},
		formatFile("account,Sort code", germanIBAN+",", "55001201,401276"):               {`"Sort code" = []`},
		formatFile("Acct,Sort code", "55001201,401276"):                                  {`"Sort code" = []`},
		formatFile("account,Sort code,Team", "401276 55001201,401276,North"):             {`account = "{account}"`, `"Sort code" = []`},
		formatFile("account,Payer sort code,Sort code", "55001201,200000,401276"):        {`account = "{account}"`, `"Sort code" = []`},
		formatFile("IBAN,Account number,Sort code", germanIBAN+",,", ",55001201,401276"): {`"Account number" = []`, `"Sort code" = []`},
		strings.Replace(formatFile("Net", "200"), "amount", "Fee amount", 1):             {`amount = ""`},
	} {
		draft := getDraft(t, text)
		if slices.ContainsFunc(expected, func(line string) bool { return !strings.Contains(draft, "\n"+line) }) {
			t.Errorf("the draft for %q lacks one of %q:%s", text, expected, draft)
		}
	}
}

const privateProfileText = `version = 1
[fields]
request_id = "bills-{ID}"
end_to_end_id = "{ID}"
key_id = "k"
amount = "1"
currency = "GBP"
beneficiary = "{Name}"
account = "{IBAN} | {Number}"
bank_code = "{Sort code}"
clearing_system = "GBDSC"
scheme = "general"
executing_bank = "BANKGB2L"
debtor_name = "Purlane"
debtor_account = "GB29NWBK60161331926819"
`

func TestPrivateProfileReadsIBANsBesideNationalAccounts(t *testing.T) {
	messages, err := readWithProfile(t, privateProfileText, "ID,Name,IBAN,Sort code,Number\nT-1,A,"+germanIBAN+",,\nT-2,B,,200000,40118822\n")
	assert.RequireNoError(t, err)
	if strings.Contains(messages[0], "GBDSC") || !strings.Contains(messages[1], "GBDSC") || !strings.Contains(messages[1], `"end_to_end_id":"T-2"`) {
		t.Errorf("messages are %q, expected a clearing system only beside the bank code, and the end-to-end ID", messages)
	}
	_, err = ReadProfile(strings.NewReader(strings.Replace(privateProfileText, "{Name}", "{ID}", 1)))
	assert.CheckErrorText(t, err, `fields.beneficiary uses "ID" too`)
}

func TestAccountIsTheFirstCompleteAlternative(t *testing.T) {
	const profile = "version=1\n[fields]\nrequest_id='{ID}'\nkey_id='k'\namount='1'\ncurrency='EUR'\nbeneficiary='A'\naccount='{IBAN} | {Sort code} {Number} | {BIC} {Number}'"
	const names, uuid = "ID,IBAN,Sort code,BIC,Number\n", "de1a7c1e-52bb-4d8a-a1c7-9e2d4b60f5e8"
	for cells, expected := range map[string]string{
		germanIBAN + ",,BANKDEFF,": germanIBAN, ",401276,,55001201": "401276 55001201", ",,BANKUS33,55001201": "BANKUS33 55001201",
		",,BANKDEFF," + germanIBAN: germanIBAN, ",,BANKDEFF," + uuid: "BANKDEFF " + uuid,
	} {
		if messages, err := readWithProfile(t, profile, names+"a,"+cells+"\n"); err != nil || !strings.HasPrefix(messages[0], `{"account":"`+expected+`"`) {
			t.Errorf("%s: messages are %q and the error is %v, expected the account %s", cells, messages, err, expected)
		}
	}
	for _, cells := range []string{",,,55001201", ",401276,,", ",,BANKDEFF,"} {
		_, err := readWithProfile(t, profile, names+"a,"+cells+"\n")
		assert.CheckErrorText(t, err, "lacks a part")
	}
}

func TestAmbiguousLineNamesTheSplitAmount(t *testing.T) {
	_, _, err := readForSigning(t, "request_id,key_id,currency,beneficiary,amount,reference,\na,k,EUR,A,12,50,\n", ReadOptions{})
	assert.CheckErrorText(t, err, `"12,50" may be one value`)
}

func TestNameThatMayBeSplitAtACommaIsNotSigned(t *testing.T) {
	text := strings.Replace(header, "\n", ",\n", 1) + "a,k,1.00,EUR,Smith,John,\n"
	_, _, err := readForSigning(t, text, ReadOptions{})
	assert.CheckErrorText(t, err, `"Smith,John" may be one beneficiary`)
	_, _, err = readForSigning(t, text, ReadOptions{AcceptedValues: []string{"Smith,John"}})
	assert.RequireNoError(t, err)
}

// A profile that loads gives each row a normalized payout message, and every draft is valid TOML.
func FuzzReadWithProfile(f *testing.F) {
	f.Add(exportProfile, exportHeader+exportRow)
	f.Add(exportProfile, exportObject)
	f.Add("version=1\n[fields]\nrequest_id='{a}'\nkey_id='k'\namount='{b}'\ncurrency='EUR'\nbeneficiary='{c}'", "a,b,c,\n1,2,3,\n")
	f.Fuzz(func(t *testing.T, profileText, text string) {
		if _, _, err := readForSigning(t, text, ReadOptions{}); err != nil {
			if start := strings.LastIndex(err.Error(), "\n\nversion = 1\n"); start >= 0 {
				assert.RequireNoError(t, toml.Unmarshal([]byte(err.Error()[start:]), new(struct{})))
			}
		}
		profile, err := ReadProfile(strings.NewReader(profileText))
		if err != nil {
			return
		}
		messages, _, _ := readForSigning(t, text, ReadOptions{Profile: profile})
		for _, message := range messages {
			if _, err := receipt.ParsePayout([]byte(message)); err != nil || string(NormalizeMessage([]byte(message))) != message {
				t.Fatalf("message %q is not normalized, or has the error %v", message, err)
			}
		}
	})
}
