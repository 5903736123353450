package iso20022

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/receipt"
)

const (
	// minCutLength is the length of the shortest field to which a bank cuts a text, less the spaces and punctuation of a usual one.
	minCutLength = 28
	// bankCodeLength is the length of a BIC without its branch.
	bankCodeLength = 8
)

// returnDetail is a value of the original payment that a TxInf can quote.
type returnDetail struct {
	// getExpected returns "" if the payout lacks the value, which a bank may then have added.
	getExpected func(payout *receipt.Payout, acceptedAt time.Time) string
	isMatch     func(quoted, expected string) bool
}

// returnDetails is indexed by the path in a TxInf.
var returnDetails = buildReturnDetails()

func buildReturnDetails() map[string]returnDetail {
	details := map[string]returnDetail{}
	addField := func(getField func(*receipt.Payout) string, isMatch func(quoted, expected string) bool, paths ...string) {
		for _, path := range paths {
			details[path] = returnDetail{func(payout *receipt.Payout, _ time.Time) string { return getField(payout) }, isMatch}
		}
	}
	// RtrChain has the parties of the return itself, whose creditor is the original debtor.
	addName := func(getName func(*receipt.Payout) string, original, reversed string) {
		addField(getName, isSameText, "OrgnlTxRef/"+original+"/Nm", "OrgnlTxRef/"+original+"/Pty/Nm", "RtrChain/"+reversed+"/Pty/Nm")
	}
	addName(func(p *receipt.Payout) string { return p.Beneficiary }, "Cdtr", "Dbtr")
	addName(func(p *receipt.Payout) string { return p.DebtorName }, "Dbtr", "Cdtr")
	addName(func(p *receipt.Payout) string { return p.UltimateBeneficiary }, "UltmtCdtr", "UltmtDbtr")
	addName(func(p *receipt.Payout) string { return p.UltimateDebtor }, "UltmtDbtr", "UltmtCdtr")
	addAgent := func(getBIC, getCode func(*receipt.Payout) string, original, reversed string) {
		for _, agent := range []string{"OrgnlTxRef/" + original + "/FinInstnId/", "RtrChain/" + reversed + "/FinInstnId/"} {
			addField(getBIC, isSameBank, agent+"BICFI", agent+"BIC")
			addField(getCode, isSameText, agent+"ClrSysMmbId/MmbId")
		}
	}
	addAgent(func(p *receipt.Payout) string { return p.BIC }, func(p *receipt.Payout) string { return p.BankCode }, "CdtrAgt", "DbtrAgt")
	addAgent(func(p *receipt.Payout) string { return p.ExecutingBank }, func(p *receipt.Payout) string { return p.DebtorBankCode }, "DbtrAgt", "CdtrAgt")
	addField(func(p *receipt.Payout) string { return p.Reference }, isSameText, "OrgnlTxRef/RmtInf/Ustrd", "OrgnlTxRef/RmtInf/Strd/AddtlRmtInf")
	addField(func(p *receipt.Payout) string { return p.CreditorReference }, isSameText, "OrgnlTxRef/RmtInf/Strd/CdtrRefInf/Ref")
	addField(func(p *receipt.Payout) string { return p.Purpose }, isSameText, "OrgnlTxRef/Purp/Cd")
	addField(func(p *receipt.Payout) string { return p.CategoryPurpose }, isSameText, "OrgnlTxRef/PmtTpInf/CtgyPurp/Cd")
	addField(func(p *receipt.Payout) string { return p.ExecutionDate }, isNotBefore, "OrgnlTxRef/ReqdExctnDt", "OrgnlTxRef/ReqdExctnDt/Dt", "OrgnlTxRef/ReqdExctnDt/DtTm")
	for _, path := range []string{"OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt", originalCreationPath} {
		details[path] = returnDetail{formatEarliestDay, isNotBefore}
	}
	return details
}

// formatEarliestDay returns the day of acceptedAt in the westernmost time zone.
func formatEarliestDay(_ *receipt.Payout, acceptedAt time.Time) string {
	return acceptedAt.UTC().Add(-12 * time.Hour).Format(time.DateOnly)
}

// isNotBefore compares an ISO 8601 date or time with a date.
func isNotBefore(quoted, day string) bool { return quoted >= day }

// isSameBank ignores the branch. It is true if expected is a bank's name instead of its BIC.
func isSameBank(quoted, expected string) bool {
	return !bicSyntax.MatchString(expected) || strings.HasPrefix(strings.ToUpper(quoted), expected[:bankCodeLength])
}

// isSameText ignores what banks change in a text: letter case, accents, spaces, punctuation and the end of a long one.
func isSameText(quoted, expected string) bool {
	quoted, expected = foldText(quoted), foldText(expected)
	return quoted == expected || len(quoted) >= minCutLength && strings.HasPrefix(expected, quoted)
}

func foldText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, norm.NFD.String(text))
}

// CheckDetails returns an error if r quotes a party, a bank, a reference or a date that does not fit
// payout, which no bank got before acceptedAt.
func (r *Return) CheckDetails(payout *receipt.Payout, acceptedAt time.Time) error {
	for _, quoted := range r.details {
		detail := returnDetails[quoted.path]
		if expected := detail.getExpected(payout, acceptedAt); expected != "" && quoted.text != NotProvided && !detail.isMatch(quoted.text, expected) {
			return fmt.Errorf("%s is %.140q, which does not fit the payout's %q, so this may be the return of another payment; %s", quoted.path, quoted.text, expected, ManualReturnHint)
		}
	}
	return nil
}
