package relay

import (
	"context"
	"os"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

const (
	// If directSharesVariable is not empty, a member of a shared session also sends its share to the clients, which saves them one
	// network delay. It is a prototype, and off by default. journal/shared-log-signature.md has the measurements.
	directSharesVariable = "CUSTODY_DIRECT_LOG_SHARES"
	maxHeadShares        = 1024
)

// headShare is this party's share in the first shared session of one tree head.
type headShare struct {
	once sync.Once
	// ready is closed once frame is set.
	ready chan struct{}
	frame []byte
}

// newHeadShares returns nil unless directSharesVariable is set.
func newHeadShares() *lru.Cache[uint64, *headShare] {
	if os.Getenv(directSharesVariable) == "" {
		return nil
	}
	shares, _ := lru.New[uint64, *headShare](maxHeadShares) // It fails only for a size below 1.
	return shares
}

func (r *Relay) getHeadShare(size uint64) *headShare {
	added := &headShare{ready: make(chan struct{})}
	if earlier, found, _ := r.headShares.PeekOrAdd(size, added); found {
		return earlier
	}
	return added
}

// recordHeadShare ignores the result of any job but that of a first shared session.
func (r *Relay) recordHeadShare(request *wire.Job, result *wire.JobResult) {
	if r.headShares == nil || request.Checkpoint == nil || len(request.Checkpoint.Cosignatures) > 0 || request.IsRepeat {
		return
	}
	target := r.getHeadShare(result.Checkpoint.Size)
	target.once.Do(func() {
		share := &wire.HeadShare{Checkpoint: result.Checkpoint, Signers: request.Signers, SigningPackage: request.SigningPackage, Share: result.Shares}
		target.frame = transport.Marshal(&wire.ClientResponse{Body: &wire.ClientResponse_HeadShare{HeadShare: share}})
		close(target.ready)
	})
}

// WaitForHeadShare returns the response with this party's share on the tree head of the submission's outcome, and the time
// for which that may wait for the submission's results. It returns nil if ctx ends first, or if direct shares are off.
func (r *Relay) WaitForHeadShare(ctx context.Context, submission *Submission) (frame []byte, maxDelay time.Duration) {
	if r.headShares == nil {
		return nil, 0
	}
	share := r.getHeadShare(submission.treeSize)
	select {
	case <-share.ready:
		return share.frame, submission.limitDelay(maxResultDelay)
	case <-ctx.Done():
		return nil, 0
	}
}
