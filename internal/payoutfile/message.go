// Package payoutfile validates payout files, turns each row into one canonical
// message, and gets the messages signed.
package payoutfile

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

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
	fieldReplaces
	fieldCount

	// requiredFieldCount counts the leading fields, which every file must have.
	requiredFieldCount = int(fieldAccount)
)

var fieldNames = [fieldCount]string{"request_id", "key_id", "amount", "currency", "beneficiary", "reference", "account", "executing_bank", "pay_by", "replaces"}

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
func parsePayout(next *row, amounts *amountParser, options *ReadOptions) (parsed receipt.Payout, errs [fieldCount]error) {
	var values [fieldCount]string
	for f := range fieldCount {
		values[f], errs[f] = parseField(f, next.values[f])
		if text := next.values[f]; errs[f] != nil && (f == fieldReplaces || !options.isSigning) && canBeLogged(f, text) {
			values[f], errs[f] = text, applyAcceptedValues(errs[f], text, options.AcceptedValues)
		}
	}
	if account := values[fieldAccount]; next.requiresIBAN && errs[fieldAccount] == nil && account != "" && !isIBAN(account) {
		errs[fieldAccount] = fmt.Errorf("%.64q is not an IBAN; name the column account if it holds other account numbers", account)
	}
	if errs[fieldReplaces] == nil && values[fieldReplaces] != "" && values[fieldReplaces] == values[fieldRequestID] {
		errs[fieldReplaces] = errors.New("value equals request_id, but a replacement needs a new request ID")
	}
	parsed = receipt.Payout{
		RequestID: values[fieldRequestID], KeyID: values[fieldKeyID], Beneficiary: values[fieldBeneficiary], Reference: values[fieldReference],
		Account: values[fieldAccount], ExecutingBank: values[fieldExecutingBank], PayBy: values[fieldPayBy], Replaces: values[fieldReplaces],
	}
	if errs[fieldAmount] == nil && errs[fieldCurrency] == nil && !isCurrencyMark(next.amountUnit, values[fieldCurrency]) {
		errs[fieldAmount] = fmt.Errorf("the column's name has the unit %q, which is not the symbol of the row's currency, %s", next.amountUnit, values[fieldCurrency])
	}
	if errs[fieldAmount] == nil && errs[fieldCurrency] == nil {
		errs[fieldAmount] = next.checkTitleCurrency(values[fieldCurrency])
	}
	if errs[fieldAmount] == nil && errs[fieldCurrency] == nil {
		parsed.Amount, errs[fieldAmount] = amounts.parseAmount(values[fieldAmount], receipt.Currency([]byte(values[fieldCurrency])))
	}
	return parsed, errs
}

// canBeLogged reports whether the service signs a backend's payout in which f has the value text,
// which parseField refuses.
func canBeLogged(f field, text string) bool {
	if strings.TrimFunc(text, isPadding) == "" || !utf8.ValidString(text) {
		return false
	}
	switch f {
	case fieldRequestID, fieldReplaces:
		return protocol.ValidateRequestID(text) == nil
	case fieldCurrency:
		_, err := receipt.ParseCurrency(text)
		return err == nil && !isMinorUnitCode(text)
	case fieldAccount:
		return receipt.CheckAccount(text) == nil
	default:
		return f == fieldBeneficiary || f == fieldReference || f == fieldExecutingBank
	}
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
	if err := cmp.Or(checkSpreadsheetDamage(f, value), checkNullMarker(f, value)); err != nil {
		return "", err
	}
	switch f {
	case fieldRequestID, fieldReplaces:
		return value, protocol.ValidateRequestID(value)
	case fieldKeyID:
		return value, protocol.ValidateName("key_id", value)
	case fieldCurrency:
		if isMinorUnitCode(value) {
			return "", fmt.Errorf("%q means a minor unit, as GBp means pence; state the amount in whole units, with the code in upper case", value)
		}
		if code := strings.ToUpper(value); currency.IsValid(code) {
			return code, nil
		}
		return "", fmt.Errorf("%.40q is not a current ISO 4217 code, such as EUR", value)
	case fieldAccount:
		return parseAccount(value)
	case fieldPayBy:
		return parseDate(value)
	default:
		return value, nil
	}
}
