package clientapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/state"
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

// checkResponseRate expects the rate and the burst of the limiter, and at most one further request of each connection.
func checkResponseRate(t *testing.T, responseCount *atomic.Int64) {
	t.Helper()
	const duration, minCount, maxCount = 100 * time.Millisecond, 950, 1010
	time.Sleep(duration)
	if count := responseCount.Load(); count < minCount || count > maxCount {
		t.Errorf("got %d responses in %s, expected %d to %d", count, duration, minCount, maxCount)
	}
}

// recordDecision returns an envelope whose outcome is known. Different lifetimes give different envelopes.
func (f *fixture) recordDecision(lifetime time.Duration) *protocol.Envelope {
	envelope := f.signWithLifetime(1, lifetime)
	block := newBlock(envelope, &state.Outcome{Applied: true, Indexes: []uint64{0}})
	block.Head.Size = 1
	f.config.Outcomes.RecordBlock(block)
	return envelope
}

func TestRefusedAndRepeatedRequestsOfASubmitterAreLimitedByRate(t *testing.T) {
	buildSubmit := func(envelope []byte) *wire.ClientRequest {
		return &wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{Envelope: envelope}}}
	}
	for name, buildRequest := range map[string]func(*fixture) *wire.ClientRequest{
		"job": func(*fixture) *wire.ClientRequest {
			return &wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: new(wire.Job)}}
		},
		"malformed envelope": func(*fixture) *wire.ClientRequest { return buildSubmit(nil) },
		"applied envelope":   func(f *fixture) *wire.ClientRequest { return buildSubmit(f.recordDecision(time.Second).Frame) },
		"unadmitted envelope": func(f *fixture) *wire.ClientRequest {
			f.config.Submit = func(*protocol.Envelope, func([]uint32)) (time.Duration, error) { return 0, mempool.ErrFull }
			return buildSubmit(f.buildRequests("backend", 1).Frame)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startMemoryFixture(t)
				checkResponseRate(t, f.startFlood("backend", 4, 1000, buildRequest(f)))
			})
		})
	}
}

func TestUnknownReleasesDelayOnlyTheirSubmitter(t *testing.T) {
	const releaseCount, expectedDelay = 1500, 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		flooder, other, startedAt := f.dialAs("backend"), f.dialAs("other"), time.Now()
		for id := range uint64(releaseCount) {
			flooder.sendRelease(id)
		}
		synctest.Wait()
		if pong := other.exchangePing(); pong == nil || time.Since(startedAt) > 0 {
			t.Errorf("another submitter got the pong %.100v after %s, expected one at once", pong, time.Since(startedAt))
		}
		if flooder.exchangePing(); time.Since(startedAt) < expectedDelay {
			t.Errorf("%d releases took %s, expected at least %s", releaseCount, time.Since(startedAt), expectedDelay)
		}
	})
}

func TestRepetitionsOfAnUnorderedEnvelopeAreLimitedByRate(t *testing.T) {
	const repetitionCount, expectedDelay = 1000, 100 * time.Millisecond
	for _, releases := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := startMemoryFixture(t)
			f.config.Submit = func(*protocol.Envelope, func([]uint32)) (time.Duration, error) { return 0, nil }
			c, envelope, startedAt := f.dialAs("backend"), f.buildRequests("backend", 1), time.Now()
			for id := range uint64(1 + repetitionCount) {
				c.sendSubmit(id, envelope.Frame)
				if releases {
					c.sendRelease(id)
				}
				synctest.Wait()
			}
			if c.exchangePing(); time.Since(startedAt) < expectedDelay {
				t.Errorf("%d repetitions (releases: %t) took %s, expected at least %s", repetitionCount, releases, time.Since(startedAt), expectedDelay)
			}
		})
	}
}

func TestAnsweredSubmissionsAndTheirReleasesAreNotLimitedByRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMemoryFixture(t)
		c, startedAt := f.dialAs("backend"), time.Now()
		for id := range uint64(2 * unpaidRequestBurst) {
			c.sendSubmit(id, f.recordDecision(time.Duration(id+1)*time.Millisecond).Frame)
			if response := c.receiveResponse(); response.GetOutcome() == nil {
				t.Fatalf("got %v, expected the outcome of submission %d", response, id)
			}
			c.sendRelease(id)
		}
		if count := f.groups["backend"].unpaid.requests.TokensAt(startedAt); count < unpaidRequestBurst {
			t.Errorf("the limiter has %.0f tokens, expected %d", count, unpaidRequestBurst)
		}
	})
}
