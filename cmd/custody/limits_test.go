package main

import (
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/test/assert"
)

func TestOnlyAnOmittedBoundIsUnlimited(t *testing.T) {
	flags := limitFlags{Currency: "EUR", MaxAmount: new("5")}
	if limit := assert.RequireValue(flags.parseLimit()); limit.MaxAmount != 500 || limit.MaxDailyTotal != governance.Unlimited {
		t.Errorf("limit is %+v, expected a MaxAmount of 500 and no daily total", limit)
	}
	flags.MaxDailyTotal = new("") // An unset shell variable expands to this.
	_, err := flags.parseLimit()
	assert.CheckErrorText(t, err, "--max-daily-total")
}
