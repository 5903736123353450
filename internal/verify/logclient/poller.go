package logclient

import (
	"context"
	"errors"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/receipt"
)

// Answer is one party's response to a request that was sent to all parties.
type Answer[Value any] struct {
	Value Value
	Err   error
}

var (
	errNoURL     = errors.New("the policy has no URL for this party")
	errStraggler = errors.New("timed out after a quorum of parties had answered")
)

// fetchFromAll is a single poll. It demotes the parties that it has stopped waiting for.
func fetchFromAll[Value any](ctx context.Context, c *Client, fetch func(context.Context, *party) (Value, error)) []Answer[Value] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := newPoller(c, fetch).PollParties(ctx)
	for _, source := range c.parties {
		if errors.Is(answers[source.witness].Err, errStraggler) {
			source.recordFailure()
		}
	}
	return answers
}

// Poller sends one request to all parties in each poll. It remembers how fast each one
// answers, so a party that has stopped delays a later poll only briefly. It is not safe
// for concurrent use.
type Poller[Value any] struct {
	client *Client
	fetch  func(context.Context, *party) (Value, error)
	// results has room for the one open request of each party.
	results chan pollResult[Value]
	parties map[*party]*polledParty
	// lateAnswers holds the responses that missed their poll, until TakeLateAnswers.
	lateAnswers []LateAnswer[Value]
}

// LateAnswer is a response that arrived after its poll had ended. It may be old by now.
type LateAnswer[Value any] struct {
	Answer[Value]
	Witness int
}

type polledParty struct {
	// isOpen is true until the party's request has been taken from Poller.results.
	isOpen bool
	// hasFailedLate is true from a failure after the request's poll until the next request.
	hasFailedLate bool
	// responseTime is that of its last valid answer, or infinite without one. It
	// rises only by a quarter with each answer, because a pause makes a single one very late.
	responseTime time.Duration
}

type pollResult[Value any] struct {
	source       *party
	answer       Answer[Value]
	responseTime time.Duration
}

// hasFailed is false for an invalid response, which the caller may need as evidence.
func (r pollResult[Value]) hasFailed() bool {
	return r.answer.Err != nil && !errors.Is(r.answer.Err, ErrInvalid)
}

func newPoller[Value any](c *Client, fetch func(context.Context, *party) (Value, error)) *Poller[Value] {
	p := &Poller[Value]{client: c, fetch: fetch, results: make(chan pollResult[Value], len(c.parties)), parties: make(map[*party]*polledParty)}
	for _, source := range c.parties {
		p.parties[source] = &polledParty{responseTime: health.InfiniteLatency}
	}
	return p
}

// PollParties returns one answer for each witness. A request that it does not wait for
// stays open until its timeout or the end of ctx. That keeps its connection, and a party
// that has stopped finds one request when it resumes, not one for each poll.
func (p *Poller[Value]) PollParties(ctx context.Context) []Answer[Value] {
	p.collectLateResults()
	for source, polled := range p.parties {
		// Repeating a failed request here keeps this poll from waiting for a party that is still away.
		if polled.hasFailedLate {
			p.openRequest(ctx, source)
		}
	}
	answers := make([]Answer[Value], len(p.client.policy.Witnesses))
	for witness := range answers {
		answers[witness].Err = errNoURL
	}
	// dueTimes has the open requests that the poll waits for even after a quorum.
	dueTimes := make(map[*party]time.Time)
	// inherited has the parties whose open request is that of an earlier poll.
	var inherited receipt.WitnessSet
	for source, polled := range p.parties {
		answers[source.witness].Err = errStraggler
		if polled.isOpen {
			inherited = inherited.With(source.witness)
			continue
		}
		p.openRequest(ctx, source)
		dueTimes[source] = time.Now().Add(2 * polled.responseTime)
	}
	var answered receipt.WitnessSet
	var quorumAt time.Time
	var stragglerTimeout <-chan time.Time
	for openCount := len(p.parties); openCount > 0; openCount-- {
		select {
		case <-stragglerTimeout:
			return answers
		case result := <-p.results:
			p.closeRequest(result)
			delete(dueTimes, result.source)
			answers[result.source.witness] = result.answer
			// A statement needs three parties, which any quorum of answers includes unless they are of an earlier version.
			if result.answer.Err == nil || errors.Is(result.answer.Err, errUnsigned) {
				answered = answered.With(result.source.witness)
			} else if inherited.Contains(result.source.witness) && result.hasFailed() {
				// The party may have resumed just as that request timed out.
				inherited &^= receipt.WitnessSet(0).With(result.source.witness)
				p.openRequest(ctx, result.source)
				openCount++
			}
		}
		if quorumAt.IsZero() && p.client.policy.IsQuorum(answered) {
			quorumAt = time.Now()
		}
		if !quorumAt.IsZero() {
			stragglerTimeout = time.After(time.Until(p.computeDeadline(quorumAt, dueTimes)))
		}
	}
	return answers
}

