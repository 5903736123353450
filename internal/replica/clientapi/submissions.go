package clientapi

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/relay"
)

const (
	// applyTimeout bounds the time from applying an envelope to the end of its block.
	applyTimeout = time.Second
	// submissionCost and requestCost are charged for a submission in addition to its envelope, in bytes.
	submissionCost = 8 << 10
	requestCost    = 128
)

var (
	errBusy          = errors.New("too many submissions are open")
	errNotCaughtUp   = errors.New("the replica is recovering")
	errUnknownKey    = errors.New("the connection's key is not that of the submitter")
	errInvalidInput  = errors.New("invalid submission")
	errTimeout       = errors.New("the submission has timed out")
	errNothingToSign = errors.New("the outcome refuses every position")
	errReleased      = errors.New("the submission is released")
)

// submission is served by one goroutine, from its Submit until it fails, is released or times out.
type submission struct {
	id       uint64
	envelope *protocol.Envelope
	cancel   context.CancelCauseFunc
	// decided and stopWaiting are those of Outcomes.addWaiter, and isRepeated that of Outcomes.recordRequest.
	decided     <-chan *decision
	stopWaiting func()
	isRepeated  bool
	// signing and ticket are nil unless the envelope is an unrevoked submitter's.
	signing *relay.Submission
	ticket  *credit.Ticket
	// yielded is closed when yieldToOthers returns, or waits only for a peer. previousYielded is that of the connection's previous submission, or nil.
	yielded, previousYielded chan struct{}
	// isOld is set once the client has been told that the envelope waits for old entries.
	isOld atomic.Bool
}

// parseFrame applies the connection's limits before it allocates the envelope.
func (c *connection) parseFrame(frame []byte) (envelope *protocol.Envelope, err error) {
	if c.submitterID == "" && protocol.IsPackedFrame(frame) {
		if _, isRetired := c.server.config.Machine.FindKeyOwner(c.conn.GetPeerKey()); !isRetired {
			return nil, errUnknownKey // Only a submitter can make the replica decode a frame.
		}
		decodedSize, _ := protocol.GetDecodedSize(frame) // ParseFrame reports the error.
		c.server.limitLargeFrameSenders(c, decodedSize)
	}
	decode := func() { envelope, err = protocol.ParseFrame(frame) }
	if c.credits == nil || !c.credits.IsOverdrawn(time.Now()) {
		decode()
	} else if err := c.server.overdraftDecoding.runDecoding(c.conn.Context(), decode); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	return envelope, nil
}

