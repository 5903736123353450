// Package submit sends an approved governance proposal to a cluster.
package submit

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

const (
	attemptTimeout = 3 * time.Second
	// uploadTimePerByte extends an attempt by the time in which all parties' copies pass a link of 2 Mbit/s.
	uploadTimePerByte = protocol.PartyCount * 4 * time.Microsecond
	retryDelay        = 100 * time.Millisecond
	// slowClockLifetime suits a clock up to 17.5 s slow, since parties require 7.5 s of remaining
	// lifetime. DefaultEnvelopeLifetime suits one from 7.5 s slow to 15 s fast.
	slowClockLifetime = 25 * time.Second
)

var (
	errNotAdmitted = errors.New("no decision: the envelope is not admitted")
	// errActivationIgnored lasts until envelopeSource replaces the envelope.
	errActivationIgnored = errors.New("no decision: the envelope is in a block of the earlier rules")
)

// ErrRulesNotActive means that the proposal has no effect yet, and can be submitted again after an activation.
var ErrRulesNotActive = errors.New("the proposal needs rules that the operators have not activated")

// RejectedError means that the cluster rejected the proposal, which can then
// never take effect.
type RejectedError struct{ Detail string }

func (e *RejectedError) Error() string { return "cluster rejected the proposal: " + e.Detail }

// decision is one party's statement about the proposal.
type decision struct {
	isApplied bool
	index     uint64 // of the approvals entry
	detail    string // of the rejection
	// isUndecided means that the party knows no decision, and does not accept the approvals.
	isUndecided bool
	// needsRules means that the party has decided nothing, because the active rules lack an operation.
	needsRules bool
}

type answer struct {
	party    protocol.PartyID
	decision decision
	err      error // set if the party gave no decision
}

// Submit gets the proposal applied. It succeeds for a proposal that was applied
// before, and retries until three parties give the same answer or ctx ends.
// It ignores the approvals of retired operator keys.
func Submit(ctx context.Context, membership *protocol.Membership, proposal *governance.Proposal, approvals []governance.Approval) error {
	_, err := SubmitAndGetIndex(ctx, membership, proposal, approvals)
	return err
}

// SubmitAndGetIndex is Submit, and also returns the index of the log entry at
// which the proposal took effect.
func SubmitAndGetIndex(ctx context.Context, membership *protocol.Membership, proposal *governance.Proposal, approvals []governance.Approval) (uint64, error) { //nolint:revive // It is named after Submit.
	// The approvals authenticate the proposal, so any TLS key will do.
	identity, err := epochs.NewAnonymousIdentity()
	if err != nil {
		return 0, err
	}
	for {
		current, retiredErr := removeRetiredApprovals(membership, proposal, approvals)
		_, approvalErr := governance.VerifyApprovals(membership, proposal.Bytes, current)
		if approvalErr != nil {
			if retiredErr == nil {
				return 0, approvalErr
			}
			// The proposal may have been decided while the retired keys were current.
			approvalErr = errors.Join(retiredErr, approvalErr)
		}
		follower, epochCtx := epochs.NewFollower(ctx, identity, membership)
		source := &envelopeSource{body: governance.MarshalBody(proposal, current), isQuery: approvalErr != nil, isActivation: proposal.ActivatedVersion != 0}
		answers, stopPolling := startPolling(epochCtx, follower.Identity, membership, source)
		index, err := waitForDecision(epochCtx, answers, approvalErr)
		stopPolling()
		membership = follower.Stop()
		if err == nil || !epochs.HasEnded(epochCtx) {
			return index, err
		}
	}
}

// removeRetiredApprovals returns the other approvals, since the replicas refuse an envelope with
// any invalid one. retiredErr names the removed approvals, and is nil if there are none.
func removeRetiredApprovals(membership *protocol.Membership, proposal *governance.Proposal, approvals []governance.Approval) (current []governance.Approval, retiredErr error) {
	for _, approval := range approvals {
		if approval.IsRetired(membership, proposal.Digest) {
			retiredErr = errors.Join(retiredErr, approval.Verify(membership, proposal.Digest))
		} else {
			current = append(current, approval)
		}
	}
	return current, retiredErr
}

// startPolling sends the envelopes of source to each party until it has given a decision.
func startPolling(ctx context.Context, identity *transport.Identity, membership *protocol.Membership, source *envelopeSource) (_ <-chan answer, stop func()) {
	answers := make(chan answer)
	var pollers sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for _, party := range protocol.AllParties.ListMembers() {
		endpoint := transport.Endpoint{Address: membership.GetParty(party).Address, Key: membership.GetParty(party).ReplicaKey}
		pollers.Go(func() {
			assumesSlowClock := false
			for ctx.Err() == nil {
				decision, err := requestDecision(ctx, identity, endpoint, source.getEnvelope(assumesSlowClock))
				if errors.Is(err, errNotAdmitted) {
					assumesSlowClock = !assumesSlowClock
				}
				if source.isActivation && decision.needsRules {
					err = errActivationIgnored
				}
				if source.isQuery && errors.Is(err, errNotAdmitted) {
					decision.isUndecided, err = true, nil
				}
				select {
				case answers <- answer{party, decision, err}:
				case <-ctx.Done():
				}
				if err == nil && !decision.isUndecided {
					return
				}
				_ = wait.SleepFor(ctx, retryDelay)
			}
		})
	}
	return answers, func() {
		cancel()
		pollers.Wait()
	}
}

