package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

const (
	// A pending member takes a snapshot that is minSnapshotEntryDistance entries ahead.
	minSnapshotEntryDistance = 1 << 20
	// maxReplayEntryDistance bounds a replay to about 330 MB. The entries below a snapshot are fetched in the background.
	maxReplayEntryDistance = 1 << 22
	// maxReplayBytes is the size of a request in its envelope's frame up to which replaying
	// blocks is as fast. A snapshot needs the entries, which take about half of that.
	maxReplayBytes = 160
	// minSavedBytes take 8 s at 100 Mbit/s. A smaller saving is not worth the restart and the backfill.
	minSavedBytes     = 96 << 20
	offerPollInterval = time.Second
)

// offerTally holds the snapshots that each party last offered.
type offerTally struct {
	mutex  sync.Mutex
	offers [protocol.PartyCount + 1][]storage.SnapshotInfo
	// lastAbsentHeights has the highest old block that each party lacks.
	lastAbsentHeights [protocol.PartyCount + 1]uint64
}

func (t *offerTally) recordAbsence(party protocol.PartyID, lastAbsentHeight uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastAbsentHeights[party] = lastAbsentHeight
}

// isReplayBlocked reports whether all peers but two, which may be faulty, lack a block above ownHeight.
func (t *offerTally) isReplayBlocked(ownHeight uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peerCount := 0
	for _, height := range t.lastAbsentHeights {
		if height > ownHeight {
			peerCount++
		}
	}
	return peerCount >= protocol.Quorum-1
}

// recordOffers returns the highest of party's offers that three parties make.
func (t *offerTally) recordOffers(party protocol.PartyID, received []*wire.SnapshotOffer) (agreed storage.SnapshotInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.offers[party] = nil
	for _, offer := range received[:min(len(received), storage.RetainedSnapshotCount+1)] {
		info := storage.SnapshotInfo{Height: offer.Height, TreeSize: offer.TreeSize, ByteCount: offer.ByteCount}
		copy(info.Digest[:], offer.Digest)
		t.offers[party] = append(t.offers[party], info)
		partyCount := 0
		for _, offers := range t.offers {
			if slices.Contains(offers, info) {
				partyCount++
			}
		}
		if partyCount >= protocol.WeakQuorum && info.Height > agreed.Height {
			agreed = info
		}
	}
	return agreed
}

// isFarAhead reports whether installing a snapshot is quicker than replaying the blocks
// up to it, or whether the peers may have archived those.
func (s *Service) isFarAhead(height, treeSize uint64, store pendingStore) bool {
	ownHeight := store.GetHeight()
	if height >= ownHeight+storage.RetainedBlockCount || height > ownHeight && treeSize >= store.GetSize()+maxReplayEntryDistance {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entryCount := treeSize - min(treeSize, store.GetSize())
	// A pending member cannot replay blocks.
	if s.isPending {
		return height > ownHeight && entryCount >= minSnapshotEntryDistance
	}
	return s.replaySizes.estimateFrameBytes(ownHeight, height) >= float64(minSavedBytes+maxReplayBytes*entryCount)
}

func (s *Service) recordHeaders(blocks []protocol.FinalizedBlock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaySizes.addHeaders(blocks)
}

// recordEnvelopes measures the compression of the replayed envelopes, and counts the range for the window.
func (s *Service) recordEnvelopes(envelopes []*protocol.Envelope) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(envelopes) > 0 {
		s.fetchedRanges.addRange(time.Now(), s.getTargetLatency())
	}
	s.replaySizes.addEnvelopes(envelopes)
}

// WaitForSnapshot returns the arguments of storage.InstallSnapshot for a snapshot that three
// parties offer and that is far ahead of store, or nil once ctx has ended. It asks only while isBehind, or while a block is reported as blocked.
func (s *Service) WaitForSnapshot(ctx context.Context, store *storage.Store, isBehind func() bool) *paged.Snapshot {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var tally offerTally
	download := new(pageDownload)
	fetched := make(chan *paged.Snapshot, protocol.PartyCount)
	s.pollEachPeer(ctx, func(peer protocol.PartyID) bool {
		if !isBehind() && s.blockedCount.Load() == 0 {
			return false
		}
		snapshot := s.pollSnapshots(ctx, store, peer, &tally, download)
		if snapshot != nil {
			fetched <- snapshot
		}
		return snapshot != nil
	})
	select {
	case snapshot := <-fetched:
		return snapshot
	case <-ctx.Done():
		return nil
	}
}

