package dkg_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// listRootStarts returns a cluster with a root and a payout key, and the start entries of their generation and of their resharing.
func listRootStarts(t testing.TB) (c *dkgtest.Cluster, generation, resharing []byte) {
	c = dkgtest.NewCluster(t, identities)
	c.RunParties(allParties)
	startIndex := len(c.Log)
	c.CreateKeys("m-*", "a")
	c.RunParties(allParties)
	keys := c.Activations[1].Keys
	next := c.Genesis.NewSuccessor(&protocoltest.NewCluster("next").Genesis.Parties)
	registry := assert.RequireValue(dkg.UnmarshalRegistry(c.Genesis, c.Registry.Marshal()))
	registry.StartRefresh(0, next, c.Activations[0].Keys[0], map[protocol.PartySet][]frost.GroupKey{allParties: keys}, map[[32]byte]string{keys[0].PublicKey: "m-"})
	// Without the open ceremony of the log key, the next one starts.
	snapshot := registry.Marshal()
	begin, end := bytes.Index(snapshot, []byte(`"Open":[`)), bytes.Index(snapshot, []byte(`,"Queue":null`))
	registry = assert.RequireValue(dkg.UnmarshalRegistry(c.Genesis, slices.Concat(snapshot[:begin], []byte(`"Open":[]`), snapshot[end:])))
	return c, c.Log[startIndex].Entry, registry.Advance(0).Records[0].Entry
}

func TestOnlyAStartEntryOfVersion2NamesARoot(t *testing.T) {
	c, generation, resharing := listRootStarts(t)
	if shares := c.Signers[0].Shares; len(shares) != 3 || shares[1].RootPrefix != "m-" || shares[2].RootPrefix != "" {
		t.Fatalf("the signer has %d shares, expected those of the log key, the root and a payout key", len(shares))
	}
	if prefixes := assert.RequireValue(dkg.ParseEntry(c.Genesis, resharing)).Ceremony.Resharing.RootPrefixes; !slices.Equal(prefixes, []string{"m-", ""}) {
		t.Fatalf("the resharing has the root prefixes %q", prefixes)
	}
	for expectedVersion, entries := range map[byte][][]byte{1: {c.Log[0].Entry}, 2: {generation, resharing}} {
		for _, entry := range entries {
			edited := slices.Clone(entry)
			edited[receipt.EntryHeaderSize] ^= 3
			if _, err := dkg.ParseEntry(c.Genesis, edited); err == nil || entry[receipt.EntryHeaderSize] != expectedVersion {
				t.Errorf("entry %x lacks version %d, or parses with the other version", entry, expectedVersion)
			}
		}
	}
}

func FuzzParseStartEntry(f *testing.F) {
	c, generation, resharing := listRootStarts(f)
	f.Add(generation)
	f.Add(resharing)
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := dkg.ParseEntry(c.Genesis, data)
		if err != nil || entry.Ceremony == nil || entry.Ceremony.Resharing == nil {
			return
		}
		if prefixes := entry.Ceremony.Resharing.RootPrefixes; prefixes != nil && len(prefixes) != entry.Ceremony.GetKeyCount() {
			t.Fatalf("got %d root prefixes for %d keys", len(prefixes), entry.Ceremony.GetKeyCount())
		}
	})
}
