package storesync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

const (
	// A peer's timeout doubles with each failure, so that the largest record can pass a slow link.
	minTimeout = 2 * time.Second
	maxTimeout = 32 * time.Second
	// A peer that takes longer than slowResponseTime is suspended for a multiple of
	// the excess, which bounds the share of the time for which it can delay a transfer.
	slowResponseTime = 200 * time.Millisecond
	suspensionFactor = 10
	minSuspension    = 200 * time.Millisecond
	maxSuspension    = time.Minute
	// maxPeerWait bounds the wait for a peer that is busy or suspended.
	maxPeerWait      = 5 * time.Second
	peerPollInterval = 2 * time.Millisecond
)

// ClientConfig holds the dependencies of a Client.
type ClientConfig struct {
	Self      protocol.PartyID
	Identity  *transport.Identity
	Endpoints [protocol.PartyCount]transport.Endpoint
	// Verify checks that certificate finalizes block.
	Verify  func(block *protocol.Block, certificate []byte) error
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Client fetches from the other parties. It implements storage.Peers.
type Client struct {
	ctx           context.Context
	config        ClientConfig
	peers         []*remotePeer
	receivedBytes prometheus.Counter
	mutex         sync.Mutex
}

type remotePeer struct {
	party protocol.PartyID
	// exchangeMutex is held from a request to its response, and guards conn and timeout.
	exchangeMutex sync.Mutex
	conn          *transport.Conn
	timeout       time.Duration

	// Client.mutex guards the remaining fields.
	isBusy         bool
	suspendedUntil time.Time
	bytesPerSecond float64 // of the last response
}

// NewClient returns a client whose connections end with ctx. It dials on demand.
func NewClient(ctx context.Context, config ClientConfig) *Client {
	c := &Client{ctx: ctx, config: config, receivedBytes: promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "custody_storage_fetched_bytes_total", Help: "Compressed bytes of snapshots and stored records received from peers.",
	})}
	for _, party := range protocol.AllParties.Without(config.Self).ListMembers() {
		c.peers = append(c.peers, &remotePeer{party: party, timeout: minTimeout, bytesPerSecond: math.Inf(1)})
	}
	return c
}

// VerifyFinalization implements storage.Peers.
func (c *Client) VerifyFinalization(block *protocol.Block, certificate []byte) error {
	return c.config.Verify(block, certificate)
}

// exchangeMessages sends request to peer and returns its response.
func (c *Client) exchangeMessages(ctx context.Context, peer *remotePeer, request *wire.StoreRequest) (response *wire.StoreResponse, err error) {
	peer.exchangeMutex.Lock()
	defer peer.exchangeMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if peer.conn == nil || peer.conn.Context().Err() != nil {
		if peer.conn, err = c.config.Identity.Dial(c.ctx, c.config.Endpoints[peer.party-1], transport.LaneStore); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, peer.timeout)
	defer cancel()
	defer context.AfterFunc(ctx, peer.conn.Close)()
	peer.conn.Send(request)
	response = new(wire.StoreResponse)
	if err := peer.conn.Receive(response); err != nil {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			peer.timeout = min(2*peer.timeout, maxTimeout)
		}
		return nil, err
	}
	peer.conn.SendFrame(response.Token)
	c.receivedBytes.Add(float64(len(response.Records)))
	return response, nil
}

// FetchRecords implements storage.Peers. It asks each peer at most once, the fastest first.
func (c *Client) FetchRecords(ctx context.Context, requested storage.RecordRange, verify func(records [][]byte) error) ([][]byte, error) {
	request := &wire.StoreRequest{Body: &wire.StoreRequest_Records{Records: &wire.RecordRange{Table: uint32(requested.Table), First: requested.First, Count: requested.Count}}}
	for candidates := protocol.AllParties.Without(c.config.Self); candidates != 0; {
		peer, err := c.acquirePeer(ctx, candidates)
		if err != nil {
			return nil, fmt.Errorf("wait for one of the parties %s: %w", candidates, err)
		}
		if records := c.fetchFrom(ctx, peer, request, verify); len(records) > 0 {
			return records, nil
		}
		candidates = candidates.Without(peer.party)
	}
	return nil, errors.New("no reachable party has the data")
}

// fetchFrom returns valid records or none, and releases peer.
func (c *Client) fetchFrom(ctx context.Context, peer *remotePeer, request *wire.StoreRequest, verify func(records [][]byte) error) [][]byte {
	start := time.Now()
	response, err := c.exchangeMessages(ctx, peer, request)
	elapsed := time.Since(start)
	suspension := suspensionFactor * (elapsed - slowResponseTime)
	if err != nil {
		c.releasePeer(peer, 0, max(suspension, minSuspension))
		return nil
	}
	records, err := DecodeRecords(response.Records, request.GetRecords().Count)
	if len(records) > 0 {
		err = verify(records)
	}
	if err != nil {
		c.config.Logger.Warn("peer sent invalid stored data", "peer", peer.party, "error", err)
		c.releasePeer(peer, 0, maxSuspension)
		return nil
	}
	byteCount := 0
	for _, record := range records {
		byteCount += len(record)
	}
	c.releasePeer(peer, float64(byteCount)/elapsed.Seconds(), suspension)
	return records
}

func (c *Client) acquirePeer(ctx context.Context, candidates protocol.PartySet) (*remotePeer, error) {
	ctx, cancel := context.WithTimeout(ctx, maxPeerWait)
	defer cancel()
	for {
		if peer := c.selectIdlePeer(candidates); peer != nil {
			return peer, nil
		}
		if err := wait.SleepFor(ctx, peerPollInterval); err != nil {
			return nil, err
		}
	}
}

func (c *Client) selectIdlePeer(candidates protocol.PartySet) (fastest *remotePeer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, peer := range c.peers {
		if candidates.Contains(peer.party) && !peer.isBusy && time.Now().After(peer.suspendedUntil) && (fastest == nil || peer.bytesPerSecond > fastest.bytesPerSecond) {
			fastest = peer
		}
	}
	if fastest != nil {
		fastest.isBusy = true
	}
	return fastest
}

func (c *Client) releasePeer(peer *remotePeer, bytesPerSecond float64, suspension time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peer.isBusy, peer.bytesPerSecond, peer.suspendedUntil = false, bytesPerSecond, time.Now().Add(min(suspension, maxSuspension))
}
