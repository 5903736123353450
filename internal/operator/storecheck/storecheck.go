// Package storecheck lets an operator check the store of a stopped replica
// against a published checkpoint, and open the commitments of its entries.
package storecheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const repairAdvice = "start the replica, which repairs its store, and check again once it is complete"

// CheckStore audits the stored entries, and checks the blocks, the archive, the stored tree,
// the request ID index, and the commitment and first payout of every request. It then checks that
// the store and reference are of one history. client, which may be nil, supplies
// the consistency proof if reference is larger than the store. progress may be nil.
func CheckStore(ctx context.Context, store *storage.Store, policy *receipt.Policy, reference receipt.Checkpoint,
	client *logclient.Client, progress io.Writer,
) (*audit.Summary, error) {
	if err := store.CheckFiles(ctx); err != nil {
		return nil, fmt.Errorf("%w; "+repairAdvice, err)
	}
	uncheckedObjectCount, err := store.CheckArchive(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w; "+repairAdvice, err)
	}
	// A mismatched block also fails the check of its entries, which would schedule no repair.
	absentCount, err := checkBlocks(ctx, store, uncheckedObjectCount == 0)
	if err != nil {
		return nil, err
	}
	head := receipt.Checkpoint{Origin: policy.Log.Name}
	head.Size, head.Root = store.GetTreeHead()
	reader := store.NewReader(ctx, storage.ReachBackground)
	replacements := &replacementCheck{store: reader}
	var skippedMessageCount atomic.Uint64
	summary, err := audit.CheckEntries(ctx, policy, head, func(_ context.Context, bundleIndex uint64) ([][]byte, error) {
		return readBundle(store, store.NewReader(ctx, storage.ReachBackground), replacements, &skippedMessageCount, bundleIndex*logclient.TileWidth, min((bundleIndex+1)*logclient.TileWidth, head.Size))
	}, progress)
	if err != nil {
		return nil, err
	}
	if root, err := checkUpperNodes(reader, 0, head.Size); err != nil {
		return nil, err
	} else if root != head.Root {
		return nil, fmt.Errorf("the entries have root %x, the stored tree head has %x", root, head.Root)
	}
	warnings, err := replacements.listWarnings()
	if err != nil {
		return nil, err
	}
	summary.Warnings = append(summary.Warnings, warnings...)
	if uncheckedObjectCount > 0 {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("%d objects of the archive were not checked, because it is not configured or gave no answer", uncheckedObjectCount))
	}
	if absentCount > 0 {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("%d blocks were not checked, because they are archived or not fetched yet", absentCount))
	}
	if count := skippedMessageCount.Load(); count > 0 {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("%d messages were not checked, because neither the store nor its archive supplied them", count))
	}
	if err := checkHistory(ctx, store, head, reference, client); err != nil {
		return nil, err
	}
	if skippedCount, err := CheckLimits(ctx, store); err != nil {
		return nil, err
	} else if skippedCount > 0 {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("%d requests were not checked against their spending limits, because the store lacks their messages", skippedCount))
	}
	// The reads above take a damaged record from the archive without an error.
	if err := cmp.Or(store.CheckSummaries(ctx), store.CheckCorruptRanges()); err != nil {
		return nil, fmt.Errorf("%w; "+repairAdvice, err)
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
		if storedRoot, err = store.NewReader(ctx, storage.ReachBackground).ReadSubtreeHash(0, reference.Size); err != nil {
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
func readBundle(store *storage.Store, reader *storage.Reader, replacements *replacementCheck, skippedMessageCount *atomic.Uint64, begin, end uint64) ([][]byte, error) {
	entries, leafHashes := make([][]byte, end-begin), make([][32]byte, end-begin)
	for index := begin; index < end; index++ {
		entry, err := reader.ReadEntry(index)
		if err != nil {
			return nil, err
		}
		entries[index-begin], leafHashes[index-begin] = entry, receipt.HashLeaf(entry)
		if err := errors.Join(checkNode(reader, index, index+1, leafHashes[index-begin]), checkAttachment(reader, replacements, skippedMessageCount, index), checkRequestID(store, index, entry)); err != nil {
			return nil, err
		}
	}
	return entries, checkNode(reader, begin, end, receipt.HashTree(leafHashes))
}

// checkAttachment passes over a message that neither the store nor its archive supplies.
func checkAttachment(store *storage.Reader, replacements *replacementCheck, skippedCount *atomic.Uint64, index uint64) error {
	records, err := store.ReadRecords([]uint64{index})
	if errors.Is(err, storage.ErrMessageUnavailable) {
		skippedCount.Add(1)
		return nil
	}
	if err == nil && records[0].Entry[0] == receipt.TypeRequest {
		_, err = OpenRecord(index, records[0])
	}
	if err != nil {
		return err
	}
	return replacements.addRecord(index, records[0])
}

func checkRequestID(store *storage.Store, index uint64, entry []byte) error {
	requestID := receipt.ParseRequestID(entry)
	if requestID == nil {
		return nil
	}
	isIndexed, err := store.IsIndexed(index, requestID)
	if err == nil && !isIndexed {
		err = fmt.Errorf("the request ID index does not map %q to entry %d; delete store/ids, which the next start builds again", requestID, index)
	}
	return err
}

func checkNode(store *storage.Reader, begin, end uint64, expected [32]byte) error {
	stored, err := store.ReadSubtreeHash(begin, end)
	if err == nil && stored != expected {
		err = fmt.Errorf("the stored hash of entries [%d, %d) is %x, expected %x", begin, end, stored, expected)
	}
	return err
}

// checkUpperNodes checks the stored nodes above the bundles, and returns the
// hash of [begin, end).
func checkUpperNodes(store *storage.Reader, begin, end uint64) ([32]byte, error) {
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

// checkBlocks reads every block, which verifies its checksums, and checks that the blocks form a hash
// chain. It continues after the first failure, because the repair of mismatched blocks starts at the highest.
// If isArchiveChecked is true, absentCount omits the blocks that the archive has.
func checkBlocks(ctx context.Context, store *storage.Store, isArchiveChecked bool) (absentCount uint64, firstErr error) {
	parent := new(protocol.Digest) // nil after an absent or corrupt block
	for height := uint64(1); height <= store.GetHeight() && ctx.Err() == nil; height++ {
		finalized, _, err := store.ReadBlock(height)
		if errors.Is(err, storage.ErrMessageUnavailable) {
			if !isArchiveChecked || !store.IsBlockInArchive(height) {
				absentCount++
			}
			parent = nil
			continue
		} else if err != nil {
			firstErr, parent = cmp.Or(firstErr, fmt.Errorf("block %d: %w", height, err)), nil
			continue
		}
		if parent != nil && finalized.Block.Parent != *parent {
			firstErr = cmp.Or(firstErr, fmt.Errorf("block %d has parent %v, expected %v", height, finalized.Block.Parent, *parent))
			store.CheckBlock(height - 1)
		}
		parent = new(finalized.Block.ComputeDigest())
	}
	return absentCount, cmp.Or(firstErr, ctx.Err())
}
