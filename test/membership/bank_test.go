package membership

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

const (
	payoutHeader  = "request_id,key_id,amount,currency,beneficiary,reference,account,executing_bank,replaces,scheme,debtor_name,debtor_account\n"
	debtorAccount = "DE02120300000000202051"
	payeeAccount  = "DE89370400440532013000"
	thiefAccount  = "GB82WEST12345698765432"
)

func (f *fixture) writeFile(name, content string) string {
	path := f.allocatePath(name)
	cluster.RequireNoError(f.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// requireResult runs a command, and returns its standard output.
func (f *fixture) requireResult(expectedCode int, expectedText string, arguments ...string) string {
	f.t.Helper()
	result := cluster.NewCommand(f.t, arguments...).Run(f.t)
	if result.ExitCode != expectedCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		f.t.Fatalf("%q: result is %+v, expected exit code %d and %q", arguments, result, expectedCode, expectedText)
	}
	return result.Stdout
}

// signRows returns the path of the receipts.
func (f *fixture) signRows(endpoint *cluster.Endpoint, rows string, expectedCode int, expectedText string) string {
	f.t.Helper()
	path := f.allocatePath("receipts")
	f.requireResult(expectedCode, expectedText,
		"sign", "--gateway", endpoint.Manifest.Gateway.URL, "--token-file", endpoint.Manifest.Gateway.TokenFile, "--out", path, f.writeFile("payouts", payoutHeader+rows))
	return path
}

// formatRow returns a payout whose reference names the debt that it pays.
func formatRow(requestID, debt, bankName, replaces string) string {
	return fmt.Sprintf("%s,key-0,10.00,EUR,Payee,%s,%s,%s,%s,,,\n", requestID, debt, payeeAccount, bankName, replaces)
}

// formatPrivateRow is formatRow for a payout of version 4.
func formatPrivateRow(requestID, debt, bankName, replaces string) string {
	return strings.TrimSuffix(formatRow(requestID, debt, bankName, replaces), ",,\n") + "sepa,Purlane," + debtorAccount + "\n"
}

// paymentSystem follows docs/banks.md with the policy of epoch 0.
type paymentSystem struct {
	*fixture
	ledger      string
	lastBatch   int
	historyHash string
	bookedLines string
	payouts     []receipt.Payout
}

func (f *fixture) createBank(name, keys string) *paymentSystem {
	b := &paymentSystem{fixture: f, ledger: f.allocatePath(name)}
	f.runCommand("bank", "init", "--state", b.ledger, "--policy", f.Manifest.PolicyFile, "--bank", name, "--keys", f.writeFile("keys", keys), "--no-earlier-payments", "--no-other-banks")
	return b
}

func (b *paymentSystem) buildRunArguments(command string, options ...string) []string {
	if b.historyHash != "" {
		options = append(slices.Clip(options), "--history-hash", b.historyHash)
	}
	return append([]string{"bank", command, "--state", b.ledger, "--last-batch", fmt.Sprintf("%06d", b.lastBatch)}, options...)
}

func (b *paymentSystem) acceptFile(receiptsFile string, expectedCode int, expectedText string, flags ...string) {
	b.t.Helper()
	b.runAndBook(expectedCode, expectedText, "accept", append(flags, receiptsFile)...)
}

// runAndBook runs accept or refuse, and books the listed batches.
func (b *paymentSystem) runAndBook(expectedCode int, expectedText, command string, options ...string) {
	b.t.Helper()
	arguments := b.buildRunArguments(command, options...)
	result := cluster.NewCommand(b.t, arguments...).Run(b.t)
	if result.ExitCode != expectedCode || !strings.Contains(result.Stderr, expectedText) {
		b.t.Fatalf("%q: result is %+v, expected exit code %d and %q", arguments, result, expectedCode, expectedText)
	}
	for path := range strings.Lines(result.Stdout) {
		b.lastBatch++
		if expected := filepath.Join(b.ledger, "batches", fmt.Sprint(b.lastBatch, ".jsonl")); path != expected+"\n" {
			b.t.Fatalf("listed batch is %q, expected %q", path, expected)
		}
		for line := range strings.Lines(string(assert.RequireValue(os.ReadFile(strings.TrimSpace(path))))) {
			b.bookedLines += line
			b.payouts = append(b.payouts, assert.RequireValue(receipt.ParseRecord([]byte(strings.TrimSpace(line)))))
		}
		_, rest, isPrinted := strings.Cut(result.Stderr, fmt.Sprintf("Batch %d has the history hash ", b.lastBatch))
		if !isPrinted {
			b.t.Fatalf("%q has no history hash of batch %d", result.Stderr, b.lastBatch)
		}
		b.historyHash = strings.Fields(rest)[0]
	}
}

// signAsThief uses a copy of the gateway's submitter key in an SDK client of its own.
func (f *fixture) signAsThief(payouts ...receipt.Payout) (receipts []*receipt.Receipt) {
	thief := assert.RequireValue(client.New(gateway.NewClientConfig(assert.RequireValue(config.LoadGateway(f.Manifest.Gateway.ConfigFile)))))
	defer thief.Close()
	for _, payout := range payouts {
		payout.KeyID, payout.Beneficiary, payout.Account = "key-0", "Thief", thiefAccount
		payout.Amount = receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1_999_900}
		request := client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
		cluster.WaitUntil(f.t, "the thief's receipt", func() error {
			signed, err := thief.Sign(f.t.Context(), request)
			if err == nil && payout.Replaces != "" {
				signed.Replaced, err = thief.GetReceipt(f.t.Context(), payout.Replaces)
			}
			if err == nil {
				receipts = append(receipts, signed)
			}
			return err
		})
	}
	return receipts
}

