package payoutfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// A column that is no field is not signed, so the bank never sees it. The rules of
// this file refuse a row if a value in such a column evidently bears on its payment.
// Those of columns.go refuse a column that is not understood.

// maxUnsignedColumns bounds the memory for the member names of JSON Lines.
const maxUnsignedColumns = 1000

// columnRole is what the name of an unsigned column says about its values.
type columnRole int

const (
	roleOther columnRole = iota
	// roleUnchecked is for a column whose values the user has exempted from all checks.
	roleUnchecked
	// roleAccount and roleRestriction are for names that suggest an optional field.
	roleAccount
	roleRestriction
	roleBankCode
	// roleStatus is a state or a direction, in which all rows must agree.
	roleStatus
	// roleOtherStatus is the state of something else, or a region, in which rows may differ.
	roleOtherStatus
	// roleApproval is a flag that must be set, and roleStop one that must not be.
	roleApproval
	roleStop
)

const (
	// stopWords say that a row is not to be paid, or is money in the other direction.
	stopWords = `cancell?ed|cancel|void(ed)?|rejected|declined|denied|refused|failed|reversed|reversal|returned|revoked|deleted|blocked|` +
		`suspended|stopped|frozen|(on )?hold|held|draft|duplicate|expired|skip(ped)?|excluded?|(already )?paid|` +
		`(not |un)(approved|authori[sz]ed)|(pending|awaiting|needs) (approval|review)|(do not|don t) (pay|send|process)|` +
		`incoming|inbound|inflow|pay ?in|money in|receivable|direct debit|credit (note|memo)|chargeback|` +
		`storniert|storno|abgelehnt|gesperrt|annul[ée]e?|rejet[ée]e?|(cancel|anul|rechaz)ad[oa]|annullat[oa]|geannuleerd`
	// scaleWords say that an amount is not in whole units of its currency.
	scaleWords = `cents|pence|pennies|paise|minor units?|thousands|millions`
)

// The patterns below match the results of splitWords.
var (
	accountNameSyntax = compileLazily(`iban\b|\biban|(account|acct|a c) ?(number|num|no|nr|#)( |$)|` +
		`(recipient|creditor|destination|counterparty|receiver) ?account|(beneficiary|payee|recipient|\bto) ?(account|acct?)$`)
	restrictionNameSyntax = compileLazily(`(executing|paying) ?bank|^pay ?by|^replac(es|ed|ement) ?(for|of|request|payout|id)|` +
		`^(re ?issue (of|for)|supersedes)|^(original|first|previous|old) ?(request|payout) ?id`)

	roleSyntaxes = map[columnRole]lazySyntax{
		roleBankCode: compileLazily(`sort ?code|routing|\b(aba|abi|bic|blz|bsb|cab|ifsc|rtn|swift|transit|clearing)(code)?\b|bankleitzahl|` +
			`(bank|branch|institution) ?(code|id|key|number|no|nr)\b|\bbank( name)?$|^branch$|code (banque|guichet)`),
		roleStatus: compileLazily(`^((payment|payout|approval|row|transaction) ?)?(status|statut|estado|stato|direction)$|^(payment|payout|approval) ?state$|` +
			`^(d ?c|c ?d|dr ?cr|cr ?dr|debit ?credit|credit ?debit|soll ?haben|in ?out|cdt ?dbt)( ?(ind|indicator|flag))?$`),
		roleOtherStatus: compileLazily(`(status|\bstate)$`),
		roleApproval:    compileLazily(`^(is ?|ok to ?)?(approved|authori[sz]ed|released|pay|payable|include|active|enabled)$`),
		roleStop:        compileLazily(`^(is ?)?(test|` + stopWords + `)( ?(at|on|date|flag))?$`),
	}

	// serialNumberSyntax matches a raw value such as the invoice number 1/100, which is no unit in a harmless column.
	serialNumberSyntax = compileLazily(`^[\pL\d /-]*\d/\d+$`)

	stopValueSyntax   = compileLazily(`^(` + stopWords + `)$`)
	stopPrefixSyntax  = compileLazily(`^(` + stopWords + `) `)
	stopWordSyntax    = compileLazily(`\b(` + stopWords + `)\b|^in$`)
	scaleValueSyntax  = compileLazily(`^(in )?(` + scaleWords + `)$`)
	scaleTitleSyntax  = compileLazily(`\bin (\w+ )?(` + scaleWords + `)\b`)
	falseValueSyntax  = compileLazily(`^(|no?|false|f|0( 0+)?|nein|non|falsch|faux|null|none|nan|nat|n a)$`)
	statusValueSyntax = compileLazily(`^(|ok|approved|authori[sz]ed|confirmed|released|ready|new|open|due|overdue|unpaid|payable|pending|queued|scheduled|active)$`)
)

// splitWords returns the words of text in lower case, separated by one space.
func splitWords(text string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(text), func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '#'
	}), " ")
}

