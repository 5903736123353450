package client

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics counts the results of signing requests.
type metrics struct {
	receipts prometheus.Counter
	errors   *prometheus.CounterVec
}

// newMetrics registers the metrics with registerer, unless it is nil.
func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		receipts: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_client_receipts_total", Help: "Signing requests that got a verified receipt."}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "custody_client_errors_total", Help: "Signing requests that got an error."}, []string{"code"}),
	}
}

func (m *metrics) countErrors(code Code, count int) {
	m.errors.WithLabelValues(string(code)).Add(float64(count))
}

func (m *metrics) countResults(results []Result) {
	receiptCount := 0
	for _, result := range results {
		if result.Err == nil {
			receiptCount++
		} else {
			m.countErrors(result.Err.Code, 1)
		}
	}
	m.receipts.Add(float64(receiptCount))
}
