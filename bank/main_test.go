package bank

import (
	"testing"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
)

func TestMain(m *testing.M) {
	durabletest.SkipDeviceSyncs()
	m.Run()
}
