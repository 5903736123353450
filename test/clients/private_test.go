package clients

import (
	"bytes"
	"encoding/base64"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

const (
	debtorAccount, payeeAccount, newAccount = "DE02120300000000202051", "DE89370400440532013000", "DE02500105170137075030"
	privateHeader                           = "request_id,key_id,amount,currency,beneficiary,reference,account,executing_bank,scheme,debtor_name,debtor_account,replaces\n"
	// clearPayee is that of a payout without a scheme, which shows that the search can find a payee.
	clearPayee = "Visible Payee"
)

func formatPrivateRow(requestID, replacesID string, pairs ...string) string {
	return strings.NewReplacer(pairs...).Replace(requestID + ",key-1,10.50,EUR,Hidden Payee,Hidden Invoice," + payeeAccount + ",BANKDEFF,sepa,Hidden Debtor," + debtorAccount + "," + replacesID + "\n")
}

// platform runs the commands of a platform and of its bank in the directory of their cluster.
type platform struct {
	historyHashes cluster.HistoryHashes
	*cluster.Cluster
	t         testing.TB
	directory string
}

func (p *platform) writeFile(name, content string) {
	assert.RequireNoError(p.t, os.WriteFile(filepath.Join(p.directory, name), []byte(content), 0o600))
}

func (p *platform) readFile(name string) string {
	return string(assert.RequireValue(os.ReadFile(filepath.Join(p.directory, name))))
}

func (p *platform) runCommand(expectedCode int, expectedText, line string) (stdout string) {
	p.t.Helper()
	command := cluster.NewCommand(p.t, strings.Fields(line)...)
	command.Directory = p.directory
	if strings.HasPrefix(line, "sign") || strings.HasPrefix(line, "cancel") {
		command.Arguments = append(command.Arguments, "--gateway", p.Manifest.Gateway.URL, "--token-file", "gateway/token", "--policy", "policy.txt")
	}
	result := p.historyHashes.RunCommand(p.t, command)
	if result.ExitCode != expectedCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		p.t.Fatalf("%s: result is %+v, expected exit code %d and %q", line, result, expectedCode, expectedText)
	}
	return result.Stdout
}

