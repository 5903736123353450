package consensus

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/protocol"
)

// maxSimHosts allows a twin for each of two Byzantine parties.
const maxSimHosts = protocol.PartyCount + protocol.MaxFaulty

var simEpoch = time.Unix(1_800_000_000, 0)

// checksumScheme replaces Ed25519 with a cheap checksum. It is unforgeable in
// the simulation because the adversary computes it only for its own parties.
type checksumScheme struct {
	self   protocol.PartyID
	onSign func(Subject)
}

func signWithChecksum(signer protocol.PartyID, subject Subject) *Vote {
	vote := &Vote{Subject: subject, Signer: signer}
	binary.BigEndian.PutUint64(vote.Signature[:], computeChecksum(vote))
	return vote
}

func computeChecksum(vote *Vote) uint64 {
	return (vote.View<<8|uint64(vote.Kind)<<4|uint64(vote.Signer))*0x9e3779b97f4a7c15 ^ vote.ParentView ^ binary.BigEndian.Uint64(vote.Digest[:])
}

func (s checksumScheme) signVote(subject Subject) *Vote {
	s.onSign(subject)
	return signWithChecksum(s.self, subject)
}

func (checksumScheme) verifyVote(vote Vote) bool {
	return binary.BigEndian.Uint64(vote.Signature[:]) == computeChecksum(&vote)
}

func (s checksumScheme) signAttestation(subject Subject) Signature {
	return attestWithChecksum(s.self, subject)
}

// attestWithChecksum returns a checksum that is valid as no vote.
func attestWithChecksum(signer protocol.PartyID, subject Subject) Signature {
	signature := signWithChecksum(signer, subject).Signature
	signature[1]++
	return signature
}

func (checksumScheme) verifyAttestation(subject Subject, signature Signature) bool {
	return signature == attestWithChecksum(GetLeader(subject.View), subject)
}

// simEvent is a message for host, or a call of action.
type simEvent struct {
	host   *simHost
	from   protocol.PartyID
	data   []byte
	action func()
}

// eventQueue is a binary heap of keys, each a time in microseconds followed by
// an index into events. Keys without pointers make it several times faster than
// container/heap.
type eventQueue struct {
	keys   []uint64
	events []simEvent
	free   []int
}

const (
	eventIndexBits  = 24
	maxQueuedEvents = 100_000
)

func (q *eventQueue) pushEvent(at time.Duration, event simEvent) {
	index := len(q.events)
	if last := len(q.free) - 1; last >= 0 {
		index, q.free = q.free[last], q.free[:last]
		q.events[index] = event
	} else {
		q.events = append(q.events, event)
	}
	if index >= maxQueuedEvents {
		panic(fmt.Sprintf("%d events are queued, expected fewer: the parties amplify each other's messages", index))
	}
	key := uint64((at+time.Microsecond-1)/time.Microsecond)<<eventIndexBits | uint64(index)
	position := len(q.keys)
	for q.keys = append(q.keys, key); position > 0 && q.keys[(position-1)/2] > key; position = (position - 1) / 2 {
		q.keys[position] = q.keys[(position-1)/2]
	}
	q.keys[position] = key
}

func (q *eventQueue) peekTime() time.Duration {
	if len(q.keys) == 0 {
		return never
	}
	return time.Duration(q.keys[0]>>eventIndexBits) * time.Microsecond
}

func (q *eventQueue) popEvent() simEvent {
	index, last := int(q.keys[0]&(1<<eventIndexBits-1)), len(q.keys)-1
	key, position := q.keys[last], 0
	for child := 1; child < last; position, child = child, 2*child+1 {
		if child+1 < last && q.keys[child+1] < q.keys[child] {
			child++
		}
		if key <= q.keys[child] {
			break
		}
		q.keys[position] = q.keys[child]
	}
	q.keys[position] = key
	q.keys, q.free = q.keys[:last], append(q.free, index)
	return q.events[index]
}

// networkConditions applies to each message when it is sent.
type networkConditions struct {
	delay, jitter time.Duration
	// lossRates is indexed by message type.
	lossRates [typeBackfillBlock + 1]float64
	// lateRate is the share of messages that arrive up to two seconds late, half
	// of them as duplicates.
	lateRate float64
	// blocked[i][j] drops messages from host i to host j.
	blocked [maxSimHosts][maxSimHosts]bool
	// extraDelays[i] is added to the delay of each link of host i.
	extraDelays [maxSimHosts]time.Duration
	// isOrdered makes each link a TCP stream, on which retransmitRate is the share
	// of messages that arrive 1.5 round trips late, or one in ten 200 ms late.
	isOrdered      bool
	retransmitRate float64
	// fetchTimePerByte delays the answer to a query for an envelope.
	fetchTimePerByte time.Duration
}

