package monitor

import (
	"fmt"
	"testing"

	"github.com/purlane/custody/test/suite"
)

func TestLastLineOfANoBreakSpaceRaisesNoAlert(t *testing.T) {
	alerts := newIDFileRunner(t)("first\nthird\nsecond\n\u00a0").Alerts
	suite.ExpectFailure(t, suite.KnownBug{Name: "monitor-no-break-space-hides-line-end"}, func() error {
		if len(alerts) > 0 {
			return fmt.Errorf("got alerts %+v, expected none", alerts)
		}
		return nil
	})
}