func (c *connection) openSubmission(submit *wire.Submit) error {
	if !c.server.config.TakesEnvelopes() {
		return errNotCaughtUp
	}
	envelope, err := c.parseFrame(submit.Envelope)
	if err != nil {
		return err
	}
	if envelope.Kind != protocol.KindGovernance {
		machine, clientKey := c.server.config.Machine, c.conn.GetPeerKey()
		if id, found := machine.FindKeyOwner(clientKey); !found || id != envelope.SubmitterID {
			return errUnknownKey
		}
		if outcome := machine.FindRetiredKeyOutcome(clientKey, envelope); outcome != nil {
			// The connection's next request waits for this answer, so it needs no submission.
			refusal := &wire.Outcome{SubmissionId: submit.SubmissionId, Refusals: outcome.Refusals}
			_ = c.conn.SendWait(&wire.ClientResponse{Body: &wire.ClientResponse_Outcome{Outcome: refusal}}) // It fails only on a closed connection.
			return nil
		}
		// A revoked or rotated key may learn an outcome, but gets no envelope ordered.
		if c.submitterID == "" && !machine.WasApplied(envelope.Digest) {
			return errUnknownKey
		}
	}
	// Anonymous submissions are bounded by their number, so that no submitter can block a freeze.
	cost := 0
	if c.submitterID != "" {
		cost = submissionCost + envelope.GetRetainedSize() + requestCost*len(envelope.Requests)
	} else if c.runningSubmissionCount.Load() >= maxAnonymousSubmissions {
		return errBusy
	}
	if !c.server.submissionBudget.ReserveBytes(c.submitterID, cost) {
		return errBusy
	}

	ctx, cancel := context.WithCancelCause(c.conn.Context())
	opened := &submission{id: submit.SubmissionId, envelope: envelope, cancel: cancel, yielded: make(chan struct{}), previousYielded: c.lastYielded}
	c.lastYielded = opened.yielded
	if opened.isRepeated = c.server.config.Outcomes.recordRequest(envelope.Digest); opened.isRepeated {
		c.chargeUnpaid()
	}
	opened.decided, opened.stopWaiting = c.server.config.Outcomes.addWaiter(envelope.Digest)
	if c.submitterID != "" && envelope.Kind.HasSubmitter() {
		paidSize := computePaidSize(envelope, submit.ResponseByteCount)
		opened.ticket = c.credits.OpenTicket(time.Now(), len(envelope.Requests), paidSize)
		opened.signing = relay.NewSubmission(ctx, envelope, opened.ticket, paidSize)
	}
	c.mutex.Lock()
	c.submissions[opened.id] = opened
	c.mutex.Unlock()
	c.runningSubmissionCount.Add(1)
	c.runningSubmissions.Go(func() {
		lastResponse := c.runSubmission(ctx, opened)
		c.server.submissionBudget.ReleaseBytes(c.submitterID, cost)
		c.runningSubmissionCount.Add(-1)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.submissions[opened.id] == opened {
			delete(c.submissions, opened.id)
			if lastResponse != nil {
				c.conn.Send(lastResponse)
			}
		}
	})
	return nil
}

// runSubmission returns when the submission has ended, with its response if that is not sent yet.
func (c *connection) runSubmission(ctx context.Context, running *submission) *wire.ClientResponse {
	if running.signing != nil {
		c.server.load.addEnvelope(c, running.envelope, 1)
		defer c.server.load.addEnvelope(c, running.envelope, -1)
		defer func() {
			cause := context.Cause(ctx)
			running.ticket.Close(time.Now(), !running.isOld.Load() && (errors.Is(cause, errReleased) || errors.Is(cause, errNothingToSign)))
		}()
	}
	start := time.Now()
	timeout := time.AfterFunc(health.JobTimeout, func() { running.cancel(errTimeout) })
	defer timeout.Stop()
	decided, err := c.obtainDecision(ctx, running, timeout)
	var outcome *wire.Outcome
	if err == nil {
		outcome, err = c.buildOutcome(running, decided)
	}
	if err != nil {
		running.cancel(err)
		if errors.Is(err, errReleased) || c.conn.Context().Err() != nil {
			return nil
		}
		if !running.isRepeated {
			c.chargeUnpaid()
		}
		return c.buildFailure(running.id, err)
	}
	c.server.config.OrderSeconds.Observe(time.Since(start).Seconds())
	response := &wire.ClientResponse{Body: &wire.ClientResponse_Outcome{Outcome: outcome}}
	if running.signing == nil || outcome.TreeSize == 0 {
		running.cancel(errNothingToSign)
		return response
	}
	c.conn.SendDeferred(response, running.signing.GetMaxOutcomeDelay())
	running.signing.SetOutcome(decided.outcome.Indexes, outcome.TreeSize, &decided.readCount)
	timeout.Reset(health.JobTimeout)
	if _, err := c.server.config.WaitForHead(ctx, outcome.TreeSize); err == nil {
		running.ticket.MarkCommitted(time.Now(), decided.applyDelay)
	}
	<-ctx.Done()
	return nil
}

