package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// A followed namespace has one keyState, whose CompleteSize is its whole position: nothing is kept for
// each of its keys. The unread entries come from the keys' chains if that costs less than a scan of
// the log, as for a small namespace in a busy log, and otherwise from that scan.

// The costs of reading chains, in entries of a scan that download as many bytes or take as long.
const (
	// pageCost is that of asking all parties about up to protocol.KeysPerHeadPage keys, and keysPerCost keys add 1.
	pageCost, keysPerCost = 40, 4
	walkCost              = 100
	entryCost             = 4
	// maxWalksCost bounds the heads and entries that are held in memory until all chains are read.
	maxWalksCost = 2_000_000
	// A scan tries the chains again after scanLengthFactor times the most that they can cost.
	scanLengthFactor = 10
)

var errScanIsCheaper = errors.New("the chains cost more than a scan")

func (k *keyState) isNamespace() bool { return strings.HasSuffix(k.ID, protocol.NamespaceSuffix) }

// pollNamespace starts to read namespace, unless it is being read.
func (f *keyFollower) pollNamespace(ctx context.Context, checkpoint receipt.Checkpoint, acceptedAt time.Time, namespace *keyState, reload task) {
	if !f.waitUntilMatching(ctx, reload) {
		return
	}
	namespace.walkTask.startUnlessRunning(func() {
		reader := &namespaceReader{keyFollower: f, namespace: namespace, log: f.client.Load(), checkpoint: checkpoint}
		reader.prefix, _ = protocol.CutNamespace(namespace.ID)
		err := reader.readEntries(ctx)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if namespace.err = err; err == nil {
			namespace.completeAt, namespace.err = acceptedAt, namespace.checkReceipts()
		}
	})
}

// namespaceReader is the only writer of its namespace's CompleteSize and minKeyCount, and so reads them without the mutex.
type namespaceReader struct {
	*keyFollower
	namespace  *keyState
	prefix     string
	log        *logclient.Client
	checkpoint receipt.Checkpoint
}

func (r *namespaceReader) readEntries(ctx context.Context) error {
	if r.namespace.CompleteSize == 0 {
		proven, err := r.log.FetchNamespace(ctx, r.prefix)
		if err != nil {
			return err
		}
		if err := r.addEntries(nil, min(proven.Root.Proof.Index, r.checkpoint.Size)); err != nil {
			return err
		}
	}
	for r.namespace.CompleteSize < r.checkpoint.Size {
		// A scan needs no agreement of parties, so it also makes up for any failure.
		if entries, err := r.readChains(ctx); err == nil {
			return r.addEntries(entries, r.checkpoint.Size)
		}
		scanLength := scanLengthFactor * uint64(maxWalksCost+r.namespace.minKeyCount/keysPerCost)
		if err := r.scanLog(ctx, min(r.checkpoint.Size, r.namespace.CompleteSize+scanLength)); err != nil {
			return err
		}
	}
	return nil
}

func (r *namespaceReader) scanLog(ctx context.Context, endIndex uint64) error {
	tree, err := r.log.OpenTree(ctx, r.checkpoint, logclient.Sources{})
	if err != nil {
		return err
	}
	return tree.ScanBundles(ctx, r.namespace.CompleteSize, endIndex, func(firstIndex uint64, bundle [][]byte) error {
		entries := make([]logclient.ChainEntry, len(bundle))
		for offset, data := range bundle {
			entries[offset] = logclient.ChainEntry{Index: firstIndex + uint64(offset), Data: data}
		}
		return r.addEntries(entries, firstIndex+uint64(len(bundle)))
	})
}

// addEntries takes ascending entries that include all requests of the namespace from CompleteSize up to completeSize.
func (r *namespaceReader) addEntries(entries []logclient.ChainEntry, completeSize uint64) error {
	var requests []*KeyEntry
	for _, logged := range entries {
		if entry, err := receipt.ParseRequestEntry(logged.Data); err == nil && protocol.MatchKeyName(r.namespace.ID, string(entry.KeyID)) {
			requests = append(requests, r.namespace.newKeyEntry(logged.Index, &entry))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range requests {
		delete(r.namespace.UnreadReceipts, request.Index)
	}
	r.namespace.CompleteSize = completeSize
	r.namespace.EntryCount += uint64(len(requests))
	r.matchNewEntries(requests)
	return r.emitErr
}

// costBudget is what remains of the cost of a scan. It is safe for concurrent use.
type costBudget struct{ remaining atomic.Int64 }

func (b *costBudget) chargeCost(cost int) error {
	if b.remaining.Add(-int64(cost)) < 0 {
		return errScanIsCheaper
	}
	return nil
}

// readChains returns the unread entries of all keys, in ascending order.
func (r *namespaceReader) readChains(ctx context.Context) (entries []logclient.ChainEntry, err error) {
	var budget costBudget
	heads, err := r.fetchUnreadHeads(ctx, &budget)
	if err != nil {
		return nil, err
	}
	var entriesMutex sync.Mutex
	walks, ctx := errgroup.WithContext(ctx)
	walks.SetLimit(maxHistoryWalks)
	for _, head := range heads {
		walks.Go(func() error {
			chain := logclient.ChainRange{Checkpoint: r.checkpoint, FirstIndex: head.Index, AfterIndex: r.namespace.CompleteSize - 1}
			return r.log.WalkChain(ctx, chain, func(page []logclient.ChainEntry) error {
				entriesMutex.Lock()
				defer entriesMutex.Unlock()
				entries = append(entries, page...)
				return cmp.Or(checkChainPage(head.KeyID, page), budget.chargeCost(len(page)*entryCost))
			})
		})
	}
	err = walks.Wait()
	slices.SortFunc(entries, func(a, b logclient.ChainEntry) int { return cmp.Compare(a.Index, b.Index) })
	return entries, err
}

// checkChainPage fails unless each entry is the activation of keyID, or a request of it that leads to an earlier entry.
func checkChainPage(keyID string, page []logclient.ChainEntry) error {
	for _, logged := range page {
		request, _ := receipt.ParseRequestEntry(logged.Data)
		activation, _ := receipt.ParseActivationEntry(logged.Data)
		if string(activation.KeyID) != keyID && (string(request.KeyID) != keyID || request.PreviousIndex >= logged.Index) {
			return fmt.Errorf("%w: entry %d does not continue that of key %q", errBrokenChain, logged.Index, keyID)
		}
	}
	return nil
}

// fetchUnreadHeads returns the head of each key that has an unread request. It leaves in budget what their entries may cost.
func (r *namespaceReader) fetchUnreadHeads(ctx context.Context, budget *costBudget) (heads []protocol.KeyHead, err error) {
	scanCost := int64(r.checkpoint.Size - r.namespace.CompleteSize)
	var keyCount int
	chargeHeads := func(listedCount int) error {
		listCost := pageCost*(1+listedCount/protocol.KeysPerHeadPage) + listedCount/keysPerCost
		budget.remaining.Store(min(scanCost-int64(listCost), maxWalksCost))
		return budget.chargeCost(len(heads) * walkCost)
	}
	if err := chargeHeads(r.namespace.minKeyCount); err != nil {
		return nil, err
	}
	err = r.log.VisitDerivedHeads(ctx, r.checkpoint.Size, r.prefix, r.namespace.CompleteSize, func(page *logclient.AgreedHeads) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		heads, keyCount, r.omitters = append(heads, page.Heads...), keyCount+page.KeyCount, r.omitters|page.Omitters
		r.namespace.minKeyCount = max(r.namespace.minKeyCount, keyCount)
		return chargeHeads(r.namespace.minKeyCount)
	})
	return heads, err
}
