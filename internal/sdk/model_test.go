package sdk

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
)

const modelStep = 10 * time.Millisecond

// callLoad is ten payouts.
var (
	callLoad      = load{requestCount: 10, byteCount: 3400}
	largeCallLoad = load{requestCount: 15_000, byteCount: 30_000_000}
)

// queueModel runs the admissions and batchers of several clients, and the window of a party that stands
// for all, on a simulated clock. An envelope waits for its commit, and then in one queue of fixed capacity.
type queueModel struct {
	window  credit.Window
	clients []*modelClient
	now     time.Time
	// baseLatency is that of an envelope that meets no queue. It includes roundTrip.
	roundTrip, baseLatency time.Duration
	// linkDelay is the Demand.LinkDelay that each client states. It delays no envelope.
	linkDelay time.Duration
	// intakeDuration is what the party measures for each envelope. It delays none either.
	intakeDuration time.Duration
	// signingDelay follows each commit whatever the load is, as retransmissions do.
	signingDelay time.Duration
	// readDelay is what the read of the messages and the late signing add to the latency of a lookup.
	readDelay time.Duration
	// readCost is the capacity that a read takes, in writes. envelopeCost is that of an envelope.
	readCost, envelopeCost  int
	hasQuorum, isRecovering bool
	// These hold the envelopes of the stages, oldest first. Only lookups are in reading.
	committing, reading, signing, queued []*modelEnvelope
	// spareWork is the unused capacity of the current step, in requests.
	spareWork float64
	// The results leave out the calls that arrived before countedFrom.
	countedFrom time.Time
	// These results cover all calls.
	answerCount, overloadedCount, envelopeCount int
	longestLatency                              time.Duration
}

type modelClient struct {
	admission admission
	batchers  [classCount]batcher
	account   *credit.Client
	// rates is in requests a second, and arrivals accumulates it until a call arrives.
	rates    [classCount]int
	arrivals [classCount]float64
	// nextGrant takes effect at pongAt, and the latest ping was sent at pingedAt.
	grant, nextGrant credit.Grant
	pongAt, pingedAt time.Time
	// holdsSubmissions makes the client ignore its grant, and never release a submission.
	holdsSubmissions bool
	// roundTripError is added to the round trip that the client states.
	roundTripError time.Duration

	latencies     [classCount][]time.Duration
	refusalCounts [classCount]int
}

type modelEnvelope struct {
	owner  *modelClient
	items  []item
	sentAt time.Time
	ticket *credit.Ticket
}

var modelKinds = [classCount]protocol.EnvelopeKind{protocol.KindRequests, protocol.KindRequests, protocol.KindLookups, protocol.KindLookups}

// newQueueModel returns a model with one connected client for each of clientCount submitters.
func newQueueModel(clientCount int) *queueModel {
	m := &queueModel{now: time.Unix(1000, 0), roundTrip: 30 * time.Millisecond, baseLatency: 130 * time.Millisecond, readCost: 1, hasQuorum: true}
	for i := range clientCount {
		m.addClient(fmt.Sprint("submitter-", i))
	}
	m.runLoad(100*time.Millisecond, 1)
	return m
}

func (m *queueModel) addClient(submitterID string) *modelClient {
	added := &modelClient{admission: admission{maxWait: 7 * time.Second}, account: m.window.AddClient(submitterID)}
	for class := range classCount {
		// Multiples of the golden ratio are spread evenly over the fractions.
		added.batchers[class].jitter = math.Mod(float64(len(m.clients))*math.Phi, 1)
	}
	m.clients = append(m.clients, added)
	return added
}

// setWriteRate divides rate equally among the clients.
func (m *queueModel) setWriteRate(rate int) {
	for _, client := range m.clients {
		client.rates[classWrite] = rate / len(m.clients)
	}
}

// runWrites is runLoad after setWriteRate.
func (m *queueModel) runWrites(duration time.Duration, rate, capacity int) {
	m.setWriteRate(rate)
	m.runLoad(duration, capacity)
}

