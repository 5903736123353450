package byzantine

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
)

// shareDelay is just below the least time after which a coordinator hedges a due job.
const shareDelay = 13 * time.Millisecond

// squareRootOfMinusOne is 2^((p-1)/4) mod p for p = 2^255 - 19, little-endian.
var squareRootOfMinusOne = []byte("\xb0\xa0\x0e\x4a\x27\x1b\xee\xc4\x78\xe4\x2f\xad\x06\x18\x43\x2f\xa7\xd7\xfb\x3d\x99\x00\x4d\x2b\x0b\xdf\xc1\x4f\x80\x24\x83\x2b")

// rewriteSignerResponse acts as a faulty signer towards an SDK, or towards a peer
// that has its checkpoints signed.
func (p *Proxy) rewriteSignerResponse(l *link, response *wire.ClientResponse) bool {
	if commitments := response.GetCommitments(); commitments != nil && p.recordAction(SendSmallOrderCommitments) {
		orderFour := curve.Affine{} // (sqrt(-1), 0)
		copy(orderFour[:], squareRootOfMinusOne)
		copy(commitments.Commitments, orderFour[:])
	}
	shares := response.GetResult().GetShares()
	switch {
	case len(shares) == 0:
	case p.recordAction(SendBadShares):
		shares[0] ^= 1
	case p.recordAction(WithholdShares):
		return false
	case p.recordAction(SignLate):
		time.AfterFunc(shareDelay, func() { l.outer.Send(response) })
		return false
	}
	return true
}

// signingLink acts as a faulty coordinator of checkpoints towards one peer.
type signingLink struct {
	*Proxy
	*link
	governanceState jobGovernanceState
	isDraining      atomic.Bool
}

func (s *signingLink) rewriteRequest(request *wire.ClientRequest) bool {
	job := request.GetJob()
	switch {
	case job == nil:
	case s.recordAction(ReplayCommitments):
		s.governanceState.addReplayedSession(job.SessionId)
		s.outer.Send(request)
		job.SigningPackage = forgePackage(len(job.SigningPackage))
	case job.Checkpoint != nil && s.recordAction(RequestUnlogged): // Another proxy's DrainPools jobs have no checkpoint.
		s.governanceState.addForgedSession(job.SessionId)
		s.forgeCheckpoint(job.Checkpoint, job.SessionId%2 == 0)
	case s.isEnabled(DrainPools) && !s.isDraining.Load():
		// The pool's next announcement can be many seconds away, while a new connection gets one at once.
		s.outer.Close()
	}
	return true
}

func (s *signingLink) observeResponse(response *wire.ClientResponse) bool {
	if result := response.GetResult(); result != nil {
		s.governanceState.classifyResult(&s.Behaviors, result)
	}
	// The replica's own jobs then overdraw the pool, so it also reconnects without pause.
	if announced := response.GetCommitments(); announced != nil && s.recordAction(DrainPools) {
		s.isDraining.Store(true)
		for offset := range uint64(len(announced.Commitments) / frost.CommitmentSize) {
			s.outer.Send(newJobRequest(&wire.Job{Kind: wire.Job_KIND_CHECKPOINT, PoolId: announced.PoolId, FirstSequence: announced.FirstSequence + offset}))
		}
	}
	return true
}

func newJobRequest(job *wire.Job) *wire.ClientRequest {
	return &wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: job}}
}

// forgePackage returns a signing package whose points are all the identity. Such a
// package is valid for any message, so only the gate or the pool can refuse it.
func forgePackage(size int) []byte {
	identity := curve.Affine{32: 1}
	return slices.Repeat(identity[:], size/curve.AffineSize)
}

// jobGovernanceState holds the session IDs of one connection's illegitimate jobs.
type jobGovernanceState struct {
	// replayed maps a session, whose jobs all name one nonce, to whether one has a share.
	forged, replayed sync.Map
}

func (l *jobGovernanceState) addForgedSession(id uint64)   { l.forged.Store(id, true) }
func (l *jobGovernanceState) addReplayedSession(id uint64) { l.replayed.Store(id, false) }

func (l *jobGovernanceState) classifyResult(behaviors *Behaviors, result *wire.JobResult) {
	_, isForged := l.forged.LoadAndDelete(result.SessionId)
	_, isReplayed := l.replayed.Load(result.SessionId)
	switch hasShares := len(result.Shares) > 0; {
	case isForged && hasShares:
		behaviors.countEvent(SignedForgedJob)
	case isForged && strings.Contains(result.Refusal, "the outcome refuses"):
		behaviors.countEvent(AbortedEarlyJob)
	case isForged && strings.Contains(result.Refusal, "has another root"):
		behaviors.countEvent(RefusedForeignCheckpoint)
	case isForged:
		behaviors.countEvent(RefusedForgedJob)
	case !isReplayed:
	case !hasShares:
		behaviors.countEvent(RefusedReplay)
	case l.replayed.CompareAndSwap(result.SessionId, false, true):
		behaviors.countEvent(SignedFirstUse)
	default:
		behaviors.countEvent(SignedReplay)
	}
}
