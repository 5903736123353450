package e2e

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

// TestHealthyCluster holds every check that needs no fault, on one cluster.
func TestHealthyCluster(t *testing.T) {
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{})
	for _, test := range []struct {
		name  string
		check func(*testing.T, *cluster.Cluster)
	}{
		{"ReceiptFormat", checkReceiptFormat},
		{"RetryAndConflict", checkRetryAndConflict},
		{"GatewayErrors", checkGatewayErrors},
		{"BatchFailsOnlyBadRequests", checkBatchResults},
		{"LargestRequestAndBatch", checkLargestCalls},
		{"PublicLog", checkPublicLog},
		{"OpenSSLAcceptsSignature", checkOpenSSL},
		{"SignVerifyAndMonitorCommands", checkPayoutCommands},
		{"AdminEndpoints", checkAdminEndpoints},
		{"DocumentedMetricsExist", checkDocumentedMetrics},
	} {
		t.Run(test.name, func(t *testing.T) { test.check(t, running) })
	}
	auditLog(t, running.Endpoint)
}

func formatRequest(requestID, keyID string, message []byte) string {
	return fmt.Sprintf(`{"request_id": %q, "key_id": %q, "message": %q}`, requestID, keyID, base64.StdEncoding.EncodeToString(message))
}

// checkReceiptFormat reads a receipt with the standard library alone.
func checkReceiptFormat(t *testing.T, running *cluster.Cluster) {
	const requestID = `invoice 7/2027 ?#%2F+"..`
	message := []byte("\x00binary\xff")
	previous := running.Sign(t, cluster.NewRequest(4))
	for _, answer := range []response{
		sendHTTP(t, http.MethodPost, running.Manifest.Gateway.URL+"/v1/sign", running.Token, formatRequest(requestID, "key-4", message)),
		sendHTTP(t, http.MethodGet, running.Manifest.Gateway.URL+"/v1/receipts/"+url.PathEscape(requestID), running.Token, ""),
	} {
		var fields struct {
			RequestID                       string `json:"request_id"`
			KeyID                           string `json:"key_id"`
			Message, Salt, Signature, Entry []byte
			Proof                           string
		}
		if err := json.Unmarshal(answer.body, &fields); err != nil || answer.status != http.StatusOK || len(fields.Entry) < 81 {
			t.Fatalf("status %d, error %v, body %s", answer.status, err, answer.body)
		}
		commitment := sha256.Sum256(append(fields.Salt, message...))
		publicKey := fields.Entry[17:49]
		expectedEntry := binary.BigEndian.AppendUint64(append([]byte{1}, fields.Entry[1:9]...), previous.Proof.Index)
		expectedEntry = append(append(expectedEntry, previous.Entry[17:49]...), commitment[:]...)
		for _, id := range []string{"key-4", requestID, devnet.SubmitterID} {
			expectedEntry = append(append(expectedEntry, byte(len(id))), id...)
		}
		switch {
		case fields.RequestID != requestID || fields.KeyID != "key-4" || !bytes.Equal(fields.Message, message) || len(fields.Salt) != 16:
			t.Errorf("receipt does not repeat the request: %s", answer.body)
		case !bytes.Equal(fields.Entry, expectedEntry):
			t.Errorf("entry is %x, expected %x", fields.Entry, expectedEntry)
		case !ed25519.Verify(publicKey, message, fields.Signature):
			t.Errorf("crypto/ed25519 rejects the signature %x", fields.Signature)
		case !strings.HasPrefix(fields.Proof, "c2sp.org/tlog-proof@v1\nindex ") || !strings.Contains(fields.Proof, "\n\n"+running.Genesis.Origin+"\n"):
			t.Errorf("proof is %q, expected a tlog-proof with a checkpoint of the origin", fields.Proof)
		}
	}
}