// runLoad takes capacity in requests a second. With 0 the cluster neither commits nor signs.
func (m *queueModel) runLoad(duration time.Duration, capacity int) {
	for range duration / modelStep {
		if capacity > 0 {
			m.commitEnvelopes()
			m.answerEnvelopes(float64(capacity) * modelStep.Seconds())
		}
		for _, client := range m.clients {
			m.exchangePing(client)
			m.admitCalls(client)
			m.sendEnvelopes(client)
		}
		m.now = m.now.Add(modelStep)
	}
}

func (m *queueModel) commitEnvelopes() {
	for len(m.committing) > 0 && m.now.Sub(m.committing[0].sentAt) >= m.baseLatency {
		// The round trip lies between the commit and the release.
		m.committing[0].ticket.MarkCommitted(m.now.Add(-m.roundTrip), 0)
		switch committed := m.committing[0]; {
		case committed.owner.holdsSubmissions:
			committed.ticket.CloseJob(m.now.Add(-m.roundTrip), committed.sentAt)
		case m.readDelay > 0 && committed.items[0].call.getClass().isReadOnly():
			m.reading = append(m.reading, committed)
		default:
			m.signing = append(m.signing, committed)
		}
		m.committing = m.committing[1:]
	}
	for len(m.signing) > 0 && m.now.Sub(m.signing[0].sentAt) >= m.baseLatency+m.signingDelay {
		m.queued, m.signing = append(m.queued, m.signing[0]), m.signing[1:]
	}
	for len(m.reading) > 0 && m.now.Sub(m.reading[0].sentAt) >= m.baseLatency+m.readDelay {
		m.queued, m.reading = append(m.queued, m.reading[0]), m.reading[1:]
	}
}

func (m *queueModel) answerEnvelopes(work float64) {
	for m.spareWork += work; len(m.queued) > 0; m.queued = m.queued[1:] {
		next := m.queued[0]
		class, done := next.items[0].call.getClass(), measureItems(next.items)
		neededWork := float64(m.envelopeCost + done.requestCount*[]int{1, 1, m.readCost, m.readCost}[class])
		if m.spareWork < neededWork {
			return
		}
		m.spareWork -= neededWork
		next.ticket.CloseJob(m.now.Add(-m.roundTrip), next.sentAt)
		next.ticket.Close(m.now, true)
		next.owner.admission.releaseLoad(m.now, class, done, true)
		next.owner.admission.envelopeCount--
		next.owner.batchers[class].inFlightCount--
		for _, answered := range next.items {
			latency := m.now.Sub(answered.call.arrivedAt)
			m.answerCount, m.longestLatency = m.answerCount+answered.load.requestCount, max(m.longestLatency, latency)
			if !answered.call.arrivedAt.Before(m.countedFrom) {
				next.owner.latencies[class] = append(next.owner.latencies[class], latency)
			}
		}
	}
	m.spareWork = 0
}

func (m *queueModel) exchangePing(client *modelClient) {
	if !m.now.Before(client.pongAt) {
		client.grant = client.nextGrant
	}
	if !m.now.Before(client.pongAt) && m.now.Sub(client.pingedAt) >= computePingInterval(client.grant, client.admission.getWaiting().requestCount > 0) {
		demand := credit.Demand{Cost: client.admission.getSpentCredits() + client.admission.getWaiting().getCost(), RoundTrip: m.roundTrip + client.roundTripError, LinkDelay: m.linkDelay}
		demand.IsExcessive = client.admission.isExcessive()
		client.nextGrant = client.account.ComputeGrant(m.now, demand)
		client.pongAt, client.pingedAt = m.now.Add(m.roundTrip), m.now
	}
	client.admission.isRecovering = m.isRecovering
	switch {
	case !m.hasQuorum:
		client.admission.grant = credit.Grant{}
	case client.holdsSubmissions:
		client.admission.grant = credit.Grant{Limit: 160_000}
	default:
		client.admission.grant = client.grant
	}
}

// addCall makes one item for each callLoad.requestCount requests of the call.
func (m *queueModel) addCall(client *modelClient, kind protocol.EnvelopeKind, size load) *call {
	return m.enqueueCall(client, &call{kind: kind}, size)
}

