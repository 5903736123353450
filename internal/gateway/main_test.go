package gateway

import (
	"testing"

	"github.com/purlane/custody/test/suite"
)

func TestMain(m *testing.M) { suite.RunWithWaitingTests(m) }
