// Package payout validates payout files, turns each row into one canonical
// message, and gets the messages signed.
package payout

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/bojanz/currency"
	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/protocol"
)

// messageType names the format of a message, and its version.
const messageType = "custody/payout/v1"

// field is one of the six fields of a row.
type field int

const (
	fieldRequestID field = iota
	fieldKeyID
	fieldAmount
	fieldCurrency
	fieldBeneficiary
	fieldReference
	fieldCount
)

var fieldNames = [fieldCount]string{"request_id", "key_id", "amount", "currency", "beneficiary", "reference"}

// findField ignores letter case and word separators, as in "Request ID".
func findField(name string) (field, bool) {
	name = strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || r == '_' || r == '-' {
			return -1
		}
		return r
	}, name)
	for f := range fieldCount {
		if strings.EqualFold(name, strings.ReplaceAll(fieldNames[f], "_", "")) {
			return f, true
		}
	}
	return 0, false
}

// payout is a valid row in canonical form.
type payout struct {
	values     [fieldCount]string
	minorUnits int64
}

// parsePayout returns the row in canonical form, or an error for each invalid field.
func parsePayout(values [fieldCount]string, amounts *amountParser) (parsed payout, errs [fieldCount]error) {
	for f, value := range values {
		if parsed.values[f], errs[f] = normalizeText(value); errs[f] == nil && parsed.values[f] == "" && field(f) != fieldReference {
			errs[f] = errors.New("value is empty")
		}
	}
	if errs[fieldRequestID] == nil {
		errs[fieldRequestID] = protocol.ValidateRequestID(parsed.values[fieldRequestID])
	}
	if errs[fieldKeyID] == nil {
		errs[fieldKeyID] = protocol.ValidateName("key_id", parsed.values[fieldKeyID])
	}
	code := strings.ToUpper(parsed.values[fieldCurrency])
	if errs[fieldCurrency] == nil && !currency.IsValid(code) {
		errs[fieldCurrency] = fmt.Errorf("%.40q is not a current ISO 4217 code, such as EUR", parsed.values[fieldCurrency])
	}
	if errs[fieldAmount] == nil && errs[fieldCurrency] == nil {
		parsed.minorUnits, errs[fieldAmount] = amounts.parseAmount(parsed.values[fieldAmount], code)
		parsed.values[fieldAmount], parsed.values[fieldCurrency] = formatAmount(fmt.Sprint(parsed.minorUnits), code), code
	}
	return parsed, errs
}

// normalizeText removes the differences that a reader cannot see: surrounding
// white space, the form of line ends, and the Unicode composition of accents.
func normalizeText(text string) (string, error) {
	text = strings.ReplaceAll(strings.TrimSpace(text), "\r\n", "\n")
	for _, r := range text {
		if r == utf8.RuneError {
			return "", fmt.Errorf("%.80q is not valid UTF-8 or contains U+FFFD; save the file as UTF-8", text)
		}
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			return "", fmt.Errorf("%.80q contains the control character %U", text, r)
		}
	}
	return norm.NFC.String(text), nil
}

// jsonEscaper covers all characters that RFC 8785 escapes and normalizeText allows.
var jsonEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", `\n`, "\t", `\t`)

// sortedFields is the order of the members in a message.
var sortedFields = [fieldCount]field{fieldAmount, fieldBeneficiary, fieldCurrency, fieldKeyID, fieldReference, fieldRequestID}

// buildRequest encodes the payout as canonical JSON (RFC 8785).
func (p *payout) buildRequest() client.Request {
	message := append(make([]byte, 0, 256), '{')
	for _, f := range sortedFields {
		for _, text := range [...]string{`"`, fieldNames[f], `":"`, jsonEscaper.Replace(p.values[f]), `",`} {
			message = append(message, text...)
		}
	}
	message = append(message, `"type":"`+messageType+`"}`...)
	return client.Request{RequestID: p.values[fieldRequestID], KeyID: p.values[fieldKeyID], Message: message}
}
