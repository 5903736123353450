package consensus

import (
	"os"
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	// The simulations allocate quickly and keep little.
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}
