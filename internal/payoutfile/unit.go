package payoutfile

import (
	"cmp"
	"slices"
	"strings"

	"github.com/bojanz/currency"
)

const (
	// unitWords name a fraction or a multiple of a currency's unit wherever they stand.
	unitWords = `(euro|dollar)?(cents?|centimes?|centavos?)|centbetr\pL+|eurocenten|centen|c[eé]ntimos?|centesimi|pence|penny|pennies|pais[ae]|rappen|kobo|kope[ck]+s?|grosz[ey]?|[öø]re|` +
		`(minor|smallest|lowest|base|fractional)( currency)? (units?|denomination)|minorunits?|sub ?units?|hundred(th)?s|thousand(th)?s?|[mb]illions?|lakhs?|lacs|crores?|` +
		`tausend|tsd|mio|mln|millionen|milliers?|migliaia|[kmt](eur|usd|gbp|chf|sek|nok|dkk|pln)|tkr|usd mm|euros? cts?|тыс|млн|копе\pL+|multiplied by 10+|without decimal (point|separator)|gbx|zac|implied decimals?|\pL*x ?1(0{2,}| 000)|x ?10|10{2,}x|10{2,}(th)?s|000s|` +
		`satoshis?|g?wei|(milli|micro|centi) ?(units?|dollars?|euros?|cents?)|micros|(divided?|multiply|scaled) by 1(0+| 000)|times 10{2,}`
	// shortUnitWords are units only beside a word for the amount, or in a cell of their own.
	shortUnitWords    = `minor|fils|sen|ore|cts?|k|p|mn?|bn|mills|mil|miles|mille`
	powerOfTenPattern = `(?:100|10{0,2}(?:[,.'’ ]?000)+|0[.,]0*1)`
)

var (
	currencyNamePattern = `(?:(?-i:` + strings.Join(currency.GetCurrencyCodes(), "|") + `)|eur|usd|gbp|chf|euros?|dollars?)`
	currencyPattern     = `(?:` + currencyNamePattern + `|\pL*\p{Sc})`
	// unitWordSyntax and unitValueSyntax match the results of splitWords.
	unitWordSyntax  = compileLazily(`(?:^| )(` + unitWords + `|(?:in|en|amounts?|units?|eur|usd|gbp|chf) (?:` + shortUnitWords + `))(?: |$)`)
	unitValueSyntax = compileLazily(`^(` + unitWords + `|minor|fils|cts)$`)
	// statedUnitSyntax captures the two words that a title states as the unit of its amounts.
	statedUnitSyntax = compileLazily(`(?:^| )(?:(?:amounts?|values?|figures|sums?|totals?|betr[aä]ge?|montants?|import[ei]s?|bedragen)(?: are| is| stated| shown| given| expressed)* (?:in|en)|` +
		`(?:expressed|denominated) in|in units of)(?: us| whole| full| major| the| local| original| payout| payment| each)* (\pL+)(?: (\pL+))?`)
	// wholeUnitSyntax matches the words after "amounts in" that name a whole unit, or no unit.
	wholeUnitSyntax = compileLazily(`^(euros?|dollars?|pounds?|sterling|francs?|franken|swiss|yen|yuan|rupees?|pesos?|kron[aeo]r?|z[lł]otys?|units?|currency|currencies|column|this|total|` +
		`(` + monthNames + `)\pL*|week)$`)
	// numericUnitSyntax captures a power of ten that a title states as the unit, as in "Amounts in EUR 1,000" and "Unit: 0.01 EUR".
	// After a label that may introduce something else, the number needs a currency.
	numericUnitSyntax = compileLazily(`(?i)(\b(?:amounts?|values?|figures|betr[aä]ge?|montants?|import[ei]s?|bedragen|expressed|denominated)(?: are| is| stated| shown| given)* (?:in|en)[ ,;]+(?:units of )?` +
		`(?:(?:` + currencyPattern + `[ /]?)?` + powerOfTenPattern + `|` + currencyPattern + ` ?[(/] ?` + powerOfTenPattern + `(?:[)",;]|$))|` +
		`(?:\( ?(?:in|en) |(?:^|[^\pL /] ?|\b(?:currency|amount|reporting) )units?:?[ ,;]+|\bamounts? \(|\bpayouts in )(?:` + currencyPattern + ` ?` + powerOfTenPattern + `|` + powerOfTenPattern + ` ?(?:` + currencyNamePattern + `\b|\pL*\p{Sc})))` +
		`(?:$|[^\d.,'’ /-]|[.,'’ ](?:\D|$))`)
	// totalAmountSyntax matches a label after which a number is a total.
	totalAmountSyntax    = compileLazily(`(?i)\btotal (amount|value)\b`)
	currencySymbolSyntax = compileLazily(`\p{Sc}`)
	camelCaseSyntax      = compileLazily(`(\p{Ll})(\p{Lu})`)
	// unitSymbolSyntax matches forms such as ¢, €'000, (000), k€, $m, 1/100 and GBp.
	unitSymbolSyntax = compileLazily(`¢|\b000['’]s\b|\b(?:EUR|GBP|CHF) (?:MM|mm)(?:$|[^\w/.-]|\.(?:\W|$))|[千万萬천만][元円원]|(?:^|\D)['’‘(\p{Sc}] ?000\b|[A-Z]{3} 000\b|\b[kKTmM]\p{Sc}|\p{Sc} ?(?:[kKmM]|mn|MM|mm|bn)\b|\b1/10{2,}\b|[×*] ?10{2,}\b|\b(?:GBp|USc|USd|ZAc)\b|\bin 1[,.' ]?000\b`)
)

// findUnit returns the part of a title or a column's name that gives amounts another unit, or "".
func findUnit(text string) string {
	words := strings.ReplaceAll(splitWords(text+" , "+camelCaseSyntax().ReplaceAllString(text, "$1 $2")), "per cent", "percent")
	for _, match := range statedUnitSyntax().FindAllStringSubmatch(splitWords(currencySymbolSyntax().ReplaceAllString(text, " currency ")), -1) {
		if !currency.IsValid(strings.ToUpper(match[1])) && !slices.ContainsFunc(match[1:], wholeUnitSyntax().MatchString) {
			return strings.TrimSpace(match[0])
		}
	}
	if match := numericUnitSyntax().FindStringSubmatch(totalAmountSyntax().ReplaceAllString(collapseSpaces(strings.ReplaceAll(text, "\t", ";")), "total")); match != nil {
		return match[1]
	}
	return cmp.Or(strings.TrimSpace(unitWordSyntax().FindString(words)), unitSymbolSyntax().FindString(text))
}

// isUnitValue reports whether a cell holds a unit, alone or with a currency. Other words make
// it a name or an address, such as Thousand Oaks.
func isUnitValue(value string) bool {
	if strings.ContainsAny(value, "23456789") {
		return false
	}
	var rest []string
	for word := range strings.FieldsSeq(splitWords(value)) {
		switch word {
		case "in", "of", "amount", "amounts", "us", "dollar", "dollars", "euro", "euros", "pounds", "rupees":
		default:
			if len(word) != 3 || !currency.IsValid(strings.ToUpper(word)) {
				rest = append(rest, word)
			}
		}
	}
	words := strings.Join(rest, " ")
	return unitValueSyntax().MatchString(words) || len(words) <= len("1 000") && unitSymbolSyntax().MatchString(value)
}
