package client

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	receipts         prometheus.Counter
	errors           *prometheus.CounterVec
	envelopeRequests prometheus.Histogram
	envelopeSeconds  prometheus.Histogram
	readyParties     prometheus.Gauge
	inFlightRequests prometheus.Gauge
	requestLimit     prometheus.Gauge
}

// newMetrics registers the metrics with registerer, unless it is nil.
func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		receipts: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_client_receipts_total", Help: "Signing requests that got a verified receipt."}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "custody_client_errors_total", Help: "Signing requests that got an error."}, []string{"code"}),
		envelopeRequests: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "custody_client_envelope_requests", Help: "Requests in an envelope.", Buckets: prometheus.ExponentialBuckets(1, 2, 12)}),
		envelopeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "custody_client_envelope_seconds", Help: "Time from building an envelope to its last result.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 12)}),
		readyParties: factory.NewGauge(prometheus.GaugeOpts{
			Name: "custody_client_ready_parties", Help: "Parties that are connected and ready."}),
		inFlightRequests: factory.NewGauge(prometheus.GaugeOpts{
			Name: "custody_client_in_flight_requests", Help: "Admitted requests without a result."}),
		requestLimit: factory.NewGauge(prometheus.GaugeOpts{
			Name: "custody_client_request_limit", Help: "Requests in flight above which calls are refused as overloaded."}),
	}
}

func (m *metrics) countResults(code Code, count int) {
	m.errors.WithLabelValues(string(code)).Add(float64(count))
}

func (m *metrics) observeResults(results []Result) {
	receiptCount := 0
	for _, result := range results {
		if result.Err == nil {
			receiptCount++
		} else {
			m.countResults(result.Err.Code, 1)
		}
	}
	m.receipts.Add(float64(receiptCount))
}
