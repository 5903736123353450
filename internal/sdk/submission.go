package sdk

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// A party that answered with a failure gets the envelope again after a backoff.
const (
	minResendDelay = 50 * time.Millisecond
	maxResendDelay = time.Second
)

// Among many clients, a release waits to share a packet with the next envelope. An earlier party counts
// that wait as queueing, so maxReleaseDelay is below the delay at which it reports saturation.
const maxReleaseDelay = 100 * time.Millisecond

// A submission gets an envelope ordered and its positions resolved, within one epoch.
type submission struct {
	*envelope
	epoch *epoch
	id    uint64
	frame []byte
	// keys holds the key of each position that is being signed.
	keys []*signingKey
	// group is that of all signing tasks.
	group scheduler.Group
	// ctx ends with the envelope or the epoch, and stops the workers.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// ordered is closed once the next two fields are set, unless every position is
	// refused.
	ordered   chan struct{}
	isRefused []bool
	head      *treeHead

	mutex sync.Mutex // guards the fields below
	// conns holds the connection on which each party has the envelope, or nil.
	conns       [protocol.PartyCount]*transport.Conn
	outcomes    answerTally
	notAdmitted protocol.PartySet
	oldReports  answerTally
	// Each party has its own backoff, so that a faulty one cannot delay the others.
	resendAt [protocol.PartyCount]time.Time
	backoffs [protocol.PartyCount]wait.Backoff
}

func newSubmission(ctx context.Context, sent *envelope, current *epoch) *submission {
	s := &submission{
		envelope: sent, epoch: current, id: sent.engine.submissions.lastID.Add(1), ctx: ctx,
		keys:      make([]*signingKey, len(sent.items)),
		ordered:   make(chan struct{}),
		isRefused: make([]bool, len(sent.items)),
	}
	for i := range s.backoffs {
		s.backoffs[i] = wait.Backoff{Min: minResendDelay, Max: maxResendDelay}
	}
	submit := &wire.Submit{SubmissionId: s.id, Envelope: sent.encoded.Frame, ResponseByteCount: uint32(measureItems(sent.items).responseByteCount)}
	s.frame = transport.Marshal(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: submit}})
	return s
}

