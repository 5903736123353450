package checkpoint

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
)

const (
	// maxHeads bounds the retained tree heads, and each peer's cosignatures on
	// sizes that the local tree has not reached.
	maxHeads = 1024
	// recentHeadCount is the number of heads for whose own checkpoint a job may still wait
	// at a returning party. A later checkpoint covers the older ones.
	recentHeadCount = 64
	// maxAge and maxClockLead bound a cosignature's time around the local clock.
	// A verifier may reject a whole note for one time in the future, so the lead
	// is only the distance between two clocks that are both 5 s from a block's.
	// A bank needs five recent cosignatures, so the age adds only the rounding of
	// the timestamp and the transfer.
	maxAge       = maxClockLead + 2*refreshInterval
	maxClockLead = 10 * time.Second
	// idleAge is the age from which the latest checkpoint takes further cosignatures,
	// and the least time between two of one party. Under load checkpoints are replaced
	// sooner, which saves verifying them.
	idleAge = refreshInterval / 2
)

// Sender is the control lane's connections to the peers.
type Sender interface {
	Send(peers protocol.PartySet, frame []byte)
}

// Config holds the dependencies of a Collector.
type Config struct {
	Membership  *protocol.Membership
	Self        protocol.PartyID
	CosignerKey ed25519.PrivateKey
	Sender      Sender
	// TimestampBound covers each timestamp before it is signed.
	TimestampBound *TimestampBound
	// GetRoundTrip returns the current round trip to a quorum.
	GetRoundTrip func() time.Duration
	// IsCaughtUp reports whether the last tree head is the latest that the replica knows of.
	IsCaughtUp func() bool
}

// head is the local tree at the end of a finalized block. Its arrays are indexed by party.
type head struct {
	size      uint64
	root      [32]byte
	createdAt time.Time
	// supersededAt is when the replica first had a larger tree, or zero.
	supersededAt time.Time
	cosignatures [protocol.PartyCount + 1]*wire.Cosignature // all valid
	// verifiedAt is when a party's cosignature, valid or not, was last verified.
	verifiedAt [protocol.PartyCount + 1]time.Time
	// checkpoint is nil until the head has a quorum, which it got at quorumAt.
	checkpoint *wire.Checkpoint
	quorumAt   time.Time
	// covered is closed when this head or a later one gets a checkpoint, or when this head is discarded.
	// It is nil unless a caller of WaitForHead needs it. A quorum so wakes none of the hundreds that wait for later heads.
	covered chan struct{}
}

func (h *head) wakeWaiters() {
	if h.covered != nil {
		close(h.covered)
		h.covered = nil
	}
}

// Collector is safe for concurrent use.
type Collector struct {
	config Config
	// aheadCount is the number of peers with a cosignature in early.
	aheadCount atomic.Int32

	// cosignMutex guards the next two fields. It is acquired before mutex, and unlike mutex it is held during I/O.
	cosignMutex sync.Mutex
	// durableSize is the size of the last head that this party has cosigned.
	durableSize uint64
	// lastTimestamp is that of this party's last cosignature, or at first the saved bound.
	lastTimestamp uint64

	mutex sync.Mutex // guards the fields below and those of every head
	heads []*head    // ascending by size
	// early holds each peer's unverified cosignatures above the last head, ascending by size.
	early [protocol.PartyCount + 1][]*wire.SizedCosignature
	// firstSizes holds the size of each peer's first cosignature, which was its latest.
	// Smaller ones are ignored. Two quorums share an honest party, so no checkpoint is
	// smaller than one that an earlier process of this party published.
	firstSizes [protocol.PartyCount + 1]uint64
	// cosigned is the latest checkpoint with a quorum. changed is closed and replaced
	// whenever the checkpoint of a head is set.
	cosigned *wire.Checkpoint
	changed  chan struct{}
}

// NewCollector returns a collector without tree heads.
func NewCollector(config Config) *Collector {
	return &Collector{config: config, lastTimestamp: config.TimestampBound.saved.Load(), changed: make(chan struct{})}
}

