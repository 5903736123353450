package gateway

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/receipt"
)

const acceptValuesName = "accept_values"

// messageRequest is a request whose message the caller has built.
type messageRequest struct {
	client.Request
	// objection is set for a payout whose ID looks like a missing value. It does not refuse one that is logged.
	objection error
}

// parseAcceptedValues sets values, which is nil until the object has had the member accept_values.
func parseAcceptedValues(value jsontext.Value, values *[]string) error {
	if *values != nil {
		return errors.New("accept_values occurs more than once")
	}
	var parsed []string
	if len(value) > receipt.MaxInstructionSize || json.Unmarshal(value, &parsed) != nil {
		return fmt.Errorf("accept_values must be an array of strings, with at most %d bytes of JSON", receipt.MaxInstructionSize)
	}
	*values = append([]string{}, parsed...)
	return nil
}

func describeObjection(objection lint.Objection) error {
	return fmt.Errorf("%s: %w; if it is correct as it is, list %.200q in the payout's accept_values", objection.Field, objection.Cause, objection.Value)
}

// findIDObjection returns nil for an opaque message, whose ID can be any. It parses only a message whose ID is suspect.
func findIDObjection(request *client.Request, acceptedValues []string) error {
	cause := lint.CheckMissingID(request.RequestID)
	if cause == nil || slices.Contains(acceptedValues, request.RequestID) {
		return nil
	}
	if payout, err := receipt.ParsePayout(request.Message); err != nil || payout.RequestID != request.RequestID {
		return nil //nolint:nilerr // The SDK refuses an invalid payout.
	}
	return describeObjection(lint.Objection{Field: "request_id", Value: request.RequestID, Cause: cause})
}

// resolveObjection returns the result of a payout with an objection, given the error of the lookup of its ID.
// The result is empty if the ID is logged, so that the payout is sent as any other.
func resolveObjection(objection, lookupErr error) client.Result {
	switch problem := client.AsError(lookupErr); {
	case lookupErr == nil, problem.Code == client.CodeArchived:
		return client.Result{}
	case problem.Code == client.CodeNotFound:
		return client.Result{Err: client.Errorf(client.CodeInvalidRequest, "%v", objection)}
	case problem.IsRetryable():
		return newRetryResult(fmt.Sprintf("%v; the lookup of an earlier attempt", objection), lookupErr)
	default:
		return client.Result{Err: problem}
	}
}

// signMessages is SignBatch for the requests of c. If one has an objection, they take the rounds of signPayouts.
func (c *call) signMessages(requests []messageRequest) ([]client.Result, error) {
	if !slices.ContainsFunc(requests, func(request messageRequest) bool { return request.objection != nil }) {
		plain := make([]client.Request, len(requests))
		for i := range requests {
			plain[i] = requests[i].Request
		}
		return c.signer.SignBatch(c.request.Context(), plain)
	}
	payouts := make([]*privatePayout, len(requests))
	for i := range requests {
		payouts[i] = &privatePayout{Request: requests[i].Request, objection: requests[i].objection}
		payouts[i].result.Err = c.signer.checkRequest(&requests[i].Request)
		if receipt.IsReplacement(requests[i].Message) {
			payout, _ := receipt.ParsePayout(requests[i].Message) // The SDK refuses an invalid payout.
			payouts[i].precedingID = payout.Replaces
		}
	}
	if err := c.reserveChecks(payouts); err != nil {
		return nil, err
	}
	if err := c.signPayouts(payouts, nil); err != nil {
		return nil, err
	}
	return listResults(payouts), nil
}

func (c *call) signMessage(request messageRequest) (*receipt.Receipt, error) {
	if request.objection == nil {
		return c.signer.Sign(c.request.Context(), request.Request)
	}
	results, err := c.signMessages([]messageRequest{request})
	if err != nil {
		return nil, err
	}
	return results[0].Unpack()
}
