package transfer

import (
	"context"

	"github.com/purlane/custody/internal/protocol"
)

// WaitForPeers returns true once peerCount parties have connected, or false once ctx has
// ended. The handshake names the epoch, so none of them has shown a later one.
func (s *Service) WaitForPeers(ctx context.Context, peerCount int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected := make(chan struct{}, protocol.PartyCount)
	s.pollEachPeer(ctx, func(protocol.PartyID) bool {
		connected <- struct{}{}
		return true
	})
	for range peerCount {
		select {
		case <-connected:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