// AddHead takes the tree head at the end of each finalized block, in order. The
// block need not be durable: five peers' cosignatures are a quorum too. A party that is
// catching up retains only the recent heads, so it neither verifies nor sends cosignatures on the others.
func (c *Collector) AddHead(size uint64, root [32]byte) {
	if size <= c.config.Membership.Switch.TreeSize {
		return // Only the members of an earlier epoch cosign it.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := &head{size: size, root: root, createdAt: time.Now()}
	if len(c.heads) > 0 {
		last := c.heads[len(c.heads)-1]
		if last.size >= size {
			return
		}
		last.supersededAt = cmp.Or(last.supersededAt, added.createdAt)
	}
	if !c.config.IsCaughtUp() && c.isOutdated(size) {
		return
	}
	if len(c.heads) == maxHeads {
		c.heads[0].wakeWaiters()
		c.heads = c.heads[1:]
	}
	c.heads = append(c.heads, added)
	for peer, queue := range c.early {
		for ; len(queue) > 0 && queue[0].Size <= size; queue = queue[1:] {
			if queue[0].Size == size {
				c.verifyIfUseful(added, queue[0].Cosignature, added.createdAt)
			}
		}
		if len(queue) == 0 && len(c.early[peer]) > 0 {
			c.aheadCount.Add(-1)
		}
		c.early[peer] = queue
	}
}

// isOutdated reports whether three peers, of which one is honest, have cosigned recentHeadCount larger trees.
func (c *Collector) isOutdated(size uint64) bool {
	peerCount := 0
	for _, queue := range c.early {
		if len(queue) >= recentHeadCount && queue[len(queue)-recentHeadCount].Size > size {
			peerCount++
		}
	}
	return peerCount >= protocol.WeakQuorum
}

// Receive takes a cosignature from peer, and ignores it unless it is valid and useful.
func (c *Collector) Receive(peer protocol.PartyID, sized *wire.SizedCosignature) {
	cosignature := sized.GetCosignature()
	now := time.Now()
	if cosignature.GetParty() != uint32(peer) || len(cosignature.Signature) != ed25519.SignatureSize || !isCurrent(cosignature.Timestamp) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.firstSizes[peer] = cmp.Or(c.firstSizes[peer], sized.Size)
	switch index, found := c.findHead(sized.Size); {
	case sized.Size < c.firstSizes[peer]:
	case found:
		c.verifyIfUseful(c.heads[index], cosignature, now)
	case index == len(c.heads):
		c.bufferEarlyCosignature(peer, sized)
	}
}

func isInFuture(timestamp uint64) bool {
	return timestamp > uint64(time.Now().Add(maxClockLead).Unix())
}

// isCurrent reports whether a cosignature with timestamp may enter a checkpoint now. That is checked
// again for a stored one, since the clock may have stepped: any five then include a correct clock's.
func isCurrent(timestamp uint64) bool {
	return timestamp >= uint64(time.Now().Add(-maxAge).Unix()) && !isInFuture(timestamp)
}

// isReplaceable reports whether a party's cosignature with timestamp replaces its stored one,
// which may be nil. A stored one is in the future if the clock has been corrected since.
func isReplaceable(stored *wire.Cosignature, timestamp uint64) bool {
	return !isInFuture(timestamp) && (timestamp > stored.GetTimestamp() || isInFuture(stored.GetTimestamp()))
}

// verifyIfUseful verifies one cosignature of each party on a head without a quorum, another if
// that one is not current, and refreshed ones on an idle checkpoint. It holds the mutex meanwhile, so that
// a sixth and seventh cosignature find the quorum complete.
func (c *Collector) verifyIfUseful(target *head, cosignature *wire.Cosignature, now time.Time) {
	verifiedAt := &target.verifiedAt[cosignature.Party]
	stored := target.cosignatures[cosignature.Party]
	isUseful := verifiedAt.IsZero() || stored != nil && !isCurrent(stored.Timestamp)
	if target.checkpoint != nil {
		isUseful = target.checkpoint == c.cosigned && now.Sub(target.createdAt) >= idleAge
	}
	if !isUseful || now.Sub(*verifiedAt) < idleAge || !isReplaceable(stored, cosignature.Timestamp) {
		return
	}
	*verifiedAt = now
	if cosign.Verify(c.config.Membership, target.size, target.root, cosignature) {
		c.addValid(target, cosignature)
	}
}

func (c *Collector) bufferEarlyCosignature(peer protocol.PartyID, sized *wire.SizedCosignature) {
	queue := c.early[peer]
	if len(queue) == 0 {
		c.aheadCount.Add(1)
	}
	index, found := slices.BinarySearchFunc(queue, sized, func(a, b *wire.SizedCosignature) int { return cmp.Compare(a.Size, b.Size) })
	if found {
		queue[index] = sized
		return
	}
	queue = slices.Insert(queue, index, sized)
	c.early[peer] = queue[max(0, len(queue)-maxHeads):]
}

// IsQuorumAhead reports whether five peers have sent cosignatures, which are not verified
// yet, on a larger tree than this party has.
func (c *Collector) IsQuorumAhead() bool { return c.aheadCount.Load() >= protocol.Quorum }

// findHead returns the index of the first head with at least the given size.
func (c *Collector) findHead(size uint64) (index int, isExact bool) {
	return slices.BinarySearchFunc(c.heads, size, func(target *head, size uint64) int { return cmp.Compare(target.size, size) })
}

func (c *Collector) addValid(target *head, cosignature *wire.Cosignature) {
	target.cosignatures[cosignature.Party] = cosignature
	cosignatures := slices.DeleteFunc(slices.Clone(target.cosignatures[:]), func(other *wire.Cosignature) bool {
		return other == nil || !isCurrent(other.Timestamp)
	})
	if len(cosignatures) < protocol.Quorum {
		return
	}
	if target.checkpoint == nil {
		target.quorumAt = time.Now()
	}
	target.checkpoint = &wire.Checkpoint{Size: target.size, Root: target.root[:], Cosignatures: cosignatures}
	if target.size >= c.cosigned.GetSize() {
		c.cosigned = target.checkpoint
	}
	index, _ := c.findHead(target.size)
	for _, covered := range c.heads[:index+1] {
		covered.wakeWaiters()
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

// GetCosigned returns the latest checkpoint with a quorum of cosignatures, or nil,
// and a channel that is closed when it may have changed. It must not be modified.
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

// WaitForHead returns the checkpoint of the given size once it has a quorum. All
// members of a log key session need the same one, and faulty parties can make a
// later head reach its quorum first. So it returns a later checkpoint only after
// that has had its quorum for a round trip.
func (c *Collector) WaitForHead(ctx context.Context, size uint64) (*wire.Checkpoint, error) {
	for {
		checkpoint, quorumAt, changed := c.findCheckpoint(size)
		var graceEnd <-chan time.Time
		if checkpoint != nil {
			remaining := time.Until(quorumAt.Add(health.SchedulingMargin + c.config.GetRoundTrip()))
			if checkpoint.Size == size || remaining <= 0 {
				return checkpoint, nil
			}
			graceEnd = time.After(remaining)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-changed:
		case <-graceEnd:
		}
	}
}

// findCheckpoint returns the smallest checkpoint with at least minSize entries, or nil, and a channel that is closed when that may have changed.
func (c *Collector) findCheckpoint(minSize uint64) (checkpoint *wire.Checkpoint, quorumAt time.Time, changed <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, _ := c.findHead(minSize)
	if index == len(c.heads) {
		return nil, time.Time{}, c.changed
	}
	for _, candidate := range c.heads[index:] {
		if candidate.checkpoint != nil {
			return candidate.checkpoint, candidate.quorumAt, c.changed
		}
	}
	first := c.heads[index]
	if first.covered == nil {
		first.covered = make(chan struct{})
	}
	return nil, time.Time{}, first.covered
}
