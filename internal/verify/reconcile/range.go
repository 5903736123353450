package reconcile

import (
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	// publicationTimeout bounds the wait for a checkpoint that covers a receipt. The parties
	// return a receipt before they publish its checkpoint, and a cache delays that further.
	publicationTimeout      = 15 * time.Second
	publicationPollInterval = 100 * time.Millisecond
)

// Selection names a day or a range of indexes.
type Selection struct {
	// Day is any time of the day, in its time zone, or the zero value.
	Day  time.Time
	From uint64
	// To is the first index after the range, or nil for the end of the log.
	To *uint64
}

// Range is the entries from index From up to, but not including, index To.
type Range struct {
	Origin string `json:"origin"`
	From   uint64 `json:"from"`
	To     uint64 `json:"to"`
	// IsFinal is false if later entries can still belong to the selection.
	IsFinal bool `json:"is_final"`
}

type logRange struct {
	Range
	client     *logclient.Client
	selection  Selection
	checkpoint receipt.Checkpoint
	tree       *logclient.Tree
}

func openRange(ctx context.Context, client *logclient.Client, selection Selection) (*logRange, error) {
	target, err := audit.SelectTarget(ctx, client, nil)
	if err != nil {
		return nil, err
	}
	size := target.Checkpoint.Size
	r := &logRange{Range: Range{Origin: target.Checkpoint.Origin, From: selection.From, To: size}, client: client, selection: selection, checkpoint: target.Checkpoint.Checkpoint}
	if r.tree, err = client.OpenTree(ctx, target.Checkpoint.Checkpoint, target.Sources); err != nil {
		return nil, err
	}
	if selection.To != nil {
		r.To, r.IsFinal = *selection.To, true
	}
	if !selection.Day.IsZero() {
		// Dates are compared because a change to daylight saving time can skip midnight.
		day := selection.Day.Format(time.DateOnly)
		formatDate := func(loggedAt time.Time) string { return loggedAt.In(selection.Day.Location()).Format(time.DateOnly) }
		if r.From, err = r.findTime(ctx, size, func(loggedAt time.Time) bool { return formatDate(loggedAt) >= day }); err != nil {
			return nil, err
		}
		if r.To, err = r.findTime(ctx, size, func(loggedAt time.Time) bool { return formatDate(loggedAt) > day }); err != nil {
			return nil, err
		}
		r.IsFinal = r.To < size
	}
	if err := target.CheckAge(); err != nil && !r.IsFinal {
		return nil, err
	}
	if r.From > r.To || r.To > size {
		return nil, fmt.Errorf("the range from index %d to %d is reversed or exceeds the published log of %d entries", r.From, r.To, size)
	}
	return r, nil
}

// extendToSize takes a size that the log is proven to have. While entries below it are not
// published and can still belong to the selection, it selects the range from a later checkpoint.
func (r *logRange) extendToSize(ctx context.Context, size uint64) error {
	for start := time.Now(); !r.IsFinal && r.checkpoint.Size < size; {
		if time.Since(start) > publicationTimeout {
			return fmt.Errorf("the log has at least %d entries, but after %s only %d are published; repeat the command", size, publicationTimeout, r.checkpoint.Size)
		}
		if err := wait.SleepFor(ctx, publicationPollInterval); err != nil {
			return err
		}
		later, err := openRange(ctx, r.client, r.selection)
		if err != nil {
			return err
		}
		if later.checkpoint.Size > r.checkpoint.Size {
			*r = *later
		}
	}
	return nil
}

// findTime returns the first index whose timestamp satisfies isReached, or size.
func (r *logRange) findTime(ctx context.Context, size uint64, isReached func(time.Time) bool) (found uint64, err error) {
	found = uint64(sort.Search(int(size), func(index int) bool {
		var entries [][]byte
		var timestampMS uint64
		if err == nil {
			entries, err = r.tree.FetchBundle(ctx, uint64(index/logclient.TileWidth))
		}
		if err == nil {
			_, timestampMS, err = receipt.ParseEntryHeader(entries[index%logclient.TileWidth])
		}
		return isReached(time.UnixMilli(int64(timestampMS)))
	}))
	return found, err
}

// visitEntries calls visit with each verified entry of the range, in order. If followedNames has keys
// or namespaces, it may leave out all but their requests.
func (r *logRange) visitEntries(ctx context.Context, followedNames []string, visit func(index uint64, entry []byte) error) error {
	visitBundle := func(firstIndex uint64, entries [][]byte) error {
		for offset, entry := range entries {
			if err := visit(firstIndex+uint64(offset), entry); err != nil {
				return fmt.Errorf("entry %d: %w", firstIndex+uint64(offset), err)
			}
		}
		return nil
	}
	if len(followedNames) > 0 {
		search := &logclient.ChainSearch{Checkpoint: r.checkpoint, Names: followedNames, FirstIndex: r.From, ScanLength: r.To - r.From}
		if entries, err := r.client.SearchChains(ctx, search); err == nil {
			for i := 0; i < len(entries) && entries[i].Index < r.To && err == nil; i++ {
				err = visitBundle(entries[i].Index, [][]byte{entries[i].Data})
			}
			return err
		}
	}
	return r.tree.ScanBundles(ctx, r.From, r.To, visitBundle)
}
