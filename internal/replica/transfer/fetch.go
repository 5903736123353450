package transfer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// A peer with an open request is silent once it has sent no byte for getSilenceTimeout,
	// which is at most maxSilence. Its requests are then hedged.
	maxSilence = time.Second
	// A peer that trickles bytes is not silent. Its request is hedged at maxAgeFactor
	// times the usual latency, which congestion of the own link raises too.
	maxAgeFactor = 3
	// slowLinkRate is 12 Mbit/s, in bytes a second. It converts the size of a response to its transfer time.
	slowLinkRate = 1_500_000
	// An estimate of saturatedDelay above the least round trip may stand for any latency, since maxSample caps its samples.
	// The own link is then congested, and congestedLatency is assumed: each needless hedge would delay all responses further.
	saturatedDelay   = maxSample * 2 / 3
	congestedLatency = 2 * time.Second
	// fetchTimeout ends a fetch for which only silent peers remain. The largest
	// record needs a third of it at the lowest rate of a server.
	fetchTimeout = 20 * time.Second
)

// ErrUnavailable reports that no connected peer has supplied the requested data.
var ErrUnavailable = errors.New("no reachable party has the data")

// completeness is the judgement of a valid response.
type completeness int

const (
	// absent says that the peer lacks the data. It lowers the rank of the peer, and the next one is asked.
	absent completeness = iota
	// notStored is absent for blocks that may not exist yet, and keeps the rank of the peer.
	notStored
	// partial ends the fetch, but lowers the rank of the peer.
	partial
	complete
)

// fetch is one request, which goes to further peers until one has answered it.
type fetch struct {
	service *Service
	frame   []byte
	replies chan reply
	// asked are the peers of the current round, and waiting those with an open request.
	asked, waiting protocol.PartySet
	// answered are the peers that have responded without success, and lacking those of them that sent no invalid data.
	answered, lacking protocol.PartySet
	// lastAsked got the last request, at lastSentAt. isHedgeDue is true once it has answered without success,
	// since the other open requests were already too slow when it was asked.
	lastAsked  protocol.PartyID
	lastSentAt time.Time
	isHedgeDue bool
	// transferTime is the part of the response's transfer time at slowLinkRate that no slow peer has used yet.
	transferTime time.Duration
	// acceptsPending is true if a peer may answer the request from its archive.
	acceptsPending bool
	// polls is indexed by party. A peer whose response was pending stays in waiting, so it is hedged like a slow one.
	polls [protocol.PartyCount + 1]poll
}

// fetchVerified sends request to the peerCount best peers, and returns once verify
// has accepted a response of about responseBytes. It hedges a slow request, and keeps that open too.
// It returns ErrUnavailable when all connected peers have answered without success, and they
// are at least four. Fewer are no working cluster, and may be only the faulty ones. Only a request for
// records waits for the other two. A block that four peers lack is so recent that consensus and the mempool fetch it by digest.
func (s *Service) fetchVerified(ctx context.Context, request *wire.StoreRequest, peerCount, responseBytes int, verify func(*wire.StoreResponse) (completeness, error)) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	f := fetch{service: s, frame: transport.Marshal(request), replies: make(chan reply, protocol.PartyCount)}
	f.acceptsPending = request.GetRecords() != nil && !request.GetRecords().GetLocalOnly()
	f.transferTime = time.Duration(responseBytes) * time.Second / slowLinkRate
	defer f.stopPolls()
	s.probeIdlePeers()
	timer := time.NewTimer(maxSilence)
	defer timer.Stop()
	for {
		pollDelay := f.sendDuePolls()
		delay, connected := f.sendDueRequests(peerCount)
		if f.waiting == 0 && f.answered.Count() >= protocol.Quorum-1 || request.GetRecords() == nil && f.lacking.Count() >= protocol.Quorum-1 {
			return ErrUnavailable
		}
		timer.Reset(min(delay, pollDelay))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-connected:
		case <-timer.C:
		case received := <-f.replies:
			if f.acceptsPending && received.response.GetIsPending() {
				f.schedulePoll(received.party)
				continue
			}
			f.waiting = f.waiting.Without(received.party)
			f.stopPoll(received.party)
			if received.response == nil {
				f.asked = f.asked.Without(received.party) // It is asked again once it has reconnected.
				continue
			}
			if f.acceptResponse(received, verify) {
				f.recordOvertakenPolls(received.party)
				return nil
			}
		}
	}
}

func (f *fetch) acceptResponse(received reply, verify func(*wire.StoreResponse) (completeness, error)) bool {
	s := f.service
	result, err := verify(received.response)
	if err != nil {
		s.logger.Warn("peer sent invalid stored data", "peer", received.party, "error", err)
	}
	if err != nil || result == absent || result == partial {
		s.demotePeer(received.party, err != nil)
	}
	if err == nil && (result == partial || result == complete) {
		return true
	}
	f.answered = f.answered.With(received.party)
	f.isHedgeDue = f.isHedgeDue || received.party == f.lastAsked
	if err == nil {
		f.lacking = f.lacking.With(received.party)
	}
	return false
}

