// Package assert holds the error assertions that the unit tests share.
package assert

import (
	"strings"
	"testing"
)

// RequireNoError stops the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireValue returns value, and panics if err is not nil.
func RequireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// CheckErrorText fails the test unless the text of err contains expected.
func CheckErrorText(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one that contains %q", err, expected)
	}
}
