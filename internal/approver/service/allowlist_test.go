package service

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	listedIBAN = "DE89370400440532013000"
	bankIBAN   = "GB29NWBK60161331926819"

	sampleAllowlist = `key_id,account,bank_code,clearing_system,bic,currency,note
key-0,de89 3704 0044 0532 0130 00,,,,,"Ada, Berlin"
merchant-*,31926819,60-16-13,gbdsc,,,
key-{5..9},` + bankIBAN + `,,,nwbkgb2l,,
key-0,60-16-13 31926819,,,,gbp,a payout without a scheme
`
)

func TestAllowlistComparesKeyAccountAndBank(t *testing.T) {
	saved := map[string]string{
		"clean":       sampleAllowlist,
		"spreadsheet": "\ufeff\r\n" + strings.NewReplacer(",", ";", "\n", "\r\n;;;;;\r\n", "key_id", "Key_ID ").Replace(sampleAllowlist),
		"UTF-16":      assert.RequireValue(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(sampleAllowlist, ",", "\t"))),
	}
	for form, content := range saved {
		list := assert.RequireValue(parseAllowlist(strings.NewReader(content)))
		for _, c := range []struct {
			keyID, scheme string
			payee         destination
			isListed      bool
		}{
			{"key-0", "", destination{account: listedIBAN}, true},
			{"key-1", "", destination{account: listedIBAN}, false},
			{"key-0", "sepa", destination{account: listedIBAN, bic: "COBADEFF"}, true},
			{"key-0", "general", destination{account: listedIBAN, bic: "OTHRUS33"}, false},
			{"key-0", "general", destination{listedIBAN, "021000021", "USABA", ""}, false},
			{"key-7", "general", destination{account: bankIBAN, bic: "NWBKGB2L"}, true},
			{"key-7", "general", destination{account: bankIBAN}, true},
			{"key-10", "general", destination{account: bankIBAN}, false},
			{"merchant-1", "general", destination{"31926819", "601613", "GBDSC", ""}, true},
			{"merchant-1", "general", destination{"31926819", "601614", "GBDSC", ""}, false},
			{"merchant-1", "general", destination{"31926819", "601613", "AUBSB", ""}, false},
			{"merchant-1", "general", destination{"31926819", "601613", "GBDSC", "OTHRUS33"}, false},
			{"merchant-1", "general", destination{"3192681", "9601613", "GBDSC", ""}, false},
			{"merchant-1", "", destination{account: "31926819"}, false},
			{"key-0", "", destination{account: "60-16-13 31926819"}, true},
			{"key-0", "", destination{}, false},
		} {
			payout := receipt.Payout{KeyID: c.keyID, Account: c.payee.account, Details: receipt.Details{Scheme: c.scheme, BankCode: c.payee.bankCode, ClearingSystem: c.payee.clearingSystem, BIC: c.payee.bic}}
			payout.Amount.Currency = receipt.Currency{'G', 'B', 'P'}
			if list.containsPayee(&payout) != c.isListed {
				t.Errorf("%s: %+v has the opposite result", form, c)
			}
		}
	}
}

func TestNationalAccountIsListedOnlyInItsCurrency(t *testing.T) {
	const number = "200000 40118822"
	_, err := parseAllowlist(strings.NewReader("key_id,account\nkey-0," + number))
	assert.CheckErrorText(t, err, "give the row a currency")
	_, err = parseAllowlist(strings.NewReader("key_id,account,currency\nkey-0," + number + ",pounds"))
	assert.CheckErrorText(t, err, "ISO 4217")
	list := assert.RequireValue(parseAllowlist(strings.NewReader("key_id,account,currency\nkey-*," + number + ",GBP\nkey-0," + listedIBAN + ",GBP\nkey-0,ada@example.com,")))
	for _, listedAccount := range []string{number, listedIBAN, "ada@example.com"} {
		for _, code := range []string{"GBP", "AUD"} {
			payout := receipt.Payout{KeyID: "key-0", Account: listedAccount, Amount: receipt.Amount{Currency: receipt.Currency([]byte(code))}}
			if expected := code == "GBP" || strings.Contains(listedAccount, "@"); list.containsPayee(&payout) != expected {
				t.Errorf("%s in %s is listed: %t, expected %t", listedAccount, code, !expected, expected)
			}
		}
	}
}

func TestAllowlistNamesEachDefect(t *testing.T) {
	const header = "key_id,account,bank_code,clearing_system\n"
	patterns := "key_id,account\n"
	for number := range maxKeyPatterns + 1 {
		patterns += fmt.Sprintf("p%d*,%s\n", number, listedIBAN)
	}
	for content, expected := range map[string]string{
		"":                                        "the file is empty",
		"key-0," + listedIBAN:                     `line 1: the header has the column "key-0"`,
		"key_id,account,status":                   `column "status"`,
		"key_id,account,account":                  "at most once",
		"key_id,note":                             "lacks key_id or account",
		header + "key-0,31926819":                 "line 2: the row has 2 cells",
		header + "key 0,31926819,,":               "key_id",
		header + ",31926819,,":                    "key_id",
		header + "key-0,,601613,GBDSC":            "account: the value is empty",
		header + "key-0,DE88370400440532013000,,": "account",
		header + "key-0,3.19268E+11,,":            "account",
		header + "key-0,31926819,601613,":         "must be set together",
		header + "key-0,31926819,60161,GBDSC":     "bank_code",
		patterns:                                  "distinct ranges and prefixes",
	} {
		_, err := parseAllowlist(strings.NewReader(content))
		assert.CheckErrorText(t, err, expected)
	}
}

func FuzzParseAllowlist(f *testing.F) {
	f.Add(sampleAllowlist)
	f.Fuzz(func(t *testing.T, content string) {
		list, err := parseAllowlist(strings.NewReader(content))
		if err == nil && list.containsPayee(&receipt.Payout{KeyID: "key-0"}) {
			t.Error("a payout without an account is listed")
		}
	})
}

func BenchmarkParseAllowlist(b *testing.B) {
	var content strings.Builder
	content.WriteString("key_id,account\n")
	for number := range uint64(1_000_000) {
		fmt.Fprintf(&content, "merchant-%d,DE%02d%018d\n", number, 98-((number+1e17)%97*1e6+131400)%97, number+1e17)
	}
	for b.Loop() {
		assert.RequireValue(parseAllowlist(strings.NewReader(content.String())))
	}
}
