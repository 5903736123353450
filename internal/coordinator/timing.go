package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// A party is judged against the other members of the same session. All but two
// members have answered at the session's reference latency, so two faulty
// parties cannot raise it above an honest party's latency. When everything is
// slow, the reference is late too, and no hedge is started.
const (
	// minSlack and slackPerItem absorb scheduling noise and unequal CPUs.
	minSlack     = 15 * time.Millisecond
	slackPerItem = 100 * time.Microsecond
	// The timeout of a session doubles with each attempt of its batch.
	minSessionTimeout = 2 * time.Second
	maxSessionTimeout = 8 * time.Second
)

// timing holds a session's deadlines. It is zero until the reference is known.
type timing struct {
	// reference is the latency beyond which a response counts as lag.
	reference time.Duration
	// slack is the lag at which the session is hedged.
	slack time.Duration
}

// estimate is a party's recent speed.
type estimate struct {
	// roundTrip follows the party's lowest latencies.
	roundTrip time.Duration
	// lag follows the party's higher lags.
	lag time.Duration
}

func (e *estimate) addLatency(latency time.Duration) {
	if e.roundTrip == 0 || latency < e.roundTrip {
		e.roundTrip = latency
	} else {
		e.roundTrip += (latency - e.roundTrip) / 32
	}
}

func (e *estimate) addLag(lag time.Duration) {
	if lag > e.lag {
		e.lag += (lag - e.lag) / 4
	} else {
		e.lag += (lag - e.lag) / 16
	}
}

// getBaseline returns the estimates of the third-slowest party, which two faulty
// parties cannot inflate. A party that does not answer counts as the slowest.
func (c *Coordinator) getBaseline() estimate {
	var roundTrips, lags [protocol.PartyCount]time.Duration
	count := 0
	for _, party := range c.parties {
		if party.isResponsive() {
			roundTrips[count], lags[count] = party.roundTrip, party.lag
			count++
		}
	}
	slices.Sort(roundTrips[:count])
	slices.Sort(lags[:count])
	position := max(min(count, protocol.Quorum)-1, 0)
	return estimate{roundTrip: roundTrips[position], lag: lags[position]}
}

func computeTiming(latency time.Duration, baseline estimate, itemCount int) timing {
	reference := max(latency, baseline.roundTrip)
	return timing{reference: reference, slack: minSlack + 2*baseline.lag + reference/2 + time.Duration(itemCount)*slackPerItem}
}

// getLagLimit returns the lag that a party must usually stay under. It is below
// the slack, so answering just inside the hedge delay leads to probation too.
func (t timing) getLagLimit() time.Duration { return t.slack / 2 }

func (c *Coordinator) getSessionTimeout(b *batch) time.Duration {
	timeout := max(minSessionTimeout, 4*c.getBaseline().roundTrip)
	return min(timeout<<min(b.attemptCount-1, 2), maxSessionTimeout)
}

// measureResponse updates the party's estimates and, if the response is the
// session's reference, starts the hedge timer.
func (c *Coordinator) measureResponse(answered *request) {
	s, party := answered.session, answered.pool.party
	if s.debtors.Count() >= protocol.MaxFaulty {
		party.addLatency(answered.latency)
		party.addLag(0)
		if s.debtors.Count() == protocol.MaxFaulty {
			s.timing = computeTiming(answered.latency, c.getBaseline(), len(s.batch.items))
			c.setTimer(s, s.timing.reference+s.timing.slack-answered.latency, c.hedgeSession)
		}
		return
	}
	// The cap keeps the answers that follow a long pause from lingering.
	latency := min(answered.latency, s.timing.reference+2*s.timing.slack)
	lag := max(latency-s.timing.reference, 0)
	party.addLatency(latency)
	party.addLag(lag)
	if limit := s.timing.getLagLimit(); min(lag, party.lag) > limit && s.batch.probed == nil {
		c.reportFault(party, faultSlow, fmt.Errorf("recent lag is %s, the limit is %s", party.lag, limit))
	}
}
