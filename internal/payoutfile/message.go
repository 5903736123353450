// Package payoutfile reads payout files, and turns each row into one canonical record,
// which is its message unless the file has a scheme.
//
// A reader splits CSV, JSON Lines or pain.001 into cells, and a Profile says which cells make up each field.
// An error means that a row has no message, or has more than one. An objection means that the file
// has a reading which must not be signed, because it may not be the one that the author meant. Such a
// file can still be compared with the log, and its logged rows get their receipts. So a new check
// must be an objection, never an error.
//
// Package lint holds the word lists behind most objections, and package signing gets the messages signed.
package payoutfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bojanz/currency"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/payoutfile/lint"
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
	// fieldScheme is the first of the fields of receipt.Details, which only a private payout has.
	fieldScheme
	fieldDebtorName
	fieldDebtorAccount
	fieldCount = fieldScheme + receipt.DetailCount

	// requiredFieldCount counts the leading fields, which a file without a profile must have.
	requiredFieldCount = int(fieldAccount)
)

var fieldNames = func() [fieldCount]string {
	details := receipt.ListDetailNames()
	return [fieldCount]string(append([]string{"request_id", "key_id", "amount", "currency", "beneficiary", "reference", "account", "executing_bank", "pay_by", "replaces"}, details[:]...))
}()

var (
	fieldExecutionDate  = field(slices.Index(fieldNames[:], "execution_date"))
	fieldBIC            = field(slices.Index(fieldNames[:], "bic"))
	fieldBankCode       = field(slices.Index(fieldNames[:], "bank_code"))
	fieldClearingSystem = field(slices.Index(fieldNames[:], "clearing_system"))
)

// fieldsByName is keyed by the result of lint.FoldName.
var fieldsByName = func() map[string]field {
	fields := map[string]field{"payingbank": fieldExecutingBank, "paybydate": fieldPayBy, "debtoriban": fieldDebtorAccount}
	for f, name := range fieldNames {
		fields[lint.FoldName(name)] = field(f)
	}
	for _, prefix := range []string{"", "beneficiary", "payee"} {
		for _, name := range []string{"account", "iban", "accountnumber", "accountno", "bankaccount", "bankaccountnumber"} {
			fields[prefix+name] = fieldAccount
		}
	}
	return fields
}()

func (f field) isRequiredByScheme() bool {
	return f == fieldAccount || f == fieldExecutingBank || fieldScheme <= f && f <= fieldDebtorAccount
}

// findField returns the field with name as an index, or -1.
func findField(name string) int {
	if f, found := fieldsByName[lint.FoldName(name)]; found {
		return int(f)
	}
	return -1
}

// parsePayout returns the row's payout, or an error for each invalid field and each unmet requirement.
func (l *layout) parsePayout(r *row, amounts *amountParser) (parsed receipt.Payout, problems []*RowError) {
	for index, expected := range l.profile.columns {
		switch c := r.cells[index]; {
		case c.column == nil && l.isRequired(index) && l.profile.isStandard:
			return parsed, []*RowError{{Line: r.line, Field: expected.name, Cause: errors.New("field is missing")}}
		case !expected.permitsValue(c.value):
			problems = append(problems, &RowError{Line: r.line, Cause: fmt.Errorf("the column %.64q has %.40q, but the profile requires one of %.40q", expected.name, c.value, expected.permittedValues)})
		}
	}
	var values [fieldCount]string
	var errs [fieldCount]error
	for f := range l.profile.fieldCount {
		values[f], errs[f] = l.parseField(r, f)
		if errs[f] == nil && values[f] == "" && l.profile.isPrivate() && f.isRequiredByScheme() {
			errs[f] = errors.New("value is empty, but every row of a file with a scheme needs one")
		}
	}
	parsed = receipt.Payout{
		RequestID: values[fieldRequestID], KeyID: values[fieldKeyID], Beneficiary: values[fieldBeneficiary], Reference: values[fieldReference],
		Account: values[fieldAccount], ExecutingBank: values[fieldExecutingBank], PayBy: values[fieldPayBy], Replaces: values[fieldReplaces],
	}
	if l.profile.isPrivate() {
		if values[fieldBankCode] == "" && len(l.profile.fields[fieldClearingSystem].columns) == 0 {
			values[fieldClearingSystem] = "" // A constant is the kind of the codes that some rows have.
		}
		setDetails(&parsed, &values)
	}
	if c := l.getOnlyColumn(r, fieldAccount); errs[fieldAccount] == nil && parsed.Account != "" && c.hasAccounts && strings.Contains(c.foldedName, "iban") && !account.IsIBAN(parsed.Account) {
		errs[fieldAccount] = fmt.Errorf("%.64q is not an IBAN; name the column account if it holds other account numbers", parsed.Account)
	}
	if errs[fieldReplaces] == nil && parsed.Replaces != "" && parsed.Replaces == parsed.RequestID {
		errs[fieldReplaces] = errors.New("value equals request_id, but a replacement needs a new request ID")
	}
	if code := values[fieldCurrency]; errs[fieldAmount] == nil && errs[fieldCurrency] == nil {
		parsed.Amount, errs[fieldAmount] = amounts.parseAmount(values[fieldAmount], receipt.Currency([]byte(code)))
	}
	for f, err := range errs {
		if err != nil {
			problems = append(problems, l.newFieldError(r, field(f), err))
		}
	}
	return parsed, problems
}

