package gateway

import (
	"reflect"
	"strings"
	"testing"
)

// FuzzDecodeRequest checks that an accepted body has the same meaning in a batch.
func FuzzDecodeRequest(f *testing.F) {
	f.Add(validRequest)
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
