package scheme

import (
	"strings"
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

// buildPayout applies assignments, which semicolons separate, to a valid SEPA payout.
func buildPayout(assignments string) *receipt.Payout {
	payout := assert.RequireValue(receipt.ParseRecord([]byte(payoutcases.Record)))
	for assignment := range strings.SplitSeq(assignments, ";") {
		switch name, value, _ := strings.Cut(assignment, "="); name {
		case "currency":
			payout.Amount.Currency = receipt.Currency([]byte(value))
		case "amount":
			payout.Amount = assert.RequireValue(receipt.ParseAmount(value, payout.Amount.Currency))
		default:
			*payout.FindField([]byte(name)) = value
		}
	}
	Normalize(&payout)
	return &payout
}

const general = "scheme=general;currency=USD;account=7712345678;debtor_account=4412345678;"

func TestValidInstructions(t *testing.T) {
	for _, assignments := range []string{
		"beneficiary=Łukasz Öztürk & Søn;debtor_name=Ελένη Иванова;reference=Invoice 7/2027 (50%)",
		"beneficiary=" + strings.Repeat("é", 70) + ";reference=" + strings.Repeat("x", 140) + ";end_to_end_id=" + strings.Repeat("x", 35) + ";amount=999999999.99",
		"creditor_reference=rf18 5390 0754 7034;creditor_reference_type=SCOR;service_level=sepa;charge_bearer=SLEV;purpose=sala;bic=cobadeffxxx",
		"beneficiary_town=München;beneficiary_country=de;debtor_town=Zürich;debtor_country=CH;debtor_street=Weg;execution_date=2028-02-29;pay_by=2028-02-29",
		general + "bank_code=121000248;clearing_system=USABA;beneficiary=山田 太郎;reference=#7;local_instrument=PPD",
		general + "bic=CHASUS33;beneficiary=\u0639\u0644\u06cc\u200c\u0631\u0636\u0627",
		general + "bic=CHASUS33;charge_bearer=SHAR",
		general + "currency=GBP;bank_code=20-04-15;clearing_system=GBDSC",
		"scheme=general;currency=CHF;account=CH7430000001234567891;creditor_reference=210000000003139471430009017;creditor_reference_type=QRR;reference=x",
	} {
		if err := Check(buildPayout(assignments)); err != nil {
			t.Errorf("%s: %v", assignments, err)
		}
	}
}

func TestErrorNamesTheFieldAndTheRule(t *testing.T) {
	for assignments, expected := range map[string]string{
		"scheme=ach": "scheme: value is", "debtor_name=": "debtor_name: value is missing", "executing_bank=": "executing_bank: value is missing",
		"currency=GBP": "currency: value is GBP", "amount=1000000000": "amount: value is", "executing_bank=BANKDEFF1": "executing_bank: ",
		"account=DE88370400440532013000": "account: account \"DE88", "debtor_account=12345678": "debtor_account: \"12345678\" is no IBAN",
		"account=TR330006100519786457841326": "account: the IBAN's country TR", "bank_code=37040044": "bank_code: the scheme sepa",
		"beneficiary=" + strings.Repeat("x", 71):   "beneficiary: value has 71 characters",
		"reference=" + strings.Repeat("x", 141):    "reference: value has 141 characters",
		"end_to_end_id=" + strings.Repeat("x", 36): "end_to_end_id: value has 36 characters",
		"beneficiary=山田":                           "beneficiary: '\\u5c71' is not in the SEPA", "reference=a\nb": "reference: '\\n'", "debtor_ultimate_name=...": "debtor_ultimate_name: \"...\" has no letter",
		"end_to_end_id=é": "end_to_end_id: \"é\" has another", "end_to_end_id=a//b": "end_to_end_id: \"a//b\" starts", "end_to_end_id=/a": "end_to_end_id: \"/a\" starts",
		"creditor_reference=RF19539007547034": "creditor_reference: \"RF19", "creditor_reference=RF": "creditor_reference: \"RF\"", "creditor_reference=1;reference=x": "creditor_reference: the scheme sepa permits either",
		"creditor_reference_type=SCOR": "creditor_reference: value is empty", "charge_bearer=SHAR": "charge_bearer: ", "service_level=URGP": "service_level: ",
		"purpose=salary": "purpose: ", "bic=COBAXXFF": "bic: ", "bic=COBA DEFF": "bic: ", "execution_date=2027-02-29": "execution_date: value is",
		"execution_date=0000-01-01":                   "execution_date: value is",
		"execution_date=2028-01-02;pay_by=2028-01-01": "execution_date: 2028-01-02 is after", "beneficiary_street=Weg": "beneficiary_town: value is empty",
		"debtor_town=Bonn;debtor_country=Germany": "debtor_country: ", "debtor_town=Bonn;debtor_country=DE;debtor_postal_code=" + strings.Repeat("1", 17): "debtor_postal_code: value has 17",
		general + "bic=CHASUS33;beneficiary=A\u00adB": "beneficiary: \"A\\u00adB\" has an invisible", general + "bic=CHASUS33;executing_bank=A\u200bB": "executing_bank: ",
		general + "bic=CHASUS33;account=IBAN DE89370400440532013000": "account: value is", general + "bic=CHASUS33;debtor_account=200415 12345678": "debtor_account: \"200415 12345678\" has a space",
		general + "bic=CHASUS33;debtor_account=123#45678": "debtor_account: \"123#45678\" has a space",
		general + "reference=x":                           "bank_code: value is empty, but an account", general + "bank_code=121000248": "clearing_system: value is empty",
		general + "bank_code=121000249;clearing_system=USABA": "bank_code: the routing number", general + "clearing_system=USABA": "bank_code: value is empty, but clearing",
		general + "bic=CHASUS33;account=****5678": "account: ", general + "bic=CHASUS33;currency=DEM": "currency: ", general + "bic=CHASUS33;reference=a\u202eb": "reference: value has the line",
	} {
		if err := Check(buildPayout(assignments)); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", assignments, err, expected)
		}
	}
}

// Signed payouts depend on these results, so they must not change.
func TestNormalizeIsFixed(t *testing.T) {
	actual := buildPayout("scheme=SEPA;reference=l\u2019an\u00a01\u20132;beneficiary= Jose\u0301 ;account=de89 3704 0044 0532 0130 00;debtor_account=12-34 5;bank_code=20-04 15;bic=cobadeff;creditor_reference=rf18 5390 0754 7034")
	const expected = `{"account":"DE89370400440532013000","bank_code":"200415","beneficiary":"José","bic":"COBADEFF","creditor_reference":"RF18539007547034",` +
		`"debtor_account":"12-34 5","debtor_name":"Purlane","reference":"l'an 1-2","scheme":"sepa"}`
	for range 2 {
		if instruction := assert.RequireValue(actual.BuildInstruction()); string(instruction) != expected {
			t.Errorf("instruction is %s, expected %s", instruction, expected)
		}
		Normalize(actual)
	}
}
