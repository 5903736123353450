package logclient

import (
	"context"
	"time"

	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/receipt"
)

// Poller asks all parties for their checkpoints again and again. Unlike
// FetchCheckpoints it remembers how fast each one answers, so a party that has
// stopped delays a poll only briefly. It is not safe for concurrent use.
type Poller struct {
	client *Client
	// results has room for the one open request of each party.
	results chan pollResult
	parties map[*party]*polledParty
}

type polledParty struct {
	// isOpen is true until the party's request has been taken from Poller.results.
	isOpen bool
	// responseTime is that of its last valid answer, or the client's timeout without one. It
	// rises only by a quarter with each answer, because a pause makes a single one very late.
	responseTime time.Duration
	// hasTimedOut is true if its last request has, so no poll waits for the next one.
	hasTimedOut bool
}

type pollResult struct {
	source       *party
	answer       Answer[*receipt.SignedCheckpoint]
	responseTime time.Duration
}

// NewPoller returns a poller that has not heard from any party.
func (c *Client) NewPoller() *Poller {
	p := &Poller{client: c, results: make(chan pollResult, len(c.parties)), parties: make(map[*party]*polledParty)}
	for _, source := range c.parties {
		p.parties[source] = &polledParty{responseTime: c.timeout}
	}
	return p
}

// PollCheckpoints returns what FetchCheckpoints does. A request that it does not wait for
// stays open until its timeout or the end of ctx. That keeps its connection, and a party
// that has stopped finds one request when it resumes, not one for each poll.
func (p *Poller) PollCheckpoints(ctx context.Context) []Answer[*receipt.SignedCheckpoint] {
	for len(p.results) > 0 {
		p.closeRequest(<-p.results) // It has missed its poll, and may be old by now.
	}
	answers := make([]Answer[*receipt.SignedCheckpoint], len(p.client.policy.Witnesses))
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
		if !polled.hasTimedOut {
			dueTimes[source] = time.Now().Add(2 * polled.responseTime)
		}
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
			if result.answer.Err == nil {
				answered = answered.With(result.source.witness)
			} else if inherited.Contains(result.source.witness) && result.answer.Value == nil {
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

// computeDeadline gives each request in dueTimes a twentieth of the timeout after it is
// due, which covers one retransmission. The wait after the quorum is at most a fifth.
func (p *Poller) computeDeadline(quorumAt time.Time, dueTimes map[*party]time.Time) time.Time {
	var delay time.Duration
	for _, dueTime := range dueTimes {
		delay = max(delay, max(dueTime.Sub(quorumAt), 0)+p.client.timeout/20)
	}
	return quorumAt.Add(min(delay, p.client.timeout/5))
}

func (p *Poller) openRequest(ctx context.Context, source *party) {
	p.parties[source].isOpen = true
	go func() {
		start := time.Now()
		checkpoint, err := p.client.fetchCheckpoint(ctx, source)
		p.results <- pollResult{source, Answer[*receipt.SignedCheckpoint]{checkpoint, err}, time.Since(start)}
	}()
}

func (p *Poller) closeRequest(result pollResult) {
	polled := p.parties[result.source]
	polled.isOpen, polled.hasTimedOut = false, result.responseTime >= p.client.timeout
	if result.answer.Err == nil {
		polled.responseTime = min(result.responseTime, polled.responseTime*5/4)
	}
}

// GetHedgeDelay returns a Sources.HedgeDelay for responses about as small as a checkpoint.
func (p *Poller) GetHedgeDelay() time.Duration {
	var responseTimes []time.Duration
	for _, polled := range p.parties {
		responseTimes = append(responseTimes, polled.responseTime)
	}
	return min(2*status.GetMedian(responseTimes)+p.client.timeout/100, p.client.timeout/10)
}
