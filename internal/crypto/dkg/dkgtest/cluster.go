package dkgtest

import (
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

// Record is a ceremony entry with its attachment.
type Record struct{ Entry, Attachment []byte }

// Signer is a Participant with its position in the log and the shares that it has returned.
type Signer struct {
	*dkg.Participant
	NextIndex int
	Shares    []dkg.Share
}

// Cluster runs a Registry and one Signer for each party on an in-memory log.
type Cluster struct {
	*protocoltest.Cluster
	Registry    *dkg.Registry
	TimestampMS uint64
	Log         []Record
	// Activations has the holders after all updates so far.
	Activations []dkg.Activation
	// Signers holds party i at index i-1.
	Signers [protocol.PartyCount]*Signer

	t testing.TB
}

// NewCluster returns a cluster whose log key ceremony has just started.
func NewCluster(t testing.TB, identities *protocoltest.Cluster) *Cluster {
	c := &Cluster{Cluster: identities, Registry: dkg.NewRegistry(identities.Genesis), t: t}
	for _, party := range protocol.AllParties.ListMembers() {
		c.Signers[party-1] = c.NewSigner(party)
	}
	c.AdvanceTime(1)
	return c
}

// NewSigner returns a signer of party that has observed nothing.
func (c *Cluster) NewSigner(party protocol.PartyID) *Signer {
	secrets := c.Secrets(party)
	return &Signer{Participant: dkg.NewParticipant(c.Genesis, party, secrets.SignerKey, secrets.EncryptionKey)}
}

// NewCheater returns a Cheater with the keys of party.
func (c *Cluster) NewCheater(party protocol.PartyID) *Cheater {
	return &Cheater{Genesis: c.Genesis, Party: party, SignerKey: c.Secrets(party).SignerKey}
}

// AdvanceTime starts a block that is durationMS later than the last.
func (c *Cluster) AdvanceTime(durationMS uint64) {
	c.TimestampMS += durationMS
	c.addEffects(c.Registry.Advance(c.TimestampMS), nil)
}

// CreateKeys queues payout keys.
func (c *Cluster) CreateKeys(keyIDs ...string) {
	c.addEffects(c.Registry.CreateKeys(c.TimestampMS, keyIDs), nil)
}

// ParseMessage parses body, which must be valid.
func (c *Cluster) ParseMessage(body []byte) *dkg.Message {
	c.t.Helper()
	m, err := dkg.ParseMessage(c.Genesis, body)
	if err != nil {
		c.t.Fatal(err)
	}
	return m
}

// SubmitMessage applies body and reports whether it was logged.
func (c *Cluster) SubmitMessage(body []byte) bool {
	c.t.Helper()
	return c.ApplyMessage(c.ParseMessage(body), body)
}

// ApplyMessage is SubmitMessage for a body that is already parsed into m.
func (c *Cluster) ApplyMessage(m *dkg.Message, body []byte) bool {
	c.t.Helper()
	err := c.Registry.Admit(m)
	effects := c.Registry.Apply(c.TimestampMS, protocol.BlockVersion5, m)
	if (err == nil) != (len(effects.Records) > 0) {
		c.t.Fatalf("Admit returned %v, but Apply returned %d records", err, len(effects.Records))
	}
	c.addEffects(effects, body)
	return err == nil
}

// CollectMessages feeds signer the rest of the log and returns what it owes.
func (c *Cluster) CollectMessages(signer *Signer) [][]byte {
	c.t.Helper()
	for ; signer.NextIndex < len(c.Log); signer.NextIndex++ {
		shares, err := signer.Observe(c.Log[signer.NextIndex].Entry, c.Log[signer.NextIndex].Attachment)
		if err != nil {
			c.t.Fatalf("entry %d: %v", signer.NextIndex, err)
		}
		signer.Shares = append(signer.Shares, shares...)
	}
	messages, err := signer.GetPendingMessages()
	if err != nil {
		c.t.Fatal(err)
	}
	return messages
}

// RunParties lets parties act honestly, with no time passing, until the log stops growing.
func (c *Cluster) RunParties(parties protocol.PartySet) {
	c.t.Helper()
	for size := -1; size != len(c.Log); {
		size = len(c.Log)
		for _, party := range parties.ListMembers() {
			for _, body := range c.CollectMessages(c.Signers[party-1]) {
				c.SubmitMessage(body)
			}
		}
	}
}

func (c *Cluster) addEffects(effects dkg.Effects, body []byte) {
	for _, record := range effects.Records {
		c.Log = append(c.Log, Record{record.Entry, body[record.AttachmentOffset:][:record.AttachmentLength]})
	}
	c.Activations = append(c.Activations, effects.Activations...)
	for _, update := range effects.HolderUpdates {
		for i := range c.Activations {
			if c.Activations[i].CeremonyID == update.CeremonyID {
				c.Activations[i].Holders = update.Holders
			}
		}
	}
}
