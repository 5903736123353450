package history

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

const (
	bundleSize = 256
	// downloadWindow is the number of bundles in flight to one party.
	downloadWindow = 8
)

// bundle is the result of downloading one entry bundle.
type bundle struct {
	entries, leafHashes [][]byte
	err                 error
}

// checkFinalLogs compares each honest party's log with every observed tree head.
// Equal roots mean equal entries, so only one party's entries are interpreted.
func (c *Checker) checkFinalLogs(ctx context.Context) {
	honest := c.config.Honest.ListMembers()
	forEachParty := func(action func(protocol.PartyID)) {
		var parties sync.WaitGroup
		for _, party := range honest {
			parties.Go(func() { action(party) })
		}
		parties.Wait()
	}
	// The second wait reports a failure of this one.
	forEachParty(func(party protocol.PartyID) { _ = c.waitForSize(ctx, party, 1) })
	c.mutex.Lock()
	heads := maps.Clone(c.heads)
	c.mutex.Unlock()
	size := slices.Max(append(slices.Collect(maps.Keys(heads)), 1))
	forEachParty(func(party protocol.PartyID) {
		err := c.waitForSize(ctx, party, size)
		if err == nil && party == honest[0] {
			scan := newLogScan(c)
			if err = c.downloadLog(ctx, party, size, heads, scan.checkEntries); err == nil {
				scan.checkRemainingRecords()
			}
		} else if err == nil {
			err = c.downloadLog(ctx, party, size, heads, func(uint64, [][]byte) {})
		}
		if err != nil {
			c.addViolation(LostRequest, "%s does not serve the log of size %d: %v", party, size, err)
		}
	})
}

// retryUntilDone calls action until it succeeds or ctx ends, and returns its last error before that.
func retryUntilDone(ctx context.Context, action func() error) error {
	err := action()
	for err != nil && sleepFor(ctx, pollInterval) {
		if next := action(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}

func (c *Checker) waitForSize(ctx context.Context, party protocol.PartyID, size uint64) error {
	return retryUntilDone(ctx, func() error {
		head, err := c.fetchCheckpoint(ctx, party)
		if err == nil && head.size < size {
			return fmt.Errorf("its checkpoint has size %d", head.size)
		}
		return err
	})
}

// downloadLog passes the party's first size entries to visit, in order.
func (c *Checker) downloadLog(ctx context.Context, party protocol.PartyID, size uint64, heads map[uint64]observedHead, visit func(firstIndex uint64, entries [][]byte)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tree := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(0)
	var pending []chan bundle
	for nextIndex := uint64(0); tree.End() < size; pending = pending[1:] {
		for ; nextIndex < size && len(pending) < downloadWindow; nextIndex += bundleSize {
			result, number, width := make(chan bundle, 1), nextIndex/bundleSize, min(bundleSize, size-nextIndex)
			pending = append(pending, result)
			go func() { result <- c.fetchBundle(ctx, party, number, width) }()
		}
		fetched := <-pending[0]
		if fetched.err != nil {
			return fetched.err
		}
		visit(tree.End(), fetched.entries)
		for _, leafHash := range fetched.leafHashes {
			if err := tree.Append(leafHash, nil); err != nil {
				return err
			}
			if head, isObserved := heads[tree.End()]; isObserved {
				if root, err := tree.GetRootHash(nil); err != nil || !bytes.Equal(root, head.root[:]) {
					c.addViolation(ForkedLog, "size %d has root %x (%s), but root %x in the final log of %s", tree.End(), head.root, head.source, root, party)
				}
			}
		}
	}
	return nil
}

func formatBundlePath(number, width uint64) string {
	path := fmt.Sprintf("%03d", number%1000)
	for number /= 1000; number > 0; number /= 1000 {
		path = fmt.Sprintf("x%03d/%s", number%1000, path)
	}
	if width < bundleSize {
		path += fmt.Sprintf(".p/%d", width)
	}
	return "/tile/entries/" + path
}

func (c *Checker) fetchBundle(ctx context.Context, party protocol.PartyID, number, width uint64) (result bundle) {
	path := formatBundlePath(number, width)
	var input, entry cryptobyte.String
	result.err = retryUntilDone(ctx, func() (err error) {
		input, err = c.fetchPath(ctx, party, path)
		return err
	})
	if result.err != nil {
		return result
	}
	for range width {
		if input.ReadUint16LengthPrefixed(&entry) {
			result.entries, result.leafHashes = append(result.entries, entry), append(result.leafHashes, rfc6962.DefaultHasher.HashLeaf(entry))
		}
	}
	if uint64(len(result.entries)) != width || !input.Empty() {
		result.err = fmt.Errorf("%s has %d entries and %d further bytes, expected %d entries", path, len(result.entries), len(input), width)
	}
	return result
}
