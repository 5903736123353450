package suite

import "testing"

// A KnownBug is a bug in docs/known-issues.md.
type KnownBug struct {
	// Name is that of its file in journal/bugs, without the extension.
	Name string
	// DependsOnTiming means that a run can miss the bug although it is not fixed.
	DependsOnTiming bool
}

// ExpectFailure runs check, which returns an error that describes the broken promise
// while bug shows. The test then passes. If check returns nil, the test fails so that it
// is turned into a regular one, or only says so if bug depends on timing. A failure of
// the test's own set-up belongs in t.Fatal, and not in the result of check.
func ExpectFailure(t testing.TB, bug KnownBug, check func() error) {
	t.Helper()
	switch err := check(); {
	case err != nil:
		t.Logf("expected failure: known bug %s shows: %v", bug.Name, err)
	case bug.DependsOnTiming:
		t.Logf("known bug %s did not show in this run, but it depends on timing", bug.Name)
	default:
		t.Errorf("known bug %s no longer shows: assert the check directly, and remove the bug from docs/known-issues.md", bug.Name)
	}
}
