package payoutfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bojanz/currency"
	"golang.org/x/text/unicode/norm"
)

// maxCurrencyDistance allows for one word before a currency, as in "in Japanese yen" and "in GBP and USD".
const maxCurrencyDistance = 2

// maxAmountsLabelCount bounds how often the rest of a phrase is read.
const maxAmountsLabelCount = 16

var (
	// titleTokenSyntax keeps the letters of a symbol such as R$ with it.
	titleTokenSyntax         = compileLazily(`[\pL\p{Sc}]+`)
	parenthesesSyntax        = compileLazily(`\([^()]*\)`)
	parenthesizedTokenSyntax = compileLazily(`\( *([\pL\p{Sc}]+(?: *[/,&] *[\pL\p{Sc}]+)*) *\)`)
	// continuedListSyntax matches a list that only starts in parentheses, as "(USD) and EUR" does.
	continuedListSyntax = compileLazily(`(?i)\( *([\pL\p{Sc}]+) *\) *(?:[/&+]|(?:and|or|und|et) )([^()]*)`)
	// prefixedSymbolSyntax matches a symbol with the letters of its country or currency, such as US$, $US and U$S.
	prefixedSymbolSyntax = compileLazily(`^(\p{Lu}\pL{0,2})?(\p{Sc})(\p{Lu}{0,3})$`)
	// amountsLabelSyntax matches a label that states currencies only if the next token is one.
	amountsLabelSyntax = compileLazily(`(?i)\bamounts?\b(?: are\b)?[\s:,;]*([\pL\p{Sc}]+)`)
	// listStartSyntax matches a currency, its optional total, and a conjunction or a comma and another currency.
	listStartSyntax = compileLazily(`(?i)^[\pL\p{Sc}]+[\d.,' ]*(?:[/&+]|\b(?:and|or|und|oder|et) |, *` + currencyNamePattern + `\b)`)
	// otherCurrencySyntax matches a mention of an account's currency or of an exchange rate, which continues no list.
	otherCurrencySyntax = compileLazily(`^(?:(?i:account|rate)\b|\pL+ +(?i:account|rate|equivalent)\b|[A-Z]{3}/[A-Z]{3}[ :=]+\d+[.,]\d+(?:$|[^\d.]|\.(?:\D|$)))`)
	// currencyLabelSyntax matches a token after which a title states the currency of its amounts.
	currencyLabelSyntax = compileLazily(`(?i)^(in|en|currency|currencies|ccy|währung|devise)$`)
	// marksByCurrencyName has arguments of isCurrencyMark.
	marksByCurrencyName = map[string][]string{
		"euro": {"EUR"}, "dollar": {"$"}, "pound": {"£", "EGP", "LBP", "SDG"}, "sterling": {"GBP"}, "yen": {"JPY"}, "yuan": {"CNY"}, "zloty": {"PLN"}, "złoty": {"PLN"},
		"franc": {"BIF", "CDF", "CHF", "DJF", "GNF", "KMF", "RWF", "XAF", "XOF", "XPF"}, "franken": {"CHF"},
		"rupee": {"INR", "PKR", "LKR", "NPR", "MUR", "SCR"}, "peso": {"$", "PHP"},
		"krona": {"SEK", "ISK"}, "kronor": {"SEK"}, "krone": {"DKK", "NOK"}, "kroner": {"DKK", "NOK"},
	}
)

