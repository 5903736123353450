package lint

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

// Objection is a reason not to sign a new payout. The user overrides it by accepting Value.
type Objection struct {
	Field, Value string
	Cause        error
}

// ListObjections makes the checks that the reader of payout files and the gateway share. payout must be normalized.
// The bank's ledger does not make them, since the user may have overridden each.
func ListObjections(payout *receipt.Payout) (objections []Objection) {
	addObjection := func(field, value string, cause error) {
		if cause != nil {
			objections = append(objections, Objection{field, value, cause})
		}
	}
	addObjection("request_id", payout.RequestID, CheckMissingID(payout.RequestID))
	for _, name := range [...][2]string{{"beneficiary", payout.Beneficiary}, {"executing_bank", payout.ExecutingBank}, {"debtor_name", payout.DebtorName},
		{"beneficiary_ultimate_name", payout.UltimateBeneficiary}, {"debtor_ultimate_name", payout.UltimateDebtor}} {
		addObjection(name[0], name[1], checkMissingName(name[1]))
		addObjection(name[0], name[1], checkDoubleDecoding(name[1]))
	}
	addObjection("reference", payout.Reference, checkDoubleDecoding(payout.Reference))
	addObjection("account", payout.Account, account.CheckCountry(payout.Account))
	addObjection("debtor_account", payout.DebtorAccount, account.CheckCountry(payout.DebtorAccount))
	switch payout.Scheme {
	case scheme.SEPA:
		addObjection("debtor_account", payout.DebtorAccount, scheme.CheckDebtorAddress(payout))
	case scheme.General:
		system := cmp.Or(payout.ClearingSystem, string(account.FindNationalSystem("", payout.BIC)))
		addObjection("account", payout.Account, account.CheckWithoutBankCode(payout.Account, payout.BankCode, system, payout.Amount.Currency))
		addObjection("debtor_account", payout.DebtorAccount, account.CheckWithoutBankCode(payout.DebtorAccount, payout.DebtorBankCode, payout.DebtorClearingSystem, payout.Amount.Currency))
	}
	return objections
}

// markerParts spares a usual ID the patterns of its markers, each of which contains one of these in lower case.
var markerParts = []string{"null", "none", "nan", "nat", "nil", "undefined", "notprovided", "false", "err:"}

func mayContainMarker(id string) bool {
	id = strings.ToLower(id)
	return strings.ContainsAny(id, `#[<(\`) || slices.ContainsFunc(markerParts, func(part string) bool { return strings.Contains(id, part) })
}

// CheckMissingID refuses an ID that a program has built from a missing value. Every such payout
// gets the same ID, so a later debt with equal fields counts as a retry, and is never paid.
func CheckMissingID(id string) error {
	isFiller := len(id) >= len("XXX") && strings.Trim(id, "0Xx{-}") == ""
	// PHP, Ruby and the shell format a missing value as nothing, which leaves only the prefix.
	lastPart := id[strings.LastIndexByte(id, ':')+1:] // A random part before a colon excuses nothing.
	isBarePrefix := strings.TrimRight(id, "-_:/") != id && (!hasIrregularPart(lastPart) || !strings.ContainsFunc(lastPart, unicode.IsDigit) && !isRandomToken(id))
	switch {
	case isFiller, account.IsPlaceholder(id):
		return newChangedIDError(id, "marks a missing value")
	case isBarePrefix:
		return newChangedIDError(id, "ends with a separator, so its number is missing")
	case strings.Contains(id, nilUUID), mayContainMarker(id) && (missingPartSyntax().MatchString(id) || shortMarkerSyntax().MatchString(id) && !isRandomToken(id)):
		return newChangedIDError(id, "contains a program's marker of a missing value")
	}
	return nil
}

const nilUUID = "00000000-0000-0000-0000-000000000000"

func checkMissingName(name string) error {
	if name == "" || slices.Contains(markerLikeNames, name) {
		return nil
	}
	hasOnlyPlaceholders := true
	for word := range strings.FieldsSeq(name) {
		hasOnlyPlaceholders = hasOnlyPlaceholders && account.IsPlaceholder(word)
	}
	if hasOnlyPlaceholders || account.IsPlaceholder(name) || isNullMarker("", name) {
		return fmt.Errorf("%.40q is a marker of a missing value", name)
	}
	return nil
}

// checkDoubleDecoding refuses UTF-8 that a program has read as Windows-1252. Correct text can have
// such bytes too, as NESTLÉ® does, but they then encode a rare letter.
func checkDoubleDecoding(text string) error {
	if utf8.RuneCountInString(text) == len(text) {
		return nil
	}
	original, err := charmap.Windows1252.NewEncoder().String(text)
	isRare := func(r rune) bool {
		return 0x180 <= r && r < 0x386 && !strings.ContainsRune("ȘșȚț", r) || 0x680 <= r && r < 0x800
	}
	if err == nil && utf8.ValidString(original) && !strings.ContainsFunc(original, isRare) {
		return fmt.Errorf("%.80q is probably %.80q, whose UTF-8 a program has read as Windows-1252", text, original)
	}
	return nil
}
