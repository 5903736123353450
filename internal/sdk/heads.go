package sdk

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

const (
	// headCacheSize covers the tree heads of all envelopes in flight.
	headCacheSize = 1024
	// maxHeadAge bounds the reuse of cosignatures while the log does not grow.
	maxHeadAge = 10 * time.Second
)

// treeHead collects the signatures of one checkpoint, so that the envelopes of a
// block verify them once.
type treeHead struct {
	receipt.Checkpoint
	verifier  *cosign.NoteVerifier
	createdAt time.Time
	// signed is closed once logSignature is set.
	signed chan struct{}

	mutex sync.Mutex // guards the fields below
	// cosigned has only verified cosignatures.
	cosigned           *wire.Checkpoint
	logSignature, note []byte
}

type headCache struct {
	origin   string
	verifier *cosign.NoteVerifier
	heads    *lru.Cache[receipt.Checkpoint, *treeHead]
}

func newHeadCache(origin string, verifier *cosign.NoteVerifier) *headCache {
	heads, _ := lru.New[receipt.Checkpoint, *treeHead](headCacheSize) // It fails only for a size below 1.
	return &headCache{origin, verifier, heads}
}

func (c *headCache) getHead(size uint64, root [32]byte) *treeHead {
	head := &treeHead{Checkpoint: receipt.Checkpoint{Origin: c.origin, Size: size, Root: root}, verifier: c.verifier, createdAt: time.Now(), signed: make(chan struct{})}
	if earlier, found, _ := c.heads.PeekOrAdd(head.Checkpoint, head); found {
		if head.createdAt.Sub(earlier.createdAt) < maxHeadAge {
			return earlier
		}
		c.heads.Add(head.Checkpoint, head)
	}
	return head
}

// addCosignatures fails unless the head has a quorum of cosignatures, in checkpoint
// or from an earlier call. checkpoint must have the head's size and root.
func (h *treeHead) addCosignatures(checkpoint *wire.Checkpoint) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.cosigned == nil {
		h.cosigned, err = h.verifier.VerifyCosignatures(checkpoint, time.Now())
	}
	return err
}

func (h *treeHead) getCosigned() *wire.Checkpoint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.cosigned
}

func (h *treeHead) setLogSignature(signature []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.logSignature == nil {
		h.logSignature = signature
		close(h.signed)
	}
}

// buildNote requires the cosignatures and the log signature.
func (h *treeHead) buildNote() (note []byte, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.note == nil {
		h.note, err = h.verifier.BuildNote(h.cosigned, h.logSignature)
	}
	return h.note, err
}
