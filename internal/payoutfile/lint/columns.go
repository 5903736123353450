package lint

import (
	"fmt"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/receipt"
)

const (
	partyWords  = `(beneficiary|payee|recipient|vendor|supplier|merchant|customer|employee|contact|billing|shipping)`
	numberWords = `(id|no|nr|num|number|ref|reference|code)`
	// payoutWords name the row's payment, or the debt that it settles.
	payoutWords       = `(payment|payout|row|transaction|transfer|invoice|order|bill)?`
	affirmativeValues = `yes|y|true|t|1|x|ok|ja|oui|wahr|vrai|✓|✔|✅|☑`
	negativeValues    = `no|n|false|f|0|nein|non|falsch|faux`
	approvedValues    = `approved|authori[sz]ed|released`
)

// The patterns for names match the results of FoldName. Only the first two let a column pass.
var (
	harmlessNameSyntax = compileLazily(`^(` + partyWords + `?((street|postal)?address(line)?\d?|street|city|town|zip(code)?|post(al)?code|(state(or)?)?province|region|` +
		`country(code)?|email(address)?|(tele|mobile)?phone(no|number)?|mobile|(vat|tax)(id|no|number))|` +
		partyWords + numberWords + `|(billing|shipping|address)state|(cost(centre|center)|department|project|businessunit)(name|` + numberWords + `)?|` +
		`(invoice|order|purchaseorder|po)(date|` + numberWords + `)?|(row|line)(no|nr|num|number)?|no|nr|index|unnamed0|created(at|on|date))$`)
	bankCodeNameSyntax = compileLazily(`^` + partyWords + `?((bank)?(bic|swift|bicswift|swiftbic|sortcode|routing|aba(rtn)?|blz|bsb|ifsc)(code|no|number)?|bank(code|name)|branchcode)$`)
	bankCodeHintSyntax = compileLazily(`sortcode|routing|^aba|rtn$|ifsc|transit|clearing|bankleitzahl|(bank|branch|institution)(code|id(entifier(value)?)?$|key|number|no$|nr$)|^(bank|branch)$`)
	bearingNameSyntax  = compileLazily(`replac|reissu|supersed|^orig|iban|(account|acct?|konto)(number|num|no|nr|optional)?$|(executing|paying|debit)bank|payby|due|amount|currenc|ccy|` +
		`stat(us|ut|e)$|status|approv|hold$|held|lock|cancel|void|paid|pay$|payable|verif|disabl|ignor|duplic|direction|debit|drcr|^units?$|scale|multipl|cents`)

	// stopValueSyntax matches a result of splitWords that says that a row is not to be paid, is incoming money, or has another unit.
	stopValueSyntax = compileLazily(`^(cancell?ed|void(ed)?|rejected|declined|failed|reversed|returned|deleted|blocked|(on )?hold|draft|duplicate|(already )?paid|(not |un)approved|` +
		`incoming|inbound|direct debit|credit (note|memo)|storniert|annul[ée]e?|(cancel|anul)ad[oa]|(in |euro? |usd )?(cents|pence|paise|minor units?|thousands|millions))$|(do not|don t) pay`)
	// stateValueSyntax matches the values of a flag or a status under any name.
	stateValueSyntax = compileLazily(`(?i)^(` + affirmativeValues + `|` + negativeValues + `|` + approvedValues + `|pending|completed?|debit|credit|[^\pL\d]+)$`)
	// codeValueSyntax matches the forms of national bank codes, of an IFSC, and of a BIC that is no word.
	codeValueSyntax = compileLazily(`^(\d[\d -]{1,10}\d|[A-Z]{6}(\d[A-Z\d]|[A-Z\d]{2}(XXX|\d{3}))|[A-Z]{4}0[A-Z\d]{6})$`)
)

// permittedValues gives, for the names of each kind of column, the values with which it passes. A status must have one
// of them in every row. Debit and credit are missing, because either is money going out on one side of the books.
var permittedValues = []struct {
	nameSyntax, valueSyntax lazySyntax
	isStatus, isFlag        bool
}{
	{compileLazily(`^state$`), compileLazily(`^(a[bklrz]|bc|c[aot]|d[ce]|fl|ga|hi|i[adln]|k[sy]|la|m[abdeinost]|n[bcdehjlmstuvy]|o[hknr]|p[aer]|qc|ri|s[acdk]|t[nx]|ut|v[at]|w[aivy]|yt|act|nsw|qld|tas|vic)$`), false, false},
	{compileLazily(`^type$`), compileLazily(`^custody/payout/v\d$`), false, false},
	{
		compileLazily(`^` + payoutWords + `(status|state)$`),
		compileLazily(`^(` + approvedValues + `|ok|confirmed|ready( to pay| for payment)?|to pay|new|open|due|overdue|unpaid|payable|pending|queued|scheduled|active)$`), true, false,
	},
	{compileLazily(`^` + payoutWords + `(direction|type|inout)$`), compileLazily(`^(out|outgoing|outbound|outflow|payout|(sepa )?credit transfer)$`), true, false},
	{
		compileLazily(`^` + payoutWords + `((approval|authori[sz]ation|review)(status|state)?|(is|okto)?(approved|authori[sz]ed|released|pay|payable|include|active|enabled))$`),
		compileLazily(`^(` + approvedValues + `|` + affirmativeValues + `)$`), true, true,
	},
	{compileLazily(`^` + payoutWords + `(is)?((on)?hold|held|blocked|cancell?ed|void(ed)?|deleted|rejected|paid|test|donotpay)(flag)?$`), compileLazily(`^(` + negativeValues + `)$`), true, true},
}

