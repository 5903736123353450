package transport

import "time"

// Lane is the purpose of a connection, negotiated as its ALPN protocol. Each
// lane has its own TCP connections, so that bulk data cannot delay votes.
type Lane string

// The lanes of a replica's listener.
const (
	// LaneConsensus carries consensus and recovery messages between replicas.
	LaneConsensus Lane = "custody-consensus/4"
	// LaneControl carries acknowledgements and cosignatures between replicas.
	LaneControl Lane = "custody-control/4"
	// LaneEnvelopes carries envelopes between replicas.
	LaneEnvelopes Lane = "custody-envelopes/4"
	// LaneStore serves finalized blocks, snapshots and stored records to a replica that lacks them.
	LaneStore Lane = "custody-store/4"
	// LaneSigning connects a coordinator to a party's relay.
	LaneSigning Lane = "custody-signing/4"
	// LaneSigner connects a signer to its own party's replica.
	LaneSigner Lane = "custody-signer/4"
	// LaneClient connects the SDK or an operator to a replica.
	LaneClient Lane = "custody-client/4"
	// LaneStatus carries heartbeats between replicas.
	LaneStatus Lane = "custody-status/4"
	// LaneEpochs serves epoch proofs. They authenticate themselves, so neither end pins a key.
	LaneEpochs Lane = "custody-epochs/4"
)

// laneStripe is the ALPN protocol of a TCP connection that joins an existing Conn.
const laneStripe Lane = "custody-stripe/4"

// maxStripeCount bounds the TCP connections of one Conn.
const maxStripeCount = 64

type laneProperties struct {
	maxFrameSize int
	// maxStripeCount is the number of stripes at fullStripingRoundTrip and above.
	maxStripeCount int
	// isRedundant sends each chunk on two stripes, so that one lost packet delays nothing.
	isRedundant bool
	// outlastsPause lets the listener keep the connection of a paused dialer, whose kernel still acknowledges the keepalives.
	// The listener of such a lane only answers requests, so no stale frames queue up, and the resumed process needs no handshake.
	outlastsPause bool
	// maxConnectionsPerKey bounds the accepted connections. It is 0 for a lane that admits any key.
	maxConnectionsPerKey int
}

const (
	// maxPeerConnections lets two processes of a party, which the status lane must detect, each redial once.
	maxPeerConnections = 4
	// maxSignerConnections covers two for each of a party's 16 signers, while half of them redial.
	maxSignerConnections = 48
)

var lanes = map[Lane]laneProperties{
	LaneConsensus: {maxFrameSize: 1 << 20, maxStripeCount: 4, isRedundant: true, maxConnectionsPerKey: maxPeerConnections},
	LaneControl:   {maxFrameSize: 256 << 10, maxStripeCount: 4, isRedundant: true, maxConnectionsPerKey: maxPeerConnections},
	LaneEnvelopes: {maxFrameSize: 3 << 20, maxStripeCount: 8, maxConnectionsPerKey: maxPeerConnections},
	LaneSigning:   {maxFrameSize: 256 << 10, maxStripeCount: 2, maxConnectionsPerKey: maxPeerConnections},
	LaneStore:     {maxFrameSize: 32 << 20, maxStripeCount: 16, outlastsPause: true, maxConnectionsPerKey: maxPeerConnections},
	LaneSigner:    {maxFrameSize: 8 << 20, maxStripeCount: 1, maxConnectionsPerKey: maxSignerConnections},
	LaneClient:    {maxFrameSize: 4 << 20, maxStripeCount: maxStripeCount},
	LaneEpochs:    {maxFrameSize: 16 << 10, maxStripeCount: 1},
	LaneStatus:    {maxFrameSize: 256, maxStripeCount: 1, maxConnectionsPerKey: maxPeerConnections},
}

// GetMaxFrameSize returns the size in bytes of the lane's largest message.
func (l Lane) GetMaxFrameSize() int { return lanes[l].maxFrameSize }

const (
	minStripingRoundTrip = time.Millisecond
	// minLoadedRoundTrip allows for the queueing delay that dominates a short path.
	minLoadedRoundTrip    = 20 * time.Millisecond
	fullStripingRoundTrip = 64 * time.Millisecond
)

// getStripeCount returns the number of TCP connections for a path. Under packet
// loss, the throughput of each is inversely proportional to roundTrip.
func (l Lane) getStripeCount(roundTrip time.Duration) int {
	if roundTrip < minStripingRoundTrip {
		return 1
	}
	limit := lanes[l].maxStripeCount
	return min(2+int(time.Duration(limit)*max(roundTrip, minLoadedRoundTrip)/fullStripingRoundTrip), limit)
}
