// Command sdk signs one payout through the Go SDK and prints its receipt.
//
//	go run ./examples/sdk DIR/gateway payout-0001 key-0 12.50 EUR 'Example Ltd' DE89370400440532013000 BANKDEFF
//
// DIR is the directory of a running `custody dev`.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// submitterID is the submitter that `custody dev` registers.
const submitterID = "gateway"

func main() {
	if len(os.Args) != 9 {
		log.Fatal("usage: sdk DIRECTORY REQUEST_ID KEY_ID AMOUNT CURRENCY BENEFICIARY ACCOUNT EXECUTING_BANK")
	}
	payout := receipt.Payout{RequestID: os.Args[2], KeyID: os.Args[3], Beneficiary: os.Args[6], Account: os.Args[7], ExecutingBank: os.Args[8]}
	request, err := buildRequest(payout, os.Args[4], os.Args[5])
	if err != nil {
		log.Fatal(err)
	}
	signer, err := openClient(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	signed, err := signWithRetries(ctx, signer, request)
	cancel()
	signer.Close()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", signed.AppendJSON(nil))
}

func buildRequest(payout receipt.Payout, decimal, code string) (client.Request, error) {
	currency, err := receipt.ParseCurrency(code)
	if err != nil {
		return client.Request{}, err
	}
	if payout.Amount, err = receipt.ParseAmount(decimal, currency); err != nil {
		return client.Request{}, err
	}
	message, err := payout.BuildMessage()
	return client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: message}, err
}

func openClient(directory string) (*client.Client, error) {
	genesis, err := os.ReadFile(filepath.Join(directory, "genesis.json"))
	if err != nil {
		return nil, err
	}
	policy, err := os.ReadFile(filepath.Join(directory, "policy.txt"))
	if err != nil {
		return nil, err
	}
	key, err := client.LoadSubmitterKey(filepath.Join(directory, "submitter.key"))
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Genesis: genesis, Policy: policy, SubmitterID: submitterID, SubmitterKey: key})
}

// signWithRetries repeats the same request, never a new ID: after an error with
// CodeUnavailable the first one may already be logged. The delay is random and its limit
// doubles, so that the retries of many callers do not overload the cluster.
func signWithRetries(ctx context.Context, signer *client.Client, request client.Request) (*receipt.Receipt, error) {
	const minBackoff, maxBackoff = time.Second, 4 * time.Second
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		signed, err := signer.Sign(ctx, request)
		if err == nil || !client.AsError(err).IsRetryable() {
			return signed, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(rand.N(backoff)):
		}
	}
}
