package protocol

// Allowances holds the spending limits that apply to one submitter's requests with
// one key. An empty list permits every message. Any other permits only payouts in
// its currencies.
type Allowances struct {
	Key       []Allowance `json:"key"`
	Submitter []Allowance `json:"submitter"`
}

// Allowance is the state of a spending limit in one currency. An amount is a
// decimal such as 12.50, or empty if there is no such bound.
type Allowance struct {
	Currency      string `json:"currency"`
	MaxAmount     string `json:"max_amount,omitempty"`
	MaxDailyTotal string `json:"max_daily_total,omitempty"`
	// Remaining is MaxDailyTotal less the payouts of the last 24 hours.
	Remaining string `json:"remaining,omitempty"`
}
