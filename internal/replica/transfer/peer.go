package transfer

import (
	"cmp"
	"math"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxOpenRequests bounds the requests that one peer has not answered. It is reached
	// only by a peer whose requests other peers have answered meanwhile.
	maxOpenRequests = MaxRangeWindow / 2
	// defaultLatency is assumed of a peer that has not answered recently.
	defaultLatency = 100 * time.Millisecond
	// latencyHalfLife is the time in which an estimate moves halfway back to
	// defaultLatency, so that a peer which was slow once is asked again.
	latencyHalfLife = 2 * time.Second
	// maxSample bounds a sample's excess over the least round trip, and so the effect of a response
	// that has waited through a pause of either party.
	maxSample = maxSilence / 2
	// maxLatency caps an estimate. A peer that sends invalid data gets it at once.
	maxLatency = time.Hour
)

// peer is the client's state of one other party. Service.mutex guards it.
type peer struct {
	// conn is nil while there is no connection.
	conn *transport.Conn
	// open holds the unanswered requests, oldest first, which is the order of the responses.
	open []openRequest
	// pendingCount is the number of fetches that poll this peer for the result of an archive read.
	pendingCount int
	// latency is the estimated time of a response, as of measuredAt.
	latency    time.Duration
	measuredAt time.Time
	// leastRoundTrip is the shortest time of a response on conn, at most maxSample, or 0 before the first.
	leastRoundTrip time.Duration
	// hostDelay is the excess over leastRoundTrip of the last probe that no range can have delayed.
	hostDelay time.Duration
}

type openRequest struct {
	sentAt time.Time
	// replies has room for the reply. It is nil for a probe.
	replies chan<- reply
}

// reply is a response, or has none if the connection has ended.
type reply struct {
	party    protocol.PartyID
	response *wire.StoreResponse
}

func (r openRequest) sendReply(received reply) {
	if r.replies != nil {
		r.replies <- received
	}
}

func (p *peer) isUsable() bool { return p.conn != nil && len(p.open) < maxOpenRequests }

// getWeight returns how much latency still counts, from 1 to 0.
func (p *peer) getWeight(now time.Time) float64 {
	return math.Exp2(-float64(now.Sub(p.measuredAt)) / float64(latencyHalfLife))
}

// estimateLatency is at least the age of the oldest open request. So a peer that is
// silent or trickles bytes sinks in the ranking, without any timeout.
func (p *peer) estimateLatency(now time.Time) time.Duration {
	latency := defaultLatency + time.Duration(p.getWeight(now)*float64(p.latency-defaultLatency))
	if len(p.open) > 0 {
		latency = max(latency, now.Sub(p.open[0].sentAt))
	}
	return latency
}

// getSilence returns the time for which the peer has owed a response and sent no byte.
func (p *peer) getSilence(now time.Time) time.Duration {
	if len(p.open) == 0 {
		return 0
	}
	return min(now.Sub(p.open[0].sentAt), p.conn.GetSilence())
}

func (p *peer) setLatency(now time.Time, latency time.Duration) {
	p.latency = min(latency, maxLatency)
	p.measuredAt = now
}

// sendRequest requires a usable peer.
func (p *peer) sendRequest(now time.Time, frame []byte, replies chan<- reply) {
	p.open = append(p.open, openRequest{now, replies})
	p.conn.SendFrame(frame)
}

// sendProbe sends an empty request, unless the estimate is high: an empty response would clear that record.
func (p *peer) sendProbe(now time.Time) {
	if p.estimateLatency(now) < maxSilence {
		p.sendRequest(now, nil, nil)
	}
}

// probeIdlePeers probes each peer that has not been measured recently. One round trip into
// a catch-up, the peers that have just stopped therefore rank last.
func (s *Service) probeIdlePeers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for i := range s.peers {
		if p := &s.peers[i]; p.isUsable() && len(p.open) == 0 && now.Sub(p.measuredAt) > health.RetryInterval {
			p.sendProbe(now)
		}
	}
}

// receiveResponses makes conn the connection to party, until it ends.
func (s *Service) receiveResponses(party protocol.PartyID, conn *transport.Conn) {
	p := &s.peers[party]
	s.mutex.Lock()
	p.conn = conn
	// The probe measures the round trip before any bulk response can queue in front of it.
	p.sendProbe(time.Now())
	close(s.connected)
	s.connected = make(chan struct{})
	s.mutex.Unlock()

	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			break
		}
		s.metrics.receivedBytes.Add(float64(len(frame)))
		response := new(wire.StoreResponse)
		if transport.Unmarshal(frame, response) != nil || !s.deliverResponse(party, response) {
			break
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	p.setLatency(now, p.estimateLatency(now))
	for _, request := range p.open {
		request.sendReply(reply{party: party})
	}
	p.conn, p.open, p.leastRoundTrip = nil, nil, 0
}

// deliverResponse returns false if party has no open request.
func (s *Service) deliverResponse(party protocol.PartyID, response *wire.StoreResponse) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p, now := &s.peers[party], time.Now()
	if len(p.open) == 0 {
		return false
	}
	request := p.open[0]
	p.open = p.open[1:]
	sample := min(now.Sub(request.sentAt), p.leastRoundTrip+maxSample)
	p.leastRoundTrip = min(cmp.Or(p.leastRoundTrip, sample), sample)
	if request.replies == nil && s.countRecentRanges(now) < 1 {
		p.hostDelay = sample - p.leastRoundTrip
	}
	// The earlier estimate counts for half, and for less once it is old.
	p.setLatency(now, sample+time.Duration(p.getWeight(now)/2*float64(p.latency-sample)))
	request.sendReply(reply{party, response})
	return true
}

// demotePeer ranks party lower after a response that had less than it should, because
// an empty response is the fastest. After invalid data it ranks party last.
func (s *Service) demotePeer(party protocol.PartyID, isInvalid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p, now := &s.peers[party], time.Now()
	if isInvalid {
		p.setLatency(now, maxLatency)
	} else {
		p.setLatency(now, 4*max(p.estimateLatency(now), defaultLatency/2))
	}
}
