package signer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/protocol"
)

type metrics struct {
	keys                  prometheus.Gauge
	shares                prometheus.Counter
	refusals, busySeconds [protocol.PartyCount]prometheus.Counter // by coordinator
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string) (counters [protocol.PartyCount]prometheus.Counter) {
		vector := factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"coordinator"})
		for i, party := range protocol.AllParties.Members() {
			counters[i] = vector.WithLabelValues(party.String())
		}
		return counters
	}
	return &metrics{
		keys:        factory.NewGauge(prometheus.GaugeOpts{Name: "custody_signer_keys", Help: "Payout keys of which the signer holds a share."}),
		shares:      factory.NewCounter(prometheus.CounterOpts{Name: "custody_signer_shares_total", Help: "Signature shares released."}),
		refusals:    newCounters("custody_signer_refusals_total", "Jobs refused."),
		busySeconds: newCounters("custody_signer_busy_seconds_total", "Worker time spent on jobs and nonces."),
	}
}
