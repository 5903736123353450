package receiptfile

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

// Every line has a valid proof, as in a log whose replicas accepted any message.
func TestBothVerifiersJudgePayoutsAndCancellations(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log, cases := cluster.NewLog(), payoutcases.ListCases()
	firstIndex := log.GetSize()
	for _, test := range cases {
		log.AddMessage(payoutcases.KeyID, payoutcases.RequestID, []byte(test.Message))
	}
	view := log.Publish()

	var content, expectedPayouts strings.Builder
	var verdicts []payoutcases.Verdict
	addLine := func(verdict payoutcases.Verdict, format string, object []byte) {
		fmt.Fprintf(&content, format+"\n", object)
		verdicts = append(verdicts, verdict)
	}
	for i, test := range cases {
		if addLine(test.Verdict, "%s", view.CreateReceipt(firstIndex+uint64(i)).AppendJSON(nil)); test.Verdict == payoutcases.Payout {
			expectedPayouts.WriteString(test.Message + "\n")
		}
	}
	signed := view.CreateReceipt(firstIndex)
	addLine(payoutcases.Payout, `{"receipt": %s}`, signed.AppendJSON(nil))
	addLine(payoutcases.Invalid, `{"message":"cGF5",%s`, signed.AppendJSON(nil)[1:])
	addLine(payoutcases.Invalid, "%s", (&receipt.Cancellation{RequestID: signed.RequestID, Entry: signed.Entry, Proof: signed.Proof}).AppendJSON(nil))
	entry := (&receipt.CancellationEntry{KeyID: []byte("key-0"), RequestID: []byte("c"), SubmitterID: []byte("s")}).Append(nil)
	cancellation := receipt.Cancellation{RequestID: "c", Entry: entry, Proof: receipt.Proof{Checkpoint: cluster.SignCheckpoint(1, receipt.HashLeaf(entry), logtest.Quorum, time.Now())}}
	addLine(payoutcases.Opaque, "%s", cancellation.AppendJSON(nil))
	addLine(payoutcases.Opaque, `{"cancellation":%s}`, cancellation.AppendJSON(nil))
	cancellation.RequestID = "d"
	addLine(payoutcases.Invalid, "%s", cancellation.AppendJSON(nil))

	policyPath, path := filepath.Join(t.TempDir(), "policy.txt"), filepath.Join(t.TempDir(), "receipts.jsonl")
	assert.RequireNoError(t, os.WriteFile(policyPath, cluster.PolicyText, 0o600))
	assert.RequireNoError(t, os.WriteFile(path, []byte(content.String()), 0o600))
	for name, runVerifier := range map[string]func(*testing.T, Options) error{
		"Go": func(t *testing.T, options Options) error {
			_, err := VerifyFile(t.Context(), cluster.Policy, path, options)
			return err
		},
		"JavaScript": func(t *testing.T, options Options) error {
			command := exec.Command("node", "../../../examples/verify-receipts.mjs", policyPath, path)
			if command.Err != nil {
				t.Skip(command.Err)
			}
			if command.Stdout, command.Stderr = options.Payouts, options.Failures; options.Payouts != nil {
				command.Args = append(command.Args, "--payouts")
			}
			return command.Run()
		},
	} {
		t.Run(name, func(t *testing.T) {
			var failures, payouts strings.Builder
			for _, options := range []Options{{Failures: &failures}, {Failures: &failures, Payouts: &payouts}} {
				var expectedLines []string
				for i, verdict := range verdicts {
					if verdict == payoutcases.Invalid || verdict == payoutcases.Opaque && options.Payouts != nil {
						expectedLines = append(expectedLines, fmt.Sprintf("line %d: ", i+1))
					}
				}
				failures.Reset()
				if err := runVerifier(t, options); err == nil || !slices.Equal(regexp.MustCompile(`line \d+: `).FindAllString(failures.String(), -1), expectedLines) {
					t.Errorf("error is %v, expected failures of %q, got:\n%s", err, expectedLines, &failures)
				}
			}
			if payouts.String() != expectedPayouts.String() {
				t.Errorf("payouts are\n%s\nexpected\n%s", &payouts, &expectedPayouts)
			}
		})
	}
}