// getOnlyColumn returns an empty column if f has none, or several.
func (l *layout) getOnlyColumn(r *row, f field) *column {
	if t := &l.profile.fields[f]; t.isOneColumn() && r.cells[t.columns[0]].column != nil {
		return r.cells[t.columns[0]].column
	}
	return new(column)
}

// fillTemplate returns the text of f. That is empty if all its cells are, so a literal alone is never a value.
func (l *layout) fillTemplate(r *row, f field) (string, error) {
	t := &l.profile.fields[f]
	text, emptyName, hasValue := t.texts[0], "", len(t.columns) == 0
	for i, index := range t.columns {
		value := strings.TrimFunc(r.cells[index].value, isPadding)
		if value == "" {
			emptyName = l.profile.columns[index].name
		} else if err := l.options.ApplyAcceptedValues(lint.CheckCell(fieldNames[f], value), value); err != nil {
			return "", err
		}
		if t.isOneColumn() {
			return r.cells[index].value, nil
		}
		if f == fieldAccount {
			if iban, err := account.Normalize(value); err != nil || account.IsIBAN(iban) {
				return iban, err // An IBAN needs no bank code.
			}
		}
		hasValue = hasValue || value != ""
		literal, next, hasAlternative := strings.Cut(t.texts[i+1], "|")
		switch {
		case f != fieldAccount || !hasAlternative:
			text += value + t.texts[i+1]
		case emptyName == "":
			return text + value + literal, nil
		default:
			text, emptyName = next, ""
		}
	}
	switch {
	case !hasValue:
		return "", nil
	case emptyName == "":
		return text, nil
	case f == fieldBeneficiary || f == fieldReference:
		return strings.Join(strings.Fields(text), " "), nil
	}
	return "", fmt.Errorf("%.80q lacks a part, since the column %.64q is empty", strings.TrimSpace(text), emptyName)
}

// parseField also reads, once the user has accepted it, a value that only a backend can have signed.
func (l *layout) parseField(r *row, f field) (string, error) {
	if t := &l.profile.fields[f]; f >= fieldScheme && t.isOneColumn() && r.cells[t.columns[0]].value == "" {
		return "", nil // Most files have few of these columns.
	}
	text, err := l.fillTemplate(r, f)
	if err != nil {
		return "", err
	}
	value, err := parseValue(f, text)
	if err == nil || l.options.IsSigning || isBlank(text) {
		return value, err
	}
	_, currencyErr := receipt.ParseCurrency(text)
	isText := f == fieldBeneficiary || f == fieldReference || f == fieldExecutingBank || f == fieldAccount && receipt.CheckAccount(text) == nil
	if isText && utf8.ValidString(text) || f == fieldCurrency && currencyErr == nil && !lint.IsMinorUnitCode(text) {
		return text, l.options.ApplyAcceptedValues(err, text)
	}
	return "", err
}

// parseValue returns the canonical form of any field but the amount.
func parseValue(f field, text string) (string, error) {
	value, err := normalizeText(text)
	switch {
	case err != nil:
		return "", err
	case value == "" && f < fieldReference:
		return "", errors.New("value is empty")
	case value == "":
		return "", nil
	}
	switch f {
	case fieldRequestID, fieldReplaces:
		return value, protocol.ValidateRequestID(value)
	case fieldKeyID:
		return value, protocol.ValidateName("key_id", value)
	case fieldCurrency:
		if lint.IsMinorUnitCode(value) {
			return "", fmt.Errorf("%q means a minor unit, as GBp means pence; state the amount in whole units, with the code in upper case", value)
		}
		if code := strings.ToUpper(value); currency.IsValid(code) {
			return code, nil
		}
		return "", fmt.Errorf("%.40q is not a current ISO 4217 code, such as EUR", value)
	case fieldAccount, fieldDebtorAccount:
		return account.Normalize(value)
	case fieldPayBy, fieldExecutionDate:
		return parseDate(value)
	default:
		return value, nil
	}
}
