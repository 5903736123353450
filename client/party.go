package client

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// pingSlack is added to twice the round trip before a ping is overdue.
	pingSlack = 100 * time.Millisecond
	// trialLength is the number of envelopes that a party must answer, one at a
	// time, after probation. A relapse then delays one envelope.
	trialLength = 16
	// maxQueuedBytes stops new attempts well before a connection's queue overflows.
	maxQueuedBytes = 16 << 20
	windowSize     = 16
)

// party is the client's view of one coordinator. The pool's mutex guards it.
type party struct {
	id protocol.PartyID
	// conn is nil while there is no connection.
	conn     *transport.Conn
	attempts map[uint64]*attempt

	// pingID is 0 unless a ping is unanswered.
	pingID     uint64
	pingSentAt time.Time
	roundTrips window
	// latencies holds those of primary attempts.
	latencies window

	// answeredSentAt is when the latest primary attempt with a receipt was sent.
	answeredSentAt time.Time

	selectedAt time.Time
	busyAt     time.Time

	isOnProbation    bool
	probation        time.Duration
	penalizedAt      time.Time
	reinstatedAt     time.Time
	trialAnswerCount int
}

// A tier orders the candidates for an attempt; lower is better.
type tier int

const (
	tierHealthy tier = iota
	// tierTrial is a party on trial that already has an attempt.
	tierTrial
	tierProbation
	tierUnresponsive
)

func (p *party) getTier(now time.Time) tier {
	switch {
	case p.isPingOverdue(now):
		return tierUnresponsive
	case p.isOnProbation:
		return tierProbation
	case p.trialAnswerCount < trialLength && len(p.attempts) > 0:
		return tierTrial
	}
	return tierHealthy
}

// isPingOverdue detects a paused or partitioned party long before its
// connection times out.
func (p *party) isPingOverdue(now time.Time) bool {
	return p.getPingAge(now) > 2*p.roundTrips.median+pingSlack
}

// getPingAge returns 0 unless a ping is unanswered.
func (p *party) getPingAge(now time.Time) time.Duration {
	if p.pingID == 0 {
		return 0
	}
	return now.Sub(p.pingSentAt)
}

// window holds the latest samples of a duration.
type window struct {
	samples        [windowSize]time.Duration
	sampleCount    int
	latest, median time.Duration
}

func (w *window) addSample(sample time.Duration) {
	w.samples[w.sampleCount%windowSize] = sample
	w.sampleCount++
	sorted := w.samples
	size := min(w.sampleCount, windowSize)
	slices.Sort(sorted[:size])
	w.latest, w.median = sample, sorted[(size-1)/2]
}
