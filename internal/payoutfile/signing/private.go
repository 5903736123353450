package signing

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/receipt"
)

var errNeedsGateway = client.Errorf(client.CodeInvalidRequest, "only a gateway can sign a payout with a scheme")

// PayoutSigner is a Signer that also takes private payouts, as *gatewayclient.Client does.
type PayoutSigner interface {
	// SignPayouts is SignBatch for requests that have a record in place of their message.
	SignPayouts(ctx context.Context, requests []client.Request) ([]client.Result, error)
}

// signRequests requires that all of requests, or none, are private.
func (r *signingRun) signRequests(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	if !receipt.IsPrivate(requests[0].Message) {
		return r.options.Signer.SignBatch(ctx, requests)
	}
	signer, hasSecret := r.options.Signer.(PayoutSigner)
	if !hasSecret {
		return nil, errNeedsGateway
	}
	results, err := signer.SignPayouts(ctx, r.options.addAcceptedValues(requests))
	if err != nil && client.AsError(err).Code == client.CodeUnknownRoute {
		return nil, fmt.Errorf("the gateway is too old for a payout with a scheme: %w", err)
	}
	return results, err
}

// addAcceptedValues returns requests with the member accept_values in each record to which the gateway would object.
// The reader has made the same checks, so such a row is sent only if the user has overridden them or if it is logged.
func (o *Options) addAcceptedValues(requests []client.Request) []client.Request {
	if len(o.AcceptedValues) == 0 {
		return requests
	}
	requests = slices.Clone(requests)
	for i, request := range requests {
		payout, _ := receipt.ParseRecord(request.Message) // The reader has built it.
		var values []string
		for _, objection := range lint.ListObjections(&payout) {
			values = append(values, objection.Value)
		}
		if values != nil {
			encoded, _ := json.Marshal(values) // Strings always encode.
			requests[i].Message = slices.Concat([]byte(`{"accept_values":`), encoded, []byte(","), request.Message[1:])
		}
	}
	return requests
}

// FetchWholeReceipt returns the receipt of record with its instruction, or nil if the log has another
// message under its ID. That ID must be logged, since the call would otherwise sign the payout.
func FetchWholeReceipt(ctx context.Context, signer PayoutSigner, record client.Request) (*receipt.Receipt, error) {
	results, err := signer.SignPayouts(ctx, []client.Request{record})
	if err != nil {
		return nil, err
	}
	whole, err := results[0].Unpack()
	switch {
	case err != nil && client.AsError(err).Code == client.CodeRequestIDConflict:
		return nil, nil
	case err == nil && !bytes.Equal(whole.BuildRecord(), record.Message):
		return nil, errors.New("the gateway's receipt is of another payout")
	}
	return whole, err
}

// checkSameInstruction is checkSameDebt for a first payout of which the lookup shows only a hash. It
// can confirm only an unchanged instruction, by asking for the first payout's receipt with it.
func (r *signingRun) checkSameInstruction(ctx context.Context, first *receipt.Receipt, replacement *receipt.Payout) (reason, err error) {
	reason = fmt.Errorf("replaces is %q, and the row was not sent: that payout is private, and its payee, accounts or reference may differ from this row's, so it may belong to another debt", replacement.Replaces)
	guess, err := receipt.ParsePayout(first.Message)
	signer, hasSecret := r.options.Signer.(PayoutSigner)
	if err != nil || !hasSecret || replacement.Scheme == "" {
		return reason, err
	}
	guess.Beneficiary, guess.Reference, guess.Account, guess.Details = replacement.Beneficiary, replacement.Reference, replacement.Account, replacement.Details
	record, err := guess.BuildRecord()
	if err != nil {
		return nil, err
	}
	whole, err := FetchWholeReceipt(ctx, signer, client.Request{RequestID: first.RequestID, KeyID: first.KeyID, Message: record})
	if whole != nil || err != nil {
		return nil, err
	}
	return reason, nil
}
