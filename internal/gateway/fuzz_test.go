package gateway

import (
	"reflect"
	"strings"
	"testing"
)

// FuzzDecodeRequest checks that an accepted body has the same meaning in a batch.
func FuzzDecodeRequest(f *testing.F) {
	f.Add(validRequest)
	f.Add(formatMessageRequest("payout-None", `"accept_values":["payout-"],`))
	for body := range invalidRequests {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		request, err := decodeRequest(strings.NewReader(body), len(fieldNames))
		if err != nil {
			return
		}
		requests, _, err := decodeBatch(strings.NewReader(wrapBatch(body)))
		if err != nil || len(requests) != 1 || !reflect.DeepEqual(requests[0], request) {
			t.Fatalf("got batch %+v and error %v, expected %+v", requests, err, request)
		}
	})
}

// FuzzDecodeKeyIDs checks that each result without an error has its ID.
func FuzzDecodeKeyIDs(f *testing.F) {
	f.Add(`{"key_ids":["m-1",7,"m-\u0032",[]]}`)
	f.Fuzz(func(t *testing.T, body string) {
		keyIDs, results, err := decodeKeyIDs(strings.NewReader(body))
		validCount := 0
		for _, result := range results {
			if result.Err == nil {
				validCount++
			}
		}
		if validCount != len(keyIDs) || err == nil && len(results) == 0 {
			t.Fatalf("got %d IDs, %d results of which %d are valid, and error %v", len(keyIDs), len(results), validCount, err)
		}
	})
}

// FuzzDecodeRequestIDs checks that each element has one ID and one result.
func FuzzDecodeRequestIDs(f *testing.F) {
	f.Add(`{"request_ids":["a",7,"\u0062",[]]}`)
	f.Fuzz(func(t *testing.T, body string) {
		requestIDs, results, err := decodeRequestIDs(strings.NewReader(body))
		if len(requestIDs) != len(results) || err == nil && len(results) == 0 {
			t.Fatalf("got %d IDs, %d results and error %v", len(requestIDs), len(results), err)
		}
	})
}
