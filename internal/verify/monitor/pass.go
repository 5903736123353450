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

const (
	// maxLag is how much older than the newest a current party's checkpoint is.
	maxLag = 10 * time.Second
	// maxClaimsPerSource bounds the stored claims. None is evicted, so a party
	// cannot withdraw a claim by serving others.
	maxClaimsPerSource = 4
)

// pass holds the state of one poll of all parties.
type pass struct {
	*Monitor
	ctx     context.Context
	answers []logclient.Answer[*receipt.SignedCheckpoint] // by witness
	// previous is the checkpoint that was accepted before this pass, or nil.
	previous *receipt.SignedCheckpoint
	// comparisons relates tree heads to the accepted checkpoint.
	comparisons map[receipt.Checkpoint]*comparison
}

// comparison is the result of comparing two tree heads. If err is nil, prefix
// proves the root of the larger tree at the size of the smaller.
type comparison struct {
	prefix       logclient.Prefix
	isConsistent bool
	err          error
}

func newPass(ctx context.Context, m *Monitor) *pass {
	return &pass{
		Monitor: m, ctx: ctx, answers: m.poller.PollParties(ctx), previous: m.accepted,
		comparisons: map[receipt.Checkpoint]*comparison{},
	}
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
	sources := logclient.Sources{PreferredOnly: p.policy.CheckSignatures(larger) != nil, HedgeDelay: p.poller.GetHedgeDelay()}
	for witness, answer := range p.answers {
		isAtLeastAsLarge := answer.Err == nil && answer.Value.Size >= larger.Size && !sources.PreferredOnly
		if isAtLeastAsLarge || answer.Value != nil && answer.Value.Checkpoint == larger.Checkpoint {
			sources.Preferred = sources.Preferred.With(witness)
		}
	}
	prefix, err := p.client.FetchPrefix(p.ctx, smaller.Checkpoint, larger.Checkpoint, sources)
	return comparison{prefix, err == nil && prefix.Root == smaller.Root, err}
}

// advanceCheckpoint accepts the largest valid checkpoint that provably extends
// the accepted one.
func (p *pass) advanceCheckpoint() {
	var candidates []*receipt.SignedCheckpoint
	for _, answer := range p.answers {
		if answer.Err == nil && (p.accepted == nil || answer.Value.Size > p.accepted.Size) {
			candidates = append(candidates, answer.Value)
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
// stored claim, with the accepted checkpoint, and records the forks.
func (p *pass) compareCheckpoints() {
	observed := slices.Clone(p.claims)
	for witness, answer := range p.answers {
		if answer.Value != nil && (answer.Value.Cosigners != 0 || answer.Value.HasLogSignature) {
			observed = append(observed, claim{witness, answer.Value})
		}
	}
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

	var claims []claim
	hasTwoQuorums := false
	for _, item := range observed {
		result, isValid := p.comparisons[item.checkpoint.Checkpoint], p.policy.CheckSignatures(item.checkpoint) == nil
		switch {
		case result.err == nil && !result.isConsistent:
			smaller, larger := orderBySize(item.checkpoint, p.accepted)
			p.addEvidence(newEvidence(smaller, larger, result.prefix))
			hasTwoQuorums = hasTwoQuorums || isValid
		// A tree that extends the accepted one can still differ from the log's future.
		case !isValid && (result.err != nil || item.checkpoint.Size > p.accepted.Size):
			claims = appendClaim(claims, item)
		}
	}
	p.isDirty = p.isDirty || !slices.Equal(claims, p.claims)
	p.claims = claims
	if hasTwoQuorums {
		// Neither history is more credible than the other.
		p.accepted = p.previous
	}
}

func appendClaim(claims []claim, item claim) []claim {
	count := 0
	for _, stored := range claims {
		if stored.source != item.source {
			continue
		}
		if stored.checkpoint.Checkpoint == item.checkpoint.Checkpoint && item.checkpoint.Cosigners&^stored.checkpoint.Cosigners == 0 {
			return claims
		}
		count++
	}
	if count >= maxClaimsPerSource {
		return claims
	}
	return append(claims, item)
}

// addEvidence keeps evidence that is the first or names a new culprit, which
// bounds the number of files.
func (m *Monitor) addEvidence(evidence *Evidence) {
	verdict, err := evidence.Verify(m.policy)
	if err != nil {
		return
	}
	newCulprits := verdict.Culprits
	for _, fork := range m.forks {
		newCulprits &^= fork.Verdict.Culprits
	}
	if len(m.forks) == 0 || newCulprits != 0 {
		evidence.Parties = m.policy.ListNames(verdict.Culprits)
		m.forks = append(m.forks, Fork{Evidence: evidence, Verdict: verdict})
	}
}

// getCosigningTime returns the third-newest cosignature timestamp. Two faulty
// cosigners can move it only within the range of the honest timestamps.
func getCosigningTime(checkpoint *receipt.SignedCheckpoint) time.Time {
	const maxTimestamp = 253402300799 // the end of year 9999, the limit of RFC 3339
	timestamps := make([]uint64, 0, protocol.PartyCount)
	for _, cosignature := range checkpoint.Cosignatures {
		timestamps = append(timestamps, min(cosignature.Timestamp, maxTimestamp))
	}
	slices.Sort(timestamps)
	return time.Unix(int64(timestamps[max(len(timestamps)-protocol.WeakQuorum, 0)]), 0).UTC()
}

func (p *pass) buildReport(now time.Time) *Report {
	report := &Report{Time: now.UTC(), Origin: p.policy.Log.Name, Alerts: []Alert{}}
	if p.accepted != nil {
		report.Size, report.Root, report.CosignedAt = p.accepted.Size, slices.Clone(p.accepted.Root[:]), getCosigningTime(p.accepted)
	}
	for _, fork := range p.forks {
		report.Alerts = append(report.Alerts, Alert{AlertFork, fork.Verdict.Describe(p.policy), p.policy.ListNames(fork.Verdict.Culprits), fork.Path})
	}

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
			if cosignedAt := getCosigningTime(answer.Value); cosignedAt.After(report.CosignedAt) {
				report.CosignedAt = cosignedAt
			}
		}
	}
	for witness, answer := range p.answers {
		if consistent.Contains(witness) && report.CosignedAt.Sub(getCosigningTime(answer.Value)) > maxLag {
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
	// Only an answer from an honest party shows that the log itself has stopped.
	if consistent.Count() >= protocol.WeakQuorum && now.Sub(report.CosignedAt) > p.maxAge {
		report.addAlert(AlertFrozen, "the newest checkpoint was cosigned at %s, more than %v ago", report.CosignedAt.Format(time.RFC3339), p.maxAge)
	}
	for _, item := range p.claims {
		report.addAlert(AlertUnconfirmed, "%s served a checkpoint of size %d without a quorum, which the accepted size %d neither confirms nor refutes",
			p.policy.Witnesses[item.source].Name, item.checkpoint.Size, report.Size)
	}
	return report
}

// classifyAnswer returns PartyCurrent for every valid, consistent checkpoint.
func (p *pass) classifyAnswer(witness int) PartyReport {
	answer := p.answers[witness]
	party := PartyReport{Name: p.policy.Witnesses[witness].Name}
	var result *comparison
	if answer.Value != nil {
		party.Size = answer.Value.Size
		if answer.Value.Cosigners != 0 || answer.Value.HasLogSignature {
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