func checkRetryAndConflict(t *testing.T, running *cluster.Cluster) {
	request := cluster.NewRequest(0)
	original := running.Sign(t, request)
	otherKey, otherMessage := request, request
	otherKey.KeyID, otherMessage.Message = "key-1", []byte("another payout")
	for _, service := range []signer{running.Client, running.NewClient(t, nil)} {
		requireSignRefusal(t, service, otherKey, client.CodeRequestIDConflict)
		requireSignRefusal(t, service, otherMessage, client.CodeRequestIDConflict)
		again, refusal := signRequest(t, service, request)
		requireSameEntry(t, running.Endpoint, original, again, refusal)
	}
}

func checkGatewayErrors(t *testing.T, running *cluster.Cluster) {
	logged := running.Sign(t, cluster.NewRequest(0))
	message := []byte("payout")
	valid := formatRequest("never logged", "key-0", message)
	for _, test := range []struct {
		path, token, body string
		status            int
		code, detail      string
	}{
		{"/v1/sign", "", valid, 401, "unauthenticated", ""},
		{"/v1/sign-batch", running.Token + "x", `{"requests": [` + valid + `]}`, 401, "unauthenticated", ""},
		{"/v1/receipts/" + logged.RequestID, "", "", 401, "unauthenticated", ""},
		{"/v1/sign", running.Token, "{", 400, "invalid_request", ""},
		{"/v1/sign", running.Token, `{"request_id": "a", "key_id": "key-0", "message": "***"}`, 400, "invalid_request", "message"},
		{"/v1/sign", running.Token, formatRequest("", "key-0", message), 400, "invalid_request", "request_id"},
		{"/v1/sign", running.Token, formatRequest(" a", "key-0", message), 400, "invalid_request", "request_id"},
		{"/v1/sign", running.Token, formatRequest("é", "key-0", message), 400, "invalid_request", "request_id"},
		{"/v1/sign", running.Token, formatRequest(strings.Repeat("a", 129), "key-0", message), 400, "invalid_request", "request_id"},
		{"/v1/sign", running.Token, formatRequest("a", "key 0", message), 400, "invalid_request", "key_id"},
		{"/v1/sign", running.Token, formatRequest("a", strings.Repeat("k", 65), message), 400, "invalid_request", "key_id"},
		{"/v1/sign", running.Token, formatRequest("a", "key-0", nil), 400, "invalid_request", "message"},
		{"/v1/sign-batch", running.Token, `{"requests": []}`, 400, "invalid_request", "requests"},
		{"/v1/sign", running.Token, formatRequest("a", "no-such-key", message), 404, "unknown_key", ""},
		{"/v1/sign", running.Token, formatRequest(logged.RequestID, "key-0", message), 409, "request_id_conflict", ""},
		{"/v1/sign", running.Token, formatRequest("a", "key-0", make([]byte, 16385)), 413, "too_large", "message"},
		{"/v1/sign-batch", running.Token, `{"requests": [` + strings.Repeat(valid+",", 15000) + valid + `]}`, 413, "too_large", ""},
		{"/v1/sign-batch", running.Token, strings.Repeat(" ", 64<<20) + `{"requests": [` + valid + `]}`, 413, "too_large", ""},
		{"/v1/receipts/never%20logged", running.Token, "", 404, "not_found", ""},
	} {
		method := http.MethodPost
		if test.body == "" {
			method = http.MethodGet
		}
		answer := sendHTTP(t, method, running.Manifest.Gateway.URL+test.path, test.token, test.body)
		var problem struct{ Code, Detail string }
		if err := json.Unmarshal(answer.body, &problem); err != nil || answer.status != test.status || problem.Code != test.code ||
			problem.Detail == "" || !strings.Contains(problem.Detail, test.detail) || answer.header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("%s %.80q: status %d, %s, %.200s; expected a problem with %d, %s and %q",
				test.path, test.body, answer.status, answer.header.Get("Content-Type"), answer.body, test.status, test.code, test.detail)
		}
	}
}

