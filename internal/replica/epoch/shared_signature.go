package epoch

import (
	"context"
	"os"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/receipt"
)

const (
	// logCoordinatorVariable has the name of the party that coordinates one session of the log key for each tree head.
	// It is a prototype, and off by default. journal/shared-log-signature.md has the measurements.
	logCoordinatorVariable = "CUSTODY_LOG_COORDINATOR"
	maxSharedHeads         = 1024
)

// sharedHead is the session of one tree head.
type sharedHead struct {
	receipt.Checkpoint
	// finished is closed once the session has ended. frame is then the response with the verified signature, or nil.
	finished chan struct{}
	frame    []byte
}

// sharedSigner gets each tree head signed by the log key. The replica's coordinator owns the nonces and the package.
// addHead and runSessions do nothing on a nil sharedSigner.
type sharedSigner struct {
	epoch   *Epoch
	heads   *lru.Cache[uint64, *sharedHead] // by size
	pending chan *sharedHead
}

// newSharedSigner returns nil unless this party is the named coordinator.
func newSharedSigner(e *Epoch) *sharedSigner {
	if os.Getenv(logCoordinatorVariable) != e.self.String() {
		return nil
	}
	heads, _ := lru.New[uint64, *sharedHead](maxSharedHeads) // It fails only for a size below 1.
	return &sharedSigner{epoch: e, heads: heads, pending: make(chan *sharedHead, maxSharedHeads)}
}

// addHead queues the session of an applied block's tree head, and does not block.
func (s *sharedSigner) addHead(size uint64, root [32]byte) {
	if s == nil || s.heads.Contains(size) {
		return
	}
	head := &sharedHead{Checkpoint: receipt.Checkpoint{Origin: s.epoch.membership.Origin, Size: size, Root: root}, finished: make(chan struct{})}
	select {
	case s.pending <- head:
		s.heads.Add(size, head)
	default:
	}
}

// runSessions returns when ctx ends.
func (s *sharedSigner) runSessions(ctx context.Context) {
	for s != nil {
		select {
		case <-ctx.Done():
			return
		case head := <-s.pending:
			go s.signHead(ctx, head)
		}
	}
}

// signHead sends the jobs before the head has its cosignatures, so that both reach the members at the same time.
func (s *sharedSigner) signHead(ctx context.Context, head *sharedHead) {
	defer close(head.finished)
	groupKey, found := s.epoch.config.Machine.GetLogKey()
	if !found || !s.epoch.IsCaughtUp() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, health.ResponseTimeout)
	defer cancel()
	due := make(chan struct{})
	go func() {
		_, _ = s.epoch.collector.WaitForHead(ctx, head.Size) // It fails only when ctx ends.
		close(due)
	}()
	signature, err := s.epoch.coordinator.SignCheckpointWhenDue(ctx, groupKey, head.Body(), &wire.Checkpoint{Size: head.Size, Root: head.Root[:]}, due)
	if err == nil {
		signed := &wire.Checkpoint{Size: head.Size, Root: head.Root[:], LogSignature: signature}
		head.frame = transport.Marshal(&wire.ClientResponse{Body: &wire.ClientResponse_SignedHead{SignedHead: signed}})
	}
}

// waitForSignedHead returns the response for the tree head of size, or nil if there is none before ctx ends.
func (s *sharedSigner) waitForSignedHead(ctx context.Context, size uint64) []byte {
	head, found := s.heads.Peek(size)
	if !found {
		return nil
	}
	select {
	case <-head.finished:
		return head.frame
	case <-ctx.Done():
		return nil
	}
}
