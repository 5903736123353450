// Package transport carries protobuf messages over mutually authenticated TLS
// 1.3 connections with pinned Ed25519 keys.
package transport

// Lane is the purpose of a connection, negotiated as its ALPN protocol. Each
// lane has its own TCP connections, so that bulk data cannot delay votes.
type Lane string

// The lanes of a replica's listener.
const (
	// LaneConsensus carries consensus and recovery messages between replicas.
	LaneConsensus Lane = "custody-consensus/1"
	// LaneControl carries acknowledgements and cosignatures between replicas.
	LaneControl Lane = "custody-control/1"
	// LaneEnvelopes carries envelopes between replicas.
	LaneEnvelopes Lane = "custody-envelopes/1"
	// LaneSync serves finalized blocks to a replica that is catching up.
	LaneSync Lane = "custody-sync/1"
	// LaneSigning connects a coordinator to a party's relay.
	LaneSigning Lane = "custody-signing/1"
	// LaneSigner connects a signer to its own party's replica.
	LaneSigner Lane = "custody-signer/1"
	// LaneStatus carries heartbeats between replicas.
	LaneStatus Lane = "custody-status/1"
	// LaneClient connects the SDK or an operator to a replica.
	LaneClient Lane = "custody-client/1"
)

// maxFrameSizes holds the largest message of each lane, in bytes.
var maxFrameSizes = map[Lane]int{
	LaneConsensus: 1 << 20,
	LaneControl:   256 << 10,
	LaneEnvelopes: 3 << 20,
	LaneSync:      8 << 20,
	LaneSigning:   4 << 20,
	LaneSigner:    8 << 20,
	LaneStatus:    256,
	LaneClient:    4 << 20,
}

// MaxFrameSize returns the size in bytes of the lane's largest message.
func (l Lane) MaxFrameSize() int { return maxFrameSizes[l] }

// getMaxQueuedBytes returns the bound of a connection's send queue.
func (l Lane) getMaxQueuedBytes() int { return 12 * l.MaxFrameSize() }
