package sdk

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	envelopeRequests prometheus.Histogram
	envelopeSeconds  prometheus.Histogram
	readyParties     prometheus.Gauge
	inFlightRequests prometheus.Gauge
	waitingRequests  prometheus.Gauge
	requestLimit     prometheus.Gauge
	splitEnvelopes   prometheus.Counter
	sentBytes        prometheus.Counter
	receivedBytes    prometheus.Counter
}

// newMetrics registers the metrics with registerer, unless it is nil.
func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		envelopeRequests: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "custody_client_envelope_requests", Help: "Requests in an envelope.", Buckets: prometheus.ExponentialBuckets(1, 2, 12)}),
		envelopeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "custody_client_envelope_seconds", Help: "Time from building an envelope to its last result.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 12)}),
		readyParties: factory.NewGauge(prometheus.GaugeOpts{
			Name: "custody_client_ready_parties", Help: "Parties that are connected and ready."}),
		inFlightRequests: factory.NewGauge(prometheus.GaugeOpts{
			Name: "custody_client_in_flight_requests", Help: "Admitted requests without a result."}),
		requestLimit: factory.NewGauge(prometheus.GaugeOpts{
			Name: "custody_client_request_limit", Help: "Credits that the parties grant. A typical payout in flight takes one."}),
		waitingRequests: factory.NewGauge(prometheus.GaugeOpts{
			Name: "custody_client_waiting_requests", Help: "Requests that wait for admission."}),
		splitEnvelopes: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_client_split_envelopes_total", Help: "Envelopes that had to wait for old entries, and whose other requests were sent again."}),
		sentBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_client_sent_bytes_total", Help: "Size of the envelopes and jobs sent to the parties."}),
		receivedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_client_received_bytes_total", Help: "Size of the frames received from the parties."}),
	}
}
