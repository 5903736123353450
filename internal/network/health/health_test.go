package health

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func TestEstimatorStartsAtTheFirstSample(t *testing.T) {
	var estimator Estimator
	estimator.AddSample(80)
	estimator.AddSample(160)
	if mean := estimator.GetMean(); mean != 90 {
		t.Errorf("got mean %d, expected 90", mean)
	}
}

func TestQuorumLatencyIgnoresTwoOutliers(t *testing.T) {
	for outlier, expected := range map[time.Duration]time.Duration{0: 30, InfiniteLatency: 50} {
		if actual := SelectQuorumLatency([protocol.PartyCount]time.Duration{outlier, 50, 10, 40, outlier, 20, 30}); actual != expected {
			t.Errorf("got %d with outliers of %d, expected %d", actual, outlier, expected)
		}
	}
}

func TestEjectionDoublesOnlyForARepeatedFault(t *testing.T) {
	var ejection Ejection
	for _, step := range []struct{ faultTime, expectedEnd int64 }{{0, 2}, {1, 2}, {3, 7}, {8, 16}, {100, 102}} {
		ejection.Eject(time.Unix(step.faultTime, 0), 2*time.Second)
		if end := ejection.GetEnd().Unix(); end != step.expectedEnd {
			t.Errorf("ejection at %d s ends at %d s, expected %d s", step.faultTime, end, step.expectedEnd)
		}
	}
}
