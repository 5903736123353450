package clientapi

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

const (
	burstGatewayCount = 40
	// A batch is 15,000 payouts in envelopes of 500. Each simulated envelope has
	// only burstRequestCount requests, and gets the same cost by stating large responses.
	batchEnvelopeCount, burstRequestCount = 30, 15
	burstBlockInterval                    = 100 * time.Millisecond
	sdkCallTimeout                        = 9 * time.Second
)

// burstSimulation runs a real server on a virtual clock. Its gateways ignore their grants, as those of
// de5420b3 do, and its log applies envelopes in the order of their arrival. It has no links and no peers,
// and decoding takes no time, so only the grants bound the log's backlog.
type burstSimulation struct {
	*fixture
	// These belong to the test's goroutine. spareCost is the log's unused capacity.
	random    *rand.Rand
	spareCost float64

	mutex   sync.Mutex // guards the fields below, and the submissions of each burstClient
	mempool []*protocol.Envelope
	// submissions holds the state of each envelope that a client has sent.
	submissions map[protocol.Digest]*burstSubmission
	// unawaitedCount envelopes were applied after their callers had left.
	unawaitedCount int
}

type burstSubmission struct {
	cost                float64
	sentAt, submittedAt time.Time
	isClosed            bool
}

type burstClient struct {
	client
	simulation  *burstSimulation
	random      *rand.Rand
	submitterID string
	lastID      uint64
	open        map[uint64]*burstSubmission
	// answeredCount envelopes got their outcome, at most longestLatency after they were sent.
	answeredCount  int
	longestLatency time.Duration
}

func startBurstSimulation(t *testing.T) *burstSimulation {
	s := &burstSimulation{random: rand.New(rand.NewPCG(1, 0)), submissions: make(map[protocol.Digest]*burstSubmission)}
	s.fixture = startMemoryFixture(t, func(server *Server) {
		server.config.Submit = func(envelope *protocol.Envelope, _ func([]uint32)) (time.Duration, error) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.mempool, s.submissions[envelope.Digest].submittedAt = append(s.mempool, envelope), time.Now()
			return 0, nil
		}
	})
	return s
}

// runLog applies logRate credits a second for duration.
func (s *burstSimulation) runLog(duration time.Duration, logRate float64) {
	for range duration / burstBlockInterval {
		time.Sleep(burstBlockInterval)
		s.spareCost += logRate * burstBlockInterval.Seconds()
		for block, isFound := s.takeEnvelope(); isFound; block, isFound = s.takeEnvelope() {
			s.config.Outcomes.RecordBlock(block)
			time.Sleep(drawJitter(s.random))
		}
	}
	synctest.Wait()
}

// takeEnvelope returns the oldest envelope as a block, if spareCost covers it.
func (s *burstSimulation) takeEnvelope() (block chain.AppliedBlock, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.mempool) == 0 {
		s.spareCost = 0
		return block, false
	}
	envelope := s.mempool[0]
	submission := s.submissions[envelope.Digest]
	if submission.cost > s.spareCost {
		return block, false
	}
	s.mempool, s.spareCost = s.mempool[1:], s.spareCost-submission.cost
	if submission.isClosed {
		s.unawaitedCount++
	}
	block = newBlock(envelope, &state.Outcome{Applied: true, Indexes: make([]uint64, len(envelope.Requests))})
	block.Head.Size, block.ApplyDelay = 1, max(time.Since(submission.submittedAt)-burstBlockInterval, 0)
	return block, true
}

// drawJitter separates the events. The Go scheduler would order simultaneous ones at random.
func drawJitter(random *rand.Rand) time.Duration {
	return time.Microsecond + time.Duration(random.Int64N(int64(20*time.Microsecond)))
}

