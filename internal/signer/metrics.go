package signer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	keys                  prometheus.Gauge
	shares                prometheus.Counter
	refusals, busySeconds *prometheus.CounterVec // by account
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory, labels := promauto.With(registerer), []string{"coordinator"}
	return &metrics{
		keys:        factory.NewGauge(prometheus.GaugeOpts{Name: "custody_signer_keys", Help: "Payout keys of which the signer holds a share."}),
		shares:      factory.NewCounter(prometheus.CounterOpts{Name: "custody_signer_shares_total", Help: "Signature shares released."}),
		refusals:    factory.NewCounterVec(prometheus.CounterOpts{Name: "custody_signer_refusals_total", Help: "Jobs refused."}, labels),
		busySeconds: factory.NewCounterVec(prometheus.CounterOpts{Name: "custody_signer_busy_seconds_total", Help: "Worker time spent on jobs and nonces."}, labels),
	}
}
