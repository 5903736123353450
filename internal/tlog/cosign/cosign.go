// Package cosign signs and verifies checkpoints in their wire form against a
// genesis, and converts them to the published C2SP formats.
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
func Sign(genesis *protocol.Genesis, party protocol.PartyID, key ed25519.PrivateKey, size uint64, root [32]byte, timestamp uint64) *wire.Cosignature {
	checkpoint := receipt.Checkpoint{Origin: genesis.Origin, Size: size, Root: root}
	signature := ed25519.Sign(key, checkpoint.BuildCosignatureInput(timestamp))
	return &wire.Cosignature{Party: uint32(party), Timestamp: timestamp, Signature: signature}
}

// Verify reports whether cosignature, which may be nil, is a party's valid
// cosignature of the tree head.
func Verify(genesis *protocol.Genesis, size uint64, root [32]byte, cosignature *wire.Cosignature) bool {
	party, valid := getParty(cosignature)
	if !valid || cosignature.Timestamp > math.MaxInt64 {
		return false
	}
	checkpoint := receipt.Checkpoint{Origin: genesis.Origin, Size: size, Root: root}
	return curve.VerifyWithTable(genesis.Party(party).CosignerKey, checkpoint.BuildCosignatureInput(cosignature.Timestamp), cosignature.Signature)
}

func getParty(cosignature *wire.Cosignature) (party protocol.PartyID, valid bool) {
	number := cosignature.GetParty()
	return protocol.PartyID(number), number >= 1 && number <= protocol.PartyCount
}

// VerifyQuorum returns the tree head of checkpoint if it has cosignatures of at
// least protocol.Quorum parties, all valid and none repeated. It does not check
// the log signature.
func VerifyQuorum(genesis *protocol.Genesis, checkpoint *wire.Checkpoint) (receipt.Checkpoint, error) {
	if checkpoint == nil {
		return receipt.Checkpoint{}, errors.New("checkpoint is missing")
	}
	if len(checkpoint.Root) != 32 {
		return receipt.Checkpoint{}, fmt.Errorf("checkpoint root has %d bytes, expected 32", len(checkpoint.Root))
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
		case !Verify(genesis, checkpoint.Size, root, cosignature):
			return receipt.Checkpoint{}, fmt.Errorf("checkpoint of size %d has an invalid cosignature of %v", checkpoint.Size, party)
		}
		cosigners = cosigners.With(party)
	}
	return receipt.Checkpoint{Origin: genesis.Origin, Size: checkpoint.Size, Root: root}, nil
}

// FormatNote returns checkpoint as a signed note, without verifying it. The
// root must have 32 bytes and every cosignature a valid party. The note has no
// line of the log key if the log signature is empty.
func FormatNote(genesis *protocol.Genesis, logKey ed25519.PublicKey, checkpoint *wire.Checkpoint) []byte {
	body := receipt.Checkpoint{Origin: genesis.Origin, Size: checkpoint.Size, Root: [32]byte(checkpoint.Root)}.Body()
	note := append(body, '\n')
	if len(checkpoint.LogSignature) != 0 {
		note = getLogKey(genesis, logKey).AppendSignatureLine(note, checkpoint.LogSignature)
	}
	for _, cosignature := range checkpoint.Cosignatures {
		key := getCosignerKey(genesis, protocol.PartyID(cosignature.Party))
		note = key.AppendSignatureLine(note, receipt.EncodeCosignature(cosignature.Timestamp, cosignature.Signature))
	}
	return note
}

// FormatPolicy returns the cluster's trust policy. The log's URL is that of
// party 1.
func FormatPolicy(genesis *protocol.Genesis, logKey ed25519.PublicKey) []byte {
	formatURL := func(party protocol.PartyID) string {
		if url := genesis.Party(party).PublicURL; url != "" {
			return " " + url
		}
		return ""
	}
	policy := fmt.Appendf(nil, "log %v%s\n", getLogKey(genesis, logKey), formatURL(1))
	group := fmt.Appendf(nil, "group custody %d", protocol.Quorum)
	for _, party := range protocol.AllParties.Members() {
		policy = fmt.Appendf(policy, "witness %v %v%s\n", party, getCosignerKey(genesis, party), formatURL(party))
		group = fmt.Appendf(group, " %v", party)
	}
	return fmt.Appendf(policy, "%s\nquorum custody\n", group)
}

func getLogKey(genesis *protocol.Genesis, logKey ed25519.PublicKey) receipt.VerifierKey {
	return receipt.VerifierKey{Name: genesis.Origin, Type: receipt.KeyTypeLog, PublicKey: logKey}
}

func getCosignerKey(genesis *protocol.Genesis, party protocol.PartyID) receipt.VerifierKey {
	return receipt.VerifierKey{Name: party.String(), Type: receipt.KeyTypeCosigner, PublicKey: genesis.Party(party).CosignerKey}
}
