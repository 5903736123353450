package payoutfile

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/receipt"
)

// DecimalSeparator says how a file writes the fraction of an amount.
type DecimalSeparator string

// The decimal separators. The zero value accepts either, where an amount has only
// one reading.
const (
	DecimalPoint DecimalSeparator = "point"
	DecimalComma DecimalSeparator = "comma"
)

var (
	pointSyntax = compileAmountSyntax(`\.`, `,`)
	commaSyntax = compileAmountSyntax(`,`, `\.`)
	// affixSyntax matches a prefix, a point or comma that touches the number, the
	// number, and a suffix.
	affixSyntax = regexp.MustCompile(`^(?:([\pL\p{Sc}]+)(?:\pZ*([.,])|\.?\pZ*))?(\+?[.,]?\d(?:.*\d)?)\pZ*(?:([\pL\p{Sc}]+)\.?)?$`)
)

// compileAmountSyntax matches an integer and a fraction, each optional. One kind of
// separator may group the integer in threes, or as in India (1,20,00,000).
func compileAmountSyntax(decimalSeparator, groupSeparator string) *regexp.Regexp {
	integer := `[0-9]*|[1-9][0-9]?(?:` + groupSeparator + `[0-9]{2})+` + groupSeparator + `[0-9]{3}`
	for _, separator := range []string{groupSeparator, `\pZ`, `['’]`} {
		integer += `|[1-9][0-9]{0,2}(?:` + separator + `[0-9]{3})+`
	}
	return regexp.MustCompile(`^(` + integer + `)(?:` + decimalSeparator + `([0-9]+))?$`)
}

// decimal holds digits, without leading and trailing zeros respectively.
type decimal struct{ integer, fraction string }

func readDecimal(syntax *regexp.Regexp, text string) (decimal, bool) {
	match := syntax.FindStringSubmatch(text)
	if match == nil || text == "" {
		return decimal{}, false
	}
	integer := strings.Join(strings.FieldsFunc(match[1], func(r rune) bool { return r < '0' || r > '9' }), "")
	return decimal{strings.TrimLeft(integer, "0"), strings.TrimRight(match[2], "0")}, true
}

func (d decimal) String() string {
	return strings.TrimSuffix(cmp.Or(d.integer, "0")+"."+d.fraction, ".")
}

// amountParser reads one amount.
type amountParser struct {
	separator DecimalSeparator
	// isPointDefault is true for a file in the standard form. There 1.234, in a currency with three decimals,
	// is the canonical amount, unless the file also has an amount that is valid only with a decimal comma.
	isPointDefault, usedPointDefault, hasDecimalComma bool
}

func (p *amountParser) parseAmount(text string, code receipt.Currency) (receipt.Amount, error) {
	// A plain amount has a second reading only if it has exactly three decimals.
	if _, fraction, _ := strings.Cut(text, "."); len(fraction) != 3 && p.separator != DecimalComma {
		if amount, err := receipt.ParseAmount(text, code); err == nil && amount.MinorUnits > 0 {
			return amount, nil
		}
	}
	number, err := trimCurrency(strings.TrimPrefix(text, "+"), code.String())
	if err != nil {
		return receipt.Amount{}, err
	}
	amount, err := p.chooseReading(strings.TrimPrefix(number, "+"), code)
	switch {
	case err != nil:
		return receipt.Amount{}, err
	case len(amount.fraction) > code.GetDecimals():
		return receipt.Amount{}, fmt.Errorf("%.40q has %d decimals, but %s has %d", text, len(amount.fraction), code, code.GetDecimals())
	case amount == decimal{}:
		return receipt.Amount{}, fmt.Errorf("%.40q is zero, expected a positive amount", text)
	}
	return receipt.ParseAmount(amount.String(), code)
}

// trimCurrency removes code, or one of its symbols, from either end of text. Each
// may have an abbreviation's point, as in "Rs. 500" and "500 kr.".
func trimCurrency(text, code string) (string, error) {
	match := affixSyntax.FindStringSubmatch(text)
	if match == nil {
		return text, nil
	}
	prefix, separator, number, suffix := match[1], match[2], match[3], match[4]
	for _, mark := range []string{prefix, suffix} {
		if !lint.IsCurrencyMark(mark, code) {
			return "", fmt.Errorf("%.40q contains %.16q, which is not the code or the symbol of the row's currency, %s", text, mark, code)
		}
	}
	if prefix != "" && strings.ContainsAny(number[:1], ".,") {
		return text, nil // It has two separators, and is no number.
	}
	if separator != "" && strings.Trim(number, digits) == "" {
		return "", fmt.Errorf("%.40q is ambiguous: %q may belong to the symbol or start a fraction; write %.20s or 0.%.20[3]s", text, separator, number)
	}
	return number, nil
}

// isCanonical reports whether a point in text starts the fraction by default. IQD has three
// decimals in ISO 4217, but is normally written without any.
func (p *amountParser) isCanonical(text string, code receipt.Currency) bool {
	return p.isPointDefault && code.GetDecimals() == 3 && code.String() != "IQD" && strings.Contains(text, ".")
}

// chooseReading reads text with a decimal point and with a decimal comma, and
// refuses it if both readings are valid and differ. The currency never decides
// between them, since an amount with too many decimals may be a mistake.
func (p *amountParser) chooseReading(text string, code receipt.Currency) (decimal, error) {
	withPoint, isPointValid := readDecimal(pointSyntax, text)
	withComma, isCommaValid := readDecimal(commaSyntax, text)
	isPointValid = isPointValid && p.separator != DecimalComma
	isCommaValid = isCommaValid && p.separator != DecimalPoint
	switch {
	case !isPointValid && !isCommaValid:
		return decimal{}, fmt.Errorf("%.40q is not a positive number with a decimal %s", text, cmp.Or(p.separator, "point or comma, such as 1234.50"))
	case !isPointValid:
		p.hasDecimalComma = true
		return withComma, nil
	case !isCommaValid || withPoint == withComma:
	case p.isCanonical(text, code):
		p.usedPointDefault = true
	default:
		return decimal{}, fmt.Errorf("%q is ambiguous: it is %s with a decimal point and %s with a decimal comma; rewrite it, or set --decimal-separator", text, withPoint, withComma)
	}
	return withPoint, nil
}
