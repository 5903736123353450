package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const (
	// roundCount is how often each party is asked before a request fails. A party
	// may answer 404 for a moment after another has published a checkpoint.
	roundCount       = 3
	demotionDuration = 30 * time.Second
)

// Sources selects the parties to ask for data under a checkpoint.
type Sources struct {
	// Preferred are the parties that are known to have the data.
	Preferred receipt.WitnessSet
	// PreferredOnly excludes all other parties, and retries.
	PreferredOnly bool
	// HedgeDelay is the time after which the next party is asked too. It defaults to a
	// tenth of the client's timeout. Only a party that exceeds the default is demoted.
	HedgeDelay time.Duration
}

type outcome[Value any] struct {
	source *party
	value  Value
	err    error
}

// orderParties returns the parties to ask: demoted ones last, preferred ones
// first, and otherwise in random order, to spread the load.
func (c *Client) orderParties(sources Sources) []*party {
	now := time.Now().UnixNano()
	var ranked [4][]*party
	for _, position := range rand.Perm(len(c.parties)) {
		candidate, rank := c.parties[position], 0
		if !sources.Preferred.Contains(candidate.witness) {
			if sources.PreferredOnly {
				continue
			}
			rank++
		}
		if candidate.getDemotionEnd() > now {
			rank += 2
		}
		ranked[rank] = append(ranked[rank], candidate)
	}
	return slices.Concat(ranked[:]...)
}

// getDemotionEnd also covers the time for which any budget has refused requests.
func (p *party) getDemotionEnd() int64 {
	end := p.demotedUntil.Load()
	for budget := range p.retryAt {
		end = max(end, p.retryAt[budget].Load())
	}
	return end
}

func (p *party) recordFailure() { p.demotedUntil.Store(time.Now().Add(demotionDuration).UnixNano()) }

// fetchFromAny returns the first result of fetch that verifies. It retries all
// parties but those that sent an invalid response. Once a quorum has answered with
// status 404, it retries only those, since the others may be faulty and slow.
func fetchFromAny[Value any](ctx context.Context, c *Client, sources Sources, fetch func(context.Context, *party) (Value, error)) (Value, error) {
	failures := make([]error, len(c.policy.Witnesses))
	candidates := c.orderParties(sources)
	for round := 1; ; round++ {
		value, found := fetchWithHedging(ctx, candidates, cmp.Or(sources.HedgeDelay, c.timeout/10), sources.HedgeDelay == 0, failures, fetch)
		if found {
			return value, nil
		}
		candidates = slices.DeleteFunc(candidates, func(p *party) bool { return errors.Is(failures[p.witness], ErrInvalid) })
		lacking := slices.DeleteFunc(slices.Clone(candidates), func(p *party) bool { return !errors.Is(failures[p.witness], ErrNotFound) })
		if len(lacking) >= protocol.Quorum {
			candidates = lacking
		}
		if round == roundCount || len(candidates) == 0 || sources.PreferredOnly || wait.SleepFor(ctx, time.Duration(round)*c.timeout/20) != nil {
			return value, cmp.Or(ctx.Err(), fmt.Errorf("no party sent a valid response:\n%w", errors.Join(failures...)))
		}
	}
}

// fetchWithHedging asks the next candidate whenever one fails or hedgeDelay
// passes. It records errors in failures, by witness.
func fetchWithHedging[Value any](ctx context.Context, candidates []*party, hedgeDelay time.Duration, demotesSlowParty bool, failures []error,
	fetch func(context.Context, *party) (Value, error),
) (value Value, found bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[Value], len(candidates))
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	for startedCount, failedCount := 0, 0; failedCount < len(candidates); {
		if startedCount < len(candidates) {
			source := candidates[startedCount]
			startedCount++
			hedgeTimer.Reset(hedgeDelay)
			go func() {
				value, err := fetch(ctx, source)
				outcomes <- outcome[Value]{source, value, err}
			}()
		}
		select {
		case <-hedgeTimer.C:
			if demotesSlowParty {
				candidates[startedCount-1].recordFailure()
			}
		case result := <-outcomes:
			if result.err == nil {
				return result.value, true
			}
			if ctx.Err() != nil {
				return value, false
			}
			failedCount++
			failures[result.source.witness] = fmt.Errorf("%s: %w", result.source.name, result.err)
			if errors.Is(result.err, ErrInvalid) {
				result.source.invalidCount.Add(1)
			}
			if !errors.Is(result.err, ErrNotFound) {
				result.source.recordFailure()
			}
		}
	}
	return value, false
}

// fetchAgreedList returns the list that three parties give. It asks three, and a further one for each
// that fails, disagrees or exceeds the hedge delay. It demotes those, so that they delay no later call.
func fetchAgreedList[Element any](ctx context.Context, c *Client, name string, isEqual func(a, b Element) bool,
	fetch func(context.Context, *party) ([]Element, error),
) ([]Element, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked, hedgeDelay := c.orderParties(Sources{}), c.timeout/10
	outcomes := make(chan outcome[[]Element], len(unasked))
	answers := make([]Answer[[]Element], len(c.policy.Witnesses))
	for witness := range answers {
		answers[witness].Err = errStraggler
	}
	// timely has the parties with an open request that has not exceeded hedgeDelay.
	var timely, answered []*party
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	for remainingCount, agreedCount := len(unasked), 0; agreedCount < protocol.WeakQuorum && agreedCount+remainingCount >= protocol.WeakQuorum; {
		for ; len(unasked) > 0 && agreedCount+len(timely) < protocol.WeakQuorum; unasked = unasked[1:] {
			source := unasked[0]
			timely = append(timely, source)
			hedgeTimer.Reset(hedgeDelay)
			go func() {
				list, err := fetch(ctx, source)
				outcomes <- outcome[[]Element]{source, list, err}
			}()
		}
		select {
		case <-hedgeTimer.C:
			for _, source := range timely {
				source.recordFailure()
			}
			timely = nil
		case result := <-outcomes:
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			remainingCount--
			timely = slices.DeleteFunc(timely, func(source *party) bool { return source == result.source })
			answers[result.source.witness] = Answer[[]Element]{result.value, result.err}
			if result.err != nil {
				result.source.recordFailure()
				continue
			}
			answered = append(answered, result.source)
			dissenters := slices.DeleteFunc(slices.Clone(answered), func(source *party) bool {
				return slices.EqualFunc(answers[source.witness].Value, result.value, isEqual)
			})
			if agreedCount = max(agreedCount, len(answered)-len(dissenters)); agreedCount >= protocol.WeakQuorum {
				for _, source := range dissenters {
					source.recordFailure()
				}
			}
		}
	}
	return selectList(c.policy, name, answers, isEqual)
}
