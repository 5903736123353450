package client

import (
	"context"
	"encoding/json"

	"github.com/purlane/custody/internal/protocol"
)

// codeAllowances marks the answer to GetAllowances, which parties send like a refusal.
const codeAllowances Code = "allowances"

type (
	// Allowances holds the spending limits of a key and of the submitter. An empty
	// list permits every message. Any other permits only payouts in its currencies.
	Allowances = protocol.Allowances
	// Allowance is a spending limit in one currency, and what remains of it.
	Allowance = protocol.Allowance
	// Approvers can lift the limits of a key or of the submitter, up to limits of their own.
	Approvers = protocol.Approvers
)

// GetAllowances returns the spending limits that apply to the submitter's requests
// with keyID, at some time during the call. Three parties gave this answer. The
// error is an *Error.
func (c *Client) GetAllowances(ctx context.Context, keyID string) (Allowances, error) {
	if err := protocol.ValidateName("key_id", keyID); err != nil {
		return Allowances{}, Errorf(CodeInvalidRequest, "%w", err)
	}
	// No entry has an empty request ID, so every answer is an error.
	answer := convertAnswer(c.engine.QueryAllowances(ctx, keyID)).Err
	if answer.Code != codeAllowances {
		return Allowances{}, answer
	}
	var allowances Allowances
	if err := json.Unmarshal([]byte(answer.Detail), &allowances); err != nil {
		return Allowances{}, Errorf(CodeUnavailable, "decode the allowances: %w", err)
	}
	return allowances, nil
}
