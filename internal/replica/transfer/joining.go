package transfer

import (
	"context"
	"slices"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// WaitUntilNear returns true once five parties have each offered no snapshot that is far
// ahead of store, so that two faulty ones can neither cause nor prevent it. It returns
// false once ctx has ended.
func (s *Service) WaitUntilNear(ctx context.Context, store *storage.Store) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmations := make(chan struct{}, protocol.PartyCount)
	s.pollEachPeer(ctx, func(peer protocol.PartyID) bool {
		isNear := s.isPeerNear(ctx, store, peer)
		if isNear {
			confirmations <- struct{}{}
		}
		return isNear
	})
	for range protocol.Quorum {
		select {
		case <-confirmations:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (s *Service) isPeerNear(ctx context.Context, store *storage.Store, peer protocol.PartyID) bool {
	response, err := s.fetchOffers(ctx, peer)
	return err == nil && !slices.ContainsFunc(response.Snapshots, func(offer *wire.SnapshotOffer) bool {
		return s.isFarAhead(offer.Height, offer.TreeSize, store)
	})
}
