package client

import (
	"context"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// KeyResult is the outcome of the creation of one key. Exactly one field is set.
type KeyResult struct {
	Key *receipt.Key `json:"key,omitempty"`
	Err *Error       `json:"error,omitempty"`
}

// CreateKey is CreateKeys for one key. The error is an *Error.
func (c *Client) CreateKey(ctx context.Context, keyID string) (*receipt.Key, error) {
	results, err := c.CreateKeys(ctx, []string{keyID})
	if err != nil {
		return nil, err
	}
	if results[0].Err != nil {
		return nil, results[0].Err
	}
	return results[0].Key, nil
}

// CreateKeys activates 1 to MaxBatchSize keys in the submitter's namespaces, and returns their
// verified results in the same order. From then on, every client of a granted submitter can sign
// with them. A key that exists keeps its entry, so any call is safe to repeat.
//
// An ID outside those namespaces has CodeForbidden, and a new one in a full namespace has
// CodeLimitExceeded. One whose namespace still lacks its root has CodeUnknownKey, which is retryable here.
// An error, which is an *Error, means that the call sent nothing.
func (c *Client) CreateKeys(ctx context.Context, keyIDs []string) ([]KeyResult, error) {
	if err := checkBatchSize("key_ids", len(keyIDs)); err != nil {
		return nil, err
	}
	results := make([]KeyResult, len(keyIDs))
	valid := make([]string, 0, len(keyIDs))
	for position, keyID := range keyIDs {
		if err := protocol.ValidateName("key_id", keyID); err != nil {
			results[position].Err = Errorf(CodeInvalidRequest, "%w", err)
		} else {
			valid = append(valid, keyID)
		}
	}
	if len(valid) == 0 {
		return results, nil
	}
	answers, err := c.engine.CreateKeys(ctx, valid)
	if err != nil {
		return nil, convertUnsentError(err)
	}
	for position := range results {
		if results[position].Err == nil {
			results[position], answers = KeyResult{answers[0].Key, convertKeyError(answers[0].Err)}, answers[1:]
		}
	}
	return results, nil
}

func convertKeyError(err error) *Error {
	if err == nil {
		return nil
	}
	converted := convertError(err)
	if converted.Code == CodeUnavailable {
		return Errorf(CodeUnavailable, "%w; the key may exist or not, so repeat the call", converted.Cause)
	}
	if converted.Code == CodeUnknownKey {
		converted.Cause = errRootPending
	}
	return converted
}
