package payoutfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A row is signed only if each of its columns is understood: it is a field, is empty, has a
// harmless name, or says the same payable thing in every row. No list of suspicious names is
// complete, so the patterns for those never let a column with a value pass.

const (
	partyWords  = `(beneficiary|payee|recipient|vendor|supplier|merchant|customer|employee|contact|billing|shipping)`
	numberWords = `(id|no|nr|num|number|ref|reference|code)`
	// payoutWords name the row's payment, or the debt that it settles.
	payoutWords = `(payment|payout|row|transaction|transfer|invoice|order|bill)?`
	// bankCodeWords are harmless only with roleBankCode, for which checkValue proves that the code adds nothing to the account.
	bankCodeWords = `(bank)?(bic|swift|bicswift|swiftbic|sortcode|routing|aba|blz|bsb|ifsc)(code|no|number)?|bank(code|name)|branchcode`

	affirmativeValues = `yes|y|true|t|1|x|ok|ja|oui|wahr|vrai|✓|✔|✅|☑`
	approvedValues    = `approved|authori[sz]ed|released`
)

// These patterns match the results of foldName.
var (
	harmlessNameSyntax = compileLazily(`^(` + partyWords + `?((street|postal)?address(line)?\d?|street|city|town|zip(code)?|post(al)?code|(state(or)?)?province|region|` +
		`country(code)?|email(address)?|(tele|mobile)?phone(no|number)?|mobile|(vat|tax)(id|no|number)|` +
		bankCodeWords + `)|` +
		partyWords + numberWords + `|(billing|shipping|address)state|(cost(centre|center)|department|project|businessunit)(name|` + numberWords + `)?|` +
		`(invoice|order|purchaseorder|po)(date|` + numberWords + `)?|(row|line)(no|nr|num|number)?|no|nr|index|unnamed0|created(at|on|date))$`)
	bankCodeNameSyntax = compileLazily(`^` + partyWords + `?(` + bankCodeWords + `)$`)

	// fieldLikeNameSyntax includes the payer's columns, which often hold an account.
	fieldLikeNameSyntax = compileLazily(`replac|reissu|resen[dt]|retry|supersed|correct|orig|previous|parent|account|acct|iban|konto|bank|payby|due|deadline|expir|valid|` +
		`execut|amount|amt|total|currenc|ccy|beneficiar|payee|recipient|requestid|keyid|reference|` + payerWords)
	payerNameSyntax      = compileLazily(payerWords)
	statusLikeNameSyntax = compileLazily(`stat(us|ut|e|o)|estado|approv|authori|review|releas|h[eo]ld|block|stop|freez|frozen|suspend|cancel|void|reject|revers|delet|` +
		`disput|paid|pay$|payable|skip|exclu|inclu|activ|enabl|flag|direction|debit|credit|drcr|^sign$|^test|settled|complete|processed|sent|done|` +
		`lock|disabl|verif|ignor|duplic|confirm|checked|omit|paus|defer|archiv|remov|fraud|sanction|eligib|ready`)
	unitLikeNameSyntax = compileLazily(`unit|scale|multipl|factor|exponent|decimals|precision|denomination|cents|minor`)

	// statusLikeValueSyntax matches the results of foldValue.
	statusLikeValueSyntax = compileLazily(`^(` + affirmativeValues + `|` + approvedValues + `|` + stopWords +
		`|no|n|false|pending|completed?|settled|processed|sent|done|debit|credit|in|out|[^\pL\d]+)$`)
	regionCodeSyntax  = compileLazily(`^(A[BKLRZ]|BC|C[AOT]|D[CE]|FL|GA|HI|I[ADLN]|K[SY]|LA|M[ABDEINOST]|N[BCDEHJLMSTUVY]|O[HKNR]|P[AER]|QC|RI|S[ACDK]|T[NX]|UT|V[AT]|W[AIVY]|YT|ACT|NSW|QLD|TAS|VIC)$`)
	flagValueSyntax   = compileLazily(`^(0|-?1)([.,]0+)?$`)
	messageTypeSyntax = compileLazily(`^custody/payout/v\d$`)
)

const payerWords = `payer|debtor|sender|originator|^from`

// payableValues gives, for the names of each kind of status column, the values that permit payment.
// Debit and credit are missing, because either is money going out on one side of the books.
var payableValues = []struct{ nameSyntax, valueSyntax lazySyntax }{
	{
		compileLazily(`^` + payoutWords + `(status|state)$`),
		compileLazily(`^(` + approvedValues + `|ok|confirmed|ready( to pay| for payment)?|to pay|new|open|due|overdue|unpaid|payable|pending|queued|scheduled|active)$`),
	},
	{
		compileLazily(`^` + payoutWords + `((approval|authori[sz]ation|review)(status|state)?|(is|okto)?(approved|authori[sz]ed|released|pay|payable|include|active|enabled))$`),
		compileLazily(`^(` + approvedValues + `|` + affirmativeValues + `)$`),
	},
	{
		compileLazily(`^` + payoutWords + `(is)?((on)?hold|held|blocked|cancell?ed|void(ed)?|deleted|rejected|paid|test|donotpay)(flag)?$`),
		compileLazily(`^(no|n|false|f|0|nein|non|falsch|faux)$`),
	},
	{
		compileLazily(`^` + payoutWords + `(direction|type|inout)$`),
		compileLazily(`^(out|outgoing|outbound|outflow|payout|(sepa )?credit transfer)$`),
	},
}

var affirmativeValueSyntax = compileLazily(`^(` + affirmativeValues + `)$`)

