// Package storecheck lets an operator check the store of a stopped replica
// against a published checkpoint, and open the commitments of its entries.
package storecheck

import (
	"context"
	"fmt"
	"io"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// CheckStore audits the stored entries, and checks the blocks, the stored tree,
// the request ID index and the commitment of every request. It then checks that
// the store and reference are of one history. client, which may be nil, supplies
// the consistency proof if reference is larger than the store. progress may be nil.
func CheckStore(ctx context.Context, store *storage.Store, policy *receipt.Policy, reference receipt.Checkpoint,
	client *logclient.Client, progress io.Writer,
) (*audit.Summary, error) {
	head := receipt.Checkpoint{Origin: policy.Log.Name}
	head.Size, head.Root = store.GetTreeHead()
	summary, err := audit.CheckEntries(ctx, policy, head, func(_ context.Context, bundleIndex uint64) ([][]byte, error) {
		return readBundle(store, bundleIndex*logclient.TileWidth, min((bundleIndex+1)*logclient.TileWidth, head.Size))
	}, progress)
	if err != nil {
		return nil, err
	}
	if root, err := checkUpperNodes(store, 0, head.Size); err != nil {
		return nil, err
	} else if root != head.Root {
		return nil, fmt.Errorf("the entries have root %x, the stored tree head has %x", root, head.Root)
	}
	if err := checkBlocks(ctx, store); err != nil {
		return nil, err
	}
	if err := checkHistory(ctx, store, head, reference, client); err != nil {
		return nil, err
	}
	if skippedCount, err := CheckLimits(ctx, store); err != nil {
		return nil, err
	} else if skippedCount > 0 {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("%d requests were not checked against their spending limits, because the store lacks their messages", skippedCount))
	}
	if head.Size < reference.Size {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("the store lacks the last %d entries of the checkpoint", reference.Size-head.Size))
	} else if head.Size > reference.Size {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("the checkpoint does not cover the last %d entries of the store", head.Size-reference.Size))
	}
	return summary, nil
}

func checkHistory(ctx context.Context, store *storage.Store, head, reference receipt.Checkpoint, client *logclient.Client) error {
	storedRoot, publishedRoot := head.Root, reference.Root
	switch {
	case reference.Size <= head.Size:
		var err error
		if storedRoot, err = store.ReadSubtreeHash(0, reference.Size); err != nil {
			return err
		}
	case client == nil:
		return fmt.Errorf("the checkpoint has size %d, but the store has only %d entries", reference.Size, head.Size)
	default:
		prefix, err := client.FetchPrefix(ctx, head, reference, logclient.Sources{})
		if err != nil {
			return fmt.Errorf("prove consistency of sizes %d and %d: %w", head.Size, reference.Size, err)
		}
		publishedRoot = prefix.Root
	}
	if storedRoot != publishedRoot {
		return fmt.Errorf("at size %d the store has root %x, the published log has %x", min(head.Size, reference.Size), storedRoot, publishedRoot)
	}
	return nil
}

// readBundle returns the entries [begin, end) after checking the stored hashes
// of each and of all together, and the private data of the requests.
func readBundle(store *storage.Store, begin, end uint64) ([][]byte, error) {
	indexes := make([]uint64, 0, end-begin)
	for index := begin; index < end; index++ {
		indexes = append(indexes, index)
	}
	records, err := store.ReadRecords(indexes)
	if err != nil {
		return nil, err
	}
	entries, leafHashes := make([][]byte, len(records)), make([][32]byte, len(records))
	for i, record := range records {
		entries[i], leafHashes[i] = record.Entry, receipt.HashLeaf(record.Entry)
		if err := checkNode(store, indexes[i], indexes[i]+1, leafHashes[i]); err != nil {
			return nil, err
		}
		if requestID := receipt.ParseRequestID(record.Entry); requestID != nil {
			if err := checkRequest(store, indexes[i], requestID, record); err != nil {
				return nil, err
			}
		}
	}
	return entries, checkNode(store, begin, end, receipt.HashTree(leafHashes))
}

// checkRequest checks a request entry or a cancellation entry.
func checkRequest(store *storage.Store, index uint64, requestID []byte, record storage.Record) error {
	if record.Entry[0] == receipt.TypeRequest {
		if _, err := openRecord(index, record); err != nil {
			return err
		}
	}
	indexed, found, err := store.FindRequest(requestID)
	if err == nil && (!found || indexed != index) {
		err = fmt.Errorf("the request ID index does not map %q to entry %d", requestID, index)
	}
	return err
}

func checkNode(store *storage.Store, begin, end uint64, expected [32]byte) error {
	stored, err := store.ReadSubtreeHash(begin, end)
	if err == nil && stored != expected {
		err = fmt.Errorf("the stored hash of entries [%d, %d) is %x, expected %x", begin, end, stored, expected)
	}
	return err
}

// checkUpperNodes checks the stored nodes above the bundles, and returns the
// hash of [begin, end).
func checkUpperNodes(store *storage.Store, begin, end uint64) ([32]byte, error) {
	if end-begin <= logclient.TileWidth {
		return store.ReadSubtreeHash(begin, end)
	}
	middle := begin + receipt.GetSplitSize(end-begin)
	left, err := checkUpperNodes(store, begin, middle)
	if err != nil {
		return left, err
	}
	right, err := checkUpperNodes(store, middle, end)
	if err != nil {
		return right, err
	}
	hash := receipt.HashChildren(left, right)
	return hash, checkNode(store, begin, end, hash)
}

// checkBlocks reads every block, which verifies its checksums, and checks that
// the blocks form a hash chain.
func checkBlocks(ctx context.Context, store *storage.Store) error {
	var parent protocol.Digest
	for height := uint64(1); height <= store.GetHeight() && ctx.Err() == nil; height++ {
		finalized, _, err := store.ReadBlock(height)
		if err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		if finalized.Block.Parent != parent {
			return fmt.Errorf("block %d has parent %v, expected %v", height, finalized.Block.Parent, parent)
		}
		parent = finalized.Block.ComputeDigest()
	}
	return ctx.Err()
}
