package logserver

import (
	"net/http"
	"testing"
)

func TestPageIsServedWhileCatchingUp(t *testing.T) {
	log := newTestLog(t, 10)
	log.source.setState(false, nil, 0)
	for _, path := range []string{"/", "/status.css", "/status.js"} {
		result := log.fetchPath(t, path, http.StatusOK, "no-store")
		if policy := result.header.Get("Content-Security-Policy"); policy != pageSecurityPolicy {
			t.Errorf("%s has Content-Security-Policy %q, expected %q", path, policy, pageSecurityPolicy)
		}
	}
	log.fetchPath(t, "/history", http.StatusOK, "no-store")
	log.fetchPath(t, "/index.html", http.StatusNotFound, "no-store")
}

func TestHistoryKeepsLatestSamples(t *testing.T) {
	var history sizeHistory
	for size := range uint64(1000) {
		history.addSample(sizeSample{Size: size})
	}
	samples := history.listSamples()
	if len(samples) != maxSampleCount || samples[0].Size != 1000-maxSampleCount || samples[maxSampleCount-1].Size != 999 {
		t.Fatalf("got %d samples from %v, expected the last %d", len(samples), samples[0], maxSampleCount)
	}
}
