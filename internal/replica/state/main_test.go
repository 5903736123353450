package state_test

import (
	"testing"

	"github.com/purlane/custody/test/suite"
)

func TestMain(m *testing.M) { suite.Run(m) }