// runSubmission returns once sent or current has ended.
func runSubmission(sent *envelope, current *epoch) {
	ctx, cancel := context.WithCancel(sent.ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	s := newSubmission(ctx, sent, current)
	s.cancel = cancel
	s.engine.submissions.addSubmission(s)
	defer s.engine.submissions.removeSubmission(s)

	s.broadcastEnvelope(time.Now(), current.connections.listEnvelopeRecipients())
	if !s.isOld {
		s.startSigning(s.listPositions())
	}
	select {
	case <-s.ordered:
		s.releaseBytes()
		s.dropAbandoned()
		if s.isOld {
			s.startSigning(s.listOpenPositions())
		}
		if s.kind != protocol.KindRequests {
			s.readPositions(s.listOpenPositions())
		}
	case <-s.ctx.Done():
	}
	<-s.ctx.Done()
	s.workers.Wait()
	s.releaseEnvelope()
}

func (s *submission) startSigning(positions []uint32) {
	if s.kind != protocol.KindAllowances {
		s.workers.Go(s.signTreeHead)
	}
	if s.kind == protocol.KindRequests {
		s.workers.Go(func() { s.signPositions(positions) })
	}
}

// removeRefused returns those of positions that have an entry. It requires the outcome.
func (s *submission) removeRefused(positions []uint32) []uint32 {
	logged := make([]uint32, 0, len(positions))
	for _, position := range positions {
		if !s.isRefused[position] {
			logged = append(logged, position)
		}
	}
	return logged
}

func (s *submission) isOrdered() bool {
	select {
	case <-s.ordered:
		return true
	default:
		return false
	}
}

// isAbandoned reports whether the submission has ended unordered. A party that lags still needs its copy of an ordered envelope.
func (s *submission) isAbandoned() bool { return s.ctx.Err() != nil && !s.isOrdered() }

// broadcastEnvelope sends the envelope on conns, until it is ordered.
func (s *submission) broadcastEnvelope(now time.Time, conns [protocol.PartyCount]*transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOrdered() {
		return
	}
	for i, resendAt := range s.resendAt {
		if now.Before(resendAt) {
			conns[i] = nil
		}
	}
	s.sendEnvelope(conns)
}

// sendEnvelope sends the envelope on each of conns that is not nil and lacks it. It
// requires the mutex.
func (s *submission) sendEnvelope(conns [protocol.PartyCount]*transport.Conn) {
	for i, conn := range conns {
		if conn != nil && s.conns[i] != conn && s.ctx.Err() == nil && conn.Context().Err() == nil {
			s.conns[i] = conn
			if s.items[0].call.getClass() == classLargeWrite {
				conn.SendBulkFrame(s.id, s.frame, s.isAbandoned)
			} else {
				// Behind the jobs on a full link, it would reach each party at another time. They
				// would then fetch it from one another, and suspect the leader.
				conn.SendUrgentFrame(s.frame, s.isAbandoned)
			}
			s.epoch.connections.traffic[i].unreadBytes.Add(int64(len(s.frame)))
			s.engine.metrics.sentBytes.Add(float64(len(s.frame)))
		}
	}
}

// sendJobs sends job to the signers of session, each of which gets the envelope first.
func (s *submission) sendJobs(session *coordinator.Session, job *wire.Job) {
	s.mutex.Lock()
	s.sendEnvelope(session.Conns)
	s.mutex.Unlock()
	job.SubmissionId = s.id
	s.engine.metrics.sentBytes.Add(float64(session.SendJobs(job)))
}

// releaseEnvelope lets the parties forget the submission.
func (s *submission) releaseEnvelope() {
	release := transport.Marshal(&wire.ClientRequest{Body: &wire.ClientRequest_Release{Release: s.id}})
	maxDelay := min(2*s.engine.dispatcher.getGrant().EnvelopeGap, maxReleaseDelay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, conn := range s.conns {
		if conn != nil {
			conn.SendDependentFrame(s.id, release, maxDelay, nil)
		}
	}
}

// handleOutcome accepts an outcome that three parties have given. They match in
// every byte, so a faulty party cannot select the detail that the caller sees.
func (s *submission) handleOutcome(id protocol.PartyID, outcome *wire.Outcome) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// After a split the parts may have the requests, so an ended submission resolves none.
	if s.ctx.Err() != nil || s.isOrdered() || !s.isWellFormed(outcome) || !s.outcomes.addAnswer(id, outcome) {
		return
	}
	refused := make([]uint32, len(outcome.Refusals))
	for i, refusal := range outcome.Refusals {
		refused[i], s.isRefused[refusal.Position] = refusal.Position, true
	}
	s.resolvePositions(refused, true, func(i int) Result {
		refusal := outcome.Refusals[i]
		return Result{Err: &RefusalError{refusal.Code, refusal.Detail, refusal.LoggedRequestId, refusal.Cause}}
	})
	if len(refused) < len(s.items) {
		s.head = s.epoch.heads.getHead(outcome.TreeSize, [32]byte(outcome.TreeRoot))
		close(s.ordered)
	}
}

func (s *submission) isWellFormed(outcome *wire.Outcome) bool {
	nextPosition := int64(0)
	for _, refusal := range outcome.Refusals {
		position := int64(refusal.GetPosition())
		if position < nextPosition || position >= int64(len(s.items)) {
			return false
		}
		nextPosition = position + 1
	}
	return len(outcome.Refusals) == len(s.items) || len(outcome.TreeRoot) == 32
}

func (s *submission) handleFailure(now time.Time, id protocol.PartyID, failure *wire.Failure) {
	description := fmt.Sprintf("%s answered %s %.200q", id, failure.Reason, failure.Detail)
	s.engine.submissions.lastFailure.Store(&failureRecord{description, now})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.conns[id-1] = nil
	if !now.Before(s.resendAt[id-1]) {
		s.resendAt[id-1] = now.Add(s.backoffs[id-1].NextDelay())
	}
	if failure.Reason == wire.Failure_REASON_NOT_ADMITTED {
		s.notAdmitted = s.notAdmitted.With(id)
	}
	if count := s.notAdmitted.Count(); count >= protocol.Quorum {
		s.abort(fmt.Errorf("%d parties did not admit the request; check the submitter's ID and key, and the clock (last failure: %s)", count, description))
	}
}
