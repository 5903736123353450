package logclient_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
)

func TestPausedPartyHasOneOpenRequestAndReturns(t *testing.T) {
	cluster := logtest.NewCluster(t)
	view := cluster.NewLog().Publish()
	cluster.Serve(protocol.AllParties, view)
	poller := cluster.NewClient(logclient.Options{Timeout: 20 * time.Second}).NewPoller()
	pollParties := func() (answered protocol.PartySet) {
		for witness, answer := range poller.PollCheckpoints(t.Context()) {
			if answer.Err == nil {
				answered = answered.With(protocol.PartyID(witness + 1))
			}
		}
		return answered
	}
	if answered := pollParties(); answered != protocol.AllParties {
		t.Fatalf("%s answered, expected all parties", answered)
	}

	var requestCount, cancelledCount atomic.Int32
	resumed := make(chan struct{})
	cluster.Serve(firstTwo, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		select {
		case <-resumed:
			view.ServeHTTP(writer, request)
		case <-request.Context().Done():
			cancelledCount.Add(1)
		}
	}))
	for range 5 {
		if answered, expected := pollParties(), protocol.AllParties&^firstTwo; answered != expected {
			t.Fatalf("%s answered, expected %s", answered, expected)
		}
	}
	if requestCount.Load() != 2 || cancelledCount.Load() != 0 {
		t.Errorf("the paused parties got %d requests, of which %d were cancelled; expected 2 and 0", requestCount.Load(), cancelledCount.Load())
	}
	close(resumed)
	for pollCount := 0; pollParties() != protocol.AllParties; pollCount++ {
		if pollCount == 1000 {
			t.Fatal("the resumed parties never answer")
		}
		time.Sleep(10 * time.Millisecond)
	}
}
