package lint

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// wordPattern matches a capitalized word of at least three letters, with the consonant clusters that are usual in English.
const (
	onsetPattern = `([BCDFGHJKLMNPRSTVWZ]|[BCFGPS]l|[BCDFGPT]r|[CSTW]h|S[cptw]r?)`
	codaPattern  = `([bdfgklmnprstvxy]|[lnr][cdfgkmnst]|ck|[cs][ht]|ll|ss|ff)`
	wordPattern  = `(` + onsetPattern + `[aeiou]{1,2}|[AEIOU][aeiou]|[AEIOU]` + codaPattern + `[aeiou])` + codaPattern + `([lmrv]?[aeiou]` + codaPattern + `)*[es]?`
)

var (
	// errorValueSyntax covers the translations of values such as #N/A and #REF!.
	errorValueSyntax = compileLazily(`^(#[¡¿]?[\p{Lu}/0_]+[!?]|#N/[ABD]|#NV|#Н/Д|#{3,}|Err:\d{3})$`)
	scientificSyntax = compileLazily(`^\d([.,]\d+[Ee]\+?|[Ee]\+)\d+$`)
	floatSyntax      = compileLazily(`^\d{5,}[.,]00?$`)
	textGuardSyntax  = compileLazily(`^('[-+=@]?\d[\d .,/-]*|'[A-Z]{2}\d{2}[A-Z\d ]+|=".*")$`)
	// nullMarkers are what databases, data frames and languages print for a missing value.
	nullMarkers = []string{"null", `\n`, "nan", "nat", "na", "n/a", "none", "nil", "undefined", "-", "--", "–", "—", ".", "?"}
	// markerLikeNames are common enough as names to be taken for them.
	markerLikeNames = []string{"Na", "Nan", "Nat", "Nil"}

	commentSyntax = compileLazily(`^(#|//|--|/\*|<!--|[;%!*~>]|((?i:rem)|-|\[.\])\s)|\s(#|//|--)(\s|$)`)
	// lineCommentSyntax is narrower, since it applies to a first cell of free text.
	lineCommentSyntax = compileLazily(`^(#|//|--[^-]|/\*|<!--|[;%] |REM )`)
	orderNumberSyntax = compileLazily(`^#[A-Z]*\d[\w-]*$`)
	totalsLabelSyntax = compileLazily(`(?i)(^|[ (])(\pL{3}[_-]|(grand|sub)[_-]?)?(totals?|totale[ns]?|totaux|totaal|totalt|sum|(end|zwischen)?summe|summ?a|somm?[ae]|gesamt[a-z]*|ergebnis|razem|toplam|trailer|footer)([_-]\pL{3})?($|[ :(])`)
	reformattedSyntax = compileLazily(`^\d+[.,]0*$|\d{3}\.0$|^\d{1,3}([,.' ]\d{2,3})*[,.' ]\d{3}([.,]\d+)?$|^\$ ?\d[\d,.]*$|^\d[\d,.]*%$|^\d+([.,]\d+)?[Ee][+-]\d\d?$|` +
		`(^|[_ -])\d+\.0($|[_ -])|\d[.,]\d+[Ee]\+\d+|\b\d[Ee]\+\d\d\b|^(\d\d?-[A-Za-z]{3}(-\d\d)?|(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)-\d\d|[\d./-]+ 0?0:00(:00)?)$`)
	// missingPartSyntax matches a marker of a missing value between the other parts of an ID.
	missingPartSyntax = compileLazily(`(^|[^\pL\d])([Nn]ull|NULL|[Nn]one|NONE|false|False|FALSE|(?i:undefined|notprovided))($|[^\pL\d])|<NA>|\\N\b|\[object \w+\]|\(blank\)|#[¡¿]?[\p{Lu}/0_]+[!?]|#N/A|\bErr:\d{3}`)
	// shortMarkerSyntax matches the markers that random text has too often. A word after one makes it a name, such as nan-bakery.
	shortMarkerSyntax = compileLazily(`(^|[^\pL\d])((nan|nil)($|[^\pL\d_ -]|[_ -]([^a-z]|[a-z]{0,3}($|[^a-z])))|(NaN|NaT)($|[^\pL\d])|NAN$)|[a-z\d](None|NULL)$|[A-Za-z\d](null|undefined)$`)
	// base64Syntax matches at least 60 bits in either alphabet.
	base64Syntax = compileLazily(`^[\w+/-]{10,}=*$`)
	// regularPartSyntax matches a part of an ID that is a word, a number, camelCase, or a code in one letter case.
	regularPartSyntax = compileLazily(`^(([A-Z]?[a-z]{3,})([A-Z][a-z]{3,}|NULL|NaN|NaT)*\d*|\d+None|\d*(NaN|NaT)|[A-Z\d]+(null|undefined)|[A-Z\d]+|[a-z\d]+|[A-Z][a-z]+)$`)
	// shortWordsSyntax matches camelCase with words that are too short for regularPartSyntax, such as eBayPayOut. Random text has
	// such letter case too, so each word must be pronounceable.
	shortWordsSyntax = compileLazily(`^([a-z]|my|[ei]?[A-Z]{2,4}|` + strings.ToLower(wordPattern) + `)?` + wordPattern + `((To|2)?` + wordPattern + `)+(ID|Id|No|\d*)$`)
	lostWordSyntax   = compileLazily(`(^|\s)\?{3,}(\s|$)`)
)

// maxShortNumberLength covers the reformatted IDs with only hyphens, such as 18-Jan-27 and 1E-05.
const maxShortNumberLength = 9

