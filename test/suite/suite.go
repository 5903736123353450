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

// TimedVariable is the environment variable that selects the tests of RequireIdleHost.
const TimedVariable = "CUSTODY_TIMED_TESTS"

// RequireIdleHost skips a test that asserts wall-clock time on real processes, unless
// TimedVariable is 1. Call it in the test function itself: .ci/run finds those functions
// by this call, and runs them one at a time after all other tests.
func RequireIdleHost(t testing.TB) {
	t.Helper()
	if os.Getenv(TimedVariable) != "1" {
		t.Skipf("asserts wall-clock time: set %s=1, and run it alone on an idle machine", TimedVariable)
	}
}

// SelectCount returns the number of seeds or cases that a test checks.
func SelectCount(defaultCount, fullCount uint64) uint64 {
	if IsFull() {
		return fullCount
	}
	return defaultCount
}
