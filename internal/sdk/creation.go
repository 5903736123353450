package sdk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// keyResultSize is charged for an activation entry and its part of a multiproof.
const keyResultSize = 256

var errRulesNotActive = &RefusalError{
	Code:   wire.Refusal_CODE_FORBIDDEN,
	Detail: fmt.Sprintf("the cluster has no namespace, because its operators have not activated the rules of block version %d", protocol.BlockVersion5),
}

// CreateKeys is RunCall for the activation of derived keys. A result has Key in place of Receipt.
// It repeats the requests whose namespace still lacks its root: for as long as a repetition has the time to
// finish if all do, and otherwise only for the short wait. Their result is then the parties' refusal.
func (e *Engine) CreateKeys(ctx context.Context, keyIDs []string) ([]Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(e.config.CallTimeout, func() { cancel(e.describeTimeout()) }).Stop()
	sendDeadline := e.computeSendDeadline(ctx, time.Now())
	results := make([]Result, len(keyIDs))
	if isActive, err := e.waitForRules(ctx, time.Now()); err != nil {
		return nil, err
	} else if !isActive {
		fillResults(results, errRulesNotActive)
		return results, nil
	}
	open := make([]int, len(keyIDs))
	for position := range open {
		open[position] = position
	}
	startedAt := time.Now()
	for isFirst := true; len(open) > 0; isFirst = false {
		requests := make([]Request, len(open))
		for i, position := range open {
			// RequestID is not sent. It puts equal IDs into one envelope, and spreads the others.
			requests[i] = Request{RequestID: keyIDs[position], KeyID: keyIDs[position]}
		}
		answers, err := e.RunCall(ctx, protocol.KindKeys, requests)
		if err != nil && isFirst {
			return nil, err
		}
		open = recordKeyResults(results, open, answers)
		hasDelayedOthers := len(open) < len(keyIDs) && time.Since(startedAt) >= e.getShortWait()
		isLate := time.Until(sendDeadline) < health.RetryInterval
		if len(open) == 0 || hasDelayedOthers || isLate || wait.SleepFor(ctx, health.RetryInterval) != nil {
			break
		}
	}
	return results, nil
}

// recordKeyResults stores answers[i] at positions[i], and returns the positions that wait for a root.
// A repetition that was not sent leaves the earlier refusal. One that is undecided replaces it, because its envelope can still create the key.
func recordKeyResults(results []Result, positions []int, answers []Result) (pending []int) {
	for i, answer := range answers {
		result := &results[positions[i]]
		switch {
		case answer.isDecided() || result.Err == nil:
			*result = answer
		case !errors.Is(answer.Err, ErrNotSent):
			// The text keeps the cause. The refusal is not wrapped, since callers would find it.
			result.Err = errors.New(result.Err.Error())
		}
		if refusal, isRefusal := errors.AsType[*RefusalError](answer.Err); isRefusal && refusal.Cause == wire.Refusal_CAUSE_ROOT_PENDING {
			pending = append(pending, positions[i])
		}
	}
	return pending
}

// waitForRules returns whether the parties have namespaces. One without them would drop the envelope unanswered.
// A negative result rests only on pings that were not sent before since.
func (e *Engine) waitForRules(ctx context.Context, since time.Time) (isActive bool, err error) {
	for !e.readiness.hasActiveRules(protocol.BlockVersion5) {
		connections := e.epoch.Load().connections
		if e.readiness.lacksRules(protocol.BlockVersion5, connections.getResponsiveSince(since), time.Now()) {
			return false, nil
		}
		connections.sendPings(time.Now())
		if e.ctx.Err() != nil {
			return false, context.Cause(e.ctx)
		}
		if wait.SleepFor(ctx, busyPingInterval) != nil {
			return false, &ContextError{context.Cause(ctx)}
		}
	}
	return true, nil
}

// resolveKeys reads the activation entries of positions from one party.
func (s *submission) resolveKeys(positions []uint32) {
	proven, _ := s.runReadingTask(s.ctx, positions, protocol.AllParties)
	if proven == nil {
		return
	}
	note := s.waitForNote(proven.head)
	if note == nil {
		return
	}
	keys := make([]receipt.Key, len(positions))
	for i, position := range positions {
		activation, _ := receipt.ParseActivationEntry(proven.Entries[i]) // matchActivation has parsed it.
		keys[i] = receipt.Key{KeyID: s.items[position].KeyID, PublicKey: activation.PublicKey[:], Entry: proven.Entries[i], Proof: proven.getProof(i)}
		keys[i].Proof.Checkpoint = note
	}
	s.resolvePositions(positions, true, func(i int) Result { return Result{Key: &keys[i]} })
}

// matchActivation checks that entry i activates the key. The log has only one such entry.
func (s *submission) matchActivation(v *evidence, i int) bool {
	activation, err := receipt.ParseActivationEntry(v.Entries[i])
	return err == nil && string(activation.KeyID) == s.items[v.positions[i]].KeyID
}
