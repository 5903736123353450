package sdk

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	// The queue model allocates quickly and keeps little.
	debug.SetGCPercent(400)
	m.Run()
}
