package coordinator

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/test/assert"
)

func TestCountersContinueFromThePredecessor(t *testing.T) {
	var current *Coordinator
	for epoch := range 3 {
		registry := prometheus.NewRegistry()
		current = New(Config{Metrics: registry, Predecessor: current})
		m := current.metrics
		for _, counter := range []prometheus.Counter{m.signatures, m.sessions.WithLabelValues("log", "first"), m.payouts.WithLabelValues("first"), m.faults.WithLabelValues("party-1", "a")} {
			counter.Inc()
		}
		for _, histogram := range []prometheus.Histogram{m.batchItems, m.signSeconds, m.sessionSeconds} {
			histogram.Observe(1)
		}
		continuedCount := 0
		for _, family := range assert.RequireValue(registry.Gather()) {
			if metric := family.Metric[0]; int(metric.GetCounter().GetValue())+int(metric.GetHistogram().GetSampleCount()) == epoch+1 {
				continuedCount++
			}
		}
		if continuedCount != 7 {
			t.Fatalf("in epoch %d, %d counters and histograms have the count %d, expected all 7", epoch, continuedCount, epoch+1)
		}
	}
}
