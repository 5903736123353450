package logclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

const (
	maxChainPageSize = 4 << 20
	// maxPrefetchedPages bounds the pages that one walk requests ahead, and
	// maxLongWalks the walks that do so at a time.
	maxPrefetchedPages = 24
	maxLongWalks       = 2
	// headsAttemptCount covers the time by which a party publishes after another.
	headsAttemptCount = 5
)

// FetchHeads asks every party for the index of each key's last entry below size,
// which is 0 for an inactive key. The answers, by witness, have no proof.
func (c *Client) FetchHeads(ctx context.Context, size uint64, keyIDs []string) []Answer[[]uint64] {
	path := fmt.Sprintf("/heads/%d?keys=%s", size, strings.Join(keyIDs, ","))
	return fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]uint64, error) {
		backoff := wait.Backoff{Min: 25 * time.Millisecond, Max: time.Second}
		heads, err := c.fetchIndexes(ctx, source, path)
		for attempt := 1; errors.Is(err, ErrNotFound) && attempt < headsAttemptCount && backoff.Sleep(ctx) == nil; attempt++ {
			heads, err = c.fetchIndexes(ctx, source, path)
		}
		return heads, cmp.Or(err, checkHeadCount(heads, keyIDs))
	})
}

// FetchSignedHeads is FetchHeads with each party's signature, so that no proxy can lower a head.
// Parties of the fourth version cannot sign heads.
func (c *Client) FetchSignedHeads(ctx context.Context, size uint64, keyIDs []string) []Answer[[]uint64] {
	path := fmt.Sprintf("/heads/%d?keys=%s&signed", size, strings.Join(keyIDs, ","))
	return fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]uint64, error) {
		heads, err := fetchStatement[indexList](ctx, c, source, path, size, governance.FormatHeadsView(keyIDs))
		return heads.Indexes, cmp.Or(err, checkHeadCount(heads.Indexes, keyIDs))
	})
}

func checkHeadCount(heads []uint64, keyIDs []string) error {
	if len(heads) != len(keyIDs) {
		return fmt.Errorf("%w: %d heads for %d keys", ErrInvalid, len(heads), len(keyIDs))
	}
	return nil
}

// FindAgreedHead returns the highest head that three parties report, one of which
// is honest, and the parties that report a lower one.
func FindAgreedHead(answers []Answer[[]uint64], position int) (headIndex uint64, omitters receipt.WitnessSet, found bool) {
	reporters := map[uint64]receipt.WitnessSet{}
	for witness, answer := range answers {
		if answer.Err != nil {
			continue
		}
		reported := answer.Value[position]
		reporters[reported] = reporters[reported].With(witness)
		if reporters[reported].Count() >= protocol.WeakQuorum {
			headIndex, found = max(headIndex, reported), true
		}
	}
	for reported, witnesses := range reporters {
		if reported < headIndex {
			omitters |= witnesses
		}
	}
	return headIndex, omitters, found
}

type indexList struct{ Indexes []uint64 }

func (c *Client) fetchIndexes(ctx context.Context, source *party, path string) ([]uint64, error) {
	body, err := c.fetchPath(ctx, source, path, maxProofResponseSize)
	if err != nil {
		return nil, err
	}
	var response indexList
	err = json.Unmarshal(body, &response)
	return response.Indexes, markInvalid(err)
}

// ChainEntry is an entry whose inclusion at Index is verified.
type ChainEntry struct {
	Index uint64
	Data  []byte
}

// ChainRange selects the entry at FirstIndex and its predecessors by
// previous_index that are above AfterIndex. It also ends with the first entry
// that is not a request, or whose previous_index does not decrease.
type ChainRange struct {
	Checkpoint             receipt.Checkpoint
	FirstIndex, AfterIndex uint64
}

type chainPage struct {
	entries []ChainEntry
	// nextIndex starts the next page, unless it is at most AfterIndex.
	nextIndex uint64
}

