package logclient

import (
	"bytes"
	"testing"

	"github.com/purlane/custody/receipt"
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

func FuzzVerifyEntryList(f *testing.F) {
	first, second := receipt.HashLeaf([]byte("a")), receipt.HashLeaf([]byte("b"))
	checkpoint := receipt.Checkpoint{Size: 2, Root: receipt.HashChildren(first, second)}
	f.Add([]byte("\x00\x01a\x00\x01b\x00\x00"))
	f.Add(append([]byte("\x00\x01a\x00\x00"), second[:]...))
	f.Add(append([]byte("\x00\x00"), checkpoint.Root[:]...))
	f.Add([]byte("\x00\x01a\x00\x01b\x00\x01c\x00\x00"))
	f.Fuzz(func(t *testing.T, body []byte) {
		entries, err := verifyEntryList(body, checkpoint, []uint64{0, 1})
		if err == nil && (!bytes.Equal(entries[0], []byte("a")) || len(entries) > 1 && !bytes.Equal(entries[1], []byte("b"))) {
			t.Fatalf("body %x gives the entries %v", body, entries)
		}
	})
}
