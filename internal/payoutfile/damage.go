package payoutfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/bojanz/currency"
	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/receipt"
)

// The checks of this file apply only to a row that is to be signed. A request ID that is already
// signed stays readable in the column replaces, and in a file of expected payouts.

const (
	monthNames   = `jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec`
	totalsLabels = `(grand|sub)?(totals?|totale[ns]?|totaux|totaal|totalt)|sum|(end|zwischen)?summe|summa|suma|somm[ae]|soma|gesamt[a-z]*|ergebnis|razem|toplam|trailer|footer`
	// roundedNumberPattern matches a number that a spreadsheet has written in scientific notation.
	roundedNumberPattern = `\d[.,]\d+[Ee]\+\d+|\b\d[Ee]\+\d\d\b`
	errorValuePattern    = `#[¡¿]?[\p{Lu}/0_]+[!?]|#N/A|\bErr:\d{3}`
)

var (
	commentSyntax = compileLazily(`^(#|//|--|/\*|<!--|[;%!*~>]|((?i:rem)|-|\[.\])\s)|\s(#|//|--)(\s|$)`)
	// lineCommentSyntax is narrower, since it applies to a first cell of free text.
	lineCommentSyntax = compileLazily(`^(#|//|--[^-]|/\*|<!--|[;%] |REM )`)
	// orderNumberSyntax matches the numbers that shops give their orders, such as #1001.
	orderNumberSyntax = compileLazily(`^#[A-Z]*\d[\w-]*$`)
	// base64Syntax matches either alphabet. Random text in it starts with "--" or "//", or contains "_NaN", by chance.
	base64Syntax = compileLazily(`^[\w+/-]+=*$`)
	// regularPartSyntax matches a part of an ID that is a word, a number, camelCase, or a code in one letter case.
	regularPartSyntax = compileLazily(`^(([A-Z]?[a-z]{3,})([A-Z][a-z]{3,}|NULL|NaN|NaT)*\d*|\d+(None|NaN|NaT)|[A-Z\d]+|[a-z\d]+|[A-Z][a-z]+)$`)
	totalsLabelSyntax = compileLazily(`^(` + totalsLabels + `)$`)

	reformattedIDSyntax = compileLazily(`^\d+[.,]0*$|\d{3}\.0$|^\d{1,3}([,.' ]\d{2,3})*[,.' ]\d{3}([.,]\d+)?$|^\$ ?\d[\d,.]*$|^\d[\d,.]*%$|^\d+([.,]\d+)?[Ee][+-]\d\d?$|` +
		`[_ -]\d+\.0($|[_ -])|^\d+\.0[_ -]|` + roundedNumberPattern + `|(?i)^(\d\d?-(` + monthNames + `)(-\d\d)?|(` + monthNames + `)-\d\d|[\d./-]+ 0?0:00(:00)?)$`)
	// missingPartSyntax matches a marker of a missing value between the other parts of an ID.
	missingPartSyntax = compileLazily(`(^|[^\pL\d])([Nn]ull|NULL|[Nn]one|NONE|(?i:undefined))($|[^\pL\d])|<NA>|\\N\b|\[object Object\]|\(blank\)|` + errorValuePattern)
	// shortMarkerSyntax matches the markers that random text has too often. A word after one makes it a name, such as nan-bakery.
	shortMarkerSyntax = compileLazily(`(^|[^\pL\d])((nan|nil)($|[^\pL\d_ -]|[_ -]([^a-z]|[a-z]{0,3}($|[^a-z])))|(NaN|NaT)($|[^\pL\d])|NAN$)|[a-z\d](None|NULL)$`)

	// maskSymbolSyntax matches any symbol but a single separator, and the words for a mask.
	maskSymbolSyntax = compileLazily(`[^\pL\pM\d\s\p{Pd}/.·:,;+()_#&'’・=|]|[.·_\p{Pd}]{2}|#($|\D|\d{1,4}\b)|(^|\s)[Xx][ -]\d{2,6}$|(?i)\b(ending|ends|last ?4|masked|redacted|hidden)\b`)
	// maskedPartSyntax matches one group of an account. A single final X is a check digit.
	maskedPartSyntax         = compileLazily(`XXXX|xxxx|(?i)^([a-z]{0,4}\d*x{3}[\dx]*|\d*x{2}[\dx]*|x\d{2,6}|[1-9]\d*x\d[\dx]*)$`)
	headOfficeSyntax         = compileLazily(`^[A-Z]{3}[A-WYZ][A-Z]{2}[A-Z\d]{2}XXX$`)
	missingAccountPartSyntax = compileLazily(`(?i)(^|\PL)(null|none|undefined)($|\PL)|\b(nan|nat|nil|blank|missing|unknown|tbd|true|false|n/a)\b|^n\.a\b|\bn\.a$|[\d_](nan|nat|nil)$|^(nan|nat|nil)[\d_]|_nan_|` +
		`^[\d-]+\s+0{6,}$|^(\d{3,11}|\d\d-\d\d-\d\d|\d{3}-\d{3})[\s/:_]+0+$|^0[\s/:_]+\d+$|\\N\b|<NA>|^NA\b|\bNA$|\[object|[/.:,;_–—-]$|^[/:,;_–—-]`)
	missingLocalPartSyntax   = compileLazily(`^(null|NULL|None|NaN|undefined)@|@$`)
	damagedAccountPartSyntax = compileLazily(roundedNumberPattern + `|` + errorValuePattern + `|\d[.,]\d+[Ee]\d+\b|(^|[\s/:-])(\d+[.,]00?|\d{1,3}(,\d{3})+(\.\d+)?)($|[\s/:-])|"|(^|\s)'|'$`)
	// ibanStartSyntax admits only the check digits that an IBAN can have, 02 to 98.
	ibanStartSyntax = compileLazily(`^[A-Z]{2}([1-8]\d|0[2-9]|9[0-8]|\d$)`)
	// singleCheckDigitSyntax matches the first group of an IBAN that has only one of its check digits.
	singleCheckDigitSyntax = compileLazily(`^[A-Z]{2}(\d([A-Z]|$)|[A-Z]\d)`)
	lostWordSyntax         = compileLazily(`(^|\s)\?{3,}(\s|$)`)
)

