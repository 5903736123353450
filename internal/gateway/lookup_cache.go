package gateway

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/sdk"
	"github.com/purlane/custody/receipt"
)

const (
	// maxPrefetchedPayouts bounds the lookups that a call may not need. A larger call can take a further round.
	maxPrefetchedPayouts = maxConcurrentLookups / 4
	// includedMessageSize is the part of resultSize that is for the message of a lookup's receipt.
	includedMessageSize = 1 << 10
)

// lookupCache holds what one call has learned about request IDs, so that it can look an ID up before it needs
// the result, and does so only once. It applies no scope, and is safe for concurrent use.
//
// Every cached result except not_found is permanent. That one was true at some time during the call, which is
// all that a lookup promises, and it is not used once the call has seen that the log has the ID.
type lookupCache struct {
	signer Signer
	// memory is charged for the large messages that the cache retains.
	memory *reservation
	// archiveWaitCount lookups are in progress and wait for an archive.
	archiveWaitCount atomic.Int64

	mutex   sync.Mutex // guards the fields below
	entries map[string]*lookupEntry
	// isTaken has the canonical IDs for which a round has shown a log entry.
	isTaken map[string]bool
}

type lookupEntry struct {
	// ended is nil for a receipt from a round. Otherwise it is closed once result is set.
	ended  chan struct{}
	result client.Result
	// followsTaking means that the ID was in isTaken when the lookup began.
	followsTaking bool
}

func newLookupCache(signer Signer, memory *reservation) *lookupCache {
	return &lookupCache{signer: signer, memory: memory, entries: map[string]*lookupEntry{}, isTaken: map[string]bool{}}
}

// prefetchReceipts starts the lookups that a check of payouts can need, and those for the conflicts that they can then get.
func (l *lookupCache) prefetchReceipts(ctx context.Context, payouts []*privatePayout) (stopPrefetching func()) {
	ctx, cancel := context.WithCancel(ctx)
	var lookups sync.WaitGroup
	for _, p := range payouts[:min(len(payouts), maxPrefetchedPayouts)] {
		for _, requestID := range []string{p.replacesID, p.RequestID} {
			if requestID != "" {
				lookups.Go(func() { _, _ = l.getReceipt(ctx, requestID) })
			}
		}
	}
	return func() {
		cancel()
		lookups.Wait()
	}
}

// recordResults must be called with the payouts of a round before a lookup that follows that round.
func (l *lookupCache) recordResults(payouts []*privatePayout) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, p := range payouts {
		if p.result.Receipt != nil {
			l.entries[p.RequestID] = &lookupEntry{result: p.result}
		}
		if !p.isUnanswered() && showsLogEntry(p.result) {
			l.isTaken[receipt.CanonicalizeRequestID(p.RequestID)] = true
		}
	}
}

// getReceipt is Signer.GetReceipt. It shares no retryable error, which can come from the context of another goroutine.
func (l *lookupCache) getReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	for {
		entry, isNew := l.findEntry(requestID)
		if isNew {
			signed, err := l.fetchReceipt(ctx, requestID)
			entry.result = client.Result{Receipt: signed, Err: client.AsError(err)}
			close(entry.ended)
			return signed, err
		}
		if entry.ended != nil {
			select {
			case <-entry.ended:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if !l.discardUnusable(requestID, entry) {
			return entry.result.Unpack()
		}
	}
}

func (l *lookupCache) fetchReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	var counted sync.Once
	isCounted := false
	signed, err := l.signer.GetReceipt(sdk.WithPrerequisite(ctx, func() {
		counted.Do(func() {
			isCounted = true
			l.archiveWaitCount.Add(1)
		})
	}), requestID)
	// A report that comes after the result must not count.
	counted.Do(func() {})
	if isCounted {
		l.archiveWaitCount.Add(-1)
	}
	return l.memory.reserveMessage(signed, err)
}

// reserveMessage takes the return values of a lookup, and charges r for a large message.
func (r *reservation) reserveMessage(signed *receipt.Receipt, err error) (*receipt.Receipt, error) {
	if err == nil && len(signed.Message) > includedMessageSize {
		err = r.reserveBytes(int64(len(signed.Message)))
	}
	if err != nil {
		return nil, err
	}
	return signed, nil
}

// findEntry returns the entry of requestID. If isNew is set, the caller must end it.
func (l *lookupCache) findEntry(requestID string) (entry *lookupEntry, isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry = l.entries[requestID]; entry != nil {
		return entry, false
	}
	entry = &lookupEntry{ended: make(chan struct{}), followsTaking: l.isTaken[receipt.CanonicalizeRequestID(requestID)]}
	l.entries[requestID] = entry
	return entry, true
}

// discardUnusable removes an ended entry that has a retryable error or an outdated not_found, and reports whether it has one.
func (l *lookupCache) discardUnusable(requestID string, entry *lookupEntry) bool {
	problem := entry.result.Err
	if problem == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isOutdated := problem.Code == client.CodeNotFound && !entry.followsTaking && l.isTaken[receipt.CanonicalizeRequestID(requestID)]
	if !isOutdated && !problem.IsRetryable() {
		return false
	}
	if l.entries[requestID] == entry {
		delete(l.entries, requestID)
	}
	return true
}
