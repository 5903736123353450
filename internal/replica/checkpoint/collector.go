// Package checkpoint cosigns a replica's tree heads, collects the peers'
// cosignatures into quorums, and keeps the latest published checkpoint.
package checkpoint

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
)

const (
	// maxHeads bounds the local tree heads that wait for a quorum, and each
	// peer's cosignatures on sizes that the local tree has not reached.
	maxHeads = 1024
	// maxAge and maxClockLead bound a cosignature's time around the local clock.
	// A verifier may reject a whole note for one time in the future, so the lead
	// is only the distance between two clocks that are both 5 s from a block's.
	maxAge       = 5 * time.Minute
	maxClockLead = 10 * time.Second
	// idleAge is the age from which a head that has a quorum takes further
	// cosignatures. Under load heads are replaced sooner, which saves verifying them.
	idleAge = 500 * time.Millisecond
)

// Sender is the control lane's connections to the peers.
type Sender interface {
	Send(peers protocol.PartySet, frame []byte)
}

// head is a durable local tree head with the valid cosignatures on it.
type head struct {
	size         uint64
	root         [32]byte
	createdAt    time.Time
	cosignatures [protocol.PartyCount + 1]*wire.Cosignature
	cosigners    protocol.PartySet
	// rejected holds the parties that sent an invalid cosignature on this head.
	rejected protocol.PartySet
}

// Collector is safe for concurrent use.
type Collector struct {
	genesis *protocol.Genesis
	self    protocol.PartyID
	key     ed25519.PrivateKey
	sender  Sender

	mutex sync.Mutex // guards the fields below and those of every head
	// heads ascend by size, from the latest with a quorum.
	heads []*head
	// early holds each peer's unverified cosignatures above the last head, ascending by size.
	early [protocol.PartyCount + 1][]*wire.SizedCosignature
	// cosigned is the latest checkpoint with a quorum; changed is closed when it is replaced.
	cosigned *wire.Checkpoint
	changed  chan struct{}
}

// NewCollector returns a collector that cosigns with key.
func NewCollector(genesis *protocol.Genesis, self protocol.PartyID, key ed25519.PrivateKey, sender Sender) *Collector {
	return &Collector{genesis: genesis, self: self, key: key, sender: sender, changed: make(chan struct{})}
}

// Cosign signs and broadcasts the tree head at the end of a finalized, durable
// block. Calls must be in block order. For an unchanged tree it refreshes the
// cosignature's timestamp.
func (c *Collector) Cosign(size uint64, root [32]byte) {
	timestamp := uint64(time.Now().Unix())
	c.mutex.Lock()
	target := c.findHead(size)
	if target == nil {
		target = &head{size: size, root: root, createdAt: time.Now()}
		c.heads = append(c.heads[max(0, len(c.heads)-maxHeads+1):], target)
	}
	isCurrent := target.cosignatures[c.self].GetTimestamp() >= timestamp
	var early []*wire.SizedCosignature
	for peer, queue := range c.early {
		for len(queue) > 0 && queue[0].Size <= size {
			early, queue = append(early, queue[0]), queue[1:]
		}
		c.early[peer] = queue
	}
	c.mutex.Unlock()

	if !isCurrent {
		own := cosign.Sign(c.genesis, c.self, c.key, size, root, timestamp)
		c.sender.Send(protocol.AllParties, transport.Marshal(&wire.Control{Cosignatures: []*wire.SizedCosignature{{Size: size, Cosignature: own}}}))
		c.mutex.Lock()
		c.addValid(target, own)
		c.mutex.Unlock()
	}
	for _, sized := range early {
		c.Receive(protocol.PartyID(sized.Cosignature.Party), sized)
	}
}

