package protocol_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

func TestPrefixMapAgreesWithALinearSearch(t *testing.T) {
	source := rand.New(rand.NewPCG(1, 2))
	drawName := func() string {
		name := make([]byte, 1+source.IntN(5))
		for i := range name {
			name[i] = "-ab"[source.IntN(3)]
		}
		return string(name)
	}
	for range 200 {
		var table protocol.PrefixMap[string]
		var prefixes []string
		for range 30 {
			name := drawName()
			expectedIndex := slices.IndexFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
			if value, found := table.FindPrefixOf([]byte(name)); found != (expectedIndex >= 0) || found && value != prefixes[expectedIndex] {
				t.Fatalf("FindPrefixOf(%q) returned %q and %t among %q", name, value, found, prefixes)
			}
			if _, overlaps := table.FindOverlap(name); !overlaps {
				table, prefixes = table.With(name, name), append(prefixes, name)
			}
		}
	}
}