// CheckCell refuses a value of the named field, which must not be empty, that a program has
// replaced or wrapped. It repairs none: a changed request ID would be paid a second time.
func CheckCell(field, value string) error {
	isIdentifier := slices.Contains([]string{"request_id", "replaces", "account", "debtor_account", "bank_code", "end_to_end_id", "creditor_reference"}, field)
	switch first := value[0]; {
	case (first == '#' || strings.HasPrefix(value, "Err:")) && errorValueSyntax().MatchString(value):
		return fmt.Errorf("%.40q is a spreadsheet error value; correct the cell and export the file again", value)
	case first == '\'' && isIdentifier, (first == '\'' || first == '=') && textGuardSyntax().MatchString(value):
		return fmt.Errorf(`%.80q has a spreadsheet's text marker, ' or ="…"; export the value without it`, value)
	case !isDigit(first) && !isDigit(value[len(value)-1]) && isNullMarker(field, value):
		return fmt.Errorf("%.40q is a program's marker of a missing value; fill in the value, or leave an optional one empty", value)
	case !isDigit(first):
	case strings.ContainsAny(value, "Ee") && scientificSyntax().MatchString(value), isIdentifier && strings.ContainsAny(value, ".,") && floatSyntax().MatchString(value):
		return fmt.Errorf("%.40q is a value that a spreadsheet has rounded to scientific notation, or reformatted as a number; use the original file, or import the column as text", value)
	}
	return nil
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

// isNullMarker is true for NULL, and for "None None" from two missing parts of a name.
func isNullMarker(field, value string) bool {
	isName := field == "beneficiary" && slices.Contains(markerLikeNames, value)
	isTyped := field == "reference" && (value == "none" || !strings.ContainsFunc(value, unicode.IsLetter) || strings.EqualFold(value, "n/a"))
	for word := range strings.FieldsSeq(strings.ReplaceAll(value, "[object Object]", "undefined")) {
		word = strings.Trim(word, "<>()[],")
		if !slices.ContainsFunc(nullMarkers, func(marker string) bool { return len(marker) == len(word) && strings.EqualFold(marker, word) }) {
			return false
		}
	}
	return !isName && !isTyped
}

// isRandomToken exempts base64, which starts with "--" or contains "_NaN" by chance.
func isRandomToken(text string) bool {
	return base64Syntax().MatchString(text) && hasIrregularPart(text)
}

func hasIrregularPart(text string) bool {
	return slices.ContainsFunc(splitParts(text), func(part string) bool {
		return !regularPartSyntax().MatchString(part) && !shortWordsSyntax().MatchString(part)
	})
}

// IsTotalsLabel is true for "Total", "TOTAL_EUR" and "key-0 Total", but not for "total-1" or "payout:total-wine:7".
func IsTotalsLabel(text string) bool {
	return (strings.ContainsAny(text, " :(") || !strings.ContainsFunc(text, unicode.IsDigit)) && totalsLabelSyntax().MatchString(text)
}

// IsOrderNumber is true for the numbers that shops give their orders, such as #1001.
func IsOrderNumber(text string) bool {
	return strings.HasPrefix(text, "#") && orderNumberSyntax().MatchString(text)
}

// CheckRequestID refuses an ID, which must not be empty, that is evidently not the one that the payout was given.
func CheckRequestID(id string) error {
	var cause string
	// The searches for single characters spare a usual ID the patterns, which would triple the time of validation.
	mayBeComment := strings.ContainsAny(id[:1], "#/-<;%!*~>") || strings.Contains(id, " ")
	mayBeReformatted := len(id) <= maxShortNumberLength || strings.ContainsAny(id, ".,' $%+")
	switch {
	case mayBeComment && commentSyntax().MatchString(id) && !isRandomToken(id) && !IsOrderNumber(id):
		return fmt.Errorf("%q looks like a comment, but a payout file has none; delete the row if it is not to be paid", id)
	case IsTotalsLabel(id) && !isRandomToken(id):
		return fmt.Errorf("%q looks like the label of a totals row; delete the row, and state the totals with --expect-total", id)
	case mayBeReformatted && reformattedSyntax().MatchString(id):
		cause = "looks like a number or a date that a program has reformatted"
	case strings.ContainsAny(id[:1]+id[len(id)-1:], "\"'`"):
		cause = "starts or ends with a quote"
	default:
		return CheckMissingID(id)
	}
	return newChangedIDError(id, cause)
}

func newChangedIDError(id, cause string) error {
	return fmt.Errorf("%q %s; supply the original ID as text, but if the payout was ever sent under this one, first run `custody cancel --expected`, since a changed ID pays it twice", id, cause)
}

// CheckFirstCell refuses a row that a comment marker has disabled, whichever column comes first.
func CheckFirstCell(cell string) error {
	if lineCommentSyntax().MatchString(cell) && !IsOrderNumber(cell) && !isRandomToken(cell) {
		return fmt.Errorf("row starts with %.40q, which looks like a comment; delete the row if it is not to be paid", cell)
	}
	return nil
}

// CheckEncoding refuses text in which a program has replaced letters. A name has no question mark of its own.
func CheckEncoding(text string, isName bool) error {
	if strings.Contains(text, "?") && (isName || lostWordSyntax().MatchString(text)) {
		return fmt.Errorf("%.80q has a question mark, which a program writes for a letter that its encoding lacks; export the file as UTF-8", text)
	}
	return nil
}