// obtainDecision gets the envelope ordered, unless the finalized state already decides it.
func (c *connection) obtainDecision(ctx context.Context, running *submission, timeout *time.Timer) (*decision, error) {
	config, envelope := &c.server.config, running.envelope
	decided := running.decided
	defer running.stopWaiting()
	if err := c.yieldToOthers(ctx, running, decided); err != nil {
		return nil, err
	}
	switch {
	case len(decided) > 0:
	case config.Machine.WasApplied(envelope.Digest) && envelope.Kind.HasSubmitter():
		// Either its block is being applied, or its outcome is no longer known.
		timeout.Reset(applyTimeout)
	default:
		if known, err := c.submitEnvelope(running); len(decided) == 0 && (known != nil || err != nil) {
			return known, err
		}
	}
	select {
	case known := <-decided:
		return known, nil
	case <-ctx.Done():
		if running.ticket != nil && !running.isOld.Load() && !config.Machine.WasApplied(envelope.Digest) {
			config.Outcomes.addAbandoned(envelope, running.ticket)
		}
		return nil, context.Cause(ctx)
	}
}

// submitEnvelope returns a decision only for an envelope that needs no ordering.
func (c *connection) submitEnvelope(running *submission) (*decision, error) {
	// A released submission submits too. A replica that was paused reads each Submit together
	// with its Release, and would otherwise have to fetch all those envelopes.
	ctx := c.conn.Context()
	if c.group.submits.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer c.group.submits.Release(1)
	config, envelope, startedAt := &c.server.config, running.envelope, time.Now()
	searchWait, err := config.Submit(envelope, func(positions []uint32) {
		running.isOld.Store(true)
		if running.ticket != nil {
			running.ticket.MarkOld()
		}
		c.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_OldPositions{OldPositions: &wire.OldPositions{SubmissionId: running.id, Positions: positions}}})
	})
	if err == nil && running.ticket != nil {
		// The search waits for the disk, so it belongs to the commit time, and is no sign of busy processors.
		running.ticket.MarkSubmitted(time.Now().Add(-searchWait), time.Since(startedAt)-searchWait)
	}
	if errors.Is(err, mempool.ErrNotAdmitted) || envelope.Kind == protocol.KindGovernance {
		if outcome := config.Machine.FindOutcome(config.Machine.Prepare(envelope)); outcome != nil {
			return &decision{outcome: outcome}, nil
		}
	}
	return nil, err
}

func (c *connection) buildOutcome(running *submission, decided *decision) (outcome *wire.Outcome, err error) {
	indexes, refusals := decided.outcome.Indexes, decided.outcome.Refusals
	outcome = &wire.Outcome{SubmissionId: running.id, Refusals: refusals}
	switch {
	case len(refusals) >= len(indexes):
	case running.envelope.Kind == protocol.KindGovernance:
		outcome.ProposalIndex = indexes[0]
		outcome.ProposalEntry, err = c.server.config.ReadEntry(indexes[0])
	default:
		outcome.TreeSize, outcome.TreeRoot = decided.head.Size, decided.head.Root[:]
	}
	return outcome, err
}

func (c *connection) buildFailure(submissionID uint64, err error) *wire.ClientResponse {
	failure := &wire.Failure{SubmissionId: submissionID, Reason: wire.Failure_REASON_UNAVAILABLE, Detail: strings.ToValidUTF8(err.Error(), "?")}
	switch {
	case errors.Is(err, errBusy), errors.Is(err, mempool.ErrFull):
		failure.Reason = wire.Failure_REASON_BUSY
	case errors.Is(err, errUnknownKey), errors.Is(err, errInvalidInput), errors.Is(err, mempool.ErrNotAdmitted):
		failure.Reason = wire.Failure_REASON_NOT_ADMITTED
	}
	c.server.failures.WithLabelValues(formatReasonLabel(failure.Reason)).Inc()
	return &wire.ClientResponse{Body: &wire.ClientResponse_Failure{Failure: failure}}
}

func formatReasonLabel(reason wire.Failure_Reason) string {
	return strings.ToLower(strings.TrimPrefix(reason.String(), "REASON_"))
}

// releaseSubmission ends the submission with the given ID, if it is open, without a response.
func (c *connection) releaseSubmission(id uint64) (wasOpen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	released := c.submissions[id]
	if released != nil {
		delete(c.submissions, id)
		released.cancel(errReleased)
	}
	return released != nil
}

func (c *connection) findSigningSubmission(id uint64) *relay.Submission {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if open := c.submissions[id]; open != nil {
		return open.signing
	}
	return nil
}
