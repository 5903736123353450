// Package blocksync transfers finalized blocks, without their envelopes, to a
// replica that is behind. The mempool fetches the envelopes.
package blocksync

import (
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// A response ends at whichever of these limits comes first.
	maxResponseBlocks = 1024
	maxResponseBytes  = 2 << 20
	// maxRequestsPerSecond bounds the disk load that one peer can cause.
	maxRequestsPerSecond = 16
	requestBurst         = 4
)

// Blocks reads stored blocks.
type Blocks interface {
	GetHeight() uint64
	ReadHeader(height uint64) (protocol.FinalizedBlock, error)
}

// Server answers sync requests from the block store.
type Server struct {
	blocks   Blocks
	limiters [protocol.PartyCount + 1]*rate.Limiter
	// conns holds each peer's newest connection, which replaces all others.
	conns [protocol.PartyCount + 1]atomic.Pointer[transport.Conn]
}

// NewServer returns a server of blocks.
func NewServer(blocks Blocks) *Server {
	server := &Server{blocks: blocks}
	for _, peer := range protocol.AllParties.ListMembers() {
		server.limiters[peer] = rate.NewLimiter(maxRequestsPerSecond, requestBurst)
	}
	return server
}

// Serve answers the requests of peer until conn ends.
func (s *Server) Serve(conn *transport.Conn, peer protocol.PartyID) {
	if previous := s.conns[peer].Swap(conn); previous != nil {
		previous.Close()
	}
	for {
		var request wire.SyncRequest
		if conn.Receive(&request) != nil {
			return
		}
		// The charge precedes the reads, so that reconnecting does not avoid it.
		if s.limiters[peer].Wait(conn.Context()) != nil {
			return
		}
		response, err := s.readBlocks(request.FromHeight)
		if err != nil || conn.SendWait(response) != nil {
			return
		}
	}
}

func (s *Server) readBlocks(fromHeight uint64) (*wire.SyncResponse, error) {
	response := new(wire.SyncResponse)
	size, lastHeight := 0, s.blocks.GetHeight()
	for height := max(fromHeight, 1); height <= lastHeight && len(response.Blocks) < maxResponseBlocks && size < maxResponseBytes; height++ {
		finalized, err := s.blocks.ReadHeader(height)
		if err != nil {
			return nil, err
		}
		block := finalized.Block.Marshal()
		size += len(block) + len(finalized.Certificate)
		response.Blocks = append(response.Blocks, &wire.SyncedBlock{Block: block, Certificate: finalized.Certificate})
	}
	return response, nil
}
