package dkg_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// buildClusterWithFaults returns a cluster whose log has an entry of every type, and an open ceremony.
func buildClusterWithFaults(t testing.TB) *dkgtest.Cluster {
	c := dkgtest.NewCluster(t, identities)
	c.AdvanceTime(stallTimeoutMS)
	submitOnce(c, allParties)
	for _, dealing := range findEntries(t, c, dkg.TypeDealing)[:2] {
		c.SubmitMessage(c.NewCheater(7).AccuseDealer(dealing.Message.Header))
	}
	submitOnce(c, protocol.NewPartySet(1))
	c.AdvanceTime(answerTimeoutMS)
	c.RunParties(allParties)
	c.CreateKeys("a")
	return c
}

func FuzzParseMessage(f *testing.F) {
	c := buildClusterWithFaults(f)
	for _, record := range c.Log {
		f.Add(slices.Concat(record.Entry[9:], record.Attachment))
	}
	snapshot := c.Registry.Marshal()
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := dkg.ParseMessage(c.Genesis, body)
		if err != nil {
			return
		}
		if signed := dkg.SignMessage(c.Genesis, c.Secrets(m.Sender).SignerKey, m.Header, m.Payload); !bytes.Equal(signed, body) {
			t.Fatal("accepted message is not canonical")
		}
		assert.RequireValue(dkg.UnmarshalRegistry(c.Genesis, snapshot)).Apply(c.TimestampMS, protocol.MaxBlockVersion, m)
	})
}

// FuzzSignedDealing signs its input, so that it reaches the parser of dealings.
func FuzzSignedDealing(f *testing.F) {
	f.Add(uint16(0), []byte{})
	f.Add(uint16(64), []byte{1})
	f.Add(uint16(500), bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, offset uint16, mask []byte) {
		cryptotest.SetGlobalRandom(t, 1)
		c := dkgtest.NewCluster(t, identities)
		dealing := getOnlyMessage(t, c, 1, dkg.TypeDealing)
		for i, value := range mask {
			dealing.Payload[(int(offset)+i)%len(dealing.Payload)] ^= value
		}
		c.SubmitMessage(c.NewCheater(1).SignAsOwn(dealing.Header, dealing.Payload))
		isAccused := len(c.CollectMessages(c.Signers[1])) == 2
		if isAccused && sha256.Sum256(dealing.Payload) == dealing.Digest {
			t.Fatal("a valid dealing is accused")
		}
	})
}

func FuzzObserveEntry(f *testing.F) {
	c := buildClusterWithFaults(f)
	for i, record := range c.Log {
		f.Add(uint8(i), record.Entry, record.Attachment)
	}
	f.Fuzz(func(t *testing.T, index uint8, entry, attachment []byte) {
		signer, auditor := c.NewSigner(1), dkg.NewAuditor(c.Genesis)
		for _, record := range c.Log[:int(index)%len(c.Log)] {
			assert.RequireValue(signer.Observe(record.Entry, record.Attachment))
			if err := auditor.Observe(record.Entry); err != nil {
				t.Fatal(err)
			}
		}
		_, parseErr := dkg.ParseEntry(c.Genesis, entry)
		shares, err := signer.Observe(entry, attachment)
		if auditErr := auditor.Observe(entry); parseErr != nil && (err == nil || auditErr == nil) {
			t.Fatal("a malformed entry is accepted")
		}
		if len(shares) > 0 && !slices.Equal(shares, c.Signers[0].Shares) {
			t.Fatal("got a share of a key that was not generated")
		}
		assert.RequireValue(signer.GetPendingMessages())
	})
}

func FuzzUnmarshalRegistry(f *testing.F) {
	c := buildClusterWithFaults(f)
	f.Add(c.Registry.Marshal())
	f.Add(dkg.NewRegistry(c.Genesis).Marshal())
	f.Add([]byte(`{"Version":1,"Open":[null],"Incomplete":{}}`))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if registry, err := dkg.UnmarshalRegistry(c.Genesis, data); err == nil {
			registry.ListCeremonies()
			registry.Advance(1 << 40)
			assert.RequireValue(dkg.UnmarshalRegistry(c.Genesis, registry.Marshal()))
		}
	})
}
