package logclient

import (
	"testing"
)

func FuzzParseRetryAfter(f *testing.F) {
	for _, header := range []string{"", "1", "-1", "4294967295", "Fri, 31 Dec 9999 23:59:59 GMT"} {
		f.Add(header)
	}
	f.Fuzz(func(t *testing.T, header string) {
		if delay := parseRetryAfter(header); delay < defaultRetryAfter || delay > maxRetryAfter {
			t.Fatalf("header %q gives delay %s, expected %s to %s", header, delay, defaultRetryAfter, maxRetryAfter)
		}
	})
}
