package lint

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
	"github.com/purlane/custody/test/suite"
)

// listObjectedFields applies settings, which are pairs such as "bic=BANKDEFF", to a valid SEPA payout.
func listObjectedFields(settings ...string) string {
	payout := assert.RequireValue(receipt.ParseRecord([]byte(payoutcases.Record)))
	for _, setting := range settings {
		if name, value, _ := strings.Cut(setting, "="); name == "currency" {
			payout.Amount.Currency = receipt.Currency([]byte(value))
		} else {
			*payout.FindField([]byte(name)) = value
		}
	}
	var fields []string
	for _, objection := range ListObjections(&payout) {
		fields = append(fields, objection.Field)
	}
	return strings.Join(fields, " ")
}

func checkValues(t *testing.T, field string, objected, permitted []string, settings ...string) {
	t.Helper()
	for expected, values := range map[string][]string{field: objected, "": permitted} {
		for _, value := range values {
			if fields := listObjectedFields(append([]string{field + "=" + value}, settings...)...); fields != expected {
				t.Errorf("%s is %q beside %q: the objections concern %q, expected %q", field, value, settings, fields, expected)
			}
		}
	}
}

func TestMissingValueIsNoIDBankOrPayee(t *testing.T) {
	checkValues(t, "request_id",
		[]string{"False", "false", "None", "payout-None", "INV/False/1", "po_undefined", "po-<nil>", "po-[object Object]", "payout-[object Promise]", "po-[object Uint8Array]", "po-NaN", "payout-NaN", "rent-2027-NaT", "payoutundefined", "INVOICEnull", "2027-", "m42-payout-", "PayOut-", "eBay-", "eBayPayOut-", "eBayPayOut-42-", "myPayRunID_", "SEPAPayOut2027-", "payOutToVendor-", "eBayPayment-", "iOSPayOut-", "eBayPayOut-NaN", "payout-", "po:", "po-" + nilUUID, "000"},
		[]string{"payout-1", "falsetto-7", "nan-bakery-1", "1.5", "total", "PPBqWA9-", "kXq_Zr-bTwYhLpAaRnQvE-", "0f8fad5b-d9cb-469f-a165-70867728950e"})
	for _, field := range []string{"beneficiary", "executing_bank", "debtor_name", "beneficiary_ultimate_name", "debtor_ultimate_name"} {
		checkValues(t, field,
			[]string{"False", "undefined", "Null", "None None", "False undefined", "NOTPROVIDED", "NOTAVAIL", "Not provided", "N/A", "[object Object]"},
			[]string{"Christopher Null", "Nan", "Citibank N.A.", "False Creek Ltd", "BANKDEFF", "山田"})
	}
}

func TestTextThatWasDecodedTwiceIsNotSigned(t *testing.T) {
	for _, field := range []string{"beneficiary", "reference"} {
		checkValues(t, field, []string{"BÃ¤ckerei MÃ¼ller", "Oâ€™Neill", "Ð˜Ð²Ð°Ð½"}, []string{"Bäckerei Müller", "NESTLÉ®", "CAFÉ’S", "SÃO PAULO", "VÝŠKA", "Иван"})
	}
}

func TestAccountNumberContainsNoBankCode(t *testing.T) {
	objected, permitted := []string{"20-00-00 40118822", "200000 40118822", "40-12-76 40118822"}, []string{"40118822", "4011 8822", "GB29NWBK60161331926819"}
	checkValues(t, "account", append([]string{"20000040118822", "40118822/200000"}, objected...), permitted, "scheme=general", "bank_code=200000", "clearing_system=GBDSC")
	checkValues(t, "account", objected, permitted, "scheme=general", "currency=GBP", "bic=BANKGB2L")
	checkValues(t, "account", objected, permitted, "scheme=general", "currency=USD", "bic=BANKGB2L")
	checkValues(t, "debtor_account", []string{"200000/40118822"}, []string{"40118822"}, "scheme=general", "debtor_bank_code=200000", "debtor_clearing_system=GBDSC")
	checkValues(t, "account", nil, objected, "scheme=", "currency=GBP")
}

func TestSEPAPayoutOutsideTheEEANeedsTheDebtorsAddress(t *testing.T) {
	const swissIBAN = "CH9300762011623852957"
	for _, field := range []string{"account", "debtor_account"} {
		if fields := listObjectedFields(field + "=" + swissIBAN); fields != "debtor_account" {
			t.Errorf("the objections to a Swiss %s concern %q, expected debtor_account", field, fields)
		}
		checkValues(t, field, nil, []string{swissIBAN}, "debtor_town=Berlin", "debtor_country=DE")
		checkValues(t, field, nil, []string{"NO9386011117947"})
	}
}