// waitForConnection lets the first poll follow the handshake at once. One that failed for
// lack of a connection would leave a new replica replaying blocks until the next.
func (s *Service) waitForConnection(ctx context.Context, peer protocol.PartyID) error {
	for {
		s.mutex.Lock()
		conn, connected := s.peers[peer].conn, s.connected
		s.mutex.Unlock()
		if conn != nil {
			return ctx.Err()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-connected:
		}
	}
}

// pollEachPeer repeats poll for each peer until it returns true or ctx ends. Each peer
// has its own goroutine, so that none can delay another.
func (s *Service) pollEachPeer(ctx context.Context, poll func(protocol.PartyID) (isDone bool)) {
	for _, peer := range protocol.AllParties.ListMembers() {
		go func() {
			for s.waitForConnection(ctx, peer) == nil && !poll(peer) {
				_ = wait.SleepFor(ctx, offerPollInterval)
			}
		}()
	}
}

func (s *Service) fetchOffers(ctx context.Context, peer protocol.PartyID) (*wire.StoreResponse, error) {
	return s.fetchFromPeer(ctx, peer, &wire.StoreRequest{Body: &wire.StoreRequest_ListSnapshots{ListSnapshots: true}})
}

func (s *Service) pollSnapshots(ctx context.Context, store *storage.Store, peer protocol.PartyID, tally *offerTally, download *pageDownload) *paged.Snapshot {
	download.waitUntilIdle()
	response, err := s.fetchOffers(ctx, peer)
	if err != nil {
		return nil
	}
	agreed := tally.recordOffers(peer, response.Snapshots)
	tally.recordAbsence(peer, response.LastAbsentHeight)
	isNeeded := func() bool {
		isBlocked := s.blockedCount.Load() > 0 || tally.isReplayBlocked(store.GetHeight())
		return s.isFarAhead(agreed.Height, agreed.TreeSize, store) || agreed.Height > store.GetHeight() && isBlocked
	}
	if !isNeeded() {
		return nil
	}
	encoded, err := s.fetchSnapshot(ctx, peer, agreed)
	if err != nil {
		if ctx.Err() == nil {
			s.logger.Warn("cannot fetch the agreed snapshot", "peer", peer, "height", agreed.Height, "error", err)
		}
		return nil
	}
	snapshot, err := download.fetchPages(ctx, s, store, agreed.Height, encoded)
	if err != nil && ctx.Err() == nil {
		s.logger.Info("the peers lack a page of the agreed snapshot; continuing with a later snapshot", "height", agreed.Height, "cause", err)
	}
	// peer can delay the download until the store has replayed the blocks, and many more.
	if !isNeeded() {
		return nil
	}
	return snapshot
}

func (s *Service) fetchSnapshot(ctx context.Context, peer protocol.PartyID, agreed storage.SnapshotInfo) (snapshot []byte, err error) {
	for uint64(len(snapshot)) < agreed.ByteCount {
		piece := &wire.SnapshotPiece{Height: agreed.Height, Offset: uint64(len(snapshot))}
		response, err := s.fetchFromPeer(ctx, peer, &wire.StoreRequest{Body: &wire.StoreRequest_SnapshotPiece{SnapshotPiece: piece}})
		if err != nil {
			return nil, err
		}
		records, err := DecodeRecords(response.Records, 1)
		if len(records) == 0 || len(records[0]) == 0 {
			return nil, errors.Join(fmt.Errorf("the response has no bytes at offset %d", piece.Offset), err)
		}
		snapshot = append(snapshot, records[0]...)
	}
	if digest := protocol.Digest(sha256.Sum256(snapshot)); digest != agreed.Digest {
		return nil, fmt.Errorf("the snapshot has digest %s, expected %s", digest, agreed.Digest)
	}
	return snapshot, nil
}
