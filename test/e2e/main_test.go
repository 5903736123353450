// Package e2e tests the custody binary from outside, on real processes.
package e2e

import (
	"context"
	"crypto/ed25519"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// signer is implemented by the SDK and by the gateway's client.
type signer interface {
	Sign(context.Context, client.Request) (*receipt.Receipt, error)
	GetReceipt(context.Context, string) (*receipt.Receipt, error)
}

func signRequest(t *testing.T, service signer, request client.Request) (*receipt.Receipt, *client.Error) {
	t.Helper()
	return cluster.CallUntilDefinitive(t, func(ctx context.Context) (*receipt.Receipt, error) { return service.Sign(ctx, request) })
}

func fetchReceipt(t *testing.T, service signer, requestID string) (*receipt.Receipt, *client.Error) {
	t.Helper()
	return cluster.CallUntilDefinitive(t, func(ctx context.Context) (*receipt.Receipt, error) { return service.GetReceipt(ctx, requestID) })
}

func requireSignRefusal(t *testing.T, service signer, request client.Request, expected client.Code) {
	t.Helper()
	if _, refusal := signRequest(t, service, request); refusal == nil || refusal.Code != expected {
		t.Fatalf("signing request %q with %s: error is %v, expected %s", request.RequestID, request.KeyID, refusal, expected)
	}
}

func requireFetchRefusal(t *testing.T, service signer, requestID string, expected client.Code) {
	t.Helper()
	if _, refusal := fetchReceipt(t, service, requestID); refusal == nil || refusal.Code != expected {
		t.Fatalf("fetching request %q: error is %v, expected %s", requestID, refusal, expected)
	}
}

func getRequest(signed *receipt.Receipt) client.Request {
	return client.Request{RequestID: signed.RequestID, KeyID: signed.KeyID, Message: signed.Message}
}

// requireSameEntry requires that again is a valid receipt of the entry of original.
func requireSameEntry(t *testing.T, endpoint *cluster.Endpoint, original, again *receipt.Receipt, refusal *client.Error) {
	t.Helper()
	if refusal != nil {
		t.Fatalf("request %q: %v", original.RequestID, refusal)
	}
	endpoint.CheckReceipt(t, getRequest(original), again)
	if again.Proof.Index != original.Proof.Index || string(again.Entry) != string(original.Entry) {
		t.Fatalf("request %q has the entry at index %d, expected its original at index %d", original.RequestID, again.Proof.Index, original.Proof.Index)
	}
}

// callReplica sends one request on the client lane of party id, without the SDK.
func callReplica(t *testing.T, running *cluster.Cluster, id protocol.PartyID, key ed25519.PrivateKey, request *wire.ClientRequest) (*wire.ClientResponse, error) {
	identity, err := transport.NewIdentity(key)
	cluster.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	party := running.Genesis.GetParty(id)
	conn, err := identity.Dial(ctx, transport.Endpoint{Address: party.Address, Key: party.ReplicaKey}, transport.LaneClient)
	if err != nil {
		return nil, err
	}
	conn.Send(request)
	answer := new(wire.ClientResponse)
	return answer, conn.Receive(answer)
}

// response is an HTTP response whose body has been read.
type response struct {
	status int
	header http.Header
	body   []byte
}

// sendHTTP sends one request, with the bearer token unless it is empty.
func sendHTTP(t *testing.T, method, url, token, body string) response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	cluster.RequireNoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	received, err := http.DefaultClient.Do(request)
	cluster.RequireNoError(t, err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	cluster.RequireNoError(t, err)
	return response{received.StatusCode, received.Header, content}
}

func auditLog(t *testing.T, endpoint *cluster.Endpoint) {
	t.Helper()
	cluster.NewCommand(t, "audit", "--policy", endpoint.Manifest.PolicyFile).RequireSuccess(t)
}
