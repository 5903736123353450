package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/payoutfile/signing"
	"github.com/purlane/custody/receipt"
)

type cancelCommand struct {
	Connection     gatewayFlags    `embed:""`
	Expected       string          `placeholder:"FILE" help:"A payout file that has the payout with this ID, as you issued it. The command compares a logged payout with it."`
	ExpectedFormat payoutFileFlags `embed:""`
	Key            string          `placeholder:"KEY_ID" help:"The key of the request. It is required without --expected."`
	RequestID      string          `arg:"" help:"The request ID to cancel."`
}

func (*cancelCommand) Help() string {
	return "Prints the proof as one line of JSON, which `custody verify` checks. " +
		"Exit code 0: the ID is cancelled, and the payout may be issued once under a new ID, with the same replaces. " +
		"Exit code 2: the ID is signed, and the line is its receipt. " +
		"Exit code 3: the ID is logged with a payout of another amount, or to another valid IBAN, than the expected one, and its payee is not hidden. " +
		"Exit code 1: nothing is decided, also if the logged payout differs but may pay the expected amount to the expected payee."
}

// conflictError means that the ID is proven to be logged with another amount or IBAN.
type conflictError struct{ requestID, difference string }

func (e conflictError) Error() string {
	return fmt.Sprintf("request_id %q is logged with another payout, so yours is not signed and never will be under this ID: %s\n"+
		"if you did not issue the logged payout, the submitter's key or token is stolen: have its payouts voided\n"+
		"follow \"A request ID conflict\" in docs/runbook.md before you use a new ID, because the logged payout or one under another ID may pay the same debt", e.requestID, e.difference)
}

func (conflictError) ExitCode() int { return 3 }

// expectedRequest is the request to cancel. It has no message if there is no --expected.
type expectedRequest struct {
	client.Request
	// objections means that the payout file may be misread, so that a difference from it proves nothing.
	objections error
}

func (c *cancelCommand) buildRequest(ctx context.Context) (expectedRequest, error) {
	if c.Expected == "" && c.Key == "" {
		return expectedRequest{}, errors.New("--expected or --key is required")
	}
	if c.Expected == "" {
		return expectedRequest{Request: client.Request{RequestID: c.RequestID, KeyID: c.Key}}, nil
	}
	options, err := c.ExpectedFormat.buildOptionsForKey(cmp.Or(c.ExpectedFormat.ExpectedKey, c.Key))
	if err != nil {
		return expectedRequest{}, err
	}
	file, err := openExpectedFile(ctx, c.Expected, options)
	if err != nil {
		return expectedRequest{}, err
	}
	defer file.Close()
	row, err := file.FindRow(c.RequestID)
	switch {
	case err != nil:
		return expectedRequest{}, err
	case file.invalidRows[c.RequestID] != nil:
		return expectedRequest{}, fmt.Errorf("nothing is decided, because a row of request_id %q is invalid: %w\n"+
			"correct or remove that row, or pass --key instead of --expected to cancel the ID without a comparison", c.RequestID, file.invalidRows[c.RequestID])
	case row == nil:
		return expectedRequest{}, fmt.Errorf("%s has no payout with request_id %q", c.Expected, c.RequestID)
	case c.Key != "" && c.Key != row.KeyID:
		return expectedRequest{}, fmt.Errorf("--key is %q, but the payout in %s has key_id %q", c.Key, c.Expected, row.KeyID)
	}
	return expectedRequest{row.Request, file.Summary.Objections}, file.CheckSingleReading(c.RequestID)
}

func (c *cancelCommand) Run(ctx context.Context) error {
	request, err := c.buildRequest(ctx)
	if err != nil {
		return err
	}
	verifier, err := c.Connection.loadVerifier(ctx)
	if err != nil {
		return err
	}
	gateway, err := c.Connection.createClient()
	if err != nil {
		return err
	}
	defer gateway.Close()
	sent, isPrivate := request.Request, receipt.IsPrivate(request.Message)
	if isPrivate {
		sent.Message = nil // Only the gateway can compare a record with a hash, as below.
	}
	result, err := gateway.CancelRequest(ctx, sent)
	if problem := client.AsError(err); err != nil && problem.Code == client.CodeRequestIDConflict {
		if problem.LoggedRequestID != "" {
			return fmt.Errorf("request_id %q is a UUID that is logged in the spelling %q, so nothing is decided and the payout must not be issued again; "+
				"repeat the command with that spelling and with --key instead of --expected, which returns its receipt or its cancellation", request.RequestID, problem.LoggedRequestID)
		}
		if len(problem.LoggedMessage) == 0 {
			return reportUnreadConflict(request.Request, problem.LoggedKeyID)
		}
		// The logged request has a receipt, which proves the message that is compared.
		result, err = gateway.CancelRequest(ctx, client.Request{RequestID: request.RequestID, KeyID: problem.LoggedKeyID, Message: problem.LoggedMessage})
	}
	if err == nil {
		err = verifyCancelResult(verifier, result)
	}
	if err == nil && isPrivate && result.Receipt != nil && result.Receipt.KeyID == request.KeyID {
		var whole *receipt.Receipt
		if whole, err = signing.FetchWholeReceipt(ctx, gateway, request.Request); whole != nil {
			result.Receipt = whole
			err = verifyCancelResult(verifier, result)
		}
	}
	if err != nil {
		return fmt.Errorf("request_id %q is not known to be cancelled, so do not issue the payout under a new ID: %w", c.RequestID, err)
	}
	if result.Receipt != nil {
		addReplaced(ctx, gateway, verifier, result.Receipt)
		return reportSigned(request, result.Receipt)
	}
	if _, err := fmt.Printf("%s\n", result.Cancellation.AppendJSON(nil)); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "request_id %q is cancelled by log entry %d, and will never be signed\n", c.RequestID, result.Cancellation.Proof.Index)
	return nil
}