func checkBatchResults(t *testing.T, running *cluster.Cluster) {
	first, last := cluster.NewRequest(0), cluster.NewRequest(1)
	items := []struct {
		request client.Request
		code    string
	}{
		{first, ""},
		{client.Request{RequestID: "unknown", KeyID: "no-such-key", Message: first.Message}, "unknown_key"},
		{client.Request{RequestID: " invalid", KeyID: "key-0", Message: first.Message}, "invalid_request"},
		{client.Request{RequestID: "large", KeyID: "key-0", Message: make([]byte, 16385)}, "too_large"},
		{client.Request{RequestID: first.RequestID, KeyID: "key-0", Message: last.Message}, "request_id_conflict"},
		{first, ""},
		{last, ""},
	}
	var requests []string
	for _, item := range items {
		requests = append(requests, formatRequest(item.request.RequestID, item.request.KeyID, item.request.Message))
	}
	answer := sendHTTP(t, http.MethodPost, running.Manifest.Gateway.URL+"/v1/sign-batch", running.Token, `{"requests": [`+strings.Join(requests, ",")+`]}`)
	var batch struct {
		Results []struct {
			Receipt *receipt.Receipt
			Error   struct{ Code, Detail string }
		}
	}
	if err := json.Unmarshal(answer.body, &batch); err != nil || answer.status != http.StatusOK || len(batch.Results) != len(items) {
		t.Fatalf("status %d, error %v, body %s", answer.status, err, answer.body)
	}
	for i, result := range batch.Results {
		if result.Error.Code != items[i].code || (result.Receipt == nil) != (result.Error.Detail != "") {
			t.Fatalf("result %d is %+v, expected the code %q", i, result, items[i].code)
		}
		if result.Receipt != nil {
			running.CheckReceipt(t, items[i].request, result.Receipt)
		}
	}
	requireSameEntry(t, running.Endpoint, batch.Results[0].Receipt, batch.Results[5].Receipt, nil)
}

// checkLargestCalls repeats what timed out, since two cores can need more than
// one call's time for 15,000 signatures by seven parties.
func checkLargestCalls(t *testing.T, running *cluster.Cluster) {
	pending := make([]client.Request, client.MaxBatchSize)
	for i := range pending {
		pending[i] = cluster.NewRequest(i % cluster.KeyCount)
	}
	pending[0].RequestID, pending[0].Message = strings.Repeat("~", 128), bytes.Repeat([]byte{0xff}, 16384)
	cluster.WaitUntil(t, "all receipts of the largest batch", func() error {
		results, err := running.Client.SignBatch(t.Context(), pending)
		if err != nil {
			return err
		}
		var unanswered []client.Request
		for i, result := range results {
			if result.Err == nil {
				running.CheckReceipt(t, pending[i], result.Receipt)
				continue
			}
			if !result.Err.IsRetryable() {
				t.Fatal(result.Err)
			}
			unanswered = append(unanswered, pending[i])
			err = result.Err
		}
		pending = unanswered
		if err != nil {
			return fmt.Errorf("%d requests have no receipt: %w", len(pending), err)
		}
		return nil
	})
}

