package lint

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/bojanz/currency"
)

const powerOfTenPattern = `(?:100|10{0,2}(?:[,.'’ ]?000)+|0[.,]0*1)`

var (
	// unitWordSyntax matches a result of splitWords that names a fraction or a multiple of a currency's unit.
	unitWordSyntax = compileLazily(`(?:^| )(?:(?:euro|dollar)?(?:cents?|cent(?:ime|avo)s?|centen)|c[eé]ntimos?|centesimi|centbetr\pL+|pence|penny|pennies|pais[ae]|rappen|kobo|kope[ck]+s?|grosz[ey]?|[öø]re|` +
		`minor(?:units?)?|(?:smallest|lowest|base|fractional)(?: currency)? (?:units?|denomination)|sub ?units?|(?:hundred|thousand)(?:th)?s|thousand|[mb]illions?|lakhs?|crores?|micros|satoshis?|` +
		`tausend|tusental|tsd|mio|mln|millionen|milliers?|migliaia|тыс|млн|[kmt](?:eur|usd|gbp|chf|sek|nok|dkk|pln)|tkr|gbx|zac|implied decimals?|\pL*x ?1(?:0+| 000)|10{2,}(?:x|s|ths)|000s|` +
		`(?:by|times|units of) 1(?:0+| 000)|(?:in|en|euro?|usd|gbp|chf) (?:fils|cts?|k|mn?|bn|mil|miles|mille))(?: |$)`)
	// unitSymbolSyntax matches forms such as ¢, €'000, (000), k€, $m, 1/100 and GBp.
	unitSymbolSyntax = compileLazily(`¢|\b000['’]s\b|\b(?:EUR|GBP|CHF|USD) (?:MM|mm)(?:$|[^\w/-])|[千万萬천만][元円원]|(?:^|\D)['’‘(\p{Sc}] ?000\b|[A-Z]{3} 000\b|\b[kKTmM]\p{Sc}|\p{Sc} ?(?:[kKmM]|mn|MM|mm|bn)\b|` +
		`\b1/10{2,}\b|[×*] ?10{2,}\b|\b(?:GBp|USc|USd|ZAc)\b|\bin 1[,.' ]?000\b`)
	currencyPattern = `(?:\b(?:` + strings.Join(currency.GetCurrencyCodes(), "|") + `|(?i:eur|usd|gbp|chf|euros?|dollars?))|\p{Sc})`
	// numericUnitSyntax captures a power of ten beside a currency, as in "EUR 1,000" and "0.01 EUR".
	numericUnitSyntax = compileLazily(`(` + currencyPattern + `[ (/,;]*` + powerOfTenPattern + `)(?:$|[)",;]\D|[).,;]$|\. )|(?:^|[^\d.,'’ ]|\D[ ,])(` + powerOfTenPattern + ` ?` + currencyPattern + `)(?:$|\PL)`)
	// figureSyntax matches a label after which a number is no unit.
	figureSyntax = compileLazily(`(?i)\b(?:total(?: amount| value)?\b(?: amounts)?|sum|summe|fee|balance|limit|business unit)\b`)
	// statedUnitSyntax matches a result of splitWords that says what the amounts are in.
	statedUnitSyntax = compileLazily(`\b(?:amounts|values|figures)(?: are)? in \pL+`)
	camelCaseSyntax  = compileLazily(`(\p{Ll})(\p{Lu})`)
)

// CheckUnit refuses a title, or the name of an amount's column, that gives amounts another unit than their currency's.
func CheckUnit(text string) error {
	words := strings.ReplaceAll(splitWords(text+" , "+camelCaseSyntax().ReplaceAllString(text, "$1 $2")), "per cent", "percent")
	unit := cmp.Or(strings.TrimSpace(unitWordSyntax().FindString(words)), unitSymbolSyntax().FindString(text))
	label := figureSyntax().FindString(text)
	if match := numericUnitSyntax().FindStringSubmatch(text); match != nil && (label == "" || strings.HasSuffix(label, "s")) {
		unit = cmp.Or(unit, match[1], match[2])
	}
	if len(FindMentions(text)) == 0 && !strings.Contains(words, "currenc") && !strings.Contains(words, "whole") {
		unit = cmp.Or(unit, statedUnitSyntax().FindString(words))
	}
	if unit == "" {
		return nil
	}
	return fmt.Errorf("%.80q says %q, but an amount must be in whole units of its currency; export the amounts in whole units", text, unit)
}
