package upgrade

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
)

const payoutHeader = "request_id,key_id,amount,currency,beneficiary,reference,account,executing_bank\n"

// readers are a merchant, its bank, a monitor, an auditor and the operators. They keep
// their files while the cluster, and they themselves, change versions.
type readers struct {
	*run
	keyID string
	// payoutRows has one row for each call of checkCommands, and the ledger one batch.
	payoutRows    []string
	historyHashes cluster.HistoryHashes
}

func (r *run) newReaders() *readers {
	keyID := devnet.GetKeyID(r.countLoadKeys())
	cluster.RequireNoError(r.t, os.WriteFile(r.getPath("bank-keys.txt"), []byte(keyID+"\n"), 0o600))
	r.newCommand(release, "bank", "init", "--state", "ledger", "--policy", "policy.txt", "--bank", "BANKDEFF", "--keys", "bank-keys.txt", "--no-earlier-payments").RequireSuccess(r.t)
	created := &readers{run: r, keyID: keyID}
	if result := created.runOutdatedMonitor(); result.ExitCode != 0 {
		r.t.Fatalf("the first pass of the release's monitor gives %+v, expected exit code 0", result)
	}
	return created
}

// requireOutput requires that a command of v succeeds, and that its stdout has a match of pattern.
func (r *run) requireOutput(v version, pattern string, arguments ...string) {
	r.t.Helper()
	if output := r.newCommand(v, arguments...).RequireSuccess(r.t); !regexp.MustCompile(pattern).MatchString(output) {
		r.t.Errorf("the output of %q in the %s version has no match of %q:\n%s", arguments, v, pattern, output)
	}
}

func (r *readers) acceptReceipts(v version, lastBatch int, path string) cluster.Result {
	return r.historyHashes.RunCommand(r.t, r.newCommand(v, "bank", "accept", "--state", "ledger", "--last-batch", strconv.Itoa(lastBatch), path))
}

// checkCommands takes one payout through every command of v.
func (r *readers) checkCommands(v version) {
	r.logStep("running the commands of the %s version", v)
	lastBatch := len(r.payoutRows)
	r.checkOperators(v, fmt.Sprint(5000-lastBatch))
	requestID := r.signPayout(v)
	r.requireOutput(v, requestID, "verify", "--policy", "policy.txt", "--payouts", "receipts.jsonl")
	batchPath := fmt.Sprintf("ledger/batches/%d.jsonl", lastBatch+1)
	if result := r.acceptReceipts(v, lastBatch, "receipts.jsonl"); result.ExitCode != 0 || result.Stdout != batchPath+"\n" {
		r.t.Fatalf("accept of the %s version gives %+v, expected exit code 0 and %s", v, result, batchPath)
	}
	if batch := assert.RequireValue(os.ReadFile(r.getPath(batchPath))); bytes.Count(batch, []byte("\n")) != 1 || !bytes.Contains(batch, []byte(requestID)) {
		r.t.Errorf("%s is %q, expected only payout %s", batchPath, batch, requestID)
	}
	r.requireOutput(v, r.keyID, "reconcile", "--policy", "policy.txt", "--key", r.keyID, "--submitter", devnet.SubmitterID, "--expected", "payouts.csv", "receipts.jsonl")
	r.requireOutput(v, requestID, "monitor", "--policy", "policy.txt", "--state", "monitor", "--once", "--key", r.keyID)
	r.requireOutput(v, "is sound", "audit", "--policy", "policy.txt", "--state", "audit")
	cancellation := r.newCommand(v, "cancel", "--gateway", r.Manifest.Gateway.URL, "--token-file", "gateway/token", "--expected", "payouts.csv", requestID).Run(r.t)
	if cancellation.ExitCode != 2 {
		r.t.Errorf("cancelling signed payout %s gives %+v, expected exit code 2", requestID, cancellation)
	}
}

