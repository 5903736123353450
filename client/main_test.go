package client

import (
	"flag"
	"testing"
)

func TestMain(m *testing.M) {
	// The tests wait for most of their time. With more of them at once, their starts would use up a short call timeout.
	if err := flag.Set("test.parallel", "5"); err != nil {
		panic(err)
	}
	m.Run()
}