// addReplaced completes the receipt of a replacement, which no bank accepts without that of its first payout.
func addReplaced(ctx context.Context, gateway signing.Signer, verifier *receipt.Verifier, signed *receipt.Receipt) {
	payout, err := receipt.ParsePayout(signed.Message)
	if err != nil || payout.Replaces == "" || signed.Replaced != nil {
		return
	}
	first, err := gateway.GetReceipt(ctx, payout.Replaces)
	if err == nil {
		err = cmp.Or(verifyCancelResult(verifier, client.CancelResult{Receipt: first}), payout.CheckReplacesMessage(first.Message))
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "the receipt lacks the field replaced, so no bank accepts it; sign the row again for the whole receipt: replaces is %q: %v\n", payout.Replaces, err)
		return
	}
	signed.Replaced = first
}

// verifyCancelResult trusts the gateway if verifier is nil.
func verifyCancelResult(verifier *receipt.Verifier, result client.CancelResult) error {
	switch {
	case verifier == nil:
		return nil
	case result.Receipt != nil:
		return verifier.Verify(result.Receipt)
	}
	return verifier.VerifyCancellation(result.Cancellation)
}

// reportUnreadConflict takes an empty loggedKeyID for another key that the parties did not name.
// It decides nothing: the gateway's refusal is no proof, and another key can pay the same payee.
func reportUnreadConflict(request client.Request, loggedKeyID string) error {
	difference := fmt.Sprintf("key_id %.64q, expected %q", loggedKeyID, request.KeyID)
	switch loggedKeyID {
	case "":
		// A gateway of the fourth version does not name another spelling.
		difference = fmt.Sprintf("another key_id than %q or another spelling of its UUID", request.KeyID)
	case request.KeyID:
		difference = "other bytes"
	}
	return fmt.Errorf("the gateway reports that request_id %q is logged with %s, but supplied no message, so it may be your payout in another form; "+
		"do not issue it again before an operator has shown the message with `custody store open`; "+
		"its receipt needs a submitter that is granted the logged key", request.RequestID, difference)
}

// reportSigned prints signed unless it is evidently not the receipt of request.
func reportSigned(request expectedRequest, signed *receipt.Receipt) error {
	relation := payoutfile.ComparePayouts(request.Message, signed.BuildRecord())
	difference := receipt.DescribeDifference(request.Message, payoutfile.NormalizeMessage(signed.BuildRecord()))
	switch {
	case request.Message == nil && signed.KeyID != request.KeyID:
		return fmt.Errorf("request_id %q is logged with key_id %q, expected %q, and its message was not compared with yours; "+
			"repeat the command with --expected before you issue the payout again", request.RequestID, signed.KeyID, request.KeyID)
	case request.Message == nil:
	case relation == payoutfile.RelationOtherPayout && request.objections != nil:
		return fmt.Errorf("request_id %q is logged with a payout that differs from its row: %s\n"+
			"nothing is decided, because the payout file may be misread; repeat the command with the options that resolve this:\n%w", request.RequestID, difference, request.objections)
	case relation == payoutfile.RelationOtherPayout:
		return conflictError{request.RequestID, difference}
	case relation == payoutfile.RelationUndecided:
		return fmt.Errorf("request_id %q is logged with a payout that is not the expected one, but may pay the same payee: %s\n"+
			"a new ID or a replacement could pay twice, so issue neither before every bank that could pay the logged payout has refused or returned it; "+
			"`custody cancel --key %s`, without --expected, prints its receipt for `custody bank refuse`\n"+
			"if you did not issue it, the submitter's key or token is stolen", request.RequestID, difference, signed.KeyID)
	}
	if _, err := fmt.Printf("%s\n", signed.AppendJSON(nil)); err != nil {
		return err
	}
	if request.Message == nil {
		return negativeResult(fmt.Sprintf("request_id %q is signed and cannot be cancelled, but its message was not compared with yours, and may be a thief's: %.2000q\n"+
			"repeat the command with --expected before you pass on the receipt or issue the payout again", request.RequestID, signed.Message))
	}
	if relation == payoutfile.RelationEquivalent {
		return negativeResult(fmt.Sprintf("request_id %q is signed with the expected payee and amount, but differs in an optional field: %s\n"+
			"a bank may pay it, so do not issue the payout again, except as a replacement", request.RequestID, difference))
	}
	return negativeResult(fmt.Sprintf("request_id %q is signed with the expected message, and cannot be cancelled; do not issue the payout again, except as a replacement", request.RequestID))
}
