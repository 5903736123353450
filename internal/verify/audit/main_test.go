package audit

import (
	"testing"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/test/suite"
)

func TestMain(m *testing.M) {
	durabletest.SkipDeviceSyncs()
	suite.Run(m)
}