func checkPublicLog(t *testing.T, running *cluster.Cluster) {
	signed := running.Sign(t, cluster.NewRequest(0))
	running.CheckLogged(t, protocol.AllParties, []*receipt.Receipt{signed})
	index := signed.Proof.Index
	bundlePath := fmt.Sprintf("/tile/entries/%03d", index/256)
	if width := index%256 + 1; width < 256 {
		bundlePath += fmt.Sprintf(".p/%d", width)
	}
	for _, test := range []struct {
		path         string
		status       int
		body, header string
	}{
		{"/checkpoint", 200, running.Genesis.Origin + "\n", ""},
		{"/tile/0/000.p/1", 200, "", "immutable"},
		{bundlePath, 200, string(signed.Entry), "immutable"},
		{"/lookup/request/" + signed.RequestID, 200, base64.StdEncoding.EncodeToString(signed.Entry), ""},
		{"/proof/inclusion/0/1", 200, "[]", ""},
		{"/proof/consistency/0/5", 200, "[]", ""},
		{"/proof/consistency/5/5", 200, "[]", ""},
		{"/proof/consistency/3/5", 200, `"hashes"`, ""},
		{"/proof/inclusion/5/5", 400, "", ""},
		{"/proof/inclusion/x/5", 400, "", ""},
		{"/proof/consistency/5/3", 400, "", ""},
		{"/proof/inclusion/0/1000000000", 404, "", "no-store"},
		{"/proof/consistency/1/1000000000", 404, "", "no-store"},
	} {
		answer := sendHTTP(t, http.MethodGet, running.GetParty(6).PublicURL+test.path, "", "")
		cacheControl := answer.header.Get("Cache-Control")
		if answer.status != test.status || !bytes.Contains(answer.body, []byte(test.body)) || cacheControl == "" || !strings.Contains(cacheControl, test.header) {
			t.Errorf("%s: status %d, Cache-Control %q, body %.100q; expected %d, %q and %.100q", test.path, answer.status, cacheControl, answer.body, test.status, test.header, test.body)
		}
		if bytes.Contains(answer.body, signed.Message) || bytes.Contains(answer.body, signed.Salt) {
			t.Errorf("%s publishes a message or a salt", test.path)
		}
	}
}

func checkOpenSSL(t *testing.T, running *cluster.Cluster) {
	requirePrograms(t, "openssl")
	signed := running.Sign(t, cluster.NewRequest(2))
	entry, err := receipt.ParseRequestEntry(signed.Entry)
	cluster.RequireNoError(t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(entry.PublicKey[:]))
	directory := t.TempDir()
	for name, content := range map[string][]byte{"key.der": publicKey, "signature": signed.Signature, "message": signed.Message, "altered": signed.Message[1:]} {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	cluster.RequireNoError(t, err)
	for name, expected := range map[string]int{"message": 0, "altered": 1} {
		arguments := strings.Fields("openssl pkeyutl -verify -pubin -keyform DER -inkey key.der -rawin -sigfile signature -in " + name)
		if result := (cluster.Command{Arguments: arguments, Directory: directory}).Run(t); result.ExitCode != expected {
			t.Errorf("verifying %s: %+v, expected exit code %d", name, result, expected)
		}
	}
}

func checkPayoutCommands(t *testing.T, running *cluster.Cluster) {
	manifest, directory := running.Manifest, t.TempDir()
	receiptsPath := filepath.Join(directory, "receipts.jsonl")
	cluster.NewCommand(t, "sign", "--gateway", manifest.Gateway.URL, "--token-file", manifest.Gateway.TokenFile, "--out", receiptsPath,
		filepath.Join(cluster.GetRepositoryRoot(t), "examples", "payouts.csv")).RequireSuccess(t)
	verify := cluster.NewCommand(t, "verify", "--policy", manifest.PolicyFile, receiptsPath)
	verify.RequireSuccess(t)
	// A party may publish a checkpoint after the receipts under it have been returned.
	running.CheckLogged(t, protocol.AllParties, []*receipt.Receipt{running.Sign(t, cluster.NewRequest(0))})
	history := cluster.NewCommand(t, "monitor", "--policy", manifest.PolicyFile, "--state", filepath.Join(directory, "monitor"), "--key", "key-9", "--once").RequireSuccess(t)
	if !strings.Contains(history, "sample-0010") {
		t.Errorf("the monitor does not list request sample-0010 of key-9:\n%.2000s", history)
	}
	receipts, err := os.ReadFile(receiptsPath)
	cluster.RequireNoError(t, err)
	for name, content := range map[string][]byte{"altered": bytes.Replace(receipts, []byte("sample-0003"), []byte("sample-9999"), 1), "empty": nil} {
		cluster.RequireNoError(t, os.WriteFile(receiptsPath, content, 0o600))
		if verify.Run(t).ExitCode == 0 {
			t.Errorf("verify accepts the %s file", name)
		}
	}
}