func (m *queueModel) enqueueCall(client *modelClient, added *call, size load) *call {
	added.arrivedAt, added.sendDeadline = m.now, m.now.Add(client.admission.maxWait)
	itemCount := size.requestCount / callLoad.requestCount
	for range itemCount {
		part := load{size.requestCount / itemCount, size.byteCount / itemCount, size.responseByteCount / itemCount}
		added.items, added.load = append(added.items, item{call: added, load: part}), added.load.addLoad(part)
	}
	client.admission.enqueueCall(m.now, added)
	return added
}

func (m *queueModel) admitCalls(client *modelClient) {
	for class, kind := range modelKinds {
		size := callLoad
		if callClass(class) == classLargeWrite {
			size = largeCallLoad
		} else if kind == protocol.KindLookups {
			size.responseByteCount = (m.readCost - 1) * 1024 * size.requestCount
		}
		for client.arrivals[class] += float64(client.rates[class]) * modelStep.Seconds(); client.arrivals[class] >= float64(size.requestCount); client.arrivals[class] -= float64(size.requestCount) {
			added := &call{kind: kind}
			if callClass(class) == classPrerequisite {
				added.onArchiveWait = func() {}
			}
			m.enqueueCall(client, added, size)
		}
	}
	m.applyVerdicts(client)
}

func (m *queueModel) applyVerdicts(client *modelClient) {
	for _, decided := range client.admission.decideCalls(m.now) {
		class := decided.getClass()
		if decided.verdict == verdictOverloaded {
			m.overloadedCount++
		}
		if decided.verdict == verdictAdmitted {
			client.batchers[class].addCall(m.now, decided, client.admission.grant)
		} else if !decided.arrivedAt.Before(m.countedFrom) {
			client.refusalCounts[class]++
		}
	}
}

func (m *queueModel) sendEnvelopes(client *modelClient) {
	for class := range classCount {
		envelopes, _ := client.batchers[class].takeEnvelopes(m.now, client.admission.grant)
		for _, items := range envelopes {
			size := measureItems(items)
			ticket := client.account.OpenTicket(m.now, size.requestCount, size.byteCount+size.responseByteCount)
			ticket.MarkSubmitted(m.now, m.intakeDuration)
			ticket.OpenJob()
			m.committing = append(m.committing, &modelEnvelope{client, items, m.now, ticket})
			client.admission.envelopeCount++
			m.envelopeCount++
		}
	}
}

// isAdmittedAtOnce makes a call of size at the first client.
func (m *queueModel) isAdmittedAtOnce(size load) bool {
	added := m.addCall(m.clients[0], protocol.KindRequests, size)
	m.applyVerdicts(m.clients[0])
	return len(added.items) == 0
}

func (m *queueModel) countWaiting() (requestCount int) {
	for _, client := range m.clients {
		requestCount += client.admission.getWaiting().requestCount
	}
	return requestCount
}

// modelResults describes the calls of one class.
type modelResults struct {
	// answerCounts holds the answered requests of each client.
	answerCounts                   []int
	totalAnswerCount, refusalCount int
	// p99 is the highest of the clients' values.
	p99, longestLatency time.Duration
}

func (m *queueModel) getResults(class callClass) (results modelResults) {
	for _, client := range m.clients {
		latencies := slices.Sorted(slices.Values(client.latencies[class]))
		results.answerCounts = append(results.answerCounts, len(latencies)*callLoad.requestCount)
		results.totalAnswerCount += len(latencies) * callLoad.requestCount
		results.refusalCount += client.refusalCounts[class]
		if len(latencies) > 0 {
			results.p99 = max(results.p99, latencies[len(latencies)*99/100])
			results.longestLatency = max(results.longestLatency, latencies[len(latencies)-1])
		}
	}
	return results
}

// takeResults returns the results of the writes, and clears all.
func (m *queueModel) takeResults() modelResults {
	results := m.getResults(classWrite)
	for _, client := range m.clients {
		client.latencies, client.refusalCounts = [classCount][]time.Duration{}, [classCount]int{}
	}
	m.answerCount, m.overloadedCount, m.envelopeCount, m.longestLatency = 0, 0, 0, 0
	return results
}
