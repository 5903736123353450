package payoutfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/examples"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

const (
	privateHeader = "request_id,key_id,amount,currency,beneficiary,reference,IBAN,executing_bank,Scheme,Debtor name,debtor_account\n"
	privateRow    = `"p""1",key-0,12.5,EUR,José,,DE89 3704 0044 0532 0130 00,BANKDEFF,SEPA,Purlane,de02120300000000202051` + "\n"
)

func TestSchemeMakesEveryRowARecord(t *testing.T) {
	profile := assert.RequireValue(ReadProfile(strings.NewReader("version = 1\n[fields]\nrequest_id = '{ID}'\nkey_id = 'key-0'\namount = '{Sum}'\ncurrency = 'EUR'\nbeneficiary = '{Name}'\n" +
		"account = '{Konto}'\nexecuting_bank = 'BANKDEFF'\nscheme = 'sepa'\ndebtor_name = 'Purlane'\ndebtor_account = 'DE02 1203 0000 0000 2020 51'\n")))
	for text, options := range map[string]ReadOptions{
		privateHeader + privateRow: {}, "\ufeffPayouts\r\n\r\n" + privateHeader + "\n" + privateRow: {}, payoutcases.Record: {},
		"ID;Sum;Name;Konto\np\"1;12,50;José;DE89370400440532013000\n": {Profile: profile},
	} {
		if records, _, err := readForSigning(t, text, options); err != nil || !slices.Equal(records, []string{payoutcases.Record}) {
			t.Errorf("%q has the records %q and the error %v", text, records, err)
		}
	}
	_, _, err := readForSigning(t, string(examples.PayoutsCSV), ReadOptions{})
	assert.RequireNoError(t, err)
}

func TestFileWithoutASchemeKeepsItsMessages(t *testing.T) {
	const columns, values = "request_id,key_id,amount,currency,beneficiary,reference,account", "a,k,1,EUR,A,,DE89370400440532013000"
	expected, _, err := readMessages(t, columns+"\n"+values+"\n")
	assert.RequireNoError(t, err)
	for text, ignoredColumn := range map[string]string{
		columns + ",scheme,bic,beneficiary_country\n" + values + ",,COBADEFF,DE\n": "", columns + ",scheme\n" + values + ",sepa\n": "scheme",
	} {
		if messages, _, err := readMessages(t, text, ignoredColumn); err != nil || !slices.Equal(messages, expected) {
			t.Errorf("%q has the messages %q and the error %v, expected %q", text, messages, err, expected)
		}
	}
}

func TestEmptySchemeLeavesTheFileWithoutAReading(t *testing.T) {
	withoutScheme := strings.NewReplacer("SEPA", "", `""1`, "2").Replace(privateRow)
	for _, rows := range []string{privateRow + withoutScheme, withoutScheme + privateRow} {
		_, _, err := readWithOptions(t, privateHeader+rows, ReadOptions{})
		assert.CheckErrorText(t, err, "a scheme")
	}
}

func TestPrivateFieldWithoutASchemeIsNotDropped(t *testing.T) {
	_, _, err := readForSigning(t, strings.NewReplacer("Scheme,", "", "SEPA,", "").Replace(privateHeader+privateRow), ReadOptions{AcceptedValues: []string{"de02120300000000202051"}})
	assert.CheckErrorText(t, err, "add the column scheme")
}

func TestRowThatItsSchemeCannotPayIsNotSigned(t *testing.T) {
	for expected, pairs := range map[string][]string{
		"line 2, column 5 (beneficiary): value has 81 characters, but the scheme sepa permits 70": {"José", strings.Repeat("x", 81)},
		"column 4 (currency)":   {"EUR", "GBP"},
		"(debtor_name)":         {"Purlane", "NULL"},
		`"200415" would not be`: {"SEPA", "general", "IBAN", "account", "DE89 3704 0044 0532 0130 00", "87654321", "Debtor", "bic,Sort code,Debtor", "Purlane", "BANKGB2L,200415,Purlane"},
		"(execution_date)":      {"Debtor", "execution_date,Debtor", "Purlane", "01/02/2028,Purlane"},
	} {
		_, _, err := readForSigning(t, strings.NewReplacer(pairs...).Replace(privateHeader+privateRow), ReadOptions{})
		assert.CheckErrorText(t, err, expected)
	}
}

func TestHashDecidesNothingAboutThePayee(t *testing.T) {
	for _, test := range []struct {
		expected, logged string
		relation         Relation
	}{
		{payoutcases.Record, payoutcases.Version4, RelationUndecided},
		{payoutcases.Version2, payoutcases.Version4, RelationUndecided},
		{payoutcases.Record, payoutcases.Version2, RelationUndecided},
		{payoutcases.Record, strings.Replace(payoutcases.Version4, "12.50", "99.00", 1), RelationUndecided},
		{payoutcases.Record, strings.Replace(payoutcases.Record, "é", "e\u0301", 1), RelationSame},
	} {
		if relation := ComparePayouts([]byte(test.expected), []byte(test.logged)); relation != test.relation {
			t.Errorf("%s has the relation %d to %s, expected %d", test.logged, relation, test.expected, test.relation)
		}
	}
}

func TestSharedChecksObjectToAFileButLeaveItReadable(t *testing.T) {
	for _, change := range [][2]string{{`"p""1"`, "False"}, {"José", "False"}, {"José", "JosÃ©"}, {"BANKDEFF", "NOTPROVIDED"}} {
		text := privateHeader + strings.NewReplacer(change[0], change[1], "SEPA", "general").Replace(privateRow)
		_, summary, err := readWithOptions(t, text, ReadOptions{IsSigning: true})
		assert.RequireNoError(t, err)
		assert.CheckErrorText(t, summary.Objections, "--accept-value=\""+change[1])
		_, _, err = readForSigning(t, text, ReadOptions{AcceptedValues: change[1:]})
		assert.RequireNoError(t, err)
	}
}

func TestSummarySaysWhenThePartiesSeeThePayees(t *testing.T) {
	for text, isDisclosed := range map[string]bool{privateHeader + privateRow: false, header + "a,k,1,EUR,A,\n": true} {
		_, summary, err := readForSigning(t, text, ReadOptions{})
		assert.RequireNoError(t, err)
		if line := summary.DescribeDisclosure(); (line != "") != isDisclosed {
			t.Errorf("%q has the disclosure %q", text, line)
		}
	}
}
