package main

import (
	"context"
	"fmt"
	"os"
)

type cancelCommand struct {
	Connection gatewayFlags `embed:""`
	Key        string       `required:"" placeholder:"KEY_ID" help:"The key of the request."`
	RequestID  string       `arg:"" help:"The request ID to cancel."`
}

func (*cancelCommand) Help() string {
	return "Prints the proof as one line of JSON, which `custody verify` checks. " +
		"Exit code 0: the ID is cancelled, and the payout may be issued under a new ID. " +
		"Exit code 2: the payout is signed, and the line is its receipt. Exit code 1: nothing is decided."
}

func (c *cancelCommand) Run(ctx context.Context) error {
	verifier, err := c.Connection.loadVerifier(ctx)
	if err != nil {
		return err
	}
	gateway, err := c.Connection.createClient()
	if err != nil {
		return err
	}
	defer gateway.Close()
	result, err := gateway.Cancel(ctx, c.RequestID, c.Key)
	switch {
	case err != nil || verifier == nil:
	case result.Receipt != nil:
		err = verifier.Verify(result.Receipt)
	default:
		err = verifier.VerifyCancellation(result.Cancellation)
	}
	if err != nil {
		return fmt.Errorf("request_id %q is not known to be cancelled, so do not issue the payout under a new ID: %w", c.RequestID, err)
	}
	if result.Receipt != nil {
		if _, err := fmt.Printf("%s\n", result.Receipt.AppendJSON(nil)); err != nil {
			return err
		}
		return negativeResult(fmt.Sprintf("request_id %q is signed and cannot be cancelled; do not issue the payout again", c.RequestID))
	}
	if _, err := fmt.Printf("%s\n", result.Cancellation.AppendJSON(nil)); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "request_id %q is cancelled by log entry %d, and will never be signed\n", c.RequestID, result.Cancellation.Proof.Index)
	return nil
}
