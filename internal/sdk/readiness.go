package sdk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/receipt"
)

// maxClockOffset is the largest error of the local clock at which an envelope
// is neither too far in the future nor expires before it is ordered.
const maxClockOffset = protocol.DefaultEnvelopeLifetime - 2*time.Second

// refusalLifetime covers the delay and the handshake of the next dial, which renews the refusal.
const refusalLifetime = transport.MaxRedialDelay + health.ResponseTimeout

// CheckReady returns nil if a request would be signed now, and otherwise the cause.
func (e *Engine) CheckReady() error {
	if e.ctx.Err() != nil {
		return context.Cause(e.ctx)
	}
	now := time.Now()
	return cmp.Or(e.readiness.checkLogKey(e.GetPolicy().Log.PublicKey, now), e.readiness.checkRefusals(e.config.SubmitterID, now), e.readiness.checkAnswers(e.config.SubmitterID, now))
}

// findOutageCause returns why the parties cannot serve this client, or nil if no cause is known.
func (e *Engine) findOutageCause() error {
	now := time.Now()
	err := cmp.Or(e.readiness.checkLogKey(e.GetPolicy().Log.PublicKey, now), e.readiness.checkRefusals(e.config.SubmitterID, now), e.epoch.Load().connections.checkQuorum())
	if answers, answered := e.readiness.listAnswers(now); err == nil && answered.Count() >= protocol.Quorum {
		return mergeAnswers(answers, answered).CheckQuorum()
	}
	return err
}

// hasOtherLogKey reports whether the sender of readiness, which may be nil, names a log key other than logKey.
func hasOtherLogKey(readiness *wire.Readiness, logKey ed25519.PublicKey) bool {
	return len(readiness.GetLogKey()) > 0 && !bytes.Equal(readiness.GetLogKey(), logKey)
}

// readinessTracker holds each party's latest answer to a ping, or its later refusal of the connection. The zero value is usable.
type readinessTracker struct {
	mutex   sync.Mutex // guards answers
	answers [protocol.PartyCount]readinessAnswer
}

type readinessAnswer struct {
	*wire.Readiness
	// refusal is nil unless Readiness is.
	refusal    *transport.Refusal
	receivedAt time.Time
}

// recordAnswer ignores a nil readiness.
func (t *readinessTracker) recordAnswer(party protocol.PartyID, readiness *wire.Readiness, now time.Time) {
	if readiness != nil && len(readiness.Problems) <= protocol.PartyCount {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.answers[party-1] = readinessAnswer{Readiness: readiness, receivedAt: now}
	}
}

// recordDisconnection ignores a cause that is no refusal.
func (t *readinessTracker) recordDisconnection(party protocol.PartyID, cause error, now time.Time) {
	if refusal, isRefusal := errors.AsType[*transport.Refusal](cause); isRefusal {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.answers[party-1] = readinessAnswer{refusal: refusal, receivedAt: now}
	}
}

// checkRefusals fails if three parties, and so an honest one, refuse this client's connection for the same cause.
func (t *readinessTracker) checkRefusals(submitterID string, now time.Time) error {
	answers, _ := t.listAnswers(now)
	listRefusers := func(cause transport.RefusalCause) (parties protocol.PartySet) {
		for i, answer := range answers {
			if answer.refusal != nil && answer.refusal.Cause == cause && now.Sub(answer.receivedAt) <= refusalLifetime {
				parties = parties.With(protocol.PartyID(i + 1))
			}
		}
		return parties
	}
	if parties := listRefusers(transport.CauseTooManyClients); parties.Count() >= protocol.WeakQuorum {
		return fmt.Errorf("submitter %q has reached its limit of %d clients and gateways, according to %s; stop one of them, or give this one another submitter",
			submitterID, wire.MaxSubmitterClients, parties)
	}
	if parties := listRefusers(transport.CauseNoSocket); parties.Count() >= protocol.WeakQuorum {
		return fmt.Errorf("the replicas have reached their limit of connections, according to %s; their operators must raise the file descriptor limit", parties)
	}
	return nil
}

// listAnswers returns the latest answer of party i at index i-1, and the parties whose
// answers are not older than health.ResponseTimeout.
func (t *readinessTracker) listAnswers(now time.Time) (answers [protocol.PartyCount]readinessAnswer, answered protocol.PartySet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, answer := range t.answers {
		if answer.Readiness != nil && now.Sub(answer.receivedAt) <= health.ResponseTimeout {
			answered = answered.With(protocol.PartyID(i + 1))
		}
	}
	return t.answers, answered
}

// hasActiveRules reports whether three parties, and so an honest one, have applied the rules of
// blockVersion. An old answer counts too, since rules stay active.
func (t *readinessTracker) hasActiveRules(blockVersion uint8) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := 0
	for _, answer := range t.answers {
		if answer.GetRulesVersion() >= uint32(blockVersion) {
			count++
		}
	}
	return count >= protocol.WeakQuorum
}

// lacksRules reports whether five of the parties in caughtUp, and so three honest ones, have recently named earlier rules than those of blockVersion.
func (t *readinessTracker) lacksRules(blockVersion uint8, caughtUp protocol.PartySet, now time.Time) bool {
	answers, answered := t.listAnswers(now)
	count := 0
	for _, party := range (answered & caughtUp).ListMembers() {
		if answers[party-1].RulesVersion < uint32(blockVersion) {
			count++
		}
	}
	return count >= protocol.Quorum
}

