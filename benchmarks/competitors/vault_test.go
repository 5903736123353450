package main

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/purlane/custody/client"
)

func TestVaultAuditDetectsWrongSignature(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `{"data":{"keys":{"1":{"public_key":%q}},"batch_results":[{"signature":"vault:v1:%s"}]}}`,
			base64.StdEncoding.EncodeToString(key[ed25519.SeedSize:]), base64.StdEncoding.EncodeToString(ed25519.Sign(key, []byte("signed"))))
	}))
	defer server.Close()
	peer, err := connectVault(t.Context(), address{"127.0.0.1", server.Listener.Addr().(*net.TCPAddr).Port}, []string{"k"}, "")
	if err != nil {
		t.Fatal(err)
	}
	for _, message := range []string{"signed", "other"} {
		for range vaultSampleInterval {
			if _, err := peer.Sign(t.Context(), client.Request{KeyID: "k", Message: []byte(message)}); err != nil {
				t.Fatal(err)
			}
		}
		if err := peer.auditRun(t.Context()); (err == nil) != (message == "signed") {
			t.Errorf("the audit of the message %q has the error %v", message, err)
		}
	}
}
