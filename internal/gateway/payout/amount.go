package payout

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/bojanz/currency"
)

// DecimalSeparator says how a file writes the fraction of an amount.
type DecimalSeparator string

// The decimal separators. The zero value accepts either, where an amount has only
// one reading.
const (
	DecimalPoint DecimalSeparator = "point"
	DecimalComma DecimalSeparator = "comma"
)

// maxAmountDigits keeps an amount in minor units within an int64.
const maxAmountDigits = 18

var (
	pointSyntax = compileAmountSyntax(`\.`, `,`)
	commaSyntax = compileAmountSyntax(`,`, `\.`)
)

// compileAmountSyntax matches an integer, which may be grouped in threes by one
// kind of separator, and an optional fraction.
func compileAmountSyntax(decimalSeparator, groupSeparator string) *regexp.Regexp {
	integer := `[0-9]+`
	for _, separator := range []string{groupSeparator, `\pZ`, `['’]`} {
		integer += `|[1-9][0-9]{0,2}(?:` + separator + `[0-9]{3})+`
	}
	return regexp.MustCompile(`^(` + integer + `)(?:` + decimalSeparator + `([0-9]+))?$`)
}

// decimal holds digits, without leading and trailing zeros respectively.
type decimal struct{ integer, fraction string }

func readDecimal(syntax *regexp.Regexp, text string) (decimal, bool) {
	match := syntax.FindStringSubmatch(text)
	if match == nil {
		return decimal{}, false
	}
	digits := strings.Map(func(r rune) rune {
		if r < '0' || r > '9' {
			return -1
		}
		return r
	}, match[1])
	return decimal{strings.TrimLeft(digits, "0"), strings.TrimRight(match[2], "0")}, true
}

func (d decimal) String() string { return strings.TrimSuffix(d.integer+"."+d.fraction, ".") }

// amountParser reads the amounts of one file.
type amountParser struct {
	separator DecimalSeparator
	// isPointDefault is true for a file in the standard form. There 1.234, in a
	// currency with three decimals, is the canonical amount, unless the file also
	// has an amount that is valid only with a decimal comma.
	isPointDefault                    bool
	usedPointDefault, hasDecimalComma bool
}

// parseAmount returns text in minor units of the valid currency code.
func (p *amountParser) parseAmount(text, code string) (int64, error) {
	digits, _ := currency.GetDigits(code)
	amount, err := p.chooseReading(text, int(digits))
	if err != nil {
		return 0, err
	}
	if len(amount.fraction) > int(digits) {
		return 0, fmt.Errorf("%.40q has %d decimals, but %s has %d", text, len(amount.fraction), code, digits)
	}
	if len(amount.integer)+int(digits) > maxAmountDigits {
		return 0, fmt.Errorf("%.40q has more than %d digits in minor units", text, maxAmountDigits)
	}
	if amount == (decimal{}) {
		return 0, fmt.Errorf("%.40q is zero, expected a positive amount", text)
	}
	return strconv.ParseInt(amount.integer+amount.fraction+strings.Repeat("0", int(digits)-len(amount.fraction)), 10, 64)
}

// chooseReading reads text with a decimal point and with a decimal comma, and
// refuses it if both readings are valid and differ. The currency never decides
// between them, since an amount with too many decimals may be a mistake.
func (p *amountParser) chooseReading(text string, digits int) (decimal, error) {
	withPoint, isPointValid := readDecimal(pointSyntax, text)
	withComma, isCommaValid := readDecimal(commaSyntax, text)
	isPointValid = isPointValid && p.separator != DecimalComma
	isCommaValid = isCommaValid && p.separator != DecimalPoint
	amount := withPoint
	switch {
	case !isPointValid && !isCommaValid && p.separator != "":
		return amount, fmt.Errorf("%.40q is not a positive number with a decimal %s", text, p.separator)
	case !isPointValid && !isCommaValid:
		return amount, fmt.Errorf("%.40q is not a positive decimal number, such as 1234.50", text)
	case !isPointValid:
		amount, p.hasDecimalComma = withComma, true
	case !isCommaValid || withPoint == withComma:
		return amount, nil
	case p.isPointDefault && digits == 3 && strings.Contains(text, ".") && !p.hasDecimalComma:
		p.usedPointDefault = true
	default:
		return amount, fmt.Errorf("%q is ambiguous: it is %s with a decimal point and %s with a decimal comma; rewrite it, or set --decimal-separator", text, withPoint, withComma)
	}
	if p.usedPointDefault && p.hasDecimalComma {
		return amount, fmt.Errorf("%.40q has a decimal comma, which makes an earlier amount of the form 1.234 ambiguous; use one decimal separator in the file", text)
	}
	return amount, nil
}

// formatAmount writes a decimal count of minor units with a point and exactly
// the currency's number of decimals.
func formatAmount(minorUnits, code string) string {
	digits, _ := currency.GetDigits(code)
	if digits == 0 {
		return minorUnits
	}
	padded := strings.Repeat("0", max(0, int(digits)+1-len(minorUnits))) + minorUnits
	return padded[:len(padded)-int(digits)] + "." + padded[len(padded)-int(digits):]
}
