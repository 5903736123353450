package sdk

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/test/suite"
)

func TestQuietClientsCauseNoRefusalAtTheStartOfALoad(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "quiet-clients-shrink-window"}, func() (err error) {
		for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond, 160 * time.Millisecond} {
			for _, quietCount := range []int{1, 20} {
				for _, rate := range []int{6000, 9000, 11_000} {
					err = errors.Join(err, checkLoadBesideQuietClients(rate, quietCount, roundTrip))
				}
			}
		}
		return err
	})
}

func checkLoadBesideQuietClients(rate, quietCount int, roundTrip time.Duration) error {
	m := newSharedModel(1 + quietCount)
	m.roundTrip, m.baseLatency = roundTrip, 4*roundTrip+30*time.Millisecond
	for _, quiet := range m.clients[1:] {
		quiet.rate = 50
	}
	m.runLoad(3*time.Second, 45_000)
	m.clients[0].rate = rate
	m.runLoad(10*time.Second, 45_000)
	if results := m.takeResults(); results.refusalCount != 0 || results.p99 >= 2*time.Second {
		return fmt.Errorf("%d/s beside %d quiet clients at a round trip of %v got %d refusals and a p99 of %v, expected none and under 2s",
			rate, quietCount, roundTrip, results.refusalCount, results.p99)
	}
	return nil
}
