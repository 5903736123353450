package frost_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost/rfc9591"
	"github.com/purlane/custody/test/assert"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

type signingVector struct {
	Inputs struct {
		GroupPublicKey hexBytes `json:"group_public_key"`
		VerifyingKey   hexBytes `json:"verifying_key_key"`
		Message        hexBytes
		Shares         []struct {
			Identifier rfc9591.Identifier
			Share      hexBytes `json:"participant_share"`
		} `json:"participant_shares"`
	}
	RoundOne struct {
		Outputs []struct {
			Identifier        rfc9591.Identifier
			HidingRandomness  hexBytes `json:"hiding_nonce_randomness"`
			BindingRandomness hexBytes `json:"binding_nonce_randomness"`
			HidingNonce       hexBytes `json:"hiding_nonce"`
			BindingNonce      hexBytes `json:"binding_nonce"`
			HidingCommitment  hexBytes `json:"hiding_nonce_commitment"`
			BindingCommitment hexBytes `json:"binding_nonce_commitment"`
			BindingFactor     hexBytes `json:"binding_factor"`
		}
	} `json:"round_one_outputs"`
	RoundTwo struct {
		Outputs []struct {
			Share hexBytes `json:"sig_share"`
		}
	} `json:"round_two_outputs"`
	Final struct{ Sig hexBytes } `json:"final_output"`
}

func readVector[T any](t *testing.T, name string) (vector T) {
	directory := os.Getenv("CUSTODY_VECTORS_DIR")
	if directory == "" {
		t.Skip("CUSTODY_VECTORS_DIR is not set")
	}
	if err := json.Unmarshal(assert.RequireValue(os.ReadFile(filepath.Join(directory, name))), &vector); err != nil {
		t.Fatal(err)
	}
	return vector
}

func checkBytes(t *testing.T, name string, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Fatalf("%s is %x, expected %x", name, actual, expected)
	}
}

func TestReferenceReproducesVectors(t *testing.T) {
	for _, name := range []string{"frost-ed25519-sha512.json", "zf-ed25519-big-identifier.json"} {
		t.Run(name, func(t *testing.T) {
			vector := readVector[signingVector](t, name)
			publicKey := append(vector.Inputs.GroupPublicKey, vector.Inputs.VerifyingKey...) // A file has one of the two.
			p := rfc9591.SigningPackage{GroupPublicKey: assert.RequireValue(rfc9591.DeserializeElement(publicKey)), Message: vector.Inputs.Message}
			secrets := make(map[rfc9591.Identifier]*rfc9591.Scalar)
			for _, share := range vector.Inputs.Shares {
				secrets[share.Identifier] = decodeScalar(share.Share)
			}
			var nonces []rfc9591.Nonces
			for _, expected := range vector.RoundOne.Outputs {
				secret := secrets[expected.Identifier]
				pair := rfc9591.Nonces{Hiding: rfc9591.GenerateNonce(expected.HidingRandomness, secret), Binding: rfc9591.GenerateNonce(expected.BindingRandomness, secret)}
				commitment := rfc9591.CommitToNonces(expected.Identifier, pair)
				checkBytes(t, "hiding nonce", pair.Hiding.Bytes(), expected.HidingNonce)
				checkBytes(t, "binding nonce", pair.Binding.Bytes(), expected.BindingNonce)
				checkBytes(t, "hiding commitment", commitment.Hiding.Bytes(), expected.HidingCommitment)
				checkBytes(t, "binding commitment", commitment.Binding.Bytes(), expected.BindingCommitment)
				nonces, p.Commitments = append(nonces, pair), append(p.Commitments, commitment)
			}
			var shares []*rfc9591.Scalar
			for k, expected := range vector.RoundOne.Outputs {
				secret := secrets[expected.Identifier]
				checkBytes(t, "binding factor", p.ComputeBindingFactor(expected.Identifier).Bytes(), expected.BindingFactor)
				share := assert.RequireValue(p.ComputeShare(expected.Identifier, secret, nonces[k]))
				checkBytes(t, "signature share", share.Bytes(), vector.RoundTwo.Outputs[k].Share)
				publicShare := new(rfc9591.Element).ScalarBaseMult(secret)
				if !p.VerifyShare(expected.Identifier, publicShare, share) || p.VerifyShare(expected.Identifier, publicShare, secret) {
					t.Fatalf("VerifyShare is wrong for participant %d", expected.Identifier)
				}
				shares = append(shares, share)
			}
			checkBytes(t, "signature", p.AggregateShares(shares), vector.Final.Sig)
		})
	}
}

func TestInvalidElementVectorIsRejected(t *testing.T) {
	element := readVector[map[string]map[string]hexBytes](t, "zf-ed25519-elements.json")["elements"]["invalid_element"]
	if _, err := new(rfc9591.Element).SetBytes(element); err != nil {
		t.Fatalf("vector is not a curve point: %v", err)
	}
	if _, err := rfc9591.DeserializeElement(element); err == nil {
		t.Error("DeserializeElement accepted the vector")
	}
	if _, err := curve.DecodeElement(element); err == nil {
		t.Error("DecodeElement accepted the vector")
	}
}
