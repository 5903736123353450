package receipt

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
)

// MaxAmountDigits keeps an amount in minor units within an int64.
const MaxAmountDigits = 18

// Currency is a code of three upper-case ASCII letters, such as EUR.
type Currency [3]byte

// ParseCurrency checks the syntax of code, but not that ISO 4217 lists it.
func ParseCurrency[Text string | []byte](code Text) (Currency, error) {
	if len(code) != 3 || !isUpper(code[0]) || !isUpper(code[1]) || !isUpper(code[2]) {
		return Currency{}, fmt.Errorf("currency is %.16q, expected three upper-case letters", string(code))
	}
	return Currency{code[0], code[1], code[2]}, nil
}

func (c Currency) String() string { return string(c[:]) }

// GetDecimals returns the number of decimals of an amount in a payout message.
// The table is part of the message format and decides what replicas accept, so
// it must not follow later changes of ISO 4217.
func (c Currency) GetDecimals() int {
	switch string(c[:]) {
	case "BIF", "CLP", "DJF", "GNF", "ISK", "JPY", "KMF", "KRW", "PYG", "RWF", "UGX", "UYI", "VND", "VUV", "XAF", "XOF", "XPF":
		return 0
	case "BHD", "IQD", "JOD", "KWD", "LYD", "OMR", "TND":
		return 3
	case "CLF", "UYW":
		return 4
	}
	return 2
}

// FormatSum is Amount.FormatDecimal for a non-negative sum that may exceed 64 bits.
func (c Currency) FormatSum(minorUnits *big.Int) string { return c.insertPoint(minorUnits.String()) }

func (c Currency) insertPoint(digits string) string {
	decimals := c.GetDecimals()
	if decimals == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, decimals+1-len(digits))) + digits
	return digits[:len(digits)-decimals] + "." + digits[len(digits)-decimals:]
}

// Amount is an exact amount of money.
type Amount struct {
	Currency Currency
	// MinorUnits is the amount times 10^Currency.GetDecimals(). It is below 10^18.
	MinorUnits uint64
}

// ParseAmount reads a non-negative decimal such as 1250 or 12.5, with a point
// and at most the currency's number of decimals.
func ParseAmount[Text string | []byte](decimal Text, currency Currency) (Amount, error) {
	const limit = 1e18
	amount, pointOffset := Amount{Currency: currency}, -1
	isValid := len(decimal) > 0
	for i := 0; i < len(decimal) && isValid; i++ {
		if decimal[i] == '.' && pointOffset < 0 && i > 0 && i < len(decimal)-1 {
			pointOffset = i
			continue
		}
		isValid = isDigit(decimal[i])
		amount.MinorUnits = min(amount.MinorUnits*10+uint64(decimal[i]-'0'), limit)
	}
	missingDecimals := currency.GetDecimals()
	if pointOffset > 0 {
		missingDecimals -= len(decimal) - pointOffset - 1
	}
	if !isValid || missingDecimals < 0 {
		return Amount{}, fmt.Errorf("amount is %.40q, expected a number without a sign and with at most %d decimals for %s", string(decimal), currency.GetDecimals(), currency)
	}
	for range missingDecimals {
		amount.MinorUnits = min(amount.MinorUnits*10, limit)
	}
	if amount.MinorUnits == limit {
		return Amount{}, fmt.Errorf("amount %.40q has more than %d digits in minor units", string(decimal), MaxAmountDigits)
	}
	return amount, nil
}

// parseCanonicalAmount accepts exactly the outputs of FormatDecimal, except zero.
func parseCanonicalAmount(decimal, code []byte) (Amount, error) {
	currency, err := ParseCurrency(code)
	if err != nil {
		return Amount{}, err
	}
	amount, err := ParseAmount(decimal, currency)
	if err != nil {
		return Amount{}, err
	}
	decimals, integerSize := currency.GetDecimals(), len(decimal)
	if decimals > 0 {
		integerSize -= decimals + 1
	}
	switch {
	case amount.MinorUnits == 0:
		return Amount{}, fmt.Errorf("amount is %.40q, expected a positive number", string(decimal))
	case integerSize < 1, decimals > 0 && decimal[integerSize] != '.', integerSize > 1 && decimal[0] == '0':
		return Amount{}, fmt.Errorf("amount is %.40q, expected %q", string(decimal), amount.FormatDecimal())
	}
	return amount, nil
}

// FormatDecimal returns the amount as a payout message has it, such as 12.50.
func (a Amount) FormatDecimal() string {
	return a.Currency.insertPoint(strconv.FormatUint(a.MinorUnits, 10))
}

func (a Amount) String() string { return a.FormatDecimal() + " " + a.Currency.String() }

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isUpper(character byte) bool { return 'A' <= character && character <= 'Z' }
