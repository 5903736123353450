package payoutfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/bojanz/currency"
	textcurrency "golang.org/x/text/currency"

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
	affixSyntax = compileLazily(`^(?:([\pL\p{Sc}]+)(?:\pZ*([.,])|\.?\pZ*))?(\+?[.,]?\d(?:.*\d)?)\pZ*(?:([\pL\p{Sc}]+)\.?)?$`)
	// paddedGroupSyntax matches a number of a fixed width whose separator may group thousands.
	paddedGroupSyntax = compileLazily(`^0+\d{1,3}[.,]\d{3}$`)
	amountUnitSyntax  = compileLazily(`[\p{Sc}%‰]+`)
)

// compileAmountSyntax matches an integer and a fraction, each optional. One kind of
// separator may group the integer in threes, or as in India (1,20,00,000).
func compileAmountSyntax(decimalSeparator, groupSeparator string) lazySyntax {
	integer := `[0-9]*|[1-9][0-9]?(?:` + groupSeparator + `[0-9]{2})+` + groupSeparator + `[0-9]{3}`
	for _, separator := range []string{groupSeparator, `\pZ`, `['’]`} {
		integer += `|[1-9][0-9]{0,2}(?:` + separator + `[0-9]{3})+`
	}
	return compileLazily(`^(` + integer + `)(?:` + decimalSeparator + `([0-9]+))?$`)
}

// decimal holds digits, without leading and trailing zeros respectively.
type decimal struct{ integer, fraction string }

func readDecimal(syntax lazySyntax, text string) (decimal, bool) {
	match := syntax().FindStringSubmatch(text)
	if match == nil || text == "" {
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

func (d decimal) String() string {
	return strings.TrimSuffix(cmp.Or(d.integer, "0")+"."+d.fraction, ".")
}

// amountParser reads the amounts of one file.
type amountParser struct {
	separator DecimalSeparator
	isSigning bool
	// isPointDefault is true for a file in the standard form. There 1.234, in a
	// currency with three decimals, is the canonical amount, unless the file also
	// has an amount that is valid only with a decimal comma.
	isPointDefault                    bool
	usedPointDefault, hasDecimalComma bool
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
	// IQD has three decimals in ISO 4217, but is normally written without any.
	amount, err := p.chooseReading(strings.TrimPrefix(number, "+"), code.GetDecimals() == 3 && code.String() != "IQD")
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

// isAmount reports whether text is an amount in the currency codeText, with either decimal separator.
func isAmount(text, codeText string) bool {
	code, err := receipt.ParseCurrency(strings.ToUpper(strings.TrimFunc(codeText, isPadding)))
	return err == nil && slices.ContainsFunc([]DecimalSeparator{DecimalPoint, DecimalComma}, func(separator DecimalSeparator) bool {
		_, err := (&amountParser{separator: separator}).parseAmount(strings.TrimFunc(text, isPadding), code)
		return err == nil
	})
}

// isMinorUnitCode is true for the codes of market data, such as GBp and ZAc.
func isMinorUnitCode(code string) bool {
	return len(code) == 3 && unicode.IsUpper(rune(code[0])) && unicode.IsUpper(rune(code[1])) && unicode.IsLower(rune(code[2]))
}

// isCurrencyMark reports whether mark is empty, or is code or one of its symbols.
func isCurrencyMark(mark, code string) bool {
	if mark == "" || strings.EqualFold(mark, code) && !isMinorUnitCode(mark) {
		return true
	}
	symbol, _ := currency.GetSymbol(code, currency.NewLocale("en"))
	// A single letter may be a multiplier, as in 5K.
	return mark == symbol || mark == getNarrowSymbol(code) && (len(mark) > 1 || mark == "$")
}

// getNarrowSymbol returns code for a currency that is newer than the library.
func getNarrowSymbol(code string) string {
	unit, err := textcurrency.ParseISO(code)
	if err != nil {
		return code
	}
	return fmt.Sprint(textcurrency.NarrowSymbol(unit))
}

// trimCurrency removes code, or one of its symbols, from either end of text. Each
// may have an abbreviation's point, as in "Rs. 500" and "500 kr.".
func trimCurrency(text, code string) (string, error) {
	match := affixSyntax().FindStringSubmatch(text)
	if match == nil {
		return text, nil
	}
	prefix, separator, number, suffix := match[1], match[2], match[3], match[4]
	for _, mark := range []string{prefix, suffix} {
		if !isCurrencyMark(mark, code) {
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

// chooseReading reads text with a decimal point and with a decimal comma, and
// refuses it if both readings are valid and differ. The currency never decides
// between them, since an amount with too many decimals may be a mistake.
func (p *amountParser) chooseReading(text string, hasThreeDecimals bool) (decimal, error) {
	isCanonical := p.isPointDefault && hasThreeDecimals && strings.Contains(text, ".")
	if p.isSigning && p.separator == "" && !isCanonical && paddedGroupSyntax().MatchString(text) {
		return decimal{}, fmt.Errorf("%q is ambiguous: its separator may group thousands or start a fraction; write it without the zeros that pad it", text)
	}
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
	case isCanonical && !p.hasDecimalComma:
		p.usedPointDefault = true
	default:
		return amount, fmt.Errorf("%q is ambiguous: it is %s with a decimal point and %s with a decimal comma; rewrite it, or set --decimal-separator", text, withPoint, withComma)
	}
	if p.usedPointDefault && p.hasDecimalComma {
		return amount, fmt.Errorf("%.40q has a decimal comma, which makes an earlier amount of the form 1.234 ambiguous; use one decimal separator in the file", text)
	}
	return amount, nil
}
