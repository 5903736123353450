package lint

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/bojanz/currency"
	textcurrency "golang.org/x/text/currency"
	"golang.org/x/text/unicode/norm"
)

var (
	// tokenSyntax keeps the letters of a symbol such as R$ with it.
	tokenSyntax  = compileLazily(`[円元]|[\p{Latin}\p{Sc}]+`)
	symbolSyntax = compileLazily(`\p{Sc}`)
	// commonWords are spellings of currency codes that a title more often uses as words.
	commonWords = []string{"all", "All", "top", "Top", "Bob", "Ron"}
	// marksByName gives the codes or symbols for a currency's name, in the singular.
	marksByName = map[string]string{
		"euro": "EUR", "dollar": "$", "pound": "£ EGP LBP SDG", "sterling": "GBP", "yen": "JPY", "円": "JPY", "yuan": "CNY", "rmb": "CNY", "元": "CNY TWD",
		"franc": "BIF CDF CHF DJF GNF KMF RWF XAF XOF XPF", "franken": "CHF", "rupee": "INR PKR LKR NPR MUR SCR", "peso": "$ PHP", "zloty": "PLN", "złoty": "PLN", "zł": "PLN",
		"kr": "DKK ISK NOK SEK", "krona": "SEK ISK", "kronor": "SEK", "krone": "DKK NOK", "kroner": "DKK NOK", "kč": "CZK", "forint": "HUF", "naira": "NGN", "baht": "THB",
		"us dollar": "USD", "canadian dollar": "CAD", "australian dollar": "AUD", "zealand dollar": "NZD", "singapore dollar": "SGD", "kong dollar": "HKD",
		"british pound": "GBP", "swiss franc": "CHF", "indian rupee": "INR", "mexican peso": "MXN", "danish kroner": "DKK", "norwegian kroner": "NOK",
	}
)

// IsMinorUnitCode is true for the codes of market data, such as GBp and ZAc.
func IsMinorUnitCode(code string) bool {
	return len(code) == 3 && unicode.IsUpper(rune(code[0])) && unicode.IsUpper(rune(code[1])) && unicode.IsLower(rune(code[2]))
}

// IsCurrencyMark reports whether mark is empty, or is code or one of its symbols.
func IsCurrencyMark(mark, code string) bool {
	if mark == "" || strings.EqualFold(mark, code) && !IsMinorUnitCode(mark) {
		return true
	}
	symbol, _ := currency.GetSymbol(code, currency.NewLocale("en"))
	// A single letter may be a multiplier, as in 5K.
	return mark == symbol || mark == getNarrowSymbol(code) && (len(mark) > 1 || mark == "$")
}

// getNarrowSymbol returns code for a currency that is newer than the library.
func getNarrowSymbol(code string) string {
	unit, err := textcurrency.ParseISO(code)
	if err != nil {
		return code
	}
	return fmt.Sprint(textcurrency.NarrowSymbol(unit))
}

// FindMentions returns every currency that title mentions, whatever it says about it. A mention
// is the codes and symbols that it may stand for, separated by spaces.
func FindMentions(title string) (mentions []string) {
	previous := ""
	for _, token := range tokenSyntax().FindAllString(norm.NFKC.String(title), -1) {
		name := strings.TrimSuffix(strings.ToLower(token), "s")
		switch code := strings.ToUpper(token); {
		case symbolSyntax().MatchString(token):
			mentions = append(mentions, token)
		case currency.IsValid(code) && !slices.Contains(commonWords, token):
			mentions = append(mentions, code)
		case marksByName[previous+" "+name] != "":
			mentions = append(mentions, marksByName[previous+" "+name])
		case marksByName[name] != "":
			mentions = append(mentions, marksByName[name])
		}
		previous = strings.ToLower(token)
	}
	slices.Sort(mentions)
	return slices.Compact(mentions)
}

// mayStandFor also takes a symbol with the first letters of code, such as US$ or S$.
func mayStandFor(mention, code string) bool {
	return slices.ContainsFunc(strings.Fields(mention), func(mark string) bool {
		symbol := symbolSyntax().FindString(mark)
		letters := strings.Replace(mark, symbol, "", 1)
		return IsCurrencyMark(mark, code) || symbol != "" && strings.HasPrefix(code, letters) && (letters == code || strings.Contains(getNarrowSymbol(code), symbol))
	})
}

// AreSameCurrencies reports whether mentions can be the set codes, with none to spare on either side.
func AreSameCurrencies(mentions []string, codes []string) bool {
	isUnmentioned := func(code string) bool {
		return !slices.ContainsFunc(mentions, func(mention string) bool { return mayStandFor(mention, code) })
	}
	isUnused := func(mention string) bool {
		return !slices.ContainsFunc(codes, func(code string) bool { return mayStandFor(mention, code) })
	}
	return len(mentions) >= len(codes) && !slices.ContainsFunc(codes, isUnmentioned) && !slices.ContainsFunc(mentions, isUnused)
}