// Verdict says what to do about a column that is neither signed nor ignored.
type Verdict int

// The verdicts. Only ColumnPasses lets a file be signed, so the others differ only in their advice.
const (
	ColumnPasses Verdict = iota
	// ColumnIsUnknown shows no sign of bearing on the payment.
	ColumnIsUnknown
	// ColumnMayBear looks like a field, a status or a unit.
	ColumnMayBear
	// ColumnExcludesRows is a status by which some rows are no payouts.
	ColumnExcludesRows
)

// IsHarmlessName is true for an address, a contact or a number for bookkeeping.
func IsHarmlessName(name string) bool { return harmlessNameSyntax().MatchString(FoldName(name)) }

// IsBankCodeName reports whether name suggests a code of the beneficiary's bank.
func IsBankCodeName(name string) bool {
	return bankCodeNameSyntax().MatchString(FoldName(name)) || bankCodeHintSyntax().MatchString(FoldName(name))
}

// MayBearOnPayment reports whether name looks like a field, a status or a unit.
func MayBearOnPayment(name string) bool {
	return !IsHarmlessName(name) && (bearingNameSyntax().MatchString(FoldName(name)) || CheckUnit(name) != nil)
}

// MayBeBankCode reports whether value has the form of a bank code.
func MayBeBankCode(value string) bool { return codeValueSyntax().MatchString(value) }

// FindClearingSystem returns the kind of the bank codes in the column with foldedName, or "". Payment providers
// also say routing number and sort code for other countries' codes, so those names need their currency.
func FindClearingSystem(foldedName string, code receipt.Currency) account.ClearingSystem {
	switch domestic := account.GetDomesticSystem(code); {
	case strings.HasPrefix(foldedName, "aba"), strings.Contains(foldedName, "routing") && domestic == account.RoutingNumber:
		return account.RoutingNumber
	case strings.Contains(foldedName, "sortcode") && domestic == account.SortCode:
		return account.SortCode
	case strings.Contains(foldedName, "bsb"):
		return account.BSB
	case strings.Contains(foldedName, "blz"), foldedName == "bankleitzahl":
		return account.Bankleitzahl
	}
	return ""
}

// JudgeColumn takes a column's distinct values, of which none is empty, and whether every row has a value.
// A column of bank codes passes here, so the caller must compare each with its row's account.
func JudgeColumn(name string, values []string, isFull bool) Verdict {
	folded := FoldName(name)
	if len(values) == 0 && CheckUnit(name) == nil || name == "#" || IsHarmlessName(name) || bankCodeNameSyntax().MatchString(folded) {
		return ColumnPasses
	}
	var foldedValues []string
	for _, value := range values {
		// Symbols stay, since a check mark or a question mark changes a status.
		foldedValues = append(foldedValues, strings.ToLower(strings.NewReplacer("_", " ", "\ufe0f", "").Replace(value)))
	}
	foldedValues = slices.Compact(foldedValues)
	for _, kind := range permittedValues {
		if !kind.nameSyntax().MatchString(folded) {
			continue
		}
		otherCount := len(slices.DeleteFunc(slices.Clone(foldedValues), kind.valueSyntax().MatchString))
		if otherCount == 0 && (!kind.isStatus || isFull && len(foldedValues) == 1) {
			return ColumnPasses
		}
		if otherCount > 0 && (kind.isFlag || kind.isStatus && otherCount < len(foldedValues)) {
			return ColumnExcludesRows
		}
	}
	if MayBearOnPayment(name) || slices.ContainsFunc(values, func(value string) bool { return stateValueSyntax().MatchString(value) && value != "1" }) || values[0] == "1" && !isFull {
		return ColumnMayBear
	}
	return ColumnIsUnknown
}

// CheckUnsignedCell refuses a value, in a column that is neither signed nor ignored, that contradicts
// the payout of its row.
func CheckUnsignedCell(value string, payout *receipt.Payout) error {
	if iban, hasForm := receipt.NormalizeIBAN(value); hasForm && payout.Account != iban && account.IsIBAN(iban) && (payout.Account != "" || payout.Beneficiary != value && payout.Reference != value) {
		return fmt.Errorf("the IBAN %s would not be signed, and is not the row's account; if it is the beneficiary's, map it to account with --profile", iban)
	}
	if isDigit(value[len(value)-1]) && !strings.Contains(value, " ") {
		return nil // The usual number or code is spared the patterns.
	}
	if stopValueSyntax().MatchString(splitWords(value)) {
		return fmt.Errorf("%.40q marks the row as not to be paid, or gives its amount a unit; export only the rows that are to be paid, in whole units of their currency", value)
	}
	return nil
}
