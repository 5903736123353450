package client

import (
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	initialProbation = 2 * time.Second
	maxProbation     = 2 * time.Minute
	// relapseInterval is how long after reinstatement a fault doubles the probation.
	relapseInterval = time.Minute
	// slowMargin is added to 5/4 of the typical latency before a party is slow.
	slowMargin = 50 * time.Millisecond
	// minTrialSampleCount keeps a slow party's trial below 1% of the envelopes.
	minTrialSampleCount = 2
)

// A fault is the reason for a probation.
type fault string

const (
	faultInvalidAnswer fault = "invalid_answer"
	faultFalseRefusal  fault = "false_refusal"
	faultFailure       fault = "failure"
	faultTimeout       fault = "timeout"
	faultSlow          fault = "slow"
)

// penalizeAttempt puts the attempt's party on probation.
func (p *pool) penalizeAttempt(now time.Time, failed *attempt, reason fault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// An attempt from before the last penalty belongs to the same incident.
	if member := p.getParty(failed.party); failed.sentAt.After(member.penalizedAt) {
		p.startProbation(now, member, reason)
	}
}

func (p *pool) startProbation(now time.Time, member *party, reason fault) {
	if member.isOnProbation {
		return
	}
	if now.Sub(member.reinstatedAt) > relapseInterval {
		member.probation = initialProbation
	} else {
		member.probation = min(2*member.probation, maxProbation)
	}
	member.isOnProbation, member.penalizedAt = true, now
	p.metrics.probations.WithLabelValues(member.id.String(), string(reason)).Inc()
	p.logger.Warn("coordinator is on probation", "party", member.id, "reason", reason, "duration", member.probation)
}

// observeReceipt records that an attempt produced a receipt for requestID. It
// penalizes a party that stays just inside the hedge delay.
func (p *pool) observeReceipt(now time.Time, answered *attempt, requestID string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.knownRequestID = requestID
	member := p.getParty(answered.party)
	if !answered.isPrimary || answered.sentAt.Before(member.penalizedAt) {
		return
	}
	if answered.sentAt.After(member.answeredSentAt) {
		member.answeredSentAt = answered.sentAt
	}
	member.trialAnswerCount++
	member.latencies.addSample(now.Sub(answered.sentAt))
	if p.isSlow(member) {
		p.startProbation(now, member, faultSlow)
	}
}

// isSlow compares the latest samples as well as the medians. When the whole
// cluster slows down or recovers, the medians follow one party at a time.
func (p *pool) isSlow(member *party) bool {
	reference := p.selectThirdLargest(func(other *party) time.Duration { return max(other.latencies.median, other.latencies.latest) })
	minSampleCount := windowSize
	if member.trialAnswerCount <= trialLength {
		minSampleCount = minTrialSampleCount
	}
	return member.latencies.sampleCount >= minSampleCount && reference > 0 &&
		min(member.latencies.median, member.latencies.latest) > reference*5/4+slowMargin
}

// getProbe returns the party's probation and a logged request ID. The ID is
// empty if the party needs no probe or no ID is known.
func (p *pool) getProbe(id protocol.PartyID) (probation time.Duration, requestID string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if member := p.getParty(id); member.isOnProbation {
		return member.probation, p.knownRequestID
	}
	return 0, ""
}

func (p *pool) endProbation(now time.Time, id protocol.PartyID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	member := p.getParty(id)
	member.isOnProbation, member.reinstatedAt, member.trialAnswerCount, member.latencies = false, now, 0, window{}
	p.logger.Info("coordinator passed its probe", "party", id)
}

// probeParty ends each of the party's probations with a probe, until Close. It
// selects the ID before it waits, so that an honest party has logged it.
func (c *Client) probeParty(id protocol.PartyID) {
	for {
		probation, requestID := c.pool.getProbe(id)
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(max(probation, initialProbation/4)):
		}
		if requestID != "" && c.sendProbe(id, requestID) {
			c.pool.endProbation(time.Now(), id)
		}
	}
}

// sendProbe reports whether the party returns a valid receipt for requestID
// within the hedge delay.
func (c *Client) sendProbe(id protocol.PartyID, requestID string) bool {
	answers := make(chan answer, 1)
	probe := &attempt{party: id, sentAt: time.Now(), positions: []uint32{0}, answers: answers}
	c.pool.sendAttempt(probe, &wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{Envelope: c.signLookup(requestID)}}})
	defer c.pool.cancelAttempt(probe)
	select {
	case received := <-answers:
		receipts, err := c.verifier.verifyReceipts([]Request{{RequestID: requestID}}, received.response.GetResults())
		return err == nil && len(receipts) == 1
	case <-time.After(computeHedgeDelay(c.pool.getTypicalLatency(), 0)):
	case <-c.ctx.Done():
	}
	return false
}