func TestIdentifierIsNotTakenForAnIBAN(t *testing.T) {
	const uuid = "aa287feec5f64c8bbc5f89db592d36e7"
	checkValues(t, "account", []string{strings.ToUpper("xe7338o073kYgtWwzN0f2wz0r8Px5zppzs")}, []string{uuid, strings.ToUpper(uuid)}, "scheme=general")
	payout := assert.RequireValue(receipt.ParseRecord([]byte(payoutcases.Record)))
	payout.Scheme, payout.Account, payout.BIC = scheme.General, uuid, "BANKDEFF"
	if err := scheme.Check(&payout); err != nil {
		t.Errorf("a UUID with an IBAN's check digits is refused: %v", err)
	}
}

func TestRandomIDsAreRarelyTakenForMissingValues(t *testing.T) {
	const idCount = 200_000
	random, objectedCount := rand.NewChaCha8([32]byte{}), 0
	var id [16]byte
	for range idCount {
		_, _ = random.Read(id[:]) // It never fails.
		// The last character of 15 bytes can be any of the alphabet.
		if CheckMissingID(base64.RawURLEncoding.EncodeToString(id[:15])) != nil || CheckMissingID(hex.EncodeToString(id[:])) != nil {
			objectedCount++
		}
	}
	if objectedCount > 5 {
		t.Errorf("%d of %d random IDs have an objection, expected at most 5", objectedCount, idCount)
	}
}

func TestPrefixAfterAColonIsNoID(t *testing.T) {
	checkValues(t, "request_id", []string{"po:", "po:payout-", "acme:PayoutEUR-", "urn:acme:payoutUSD/", "payouts:GmbH-Lohn-",
		"cus_Nf3kD9xQ2a:payout-", "b2b:PayoutEUR-", "acme:MonthlyVendorPayoutEUR-"}, nil)
}

func TestPrefixWithIrregularLetterCaseIsNoID(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "irregular-prefix-signed"}, func() error {
		for _, id := range []string{"AirBnbPayOut-", "MonthlyVendorPayoutEUR-", "payout-Jan2027-", "payoutV2-"} {
			if CheckMissingID(id) == nil {
				return fmt.Errorf("the ID %q has no objection", id)
			}
		}
		return nil
	})
}

func TestRandomIDThatEndsInASeparatorHasNoObjection(t *testing.T) {
	const alphabet, idCount, idLength = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_", 50_000, 21
	random := rand.New(rand.NewChaCha8([32]byte{}))
	suite.ExpectFailure(t, suite.KnownBug{Name: "gateway-random-ids-refused"}, func() error {
		id := []byte(strings.Repeat("-", idLength))
		for range idCount {
			for i := range idLength - 1 {
				id[i] = alphabet[random.IntN(len(alphabet))]
			}
			if err := CheckMissingID(string(id)); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestPrefixWithoutItsNumberIsNoID(t *testing.T) {
	checkValues(t, "request_id", []string{"withdrawal_", "acme-disbursal-", "2027-01-08-", "INV/2027/", "ACME-EUR-",
		"0f8fad5b-d9cb-469f-a165-70867728950e-", "acme:settlement-NaN", "Xk3vQ9aZb1LmN0pq:nan", "Xk3vQ9aZb1LmN0pq:"}, nil)
}

func TestMarkerBesideARareWordIsNoID(t *testing.T) {
	for _, id := range []string{
		"//INV0001234", "--PO4500012345", "//AP-100234", "//01JH8Z3K7Q9V2M4X6B8N0C5R1T", "SUBTOTAL", "Gesamtsumme", "Zwischensumme",
		"booking-nan", "workshop-nil", "auszahlungNone", "stripe-po-nan", "auszahlung-", "SAP-F110-", "stripe-po-",
		"payout-2027-01-booking-", "payout-2027-01-M100234-", "payroll-2027-01-EMP0042-", "payout/2027/01/V10023/",
	} {
		if CheckRequestID(id) == nil {
			t.Errorf("the ID %q has no objection", id)
		}
	}
	for _, cell := range []string{"//Schwarzkopf GmbH", "//Microsoft Ltd", "//Zhang Wei"} {
		if CheckFirstCell(cell) == nil {
			t.Errorf("the first cell %q has no objection", cell)
		}
	}
}

func FuzzCheckRequestID(f *testing.F) {
	for _, id := range []string{"payout-", "--Xk3vQ9aZb1LmN0pq_7R", "é-nan:", ":total:", "a.NaN=|nil", strings.Repeat("a-", 128)} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		if id != "" && CheckMissingID(id) != nil && CheckRequestID(id) == nil {
			t.Errorf("the ID %q has an objection from the gateway, but none in a file", id)
		}
		_ = CheckFirstCell(id)
	})
}

func BenchmarkCheckMissingID(b *testing.B) {
	for name, id := range map[string]string{"UUID": "0f8fad5b-d9cb-469f-a165-70867728950e", "last separator": "kXq_Zr-bTwYhLpAaRnQv-", "longest": strings.Repeat("r", 127) + "-"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = CheckMissingID(id)
			}
		})
	}
}
