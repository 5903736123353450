package logclient

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/purlane/custody/receipt"
)

func TestFormatTilePath(t *testing.T) {
	for expected, actual := range map[string]string{
		"/tile/0/000":                       formatTilePath("0", 0, TileWidth),
		"/tile/2/999.p/1":                   formatTilePath("2", 999, 1),
		"/tile/0/x001/000":                  formatTilePath("0", 1000, TileWidth),
		"/tile/entries/x003/x006/250.p/255": formatTilePath("entries", 3_006_250, 255),
	} {
		if actual != expected {
			t.Errorf("got %s, expected %s", actual, expected)
		}
	}
}

func TestRetryAfterIsBounded(t *testing.T) {
	for header, expected := range map[string]time.Duration{
		"": defaultRetryAfter, "0": defaultRetryAfter, "-1": defaultRetryAfter, "2": 2 * time.Second, "4294967295": maxRetryAfter,
		time.Now().Add(time.Hour).UTC().Format(http.TimeFormat): maxRetryAfter,
	} {
		if actual := parseRetryAfter(header); actual != expected {
			t.Errorf("header %q: got %v, expected %v", header, actual, expected)
		}
	}
}

func FuzzParseBundle(f *testing.F) {
	f.Add([]byte{0, 1, 'a', 0, 0}, uint8(2))
	f.Fuzz(func(t *testing.T, data []byte, entryCount uint8) {
		entries, err := parseBundle(data, int(entryCount))
		if err != nil {
			return
		}
		var encoded []byte
		for _, entry := range entries {
			encoded = append(append(encoded, byte(len(entry)>>8), byte(len(entry))), entry...)
		}
		if string(encoded) != string(data) || len(entries) != int(entryCount) {
			t.Fatalf("bundle %x does not round-trip", data)
		}
	})
}

func FuzzParseProofResponse(f *testing.F) {
	f.Add([]byte(`{"hashes":["AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		hashes, err := parseProofResponse(data)
		if err != nil {
			return
		}
		var expected struct{ Hashes [][]byte }
		if err := json.Unmarshal(data, &expected); err == nil && len(expected.Hashes) != len(hashes) {
			t.Fatalf("got %d hashes, expected %d", len(hashes), len(expected.Hashes))
		}
		if (receipt.Checkpoint{Size: 1000}).VerifyConsistency(receipt.Checkpoint{Size: 999}, hashes) == nil {
			t.Fatal("accepted a proof between two zero roots")
		}
	})
}
