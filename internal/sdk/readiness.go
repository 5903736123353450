package sdk

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

// maxClockOffset is the largest error of the local clock at which an envelope
// is neither too far in the future nor expires before it is ordered.
const maxClockOffset = protocol.DefaultEnvelopeLifetime - 2*time.Second

// CheckReady returns nil if a request would be signed now, and otherwise the cause.
func (e *Engine) CheckReady() error {
	if e.ctx.Err() != nil {
		return ErrClosed
	}
	return e.readiness.checkAnswers(e.config.SubmitterID, time.Now())
}

// readinessTracker holds each party's latest answer to a ping. The zero value is usable.
type readinessTracker struct {
	mutex   sync.Mutex // guards answers
	answers [protocol.PartyCount]readinessAnswer
}

type readinessAnswer struct {
	*wire.Readiness
	receivedAt time.Time
}

// recordAnswer ignores a nil readiness.
func (t *readinessTracker) recordAnswer(party protocol.PartyID, readiness *wire.Readiness, now time.Time) {
	if readiness != nil && len(readiness.Problems) <= protocol.PartyCount {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.answers[party-1] = readinessAnswer{readiness, now}
	}
}

// checkAnswers requires five parties that both contribute to signatures and answer this
// client. Beside five such honest parties, two faulty ones can neither cause nor hide an error.
func (t *readinessTracker) checkAnswers(submitterID string, now time.Time) error {
	t.mutex.Lock()
	answers := t.answers
	t.mutex.Unlock()

	var answered, revokedBy, unknownTo protocol.PartySet
	var clockOffsets []time.Duration
	var assessments status.Assessments
	for _, party := range protocol.AllParties.ListMembers() {
		answer := answers[party-1]
		if answer.Readiness == nil || now.Sub(answer.receivedAt) > health.ResponseTimeout {
			continue
		}
		answered = answered.With(party)
		if answer.SubmitterId != submitterID {
			unknownTo = unknownTo.With(party)
		} else if answer.SubmitterRevoked {
			revokedBy = revokedBy.With(party)
		}
		clockOffsets = append(clockOffsets, answer.receivedAt.Sub(time.UnixMilli(answer.ClockMs)))
		assessments[party-1] = &status.Assessment{Diagnosis: decodeDiagnosis(answer.Problems), IsContributing: answer.Contributing}
	}
	switch diagnosis, clockOffset := assessments.Merge(answered), status.GetMedian(clockOffsets); {
	case answered.Count() < protocol.Quorum:
		return fmt.Errorf("%d of %d parties answer, expected at least %d; unreachable: %s",
			answered.Count(), protocol.PartyCount, protocol.Quorum, protocol.AllParties&^answered)
	case revokedBy.Count() >= protocol.WeakQuorum:
		return fmt.Errorf("submitter %q is revoked, according to %s", submitterID, revokedBy)
	case !diagnosis.CanSign():
		return errors.New(diagnosis.String())
	case unknownTo.Count() >= protocol.WeakQuorum:
		return fmt.Errorf("the configured key is not the current key of submitter %q, according to %s", submitterID, unknownTo)
	case clockOffset.Abs() > maxClockOffset:
		return fmt.Errorf("this machine has clock skew (%s), expected at most %s from the parties' median clock",
			status.DescribeClockOffset(clockOffset), maxClockOffset)
	}
	return nil
}

func decodeDiagnosis(problems []*wire.PartyProblem) (diagnosis status.Diagnosis) {
	for _, problem := range problems {
		diagnosis = append(diagnosis,
			status.Problem{Party: protocol.PartyID(problem.Party), Cause: status.Cause(problem.Cause), ClockOffsetMS: problem.ClockOffsetMs})
	}
	return diagnosis
}