// checkVoid requires that this version's bank rejects a stolen key's payout after the operators have voided it.
func (r *readers) checkVoid() {
	submitterID, since := "stolen-"+rand.Text(), time.Now().Add(-time.Hour).Format(time.RFC3339)
	r.logStep("voiding the payout of %s", submitterID)
	r.newCommand(current, "setup", "submitter", "--dir", submitterID).RequireSuccess(r.t)
	r.applyProposal(current, "add-submitter", submitterID, submitterID+"/submitter.pub")
	r.applyProposal(current, "grant-keys", submitterID, r.keyID)
	thief := r.checker.NewClient(r.NewClient(r.t, func(configuration *client.Config) {
		configuration.SubmitterID = submitterID
		configuration.SubmitterKey = assert.RequireValue(client.LoadSubmitterKey(r.getPath(submitterID + "/submitter.key")))
	}))
	request := buildRequest(receipt.Payout{RequestID: submitterID, KeyID: r.keyID})
	signed, refusal := cluster.CallUntilDefinitive(r.t, func(ctx context.Context) (*receipt.Receipt, error) { return thief.Sign(ctx, request) })
	if refusal != nil {
		r.t.Fatalf("sign request %q: %v", request.RequestID, refusal)
	}
	cluster.RequireNoError(r.t, os.WriteFile(r.getPath("void.jsonl"), append(assert.RequireValue(json.Marshal(signed)), '\n'), 0o600))
	r.applyProposal(current, "void-payouts", submitterID, "--since", since)
	result := r.acceptReceipts(current, len(r.payoutRows), "void.jsonl")
	if result.ExitCode != 2 || result.Stdout != "" || !strings.Contains(result.Stderr, "is void") {
		r.t.Errorf("accepting the void payout gives %+v, expected exit code 2 and no batch", result)
	}
}

// buildRequest completes payout to one that the bank would pay.
func buildRequest(payout receipt.Payout) client.Request {
	payout.Amount = receipt.Amount{Currency: assert.RequireValue(receipt.ParseCurrency("EUR")), MinorUnits: 100}
	payout.Beneficiary, payout.Account, payout.ExecutingBank = "Example GmbH", "DE89370400440532013000", "BANKDEFF"
	return client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
}

// checkOutdatedCommands requires that the release's readers decide nothing after the activation, and omit no payout.
func (r *readers) checkOutdatedCommands() {
	r.logStep("running the outdated commands")
	var commands sync.WaitGroup // Three of them retry for 15 s.
	for _, arguments := range [][]string{
		{"sign", "--gateway", r.Manifest.Gateway.URL, "--token-file", "gateway/token", "--out", "receipts.jsonl", "payouts.csv"},
		{"bank", "accept", "--state", "ledger", "--last-batch", strconv.Itoa(len(r.payoutRows)), "receipts.jsonl"},
		{"reconcile", "--policy", "policy.txt", "--key", r.keyID, "--expected", "payouts.csv", "receipts.jsonl"},
		{"monitor", "--policy", "policy.txt", "--state", "monitor", "--once", "--key", r.keyID},
		{"audit", "--policy", "policy.txt", "--state", "audit"},
		{"governance", "list", "--policy", "policy.txt"},
	} {
		if arguments[0] == "monitor" && r.profile.release != version4Release {
			r.checkOutdatedMonitor()
			continue
		}
		commands.Go(func() {
			if result := r.newCommand(release, arguments...).Run(r.t); result.ExitCode != 1 {
				r.t.Errorf("%q of the release gives %+v, expected exit code 1", arguments, result)
			}
		})
	}
	commands.Wait()
	r.requireOutput(release, r.keyID, "verify", "--policy", "policy.txt", "--payouts", "receipts.jsonl")
}

// runOutdatedMonitor uses a state that only the release has written.
func (r *readers) runOutdatedMonitor() cluster.Result {
	return r.newCommand(release, "monitor", "--policy", "policy.txt", "--state", "outdated-monitor", "--once", "--key", r.keyID).Run(r.t)
}

// checkOutdatedMonitor requires that the last release's monitor raises an alert at the rules entry, and still reports every payout.
func (r *readers) checkOutdatedMonitor() {
	result, expectedTexts := r.runOutdatedMonitor(), []string{"ALERT unverified", "this program knows only those up to"}
	for _, row := range r.payoutRows {
		requestID, _, _ := strings.Cut(row, ",")
		expectedTexts = append(expectedTexts, requestID)
	}
	if result.ExitCode != 1 || slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(result.Stdout, text) }) {
		r.t.Errorf("the release's monitor gives %+v, expected exit code 1 and each of %q", result, expectedTexts)
	}
}