func TestPrivatePayoutsArePaidOnceAndReachNoParty(t *testing.T) {
	cluster.RunInParallel(t)
	p := &platform{t: t, directory: t.TempDir()}
	p.Cluster = cluster.Start(t, devnet.Options{Directory: p.directory})
	p.writeFile("keys.txt", "key-1 debits "+debtorAccount+"\n")
	p.runCommand(0, "", "bank init --state ledger --policy policy.txt --bank BANKDEFF --keys keys.txt --no-earlier-payments")
	p.writeFile("clear.csv", "request_id,key_id,amount,currency,beneficiary,reference\nclear,key-0,1,EUR,"+clearPayee+",\n")
	p.runCommand(0, "1 signed", "sign --out clear.jsonl clear.csv")
	p.writeFile("payouts.csv", privateHeader+formatPrivateRow("a", "")+formatPrivateRow("b", "")+formatPrivateRow("c", ""))
	p.runCommand(0, "3 signed", "sign --out receipts.jsonl payouts.csv")
	p.runCommand(0, "3 already signed", "sign --out receipts.jsonl payouts.csv")
	p.runCommand(0, `"beneficiary":"Hidden Payee"`, "verify --policy policy.txt --bank BANKDEFF receipts.jsonl")
	p.runCommand(0, "Unexpected payouts", "reconcile --policy policy.txt --key key-1 --expected payouts.csv receipts.jsonl")
	p.runCommand(0, "", "monitor --policy policy.txt --once --state monitor --key key-1 --grace 0s --expected payouts.csv --receipts receipts.jsonl")

	// The receipts are lost, and the blinding secret is replaced.
	p.runCommand(1, "refusing to overwrite", "setup blinding-secret --dir gateway")
	p.runCommand(0, "Wrote", "setup blinding-secret --dir gateway --rotate")
	assert.RequireNoError(t, p.Gateway.Stop())
	assert.RequireNoError(t, p.Gateway.Start())
	gateway := assert.RequireValue(p.NewGatewayClient())
	defer gateway.Close()
	cluster.WaitUntil(t, "the gateway answers a lookup", func() error {
		_, err := gateway.GetReceipt(t.Context(), "a")
		return err
	})
	p.writeFile("lookup.jsonl", p.runCommand(2, "was not compared", "cancel --key key-1 a"))
	p.runCommand(0, "1 of 1", "verify --policy policy.txt lookup.jsonl")
	p.runCommand(2, "lacks the instruction", "bank accept --state ledger --last-batch 0 lookup.jsonl")
	p.runCommand(2, "payee was not compared", "reconcile --policy policy.txt --key key-1 --expected payouts.csv lookup.jsonl")
	lookup, whole := p.readFile("lookup.jsonl"), p.readFile("receipts.jsonl")
	p.writeFile("both.jsonl", lookup+whole+lookup)
	p.runCommand(0, "", "reconcile --policy policy.txt --key key-1 --expected payouts.csv both.jsonl")
	p.runCommand(0, "", "monitor --policy policy.txt --once --state both-monitor --key key-1 --grace 0s --expected payouts.csv --receipts both.jsonl")
	p.runCommand(2, `"instruction_salt"`, "cancel --expected payouts.csv a")
	p.runCommand(0, "3 signed", "sign --out lookup.jsonl payouts.csv")
	p.runCommand(0, "3 accepted", "bank accept --state ledger --last-batch 0 lookup.jsonl")
	p.runCommand(0, "3 accepted earlier", "bank accept --state ledger --last-batch 1 receipts.jsonl")

	// A file with an objection sends its logged rows, but not in clear if they are private.
	p.writeFile("export.csv", "request_id,key_id,amount,currency,beneficiary,reference,Batch Tag\na,key-1,10.50,EUR,Hidden Payee,,7x\n")
	p.runCommand(1, "logged with a private payout", "sign --out export.jsonl export.csv")

	// A logged payout whose payee is hidden permits no fresh ID, whatever its amount.
	p.writeFile("other.csv", privateHeader+formatPrivateRow("a", "", payeeAccount, newAccount)+formatPrivateRow("b", "", "10.50", "7")+formatPrivateRow("d", ""))
	p.runCommand(1, "payee was not compared", "cancel --expected other.csv a")
	p.runCommand(1, `amount is "10.50"`, "cancel --expected other.csv b")
	p.runCommand(1, "could pay twice", "cancel --expected other.csv b")
	p.runCommand(0, "is cancelled", "cancel --expected other.csv d")
	p.runCommand(1, "0 signed, 0 already signed, 3 refused", "sign --out other.jsonl other.csv")
	p.runCommand(2, `account is "`+payeeAccount, "reconcile --policy policy.txt --key key-1 --expected other.csv receipts.jsonl")
	p.writeFile("changed.csv", privateHeader+formatPrivateRow("a", "", "Hidden Debtor", "Other")+formatPrivateRow("b", "")+formatPrivateRow("c", ""))
	p.runCommand(1, "unknown_payout", "monitor --policy policy.txt --once --state other-monitor --key key-1 --grace 0s --expected changed.csv --receipts receipts.jsonl")

	// A changed instruction needs the user's statement that it is the same debt.
	p.runCommand(0, "", "bank return --state ledger a")
	p.writeFile("again.csv", privateHeader+formatPrivateRow("a2", "a", payeeAccount, newAccount)+formatPrivateRow("b2", "b"))
	p.runCommand(1, `--accept-value="a"`, "sign --out again.jsonl again.csv")
	p.runCommand(0, "1 signed, 1 already signed", "sign --out again.jsonl --accept-value a again.csv")
	p.runCommand(2, "1 accepted, 0 accepted earlier, 1 rejected", "bank accept --state ledger --last-batch 1 again.jsonl")

	// A backend's call gets the field replaced, and an invalid one leaves its ID unused.
	p.runCommand(0, "", "bank return --state ledger c")
	p.writeFile("backend.csv", privateHeader+formatPrivateRow("c2", "c"))
	record := []byte(p.runCommand(0, "", "sign --dry-run backend.csv"))
	_, err := gateway.Sign(t.Context(), client.Request{RequestID: "c2", KeyID: "key-1", Message: bytes.TrimSpace(record)})
	assert.CheckErrorText(t, err, "no party may see")
	results := assert.RequireValue(gateway.SignPayouts(t.Context(), []client.Request{{Message: bytes.Replace(record, []byte("DE89"), []byte("DE88"), 1)}, {Message: record}}))
	assert.CheckErrorText(t, results[0].Err, "account: ")
	signed := assert.RequireValue(results[1].Unpack())
	p.writeFile("backend.jsonl", string(signed.AppendJSON(nil)))
	p.runCommand(0, "1 accepted", "bank accept --state ledger --last-batch 2 backend.jsonl")

	p.CheckLogged(t, protocol.AllParties, []*receipt.Receipt{signed})
	assert.RequireNoError(t, p.Stop())
	for _, id := range protocol.AllParties.ListMembers() {
		content, hasPacking := p.readPartyData(id)
		if !hasPacking {
			t.Errorf("%s has no envelope that packs private payouts", id)
		}
		if !bytes.Contains(content, []byte(clearPayee)) || !bytes.Contains(content, signed.Message) {
			t.Fatalf("the search misses a message that %s has stored", id)
		}
		for _, secret := range []string{"Hidden", debtorAccount, payeeAccount, newAccount, string(signed.InstructionSalt), base64.StdEncoding.EncodeToString(signed.Instruction)[:40]} {
			if bytes.Contains(content, []byte(secret)) {
				t.Errorf("%s has stored %q", id, secret)
			}
		}
	}
}

// readPartyData returns a stopped party's files and logs, and its unpacked envelopes, whose text the files do not show.
// hasPacking means that an envelope has the version that packs private payouts.
func (p *platform) readPartyData(id protocol.PartyID) (content []byte, hasPacking bool) {
	party := p.GetParty(id)
	var paths []string
	for _, process := range party.ListProcesses() {
		paths = append(paths, process.LogFile)
	}
	assert.RequireNoError(p.t, filepath.WalkDir(party.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	for _, path := range paths {
		content = append(content, assert.RequireValue(os.ReadFile(path))...)
	}
	store := assert.RequireValue(storage.Open(storage.GetDirectory(party.DataDirectory), slog.New(slog.DiscardHandler), nil))
	defer store.Close()
	for height := uint64(1); height <= store.GetHeight(); height++ {
		_, envelopes, err := store.ReadBlock(height)
		assert.RequireNoError(p.t, err)
		content = append(content, slices.Concat(envelopes...)...)
		for _, data := range envelopes {
			hasPacking = hasPacking || assert.RequireValue(protocol.ParseEnvelope(data)).GetMinRulesVersion() == protocol.BlockVersion5
		}
	}
	return content, hasPacking
}
