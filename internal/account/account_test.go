package account

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const germanIBAN = "DE89370400440532013000"

var euro, dollar, pound = receipt.Currency([]byte("EUR")), receipt.Currency([]byte("USD")), receipt.Currency([]byte("GBP"))

func TestDamagedAccountIsRefusedWithItsCause(t *testing.T) {
	for expected, accounts := range map[string][]string{
		"is masked": {"****6789", "021000021 XXX789", "x6789", "*6789", "●●●●6789", "Chase (...6789)", "12345678****", "1234XXXX5678 01", "12xx34", "XXXXXXXXXXX 12345678",
			"ending in 6789", "#I/T", "j***@example.com", "1234?678", "021000021 ████6789", "021000021 ----6789", "021000021 ＸＸＸＸ6789", "021000021 x-6789", "xxxxxxxxxxxx6789", "acct_XXXXXXXXXXXXgH5a"},
		"rounded, reformatted or replaced": {"1.23457E+11", "021000021 1.23457E+11", "021000021/123456789.0", "123,456,789", "021000021 #REF!", "021000021 '0012"},
		"lacks a part": {"None", "NOTPROVIDED", "not provided", "N/A", "-", "021000021 NULL", "None/12345678", "021000021 nan", "021000021 -", "021000021 NA", "(blank)", "021000021None",
			"021000021 000000000", "None@example.com", "ann@", "021000021 0", "0 12345678", "000000000 12345678", "/12345678", "[object Object]", "TBD 12345678"},
		"no account number":        {"", "see invoice", "00000000", "00000000-0000-0000-0000-000000000000"},
		"starts like an IBAN":      {"DE8937040044", "NL91 ABNA", "DE8"},
		"but an IBAN of DE has 22": {"DE8937040044532013000", "DE89 3704 0044", germanIBAN + " (main)"},
		"lacks a check digit":      {"NL9ABNA0417164300", "GB9 NWBK 6016 1331 9268 19", "DEB9370400440532013000"},
		"wrong check digits":       {"DE88_3704/0044–0532–0130–00"},
		"damaged IBAN":             {"DE8O370400440532013000", "DE89 **** **** **** **30 00", "DЕ89370400440532013000"},
		"text before an IBAN":      {"Konto: " + germanIBAN},
	} {
		for _, account := range accounts {
			t.Run(account, func(t *testing.T) { assert.CheckErrorText(t, Check(account, euro), expected) })
		}
	}
}

func TestWholeAccountIsAccepted(t *testing.T) {
	for _, account := range []string{
		germanIBAN, "DE89/3704/0044/0532/0130/00", "42", "021000021 123456789", "55001201 011000015", "20-00-00 12345678", "DEUTDEFFXXX 532013000", "1234-X 56789-X", "1234.56.78901",
		"12-3456-7890123-00", "12-3456-7890123 00", "12345678/0800", "Citibank NA 12345678", "Citibank N.A. 021000089 12345678", "example-bank 0550012071", "MC00123456", "NOK 1234.56.78903",
		"acct_1Xx9aB2cD3eF4gH5", "0x52908400098527886E0F7030069857D2E4169EE7", "+254 712 345678", "max@example.com", "nat@example.com", "de1234567890@a.de", "@ann-lee",
	} {
		for _, currency := range []receipt.Currency{euro, dollar, pound} {
			if err := Check(account, currency); err != nil {
				t.Errorf("%q in %s: error is %v, expected none", account, currency, err)
			}
		}
	}
}

func TestRandomIdentifierIsAccepted(t *testing.T) {
	const alphabet = digits + "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	source := rand.NewChaCha8([32]byte{})
	for range 10_000 {
		var id [16]byte
		_, _ = source.Read(id[:])
		uuid := fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
		hex := fmt.Sprintf("%X", id)
		for i := range id {
			id[i] = alphabet[int(id[i])%len(alphabet)]
		}
		for _, account := range []string{uuid, hex, "acct_1" + string(id[:])} {
			if normalized, err := Normalize(account); receipt.CanonicalizeRequestID(normalized) != receipt.CanonicalizeRequestID(account) || err != nil || Check(account, euro) != nil {
				t.Fatalf("%q is normalized to %q with the errors %v and %v, expected the same identifier and no error", account, normalized, err, Check(account, euro))
			}
		}
	}
}

func TestBankCodeThatLostADigitIsRefused(t *testing.T) {
	assert.CheckErrorText(t, Check("11000015 55001201", dollar), "has 8 digits, expected 9")
	assert.CheckErrorText(t, Check("11000015/021000021", dollar), "has 8 digits, expected 9")
	assert.CheckErrorText(t, Check("40127 55001201", pound), "has 5 digits, expected 6")
	assert.RequireNoError(t, Check("37040044 532013000", euro))
}

func TestBankCodeHasTheFormOfItsSystem(t *testing.T) {
	for _, test := range []struct {
		system         ClearingSystem
		code, expected string
	}{
		{RoutingNumber, "011000015", ""}, {SortCode, "40-12-76", ""}, {BIC, "BANKDEFFXXX", ""}, {"", "058", ""},
		{RoutingNumber, "11000015", "has 8 digits, expected 9"}, {RoutingNumber, "0110000150", "has 10 digits"}, {RoutingNumber, "011000016", "wrong check digit"},
		{Bankleitzahl, "3704004A", "other characters"}, {BIC, "BANKDE", "is no BIC"}, {"", "None", "missing value"}, {"", "***015", "masked"},
	} {
		if err := CheckBankCode(test.system, test.code); test.expected == "" {
			assert.RequireNoError(t, err)
		} else {
			assert.CheckErrorText(t, err, test.expected)
		}
	}
}

func TestOnlyASeparatePartIsTheBankCode(t *testing.T) {
	for pair, expected := range map[[2]string]bool{
		{"20-00-00 1234", "200000"}: true, {"19-2000145399/0800", "0800"}: true,
		{"0581234567", "058"}: false, {"20000012345678", "20-00-00"}: false, {"058", "058"}: false, {"1058 1234", "058"}: false,
	} {
		if HasBankCode(pair[0], pair[1]) != expected {
			t.Errorf("HasBankCode(%q, %q) is %t, expected %t", pair[0], pair[1], !expected, expected)
		}
	}
}

func TestDamagedBICIsNoBankName(t *testing.T) {
	for _, name := range []string{"BANKDEFF.", "bankdeff,", "BANK DE FF", "BANKDEFF-500", "BANKDEFFXX", "BANKDEFF5"} {
		assert.CheckErrorText(t, CheckBankName(name), "is a BIC with")
	}
	for _, name := range []string{"", "BANKDEFF", "bankdeffxxx", "Citi Bank", "UNICREDIT", "Bank A", "bank-1"} {
		assert.RequireNoError(t, CheckBankName(name))
	}
}

// A normalized account is canonical, and replicas accept it.
func FuzzCheckAccount(f *testing.F) {
	for _, text := range []string{germanIBAN, "IBAN gb82 west-1234 5698 7654 32", "20-00-00 1234", "ann@example.com"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _, _, _ = Check(text, dollar), CheckBankCode(RoutingNumber, text), CheckBankName(text), HasBankCode(text, "20")
		normalized, err := Normalize(text)
		if err != nil || uuidSyntax.MatchString(text) {
			return
		}
		if again, err := Normalize(normalized); err != nil || again != normalized || receipt.CheckAccount(normalized) != nil {
			t.Fatalf("%q is normalized to %q, and then to %q with the error %v", text, normalized, again, err)
		}
	})
}
