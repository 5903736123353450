package main

import (
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestOnlyAnOmittedBoundIsUnlimited(t *testing.T) {
	flags := limitFlags{Currency: "EUR", MaxAmount: new("5")}
	if limit := assert.RequireValue(flags.parseLimit(nil)); limit.MaxAmount != 500 || limit.MaxDailyTotal != governance.Unlimited {
		t.Errorf("limit is %+v, expected a MaxAmount of 500 and no daily total", limit)
	}
	flags.MaxDailyTotal = new("") // An unset shell variable expands to this.
	_, err := flags.parseLimit(nil)
	assert.CheckErrorText(t, err, "--max-daily-total")
}

func TestWithdrawnCurrencyIsAcceptedOnlyIfItHasLimit(t *testing.T) {
	flags := limitFlags{Currency: "BGN", MaxAmount: new("5")}
	for _, hasLimit := range []bool{false, true} {
		if _, err := flags.parseLimit(func(receipt.Currency) (bool, error) { return hasLimit, nil }); (err == nil) != hasLimit {
			t.Errorf("with an existing limit %t, the error is %v", hasLimit, err)
		}
	}
}
