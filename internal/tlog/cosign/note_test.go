package cosign_test

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestBuildNoteKeepsOnlyVerifiedLines(t *testing.T) {
	const now = 1_800_000_000
	identities, logKey := protocoltest.NewCluster("example.com/note"), protocoltest.DeriveKey("log")
	genesis, head := identities.Genesis, receipt.Checkpoint{Origin: "example.com/note", Size: 9, Root: [32]byte{1}}
	signHead := func(party protocol.PartyID, timestamp uint64) *wire.Cosignature {
		return cosign.Sign(genesis, party, identities.Secrets(party).CosignerKey, head.Size, head.Root, timestamp)
	}
	newCheckpoint := func() *wire.Checkpoint {
		return &wire.Checkpoint{Size: head.Size, Root: head.Root[:], LogSignature: ed25519.Sign(logKey, head.Body()),
			Cosignatures: []*wire.Cosignature{signHead(1, now), signHead(2, now), signHead(3, now), signHead(4, now), signHead(5, now)}}
	}
	policy := cosign.FormatPolicy(genesis, protocoltest.GetPublicKey(logKey))
	buildNote := func(policy []byte, checkpoint *wire.Checkpoint) ([]byte, error) {
		verifier := cosign.NewNoteVerifier(genesis, assert.RequireValue(receipt.ParsePolicy(policy)))
		cosigned, err := verifier.VerifyCosignatures(checkpoint, time.Unix(now, 0))
		if err != nil {
			return nil, err
		}
		return verifier.BuildNote(cosigned, checkpoint.LogSignature)
	}
	expected := assert.RequireValue(buildNote(policy, newCheckpoint()))
	assert.RequireValue(assert.RequireValue(receipt.ParsePolicy(policy)).VerifyCheckpoint(expected))

	for name, test := range map[string]struct {
		isValid bool
		modify  func(*wire.Checkpoint)
	}{
		"reversed lines":        {true, func(c *wire.Checkpoint) { slices.Reverse(c.Cosignatures) }},
		"sixth time is 2^63-1":  {true, func(c *wire.Checkpoint) { c.Cosignatures = append(c.Cosignatures, signHead(6, math.MaxInt64)) }},
		"fifth time is 2^63-1":  {false, func(c *wire.Checkpoint) { c.Cosignatures[4] = signHead(5, math.MaxInt64) }},
		"fifth time is 0":       {false, func(c *wire.Checkpoint) { c.Cosignatures[4] = signHead(5, 0) }},
		"repeated party":        {false, func(c *wire.Checkpoint) { c.Cosignatures = append(c.Cosignatures, signHead(5, now+1)) }},
		"unknown party":         {false, func(c *wire.Checkpoint) { c.Cosignatures[4].Party = 8 }},
		"invalid cosignature":   {false, func(c *wire.Checkpoint) { c.Cosignatures[0].Timestamp++ }},
		"padded log signature":  {false, func(c *wire.Checkpoint) { c.LogSignature = append(c.LogSignature, 0) }},
		"missing log signature": {false, func(c *wire.Checkpoint) { c.LogSignature = nil }},
		"truncated root":        {false, func(c *wire.Checkpoint) { c.Root = c.Root[1:] }},
	} {
		checkpoint := newCheckpoint()
		test.modify(checkpoint)
		if note, err := buildNote(policy, checkpoint); (err == nil) != test.isValid || test.isValid && !bytes.Equal(note, expected) {
			t.Errorf("%s: note is %q with error %v", name, note, err)
		}
	}
	if _, err := buildNote(bytes.Replace(policy, []byte("custody 5"), []byte("custody 6"), 1), newCheckpoint()); err == nil {
		t.Error("five cosignatures satisfy a policy that requires six")
	}
}
