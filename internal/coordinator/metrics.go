package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/protocol"
)

type metrics struct {
	signatures                prometheus.Counter
	sessions, payouts, faults *prometheus.CounterVec
	batchItems, signSeconds   prometheus.Histogram
	sessionSeconds            prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, c, predecessor *Coordinator) *metrics {
	const prefix = "custody_coordinator_"
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	newHistogram := func(name, help string, start float64, count int) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(start, 2, count)})
	}
	for _, id := range protocol.AllParties.ListMembers() {
		addGauge := func(name, help string, getValue func() float64) {
			factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help, ConstLabels: prometheus.Labels{"party": id.String()}}, func() float64 {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				return getValue()
			})
		}
		addGauge("pool_depth", "Unused nonce commitments over all signers of the party.", func() float64 {
			return float64(c.links[id-1].countCommitments())
		})
		addGauge("party_standing", "0 if the party is healthy, 1 if ejected, 2 if excluded.", func() float64 {
			state, _ := c.scheduler.GetHealth(time.Now(), id)
			return float64(state)
		})
		addGauge("party_lag_seconds", "Recent time from a job being due to the party's result.", func() float64 {
			_, lag := c.scheduler.GetHealth(time.Now(), id)
			return lag.Seconds()
		})
	}
	if predecessor != nil {
		m := predecessor.metrics
		if registerer != nil {
			registerer.MustRegister(m.signatures, m.sessions, m.payouts, m.faults, m.batchItems, m.signSeconds, m.sessionSeconds)
		}
		return m
	}
	return &metrics{
		signatures:     newCounters("signatures_total", "Payouts in tasks that were signed.").WithLabelValues(),
		sessions:       newCounters("sessions_total", "Sessions started, by key (payout, log, none) and cause (first, hedge, retry).", "key", "cause"),
		payouts:        newCounters("payouts_total", "Payouts in started sessions, by cause (first, hedge, retry). Each spends four nonces.", "cause"),
		faults:         newCounters("faults_total", "Faults that this coordinator observed.", "party", "fault"),
		batchItems:     newHistogram("batch_items", "Payouts in a task.", 1, 8),
		signSeconds:    newHistogram("sign_seconds", "Time from a task's payouts being in the log to its verified signatures.", 0.001, 14),
		sessionSeconds: newHistogram("session_seconds", "Time from starting a session to its verified result.", 0.001, 14),
	}
}

func (m *metrics) countSession(s *scheduler.Session) {
	key := "none"
	switch s.Task.Threshold {
	case protocol.PayoutThreshold:
		key = "payout"
		m.payouts.WithLabelValues(string(s.Cause)).Add(float64(s.Task.NonceCount))
	case protocol.LogThreshold:
		key = "log"
	}
	m.sessions.WithLabelValues(key, string(s.Cause)).Inc()
}

func (m *metrics) observeSuccess(s *Session) {
	m.sessionSeconds.Observe(time.Since(s.startedAt).Seconds())
	if task := &s.task.scheduled; task.Threshold == protocol.PayoutThreshold {
		m.signatures.Add(float64(task.NonceCount))
		m.batchItems.Observe(float64(task.NonceCount))
		m.signSeconds.Observe(time.Since(s.task.dueAt).Seconds())
	}
}
