package checkpoint

import (
	"context"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
)

// refreshInterval is the resolution of a cosignature's timestamp.
const refreshInterval = time.Second

// Cosign signs and broadcasts every retained head up to durableSize that it has not
// signed yet, so the heads of a period without cosigning get their quorums too. The
// blocks up to that size must be durable.
func (c *Collector) Cosign(durableSize uint64) {
	c.cosignMutex.Lock()
	defer c.cosignMutex.Unlock()
	if durableSize <= c.durableSize {
		return
	}
	minSize := c.durableSize + 1
	if c.durableSize == 0 {
		// An earlier process may have seen larger trees than the other heads, at unknown times.
		minSize = durableSize
	}
	c.durableSize = durableSize
	c.cosignHeads(minSize)
}

// Run refreshes the cosignature on an unchanged tree until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	for wait.SleepFor(ctx, refreshInterval) == nil {
		if c.config.IsCaughtUp() {
			c.cosignMutex.Lock()
			c.cosignHeads(c.durableSize)
			c.cosignMutex.Unlock()
		}
	}
}

// unsignedHead is a head with the timestamp of this party's next cosignature on it.
type unsignedHead struct {
	*head
	timestamp uint64
}

// listUnsignedHeads returns the heads from minSize to durableSize that need a cosignature. It requires the cosignMutex.
func (c *Collector) listUnsignedHeads(minSize uint64) (unsigned []unsignedHead) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	begin, _ := c.findHead(minSize)
	end, _ := c.findHead(c.durableSize + 1)
	for _, target := range c.heads[begin:end] {
		// A cosignature states that its tree is the largest one that the cosigner
		// had seen at its timestamp (c2sp.org/tlog-cosignature).
		timestamp := uint64(time.Now().Unix())
		if !target.supersededAt.IsZero() {
			timestamp = uint64(target.supersededAt.Unix())
		}
		// A clock that steps back must not give a larger tree an earlier time.
		if !isInFuture(c.lastTimestamp) {
			timestamp = max(timestamp, c.lastTimestamp)
		}
		if isReplaceable(target.cosignatures[c.config.Self], timestamp) {
			unsigned, c.lastTimestamp = append(unsigned, unsignedHead{target, timestamp}), timestamp
		}
	}
	return unsigned
}

// cosignHeads cosigns the heads from minSize to durableSize. It requires the cosignMutex. The timestamp's
// bound can wait for an fsync, so it signs without the mutex, which each applied block needs.
func (c *Collector) cosignHeads(minSize uint64) {
	message := new(wire.Control)
	for _, target := range c.listUnsignedHeads(minSize) {
		if !c.config.TimestampBound.reserveTimestamp(target.timestamp) {
			break
		}
		own := cosign.Sign(c.config.Membership, c.config.Self, c.config.CosignerKey, target.size, target.root, target.timestamp)
		message.Cosignatures = append(message.Cosignatures, &wire.SizedCosignature{Size: target.size, Cosignature: own})
		c.mutex.Lock()
		// AddHead may have discarded the head meanwhile.
		if _, isRetained := c.findHead(target.size); isRetained {
			c.addValid(target.head, own)
		}
		c.mutex.Unlock()
	}
	if len(message.Cosignatures) > 0 {
		c.config.Sender.Send(protocol.AllParties, transport.Marshal(message))
	}
}

// Resend repeats this party's cosignatures to a peer that has connected, the latest first. It
// omits the older heads that have a quorum, which would only delay that peer's catch-up on its link.
func (c *Collector) Resend(peer protocol.PartyID) {
	message := new(wire.Control)
	c.mutex.Lock()
	for _, target := range slices.Backward(c.heads) {
		isUseful := len(message.Cosignatures) < recentHeadCount || target.checkpoint == nil
		if own := target.cosignatures[c.config.Self]; own != nil && isUseful {
			message.Cosignatures = append(message.Cosignatures, &wire.SizedCosignature{Size: target.size, Cosignature: own})
		}
	}
	c.mutex.Unlock()
	c.config.Sender.Send(protocol.NewPartySet(peer), transport.Marshal(message))
}
