package receipt_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

func TestCheckMessageClassifiesMessages(t *testing.T) {
	for _, test := range payoutcases.ListCases() {
		_, isPayout, err := receipt.CheckMessage([]byte(test.Message), []byte(payoutcases.RequestID), []byte(payoutcases.KeyID))
		if isPayout != (test.Verdict == payoutcases.Payout || test.Verdict == payoutcases.Private) || (err != nil) != (test.Verdict == payoutcases.Invalid) {
			t.Errorf("%q: isPayout is %t and the error is %v, expected %s", test.Message, isPayout, err, test.Verdict)
		}
	}
}

func TestErrorNamesTheUnknownOrMissingMember(t *testing.T) {
	const valid = `{"amount":"1.00","beneficiary":"B","currency":"EUR","key_id":"k","reference":"","request_id":"r","type":"custody/payout/v1"}`
	for _, test := range []struct{ old, replacement, expected string }{
		{`{`, `{"address":"x",`, `member "address" is unknown`},
		{`"key_id"`, `"iban":"x","key_id"`, `member "iban" is unknown`},
		{`}`, `,"vat":"x"}`, `member "vat" is unknown`},
		{`"beneficiary"`, `"Beneficiary"`, `member "Beneficiary" is unknown`},
		{`"reference":"",`, ``, `member "reference" is missing`},
		{`"amount":"1.00","beneficiary":"B"`, `"beneficiary":"B","amount":"1.00"`, "sorted by name"},
		{`,"currency"`, `, "currency"`, "without white space"},
		{`"1.00"`, `1.00`, "members are strings"},
	} {
		_, err := receipt.ParsePayout([]byte(strings.Replace(valid, test.old, test.replacement, 1)))
		assert.CheckErrorText(t, err, test.expected)
	}
}

func TestBuildMessageChoosesVersion(t *testing.T) {
	payout := receipt.Payout{RequestID: payoutcases.RequestID, KeyID: payoutcases.KeyID, Beneficiary: "José",
		Amount: assert.RequireValue(receipt.ParseAmount("12.5", receipt.Currency{'E', 'U', 'R'}))}
	for _, expected := range []string{payoutcases.Version1, payoutcases.Version2, payoutcases.Version3} {
		if message, err := payout.BuildMessage(); string(message) != expected {
			t.Errorf("message is %s and the error is %v, expected %s", message, err, expected)
		}
		if parsed, err := receipt.ParsePayout([]byte(expected)); parsed != payout {
			t.Errorf("payout is %+v and the error is %v, expected %+v", parsed, err, payout)
		}
		if receipt.IsReplacement([]byte(expected)) != (payout.Replaces != "") {
			t.Errorf("IsReplacement is wrong for %s", expected)
		}
		if expected == payoutcases.Version2 {
			payout.Replaces = `p"0`
		}
		payout.Account, payout.ExecutingBank, payout.PayBy = "DE89370400440532013000", "BANKDEFF", "2028-02-29"
	}
	payout.Amount.MinorUnits = 0
	_, err := payout.BuildMessage()
	assert.CheckErrorText(t, err, "expected a positive number")
}

func TestCheckMessageDoesNotAllocate(t *testing.T) {
	requestID, keyID := []byte(payoutcases.RequestID), []byte(payoutcases.KeyID)
	for _, test := range payoutcases.ListCases() {
		message := []byte(test.Message)
		if count := testing.AllocsPerRun(10, func() { _, _, _ = receipt.CheckMessage(message, requestID, keyID) }); count > 0 && test.Verdict != payoutcases.Invalid {
			t.Errorf("%q: %v allocations, expected 0", message, count)
		}
	}
}

// A payout has one encoding, and no opaque message is a payout to encoding/json.
func FuzzParsePayout(f *testing.F) {
	for _, test := range payoutcases.ListCases() {
		f.Add([]byte(test.Message))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		var decoded struct{ Type, Amount, Beneficiary string }
		_ = json.NewDecoder(bytes.NewReader(message)).Decode(&decoded)
		payout, err := receipt.ParsePayout(message)
		if errors.Is(err, receipt.ErrNotPayout) && strings.HasPrefix(decoded.Type, "custody/payout/") {
			t.Fatalf("%q is opaque, but has type %q", message, decoded.Type)
		}
		if err != nil {
			return
		}
		if rebuilt, err := payout.BuildMessage(); !bytes.Equal(rebuilt, message) || decoded.Amount != payout.Amount.FormatDecimal() || decoded.Beneficiary != payout.Beneficiary {
			t.Fatalf("%q is rebuilt as %q with error %v, and decoded as %+v", message, rebuilt, err, decoded)
		}
	})
}

func BenchmarkCheckMessage(b *testing.B) {
	requestID, keyID := []byte(payoutcases.RequestID), []byte(payoutcases.KeyID)
	for name, text := range map[string]string{"v1": payoutcases.Version1, "v2": payoutcases.Version2,
		"opaque": strings.Repeat("pay 12.50 EUR to A. ", 10), "backslashes": strings.Repeat(`\`, 16384)} {
		b.Run(name, func(b *testing.B) {
			for message := []byte(text); b.Loop(); {
				_, _, _ = receipt.CheckMessage(message, requestID, keyID)
			}
		})
	}
}

func TestCheckExecutionRequiresBankAndDate(t *testing.T) {
	payout := assert.RequireValue(receipt.ParsePayout([]byte(payoutcases.Version2)))
	expiry := time.Date(2028, time.March, 1, 0, 0, 0, 0, time.UTC)
	assert.RequireNoError(t, payout.CheckExecution("bankdeff", expiry.Add(-time.Second)))
	assert.CheckErrorText(t, payout.CheckExecution("BANKDEFF", expiry), "has passed")
	assert.CheckErrorText(t, payout.CheckExecution("BANKGB2L", time.Time{}), "executing_bank is")
	assert.CheckErrorText(t, new(receipt.Payout).CheckExecution("", time.Time{}), "names no executing_bank")
	payout.Replaces = "first"
	assert.CheckErrorText(t, payout.CheckExecution("BANKDEFF", time.Time{}), "custody bank accept")
}

func TestHeadOfficeBICEqualsItsFirstEightCharacters(t *testing.T) {
	for names, expected := range map[[2]string]bool{
		{"BANKDEFFXXX", "BANKDEFF"}: true, {"bankdeff", "BANKDEFFxxx"}: true,
		{"BANKDEFF500", "BANKDEFF"}: false, {"BANKDEFFXXX", "BANKDEFF500"}: false, {"My bank XXX", "My bank "}: false, {"", ""}: false,
	} {
		if actual := (&receipt.Payout{ExecutingBank: names[0]}).NamesBank(names[1]); actual != expected {
			t.Errorf("NamesBank is %t for %q, expected %t", actual, names, expected)
		}
	}
}

func TestDescribeDifferenceNamesMembers(t *testing.T) {
	for logged, expected := range map[string]string{
		payoutcases.Version2: "",
		strings.NewReplacer("12.50", "99.00", `"pay_by":"2028-02-29",`, "").Replace(payoutcases.Version2): `the logged amount is "99.00", expected "12.50"; pay_by is "", expected "2028-02-29"`,
		"opaque\n": `the logged message is "opaque\n", expected "{`,
	} {
		if actual := receipt.DescribeDifference([]byte(payoutcases.Version2), []byte(logged)); !strings.HasPrefix(actual, expected) || (actual == "") != (expected == "") {
			t.Errorf("difference is %q, expected %q", actual, expected)
		}
	}
}
