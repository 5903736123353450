package keyexport_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"testing"

	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/verify/keyexport"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

var (
	publicKey = protocoltest.GetPublicKey(protocoltest.DeriveKey("payout"))
	key       = logclient.KeyProof{
		KeyID: "key-0", PublicKey: [32]byte(publicKey), Entry: []byte("entry"),
		Proof: receipt.Proof{Index: 7, Hashes: [][32]byte{{1}}, Checkpoint: []byte("note\n")},
	}
)

func TestPEMStartsWithStandardPublicKey(t *testing.T) {
	text, err := keyexport.MarshalPEM(key)
	if err != nil {
		t.Fatal(err)
	}
	keyBlock, rest := pem.Decode(text)
	entryBlock, rest := pem.Decode(rest)
	proofBlock, _ := pem.Decode(rest)
	parsed, err := x509.ParsePKIXPublicKey(keyBlock.Bytes)
	if err != nil || !publicKey.Equal(parsed.(ed25519.PublicKey)) {
		t.Fatalf("first block has key %v, error %v", parsed, err)
	}
	if !bytes.Equal(entryBlock.Bytes, key.Entry) || !bytes.Equal(proofBlock.Bytes, key.Proof.Append(nil)) {
		t.Fatalf("entry or proof differs in\n%s", text)
	}
}

func TestJWKHasStandardMembersAndProof(t *testing.T) {
	text, err := keyexport.MarshalJWK(key)
	var members map[string]string
	if err == nil {
		err = json.Unmarshal(text, &members)
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{
		"kty": "OKP", "crv": "Ed25519", "kid": "key-0", "x": base64.RawURLEncoding.EncodeToString(publicKey),
		"custody_entry": "ZW50cnk=", "custody_proof": string(key.Proof.Append(nil)),
	} {
		if members[name] != expected {
			t.Errorf("member %s is %q, expected %q", name, members[name], expected)
		}
	}
}
