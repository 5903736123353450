package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// testPayoutCommands follows docs/signing-files.md and docs/banks.md, through a
// proxy whose body limit admits one request.
func testPayoutCommands(t *testing.T, manifest *devnet.Manifest) {
	directory, gateway := t.TempDir(), httputil.NewSingleHostReverseProxy(assert.RequireValue(url.Parse(manifest.Gateway.URL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 500 {
			http.Error(w, "too large", http.StatusRequestEntityTooLarge)
			return
		}
		gateway.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	writeFile := func(name, content string) {
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	runCommand := func(expectedCode int, expectedText, line string) string {
		t.Helper()
		command := cluster.NewCommand(t, append(strings.Fields(line), "--policy", manifest.PolicyFile)...)
		command.Directory = directory
		if strings.HasPrefix(line, "sign") || strings.HasPrefix(line, "cancel") {
			command.Arguments = append(command.Arguments, "--gateway", proxy.URL+"/", "--token-file", manifest.Gateway.TokenFile)
		}
		result := command.Run(t)
		if result.ExitCode != expectedCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
			t.Fatalf("%s: result is %+v, expected exit code %d and %q", line, result, expectedCode, expectedText)
		}
		return result.Stdout
	}

	const values = ",key-2,10.5,EUR,Example Ltd,,GB82 WEST 1234 5698 7654 32,BANKGB2L,2999-12-31\n"
	const header = "request_id,key_id,amount,currency,beneficiary,reference,IBAN,executing_bank,pay_by\n"
	writeFile("payouts.csv", header+"f-1"+values+"f-2"+values+"f-3"+values+"f-1"+values)
	writeFile("cancellation.json", runCommand(0, "is cancelled", "cancel --key key-2 f-3"))
	runCommand(0, "1 of 1 cancellations", "verify cancellation.json")
	runCommand(1, "not a payout", "verify --payouts cancellation.json")

	runCommand(1, "add up to 31.50", "sign --out receipts.jsonl --expect-total EUR=42.00 payouts.csv")
	runCommand(1, "3 signed, 0 already signed, 1 refused, 0 unknown, 0 unsent", "sign --out receipts.jsonl --expect-count 3 --expect-total EUR=31.50 payouts.csv")
	runCommand(1, "0 signed, 3 already signed, 1 refused", "sign --out receipts.jsonl payouts.csv")
	runCommand(2, "was not compared with yours", "cancel --key key-2 f-1")
	runCommand(2, `"signature"`, "cancel --expected payouts.csv f-1")
	runCommand(0, "is cancelled", "cancel --expected payouts.csv f-3")
	writeFile("intended.csv", header+"f-1"+strings.Replace(values, "10.5", "7", 1))
	if output := runCommand(3, `amount is "10.50", expected "7.00"`, "cancel --expected intended.csv f-1"); output != "" {
		t.Fatalf("output is %q, expected no receipt of another payout", output)
	}
	runCommand(1, "shows the difference", "sign --out intended.jsonl intended.csv")
	cluster.WaitUntil(t, "a published checkpoint covers the receipts", func() error {
		result := cluster.NewCommand(t, "reconcile", "--receipts-only", "--policy", manifest.PolicyFile, "--key", "key-2", "--format", "csv", filepath.Join(directory, "receipts.jsonl")).Run(t)
		if result.ExitCode != 0 || !strings.Contains(result.Stdout, "total,key-2,EUR,2,21.00") {
			return fmt.Errorf("result of reconcile is %+v", result)
		}
		return nil
	})
	runCommand(2, `request_id "f-2"`, "reconcile --receipts-only --key key-2 cancellation.json")
	runCommand(0, "Unexpected payouts", "reconcile --key key-2 --expected payouts.csv receipts.jsonl")
	runCommand(2, `request_id "f-1": the logged amount is "10.50"`, "reconcile --key key-2 --expected intended.csv receipts.jsonl")
	runCommand(2, "unexpected payout: ", "reconcile --key key-2 --expected intended.csv receipts.jsonl")

	// The same payouts, as another program exports them.
	writeFile("export.csv", "USD account\nNo;Name;Konto;Sum\n1;Example Ltd;GB82WEST12345698765432;10,50\n2;Example Ltd;GB82WEST12345698765432;10,50\n")
	writeFile("export.toml", "version = 1\n[fields]\nrequest_id = 'f-{No}'\nkey_id = 'key-2'\namount = '{Sum}'\ncurrency = 'EUR'\nbeneficiary = '{Name}'\n"+
		"account = '{Konto}'\nexecuting_bank = 'BANKGB2L'\npay_by = '2999-12-31'\n")
	runCommand(1, "[fields]", "sign --out export.jsonl export.csv")
	runCommand(1, "the file is ambiguous", "sign --dry-run --profile export.toml export.csv")
	runCommand(0, "Wrote 2 receipts", "sign --profile export.toml --out export.jsonl export.csv")
	runCommand(2, "signed with the expected message", "cancel --profile export.toml --expected export.csv f-2")
	runCommand(0, "Unexpected payouts", "reconcile --key key-2 --profile export.toml --expected export.csv export.jsonl")
	runCommand(0, "f-2", "monitor --once --state monitor --key key-2 --profile export.toml --expected export.csv --receipts export.jsonl")

	if output := runCommand(0, `"account":"GB82WEST12345698765432"`, "verify --bank BANKGB2L receipts.jsonl"); strings.Count(output, "\n") != 2 {
		t.Fatalf("output is %q, expected 2 distinct payouts", output)
	}
	if output := runCommand(1, "executing_bank is", "verify --bank BANKDEFF receipts.jsonl"); output != "" {
		t.Fatalf("output is %q, expected no payout for another bank", output)
	}
}

func testTokenReload(t *testing.T, manifest *devnet.Manifest) {
	const newToken = "a-token-after-the-reload"
	oldToken := assert.RequireValue(os.ReadFile(manifest.Gateway.TokenFile))
	assert.RequireNoError(t, os.WriteFile(manifest.Gateway.TokenFile, []byte(newToken), 0o600))
	assert.RequireNoError(t, syscall.Kill(manifest.Gateway.PID, syscall.SIGHUP))
	signWith := func(token string) error {
		caller := gatewayclient.New(manifest.Gateway.URL, token)
		defer caller.Close()
		_, err := caller.Sign(t.Context(), cluster.NewRequest(0))
		return err
	}
	cluster.WaitUntil(t, "the gateway accepts the new token", func() error { return signWith(newToken) })
	assert.CheckErrorText(t, signWith(string(oldToken)), string(client.CodeUnauthenticated))
}
