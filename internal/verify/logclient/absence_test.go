package logclient_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// Two UUIDs were cancelled in upper case under block version 4, and one of them was then signed in lower case.
func TestOldCancellationDoesNotStandForAnotherSpelling(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const signedID, unsignedID, laterID = "7c9e6679-7425-40de-944b-e07fc1f90ae7", "0f8fad5b-d9cb-469f-a165-70867728950e", "6f9619ff-8b86-d011-b42d-00c04fc964ff"
		cluster := logtest.NewMemoryCluster(t)
		cluster.RulesVersion = protocol.BlockVersion4
		log := cluster.NewLog()
		cancellations := map[string][]byte{}
		for _, requestID := range []string{signedID, unsignedID} {
			log.AddCancellation("key-0", strings.ToUpper(requestID))
			cancellations[requestID] = fetchBody(log.Publish(), "/lookup/request/"+strings.ToUpper(requestID))
		}
		log.AddRequest("key-0", signedID)
		log.AddEntries(cluster.ListActivationEntries(protocol.BlockVersion5)...)
		log.AddCancellation("key-0", strings.ToUpper(laterID))
		view := log.ExtendTo(100, "a").Publish()
		replay := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if body := cancellations[strings.ToLower(strings.TrimPrefix(request.URL.Path, "/lookup/request/"))]; body != nil {
				_, _ = writer.Write(body)
			} else {
				view.ServeHTTP(writer, request)
			}
		})
		proveType := func(requestID string) (entryType byte, err error) {
			owner, _, err := cluster.NewClient(logclient.Options{}).ProveRequestID(t.Context(), requestID, view.Checkpoint)
			if owner == nil {
				return 0, err
			}
			return owner.Entry[0], err
		}
		for name, honest := range map[string]http.Handler{
			"signed answers":   logtest.RoutePrefix("/tile/", http.NotFoundHandler(), view),
			"unsigned answers": logtest.ReplaceInURL(view, "size=", "ignored="),
		} {
			cluster.Serve(protocol.AllParties, honest)
			cluster.Serve(protocol.NewPartySet(1, 7), replay)
			for requestID, expected := range map[string]byte{
				signedID: receipt.TypeRequest, strings.ToUpper(signedID): receipt.TypeRequest,
				unsignedID: 0, strings.ToUpper(unsignedID): receipt.TypeCancellation, laterID: receipt.TypeCancellation,
			} {
				if entryType, err := proveType(requestID); err != nil || entryType != expected {
					t.Errorf("%s: request_id %s has an entry of type %d and the error %v, expected type %d", name, requestID, entryType, err, expected)
				}
			}
		}

		// A proxy in front of all parties.
		cluster.Serve(protocol.AllParties, replay)
		_, err := proveType(strings.ToUpper(signedID))
		assert.CheckErrorText(t, err, "takes precedence")
		_, err = proveType(unsignedID)
		assert.CheckErrorText(t, err, "covers only the spelling")

		client := cluster.NewClient(logclient.Options{})
		_, err = client.FindRequest(t.Context(), signedID, view.Size)
		assert.CheckErrorText(t, err, "signed which spelling")
		log.AddEntries(cluster.ListActivationEntries(protocol.BlockVersion6)...)
		view = log.Publish()
		_, err = client.FindRequest(t.Context(), signedID, view.Size)
		assert.CheckErrorText(t, err, "signed which spelling")
		cluster.Serve(protocol.AllParties, view)
		if entry, err := client.FindRequest(t.Context(), strings.ToUpper(signedID), view.Size); entry != nil || err != nil {
			t.Errorf("another spelling has the entry %v and the error %v, expected neither", entry, err)
		}
	})
}

// The parties do not sign which spelling is logged, as those of the fifth version.
func TestUnsignedSpellingCountsOnlyIfNoOtherCanBeLogged(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const cancelledID, signedID = "7c9e6679-7425-40de-944b-e07fc1f90ae7", "0f8fad5b-d9cb-469f-a165-70867728950e"
		for _, hasEarlyRequest := range []bool{false, true} {
			cluster := logtest.NewMemoryCluster(t)
			cluster.RulesVersion = protocol.BlockVersion4
			log := cluster.NewLog()
			log.AddCancellation("key-0", cancelledID)
			if hasEarlyRequest {
				log.AddRequest("key-0", "early")
			}
			log.AddEntries(cluster.ListActivationEntries(protocol.BlockVersion5)...)
			log.AddRequest("key-0", signedID)
			view := log.Publish()
			cluster.Serve(protocol.AllParties, logtest.ReplaceInURL(view, "size=", "ignored="))
			client := cluster.NewClient(logclient.Options{})
			for requestID, isProven := range map[string]bool{cancelledID: false, signedID: !hasEarlyRequest} {
				if entry, err := client.FindRequest(t.Context(), strings.ToUpper(requestID), view.Size); entry != nil || (err == nil) != isProven {
					t.Errorf("early request %t: %s in upper case has the entry %v and the error %v, expected an absence: %t", hasEarlyRequest, requestID, entry, err, isProven)
				}
			}
		}
	})
}
