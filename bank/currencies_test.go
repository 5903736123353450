package bank

import (
	"slices"
	"testing"

	"github.com/bojanz/currency"

	"github.com/purlane/custody/receipt"
)

// The reader of payout files takes its currencies from the library.
func TestEachCurrencyOfTheLibraryIsPayable(t *testing.T) {
	if !slices.IsSorted(payableCurrencies) {
		t.Error("payableCurrencies is not sorted")
	}
	for _, code := range currency.GetCurrencyCodes() {
		if !isPayableCurrency(receipt.Currency([]byte(code))) {
			t.Errorf("the library has the currency %s; add it to payableCurrencies, and remove none", code)
		}
	}
}