// unsignedColumn is a CSV column or a JSON member that is no field.
type unsignedColumn struct {
	name string
	role columnRole
	// position is the 1-based column, or 0 in JSON Lines.
	position int
	// isAccepted means that the user has named it in ReadOptions.IgnoredColumns.
	isAccepted bool
	values     columnValues
	// firstStatus is the value of a column of roleStatus on firstLine.
	firstStatus string
	firstLine   int
}

type unsignedCell struct {
	column *unsignedColumn
	value  string
	// err is the result of checkValue.
	err error
}

// isIgnored reports whether an option names the column.
func (l *layout) isIgnored(name string) bool {
	return hasName(l.options.IgnoredColumns, name) || hasName(l.options.UncheckedColumns, name)
}

// findField is false for an ignored column, even if it has a field's name.
func (l *layout) findField(name string) (field, bool) {
	f, isField := findField(name)
	return f, isField && !l.isIgnored(name)
}

func findRole(name string) columnRole {
	words := splitWords(name)
	switch {
	case accountNameSyntax().MatchString(words):
		return roleAccount
	case restrictionNameSyntax().MatchString(words):
		return roleRestriction
	}
	for _, role := range []columnRole{roleStop, roleApproval, roleStatus, roleOtherStatus, roleBankCode} {
		if roleSyntaxes[role]().MatchString(words) {
			return role
		}
	}
	return roleOther
}

func (l *layout) addUnsignedColumn(name string, position int) (*unsignedColumn, error) {
	if len(l.unsignedColumns) == maxUnsignedColumns {
		return nil, fmt.Errorf("file has more than %d columns that are not signed", maxUnsignedColumns)
	}
	column := &unsignedColumn{name: name, position: position, role: findRole(name), isAccepted: l.isIgnored(name)}
	if l.options.isSigning && bankCodeNameSyntax().MatchString(foldName(name)) {
		column.role = roleBankCode
	}
	// A user who accepts an unknown name has said nothing about the values, so their checks stay.
	isKnown := column.role != roleOther || isFieldName(name) || harmlessNameSyntax().MatchString(foldName(name)) || payerNameSyntax().MatchString(foldName(name))
	if column.isAccepted && (isKnown || !l.options.isSigning || hasName(l.options.UncheckedColumns, name)) {
		column.role = roleUnchecked
	}
	l.unsignedColumns = append(l.unsignedColumns, column)
	return column, nil
}

// checkValue returns an error if value bears on the payment of next, whose
// canonical account is account.
func (c *unsignedColumn) checkValue(value string, next *row, account string, isSigning bool) error {
	if c.role == roleAccount || c.role == roleRestriction {
		return nil // checkColumns refuses any value.
	}
	for _, iban := range findIBANs(value) {
		if iban != account && (account != "" || !slices.Contains(next.values[:], value)) {
			return fmt.Errorf("the IBAN %s would not be signed, and is not the row's account; name this column account if it holds the beneficiary's", iban)
		}
	}
	words := splitWords(value)
	isFalse := c.role != roleOther && falseValueSyntax().MatchString(words)
	switch {
	case c.role == roleBankCode && !isFalse && account != "" && !isIBAN(account) && !hasBankCode(account, value):
		return fmt.Errorf("the bank code %.40q would not be signed, and the account %.40q means nothing without it; write both in the account column, or use the IBAN", value, account)
	case stopValueSyntax().MatchString(words), strings.Contains(words, "do not pay"), strings.Contains(words, "don t pay"), c.role == roleStatus && stopWordSyntax().MatchString(words),
		c.role == roleOtherStatus && stopPrefixSyntax().MatchString(words), c.role == roleApproval && isFalse && !affirmativeValueSyntax().MatchString(foldValue(value)), c.role == roleStop && !isFalse:
		return fmt.Errorf("%.40q in the column %.64q marks the row as not to be paid, or as incoming money; delete the row", value, c.name)
	case scaleValueSyntax().MatchString(words), isSigning && isUnitValue(value) && (c.isAccepted || !serialNumberSyntax().MatchString(value)):
		return fmt.Errorf("%.40q in the column %.64q is a unit, but an amount must be in whole units of its currency", value, c.name)
	}
	return nil
}

// checkStatus needs no vocabulary: of two rows that differ in their state or
// direction, one may not be a payout.
func (c *unsignedColumn) checkStatus(value string, line int) error {
	if c.firstLine == 0 {
		c.firstStatus, c.firstLine = value, line
	}
	if strings.EqualFold(value, c.firstStatus) || statusValueSyntax().MatchString(splitWords(value)) && statusValueSyntax().MatchString(splitWords(c.firstStatus)) {
		return nil
	}
	return fmt.Errorf("the column %.64q has %.40q here and %.40q on line %d, so one of the rows may not be a payout; delete those that are not", c.name, value, c.firstStatus, c.firstLine)
}
