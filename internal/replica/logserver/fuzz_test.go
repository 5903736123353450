package logserver

import (
	"fmt"
	"net/url"
	"strconv"
	"testing"
)

func FuzzParseNumberPair(f *testing.F) {
	for _, argument := range []string{"0/1", "01/2", "+1/2", "1/2/3", "1", "18446744073709551615/18446744073709551616"} {
		f.Add(argument)
	}
	f.Fuzz(func(t *testing.T, argument string) {
		first, second, err := parseNumberPair("index", "size", argument)
		if err == nil && fmt.Sprintf("%d/%d", first, second) != argument {
			t.Fatalf("non-canonical argument %q was parsed as %d and %d", argument, first, second)
		}
	})
}

func FuzzParseQueryNumber(f *testing.F) {
	const fallback, maximum = 7, 1000
	for _, text := range []string{"", "0", "1000", "1001", "-1", "9223372036854775808"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		value, err := parseQueryNumber(url.Values{"limit": {text}}, "limit", fallback, maximum)
		if text == "" {
			text = strconv.Itoa(fallback)
		}
		if err == nil && (value < 0 || value > maximum || strconv.Itoa(value) != text) {
			t.Fatalf("limit %q was parsed as %d", text, value)
		}
	})
}
