package protocol

// Allowances holds the spending limits that apply to one submitter's requests with
// one key. An empty list permits every message. Any other permits only payouts in
// its currencies.
type Allowances struct {
	Key       []Allowance `json:"key"`
	Submitter []Allowance `json:"submitter"`
	// KeyApprovers and SubmitterApprovers are nil for an owner without approvers.
	KeyApprovers       *Approvers `json:"key_approvers,omitempty"`
	SubmitterApprovers *Approvers `json:"submitter_approvers,omitempty"`
}

// Approvers can lift the limits of a key or submitter, for payouts within their own Limits.
type Approvers struct {
	// Quorum of them must approve a payout. It exceeds their number if too many were removed.
	Quorum     int         `json:"quorum"`
	PublicKeys [][]byte    `json:"public_keys"`
	Limits     []Allowance `json:"limits"`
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
