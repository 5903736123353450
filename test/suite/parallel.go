package suite

import (
	"flag"
	"testing"
)

// RunWithWaitingTests is the TestMain of a package whose parallel tests spend their time
// waiting for timeouts. It lets 16 of them run at once, whatever the number of cores, so
// a test that keeps a core busy must not call t.Parallel there. A -parallel flag overrides it.
func RunWithWaitingTests(m *testing.M) {
	if err := flag.Set("test.parallel", "16"); err != nil {
		panic(err)
	}
	m.Run()
}
