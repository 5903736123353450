package payoutfile

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/internal/scheme"
)

const maxListedValues = 5

// fieldHints match the folded names of the columns that a draft proposes for a field. A request ID has none.
var fieldHints = [fieldCount]string{
	fieldAmount: `^(payment|payout|transfer|transaction|total)?amount($|[^c])|^(betrag|montant|import[eo]|bedrag)`, fieldCurrency: `^((payment|payout)?currency(code)?|ccy|währung|devise)$`,
	fieldBeneficiary: `^(account(holder)?|beneficiary|payee|recipient)?name(optional)?$|^(payee|recipient)$`, fieldReference: `^paymentreference$|note|memo|verwendungszweck`,
}

// quoteTexts returns TOML strings, separated by commas. The texts must be results of cleanText.
func quoteTexts(texts ...string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = strconv.QuoteToGraphic(text)
	}
	return strings.Join(quoted, ", ")
}

func (c *column) describeValues() string {
	return quoteTexts(c.samples[:min(len(c.samples), maxListedValues)]...)
}

// proposeColumn returns the column that evidently holds f, or nil. It never chooses among several candidates.
func (l *layout) proposeColumn(f field) *column {
	if named := l.findColumn(int(f)); named != nil {
		return named
	}
	candidates := slices.DeleteFunc(slices.Clone(l.columns), func(c *column) bool {
		isHinted := fieldHints[f] != "" && regexp.MustCompile(fieldHints[f]).MatchString(c.foldedName)
		isNamed := f >= fieldScheme && findField(c.name) == int(f)
		return !c.isUnexplained() || !isHinted && !isNamed && (f != fieldBankCode || !l.completesAccount(c))
	})
	if len(candidates) != 1 {
		return nil
	}
	return candidates[0]
}

// completesAccount reports whether c has national bank codes that the column of the accounts lacks.
func (l *layout) completesAccount(c *column) bool {
	accounts := l.findColumn(int(fieldAccount))
	if accounts == nil || !c.hasBankCodes || c.valueCount == 0 || findField(c.name) == int(fieldBIC) {
		return false
	}
	return accounts.valueCount == 0 || !account.IsIBAN(accounts.samples[0]) && !account.HasBankCode(accounts.samples[0], c.samples[0])
}

// addDraft appends a profile for the file to err, unless the user gave one. The draft does not load
// before the user has named the request ID's column, and has decided on each other column that has values and no harmless name.
func (l *layout) addDraft(err error) error {
	if !l.profile.isStandard || l.isInitiation {
		return err
	}
	var fields, requirements strings.Builder
	var ignored, listedKeys []string
	hasBankCode := l.proposeColumn(fieldBankCode) != nil
	for f := range fieldCount {
		switch c := l.proposeColumn(f); {
		case c != nil && (f != fieldScheme || l.profile.isPrivate() || c.valueCount > 0):
			listedKeys = append(listedKeys, simplifyName(c.name))
			fmt.Fprintf(&fields, "%s = %s\n", fieldNames[f], quoteTexts("{"+strings.NewReplacer("{", "", "}", "").Replace(c.name)+"}"))
		case f == fieldScheme:
			// A blank scheme would load, and show every payee to the parties.
			proposed := scheme.SEPA
			if hasBankCode {
				proposed = scheme.General
			}
			fmt.Fprintf(&fields, "scheme = %q # sepa for euro transfers, general for others; it hides the payees, so remove it only for rows that were signed without one\n", proposed)
		case f == fieldClearingSystem && hasBankCode:
			fields.WriteString("clearing_system = \"\" # the kind of bank_code, such as GBDSC, USABA, AUBSB or DEBLZ\n")
		case f == fieldRequestID:
			fields.WriteString("request_id = \"\" # the column with each payout's own permanent ID; a file without request IDs cannot be signed\n")
		case f <= fieldExecutingBank || f.isRequiredByScheme():
			fmt.Fprintf(&fields, "%s = \"\" # \"{COLUMN}\", or the value of every row\n", fieldNames[f])
		}
	}
	for _, c := range l.columns {
		if slices.Contains(listedKeys, simplifyName(c.name)) {
			continue
		}
		listedKeys = append(listedKeys, simplifyName(c.name))
		switch {
		case c.isIgnored, lint.IsHarmlessName(c.name):
			ignored = append(ignored, c.name)
		case c.valueCount == 0:
			fmt.Fprintf(&requirements, "%s = [\"\"]\n", quoteTexts(c.name))
		default:
			fmt.Fprintf(&requirements, "%s = [] # the first values in the file: %s\n", quoteTexts(c.name), c.describeValues())
		}
	}
	return fmt.Errorf("%w\n\nTo read the file as it is, save this draft, complete it, and pass it with --profile. Remove a column from [require] when you use it in [fields], "+
		"or move it to ignore if no value of it could change or forbid a payment.\n\nversion = %d\nignore = [%s]\n\n[fields]\n%s\n[require] # the values that permit payment\n%s",
		err, profileVersion, quoteTexts(ignored...), &fields, strings.TrimSpace(requirements.String()))
}
