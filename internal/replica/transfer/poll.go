package transfer

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// A request whose response was pending is repeated after its age divided by pollAgeDivisor, within these bounds.
const (
	pollAgeDivisor  = 4
	minPollInterval = 2 * time.Millisecond
	maxPollInterval = 50 * time.Millisecond
)

// poll is the state of one fetch at a peer that reads the records from its archive.
type poll struct {
	// askedAt is the time of the request that the polls repeat.
	askedAt time.Time
	// isActive is true from the first pending response to the final one, and counts in peer.pendingCount.
	isActive bool
	// dueAt is the time of the next repetition, or zero while one is open.
	dueAt time.Time
}

// schedulePoll handles a pending response of party.
func (f *fetch) schedulePoll(party protocol.PartyID) {
	f.service.mutex.Lock()
	defer f.service.mutex.Unlock()
	current, now := &f.polls[party], time.Now()
	if !current.isActive {
		f.service.peers[party].pendingCount++
	}
	current.isActive = true
	current.dueAt = now.Add(min(max(now.Sub(current.askedAt)/pollAgeDivisor, minPollInterval), maxPollInterval))
}

// sendDuePolls returns the time until it must be called again.
func (f *fetch) sendDuePolls() time.Duration {
	f.service.mutex.Lock()
	defer f.service.mutex.Unlock()
	delay, now := maxSilence, time.Now()
	for party := range f.polls {
		current, p := &f.polls[party], &f.service.peers[party]
		switch {
		case current.dueAt.IsZero():
		case current.dueAt.After(now):
			delay = min(delay, current.dueAt.Sub(now))
		case p.isUsable():
			current.dueAt = time.Time{}
			p.sendRequest(now, f.frame, f.replies)
		case p.conn == nil:
			current.dueAt = time.Time{}
			f.replies <- reply{party: protocol.PartyID(party)} // The channel has capacity for one reply of each party.
		default:
			delay = min(delay, maxPollInterval)
		}
	}
	return delay
}

// recordOvertakenPolls raises the latency estimate of each pending peer that was asked before winner to
// its request's age, as for an open request. Otherwise a peer that only answers pending would rank first.
func (f *fetch) recordOvertakenPolls(winner protocol.PartyID) {
	f.service.mutex.Lock()
	defer f.service.mutex.Unlock()
	now := time.Now()
	for party, current := range f.polls {
		if p := &f.service.peers[party]; current.isActive && current.askedAt.Before(f.polls[winner].askedAt) {
			p.setLatency(now, max(p.estimateLatency(now), min(now.Sub(current.askedAt), maxSample)))
		}
	}
}

func (f *fetch) stopPoll(party protocol.PartyID) {
	if !f.polls[party].isActive {
		return
	}
	f.service.mutex.Lock()
	defer f.service.mutex.Unlock()
	f.polls[party].isActive = false
	f.service.peers[party].pendingCount--
}

func (f *fetch) stopPolls() {
	for _, party := range f.waiting.ListMembers() {
		f.stopPoll(party)
	}
}
