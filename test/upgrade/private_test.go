package upgrade

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
	"github.com/purlane/custody/test/payoutcases"
)

// signPrivatePayout sends a message of version 4 through the release's gateway, always with the same request ID.
func (r *readers) signPrivatePayout() (*receipt.Receipt, *client.Error) {
	payout := assert.RequireValue(receipt.ParsePayout([]byte(payoutcases.Version4)))
	payout.RequestID, payout.KeyID = "private", r.keyID
	request := client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
	return cluster.CallUntilDefinitive(r.t, func(ctx context.Context) (*receipt.Receipt, error) { return r.Client.Sign(ctx, request) })
}

// checkPrivatePayoutIsRefused runs before the activation.
func (r *readers) checkPrivatePayoutIsRefused() {
	if _, refusal := r.signPrivatePayout(); refusal == nil || refusal.Code != client.CodeInvalidRequest {
		r.t.Errorf("a payout of version 4 got the error %v, expected code %s", refusal, client.CodeInvalidRequest)
	}
}

// checkReleaseRejectsPrivatePayout runs after the activation, when the refused ID must still be unused.
func (r *readers) checkReleaseRejectsPrivatePayout() {
	sentAt := time.Now()
	signed, refusal := r.signPrivatePayout()
	if refusal != nil {
		r.t.Fatalf("sign a payout of version 4: %v", refusal)
	}
	r.checker.RecordCall(history.Call{
		Request: client.Request{RequestID: signed.RequestID, KeyID: signed.KeyID, Message: signed.Message},
		SentAt:  sentAt, CompletedAt: time.Now(), Result: client.Result{Receipt: signed},
	})
	whole := *signed
	whole.Instruction, whole.InstructionSalt = []byte(payoutcases.Instruction), []byte(payoutcases.InstructionSalt)
	cluster.RequireNoError(r.t, os.WriteFile(r.getPath("private.jsonl"), whole.AppendJSON(append(signed.AppendJSON(nil), '\n')), 0o600))
	r.requireOutput(current, "2 of 2", "verify", "--policy", "policy.txt", "private.jsonl")
	if result := r.newCommand(release, "verify", "--policy", "policy.txt", "private.jsonl").Run(r.t); !strings.Contains(result.Stderr, "2 of 2 receipts are invalid") {
		r.t.Errorf("the release's verifier gives %+v, expected it to reject both receipts", result)
	}
	r.newCommand(release, "bank", "init", "--state", "release-ledger", "--policy", "policy.txt", "--bank", "BANKDEFF", "--keys", "bank-keys.txt", "--no-earlier-payments").RequireSuccess(r.t)
	// The option lets the release decide, although it cannot read the log any more.
	result := r.newCommand(release, "bank", "accept", "--state", "release-ledger", "--last-batch", "0", "--allow-without-quorum", "private.jsonl").Run(r.t)
	if result.ExitCode != 2 || !strings.Contains(result.Stderr, "0 accepted, 0 accepted earlier, 2 rejected") {
		r.t.Errorf("the release's ledger gives %+v, expected it to reject both receipts", result)
	}
}
