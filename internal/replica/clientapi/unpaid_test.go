package clientapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
)

// startFlood sends requestCount copies of request on each of connectionCount connections, and counts the responses.
func (f *fixture) startFlood(label string, connectionCount, requestCount int, request *wire.ClientRequest) (responseCount *atomic.Int64) {
	responseCount = new(atomic.Int64)
	for range connectionCount {
		flooder := f.dialAs(label)
		go func() {
			for range requestCount {
				flooder.Send(request)
				if flooder.receiveResponse() == nil {
					return
				}
				responseCount.Add(1)
			}
		}()
	}
	return responseCount
}

func TestUnpaidRequestsAreLimitedByRate(t *testing.T) {
	const duration, minCount, maxCount = 100 * time.Millisecond, 950, 1001
	keyQuery := &wire.ClientRequest{Body: &wire.ClientRequest_KeyQuery{KeyQuery: &wire.KeyQuery{KeyIds: []string{""}}}}
	for label, requests := range map[string][]*wire.ClientRequest{
		"backend": {pingRequest, keyQuery},
		"anonymous": {
			pingRequest, keyQuery,
			{Body: &wire.ClientRequest_Job{Job: new(wire.Job)}},
			{Body: &wire.ClientRequest_Submit{Submit: new(wire.Submit)}},
		},
	} {
		for _, request := range requests {
			synctest.Test(t, func(t *testing.T) {
				responseCount := startMemoryFixture(t).startFlood(label, 4, 1000, request)
				time.Sleep(duration)
				if count := responseCount.Load(); count < minCount || count > maxCount {
					t.Errorf("%s got %d responses to %v in %s, expected %d to %d", label, count, request, duration, minCount, maxCount)
				}
			})
		}
	}
}

func TestAnonymousPingsHardlyDelayAnOperatorAndNoSubmitter(t *testing.T) {
	const maxOperatorDelay = 15 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		f.startFlood("anonymous", maxAnonymousConnections-1, 100, pingRequest)
		time.Sleep(100 * time.Millisecond)
		startedAt := time.Now()
		if pong := f.dialAs("backend").exchangePing(); pong == nil || time.Since(startedAt) > 0 {
			t.Errorf("a submitter got the pong %.100v after %s, expected one at once", pong, time.Since(startedAt))
		}
		f.dialAs("operator").sendSubmit(1, f.buildProposal(governance.RevokeSubmitter("backend")).Bytes)
		<-f.submitted
		if delay := time.Since(startedAt); delay > maxOperatorDelay {
			t.Errorf("the proposal waited for %s, expected at most %s", delay, maxOperatorDelay)
		}
	})
}
