package logclient

import (
	"testing"

	"github.com/purlane/custody/test/suite"
)

func TestMain(m *testing.M) { suite.Run(m) }