// signPayout adds a row to the payout file, signs the file and records the new receipt.
func (r *readers) signPayout(v version) (requestID string) {
	requestID = "payout-" + rand.Text()
	r.payoutRows = append(r.payoutRows, fmt.Sprintf("%s,%s,12.50,EUR,Example GmbH,Invoice 7,DE89370400440532013000,BANKDEFF\n", requestID, r.keyID))
	cluster.RequireNoError(r.t, os.WriteFile(r.getPath("payouts.csv"), []byte(payoutHeader+strings.Join(r.payoutRows, "")), 0o600))
	sentAt := time.Now()
	r.newCommand(v, "sign", "--gateway", r.Manifest.Gateway.URL, "--token-file", "gateway/token", "--out", "receipts.jsonl", "payouts.csv").RequireSuccess(r.t)
	lines := bytes.Split(bytes.TrimSpace(assert.RequireValue(os.ReadFile(r.getPath("receipts.jsonl")))), []byte("\n"))
	signed := new(receipt.Receipt)
	cluster.RequireNoError(r.t, json.Unmarshal(lines[len(lines)-1], signed))
	r.checker.RecordCall(history.Call{
		Request: client.Request{RequestID: requestID, KeyID: r.keyID, Message: signed.Message},
		SentAt:  sentAt, CompletedAt: time.Now(), Result: client.Result{Receipt: signed},
	})
	return requestID
}

// checkOperators narrows the key's limit to dailyTotal, and freezes and unfreezes the key. An
// unfreeze has a precondition, and a limit puts the key's spending into each snapshot.
func (r *readers) checkOperators(v version, dailyTotal string) {
	r.applyProposal(v, "set-limits", "--currency", "EUR", "--max-daily-total", dailyTotal, r.keyID)
	r.applyProposal(v, "freeze-keys", r.keyID)
	r.applyProposal(v, "unfreeze-keys", r.keyID)
	r.requireOutput(v, dailyTotal, "governance", "list", "--policy", "policy.txt")
	r.requireOutput(v, r.keyID, "keys", "list", "--policy", "policy.txt")
	r.requireOutput(v, "can sign", "status", "--genesis", "genesis.json")
	r.requireOutput(v, "^current\n$", "setup", "check", "--policy", "policy.txt", "party-1/signer.key")
	r.newCommand(v, "setup", "update", "--genesis", "genesis.json", "--policy", "policy.txt").RequireSuccess(r.t)
}

func (r *run) newProposeCommand(v version, proposalFile string, operation ...string) cluster.Command {
	return r.newCommand(v, append([]string{"governance", "propose", "--genesis", "genesis.json", "--policy", "policy.txt", "--out", proposalFile}, operation...)...)
}

// approveProposal returns the files of a proposal of operation and of five approvals.
func (r *run) approveProposal(v version, operation ...string) (files []string) {
	files = []string{r.getPath("proposal-" + rand.Text())}
	r.newProposeCommand(v, files[0], operation...).RequireSuccess(r.t)
	for _, id := range protocol.AllParties.ListMembers()[:protocol.Quorum] {
		approvalFile := files[0] + "." + id.String()
		r.newCommand(v, "governance", "approve", "--genesis", "genesis.json", "--operator-key", id.String()+"/operator.key", "--out", approvalFile, files[0]).RequireSuccess(r.t)
		files = append(files, approvalFile)
	}
	r.newCommand(v, append([]string{"governance", "inspect", "--genesis", "genesis.json", "--policy", "policy.txt"}, files...)...).RequireSuccess(r.t)
	return files
}

func (r *run) newSubmitCommand(v version, files []string) cluster.Command {
	return r.newCommand(v, append([]string{"governance", "submit", "--genesis", r.Manifest.GenesisFile}, files...)...)
}

func (r *run) applyProposal(v version, operation ...string) {
	r.newSubmitCommand(v, r.approveProposal(v, operation...)).RequireSuccess(r.t)
}
