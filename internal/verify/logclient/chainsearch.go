package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// The costs of reading chains, in entries of a scan that download as many bytes or take as long.
const (
	// headsCost is that of one request for heads to all parties. Each keysPerCost keys that those examine add 1.
	headsCost, keysPerCost = 40, 4
	walkCost               = 100
	entryCost              = 4
	// maxWalksCost bounds the heads and entries that are held in memory until all chains are read.
	maxWalksCost = 2_000_000
)

// MaxConcurrentWalks is the number of long walks that do not time out in the parties' bandwidth queues.
const MaxConcurrentWalks = 24

var errScanIsCheaper = errors.New("the chains cost more than a scan")

// A ChainSearch reads the requests of some keys along their chains. That none is missing is what three parties
// have signed, of which one is honest. A scan needs no agreement of parties, so it makes up for any error of a search.
type ChainSearch struct {
	Checkpoint receipt.Checkpoint
	// Names holds key IDs and namespaces, as PREFIX*.
	Names      []string
	FirstIndex uint64
	// ScanLength is the number of entries that the caller would scan instead. The search fails once it costs more.
	ScanLength uint64
	// MinKeyCount is a number of keys that the namespaces are known to have. The search raises it.
	MinKeyCount int
	// Omitters is set to the parties that have reported a head which omits a later entry.
	Omitters receipt.WitnessSet

	heads []protocol.KeyHead
	// remainingCost is what the entries of heads may cost.
	remainingCost atomic.Int64
}

// GetMaxCost returns the most that the search has cost, or that a repetition will.
func (s *ChainSearch) GetMaxCost() uint64 { return uint64(maxWalksCost + s.computeHeadsCost()) }

func (s *ChainSearch) computeHeadsCost() int64 {
	requestCount := 1 + s.MinKeyCount/protocol.KeysPerHeadPage + len(s.Names)/protocol.MaxHeadsPerRequest
	return int64(requestCount*headsCost + s.MinKeyCount/keysPerCost)
}

// addHeads is not safe for concurrent use.
func (s *ChainSearch) addHeads(heads ...protocol.KeyHead) error {
	s.heads = append(s.heads, heads...)
	s.remainingCost.Store(min(int64(s.ScanLength)-s.computeHeadsCost(), maxWalksCost))
	return s.chargeCost(len(s.heads) * walkCost)
}

func (s *ChainSearch) chargeCost(cost int) error {
	if s.remainingCost.Add(-int64(cost)) < 0 {
		return errScanIsCheaper
	}
	return nil
}

// SearchChains returns, in ascending order, the requests from search.FirstIndex on and possibly some activations.
func (c *Client) SearchChains(ctx context.Context, search *ChainSearch) (entries []ChainEntry, err error) {
	if err := c.findHeads(ctx, search); err != nil {
		return nil, err
	}
	var entriesMutex sync.Mutex
	walks, ctx := errgroup.WithContext(ctx)
	walks.SetLimit(MaxConcurrentWalks)
	for _, head := range search.heads {
		walks.Go(func() error {
			chain := ChainRange{Checkpoint: search.Checkpoint, FirstIndex: head.Index, AfterIndex: max(search.FirstIndex, 1) - 1}
			return c.WalkChain(ctx, chain, func(page []ChainEntry) error {
				entriesMutex.Lock()
				defer entriesMutex.Unlock()
				entries = append(entries, page...)
				return cmp.Or(checkChainPage(head.KeyID, page), search.chargeCost(len(page)*entryCost))
			})
		})
	}
	if err := walks.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(a, b ChainEntry) int { return cmp.Compare(a.Index, b.Index) })
	// Names can have a key twice, or a key and its namespace.
	return slices.CompactFunc(entries, func(a, b ChainEntry) bool { return a.Index == b.Index }), nil
}

// findHeads adds the head of each key that has an entry from search.FirstIndex on.
func (c *Client) findHeads(ctx context.Context, search *ChainSearch) error {
	if err := search.addHeads(); err != nil {
		return err
	}
	var keyIDs []string
	size, keyCount := search.Checkpoint.Size, 0
	for _, name := range search.Names {
		prefix, isNamespace := protocol.CutNamespace(name)
		if !isNamespace {
			keyIDs = append(keyIDs, name)
		} else if err := c.visitDerivedHeads(ctx, size, prefix, search.FirstIndex, func(page *agreedHeads) error {
			keyCount += page.KeyCount
			search.MinKeyCount, search.Omitters = max(search.MinKeyCount, keyCount), search.Omitters|page.omitters
			return search.addHeads(page.Heads...)
		}); err != nil {
			return err
		}
	}
	for part := range slices.Chunk(keyIDs, protocol.MaxHeadsPerRequest) {
		answers := c.FetchSignedHeads(ctx, size, part)
		for position, keyID := range part {
			headIndex, omitters, isAgreed := FindAgreedHead(answers, position)
			if search.Omitters |= omitters; !isAgreed {
				return fmt.Errorf("fewer than %d parties reported the same head of key %q", protocol.WeakQuorum, keyID)
			}
			if headIndex < search.FirstIndex {
				continue
			}
			if err := search.addHeads(protocol.KeyHead{KeyID: keyID, Index: headIndex}); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkChainPage fails unless each entry is the activation of keyID, or a request of it that leads to an earlier entry.
func checkChainPage(keyID string, page []ChainEntry) error {
	for _, logged := range page {
		request, _ := receipt.ParseRequestEntry(logged.Data)
		activation, _ := receipt.ParseActivationEntry(logged.Data)
		if string(activation.KeyID) != keyID && (string(request.KeyID) != keyID || request.PreviousIndex >= logged.Index) {
			return fmt.Errorf("entry %d does not continue the chain of key %q", logged.Index, keyID)
		}
	}
	return nil
}
