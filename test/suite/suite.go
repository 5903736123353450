// Package suite selects between the default tests, which fit a machine with two
// cores, and the full suite. docs/design/testing.md has the commands.
package suite

import (
	"flag"
	"os"
	"testing"
)

// FullVariable is the environment variable that selects the full suite.
const FullVariable = "CUSTODY_FULL_TESTS"

// IsFull reports whether FullVariable is 1, or a -run or -bench pattern is set, so
// that a test which is selected by name always runs. Call it from a test, since only
// then does the variable become an input of the cached result.
func IsFull() bool {
	return os.Getenv(FullVariable) == "1" || hasPattern("test.run") || hasPattern("test.bench")
}

func hasPattern(flagName string) bool { return flag.Lookup(flagName).Value.String() != "" }

// RequireFull skips the test unless IsFull.
func RequireFull(t testing.TB) {
	t.Helper()
	if !IsFull() {
		t.Skipf("only in the full suite: set %s=1 or select the test with -run", FullVariable)
	}
}

// SelectCount returns the number of seeds or cases that a test checks.
func SelectCount(defaultCount, fullCount uint64) uint64 {
	if IsFull() {
		return fullCount
	}
	return defaultCount
}
