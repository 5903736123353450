package iso20022

import (
	"cmp"
	"fmt"
	"math/big"
	"strconv"
	"strings"
)

const (
	// sumDecimals is the largest number of decimals of an amount in either schema.
	sumDecimals = 5
	// maxNumberSize exceeds the schemas' 18 digits by room for zeros that pad them.
	maxNumberSize = 64
)

// parseDecimal returns a non-negative xs:decimal without a sign or a zero that pads it.
func parseDecimal(text string) (string, error) {
	integer, fraction, _ := strings.Cut(strings.TrimPrefix(text, "+"), ".")
	digits := integer + fraction
	integer, fraction = cmp.Or(strings.TrimLeft(integer, "0"), "0"), strings.TrimRight(fraction, "0")
	if digits == "" || strings.Trim(digits, "0123456789") != "" || len(text) > maxNumberSize || len(fraction) > sumDecimals {
		return "", fmt.Errorf("%.40q is no amount, expected digits with a decimal point and at most %d decimals, such as 1234.50", text, sumDecimals)
	}
	return strings.TrimSuffix(integer+"."+fraction, "."), nil
}

// totals is the number of transactions and, whatever their currencies, the sum of their amounts.
type totals struct {
	count int
	// sum has sumDecimals decimals.
	sum big.Int
}

// addAmount takes a decimal with at most sumDecimals decimals, or "" for an invalid amount.
func (t *totals) addAmount(decimal string) {
	integer, fraction, _ := strings.Cut(decimal, ".")
	amount, _ := new(big.Int).SetString(integer+fraction+"00000"[len(fraction):], 10)
	t.count++
	t.sum.Add(&t.sum, amount)
}

func (t *totals) addTotals(other *totals) {
	t.count += other.count
	t.sum.Add(&t.sum, &other.sum)
}

// formatSum has the form of a result of parseDecimal.
func (t *totals) formatSum() string {
	digits := fmt.Sprintf("%0*s", sumDecimals+1, t.sum.String())
	point := len(digits) - sumDecimals
	return strings.TrimSuffix(digits[:point]+"."+strings.TrimRight(digits[point:], "0"), ".")
}

// controlTotals compares the transactions with what their header states. An empty text is not stated.
type controlTotals struct {
	totals
	statedCount, statedSum string
}

func (c *controlTotals) checkTotals(header string) error {
	if count, err := strconv.Atoi(c.statedCount); c.statedCount != "" && (err != nil || count != c.count) {
		return fmt.Errorf("%s/NbOfTxs is %.20q, but the number of its transactions is %d", header, c.statedCount, c.count)
	}
	return c.checkSum(header+"/CtrlSum", c.statedSum)
}

func (c *controlTotals) checkSum(path, stated string) error {
	if sum, _ := parseDecimal(stated); stated != "" && sum != c.formatSum() {
		return fmt.Errorf("%s is %.40q, but its transactions add up to %s", path, stated, c.formatSum())
	}
	return nil
}

// setOnce refuses a second value, since a reader could take either.
func setOnce(target *string, path []byte, value string) error {
	if *target != "" && *target != value {
		return fmt.Errorf("%s is %.64q, but an earlier element gives the same field as %.64q", path, value, *target)
	}
	*target = value
	return nil
}
