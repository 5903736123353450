package suite

import "testing"

// A KnownBug is a bug in docs/known-issues.md.
type KnownBug struct {
	// Name is that of its file in journal/bugs, without the extension.
	Name string
}

// ExpectFailure runs check, which returns an error that describes the broken promise
// while bug shows. The test then passes. If check returns nil, the test fails so that it
// is turned into a regular one. A failure of
// the test's own set-up belongs in t.Fatal, and not in the result of check.
func ExpectFailure(t testing.TB, bug KnownBug, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected failure: known bug %s shows: %v", bug.Name, err)
	} else {
		t.Errorf("known bug %s no longer shows: assert the check directly, and remove the bug from docs/known-issues.md", bug.Name)
	}
}