// findStatedCurrencies returns the codes and symbols that title states for its amounts.
func findStatedCurrencies(title string) (marks []string) {
	title = norm.NFKC.String(title)
	phrases := []string{parenthesesSyntax().ReplaceAllString(title, " ")}
	for _, phrase := range parenthesesSyntax().FindAllString(title, -1) {
		phrases = append(phrases, parenthesizedTokenSyntax().ReplaceAllString(phrase, "in $1"))
	}
	for i, phrase := range phrases {
		for _, bounds := range amountsLabelSyntax().FindAllStringSubmatchIndex(phrase, maxAmountsLabelCount) {
			// A figure in parentheses is a remark, as in "(minimum amount $10)".
			isRemark := i > 0 && hasDigit(phrase[bounds[3]:])
			if tokenMarks := parseCurrencyToken(phrase[bounds[2]:bounds[3]], true); len(tokenMarks) > 0 && !isRemark {
				marks = append(marks, tokenMarks...)
				if rest := phrase[bounds[2]:]; listStartSyntax().MatchString(rest) {
					marks = append(marks, findLabelledCurrencies("in "+rest)...)
				}
			}
		}
	}
	for _, match := range continuedListSyntax().FindAllStringSubmatch(title, -1) {
		phrases = append(phrases, "in "+match[1]+" and "+match[2])
	}
	for _, phrase := range phrases {
		marks = append(marks, findLabelledCurrencies(phrase)...)
	}
	slices.Sort(marks)
	return slices.Compact(marks)
}

func findLabelledCurrencies(phrase string) (marks []string) {
	tokenBounds, lastIndex, isInList := titleTokenSyntax().FindAllStringIndex(phrase, -1), -1, false
	for i, bounds := range tokenBounds {
		if isInList && otherCurrencySyntax().MatchString(phrase[bounds[0]:]) {
			lastIndex = -1
		}
		token := phrase[bounds[0]:bounds[1]]
		var tokenMarks []string
		if i <= lastIndex {
			tokenMarks = parseCurrencyToken(token, i == len(tokenBounds)-1)
		}
		if len(tokenMarks) > 0 || currencyLabelSyntax().MatchString(token) {
			marks, lastIndex, isInList = append(marks, tokenMarks...), i+maxCurrencyDistance, len(tokenMarks) > 0
		}
	}
	return marks
}

// parseCurrencyToken takes a code in lower case only if isLast is true, and never ALL, since many codes are also words.
func parseCurrencyToken(token string, isLast bool) []string {
	if match := prefixedSymbolSyntax().FindStringSubmatch(token); match != nil {
		return listSymbolMarks(token, strings.ToUpper(match[1]+match[3]), match[2])
	}
	code, word := strings.ToUpper(token), strings.ToLower(token)
	if currency.IsValid(code) && code != "ALL" && (token == code || token == word && isLast) {
		return []string{code}
	}
	return marksByCurrencyName[strings.TrimSuffix(word, "s")]
}

// listSymbolMarks returns the code that token, which consists of letters and symbol, identifies, or else token.
func listSymbolMarks(token, letters, symbol string) []string {
	if letters == "" {
		return []string{token}
	}
	if currency.IsValid(letters) {
		return []string{letters}
	}
	locale := currency.NewLocale("en")
	for _, code := range currency.GetCurrencyCodes() {
		if codeSymbol, _ := currency.GetSymbol(code, locale); codeSymbol == token {
			return []string{code}
		}
	}
	if code, isCountry := currency.ForCountryCode(letters); isCountry && isCurrencyMark(symbol, code) {
		return []string{code}
	}
	return []string{token}
}

// mayStandFor reports whether mark, of findStatedCurrencies, may mean the currency code. A symbol with
// unidentified letters, such as S$ or Z$, excludes only the currencies that are known to have another symbol.
func mayStandFor(mark, code string) bool {
	symbol := currencySymbolSyntax().FindString(mark)
	if symbol == "" || symbol == mark {
		return isCurrencyMark(mark, code)
	}
	ownSymbol := currencySymbolSyntax().FindString(getNarrowSymbol(code))
	return ownSymbol == "" || ownSymbol == symbol
}

// checkTitleCurrency returns an error if the titles state currencies, and code is none of them.
func (r *row) checkTitleCurrency(code string) error {
	if len(r.titleCurrencies) == 0 || slices.Contains(r.titleCurrencies, code) || slices.ContainsFunc(r.titleCurrencies, func(mark string) bool { return mayStandFor(mark, code) }) {
		return nil
	}
	return fmt.Errorf("a title gives the amounts in %s, but the row's currency is %s; convert the amount if it is not in %[2]s, and delete the title", strings.Join(r.titleCurrencies, " or "), code)
}
