package gateway

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/payoutfile/signing"
	"github.com/purlane/custody/test/assert"
)

// paddedSigner answers at once, with unsigned receipts of a realistic size.
type paddedSigner struct{ echoSigner }

func (s paddedSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	entry, hashes := make([]byte, 120), make([][32]byte, 22)
	note := []byte(strings.Repeat("— party-1 "+strings.Repeat("A", 104)+"\n", 8))
	results, err := s.echoSigner.SignBatch(ctx, requests)
	for _, result := range results {
		result.Receipt.Entry, result.Receipt.Proof.Hashes, result.Receipt.Proof.Checkpoint = entry, hashes, note
	}
	return results, err
}

// BenchmarkPayoutFile times all that a file of 15,000 payouts needs outside the SDK
// and the cluster.
func BenchmarkPayoutFile(b *testing.B) {
	server := httptest.NewServer(NewHandler(paddedSigner{}, testToken, nil))
	defer server.Close()
	options := signing.Options{
		InputPath: filepath.Join(b.TempDir(), "payouts.csv"), OutputPath: filepath.Join(b.TempDir(), "receipts.jsonl"), Signer: gatewayclient.New(server.URL, testToken),
	}
	rows := []byte("request_id,key_id,amount,currency,beneficiary,reference\n")
	for i := range client.MaxBatchSize {
		rows = fmt.Appendf(rows, "payout-%d,key-%d,%d.50,EUR,Merchant %[1]d,Week 2\n", i, i%2000, i+1)
	}
	assert.RequireNoError(b, os.WriteFile(options.InputPath, rows, 0o600))
	for b.Loop() {
		assert.RequireValue(signing.SignFile(b.Context(), options))
		assert.RequireNoError(b, os.Remove(options.OutputPath))
	}
}