// foldValue removes letter case, invisible characters and the choice of word separators. Unlike
// splitWords it keeps symbols, since a check mark or a question mark changes a status.
func foldValue(value string) string {
	value = strings.ToLower(strings.ReplaceAll(removeInvisible(value), "\ufe0f", ""))
	return strings.Join(strings.Fields(strings.ReplaceAll(value, "_", " ")), " ")
}

// columnValues summarizes the cells of a column that are not empty.
type columnValues struct {
	count int
	// first is on firstLine. other is the first that differs from it, on otherLine if that is not 0.
	first, other         string
	firstLine, otherLine int
	// hasNonRegion is true if a value is no code of a state or a province.
	hasNonRegion bool
	// hasNonType is true if a value is not the type of a message, which JSON Lines of messages have.
	hasNonType bool
	// hasNonFlag is true if a value is neither 0 nor 1.
	hasNonFlag bool
}

func (v *columnValues) addValue(value string, line int) {
	if value == "" || value == "[]" || value == "{}" {
		return
	}
	v.count++
	v.hasNonRegion = v.hasNonRegion || !regionCodeSyntax().MatchString(value)
	v.hasNonType = v.hasNonType || !messageTypeSyntax().MatchString(value)
	v.hasNonFlag = v.hasNonFlag || !flagValueSyntax().MatchString(value)
	switch {
	case v.count == 1:
		v.first, v.firstLine = value, line
	case v.otherLine == 0 && value != v.first && foldValue(value) != foldValue(v.first):
		v.other, v.otherLine = value, line
	}
}

// describeValues says why the values of a column are not one payable value.
func (v *columnValues) describeValues(rowCount int) string {
	switch {
	case v.otherLine > 0:
		return fmt.Sprintf("has %.40q on line %d and %.40q on line %d", v.first, v.firstLine, v.other, v.otherLine)
	case v.count < rowCount:
		return fmt.Sprintf("has %.40q on line %d, but is empty in %d rows", v.first, v.firstLine, rowCount-v.count)
	}
	return fmt.Sprintf("has %.40q in every row, which is not known to permit payment", v.first)
}

// hasPaymentRelatedName reports whether the column is not ignored, and looks like a field, a status or a unit.
func (c *unsignedColumn) hasPaymentRelatedName() bool {
	name := foldName(c.name)
	return !c.isAccepted && !harmlessNameSyntax().MatchString(name) &&
		(c.role != roleOther || fieldLikeNameSyntax().MatchString(name) || statusLikeNameSyntax().MatchString(name) || unitLikeNameSyntax().MatchString(name))
}

// findObjection returns why the column of a file with rowCount rows refuses it, or "".
func (c *unsignedColumn) findObjection(rowCount int, isSigning bool) string {
	name, values := foldName(c.name), &c.values
	switch {
	case c.role == roleUnchecked:
		return ""
	case c.role == roleAccount && values.count > 0:
		return "would not be signed; name it account if it is the beneficiary's account, and delete it otherwise"
	case c.role == roleRestriction && values.count > 0:
		return "would not be signed; name it executing_bank, pay_by or replaces if it restricts the payment, and delete it otherwise"
	case !isSigning || c.isAccepted:
		return ""
	case findUnit(c.name) != "" && (values.count > 0 || strings.Contains(name, "amount") || isUnitValue(c.name)):
		return "names a unit, but an amount must be in whole units of its currency; convert the amounts if they are not, and delete the column"
	case values.count == 0, harmlessNameSyntax().MatchString(name), c.name == "#", name == "state" && !values.hasNonRegion, name == "type" && !values.hasNonType:
		return ""
	}
	isFlag := !values.hasNonFlag && (values.otherLine > 0 || values.count < rowCount)
	isStatus := isFlag || c.role == roleStatus || c.role == roleApproval || c.role == roleStop || statusLikeNameSyntax().MatchString(name) ||
		statusLikeValueSyntax().MatchString(foldValue(values.first)) && values.first != "1" || statusLikeValueSyntax().MatchString(foldValue(values.other)) && values.other != "1"
	for _, kind := range payableValues {
		if kind.nameSyntax().MatchString(name) && values.count == rowCount && values.otherLine == 0 && kind.valueSyntax().MatchString(foldValue(values.first)) {
			return ""
		}
	}
	switch {
	case c.role == roleBankCode || fieldLikeNameSyntax().MatchString(name):
		return "looks like a field, but would not be signed; give it the field's exact name (" + strings.Join(fieldNames[:], ", ") + "), or delete it if it is none"
	case isStatus:
		return "looks like a status, an approval, a hold or a direction, and " + values.describeValues(rowCount) + "; delete the rows that are not to be paid, and then the column"
	case unitLikeNameSyntax().MatchString(name), isUnitValue(values.first):
		return "looks like a unit, but an amount must be in whole units of its currency; convert the amounts if they are not, and delete the column"
	}
	return fmt.Sprintf("is unknown, and would not be signed; if it has no bearing on the payment, pass --ignore-column %.64q", c.name)
}

// checkColumns returns one error that names every column which refuses a file with rowCount rows.
func (l *layout) checkColumns(rowCount int) error {
	var lines []string
	for _, column := range l.unsignedColumns {
		if objection := column.findObjection(rowCount, l.options.isSigning); objection != "" {
			lines = append(lines, fmt.Sprintf("column %.64q %s", column.name, objection))
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return errors.New(strings.Join(lines, "\n"))
}

// hasName compares names without letter case and word separators. It keeps symbols, which tell
// "Amount (€)" from "Amount".
func hasName(names []string, name string) bool {
	simplify := func(text string) string {
		return nameSeparatorRemover.Replace(strings.Join(strings.Fields(removeInvisible(text)), ""))
	}
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(simplify(other), simplify(name)) })
}

var nameSeparatorRemover = strings.NewReplacer("_", "", "-", "")
