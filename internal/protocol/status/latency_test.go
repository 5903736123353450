package status

import (
	"testing"
	"time"
)

func TestLatencyCoversOnlyRecentSamples(t *testing.T) {
	var window LatencyWindow
	now := time.Unix(1000, 0)
	for range 2 * maxLatencySampleCount {
		window.AddSample(now, 1000)
	}
	now = now.Add(maxLatencySampleAge + 1)
	if window.ComputeLatency(now) != nil {
		t.Error("expired samples have a latency")
	}
	for seconds := range 200 {
		window.AddSample(now, float64(seconds))
	}
	if actual, expected := *window.ComputeLatency(now), (Latency{MedianMS: 100_000, P99MS: 198_000}); actual != expected {
		t.Errorf("latency is %+v, expected %+v", actual, expected)
	}
}
