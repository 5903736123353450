package transfer

import (
	"context"
	"slices"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// pendingStore is the store of a replica that may take a snapshot.
type pendingStore interface {
	GetHeight() uint64
	GetSize() uint64
	GetUnindexedPrefix() (size uint64, root [32]byte)
}

// WaitUntilNear returns true once five parties have each offered no snapshot that is far
// ahead of store, so that two faulty ones can neither cause nor prevent it. It returns
// false once ctx has ended.
//
// While store is a joiner, no other joiner counts among the five. So successive changes
// of membership cannot retire the last parties that have the old entries.
func (s *Service) WaitUntilNear(ctx context.Context, store pendingStore) bool {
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

func (s *Service) isPeerNear(ctx context.Context, store pendingStore, peer protocol.PartyID) bool {
	response, err := s.fetchOffers(ctx, peer)
	if unindexedSize, _ := store.GetUnindexedPrefix(); err != nil || unindexedSize > 0 && response.IsJoiner {
		return false
	}
	return !slices.ContainsFunc(response.Snapshots, func(offer *wire.SnapshotOffer) bool {
		return s.isFarAhead(offer.Height, offer.TreeSize, store)
	})
}