func TestBanksPayEachPayoutOnceAfterTheft(t *testing.T) {
	cluster.RunInParallel(t)
	const firstBank, secondBank = "BANKDEFF", "BANKGB2L"
	f := startFixture(t, 1)
	banks := []*paymentSystem{f.createBank(firstBank, "key-0 sole 2020-01-01T00:00:00Z"), f.createBank(secondBank, "key-0")}
	formatFile := func(prefix, replacedPrefix string) (rows string) {
		for i, bankName := range []string{firstBank, secondBank, ""} {
			replaces, debt := "", fmt.Sprint(prefix, i)
			if replacedPrefix != "" {
				replaces = fmt.Sprint(replacedPrefix, i)
				debt = replaces
			}
			rows += formatRow(fmt.Sprint(prefix, i), debt, bankName, replaces)
		}
		return rows
	}
	acceptAtBoth := func(receiptsFile string, expectedTexts ...string) {
		t.Helper()
		for i, b := range banks {
			b.acceptFile(receiptsFile, 2, expectedTexts[i])
		}
	}

	earlyReceipts := f.signRows(f.Endpoint, formatFile("early", ""), 0, "3 signed")
	acceptAtBoth(earlyReceipts, "2 accepted, 0 accepted earlier, 1 rejected", "1 accepted, 0 accepted earlier, 2 rejected")

	// After the theft, the banks pay one real file before the void, and get the other one only after it.
	theftTime := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(theftTime))
	paidReceipts := f.signRows(f.Endpoint, formatFile("paid", ""), 0, "3 signed")
	acceptAtBoth(paidReceipts, "2 accepted", "1 accepted")
	lateReceipts := f.signRows(f.Endpoint, formatFile("late", ""), 0, "3 signed")
	stolenReceipts := f.writeReceipts(f.signAsThief(
		receipt.Payout{RequestID: "stolen"}, receipt.Payout{RequestID: "taken", ExecutingBank: secondBank}, receipt.Payout{RequestID: "stolen-family", Replaces: "late0"},
	))
	takenRow := formatRow("taken", "taken", secondBank, "")
	f.signRows(f.Endpoint, takenRow, 1, "request_id_conflict")

	submit := f.approveOperation("void-payouts", devnet.SubmitterID, "--since", theftTime.Format(time.RFC3339))
	f.runCommand(submit[:len(submit)-(protocol.Quorum-protocol.WeakQuorum)]...)
	acceptAtBoth(stolenReceipts, "payout is void", "payout is void")
	successor := f.addSubmitter("successor")
	departed := f.seats[0]
	f.changeMembers(f.prepareRefresh(1))
	cluster.RequireNoError(t, departed.replica.Stop())

	// The platform learns from its own records what is void, and reissues all of it.
	intendedRows := formatFile("early", "") + formatFile("paid", "") + formatFile("late", "")
	f.signRows(successor, intendedRows, 1, "6 rows have a receipt but are void")
	intendedFile := f.writeFile("intended", payoutHeader+intendedRows+takenRow)
	report := f.requireResult(2, "differences", "reconcile", "--policy", f.Manifest.PolicyFile, "--format", "csv", "--expected", intendedFile,
		earlyReceipts, paidReceipts, lateReceipts, stolenReceipts)
	for kind, expectedCount := range map[string]int{"void_payout,": 9, "unexpected_payout,": 2, "different_payout,": 1} {
		if count := strings.Count(report, kind); count != expectedCount {
			t.Errorf("reconcile lists %s %d times, expected %d:\n%s", kind, count, expectedCount, report)
		}
	}
	f.requireResult(3, thiefAccount, "cancel", "--gateway", successor.Manifest.Gateway.URL, "--token-file", successor.Manifest.Gateway.TokenFile, "--expected", intendedFile, "taken")
	reissuedReceipts := f.signRows(successor, formatFile("paid-again", "paid")+formatFile("late-again", "late")+formatRow("fresh", "taken", secondBank, ""), 0, "7 signed")
	f.requireResult(1, "only `custody bank accept`", "verify", "--policy", f.policyFile, "--bank", firstBank, reissuedReceipts)
	acceptAtBoth(reissuedReceipts, `payout "paid0" of the same family is accepted in batch 2`, "2 accepted, 0 accepted earlier, 5 rejected")
	for _, receiptsFile := range []string{stolenReceipts, lateReceipts, paidReceipts, reissuedReceipts} {
		acceptAtBoth(receiptsFile, "\n0 accepted,", "\n0 accepted,")
	}

	paymentCounts := map[string]int{}
	for _, payout := range slices.Concat(banks[0].payouts, banks[1].payouts) {
		paymentCounts[payout.Reference+" "+payout.Account]++
	}
	expectedCounts := map[string]int{}
	for debt := range strings.FieldsSeq("early0 early1 early2 paid0 paid1 paid2 late0 late1 late2 taken") {
		expectedCounts[debt+" "+payeeAccount] = 1
	}
	if !maps.Equal(paymentCounts, expectedCounts) {
		t.Errorf("payments are %v, expected %v", paymentCounts, expectedCounts)
	}

	f.runCommand("bank", "return", "--state", banks[1].ledger, "early1")
	banks[1].acceptFile(f.signRows(successor, formatRow("after-return", "early1", secondBank, "early1"), 0, "1 signed"), 0, "1 accepted,")
	f.checkKilledAndConcurrentRuns(successor)
	f.runCommand("audit", "--policy", f.policyFile)
}

