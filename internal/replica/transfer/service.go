package transfer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// Peers describes the parties of one epoch.
type Peers struct {
	// Self is 0 for a pending member, which asks all seven parties.
	Self       protocol.PartyID
	Identity   *transport.Identity
	Membership *protocol.Membership
	Endpoints  [protocol.PartyCount]transport.Endpoint
}

// Service is the client and the server of the store lane. It lives as long as the
// process, is safe for concurrent use, and implements storage.Peers.
type Service struct {
	// Budget limits what each requester is sent.
	Budget *Budget

	pacer      pacer
	logger     *slog.Logger
	metrics    metrics
	membership atomic.Pointer[protocol.Membership]
	// requesters maps each authenticated key to the *requester that serves it.
	requesters sync.Map
	// rangePermits has an element for each running call of RunRangeWork.
	rangePermits chan struct{}
	// rangeWorkCount is the number of waiting and running calls of RunRangeWork.
	rangeWorkCount atomic.Int64
	// blockedCount is the number of open calls of ReportBlocked.
	blockedCount atomic.Int64

	mutex         sync.Mutex // guards the fields below
	peers         [protocol.PartyCount + 1]peer
	replaySizes   replaySizes
	fetchedRanges rangeCounter
	// isPending is true while this party is not a member yet.
	isPending bool
	// connected is closed and replaced whenever a connection begins.
	connected chan struct{}
}

type metrics struct {
	receivedBytes, sentBytes, hedges prometheus.Counter
}

// New returns a service without connections. Its requests wait for Connect.
func New(logger *slog.Logger, registerer prometheus.Registerer) *Service {
	factory := promauto.With(registerer)
	return &Service{Budget: &Budget{rate: minRate}, rangePermits: make(chan struct{}, countRangePermits()), pacer: pacer{rate: minRate, blockTurn: make(chan struct{}, 1)}, logger: logger, connected: make(chan struct{}), metrics: metrics{
		receivedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_storage_fetched_bytes_total", Help: "Bytes of finalized blocks, snapshots and stored records received from peers.",
		}),
		sentBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_storage_served_bytes_total", Help: "Bytes of finalized blocks, snapshots and stored records sent to peers.",
		}),
		hedges: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_storage_hedged_requests_total", Help: "Requests for stored data that were repeated to another peer because the first was slow.",
		}),
	}}
}

// SetLoad reports the state of the live traffic, which limits what is sent and what is fetched in the background.
func (s *Service) SetLoad(load Load) {
	s.Budget.SetLoad(load)
	s.pacer.setCongested(load.IsCongested)
}

// Connect keeps a connection to each peer until ctx ends, so that a replica that
// falls behind loses no round trips to handshakes. Calls must not overlap. A request
// that is open when one epoch ends continues with the peers of the next.
func (s *Service) Connect(ctx context.Context, peers Peers) {
	s.membership.Store(peers.Membership)
	s.pacer.setCongested(false)
	s.mutex.Lock()
	s.isPending = peers.Self == 0
	s.mutex.Unlock()
	var dialers sync.WaitGroup
	for _, party := range protocol.AllParties.ListMembers() {
		if party == peers.Self {
			continue
		}
		dialers.Go(func() {
			peers.Identity.Maintain(ctx, peers.Endpoints[party-1], transport.LaneStore, s.logger, func(conn *transport.Conn) {
				s.receiveResponses(party, conn)
			})
		})
	}
	dialers.Wait()
}

// VerifyFinalization implements storage.Peers. A fetch must have succeeded before.
func (s *Service) VerifyFinalization(block *protocol.Block, certificate []byte) error {
	return consensus.VerifyFinalization(s.membership.Load(), block, certificate)
}
