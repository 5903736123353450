package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
)

const (
	peerVault  = "vault"
	vaultToken = "benchmark"
	// maxVaultCalls bounds the connections. A call beyond it waits, which counts towards its latency.
	maxVaultCalls = 256
	// vaultSampleInterval selects the calls whose first signature is verified.
	vaultSampleInterval = 16
)

// listVaultArguments starts an in-memory development node without TLS.
func listVaultArguments(host address) []string {
	return []string{"server", "-dev", "-dev-no-store-token", "-dev-root-token-id=" + vaultToken, "-dev-listen-address=" + host.String(), "-log-level=warn"}
}

// vaultTarget is a loadgen.Target that signs with Vault's Transit engine. A call of Transit has
// one key, so a batch is signed with the key of its first request.
type vaultTarget struct {
	url        string
	client     *http.Client
	publicKeys map[string]ed25519.PublicKey
	// nextIndex numbers the answers, since Vault has no log.
	nextIndex, callCount atomic.Uint64

	mutex   sync.Mutex // guards samples
	samples []*receipt.Receipt
}

// connectVault enables Transit with keyIDs and, unless auditDirectory is empty, a file audit device.
func connectVault(ctx context.Context, host address, keyIDs []string, auditDirectory string) (*vaultTarget, error) {
	transport := &http.Transport{MaxConnsPerHost: maxVaultCalls, MaxIdleConnsPerHost: maxVaultCalls}
	t := &vaultTarget{url: "http://" + host.String() + "/v1/", client: &http.Client{Transport: transport, Timeout: requestTimeout}, publicKeys: map[string]ed25519.PublicKey{}}
	for deadline := time.Now().Add(connectTimeout); ; {
		_, err := t.sendCall(ctx, "sys/mounts/transit", []byte(`{"type":"transit"}`))
		if err == nil {
			break
		}
		if time.Now().After(deadline) || wait.SleepFor(ctx, pollInterval) != nil {
			return nil, errors.Join(context.Cause(ctx), err)
		}
	}
	for _, keyID := range keyIDs {
		data, err := t.sendCall(ctx, "transit/keys/"+keyID, []byte(`{"type":"ed25519"}`))
		if err != nil {
			return nil, err
		}
		if t.publicKeys[keyID] = data.Keys["1"].PublicKey; len(t.publicKeys[keyID]) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("key %s has no Ed25519 public key", keyID)
		}
	}
	if auditDirectory == "" {
		return t, nil
	}
	path, err := filepath.Abs(filepath.Join(auditDirectory, "audit.log"))
	if err == nil {
		_, err = t.sendCall(ctx, "sys/audit/file", fmt.Appendf(nil, `{"type":"file","options":{"file_path":%q}}`, path))
	}
	return t, err
}

type vaultData struct {
	Keys map[string]struct {
		PublicKey []byte `json:"public_key"`
	}
	BatchResults []struct{ Signature string } `json:"batch_results"`
}

func (t *vaultTarget) sendCall(ctx context.Context, path string, body []byte) (*vaultData, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Vault-Token", vaultToken)
	response, err := t.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		return nil, errors.Join(fmt.Errorf("%s has the status %d: %.200s", path, response.StatusCode, content), err)
	}
	var decoded struct{ Data vaultData }
	if response.StatusCode == http.StatusNoContent {
		return &decoded.Data, nil
	}
	return &decoded.Data, json.Unmarshal(content, &decoded)
}

// SignBatch implements loadgen.Target.
func (t *vaultTarget) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	body := []byte(`{"batch_input":[`)
	for _, request := range requests {
		body = append(base64.StdEncoding.AppendEncode(append(body, `{"input":"`...), request.Message), `"},`...)
	}
	data, err := t.sendCall(ctx, "transit/sign/"+requests[0].KeyID, append(body[:len(body)-1], "]}"...))
	if err != nil || len(data.BatchResults) != len(requests) {
		return nil, client.Errorf(client.CodeUnavailable, "%w", cmp.Or(err, errors.New("the response has a wrong number of results")))
	}
	results := make([]client.Result, len(requests))
	for i, request := range requests {
		signature, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(data.BatchResults[i].Signature, "vault:v1:"))
		if err != nil || len(signature) != ed25519.SignatureSize {
			return nil, client.Errorf(client.CodeUnavailable, "result %d has no signature", i)
		}
		results[i].Receipt = &receipt.Receipt{RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message, Signature: signature}
		results[i].Receipt.Proof.Index = t.nextIndex.Add(1)
	}
	if t.callCount.Add(1)%vaultSampleInterval == 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.samples = append(t.samples, results[0].Receipt)
	}
	return results, nil
}

// Sign implements loadgen.Target.
func (t *vaultTarget) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	results, err := t.SignBatch(ctx, []client.Request{request})
	if err != nil {
		return nil, err
	}
	return results[0].Receipt, nil
}

// GetReceipt is unsupported: Vault keeps no signature.
func (*vaultTarget) GetReceipt(context.Context, string) (*receipt.Receipt, error) {
	return nil, errors.ErrUnsupported
}

func (t *vaultTarget) auditRun(context.Context) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, sample := range t.samples {
		if !ed25519.Verify(t.publicKeys[sample.KeyID], sample.Message, sample.Signature) {
			return fmt.Errorf("the signature of %s is invalid", sample.RequestID)
		}
	}
	t.samples = nil
	return nil
}