// Resend repeats this party's cosignatures to a peer that has connected.
func (c *Collector) Resend(peer protocol.PartyID) {
	message := new(wire.Control)
	c.mutex.Lock()
	for _, target := range c.heads {
		if own := target.cosignatures[c.self]; own != nil {
			message.Cosignatures = append(message.Cosignatures, &wire.SizedCosignature{Size: target.size, Cosignature: own})
		}
	}
	c.mutex.Unlock()
	c.sender.Send(protocol.NewPartySet(peer), transport.Marshal(message))
}

// Receive takes a cosignature from peer, and ignores it unless it is valid and useful.
func (c *Collector) Receive(peer protocol.PartyID, sized *wire.SizedCosignature) {
	cosignature := sized.GetCosignature()
	now := time.Now()
	if cosignature.GetParty() != uint32(peer) || len(cosignature.Signature) != ed25519.SignatureSize ||
		cosignature.Timestamp < uint64(now.Add(-maxAge).Unix()) || cosignature.Timestamp > uint64(now.Add(maxClockLead).Unix()) {
		return
	}
	// The copy drops unknown fields, which would otherwise be retained and forwarded.
	cosignature = &wire.Cosignature{Party: cosignature.Party, Timestamp: cosignature.Timestamp, Signature: cosignature.Signature}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.heads) == 0 || sized.Size > c.heads[len(c.heads)-1].size {
		c.bufferEarlyCosignature(peer, &wire.SizedCosignature{Size: sized.Size, Cosignature: cosignature})
		return
	}
	target := c.findHead(sized.Size)
	if target == nil || target.rejected.Contains(peer) || cosignature.Timestamp <= target.cosignatures[peer].GetTimestamp() ||
		target.cosigners.Count() >= protocol.Quorum && now.Sub(target.createdAt) < idleAge {
		return
	}
	// Verifying under the mutex makes a sixth and seventh cosignature wait and
	// then find the quorum complete, instead of being verified in parallel.
	if cosign.Verify(c.genesis, target.size, target.root, cosignature) {
		c.addValid(target, cosignature)
	} else {
		target.rejected = target.rejected.With(peer)
	}
}

func (c *Collector) bufferEarlyCosignature(peer protocol.PartyID, sized *wire.SizedCosignature) {
	queue := c.early[peer]
	for len(queue) > 0 && queue[len(queue)-1].Size >= sized.Size {
		queue = queue[:len(queue)-1]
	}
	c.early[peer] = append(queue[max(0, len(queue)-maxHeads+1):], sized)
}

func (c *Collector) findHead(size uint64) *head {
	index, found := slices.BinarySearchFunc(c.heads, size, func(target *head, size uint64) int { return cmp.Compare(target.size, size) })
	if !found {
		return nil
	}
	return c.heads[index]
}

func (c *Collector) addValid(target *head, cosignature *wire.Cosignature) {
	target.cosignatures[cosignature.Party] = cosignature
	target.cosigners = target.cosigners.With(protocol.PartyID(cosignature.Party))
	if target.cosigners.Count() < protocol.Quorum || target.size < c.cosigned.GetSize() {
		return
	}
	c.heads = slices.DeleteFunc(c.heads, func(old *head) bool { return old.size < target.size })
	c.cosigned = &wire.Checkpoint{Size: target.size, Root: target.root[:]}
	for _, party := range target.cosigners.Members() {
		c.cosigned.Cosignatures = append(c.cosigned.Cosignatures, target.cosignatures[party])
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

// GetCosigned returns the latest checkpoint with a quorum of cosignatures, or
// nil, and a channel that is closed when it is replaced. It must not be modified.
func (c *Collector) GetCosigned() (*wire.Checkpoint, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cosigned, c.changed
}

// WaitForCheckpoint returns the latest checkpoint with a quorum of
// cosignatures, once it has at least minSize entries.
func (c *Collector) WaitForCheckpoint(ctx context.Context, minSize uint64) (*wire.Checkpoint, error) {
	for {
		cosigned, changed := c.GetCosigned()
		if cosigned != nil && cosigned.Size >= minSize {
			return cosigned, nil
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-changed:
		}
	}
}
