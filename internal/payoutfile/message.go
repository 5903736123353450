// Package payoutfile validates payout files, turns each row into one canonical
// message, and gets the messages signed.
package payoutfile

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/bojanz/currency"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// field is one of the fields of a row.
type field int

const (
	fieldRequestID field = iota
	fieldKeyID
	fieldAmount
	fieldCurrency
	fieldBeneficiary
	fieldReference
	fieldAccount
	fieldExecutingBank
	fieldPayBy
	fieldCount

	// requiredFieldCount counts the leading fields, which every file must have.
	requiredFieldCount = int(fieldAccount)
)

var fieldNames = [fieldCount]string{"request_id", "key_id", "amount", "currency", "beneficiary", "reference", "account", "executing_bank", "pay_by"}

// fieldsByName is keyed by the result of foldName.
var fieldsByName = func() map[string]field {
	fields := map[string]field{"payingbank": fieldExecutingBank, "paybydate": fieldPayBy}
	for f, name := range fieldNames {
		fields[foldName(name)] = field(f)
	}
	for _, prefix := range []string{"", "beneficiary", "payee"} {
		for _, name := range []string{"account", "iban", "accountnumber", "accountno", "bankaccount", "bankaccountnumber"} {
			fields[prefix+name] = fieldAccount
		}
	}
	return fields
}()

// foldName removes letter case and word separators, as in "Request ID".
func foldName(name string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsLetter(r) && !unicode.IsDigit(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

func findField(name string) (field, bool) {
	f, found := fieldsByName[foldName(name)]
	return f, found
}

// parsePayout returns the row's payout, or an error for each invalid field.
func parsePayout(values [fieldCount]string, amounts *amountParser) (parsed receipt.Payout, errs [fieldCount]error) {
	for f := range fieldCount {
		values[f], errs[f] = parseField(f, values[f])
	}
	parsed = receipt.Payout{
		RequestID: values[fieldRequestID], KeyID: values[fieldKeyID], Beneficiary: values[fieldBeneficiary], Reference: values[fieldReference],
		Account: values[fieldAccount], ExecutingBank: values[fieldExecutingBank], PayBy: values[fieldPayBy],
	}
	if errs[fieldAmount] == nil && errs[fieldCurrency] == nil {
		parsed.Amount, errs[fieldAmount] = amounts.parseAmount(values[fieldAmount], receipt.Currency([]byte(values[fieldCurrency])))
	}
	return parsed, errs
}

// parseField returns the canonical form of any field but the amount.
func parseField(f field, text string) (string, error) {
	value, err := normalizeText(text)
	switch {
	case err != nil:
		return "", err
	case value == "" && f < fieldReference:
		return "", errors.New("value is empty")
	case value == "":
		return "", nil
	}
	if err := checkSpreadsheetDamage(f, value); err != nil {
		return "", err
	}
	switch f {
	case fieldRequestID:
		return value, protocol.ValidateRequestID(value)
	case fieldKeyID:
		return value, protocol.ValidateName("key_id", value)
	case fieldCurrency:
		if code := strings.ToUpper(value); currency.IsValid(code) {
			return code, nil
		}
		return "", fmt.Errorf("%.40q is not a current ISO 4217 code, such as EUR", value)
	case fieldAccount:
		compact := strings.TrimPrefix(strings.TrimPrefix(strings.ToUpper(strings.Join(strings.Fields(value), "")), "IBAN"), ":")
		if iban, isIBAN := receipt.NormalizeIBAN(compact); isIBAN {
			value = iban
		}
		return value, receipt.CheckAccount(value)
	case fieldPayBy:
		date, err := time.Parse("2006-1-2", strings.ReplaceAll(value, "/", "-"))
		if err != nil {
			return "", fmt.Errorf("%.40q is not a date of the form YYYY-MM-DD; another order of day and month is ambiguous", value)
		}
		return date.Format(time.DateOnly), nil
	default:
		return value, nil
	}
}
