package governance

import (
	"flag"
	"testing"
)

func TestMain(m *testing.M) {
	// Each run checks the same cases. The flag -rapid.seed=0 selects random ones.
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}
