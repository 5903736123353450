package logclient

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// A run is a governance entry after the proposal fragments that precede it.
const (
	// typicalRunReads are an approvals entry, its one fragment, and the entry that shows that there is no other.
	typicalRunReads = 3
	// prefetchedRunCount takes one request to each party.
	prefetchedRunCount = protocol.PartyCount * protocol.MaxListedEntries / typicalRunReads
	// concurrentRunCount bounds the runs whose other entries are being fetched, one at a time.
	concurrentRunCount = 64
	maxEntryListSize   = 2 << 20
)

// visitRuns calls visit with the verified run that ends at each of the ascending indexes. It reads no
// tiles, whose budget audits can use up. It fails at rules that this program lacks.
func (c *Client) visitRuns(ctx context.Context, checkpoint receipt.Checkpoint, indexes []uint64, visit func(lastIndex uint64, run [][]byte) error) error {
	for part := range slices.Chunk(indexes, prefetchedRunCount) {
		prefetched := c.prefetchRuns(ctx, checkpoint, part)
		for batch := range slices.Chunk(part, concurrentRunCount) {
			runs, errs := make([][][]byte, len(batch)), make([]error, len(batch))
			var fetches sync.WaitGroup
			for i, index := range batch {
				fetches.Go(func() { runs[i], errs[i] = c.fetchRun(ctx, checkpoint, index, prefetched) })
			}
			fetches.Wait()
			for i, index := range batch {
				if errs[i] != nil {
					return fmt.Errorf("entry %d: %w", index, errs[i])
				}
				if err := visit(index, runs[i]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// fetchRun returns at least the entry at lastIndex, which may come from a single party.
func (c *Client) fetchRun(ctx context.Context, checkpoint receipt.Checkpoint, lastIndex uint64, prefetched map[uint64][]byte) (run [][]byte, err error) {
	if lastIndex >= checkpoint.Size {
		return nil, fmt.Errorf("%w: index %d is outside the tree of size %d", ErrInvalid, lastIndex, checkpoint.Size)
	}
	for offset := range lastIndex + 1 {
		entry := prefetched[lastIndex-offset]
		if entry == nil {
			if entry, err = c.fetchEntry(ctx, checkpoint, lastIndex-offset); err != nil {
				return nil, err
			}
		}
		if offset == 0 {
			if err := governance.CheckKnownRules(entry); err != nil {
				return nil, err
			}
		} else if len(entry) <= receipt.EntryHeaderSize || entry[0] != receipt.TypeProposal {
			break
		}
		run = slices.Insert(run, 0, entry)
	}
	return run, nil
}

// prefetchRuns returns verified entries by index. It asks each party at most once for a list, and leaves out what none supplies:
// those of the fourth version have no such route, and a list of archived entries can exceed a party's timeout.
func (c *Client) prefetchRuns(ctx context.Context, checkpoint receipt.Checkpoint, lastIndexes []uint64) map[uint64][]byte {
	var indexes []uint64
	for _, lastIndex := range lastIndexes {
		for offset := range min(typicalRunReads, lastIndex+1) {
			indexes = append(indexes, lastIndex-offset)
		}
	}
	slices.Sort(indexes)
	prefetched := map[uint64][]byte{}
	var mutex sync.Mutex // guards prefetched
	var requests sync.WaitGroup
	for listed := range slices.Chunk(slices.Compact(indexes), protocol.MaxListedEntries) {
		requests.Go(func() {
			entries, _ := fetchWithHedging(ctx, c.orderParties(Sources{}), c.timeout/10, false, make([]error, len(c.policy.Witnesses)),
				func(ctx context.Context, source *party) (map[uint64][]byte, error) {
					return c.fetchEntryList(ctx, source, checkpoint, listed)
				})
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(prefetched, entries)
		})
	}
	requests.Wait()
	return prefetched
}

func (c *Client) fetchEntryList(ctx context.Context, source *party, checkpoint receipt.Checkpoint, indexes []uint64) (map[uint64][]byte, error) {
	texts := make([]string, len(indexes))
	for i, index := range indexes {
		texts[i] = strconv.FormatUint(index, 10)
	}
	body, err := c.fetchPath(ctx, source, fmt.Sprintf("/entries/%d?indexes=%s", checkpoint.Size, strings.Join(texts, ",")), maxEntryListSize)
	if err != nil {
		return nil, err
	}
	entries, err := verifyEntryList(body, checkpoint, indexes)
	return entries, markInvalid(err)
}

// verifyEntryList returns the entries of a non-empty prefix of indexes.
func verifyEntryList(input cryptobyte.String, checkpoint receipt.Checkpoint, indexes []uint64) (map[uint64][]byte, error) {
	entries := map[uint64][]byte{}
	var leafHashes [][32]byte
	for {
		var entry cryptobyte.String
		if !input.ReadUint16LengthPrefixed(&entry) || entry.Empty() && len(entries) == 0 || !entry.Empty() && len(entries) == len(indexes) {
			return nil, fmt.Errorf("entry list is malformed after %d of %d entries", len(entries), len(indexes))
		}
		if entry.Empty() {
			_, err := multiproof.Verify(indexes[:len(entries)], leafHashes, checkpoint.Size, input, checkpoint.Root)
			return entries, err
		}
		entries[indexes[len(leafHashes)]] = entry
		leafHashes = append(leafHashes, receipt.HashLeaf(entry))
	}
}

// fetchEntry returns the entry at index, verified under checkpoint. It needs no tile.
func (c *Client) fetchEntry(ctx context.Context, checkpoint receipt.Checkpoint, index uint64) ([]byte, error) {
	return fetchFromAny(ctx, c, Sources{}, func(ctx context.Context, source *party) ([]byte, error) {
		entry, err := c.fetchPath(ctx, source, fmt.Sprintf("/entry/%d", index), maxEntrySize)
		if err != nil {
			return nil, err
		}
		proof, err := c.fetchProof(ctx, source, "inclusion", index, checkpoint.Size)
		if err != nil {
			return nil, err
		}
		return entry, markInvalid(checkpoint.VerifyInclusion(index, receipt.HashLeaf(entry), proof))
	})
}