const (
	// minRandomTokenLength holds 60 bits in base64.
	minRandomTokenLength = 10
	// maxShortNumberLength covers the reformatted IDs with only hyphens, such as 18-Jan-27 and 1E-05.
	maxShortNumberLength = 9
)

func isRandomToken(text string) bool {
	isIrregular := func(part string) bool { return !regularPartSyntax().MatchString(part) }
	return len(text) >= minRandomTokenLength && base64Syntax().MatchString(text) && slices.ContainsFunc(splitParts(text), isIrregular)
}

func splitParts(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// isTotalsLabel is true for "Total", "TOTAL_EUR" and "key-0 Total", but not for "total-1" or "payout:total-wine:7".
func isTotalsLabel(text string) bool {
	text, isLabel := strings.ToLower(text), totalsLabelSyntax().MatchString
	if !strings.ContainsAny(text, " :(") {
		return !hasDigit(text) && slices.ContainsFunc(splitParts(text), isLabel)
	}
	isOtherWord := func(part string) bool {
		return !isLabel(part) && part != "grand" && part != "sub" && !currency.IsValid(strings.ToUpper(part))
	}
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ' ' || r == '(' }) {
		word, _, _ = strings.Cut(word, ":")
		if parts := splitParts(word); slices.ContainsFunc(parts, isLabel) && !slices.ContainsFunc(parts, isOtherWord) {
			return true
		}
	}
	return false
}

// checkNewRequestID refuses an ID that is evidently not the one that the payout was given.
func checkNewRequestID(id string) error {
	var cause string
	// The searches for single characters spare a usual ID the patterns, which would triple the time of validation.
	mayBeComment := strings.ContainsAny(id[:1], "#/-<;%!*~>") || strings.Contains(id, " ")
	mayBeReformatted := len(id) <= maxShortNumberLength || strings.ContainsAny(id, ".,' $%+")
	switch {
	case mayBeComment && commentSyntax().MatchString(id) && !isRandomToken(id) && !orderNumberSyntax().MatchString(id):
		return fmt.Errorf("%q looks like a comment, but a payout file has none; delete the row if it is not to be paid", id)
	case isTotalsLabel(id) && !isRandomToken(id):
		return fmt.Errorf("%q looks like the label of a totals row; delete the row, and state the totals with --expect-total", id)
	case mayBeReformatted && reformattedIDSyntax().MatchString(id):
		cause = "looks like a number or a date that a program has reformatted"
	case strings.ContainsAny(id, "nN#[:") && (missingPartSyntax().MatchString(id) || shortMarkerSyntax().MatchString(id) && !isRandomToken(id)):
		cause = "contains a program's marker of a missing value"
	case strings.ContainsAny(id[:1]+id[len(id)-1:], "\"'`"):
		cause = "starts or ends with a quote"
	default:
		return nil
	}
	return fmt.Errorf("%q %s; export the original ID as text, but if the payout was ever sent under this one, first run `custody cancel --expected`, since a changed ID pays it twice", id, cause)
}

func isMaskedPart(part string) bool {
	return maskedPartSyntax().MatchString(part) && !headOfficeSyntax().MatchString(part)
}