// waitForDecision returns the first decision that includes an honest party's.
func waitForDecision(ctx context.Context, answers <-chan answer, approvalErr error) (uint64, error) {
	supporters := map[decision]protocol.PartySet{}
	var lastErrors [protocol.PartyCount]error
	var clockErr error
	for {
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("outcome is unknown, and it is safe to submit again: fewer than %d parties gave the same answer: %w",
				protocol.WeakQuorum, errors.Join(context.Cause(ctx), errors.Join(lastErrors[:]...), clockErr))
		case answer := <-answers:
			if errors.Is(answer.err, errNotAdmitted) && strings.Contains(answer.err.Error(), "not_after") {
				clockErr = fmt.Errorf("%s refused the envelope's not_after, which comes from this machine's clock; check that clock, which read %s",
					answer.party, time.Now().UTC().Format(time.RFC3339))
			}
			if answer.err != nil {
				lastErrors[answer.party-1] = fmt.Errorf("%s: %w", answer.party, answer.err)
				continue
			}
			lastErrors[answer.party-1] = nil
			supporters[answer.decision] = supporters[answer.decision].With(answer.party)
			if supporters[answer.decision].Count() < protocol.WeakQuorum {
				continue
			}
			if answer.decision.isUndecided {
				return 0, fmt.Errorf("this submission had no effect, because an approver's operator key has been replaced; submit the proposal with approvals of current keys: %w", approvalErr)
			}
			if answer.decision.needsRules {
				return 0, fmt.Errorf("%w: %s", ErrRulesNotActive, answer.decision.detail)
			}
			if !answer.decision.isApplied {
				return 0, &RejectedError{Detail: answer.decision.detail}
			}
			return answer.decision.index, nil
		}
	}
}

func requestDecision(ctx context.Context, identity *transport.Identity, endpoint transport.Endpoint, envelope []byte) (decision, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout+time.Duration(len(envelope))*uploadTimePerByte)
	defer cancel()
	conn, err := identity.Dial(ctx, endpoint, transport.LaneClient)
	if err != nil {
		return decision{}, err
	}
	defer conn.Close()
	conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{SubmissionId: 1, Envelope: envelope}}})
	var response wire.ClientResponse
	if err := conn.Receive(&response); err != nil {
		return decision{}, err
	}
	switch outcome := response.GetOutcome(); {
	case len(outcome.GetRefusals()) == 0 && len(outcome.GetProposalEntry()) > 0:
		return decision{isApplied: true, index: outcome.ProposalIndex}, nil
	case len(outcome.GetRefusals()) == 1 && outcome.Refusals[0].GetCause() == wire.Refusal_CAUSE_RULES_NOT_ACTIVE:
		return decision{needsRules: true, detail: outcome.Refusals[0].GetDetail()}, nil
	case len(outcome.GetRefusals()) == 1 && outcome.Refusals[0].GetCode() == wire.Refusal_CODE_REJECTED:
		return decision{detail: outcome.Refusals[0].GetDetail()}, nil
	case len(outcome.GetRefusals()) == 1:
		return decision{}, fmt.Errorf("%w: %.200q", errNotAdmitted, outcome.Refusals[0].GetDetail())
	case response.GetFailure().GetReason() == wire.Failure_REASON_NOT_ADMITTED:
		return decision{}, fmt.Errorf("%w: %.200q", errNotAdmitted, response.GetFailure().GetDetail())
	}
	return decision{}, fmt.Errorf("no decision: %s %.200q", response.GetFailure().GetReason(), response.GetFailure().GetDetail())
}

// envelopeSource gives all parties the same envelope, so that the cluster
// orders one copy, and replaces it before it expires.
type envelopeSource struct {
	body []byte
	// isQuery means that body lacks a quorum of valid approvals, so it only gets an earlier decision.
	isQuery bool
	// isActivation means that body starts new rules, so it cannot come too early for them.
	isActivation bool

	mutex    sync.Mutex // guards issuedAt
	issuedAt time.Time
}

func (s *envelopeSource) getEnvelope(assumesSlowClock bool) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.issuedAt) > protocol.DefaultEnvelopeLifetime/2 {
		s.issuedAt = time.Now()
	}
	lifetime := protocol.DefaultEnvelopeLifetime
	if assumesSlowClock {
		lifetime = slowClockLifetime
	}
	return protocol.WrapBody(protocol.KindGovernance, s.issuedAt.Add(lifetime), s.body)
}
