package coordinator

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

const (
	// maxPendingBytes stays below the relay's limit, as work.byteCount is an estimate.
	maxPendingBytes = wire.MaxPoolJobBytes * 3 / 5
	// logReserve is the number of nonces and jobs that payouts leave to the log
	// key, without which no payout completes.
	logReserve = 16
)

// pool is the coordinator's view of its nonces at one signer.
type pool struct {
	id    uint64
	party *party
	conn  *transport.Conn
	// The unused commitment with sequence number n, for nextSequence <= n <
	// endSequence, is at index n % PoolCapacity. The slice grows to that length
	// only as commitments arrive, so opening a pool is cheap.
	commitments               []frost.Commitment
	nextSequence, endSequence uint64
	// requests holds the unanswered ones, oldest first.
	requests                           []*request
	pendingItemCount, pendingByteCount int
	lastRequest                        uint64
}

// request is one party's part in a session.
type request struct {
	session       *session
	pool          *pool
	firstSequence uint64
	createTime    time.Time
	shares        []byte
	// latency is the time from sending the session to receiving shares.
	latency time.Duration
	// isOverdue is set once the request has outlasted the hedge delay.
	isOverdue bool
}

func (p *pool) countCommitments() int { return int(p.endSequence - p.nextSequence) }

func (p *pool) isOverdue() bool { return len(p.requests) > 0 && p.requests[0].isOverdue }

func (p *pool) hasRoom(next *work) bool {
	reserve := logReserve
	if next.isLog() {
		reserve = 0
	}
	return p.countCommitments() >= len(next.items)+reserve && len(p.requests)+reserve < wire.MaxPoolJobs &&
		p.pendingByteCount+next.byteCount+reserve*itemOverhead <= maxPendingBytes
}

// addRequest removes the commitments for owner from the pool. The request must be
// sent, even if the session is abandoned, or its nonces would occupy the signer's
// pool until the connection ends.
func (p *pool) addRequest(owner *session) (*request, []frost.Commitment) {
	count := len(owner.batch.items)
	added := &request{session: owner, pool: p, firstSequence: p.nextSequence, createTime: time.Now()}
	commitments := make([]frost.Commitment, count)
	for i := range commitments {
		commitments[i] = p.commitments[p.nextSequence%wire.PoolCapacity]
		p.nextSequence++
	}
	p.requests = append(p.requests, added)
	p.pendingItemCount += count
	p.pendingByteCount += owner.batch.byteCount
	return added, commitments
}

// removeRequest returns the unanswered request with firstSequence, or nil.
func (p *pool) removeRequest(firstSequence uint64) *request {
	position := slices.IndexFunc(p.requests, func(r *request) bool { return r.firstSequence == firstSequence })
	if position < 0 {
		return nil
	}
	removed := p.requests[position]
	p.requests = slices.Delete(p.requests, position, position+1)
	p.pendingItemCount -= len(removed.session.batch.items)
	p.pendingByteCount -= removed.session.batch.byteCount
	return removed
}
