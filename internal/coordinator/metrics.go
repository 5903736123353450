package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/protocol"
)

type metrics struct {
	signatures                  prometheus.Counter
	sessions, faults            *prometheus.CounterVec
	batchItems                  prometheus.Histogram
	signSeconds, sessionSeconds prometheus.Histogram
	// These are by party.
	poolDepths, standings, lags [protocol.PartyCount]prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "custody_coordinator_"
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	newHistogram := func(name, help string, start float64, count int) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(start, 2, count)})
	}
	newGauges := func(name, help string) (gauges [protocol.PartyCount]prometheus.Gauge) {
		vector := factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + name, Help: help}, []string{"party"})
		for i, party := range protocol.AllParties.Members() {
			gauges[i] = vector.WithLabelValues(party.String())
		}
		return gauges
	}
	return &metrics{
		signatures:     newCounters("signatures_total", "Verified payout signatures.").WithLabelValues(),
		sessions:       newCounters("sessions_total", "Sessions started, by key (payout, log) and cause (first, hedge, retry, probe).", "key", "cause"),
		faults:         newCounters("faults_total", "Faults that this coordinator observed.", "party", "fault"),
		batchItems:     newHistogram("batch_items", "Payouts in a batch.", 1, 8),
		signSeconds:    newHistogram("sign_seconds", "Time to sign an envelope and its checkpoint.", 0.001, 14),
		sessionSeconds: newHistogram("session_seconds", "Time from sending a session to its verified signatures.", 0.001, 14),
		poolDepths:     newGauges("pool_depth", "Unused nonce commitments over all signers of the party."),
		standings:      newGauges("party_standing", "0 if the party is healthy, 1 on probation, 2 if excluded."),
		lags:           newGauges("party_lag_seconds", "Recent delay of the party's shares behind the rest of its group."),
	}
}

// countSession is called before the session is added to b.
func (m *metrics) countSession(b *batch) {
	key, cause := "payout", "first"
	if b.isLog() {
		key = "log"
	}
	switch {
	case b.probed != nil:
		cause = "probe"
	case len(b.sessions) > 0:
		cause = "hedge"
	case b.attemptCount > 0:
		cause = "retry"
	case !b.isLog():
		m.batchItems.Observe(float64(len(b.items)))
	}
	m.sessions.WithLabelValues(key, cause).Inc()
}

func (m *metrics) updateParty(p *party) {
	depth := 0
	for _, pool := range p.pools {
		depth += pool.countCommitments()
	}
	m.poolDepths[p.id-1].Set(float64(depth))
	m.standings[p.id-1].Set(float64(p.standing))
	m.lags[p.id-1].Set(p.lag.Seconds())
}
