package main

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestLookupProvesEachStatus(t *testing.T) {
	const uuid = "6f9619ff-8b86-d011-b42d-00c04fc964ff"
	cluster := logtest.NewCluster(t)
	log := cluster.NewLog()
	isEarlier := func(entry *receipt.RequestEntry) { entry.TimestampMS = 0 }
	index := log.AddRequest("key-1", "../paid", isEarlier)
	log.AddRequest("key-1", uuid, isEarlier)
	log.AddRequest("key-1", "stolen")
	log.AddCancellation("key-2", "withdrawn")
	log.AddEntries(cluster.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(logtest.TimestampMS)))...)
	view := log.Publish()
	cluster.Serve(protocol.AllParties, view)
	// Two parties deny every entry.
	cluster.Serve(protocol.NewPartySet(1, 2), logtest.RoutePrefix("/lookup/", http.NotFoundHandler(), view))
	for requestID, expected := range map[string]string{
		"../paid": statusLogged, strings.ToUpper(uuid): statusLogged, "stolen": statusVoid, "withdrawn": statusCancelled, "unused": statusAbsent,
	} {
		result, err := lookUpRequestID(t.Context(), cluster.Policy, requestID)
		switch {
		case err != nil || result.Status != expected || result.Size != view.Size || !strings.HasPrefix(result.String(), expected+"\n"):
			t.Errorf("request_id %q has result %+v and error %v, expected %s", requestID, result, err, expected)
		case requestID == "../paid" && (result.Proof.Index != index || result.KeyID != "key-1"), len(requestID) == len(uuid) && result.LoggedRequestID != uuid:
			t.Errorf("request_id %q has the details %+v", requestID, result.loggedID)
		}
	}
}

func TestOnlySignedStatementsCountAsAbsence(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log := cluster.NewLog()
	older := log.Publish()
	log.AddRequest("key-0", "other")
	view := log.Publish()
	answerWith := func(path string) http.Handler {
		return logtest.RoutePrefix("/absence/", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.URL.Path = strings.Replace(request.URL.Path, "/unused", path, 1)
			view.ServeHTTP(writer, request)
		}), view)
	}
	for name, handler := range map[string]http.Handler{
		"404 of a proxy":          http.NotFoundHandler(),
		"failed store":            logtest.NewStatusHandler(http.StatusInternalServerError),
		"smaller tree":            older,
		"statement of another ID": answerWith("/another"),
		"entry of another ID": logtest.RoutePrefix("/lookup/", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.URL.Path = "/lookup/request/other"
			view.ServeHTTP(writer, request)
		}), view),
	} {
		cluster.Serve(protocol.AllParties, view)
		cluster.Serve(protocol.NewPartySet(1, 2, 3), handler)
		owner, absentAt, err := cluster.NewClient(logclient.Options{Timeout: 200 * time.Millisecond}).ProveRequestID(t.Context(), "unused", view.Checkpoint)
		if err == nil {
			t.Errorf("%s at three parties: got entry %v and absence at %v, expected an error", name, owner, absentAt)
		}
	}
}

func TestLookupDoesNotCallAUUIDCancelledWhileAnotherSpellingCanBeSigned(t *testing.T) {
	const uuid = "6f9619ff-8b86-d011-b42d-00c04fc964ff"
	cluster := logtest.NewCluster(t)
	cluster.RulesVersion = protocol.BlockVersion4
	log := cluster.NewLog()
	log.AddCancellation("key-0", strings.ToUpper(uuid))
	log.AddEntries(cluster.ListActivationEntries(protocol.BlockVersion5)...)
	cluster.Serve(protocol.AllParties, log.Publish())
	_, err := lookUpRequestID(t.Context(), cluster.Policy, strings.ToUpper(uuid))
	assert.CheckErrorText(t, err, "cancels only the spelling")

	log.AddCancellation("key-0", uuid)
	cluster.Serve(protocol.AllParties, log.Publish())
	if result := assert.RequireValue(lookUpRequestID(t.Context(), cluster.Policy, strings.ToUpper(uuid))); result.Status != statusCancelled {
		t.Errorf("status is %s, expected %s", result.Status, statusCancelled)
	}
}
