package frosttest

import (
	"fmt"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
)

// GenerateNonces is frost.GenerateNoncesAt for contiguous nonces.
func GenerateNonces(entropyState *[32]byte, nonces []frost.Nonce) (commitments []byte) {
	pointers := make([]*frost.Nonce, len(nonces))
	for i := range nonces {
		pointers[i] = &nonces[i]
	}
	return frost.GenerateNoncesAt(entropyState, pointers)
}

// SignItem is one message and the key share to sign it with.
type SignItem struct {
	Share   *frost.KeyShare
	Message []byte
}

// ComputeShares is PrepareShares and AppendShare in one step, with nonces[i] for items[i].
// It returns either all shares or none. It zeroes nonces, on failure too.
func ComputeShares(self protocol.PartyID, signers protocol.PartySet, signingPackage []byte, items []SignItem, nonces []frost.Nonce) ([]byte, error) {
	defer clear(nonces)
	if len(nonces) != len(items) {
		return nil, fmt.Errorf("got %d nonces for %d items", len(nonces), len(items))
	}
	publicKeys, messages := make([][32]byte, len(items)), make([][]byte, len(items))
	for i, item := range items {
		publicKeys[i], messages[i] = item.Share.PublicKey, item.Message
	}
	prepared, err := frost.PrepareShares(self, frost.Package{Signers: signers, Points: signingPackage, PublicKeys: publicKeys, Messages: messages})
	if err != nil {
		return nil, err
	}
	inputs := make([]frost.ShareInput, len(items))
	for i := range inputs {
		inputs[i] = frost.ShareInput{Prepared: &prepared[0][i], Secret: &items[i].Share.Secret, Nonce: &nonces[i]}
	}
	return frost.AppendShares(nil, inputs)
}