// simulation runs production Cores in virtual time. All of its behaviour
// follows from the seed. It reports a violated property by panicking.
type simulation struct {
	random  *rand.Rand
	now     time.Duration
	queue   eventQueue
	limits  limits
	hosts   []*simHost
	network networkConditions
	// lastArrivals[i][j] is when the last message from host i reaches host j.
	lastArrivals [maxSimHosts][maxSimHosts]time.Duration
	// An fsync of the vote log or the spool takes minDiskDelay plus up to diskDelay.
	minDiskDelay time.Duration
	diskDelay    time.Duration
	storeDelay   time.Duration

	membership protocol.Membership
	epochID    protocol.Digest
	// lastHeight, unless it is 0, ends the epoch: no host stores a later block.
	lastHeight int
	// detectsCopies makes each rollback a copy of files, and not a reverted file system.
	detectsCopies bool

	checker     checker
	adversary   adversary
	obstruction obstruction
	envelopes   []*simEnvelope
	client      simClient
	// intercept, if set, returns false to drop a message.
	intercept func(from, to *simHost, data []byte) bool
	// onVote, if set, is called after a host has stored or sent a vote for the first time.
	onVote func(*simHost, Subject)
	trace  bool
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{
		random:     rand.New(rand.NewPCG(seed, 0)),
		limits:     productionLimits,
		network:    networkConditions{delay: 15 * time.Millisecond, jitter: time.Millisecond},
		diskDelay:  time.Millisecond,
		storeDelay: 2 * time.Millisecond,
		checker:    newChecker(),
		client:     simClient{scheduler: scheduler.New(), envelopes: make(map[*scheduler.Task]int)},
	}
	for _, id := range protocol.AllParties.ListMembers() {
		s.addHost(id)
	}
	return s
}

func (s *simulation) logf(format string, values ...any) {
	if s.trace {
		fmt.Printf("%9.3f ms  %s\n", s.now.Seconds()*1000, fmt.Sprintf(format, values...))
	}
}

func (s *simulation) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (h *simHost) drawDiskDelay() time.Duration {
	return h.extraDiskDelay + h.sim.minDiskDelay + h.sim.drawDuration(h.sim.diskDelay)
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

func (s *simulation) scheduleAction(delay time.Duration, action func()) {
	s.queue.pushEvent(s.now+delay, simEvent{action: action})
}

// transmitMessage sends data from one host to another over the faulty network.
func (s *simulation) transmitMessage(from, to *simHost, data []byte) {
	n := &s.network
	if n.blocked[from.index][to.index] || s.drawBool(n.lossRates[data[1]]) || s.intercept != nil && !s.intercept(from, to, data) {
		return
	}
	event := simEvent{host: to, from: from.id, data: data}
	if s.drawBool(n.lateRate) {
		s.queue.pushEvent(s.now+s.drawDuration(2*time.Second), event)
		if s.drawBool(0.5) {
			return
		}
	}
	s.queue.pushEvent(s.drawArrival(from, to), event)
}

func (s *simulation) drawArrival(from, to *simHost) time.Duration {
	n := &s.network
	delay := n.delay + n.extraDelays[from.index] + n.extraDelays[to.index]
	arrival := s.now + delay + s.drawDuration(n.jitter)
	if !n.isOrdered {
		return arrival
	}
	if s.drawBool(n.retransmitRate) {
		arrival += 3 * delay
		if s.drawBool(0.1) {
			arrival += 200 * time.Millisecond
		}
	}
	last := &s.lastArrivals[from.index][to.index]
	*last = max(arrival, *last+time.Microsecond)
	return *last
}

// runUntil processes events until isDone, which it polls every 20 virtual
// milliseconds, and reports whether that happened within timeout.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	for end := s.now + timeout; !isDone(); s.runFor(20 * time.Millisecond) {
		if s.now >= end {
			return false
		}
	}
	return true
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for at := s.queue.peekTime(); at <= end; at = s.queue.peekTime() {
		s.now = max(s.now, at)
		if event := s.queue.popEvent(); event.action != nil {
			event.action()
		} else {
			event.host.receiveMessage(event.from, event.data)
		}
	}
	s.now = end
}
