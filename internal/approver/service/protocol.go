// Package service approves payouts without a person, and lets a gateway ask for that.
//
// The service approves a payout whose account is on its key's allowlist, or that the platform's endpoint
// confirms. It keeps no state about payouts, so several instances can share one key.
//
// A gateway merges the payouts of many calls into one call to the service, which signs them as one
// tree. The parties therefore check a few hundred signatures a second, whatever the rate of payouts.
// The response is JSON Lines: the allowlist's decision comes at once, and the endpoint's when that has answered.
package service

import (
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/approver"
)

const (
	approvePath = "/v1/approve"
	// maxBatchSize bounds the payouts of one call to a service or an endpoint.
	maxBatchSize = 1000
	// maxBodySize exceeds a batch of the largest messages and instructions.
	maxBodySize = 40 << 20
	// maxResponseSize leaves 4 KiB for each payout.
	maxResponseSize = maxBatchSize << 12
	// maxReasonLength bounds the characters that are passed on of another server's text.
	maxReasonLength = 300
)

type approveRequest struct {
	Payouts []*approver.Payout `json:"payouts"`
}

// decision is one line of a response. Each position of the request occurs in exactly one.
type decision struct {
	// Approval covers the payouts at the positions in Approved, and no others.
	Approved []int              `json:"approved,omitempty"`
	Approval *approval.Approval `json:"approval,omitempty"`
	Refusals []positionRefusal  `json:"refusals,omitempty"`
}

type positionRefusal struct {
	Position int `json:"position"`
	Refusal
}

// Refusal says why a payout has no approval.
type Refusal struct {
	Reason string `json:"reason"`
	// IsTemporary means that nobody has decided, so another attempt can succeed.
	IsTemporary bool `json:"temporary,omitzero"`
}

// Answer has a Refusal, unless the payout is approved. An endpoint's Answer has no Approval.
type Answer struct {
	Approval *approval.Approval
	Refusal  *Refusal
}