func (s *burstSimulation) addClient(submitterID string) *burstClient {
	added := &burstClient{client: s.dialAs(submitterID), simulation: s, submitterID: submitterID, open: make(map[uint64]*burstSubmission)}
	added.random = rand.New(rand.NewPCG(s.random.Uint64(), 0))
	go added.receiveOutcomes()
	return added
}

func (c *burstClient) receiveOutcomes() {
	for response := c.receiveResponse(); response != nil; response = c.receiveResponse() {
		id := response.GetOutcome().GetSubmissionId()
		c.simulation.mutex.Lock()
		if answered := c.open[id]; answered != nil {
			c.answeredCount, c.longestLatency = c.answeredCount+1, max(c.longestLatency, time.Since(answered.sentAt))
			c.closeSubmission(id)
		}
		c.simulation.mutex.Unlock()
	}
}

// closeSubmission requires the simulation's mutex.
func (c *burstClient) closeSubmission(id uint64) {
	c.open[id].isClosed = true
	delete(c.open, id)
	c.sendRelease(id)
}

func (c *burstClient) sendEnvelope(requestCount, responseByteCount int) {
	c.lastID++
	builder := protocol.NewEnvelopeBuilder(c.submitterID)
	for range requestCount {
		builder.AddRequest(fmt.Sprint(c.random.Uint64()), "key", []byte("m"))
	}
	data := builder.Sign(c.simulation.log.Genesis.ClusterID(), time.Now().Add(protocol.DefaultEnvelopeLifetime), protocoltest.DeriveKey(c.submitterID))
	envelope := assert.RequireValue(protocol.ParseEnvelope(data))
	sent := &burstSubmission{cost: credit.EnvelopeCost + credit.ComputeCost(requestCount, len(data)+responseByteCount), sentAt: time.Now()}
	c.simulation.mutex.Lock()
	c.simulation.submissions[envelope.Digest], c.open[c.lastID] = sent, sent
	c.simulation.mutex.Unlock()
	submit := &wire.Submit{SubmissionId: c.lastID, Envelope: data, ResponseByteCount: uint32(responseByteCount)}
	c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: submit}})
	time.Sleep(drawJitter(c.random))
}

// repeatBatch sends the unanswered part of a batch again, a second after each call has timed out.
func (c *burstClient) repeatBatch(ctx context.Context, load burstLoad) {
	for unansweredCount := batchEnvelopeCount; unansweredCount > 0; {
		for range unansweredCount {
			c.sendEnvelope(burstRequestCount, burstRequestCount*maxResponseSize)
		}
		if wait.SleepFor(ctx, load.callTimeout) != nil {
			return
		}
		c.simulation.mutex.Lock()
		ids := slices.Sorted(maps.Keys(c.open))
		c.simulation.mutex.Unlock()
		if load.releasesLastFirst {
			slices.Reverse(ids)
		}
		// The releases take long enough for a waiting envelope to notice each.
		for _, id := range ids {
			c.simulation.mutex.Lock()
			if c.open[id] != nil {
				c.closeSubmission(id)
			}
			unansweredCount = batchEnvelopeCount - c.answeredCount
			c.simulation.mutex.Unlock()
			if wait.SleepFor(ctx, yieldInterval+drawJitter(c.random)) != nil {
				return
			}
		}
		if len(ids) == 0 || wait.SleepFor(ctx, time.Second) != nil {
			return
		}
	}
}

// burstLoad describes the gateways. An SDK ends an unordered submission only after sdkCallTimeout, and in order.
type burstLoad struct {
	submitterCount, gatewayCount int
	callTimeout                  time.Duration
	releasesLastFirst            bool
}

var sdkLoad = burstLoad{burstGatewayCount, burstGatewayCount, sdkCallTimeout, false}

// startGateways starts one gateway in each millisecond.
func (s *burstSimulation) startGateways(load burstLoad) {
	for i := range load.submitterCount {
		s.addSubmitter(fmt.Sprint("busy-", i))
	}
	for i := range load.gatewayCount {
		gateway := s.addClient(fmt.Sprint("busy-", i%load.submitterCount))
		relaytest.StartService(s.t, func(ctx context.Context) { gateway.repeatBatch(ctx, load) })
		time.Sleep(time.Millisecond + drawJitter(s.random))
	}
}

