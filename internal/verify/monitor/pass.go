package monitor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// maxLag is how much older than the newest a current party's checkpoint is.
const maxLag = 10 * time.Second

// unconfirmedTimeoutDivisor gives a proof that only a checkpoint's own servers can supply the time for which a poll waits for stragglers.
const unconfirmedTimeoutDivisor = 5

// pass holds the state of one poll of all parties.
type pass struct {
	*Monitor
	ctx       context.Context
	startedAt time.Time
	answers   []logclient.Answer[*receipt.SignedCheckpoint] // by witness
	// responses holds answers, and those that missed an earlier poll.
	responses []logclient.LateAnswer[*receipt.SignedCheckpoint]
	// previous is the checkpoint that was accepted before this pass, or nil.
	previous *receipt.SignedCheckpoint
	// comparisons relates tree heads to the accepted checkpoint.
	comparisons map[receipt.Checkpoint]*comparison
	saveErr     error
}

// comparison is the result of comparing two tree heads. If err is nil, prefix
// proves the root of the larger tree at the size of the smaller.
type comparison struct {
	prefix       logclient.Prefix
	isConsistent bool
	err          error
}

// pollParties compares the parties' checkpoints with the accepted one, and saves the result.
func (m *Monitor) pollParties(ctx context.Context) *pass {
	p := &pass{Monitor: m, ctx: ctx, startedAt: time.Now(), previous: m.accepted, comparisons: map[receipt.Checkpoint]*comparison{}}
	p.answers = m.poller.PollParties(ctx)
	p.responses = m.poller.TakeLateAnswers()
	for witness, answer := range p.answers {
		p.responses = append(p.responses, logclient.LateAnswer[*receipt.SignedCheckpoint]{Answer: answer, Witness: witness})
	}
	m.dropMovedEvidence()
	p.advanceCheckpoint()
	p.compareCheckpoints()
	p.saveErr = m.saveState()
	return p
}

// hasQuorum reports whether a quorum has served a valid checkpoint.
func (p *pass) hasQuorum() bool {
	var answered receipt.WitnessSet
	for witness, answer := range p.answers {
		if answer.Err == nil {
			answered = answered.With(witness)
		}
	}
	return p.policy.IsQuorum(answered)
}

func orderBySize(a, b *receipt.SignedCheckpoint) (smaller, larger *receipt.SignedCheckpoint) {
	if a.Size <= b.Size {
		return a, b
	}
	return b, a
}

// compareWithAccepted is safe for concurrent use.
func (p *pass) compareWithAccepted(other *receipt.SignedCheckpoint) comparison {
	smaller, larger := orderBySize(other, p.accepted)
	// Only a party that serves a checkpoint without a quorum can know its tree.
	isAccepted := larger == p.accepted
	sources := logclient.Sources{PreferredOnly: !isAccepted && p.policy.CheckSignatures(larger) != nil, HedgeDelay: p.poller.GetHedgeDelay()}
	for _, answer := range p.responses {
		isAtLeastAsLarge := answer.Err == nil && answer.Value.Size >= larger.Size && !sources.PreferredOnly
		if isAtLeastAsLarge || answer.Value != nil && answer.Value.Checkpoint == larger.Checkpoint {
			sources.Preferred = sources.Preferred.With(answer.Witness)
		}
	}
	// No party can prove a stored unconfirmed checkpoint that none has reached, so asking would only delay the pass.
	sources.PreferredOnly = sources.PreferredOnly || !isAccepted && sources.Preferred == 0
	ctx := p.ctx
	if sources.PreferredOnly {
		// Those parties may all be faulty. Without their proof the checkpoint stays unconfirmed, which raises an alert.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, p.client.GetTimeout()/unconfirmedTimeoutDivisor)
		defer cancel()
	}
	prefix, err := p.client.FetchPrefix(ctx, smaller.Checkpoint, larger.Checkpoint, sources)
	return comparison{prefix, err == nil && prefix.Root == smaller.Root, err}
}

// advanceCheckpoint accepts the largest valid checkpoint that provably extends
// the accepted one.
func (p *pass) advanceCheckpoint() {
	var candidates []*receipt.SignedCheckpoint
	for _, answer := range p.answers {
		if answer.Err == nil && (p.accepted == nil || answer.Value.Size > p.accepted.Size) {
			candidates = append(candidates, answer.Value)
		} else if answer.Err == nil && answer.Value.Checkpoint == p.accepted.Checkpoint && p.policy.CheckSignatures(p.accepted) != nil {
			// The accepted note had its quorum only under an earlier policy.
			p.accepted, p.isDirty = answer.Value, true
		}
	}
	slices.SortFunc(candidates, func(a, b *receipt.SignedCheckpoint) int { return cmp.Compare(b.Size, a.Size) })
	for _, candidate := range candidates {
		if p.accepted == nil {
			p.accepted, p.isDirty = candidate, true
			return
		}
		if p.comparisons[candidate.Checkpoint] != nil {
			continue
		}
		result := p.compareWithAccepted(candidate)
		if result.isConsistent {
			// The earlier comparisons were with the old checkpoint.
			p.comparisons = map[receipt.Checkpoint]*comparison{p.accepted.Checkpoint: &result}
			p.accepted, p.isDirty = candidate, true
			return
		}
		p.comparisons[candidate.Checkpoint] = &result
	}
}

