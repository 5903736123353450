// Package cosign signs and verifies checkpoints in their wire form against a
// membership, and converts them to the published C2SP formats.
package cosign

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// Sign returns party's cosignature of a tree head at timestamp, in Unix seconds.
func Sign(membership *protocol.Membership, party protocol.PartyID, key ed25519.PrivateKey, size uint64, root [32]byte, timestamp uint64) *wire.Cosignature {
	checkpoint := receipt.Checkpoint{Origin: membership.Origin, Size: size, Root: root}
	signature := ed25519.Sign(key, checkpoint.BuildCosignatureInput(timestamp))
	return &wire.Cosignature{Party: uint32(party), Timestamp: timestamp, Signature: signature}
}

// Verify reports whether cosignature, which may be nil, is a party's valid
// cosignature of the tree head.
func Verify(membership *protocol.Membership, size uint64, root [32]byte, cosignature *wire.Cosignature) bool {
	party, valid := getParty(cosignature)
	if !valid || cosignature.Timestamp > math.MaxInt64 {
		return false
	}
	checkpoint := receipt.Checkpoint{Origin: membership.Origin, Size: size, Root: root}
	return curve.VerifyWithTable(membership.GetParty(party).CosignerKey, checkpoint.BuildCosignatureInput(cosignature.Timestamp), cosignature.Signature)
}

func getParty(cosignature *wire.Cosignature) (party protocol.PartyID, valid bool) {
	number := cosignature.GetParty()
	return protocol.PartyID(number), number >= 1 && number <= protocol.PartyCount
}

// VerifyQuorum returns the tree head of checkpoint if it has cosignatures of at
// least protocol.Quorum parties, all valid and none repeated. It does not check
// the log signature.
func VerifyQuorum(membership *protocol.Membership, checkpoint *wire.Checkpoint) (receipt.Checkpoint, error) {
	if checkpoint == nil {
		return receipt.Checkpoint{}, errors.New("checkpoint is missing")
	}
	if len(checkpoint.Root) != 32 {
		return receipt.Checkpoint{}, fmt.Errorf("checkpoint root has %d bytes, expected 32", len(checkpoint.Root))
	}
	if checkpoint.Size <= membership.Switch.TreeSize && membership.Epoch > 0 {
		return receipt.Checkpoint{}, fmt.Errorf("checkpoint has size %d, but epoch %d began at size %d", checkpoint.Size, membership.Epoch, membership.Switch.TreeSize)
	}
	if count := len(checkpoint.Cosignatures); count < protocol.Quorum {
		return receipt.Checkpoint{}, fmt.Errorf("checkpoint has %d cosignatures, expected at least %d", count, protocol.Quorum)
	}
	root := [32]byte(checkpoint.Root)
	var cosigners protocol.PartySet
	for _, cosignature := range checkpoint.Cosignatures {
		party, valid := getParty(cosignature)
		switch {
		case !valid:
			return receipt.Checkpoint{}, fmt.Errorf("checkpoint has a cosignature of unknown party %d", cosignature.GetParty())
		case cosigners.Contains(party):
			return receipt.Checkpoint{}, fmt.Errorf("checkpoint has two cosignatures of %v", party)
		case !Verify(membership, checkpoint.Size, root, cosignature):
			return receipt.Checkpoint{}, fmt.Errorf("checkpoint of size %d has an invalid cosignature of %v", checkpoint.Size, party)
		}
		cosigners = cosigners.With(party)
	}
	return receipt.Checkpoint{Origin: membership.Origin, Size: checkpoint.Size, Root: root}, nil
}

// FormatNote returns checkpoint as a signed note, without verifying it. The
// root must have 32 bytes and every cosignature a valid party. The note has no
// line of the log key if the log signature is empty.
func FormatNote(membership *protocol.Membership, logKey ed25519.PublicKey, checkpoint *wire.Checkpoint) []byte {
	body := receipt.Checkpoint{Origin: membership.Origin, Size: checkpoint.Size, Root: [32]byte(checkpoint.Root)}.Body()
	note := append(body, '\n')
	if len(checkpoint.LogSignature) != 0 {
		note = getLogKey(membership, logKey).AppendSignatureLine(note, checkpoint.LogSignature)
	}
	for _, cosignature := range checkpoint.Cosignatures {
		key := getCosignerKey(membership, protocol.PartyID(cosignature.Party))
		note = key.AppendSignatureLine(note, receipt.EncodeCosignature(cosignature.Timestamp, cosignature.Signature))
	}
	return note
}

func getLogKey(membership *protocol.Membership, logKey ed25519.PublicKey) receipt.VerifierKey {
	return receipt.VerifierKey{Name: membership.Origin, Type: receipt.KeyTypeLog, PublicKey: logKey}
}

func getCosignerKey(membership *protocol.Membership, party protocol.PartyID) receipt.VerifierKey {
	return receipt.VerifierKey{Name: party.String(), Type: receipt.KeyTypeCosigner, PublicKey: membership.GetParty(party).CosignerKey}
}