// sendDueRequests returns the time until it must be called again, and a channel
// that is closed when another peer can be asked.
func (f *fetch) sendDueRequests(peerCount int) (time.Duration, <-chan struct{}) {
	s := f.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	// The peers that lacked the data may have it by now, while the others stay silent or away.
	if f.asked != 0 && now.Sub(f.lastSentAt) >= maxSilence && f.selectPeer(now) == 0 {
		f.asked, f.lastSentAt = f.waiting, now
		peerCount = f.waiting.Count() + 1
	}
	for {
		party := f.selectPeer(now)
		if party == 0 {
			return maxSilence, s.connected
		}
		next := &s.peers[party]
		if f.waiting.Count() >= peerCount && !f.isHedgeDue {
			remaining := f.getHedgeDelay(now, next)
			if remaining > 0 {
				// Responses to other requests change the estimates.
				return min(remaining, health.SchedulingMargin), s.connected
			}
			s.metrics.hedges.Inc()
			f.consumeTransferTime(now)
		}
		next.sendRequest(now, f.frame, f.replies)
		f.asked, f.waiting = f.asked.With(party), f.waiting.With(party)
		f.lastSentAt, f.polls[party].askedAt = now, now
		f.lastAsked, f.isHedgeDue = party, false
	}
}

// getHedgeDelay returns the time until next is asked too, unless more bytes arrive.
func (f *fetch) getHedgeDelay(now time.Time, next *peer) time.Duration {
	s := f.service
	age, silenceTimeout := now.Sub(f.lastSentAt), s.getSilenceTimeout(now)
	silence := maxSilence
	for _, party := range f.waiting.ListMembers() {
		silence = min(silence, s.peers[party].getSilence(now))
	}
	if next.getSilence(now) >= silenceTimeout {
		return maxSilence - age
	}
	latency := s.getUsualLatency(now)
	maxAge := maxAgeFactor * time.Duration(f.waiting.Count()) * max(latency, defaultLatency)
	if latency < defaultLatency && f.waiting.Count() <= protocol.MaxFaulty {
		// The own link is not congested, and all waiting peers may be faulty.
		maxAge = min(maxAge, s.getResponseTimeout(now)+f.transferTime)
	}
	return min(silenceTimeout-silence, maxAge-age)
}

// consumeTransferTime subtracts the time by which the last request has exceeded getResponseTimeout,
// so that two faulty peers in a row delay the fetch by only one transfer time.
func (f *fetch) consumeTransferTime(now time.Time) {
	excess := now.Sub(f.lastSentAt) - f.service.getResponseTimeout(now)
	f.transferTime -= min(max(excess, 0), f.transferTime)
}

// getResponseTimeout returns the time that a response may take besides its transfer time.
func (s *Service) getResponseTimeout(now time.Time) time.Duration {
	return health.SchedulingMargin + maxAgeFactor*s.getUsualLatency(now)
}

// getUsualLatency returns the third-lowest estimate of a peer, or
// congestedLatency. Two faulty peers and one that lacks the data cannot raise it.
func (s *Service) getUsualLatency(now time.Time) time.Duration {
	latencies := make([]time.Duration, 0, len(s.peers))
	for i := range s.peers {
		if p := &s.peers[i]; p.conn != nil {
			latencies = append(latencies, p.estimateLatency(now))
		}
	}
	if len(latencies) < protocol.WeakQuorum {
		return defaultLatency
	}
	slices.Sort(latencies)
	if latencies[protocol.MaxFaulty]-s.getPathRoundTrip() >= saturatedDelay {
		return congestedLatency
	}
	return latencies[protocol.MaxFaulty]
}

// getSilenceTimeout follows the fastest peer, and so any congestion of the own link.
func (s *Service) getSilenceTimeout(now time.Time) time.Duration {
	timeout := maxSilence
	for i := range s.peers {
		if p := &s.peers[i]; p.conn != nil {
			timeout = min(timeout, health.SchedulingMargin+p.estimateLatency(now)*3/2)
		}
	}
	return timeout
}

// selectPeer returns the usable peer with the lowest cost that is not in f.asked, or 0.
// The silent ones come last.
func (f *fetch) selectPeer(now time.Time) (best protocol.PartyID) {
	s := f.service
	silenceTimeout := s.getSilenceTimeout(now)
	var bestCost time.Duration
	for _, party := range (protocol.AllParties &^ f.asked).ListMembers() {
		candidate := &s.peers[party]
		if !candidate.isUsable() {
			continue
		}
		requestCount := len(candidate.open) + 1
		if f.acceptsPending {
			requestCount += candidate.pendingCount
		}
		cost := time.Duration(requestCount) * candidate.estimateLatency(now)
		if candidate.getSilence(now) >= silenceTimeout {
			cost += maxOpenRequests * maxSilence
		}
		if best == 0 || cost < bestCost {
			best, bestCost = party, cost
		}
	}
	return best
}

// fetchFromPeer returns the unverified response of party.
func (s *Service) fetchFromPeer(ctx context.Context, party protocol.PartyID, request *wire.StoreRequest) (*wire.StoreResponse, error) {
	replies := make(chan reply, 1)
	s.mutex.Lock()
	if p := &s.peers[party]; p.isUsable() {
		p.sendRequest(time.Now(), transport.Marshal(request), replies)
	} else {
		replies <- reply{}
	}
	s.mutex.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case received := <-replies:
		if received.response == nil {
			return nil, ErrUnavailable
		}
		return received.response, nil
	}
}
