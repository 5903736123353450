package mempool

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

const (
	roundTrip = 30 * time.Millisecond
	grace     = roundTrip + health.SchedulingMargin
)

var (
	startTime = time.UnixMilli(1_800_000_000_000)
	zeroBytes = make([]byte, protocol.MaxEnvelopeSize)
)

// cluster runs seven cores in virtual time, with instant disks and no consensus.
type cluster struct {
	// withoutRules holds the parties for which every envelope is premature.
	withoutRules protocol.PartySet

	t       *testing.T
	now     time.Time
	cores   [protocol.PartyCount + 1]*Core
	outputs [protocol.PartyCount + 1]Output
	// inTransit is in order of arrival, since all messages have the same delay.
	inTransit []delivery
	envelopes map[protocol.Digest]*protocol.Envelope
	// mute parties answer no query. admissionErrs holds each party's verdict on every envelope.
	mute          protocol.PartySet
	admissionErrs [protocol.PartyCount + 1]error
	effectKey     string
	// withoutStore parties have only the blocks that they have applied. The others have all.
	withoutStore protocol.PartySet
	// queryCounts is by asked party, and appliedHeights by applying party.
	queryCounts    [protocol.PartyCount + 1]int
	appliedHeights [protocol.PartyCount + 1]uint64
	messageCount   int
}

type delivery struct {
	at      time.Time
	deliver func()
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, now: startTime, envelopes: make(map[protocol.Digest]*protocol.Envelope)}
	for _, id := range protocol.AllParties.ListMembers() {
		c.cores[id] = New(Config{
			Self: id, LastBlock: new(protocol.Block), WasApplied: func(protocol.Digest) bool { return false },
			GetActivatedVersion: func(*protocol.Envelope) uint8 { return 0 },
		}, c.now)
		c.cores[id].SetNetwork(Network{RoundTrip: roundTrip, Reachable: protocol.AllParties})
		for _, peer := range protocol.AllParties.Without(id).ListMembers() {
			c.cores[id].SetConnected(peer, true)
		}
	}
	return c
}

func (c *cluster) createEnvelope(submitterID string, size int) *protocol.Envelope {
	envelope := &protocol.Envelope{
		Bytes: zeroBytes[:size], Frame: zeroBytes[:size], Digest: sha256.Sum256(fmt.Append(nil, len(c.envelopes))), Kind: protocol.KindRequests,
		NotAfterMS: uint64(c.now.Add(protocol.DefaultEnvelopeLifetime).UnixMilli()), SubmitterID: submitterID,
	}
	c.envelopes[envelope.Digest] = envelope
	return envelope
}

func (c *cluster) addEnvelope(to protocol.PartyID, envelope *protocol.Envelope, source protocol.PartyID) error {
	if isNeeded, err := c.cores[to].Offer(envelope, source); !isNeeded {
		return err
	}
	return c.cores[to].AddVerified(envelope, source, Verification{Err: c.admissionErrs[to], IsPremature: c.withoutRules.Contains(to), EffectKey: c.effectKey})
}

// submitTo sends a direct copy to each of parties, or to all if there is none.
func (c *cluster) submitTo(envelope *protocol.Envelope, parties ...protocol.PartyID) *protocol.Envelope {
	c.t.Helper()
	if len(parties) == 0 {
		parties = protocol.AllParties.ListMembers()
	}
	for _, id := range parties {
		if err := c.addEnvelope(id, envelope, Direct); err != nil {
			c.t.Fatalf("%s refused an envelope: %v", id, err)
		}
	}
	return envelope
}

func (c *cluster) sendLater(deliver func()) {
	c.inTransit = append(c.inTransit, delivery{c.now.Add(roundTrip / 2), deliver})
}

// advanceTime calls TakeOutput only after deliveries and at deadlines, as a host does.
func (c *cluster) advanceTime(duration time.Duration) {
	for end := c.now.Add(duration); ; {
		next := end
		for _, id := range protocol.AllParties.ListMembers() {
			if deadline := c.stepParty(id); !deadline.IsZero() && deadline.Before(next) {
				next = deadline
			}
		}
		if c.now.Equal(end) {
			return
		}
		if len(c.inTransit) > 0 && c.inTransit[0].at.Before(next) {
			next = c.inTransit[0].at
		}
		c.now = next
		for _, core := range c.cores[1:] {
			core.SetTime(c.now)
		}
		for ; len(c.inTransit) > 0 && !c.inTransit[0].at.After(c.now); c.inTransit = c.inTransit[1:] {
			c.inTransit[0].deliver()
		}
	}
}

func (c *cluster) stepParty(id protocol.PartyID) time.Time {
	core := c.cores[id]
	core.MarkSpooled(core.TakeUnspooled())
	output := core.TakeOutput()
	c.outputs[id] = output
	for _, message := range output.Messages {
		c.messageCount++
		for _, to := range message.To.ListMembers() {
			c.sendLater(func() { c.deliverMessage(id, to, message) })
		}
	}
	for _, finalized := range output.Blocks {
		c.appliedHeights[id] = finalized.Block.Height
		core.MarkApplied()
	}
	if len(output.Blocks) > 0 {
		return c.stepParty(id)
	}
	return output.Deadline
}

func (c *cluster) deliverMessage(from, to protocol.PartyID, message Message) {
	c.cores[to].ReceiveAcknowledgements(from, message.Acknowledgements)
	for _, query := range message.Queries {
		c.queryCounts[to]++
		data, height := c.cores[to].FindEnvelope(query.Digest)
		switch {
		case c.mute.Contains(to):
		case data != nil || height > 0 || query.Height > 0 && !c.withoutStore.Contains(to):
			c.sendLater(func() { _ = c.addEnvelope(from, c.envelopes[query.Digest], to) })
		default:
			c.sendLater(func() { c.cores[from].ReceiveAbsent(to, []protocol.Digest{query.Digest}) })
		}
	}
}

func (c *cluster) countQueries() (total int) {
	for _, count := range c.queryCounts {
		total += count
	}
	return total
}

func (c *cluster) listReady(envelope *protocol.Envelope) (ready protocol.PartySet) {
	for _, id := range protocol.AllParties.ListMembers() {
		if target := c.cores[id].entries[envelope.Digest]; target != nil && target.readyAt != never {
			ready = ready.With(id)
		}
	}
	return ready
}

func (c *cluster) createBlock(height uint64, envelopes ...*protocol.Envelope) *protocol.Block {
	block := &protocol.Block{Height: height, View: consensus.MakeView(1, 1), TimestampMS: uint64(c.now.UnixMilli())}
	for _, envelope := range envelopes {
		block.Envelopes = append(block.Envelopes, protocol.EnvelopeRef{Digest: envelope.Digest, Origin: 1, Size: uint32(len(envelope.Bytes))})
	}
	return block
}

// proposeBlock returns party 1's child of ancestors.
func (c *cluster) proposeBlock(ancestors ...*protocol.Block) *protocol.Block {
	block := c.createBlock(c.cores[1].chain.height + uint64(len(ancestors)) + 1)
	block.Envelopes = c.cores[1].BuildPayload(ancestors, block.TimestampMS)
	return block
}

func (c *cluster) finalizeBlock(block *protocol.Block) {
	for _, core := range c.cores[1:] {
		core.AddFinalized([]protocol.FinalizedBlock{{Block: block}})
	}
	c.advanceTime(0)
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
