package sdk

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// busyPingInterval separates the checks of the parties while calls are in progress, and the pings of a sole client.
	busyPingInterval = 25 * time.Millisecond
	// Among many clients, a client whose calls do not wait for credits pings once in pingGapCount envelope gaps.
	pingGapCount = 5
	// responseWarningInterval bounds the rate at which a faulty party causes log lines.
	responseWarningInterval = 10 * time.Second
)

// submissionTable holds the submissions in flight.
type submissionTable struct {
	lastID atomic.Uint64
	// activity ends an idle interval of monitorParties.
	activity chan struct{}
	// hasAbandonedCall is set when a caller leaves, and cleared by monitorParties.
	hasAbandonedCall atomic.Bool
	lastFailure      atomic.Pointer[failureRecord]

	mutex sync.Mutex // guards byID
	byID  map[uint64]*submission
}

// failureRecord is a party's failure, which the error of a later timeout cites.
type failureRecord struct {
	description string
	receivedAt  time.Time
}

func (t *submissionTable) addSubmission(s *submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID[s.id] = s
	wait.SendSignal(t.activity)
}

func (t *submissionTable) removeSubmission(s *submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byID, s.id)
}

// findSubmission returns nil unless the submission belongs to current.
func (t *submissionTable) findSubmission(id uint64, current *epoch) *submission {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.byID[id]; s != nil && s.epoch == current {
		return s
	}
	return nil
}

// listSubmissions returns the oldest first.
func (t *submissionTable) listSubmissions() []*submission {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	submissions := make([]*submission, 0, len(t.byID))
	for _, id := range slices.Sorted(maps.Keys(t.byID)) {
		submissions = append(submissions, t.byID[id])
	}
	return submissions
}

// serveConnection dispatches the responses of one party until conn ends.
func (e *Engine) serveConnection(current *epoch, id protocol.PartyID, conn *transport.Conn) {
	current.coordinator.AddConnection(id, conn)
	defer current.coordinator.RemoveConnection(id)
	current.connections.setConnection(time.Now(), id, conn)
	defer func() { current.connections.setConnection(time.Now(), id, nil) }()
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			e.readiness.recordDisconnection(id, err, time.Now())
			return
		}
		e.metrics.receivedBytes.Add(float64(len(frame)))
		if err := e.handleResponse(current, id, frame); err != nil {
			e.reportInvalidResponse(id, err)
			return
		}
	}
}

// reportInvalidResponse logs cause, and keeps it for the error of a later timeout.
func (e *Engine) reportInvalidResponse(id protocol.PartyID, cause error) {
	now := time.Now()
	e.submissions.lastFailure.Store(&failureRecord{fmt.Sprintf("%s sent an invalid response: %.200q", id, cause), now})
	if warnedAt := &e.warnedAt[id-1]; now.Sub(*warnedAt) >= responseWarningInterval {
		*warnedAt = now
		e.config.Logger.Warn("closing the connection after an invalid response", "party", id, "error", cause)
	}
}

// handleResponse fails if the party is faulty.
func (e *Engine) handleResponse(current *epoch, id protocol.PartyID, frame []byte) error {
	response := new(wire.ClientResponse)
	if err := transport.Unmarshal(frame, response); err != nil {
		return fmt.Errorf("decode a frame of %d bytes: %w", len(frame), err)
	}
	now := time.Now()
	current.connections.recordResponse(now, id)
	switch body := response.Body.(type) {
	case *wire.ClientResponse_Pong:
		e.readiness.recordAnswer(id, body.Pong.GetReadiness(), now)
		if hasOtherLogKey(body.Pong.GetReadiness(), current.policy.Log.PublicKey) {
			// The party gets no envelope, since a request that it logged would get no receipt.
			body.Pong.CaughtUp = false
		}
		current.connections.handlePong(now, id, body.Pong)
	case *wire.ClientResponse_EpochProof:
		return current.follower.ReceiveProof(body.EpochProof)
	case *wire.ClientResponse_Keys:
		current.keys.addAnswers(id, body.Keys)
	case *wire.ClientResponse_Outcome:
		if s := e.submissions.findSubmission(body.Outcome.GetSubmissionId(), current); s != nil {
			s.handleOutcome(id, body.Outcome)
		}
	case *wire.ClientResponse_OldPositions:
		if s := e.submissions.findSubmission(body.OldPositions.GetSubmissionId(), current); s != nil {
			s.handleOldPositions(id, body.OldPositions)
		}
	case *wire.ClientResponse_Failure:
		if s := e.submissions.findSubmission(body.Failure.GetSubmissionId(), current); s != nil {
			s.handleFailure(now, id, body.Failure)
		}
	default:
		return current.coordinator.HandleResponse(id, response)
	}
	return nil
}

// monitorParties pings the parties, gives the unordered envelopes to those that lack
// them, and ends the work of callers that have left, until the Engine is closed.
func (e *Engine) monitorParties() {
	var pingedAt time.Time
	for wait.SleepFor(e.ctx, busyPingInterval) == nil {
		now, current := time.Now(), e.epoch.Load()
		if now.Sub(pingedAt) < e.dispatcher.getPingInterval() {
			current.connections.detectSilence(now)
		} else {
			pingedAt = now
			current.connections.sendPings(now)
		}
		recipients := current.connections.listEnvelopeRecipients()
		hasAbandonedCall := e.submissions.hasAbandonedCall.Swap(false)
		open := e.submissions.listSubmissions()
		keyErr := e.readiness.checkSubmitterKey(e.config.SubmitterID, now)
		for _, s := range open {
			if s.epoch == current {
				s.broadcastEnvelope(now, recipients)
			}
			if hasAbandonedCall && s.isOrdered() {
				s.dropAbandoned()
			}
			// No party runs a job for a revoked or rotated key. An unordered envelope gets its refusals instead.
			if keyErr != nil && s.isOrdered() {
				s.abort(keyErr)
			}
		}
		if len(open) == 0 && current.connections.checkQuorum() == nil {
			select {
			case <-e.submissions.activity:
			case <-time.After(health.ReportInterval):
			case <-e.ctx.Done():
			}
		}
	}
}