// checkNewAccount takes a result of parseAccount. It checks each part of an account without
// check digits, such as a bank code and the number after it.
func checkNewAccount(account string) error {
	significant := strings.Trim(account, "0")
	isPlainNumber := strings.Trim(account, digits+" ") == "" && significant == strings.TrimSpace(significant) && !strings.HasSuffix(account, "000000") && strings.ContainsAny(account, digits[1:])
	if account == "" || isPlainNumber || isIBAN(account) {
		return nil
	}
	// Full-width and Cyrillic letters mask digits as well as X does.
	account = strings.NewReplacer("х", "x", "Х", "X").Replace(norm.NFKC.String(account))
	groups := splitAccount(account)
	compact := strings.Join(groups, "")
	isAddress := strings.Contains(account, "@")
	switch {
	case !isAddress && damagedAccountPartSyntax().MatchString(account):
		return fmt.Errorf("%.80q has a part that a spreadsheet has rounded, reformatted or replaced; use the original file, or import the column as text", account)
	case !isAddress && missingAccountPartSyntax().MatchString(account), isAddress && missingLocalPartSyntax().MatchString(account):
		return fmt.Errorf("%.80q lacks a part, or has a program's marker of a missing value in its place; export the whole account number", account)
	case isAddress && (strings.ContainsAny(account, maskCharacters+"●…") || strings.Contains(account, "..") || strings.Contains(strings.ToLower(account), "xxxx")),
		!isAddress && (maskSymbolSyntax().MatchString(account) || slices.ContainsFunc(splitParts(account), isMaskedPart)):
		return fmt.Errorf("%.80q is masked or damaged; export the whole account number", account)
	case isAddress:
	case !strings.ContainsFunc(account, func(r rune) bool { return unicode.IsDigit(r) && r != '0' }):
		return fmt.Errorf("%.80q has no digit other than 0, so it is no account number", account)
	case ibanStartSyntax().MatchString(compact) && len(compact) < ibanLengths[compact[:2]]:
		return fmt.Errorf("%.80q starts like an IBAN, but an IBAN of %s has %d characters", account, compact[:2], ibanLengths[compact[:2]])
	case len(groups) > 0 && singleCheckDigitSyntax().MatchString(groups[0]) && slices.Contains([]int{len(compact), len(compact) + 1}, ibanLengths[compact[:2]]):
		return fmt.Errorf("%.80q looks like an IBAN of %s that lacks a check digit", account, compact[:2])
	}
	return nil
}

// applyAcceptedValues returns nil if the user has overridden err, which is a judgement of the form of value.
func applyAcceptedValues(err error, value string, acceptedValues []string) error {
	if err == nil || slices.Contains(acceptedValues, value) {
		return nil
	}
	return fmt.Errorf("%w; if the value is correct as it is, pass --accept-value=%q", err, value)
}

// checkNewPayout returns an error for each field that must not be signed as it is.
func checkNewPayout(next *row, payout *receipt.Payout, acceptedValues []string) (errs [fieldCount]error) {
	errs[fieldRequestID] = applyAcceptedValues(checkNewRequestID(payout.RequestID), payout.RequestID, acceptedValues)
	errs[fieldAccount] = applyAcceptedValues(checkNewAccount(payout.Account), payout.Account, acceptedValues)
	for f, isGarbled := range [fieldCount]bool{
		fieldBeneficiary:   strings.Contains(payout.Beneficiary, "?"),
		fieldExecutingBank: strings.Contains(payout.ExecutingBank, "?"),
		fieldReference:     strings.Contains(payout.Reference, "???") && lostWordSyntax().MatchString(payout.Reference),
	} {
		if isGarbled {
			errs[f] = fmt.Errorf("%.80q has a question mark, which a program writes for a letter that its encoding lacks; "+
				"export the file as UTF-8 or, if the mark belongs to the text, omit it", next.values[f])
		}
	}
	if payout.Account == "" && totalLabelSyntax().FindString(payout.Beneficiary) == payout.Beneficiary {
		errs[fieldBeneficiary] = errors.New("row is a totals row, not a payout; delete it, and state the totals with --expect-total")
	}
	return errs
}

// checkFirstCell refuses a row that a comment marker has disabled, whichever column comes first.
func checkFirstCell(cell string) error {
	if lineCommentSyntax().MatchString(cell) && !orderNumberSyntax().MatchString(cell) && !isRandomToken(cell) {
		return fmt.Errorf("row starts with %.40q, which looks like a comment; delete the row if it is not to be paid, or put the cell in quotes", cell)
	}
	return nil
}

// numberSignCheck tells a number such as #1001 from a comment: every row must have the sign, or none.
type numberSignCheck struct {
	// signLine and plainLine are the first lines with and without the sign, or 0.
	signLine, plainLine int
}

func (c *numberSignCheck) addValue(value string, line int) {
	if strings.HasPrefix(value, "#") && orderNumberSyntax().MatchString(value) {
		c.signLine = cmp.Or(c.signLine, line)
	} else {
		c.plainLine = cmp.Or(c.plainLine, line)
	}
}

// getError takes the name of what addValue was given.
func (c *numberSignCheck) getError(subject string) error {
	if c.signLine == 0 || c.plainLine == 0 {
		return nil
	}
	return &RowError{Line: c.signLine, Cause: fmt.Errorf(`%s starts with "#" here but not on line %d, so it looks like a comment; `+
		"delete the row if it is not to be paid, or sign the rows with the sign in a file of their own", subject, c.plainLine)}
}
