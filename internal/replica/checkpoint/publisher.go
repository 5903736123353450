package checkpoint

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
)

// slotDuration is the time between the log key sessions of consecutive parties. Each party
// has one slot of every seven, and takes over those of predecessors that share no signature.
const slotDuration = 100 * time.Millisecond

// LogKey is the threshold key that signs published checkpoints.
type LogKey interface {
	// SignCheckpoint returns the verified signature on a checkpoint with a quorum of cosignatures.
	SignCheckpoint(ctx context.Context, cosigned *wire.Checkpoint) ([]byte, error)
	// GetPublicKey returns nil until the key exists.
	GetPublicKey() ed25519.PublicKey
}

// Published holds the latest checkpoint that has both a quorum of cosignatures and
// the log key's signature. The zero value has none. It is safe for concurrent use.
type Published struct {
	mutex sync.Mutex // guards the fields below
	note  []byte
	size  uint64
}

// GetNote returns the published checkpoint's note and size, or nil and 0.
func (p *Published) GetNote() (note []byte, size uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.note, p.size
}

func (p *Published) setNote(note []byte, size uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.note, p.size = note, size
}

// Publisher obtains the log key's signature on the cosigned checkpoints of one epoch. The
// parties take turns, and send each signature to the others. It is safe for concurrent use.
type Publisher struct {
	collector *Collector
	output    *Published
	logKey    LogKey

	mutex sync.Mutex // guards the fields below, and orders the writes to output
	// signed is the largest tree with a log signature, or nil.
	signed *wire.LogSignature
	// receivedSizes holds the size of each peer's last signature that was verified, valid
	// or not. So a peer causes at most one verification for each tree head.
	receivedSizes [protocol.PartyCount + 1]uint64
	// sharing are the peers that have sent a signature since the start of their last slot with work.
	sharing protocol.PartySet
}

// NewPublisher returns a publisher of collector's checkpoints to output.
func NewPublisher(collector *Collector, output *Published, logKey LogKey) *Publisher {
	return &Publisher{collector: collector, output: output, logKey: logKey}
}

// Run publishes checkpoints until ctx ends.
func (p *Publisher) Run(ctx context.Context) {
	for ctx.Err() == nil {
		cosigned, changed := p.collector.GetCosigned()
		if p.refreshNote(cosigned) {
			select {
			case <-ctx.Done():
			case <-changed:
			}
			continue
		}
		// The first checkpoint makes the replica ready, so it waits for no slot.
		if p.getSignedSize() > 0 {
			start, owner := getNextSlot(time.Now())
			if wait.SleepUntil(ctx, start) != nil || !p.startSlot(owner) {
				continue
			}
		}
		if p.signLatest(ctx) != nil {
			_ = wait.SleepFor(ctx, slotDuration)
		}
	}
}

// getNextSlot returns the start and the owner of the first slot after now. Clocks that
// differ only make the sessions less evenly spaced.
func getNextSlot(now time.Time) (start time.Time, owner protocol.PartyID) {
	start = now.Truncate(slotDuration).Add(slotDuration)
	return start, protocol.PartyID(start.Sub(start.Truncate(protocol.PartyCount*slotDuration))/slotDuration) + 1
}

// startSlot reports whether this party has to use the slot of owner: whether no party from
// owner up to this one shares its signatures. A slot without work changes nothing.
func (p *Publisher) startSlot(owner protocol.PartyID) bool {
	cosigned, _ := p.collector.GetCosigned()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if cosigned.Size <= p.signed.GetSize() {
		return false
	}
	sharing := p.sharing
	p.sharing = sharing.Without(owner)
	for party := owner; party != p.collector.config.Self; party = party%protocol.PartyCount + 1 {
		if sharing.Contains(party) {
			return false
		}
	}
	return true
}

func (p *Publisher) getSignedSize() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.signed.GetSize()
}

// signLatest runs a session unless a peer has shared the signature of the latest checkpoint.
func (p *Publisher) signLatest(ctx context.Context) error {
	cosigned, _ := p.collector.GetCosigned()
	if cosigned.Size <= p.getSignedSize() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, health.ResponseTimeout)
	defer cancel()
	signature, err := p.logKey.SignCheckpoint(ctx, cosigned)
	if err != nil {
		return err
	}
	signed := &wire.LogSignature{Size: cosigned.Size, Signature: signature}
	p.collector.config.Sender.Send(protocol.AllParties, transport.Marshal(&wire.Control{LogSignature: signed}))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.publishIfLarger(cosigned, signed)
	return nil
}

// Receive takes a log signature from peer. It ignores one that is invalid, or whose tree
// has no quorum of cosignatures here yet.
func (p *Publisher) Receive(peer protocol.PartyID, signed *wire.LogSignature) {
	cosigned, _, _ := p.collector.findCheckpoint(signed.Size)
	publicKey := p.logKey.GetPublicKey()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sharing = p.sharing.With(peer)
	if publicKey == nil || cosigned.GetSize() != signed.Size || signed.Size <= max(p.signed.GetSize(), p.receivedSizes[peer]) {
		return
	}
	p.receivedSizes[peer] = signed.Size
	head := receipt.Checkpoint{Origin: p.collector.config.Membership.Origin, Size: cosigned.Size, Root: [32]byte(cosigned.Root)}
	if ed25519.Verify(publicKey, head.Body(), signed.Signature) {
		p.publishIfLarger(cosigned, signed)
	}
}

// refreshNote publishes the newer cosignatures of the signed tree, which need no
// session. It returns false if cosigned is larger than that tree.
func (p *Publisher) refreshNote(cosigned *wire.Checkpoint) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if cosigned != nil && cosigned.Size == p.signed.GetSize() {
		p.publishNote(cosigned)
	}
	return cosigned.GetSize() <= p.signed.GetSize()
}

// publishIfLarger requires the mutex.
func (p *Publisher) publishIfLarger(cosigned *wire.Checkpoint, signed *wire.LogSignature) {
	if signed.Size > p.signed.GetSize() {
		p.signed = signed
		p.publishNote(cosigned)
	}
}

// publishNote requires the mutex, and that cosigned is the signed tree.
func (p *Publisher) publishNote(cosigned *wire.Checkpoint) {
	published := &wire.Checkpoint{Size: cosigned.Size, Root: cosigned.Root, Cosignatures: cosigned.Cosignatures, LogSignature: p.signed.Signature}
	p.output.setNote(cosign.FormatNote(p.collector.config.Membership, p.logKey.GetPublicKey(), published), cosigned.Size)
}
