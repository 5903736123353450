package checkpoint

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// sessionInterval is the least time between the starts of two log key sessions.
	// It leaves a margin for publishing within 100 ms and two round trips of finality.
	sessionInterval = 90 * time.Millisecond
	signTimeout     = 2 * time.Second
)

// LogSigner returns the log key's verified signature on a checkpoint.
type LogSigner func(ctx context.Context, cosigned *wire.Checkpoint) ([]byte, error)

// NoteFormatter returns the signed note of a checkpoint with a log signature.
type NoteFormatter func(published *wire.Checkpoint) []byte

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

// Publisher obtains the log key's signature on the cosigned checkpoints of one epoch.
type Publisher struct {
	collector *Collector
	output    *Published
	sign      LogSigner
	format    NoteFormatter
}

// NewPublisher returns a publisher of collector's checkpoints to output.
func NewPublisher(collector *Collector, output *Published, sign LogSigner, format NoteFormatter) *Publisher {
	return &Publisher{collector: collector, output: output, sign: sign, format: format}
}

// Run publishes checkpoints until ctx ends.
func (p *Publisher) Run(ctx context.Context) {
	var published *wire.Checkpoint
	var logSignature []byte
	var nextSessionTime time.Time
	for wait.SleepUntil(ctx, nextSessionTime) == nil {
		cosigned, changed := p.collector.GetCosigned()
		if cosigned == published {
			select {
			case <-ctx.Done():
			case <-changed:
			}
			continue
		}
		// Newer cosignatures on the published tree need no new log signature.
		if cosigned.Size > published.GetSize() {
			nextSessionTime = time.Now().Add(sessionInterval)
			signCtx, cancel := context.WithTimeout(ctx, signTimeout)
			signature, err := p.sign(signCtx, cosigned)
			cancel()
			if err != nil {
				continue
			}
			logSignature = signature
		}
		published = cosigned
		note := p.format(&wire.Checkpoint{Size: cosigned.Size, Root: cosigned.Root, Cosignatures: cosigned.Cosignatures, LogSignature: logSignature})
		p.output.setNote(note, cosigned.Size)
	}
}