// checkKilledAndConcurrentRuns starts two runs at a time on overlapping files, and kills
// one of them after a growing delay.
func (f *fixture) checkKilledAndConcurrentRuns(endpoint *cluster.Endpoint) {
	const rowCount, roundCount = 600, 12
	var rows strings.Builder
	for i := range rowCount {
		rows.WriteString(formatRow(fmt.Sprint("bulk", i), "", "BULK", ""))
	}
	allReceipts := f.signRows(endpoint, rows.String(), 0, "600 signed")
	lines := slices.Collect(strings.Lines(string(assert.RequireValue(os.ReadFile(allReceipts)))))
	b, startTime := f.createBank("BULK", "key-0"), time.Now()
	b.acceptFile(f.writeFile("part", lines[0]), 0, "1 accepted,")
	runDuration := time.Since(startTime)
	for round := range roundCount {
		var runs sync.WaitGroup
		for run := range 2 {
			command := exec.Command(cluster.GetBinary(f.t), b.buildRunArguments("accept", f.writeFile("part", strings.Join(lines[:(2*round+run+1)*rowCount/(2*roundCount)], "")))...)
			cluster.RequireNoError(f.t, command.Start())
			if run == 0 {
				time.AfterFunc(runDuration*time.Duration(round+1)/roundCount, func() { _ = command.Process.Kill() })
			}
			runs.Go(func() { _ = command.Wait() })
		}
		runs.Wait()
	}
	b.acceptFile(allReceipts, 0, " 0 rejected")
	requestIDs := map[string]bool{}
	for _, payout := range b.payouts {
		requestIDs[payout.RequestID] = true
	}
	if len(b.payouts) != rowCount || len(requestIDs) != rowCount {
		f.t.Errorf("the batches have %d payouts with %d IDs, expected %d", len(b.payouts), len(requestIDs), rowCount)
	}
}