// TakeLateAnswers returns each response that no poll has returned, once. An invalid one is
// included, since it may be evidence.
func (p *Poller[Value]) TakeLateAnswers() []LateAnswer[Value] {
	p.collectLateResults()
	answers := p.lateAnswers
	p.lateAnswers = nil
	return answers
}

// WaitForOpenRequests returns when each request has ended, or after timeout.
// It returns false if none was open.
func (p *Poller[Value]) WaitForOpenRequests(ctx context.Context, timeout time.Duration) (hasWaited bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, polled := range p.parties {
		for polled.isOpen {
			hasWaited = true
			select {
			case result := <-p.results:
				p.addLateResult(result)
			case <-ctx.Done():
				return true
			}
		}
	}
	return hasWaited
}

func (p *Poller[Value]) collectLateResults() {
	for len(p.results) > 0 {
		p.addLateResult(<-p.results)
	}
}

func (p *Poller[Value]) addLateResult(result pollResult[Value]) {
	p.closeRequest(result)
	p.parties[result.source].hasFailedLate = result.hasFailed()
	if !result.hasFailed() {
		p.lateAnswers = append(p.lateAnswers, LateAnswer[Value]{result.answer, result.source.witness})
	}
}

// computeDeadline gives each request in dueTimes a twentieth of the timeout after it is
// due, which covers one retransmission. The wait after the quorum is at most a fifth.
func (p *Poller[Value]) computeDeadline(quorumAt time.Time, dueTimes map[*party]time.Time) time.Time {
	var delay time.Duration
	for _, dueTime := range dueTimes {
		delay = max(delay, max(dueTime.Sub(quorumAt), 0)+p.client.timeout/20)
	}
	return quorumAt.Add(min(delay, p.client.timeout/5))
}

func (p *Poller[Value]) openRequest(ctx context.Context, source *party) {
	p.parties[source].isOpen, p.parties[source].hasFailedLate = true, false
	go func() {
		start := time.Now()
		value, err := p.fetch(ctx, source)
		p.results <- pollResult[Value]{source, Answer[Value]{value, err}, time.Since(start)}
	}()
}

func (p *Poller[Value]) closeRequest(result pollResult[Value]) {
	polled := p.parties[result.source]
	polled.isOpen = false
	if result.answer.Err == nil {
		polled.responseTime = min(result.responseTime, polled.responseTime*5/4)
	}
}

// GetHedgeDelay returns a Sources.HedgeDelay for responses about as small as a checkpoint.
func (p *Poller[Value]) GetHedgeDelay() time.Duration {
	var responseTimes []time.Duration
	for _, polled := range p.parties {
		responseTimes = append(responseTimes, polled.responseTime)
	}
	return min(2*status.GetMedian(responseTimes)+p.client.timeout/100, p.client.timeout/10)
}
