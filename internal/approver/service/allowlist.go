package service

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/bojanz/currency"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

const (
	maxAllowlistRows = 10_000_000
	// maxKeyPatterns bounds the distinct ranges and prefixes, with each of which a payout's key is compared.
	maxKeyPatterns = 1000
)

// The columns of an allowlist, in the order of allowlistColumns.
const (
	columnKeyID = iota
	columnAccount
	columnBankCode
	columnClearingSystem
	columnBIC
	columnCurrency
)

// allowlistColumns ends with a column that has no meaning.
var allowlistColumns = [...]string{"key_id", "account", "bank_code", "clearing_system", "bic", "currency", "note"}

// allowlist holds the accounts that each key may pay. Its zero value is empty.
type allowlist struct {
	// entries has the results of hashEntry. It has no pointers, so the garbage collector does not read it.
	entries map[[sha256.Size]byte]struct{}
	// patterns has each value of the column key_id that is not a single key.
	patterns map[string]governance.KeyPattern
	rowCount int
}

// destination decides where a payout's money goes. If it names no country, the bank infers one from the currency.
type destination struct{ account, bankCode, clearingSystem, bic string }

func (d destination) needsCurrency() bool {
	return d.clearingSystem == "" && d.bic == "" && !account.IsInternational(d.account)
}

// hashEntry takes an empty currency for a row that permits every currency.
func hashEntry(keys, currency string, payee destination) [sha256.Size]byte {
	input := make([]byte, 0, 256)
	for _, field := range [...]string{keys, currency, payee.account, payee.bankCode, payee.clearingSystem, payee.bic} {
		input = append(binary.AppendUvarint(input, uint64(len(field))), field...)
	}
	return sha256.Sum256(input)
}

// containsPayee compares the bank too, because another bank can have an account with the same number.
// The exception is a payout of the scheme sepa, whose IBAN alone decides.
func (l *allowlist) containsPayee(payout *receipt.Payout) bool {
	payee := destination{payout.Account, payout.BankCode, payout.ClearingSystem, payout.BIC}
	if payout.Scheme == scheme.SEPA && account.IsIBAN(payout.Account) {
		payee.bic = ""
	}
	hasRow := func(keys string) bool {
		_, isListed := l.entries[hashEntry(keys, "", payee)]
		if !isListed {
			_, isListed = l.entries[hashEntry(keys, payout.Amount.Currency.String(), payee)]
		}
		return isListed
	}
	if hasRow(payout.KeyID) {
		return true
	}
	for text, pattern := range l.patterns {
		if pattern.MatchesKey(payout.KeyID) && hasRow(text) {
			return true
		}
	}
	return false
}

// parseAllowlist reads CSV whose first row names its columns. It refuses the whole file for one invalid row.
func parseAllowlist(input io.Reader) (*allowlist, error) {
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), 64<<10)
	rows := csv.NewReader(text)
	rows.ReuseRecord, rows.FieldsPerRecord = true, -1
	// No column's name has a separator, so the first one in the file is that of the header.
	start, _ := text.Peek(1024)
	if index := bytes.IndexAny(start, ",;\t"); index >= 0 {
		rows.Comma = rune(start[index])
	}
	list := &allowlist{entries: map[[sha256.Size]byte]struct{}{}, patterns: map[string]governance.KeyPattern{}}
	var columns []int
	for {
		cells, err := rows.Read()
		switch {
		case errors.Is(err, io.EOF) && columns != nil:
			return list, nil
		case errors.Is(err, io.EOF):
			return nil, errors.New("the file is empty, expected at least the header key_id,account")
		case err != nil:
			return nil, err
		case !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }):
		case columns == nil:
			columns, err = parseAllowlistHeader(cells)
		default:
			err = list.addRow(columns, cells)
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// parseAllowlistHeader returns the index in allowlistColumns of each cell. An unknown column, such as a status, might exclude a row.
func parseAllowlistHeader(cells []string) (columns []int, err error) {
	for _, cell := range cells {
		column := slices.Index(allowlistColumns[:], strings.ToLower(strings.TrimSpace(cell)))
		if column < 0 || slices.Contains(columns, column) {
			return nil, fmt.Errorf("the header has the column %.64q, expected each of %q at most once", cell, allowlistColumns)
		}
		columns = append(columns, column)
	}
	if !slices.Contains(columns, columnKeyID) || !slices.Contains(columns, columnAccount) {
		return nil, errors.New("the header lacks key_id or account")
	}
	return columns, nil
}

func (l *allowlist) addRow(columns []int, cells []string) error {
	if len(cells) != len(columns) {
		return fmt.Errorf("the row has %d cells, and the header has %d", len(cells), len(columns))
	}
	if l.rowCount++; l.rowCount > maxAllowlistRows {
		return fmt.Errorf("the file has more than %d rows", maxAllowlistRows)
	}
	var values [len(allowlistColumns)]string
	for index, column := range columns {
		values[column] = strings.TrimSpace(cells[index])
	}
	keys := values[columnKeyID]
	if err := l.addPattern(keys); err != nil {
		return fmt.Errorf("key_id: %w", err)
	}
	payee, err := normalizeDestination(destination{values[columnAccount], values[columnBankCode], values[columnClearingSystem], values[columnBIC]})
	if err != nil {
		return err
	}
	code := strings.ToUpper(values[columnCurrency])
	if code == "" && payee.needsCurrency() {
		return fmt.Errorf("account %.64q names no country, so it would also match another country's account; give the row a currency, or its bank_code and clearing_system", payee.account)
	}
	if code != "" && !currency.IsValid(code) {
		return fmt.Errorf("currency is %.40q, expected a current ISO 4217 code such as GBP", code)
	}
	l.entries[hashEntry(keys, code, payee)] = struct{}{}
	if account.IsIBAN(payee.account) {
		// An IBAN names its bank, so a payout need not.
		l.entries[hashEntry(keys, code, destination{account: payee.account})] = struct{}{}
	}
	return nil
}

func (l *allowlist) addPattern(text string) error {
	if _, isKnown := l.patterns[text]; isKnown {
		return nil
	}
	pattern, err := governance.ParseKeyPattern(text)
	switch {
	case err != nil || pattern.IsSingleKey():
		return err
	case len(l.patterns) == maxKeyPatterns:
		return fmt.Errorf("the file has more than %d distinct ranges and prefixes", maxKeyPatterns)
	}
	l.patterns[text] = pattern
	return nil
}

// normalizeDestination gives the fields the form that they have in a payout.
func normalizeDestination(written destination) (payee destination, err error) {
	payout := receipt.Payout{Account: written.account, Details: receipt.Details{BankCode: written.bankCode, ClearingSystem: written.clearingSystem, BIC: written.bic}}
	scheme.Normalize(&payout)
	payee = destination{"", payout.BankCode, payout.ClearingSystem, payout.BIC}
	if payee.account, err = account.Normalize(payout.Account); err == nil && payee.account == "" {
		err = errors.New("the value is empty")
	}
	switch err = cmp.Or(err, account.Check(payee.account, receipt.Currency{})); {
	case err != nil:
		return payee, fmt.Errorf("account: %w", err)
	case (payee.bankCode == "") != (payee.clearingSystem == ""):
		return payee, errors.New("bank_code and clearing_system must be set together, as in 601613 and GBDSC")
	case payee.bankCode != "":
		if err := account.CheckBankCode(account.ClearingSystem(payee.clearingSystem), payee.bankCode); err != nil {
			return payee, fmt.Errorf("bank_code: %w", err)
		}
	}
	return payee, nil
}
