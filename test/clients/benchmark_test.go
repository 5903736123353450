package clients

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

var benchmarkRowCount = flag.Int("rows", 200_000, "payouts in each step of a benchmark")

const benchmarkKeyCount = 2000

// formatPayoutFile returns rows with new IDs and keys of a Zipf distribution.
func formatPayoutFile(prefix string, isPrivate bool) string {
	columns, values := "", ""
	if isPrivate {
		columns, values = ",scheme,debtor_name,debtor_account", ",sepa,Purlane Payments,"+debtorAccount
	}
	var text strings.Builder
	text.WriteString("request_id,key_id,amount,currency,beneficiary,reference,account,executing_bank" + columns + "\n")
	keys := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, benchmarkKeyCount-1)
	for row := range *benchmarkRowCount {
		fmt.Fprintf(&text, "%s-%d,key-%d,%d.50,EUR,Merchant %[2]d Trading GmbH,Settlement of invoice %012[2]d,%[5]s,BANKDEFF%s\n", prefix, row, keys.Uint64(), row%5000, payeeAccount, values)
	}
	return text.String()
}

// signRecords keeps as many calls in flight as `custody sign` does, repeats an overloaded one, and verifies no receipt.
func signRecords(b *testing.B, gateway *gatewayclient.Client, requests []client.Request, isPrivate bool) {
	signBatch := gateway.SignBatch
	if isPrivate {
		signBatch = gateway.SignPayouts
	}
	var calls errgroup.Group
	calls.SetLimit(16)
	for batch := range slices.Chunk(requests, 1000) {
		calls.Go(func() error {
			results, err := signBatch(b.Context(), batch)
			for err != nil && client.AsError(err).Code == client.CodeOverloaded {
				time.Sleep(gatewayclient.GetRetryAfter(err))
				results, err = signBatch(b.Context(), batch)
			}
			for _, result := range results {
				if result.Err != nil {
					return result.Err
				}
			}
			return err
		})
	}
	assert.RequireNoError(b, calls.Wait())
}

// BenchmarkPrivatePayouts times `custody sign`, `custody bank accept` and the gateway's batch
// route, alternately without and with a scheme. Each iteration logs its times.
func BenchmarkPrivatePayouts(b *testing.B) {
	p := &platform{t: b, directory: b.TempDir()}
	p.Cluster = cluster.Start(b, devnet.Options{Directory: p.directory, KeyCount: benchmarkKeyCount})
	gateway := assert.RequireValue(p.NewGatewayClient())
	defer gateway.Close()
	p.writeFile("keys.txt", fmt.Sprintf("key-{0..%d} debits %s\n", benchmarkKeyCount-1, debtorAccount))
	measure := func(step func()) float64 {
		startedAt := time.Now()
		step()
		return time.Since(startedAt).Seconds()
	}
	for iteration := 0; b.Loop(); iteration++ {
		for _, isPrivate := range []bool{iteration%2 == 1, iteration%2 == 0} {
			name := fmt.Sprintf("run-%d-%t", iteration, isPrivate)
			p.writeFile("payouts.csv", formatPayoutFile(name, isPrivate))
			p.runCommand(0, "", "bank init --policy policy.txt --bank BANKDEFF --keys keys.txt --no-earlier-payments --state "+name)
			fileSeconds := measure(func() { p.runCommand(0, "Wrote", "sign --out receipts.jsonl payouts.csv") })
			bankSeconds := measure(func() { p.runCommand(0, " 0 rejected", "bank accept --last-batch 0 receipts.jsonl --state "+name) })
			assert.RequireNoError(b, os.Remove(filepath.Join(p.directory, "receipts.jsonl")))

			p.writeFile("payouts.csv", formatPayoutFile(name+"-api", isPrivate))
			var requests []client.Request
			for line := range strings.Lines(p.runCommand(0, "", "sign --dry-run payouts.csv")) {
				payout := assert.RequireValue(receipt.ParseRecord([]byte(line[:len(line)-1])))
				requests = append(requests, client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: []byte(line[:len(line)-1])})
			}
			apiSeconds := measure(func() { signRecords(b, gateway, requests, isPrivate) })
			b.Logf("private %5t: sign %.2f s, accept %.2f s, API %.2f s", isPrivate, fileSeconds, bankSeconds, apiSeconds)
		}
	}
}
