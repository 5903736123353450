package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Endpoint uses a running network through what dev.json publishes, whichever
// process started it.
type Endpoint struct {
	Manifest *devnet.Manifest
	Token    string
	// Client calls the gateway.
	Client   *gatewayclient.Client
	Verifier *receipt.Verifier
}

// NewEndpoint connects to the network that manifest describes.
func NewEndpoint(t testing.TB, manifest *devnet.Manifest) *Endpoint {
	t.Helper()
	token, err := config.LoadToken(manifest.Gateway.TokenFile)
	RequireNoError(t, err)
	policy, err := receipt.LoadPolicy(manifest.PolicyFile)
	RequireNoError(t, err)
	gateway := gatewayclient.New(manifest.Gateway.URL, token)
	t.Cleanup(gateway.Close)
	return &Endpoint{manifest, token, gateway, receipt.NewVerifier(policy)}
}

// NewRequest returns a request for the key with keyIndex, with a fresh ID and message.
func NewRequest(keyIndex int) client.Request {
	id := rand.Text()
	return client.Request{RequestID: id, KeyID: devnet.GetKeyID(keyIndex), Message: []byte("confidential payout " + rand.Text())}
}

// CallUntilDefinitive repeats call while its error is retryable, as a payment
// backend must, and returns its first other outcome.
func CallUntilDefinitive(t testing.TB, call func(context.Context) (*receipt.Receipt, error)) (signed *receipt.Receipt, refusal *client.Error) {
	t.Helper()
	WaitUntil(t, "a definitive answer", func() (err error) {
		signed, err = call(t.Context())
		if refusal = client.AsError(err); refusal != nil && refusal.IsRetryable() {
			return err
		}
		return nil
	})
	return signed, refusal
}

// Sign returns the verified receipt of request, from the gateway.
func (e *Endpoint) Sign(t testing.TB, request client.Request) *receipt.Receipt {
	t.Helper()
	signed, refusal := CallUntilDefinitive(t, func(ctx context.Context) (*receipt.Receipt, error) { return e.Client.Sign(ctx, request) })
	if refusal != nil {
		t.Fatalf("sign request %q: %v", request.RequestID, refusal)
	}
	e.CheckReceipt(t, request, signed)
	return signed
}

// SignWithEveryKey returns one verified receipt of a fresh request for each key.
func (e *Endpoint) SignWithEveryKey(t testing.TB) []*receipt.Receipt {
	t.Helper()
	receipts := make([]*receipt.Receipt, e.Manifest.KeyCount)
	for index := range receipts {
		receipts[index] = e.Sign(t, NewRequest(index))
	}
	return receipts
}

// CheckReceipt requires that signed is valid and is a receipt of request.
func (e *Endpoint) CheckReceipt(t testing.TB, request client.Request, signed *receipt.Receipt) {
	t.Helper()
	RequireNoError(t, e.Verifier.Verify(signed))
	if signed.RequestID != request.RequestID || signed.KeyID != request.KeyID || !bytes.Equal(signed.Message, request.Message) {
		t.Fatalf("receipt is for request %q with key %q, expected request %q with key %q and its message",
			signed.RequestID, signed.KeyID, request.RequestID, request.KeyID)
	}
}

// GetCheckpoint returns the party's published checkpoint, verified, once it has
// at least minSize entries.
func (e *Endpoint) GetCheckpoint(t testing.TB, id protocol.PartyID, minSize uint64) (checkpoint *receipt.SignedCheckpoint) {
	t.Helper()
	WaitUntil(t, "a checkpoint of "+id.String(), func() error {
		note, err := clusterstatus.FetchBody(t.Context(), e.Manifest.Parties[id-1].PublicURL+"/checkpoint")
		if err != nil {
			return err
		}
		checkpoint, err = e.Verifier.VerifyCheckpoint(note)
		RequireNoError(t, err)
		if checkpoint.Size < minSize {
			return fmt.Errorf("size is %d, expected at least %d", checkpoint.Size, minSize)
		}
		return nil
	})
	return checkpoint
}

// CheckLogged requires that each of the parties proves every receipt's entry at
// its original index, under the party's current checkpoint.
func (e *Endpoint) CheckLogged(t testing.TB, parties protocol.PartySet, receipts []*receipt.Receipt) {
	t.Helper()
	var minSize uint64
	for _, signed := range receipts {
		minSize = max(minSize, signed.Proof.Index+1)
	}
	for _, id := range parties.ListMembers() {
		checkpoint := e.GetCheckpoint(t, id, minSize)
		for _, signed := range receipts {
			body, err := clusterstatus.FetchBody(t.Context(),
				fmt.Sprintf("%s/proof/inclusion/%d/%d", e.Manifest.Parties[id-1].PublicURL, signed.Proof.Index, checkpoint.Size))
			RequireNoError(t, err)
			var proof struct{ Hashes [][]byte }
			RequireNoError(t, json.Unmarshal(body, &proof))
			current := *signed
			current.Proof = receipt.Proof{Index: signed.Proof.Index, Checkpoint: checkpoint.Note}
			for _, hash := range proof.Hashes {
				current.Proof.Hashes = append(current.Proof.Hashes, [32]byte(hash))
			}
			if err := e.Verifier.Verify(&current); err != nil {
				t.Fatalf("%s does not prove request %q at index %d: %v", id, signed.RequestID, signed.Proof.Index, err)
			}
		}
	}
}
