package ordering

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/protocol"
)

type metrics struct {
	heldBytes           prometheus.Gauge
	fetchedBytes        prometheus.Counter
	unresolvedEnvelopes prometheus.Gauge
	provenAnswers       prometheus.Counter
	unadmitted          *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	m := metrics{
		heldBytes:    factory.NewGauge(prometheus.GaugeOpts{Name: "custody_mempool_bytes", Help: "Size of the envelopes that wait to be applied."}),
		fetchedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "custody_mempool_fetched_bytes_total", Help: "Size of the envelopes received from peers."}),
		unresolvedEnvelopes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "custody_mempool_unresolved_envelopes", Help: "Envelopes that wait for old entries, for a repair or for the peers' answers to a joiner.",
		}),
		provenAnswers: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_mempool_proven_answers_total", Help: "Envelopes whose earlier entries this joiner has learned from three peers.",
		}),
		unadmitted: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "custody_mempool_unadmitted_envelopes_total", Help: "Envelopes from the party that were not requested or not admitted.",
		}, []string{"party"}),
	}
	for _, party := range protocol.AllParties.ListMembers() {
		m.unadmitted.WithLabelValues(party.String())
	}
	return m
}