// compareCheckpoints compares every signed checkpoint of this pass, and every
// stored unconfirmed checkpoint, with the accepted checkpoint, and records the forks.
func (p *pass) compareCheckpoints() {
	observed := slices.Concat(p.unconfirmed, p.listSignedAnswers(p.responses))
	var requests sync.WaitGroup
	for _, item := range observed {
		if p.comparisons[item.checkpoint.Checkpoint] == nil {
			result := &comparison{err: errors.New("no party has served a valid checkpoint")}
			p.comparisons[item.checkpoint.Checkpoint] = result
			if p.accepted != nil {
				requests.Go(func() { *result = p.compareWithAccepted(item.checkpoint) })
			}
		}
	}
	requests.Wait()

	var unconfirmed []unconfirmedCheckpoint
	hasTwoQuorums := false
	for _, item := range observed {
		result := p.comparisons[item.checkpoint.Checkpoint]
		switch {
		case result.err == nil && !result.isConsistent:
			smaller, larger := orderBySize(item.checkpoint, p.accepted)
			if !p.addEvidence(newEvidence(smaller, larger, result.prefix)) {
				unconfirmed = appendUnconfirmed(unconfirmed, item)
			}
			hasTwoQuorums = hasTwoQuorums || item.isValid
		// A tree that extends the accepted one can still differ from the log's future.
		case result.err != nil || item.checkpoint.Size > p.accepted.Size:
			unconfirmed = appendUnconfirmed(unconfirmed, item)
		}
	}
	p.isDirty = p.isDirty || !slices.Equal(unconfirmed, p.unconfirmed)
	p.unconfirmed = unconfirmed
	if hasTwoQuorums {
		// Neither history is more credible than the other.
		p.accepted = p.previous
	}
}

func (p *pass) buildReport(now time.Time) *Report {
	report := &Report{Time: now.UTC(), Origin: p.policy.Log.Name, Epoch: p.policy.Epoch, Alerts: []Alert{}}
	if p.accepted != nil {
		report.Size, report.Root = p.accepted.Size, slices.Clone(p.accepted.Root[:])
		if p.policy.IsQuorum(p.accepted.Cosigners) {
			report.CosignedAt = logclient.GetCosigningTime(p.accepted)
		}
	}
	p.addForkAlerts(report)

	var consistent, unproven receipt.WitnessSet
	var largestSize uint64
	for witness, answer := range p.answers {
		party := p.classifyAnswer(witness)
		report.Parties = append(report.Parties, party)
		switch party.State {
		case PartyUnproven:
			unproven = unproven.With(witness)
		case PartyCurrent:
			consistent, largestSize = consistent.With(witness), max(largestSize, party.Size)
			if cosignedAt := logclient.GetCosigningTime(answer.Value); cosignedAt.After(report.CosignedAt) {
				report.CosignedAt = cosignedAt
			}
		}
	}
	for witness, answer := range p.answers {
		if consistent.Contains(witness) && report.CosignedAt.Sub(logclient.GetCosigningTime(answer.Value)) > maxLag {
			report.Parties[witness].State = PartyLagging
		}
	}

	switch {
	case unproven != 0:
		report.addAlert(AlertUnverified, "no party proved that the checkpoints of %v are consistent with the accepted one", p.policy.ListNames(unproven))
	case !p.policy.IsQuorum(consistent):
		report.addAlert(AlertUnverified, "only %d parties served a valid, consistent checkpoint, which is not a quorum", consistent.Count())
	case largestSize < report.Size:
		report.addAlert(AlertUnverified, "the largest served size is %d, below the accepted size %d", largestSize, report.Size)
	}
	if p.saveErr != nil {
		report.addAlert(AlertUnverified, "save the state: %v", p.saveErr)
	}
	if p.nextEpochErr != nil {
		report.addAlert(AlertUnverified, "follow the change of membership: %v", p.nextEpochErr)
	} else if p.confirmation.err != nil {
		report.addAlert(AlertUnverified, "confirm that epoch %d is the latest: %v", p.policy.Epoch, p.confirmation.err)
	}
	if p.policyErr != nil {
		report.addAlert(AlertUnverified, "the monitor uses the policy that it saved for epoch %d, not the configured one: %v", p.policy.Epoch, p.policyErr)
	}
	// Only an answer from an honest party shows that the log itself has stopped.
	if consistent.Count() >= protocol.WeakQuorum && now.Sub(report.CosignedAt) > p.maxAge {
		report.addAlert(AlertFrozen, "the newest checkpoint was cosigned at %s, more than %v ago", report.CosignedAt.Format(time.RFC3339), p.maxAge)
	}
	p.addUnconfirmedAlerts(report)
	return report
}

// classifyAnswer returns PartyCurrent for every valid, consistent checkpoint.
func (p *pass) classifyAnswer(witness int) PartyReport {
	answer := p.answers[witness]
	party := PartyReport{Name: p.policy.Witnesses[witness].Name}
	var result *comparison
	if answer.Value != nil {
		party.Size = answer.Value.Size
		if isSigned(answer.Value) {
			result = p.comparisons[answer.Value.Checkpoint]
		}
	}
	switch {
	case result != nil && result.err == nil && !result.isConsistent:
		party.State = PartyForked
	case errors.Is(answer.Err, logclient.ErrInvalid):
		party.State, party.Detail = PartyInvalid, answer.Err.Error()
	case answer.Err != nil:
		party.State, party.Detail = PartyUnreachable, answer.Err.Error()
	case result.err != nil:
		party.State, party.Detail = PartyUnproven, result.err.Error()
	default:
		party.State = PartyCurrent
	}
	return party
}