// checkLogKey fails if three parties, and so an honest one, name a log key other than logKey.
func (t *readinessTracker) checkLogKey(logKey ed25519.PublicKey, now time.Time) error {
	answers, answered := t.listAnswers(now)
	var deniedBy protocol.PartySet
	for _, party := range answered.ListMembers() {
		if hasOtherLogKey(answers[party-1].Readiness, logKey) {
			deniedBy = deniedBy.With(party)
		}
	}
	if deniedBy.Count() >= protocol.WeakQuorum {
		return fmt.Errorf("the policy's log key is not the cluster's, according to %s; use the cluster's policy.txt", deniedBy)
	}
	return nil
}

// listKeyDenials returns the parties that state that this client's key is revoked, and
// those that do not have it as the key of submitterID.
func listKeyDenials(answers [protocol.PartyCount]readinessAnswer, answered protocol.PartySet, submitterID string) (revokedBy, unknownTo protocol.PartySet) {
	for _, party := range answered.ListMembers() {
		if answer := answers[party-1]; answer.SubmitterId != submitterID {
			unknownTo = unknownTo.With(party)
		} else if answer.SubmitterRevoked {
			revokedBy = revokedBy.With(party)
		}
	}
	return revokedBy, unknownTo
}

func newRevocationError(submitterID string, revokedBy protocol.PartySet) error {
	return fmt.Errorf("submitter %q is revoked, according to %s", submitterID, revokedBy)
}

func newUnknownKeyError(submitterID string, unknownTo protocol.PartySet) error {
	return fmt.Errorf("the configured key is not the current key of submitter %q, according to %s", submitterID, unknownTo)
}

// checkSubmitterKey fails if this client's key has been revoked or rotated. A rotation needs
// five parties, because an honest one may only lag behind the key's registration.
func (t *readinessTracker) checkSubmitterKey(submitterID string, now time.Time) error {
	answers, answered := t.listAnswers(now)
	switch revokedBy, unknownTo := listKeyDenials(answers, answered, submitterID); {
	case revokedBy.Count() >= protocol.WeakQuorum:
		return newRevocationError(submitterID, revokedBy)
	case unknownTo.Count() >= protocol.Quorum:
		return newUnknownKeyError(submitterID, unknownTo)
	}
	return nil
}

// checkAnswers requires five parties that both contribute to signatures and answer this
// client. Beside five such honest parties, two faulty ones can neither cause nor hide an error.
func (t *readinessTracker) checkAnswers(submitterID string, now time.Time) error {
	answers, answered := t.listAnswers(now)
	revokedBy, unknownTo := listKeyDenials(answers, answered, submitterID)
	var clockOffsets, blockTimeLeads []time.Duration
	for _, party := range answered.ListMembers() {
		answer := answers[party-1]
		clockOffsets = append(clockOffsets, answer.receivedAt.Sub(time.UnixMilli(answer.ClockMs)))
		blockTimeLeads = append(blockTimeLeads, time.UnixMilli(answer.BlockTimestampMs).Sub(answer.receivedAt))
	}
	clockOffset, blockTimeLead := status.GetMedian(clockOffsets), status.GetMedian(blockTimeLeads)
	switch diagnosis := mergeAnswers(answers, answered); {
	case answered.Count() < protocol.Quorum:
		return fmt.Errorf("%d of %d parties answer, expected at least %d; unreachable: %s",
			answered.Count(), protocol.PartyCount, protocol.Quorum, protocol.AllParties&^answered)
	case revokedBy.Count() >= protocol.WeakQuorum:
		return newRevocationError(submitterID, revokedBy)
	case !diagnosis.CanSign():
		return errors.New(diagnosis.String())
	case unknownTo.Count() >= protocol.WeakQuorum:
		return newUnknownKeyError(submitterID, unknownTo)
	case clockOffset.Abs() > maxClockOffset:
		return fmt.Errorf("this machine has clock skew (%s), expected at most %s from the parties' median clock",
			status.DescribeClockOffset(clockOffset), maxClockOffset)
	case blockTimeLead > status.MaxBlockTimeLead:
		return fmt.Errorf("the cluster's block time is %s of this machine's clock, expected at most %s",
			status.DescribeClockOffset(blockTimeLead), status.MaxBlockTimeLead)
	}
	return nil
}

func mergeAnswers(answers [protocol.PartyCount]readinessAnswer, answered protocol.PartySet) status.Diagnosis {
	var assessments status.Assessments
	for _, party := range answered.ListMembers() {
		answer := answers[party-1]
		assessments[party-1] = &status.Assessment{Diagnosis: decodeDiagnosis(answer.Problems), IsContributing: answer.Contributing}
	}
	return assessments.Merge(answered)
}

func decodeDiagnosis(problems []*wire.PartyProblem) (diagnosis status.Diagnosis) {
	for _, problem := range problems {
		diagnosis = append(diagnosis,
			status.Problem{Party: protocol.PartyID(problem.Party), Cause: status.Cause(problem.Cause), ClockOffsetMS: problem.ClockOffsetMs})
	}
	return diagnosis
}

// NeedsCanonicalCancellation reports whether a cancellation of requestID, which was just answered, may leave other spellings of its
// UUID open to signing, and one of the canonical form would close them. That holds under the rules of version 5, and if they are unknown.
func (e *Engine) NeedsCanonicalCancellation(ctx context.Context, requestID string) bool {
	if receipt.CanonicalizeRequestID(requestID) == requestID || e.readiness.hasActiveRules(protocol.BlockVersion6) {
		return false
	}
	isActive, err := e.waitForRules(ctx, time.Now())
	return isActive || err != nil
}
