package suite

import (
	"runtime"
	"testing"
)

// IsolatePools empties every sync.Pool now and after the test, which must not be parallel.
// golang.org/x/net/http2 pools channels, and the use of a channel outside the bubble of
// testing/synctest that created it is a fatal error.
func IsolatePools(t *testing.T) {
	emptyPools := func() {
		// A pool keeps its items for one more collection.
		runtime.GC()
		runtime.GC()
	}
	emptyPools()
	t.Cleanup(emptyPools)
}
