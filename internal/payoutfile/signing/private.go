package signing

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/purlane/custody/client"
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
	results, err := signer.SignPayouts(ctx, requests)
	if err != nil && client.AsError(err).Code == client.CodeUnknownRoute {
		return nil, fmt.Errorf("the gateway is too old for a payout with a scheme: %w", err)
	}
	return results, err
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
