package checkpoint

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// publishInterval is the longest that the published checkpoint stays behind
	// the cosigned one before the publisher asks for a log signature itself.
	publishInterval = 100 * time.Millisecond
	signTimeout     = 2 * time.Second
)

// LogSigner returns a checkpoint that is at least as large as cosigned and has
// the log key's signature.
type LogSigner func(ctx context.Context, cosigned *wire.Checkpoint) (*wire.Checkpoint, error)

// NoteFormatter returns the signed note of a checkpoint with a log signature.
type NoteFormatter func(published *wire.Checkpoint) []byte

// Publisher keeps the latest checkpoint that has both a quorum of cosignatures
// and the log key's signature. It is safe for concurrent use.
type Publisher struct {
	collector *Collector
	sign      LogSigner
	format    NoteFormatter

	mutex       sync.Mutex // guards the fields below
	published   *wire.Checkpoint
	note        []byte
	publishedAt time.Time
}

// NewPublisher returns a publisher of collector's checkpoints.
func NewPublisher(collector *Collector, sign LogSigner, format NoteFormatter) *Publisher {
	return &Publisher{collector: collector, sign: sign, format: format}
}

// Publish returns the signed note of signed, and makes it the published
// checkpoint if it is the largest so far.
func (p *Publisher) Publish(signed *wire.Checkpoint) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.published == nil || signed.Size > p.published.Size:
		p.published, p.note, p.publishedAt = signed, p.format(signed), time.Now()
	case signed.Size < p.published.Size:
		return p.format(signed)
	}
	return p.note
}

// GetPublished returns the published checkpoint's note and size, or nil and 0.
func (p *Publisher) GetPublished() (note []byte, size uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.note, p.published.GetSize()
}

// Run publishes the checkpoints that no payout needs, until ctx ends.
func (p *Publisher) Run(ctx context.Context) {
	for ctx.Err() == nil {
		cosigned, changed := p.collector.GetCosigned()
		delay, isBehind := p.refreshCheckpoint(cosigned)
		if !isBehind {
			select {
			case <-ctx.Done():
			case <-changed:
			}
			continue
		}
		if delay <= 0 {
			signCtx, cancel := context.WithTimeout(ctx, signTimeout)
			signed, err := p.sign(signCtx, cosigned)
			cancel()
			if err == nil {
				p.Publish(signed)
				continue
			}
			delay = publishInterval
		}
		_ = wait.SleepFor(ctx, delay)
	}
}

// refreshCheckpoint publishes newer cosignatures on the published tree, whose log
// signature still holds. If cosigned is larger, it returns the time left until
// a log signature is due.
func (p *Publisher) refreshCheckpoint(cosigned *wire.Checkpoint) (delay time.Duration, isBehind bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case cosigned == nil:
	case p.published == nil || cosigned.Size > p.published.Size:
		return publishInterval - time.Since(p.publishedAt), true
	case cosigned.Size == p.published.Size:
		p.published = &wire.Checkpoint{Size: cosigned.Size, Root: cosigned.Root, Cosignatures: cosigned.Cosignatures, LogSignature: p.published.LogSignature}
		p.note = p.format(p.published)
	}
	return 0, false
}