// checkBurst sends five calls a second of another submitter beside load. Forty batches are 13 s of the log's work.
func checkBurst(t *testing.T, load burstLoad) (err error) {
	const duration, logRate, quietInterval, maxLatency = 22 * time.Second, 50_000, 200 * time.Millisecond, 2500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s := startBurstSimulation(t)
		quiet := s.addClient("other")
		s.startGateways(load)
		for range duration / quietInterval {
			quiet.sendEnvelope(1, 0)
			s.runLog(quietInterval, logRate)
		}
		s.runLog(maxLatency, logRate)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(quiet.open) > 0 || quiet.longestLatency > maxLatency {
			err = fmt.Errorf("%d quiet calls are unanswered and the slowest took %s, expected none and at most %s", len(quiet.open), quiet.longestLatency, maxLatency)
		}
		// A party cannot know that a caller will leave sooner.
		if load.callTimeout == sdkCallTimeout && s.unawaitedCount > load.gatewayCount {
			err = errors.Join(err, fmt.Errorf("%d envelopes were applied after their callers had left, expected at most %d", s.unawaitedCount, load.gatewayCount))
		}
	})
	return err
}

func TestFortyGatewaysThatIgnoreTheirGrantsCauseABoundedBacklog(t *testing.T) {
	for _, load := range []burstLoad{
		sdkLoad,
		{burstGatewayCount, burstGatewayCount, 3 * time.Second, false},
		{burstGatewayCount, burstGatewayCount, 3 * time.Second, true},
	} {
		if err := checkBurst(t, load); err != nil {
			t.Errorf("%+v: %v", load, err)
		}
	}
}

func TestSubmitterThatEndsItsSubmissionsEarlyCausesABoundedBacklog(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "early-releases-raise-grants"}, func() error {
		return checkBurst(t, burstLoad{submitterCount: 1, gatewayCount: maxSubmitterConnections, callTimeout: time.Second})
	})
}

// Each poll allocates a timer, and little else allocates while the log stands still.
func TestOnlyTheOldestWaitingEnvelopeOfEachGatewayPolls(t *testing.T) {
	const maxAllocationsPerPoll = 40
	synctest.Test(t, func(t *testing.T) {
		s := startBurstSimulation(t)
		s.startGateways(sdkLoad)
		s.runLog(time.Second, 0)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.runLog(time.Second, 0)
		runtime.ReadMemStats(&after)
		if limit := uint64(burstGatewayCount * (time.Second / yieldInterval) * maxAllocationsPerPoll); after.Mallocs-before.Mallocs > limit {
			t.Errorf("%d open submissions made %d allocations in 1 s, expected at most %d", s.countWaiters(), after.Mallocs-before.Mallocs, limit)
		}
	})
}

func TestOnlyGatewaysBeyondTheirGrantsWaitForTheDecodingLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startBurstSimulation(t)
		assert.RequireNoError(t, s.overdraftDecoding.permit.Acquire(t.Context(), 1))
		quiet := s.addClient("other")
		s.startGateways(sdkLoad)
		s.runLog(time.Second, 0)
		const maxDecodedCount = burstGatewayCount * batchEnvelopeCount / 4
		decodedCount := s.countWaiters()
		if decodedCount > maxDecodedCount {
			t.Errorf("%d envelopes were decoded without the limiter's permit, expected at most %d", decodedCount, maxDecodedCount)
		}
		quiet.sendEnvelope(1, 0)
		synctest.Wait()
		if count := s.countWaiters() - decodedCount; count != 1 {
			t.Errorf("%d envelopes of the quiet submitter were decoded, expected 1", count)
		}
	})
}
