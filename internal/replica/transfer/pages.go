package transfer

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// maxPageRequests is 6 MiB in flight, which fills 1 Gbit/s at a round trip of 50 ms.
const maxPageRequests = 12

// pageDownload gets the pages of one snapshot after another, until it has all of one. The peers keep a
// snapshot for only a few seconds, but the next shares most pages with it, so each attempt needs fewer.
// Each page comes from the fastest peer, so the one that has sent the list cannot delay the download.
type pageDownload struct {
	// mutex is held during an attempt, and guards the fields below.
	mutex sync.Mutex
	// pages has those of the snapshot of height that have arrived.
	height uint64
	pages  map[protocol.Digest]*paged.Page
}

// waitUntilIdle returns once the running attempt, if any, has ended.
func (d *pageDownload) waitUntilIdle() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
}

// fetchPages returns encoded, which is authenticated, with its pages. It returns nil if another attempt is
// running, or was for a later snapshot, whose pages a peer could otherwise displace by delaying an old one.
func (d *pageDownload) fetchPages(ctx context.Context, peers storage.Source, store *storage.Store, height uint64, encoded []byte) (*paged.Snapshot, error) {
	digests, err := storage.ListPageDigests(encoded)
	if err != nil || !d.mutex.TryLock() {
		return nil, err
	}
	defer d.mutex.Unlock()
	if height < d.height {
		return nil, nil
	}
	d.height = height
	var distinct []protocol.Digest
	earlier := d.pages
	d.pages = make(map[protocol.Digest]*paged.Page, len(digests))
	for _, digest := range digests {
		if _, isListed := d.pages[digest]; !isListed {
			distinct, d.pages[digest] = append(distinct, digest), earlier[digest]
		}
	}
	pages := make([]*paged.Page, len(distinct))
	// A failure starts no further request, and cancels none whose response is on its way.
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(maxPageRequests)
	for i, digest := range distinct {
		if pages[i] = d.pages[digest]; pages[i] != nil {
			continue
		}
		group.Go(func() (err error) {
			if failed.Err() != nil {
				return failed.Err()
			}
			if pages[i] = store.FindPage(digest); pages[i] == nil {
				pages[i], err = storage.FetchPage(ctx, peers, digest)
			}
			return err
		})
	}
	err = group.Wait()
	for i, digest := range distinct {
		d.pages[digest] = pages[i]
	}
	if err != nil {
		return nil, err
	}
	return &paged.Snapshot{Root: encoded, Pages: pages}, nil
}
