package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/test/suite"
)

func TestHostsThatStopForASecondKeepPromisedLatency(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	suite.ExpectFailure(t, suite.KnownBug{Name: "starved-hosts"}, func() error {
		for seed := uint64(1); seed <= 8; seed++ {
			s := startSeededCluster(t, 30*time.Millisecond, seed)
			measureLatencies(t, s, time.Second)
			starveHosts(time.Second)(s)
			if p99 := getP99(measureLatencies(t, s, 10*time.Second)); p99 >= promisedLatency {
				return fmt.Errorf("seed %d has a p99 of %s, the promise is under %s", seed, p99, promisedLatency)
			}
		}
		return nil
	})
}