// WalkChain passes the entries of chain to visit in pages, newest first.
func (c *Client) WalkChain(ctx context.Context, chain ChainRange, visit func([]ChainEntry) error) error {
	for allowsShort := false; chain.FirstIndex > chain.AfterIndex; {
		page, err := c.fetchChainPage(ctx, chain, allowsShort)
		// No party reads a full page from its archive in time. Short pages are only
		// the fallback, because with them a faulty party could slow down every walk.
		if err != nil && !allowsShort && ctx.Err() == nil {
			allowsShort = true
			continue
		} else if err != nil {
			return err
		}
		if err := visit(page.entries); err != nil || page.nextIndex <= chain.AfterIndex {
			return err
		}
		if chain.FirstIndex = page.nextIndex; allowsShort {
			continue
		}
		select {
		case c.longWalks <- struct{}{}:
			chain.FirstIndex, err = c.walkWithPrefetch(ctx, chain, visit)
			<-c.longWalks
		default:
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// chainStarts are the first indexes of the next pages, as source predicts them.
type chainStarts struct {
	indexes []uint64
	source  *party
}

type prefetchedPage struct {
	firstIndex uint64
	// predictor is nil if firstIndex is verified.
	predictor   *party
	waitForPage func() (chainPage, error)
}

// walkWithPrefetch visits pages for as long as the parties predict their starts
// correctly, and returns the index at which to continue. It demotes a party that predicts a wrong start or too few.
func (c *Client) walkWithPrefetch(ctx context.Context, chain ChainRange, visit func([]ChainEntry) error) (uint64, error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := make(chan prefetchedPage, maxPrefetchedPages-1) // One more page is requested while it waits for a slot.
	var lastPredictor *party                                 // valid once pages is closed
	requests.Go(func() {
		defer close(pages)
		lastPredictor = c.prefetchPages(ctx, chain, &requests, pages)
	})
	nextIndex := chain.FirstIndex
	for prefetched := range pages {
		if prefetched.firstIndex != nextIndex {
			prefetched.predictor.recordFailure()
			return nextIndex, nil
		}
		page, err := prefetched.waitForPage()
		if err != nil {
			return nextIndex, nil //nolint:nilerr // The caller requests the page again.
		}
		if err := visit(page.entries); err != nil {
			return 0, err
		}
		nextIndex = page.nextIndex
	}
	if nextIndex > chain.AfterIndex && lastPredictor != nil {
		lastPredictor.recordFailure()
	}
	return nextIndex, nil
}

// prefetchPages returns when no further start is known. Its result is the party that has stated that the chain has no more pages, or nil.
func (c *Client) prefetchPages(ctx context.Context, chain ChainRange, requests *sync.WaitGroup, pages chan<- prefetchedPage) *party {
	for starts := (chainStarts{indexes: []uint64{chain.FirstIndex}}); ; {
		for _, start := range starts.indexes {
			waitForPage := startFetch(requests, func() (chainPage, error) {
				return c.fetchChainPage(ctx, ChainRange{chain.Checkpoint, start, chain.AfterIndex}, false)
			})
			select {
			case pages <- prefetchedPage{start, starts.source, waitForPage}:
			case <-ctx.Done():
				return nil
			}
		}
		if starts.source != nil && len(starts.indexes) < protocol.MaxChainStarts {
			return starts.source
		}
		var err error
		if starts, err = c.fetchChainStarts(ctx, starts.indexes[len(starts.indexes)-1], chain.AfterIndex); err != nil {
			return nil // Without starts, the walk continues one page at a time.
		}
	}
}

// fetchChainStarts accepts only starts whose pages honest parties serve, or they would be demoted for refusing them.
func (c *Client) fetchChainStarts(ctx context.Context, firstIndex, afterIndex uint64) (chainStarts, error) {
	path := fmt.Sprintf("/chain-starts/%d/%d", firstIndex, afterIndex)
	return fetchFromAny(ctx, c, Sources{}, func(ctx context.Context, source *party) (chainStarts, error) {
		indexes, err := c.fetchIndexes(ctx, source, path)
		previous := firstIndex
		for position, index := range indexes {
			if position == protocol.MaxChainStarts || index >= previous || index <= afterIndex {
				return chainStarts{}, fmt.Errorf("%w: expected at most %d starts that descend from index %d and stay above %d", ErrInvalid, protocol.MaxChainStarts, firstIndex, afterIndex)
			}
			previous = index
		}
		return chainStarts{indexes, source}, err
	})
}

func (c *Client) fetchChainPage(ctx context.Context, chain ChainRange, allowsShort bool) (chainPage, error) {
	path := fmt.Sprintf("/chain/%d/%d/%d", chain.FirstIndex, chain.AfterIndex, chain.Checkpoint.Size)
	if allowsShort {
		path += "?short"
	}
	return fetchFromAny(ctx, c, Sources{}, func(ctx context.Context, source *party) (chainPage, error) {
		body, err := c.fetchPath(ctx, source, path, maxChainPageSize)
		if err != nil {
			return chainPage{}, err
		}
		page, err := verifyChainPage(body, chain, allowsShort)
		return page, markInvalid(err)
	})
}

// verifyChainPage derives each index from the entry before it, so a page that
// matches the checkpoint can omit nothing.
func verifyChainPage(input cryptobyte.String, chain ChainRange, allowsShort bool) (chainPage, error) {
	page := chainPage{nextIndex: chain.FirstIndex}
	var indexes []uint64
	var leafHashes [][32]byte
	for page.nextIndex > chain.AfterIndex && len(page.entries) < protocol.ChainPageSize {
		entry := ChainEntry{Index: page.nextIndex}
		if !input.ReadUint16LengthPrefixed((*cryptobyte.String)(&entry.Data)) {
			return chainPage{}, fmt.Errorf("chain page is truncated after %d entries", len(page.entries))
		}
		if allowsShort && len(entry.Data) == 0 && len(page.entries) > 0 {
			break
		}
		page.entries, page.nextIndex = append(page.entries, entry), 0
		indexes, leafHashes = append(indexes, entry.Index), append(leafHashes, receipt.HashLeaf(entry.Data))
		if request, err := receipt.ParseRequestEntry(entry.Data); err == nil && request.PreviousIndex < entry.Index {
			page.nextIndex = request.PreviousIndex
		}
	}
	slices.Reverse(indexes)
	slices.Reverse(leafHashes)
	_, err := multiproof.Verify(indexes, leafHashes, chain.Checkpoint.Size, input, chain.Checkpoint.Root)
	return page, err
}
