package monitor

import (
	"context"
	"maps"
	"slices"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// Version 1 of keys.json recorded neither the matching rule nor the IDs that it accepted. The
// methods of this file compare such a key's earlier entries with the files, and require the mutex.

func (f *keyFollower) hasAssumedRule() bool {
	return slices.ContainsFunc(f.keys, func(key *keyState) bool { return key.IsRuleAssumed })
}

// compareEarlierReceipts finds the entries that a receipt alone may have made known, for
// the keys whose rule is assumed, and leaves those without a receipt to recheckChain. Comparing
// all entries would instead report every payout that the merchant has since removed from its files.
func (f *keyFollower) compareEarlierReceipts() {
	if !f.hasAssumedRule() {
		return
	}
	tracked := f.listTrackedIDs()
	for _, key := range f.keys {
		for _, requestID := range slices.Sorted(maps.Keys(key.earlierReceipts)) {
			if !tracked[requestID] && !f.files.hasPayout(requestID) {
				f.addUnknown(key, requestID, 0, f.files.getRowHash(requestID))
			}
		}
		if key.IsRuleAssumed && len(f.config.ExpectedFiles) > 0 {
			key.RecheckIndex = key.HeadIndex
			if key.Walk != nil {
				key.RecheckIndex = key.Walk.HeadIndex
			}
		}
		key.IsRuleAssumed, key.earlierReceipts = false, nil
	}
}

// recheckChain finds the entries that their ID alone may have made known, from key.RecheckIndex
// down. It releases the mutex while it waits for the parties.
func (f *keyFollower) recheckChain(ctx context.Context, key *keyState, checkpoint receipt.Checkpoint) error {
	if key.RecheckIndex == 0 {
		return nil
	}
	chain, tracked := logclient.ChainRange{Checkpoint: checkpoint, FirstIndex: key.RecheckIndex}, f.listTrackedIDs()
	f.mutex.Unlock()
	err := f.client.Load().WalkChain(ctx, chain, func(page []logclient.ChainEntry) error { return f.recheckPage(key, page, tracked) })
	f.mutex.Lock()
	return err
}

// recheckPage locks the mutex itself.
func (f *keyFollower) recheckPage(key *keyState, page []logclient.ChainEntry, tracked map[string]bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var entries []*KeyEntry
	for _, next := range page {
		entry, err := receipt.ParseRequestEntry(next.Data)
		if err != nil {
			key.RecheckIndex = 0 // An earlier walk has checked that this is the key's activation.
			break
		}
		key.RecheckIndex = entry.PreviousIndex
		keyEntry := key.newKeyEntry(next.Index, &entry)
		isListed := f.files.hasRow(keyEntry.RequestID)
		switch {
		case tracked[keyEntry.RequestID]:
		case isListed && !f.files.hasPayout(keyEntry.RequestID):
			entries = append(entries, keyEntry)
		case !isListed:
			f.state.Uncompared = append(f.state.Uncompared, keyEntry)
		}
	}
	f.matchNewEntries(entries)
	return f.emitErr
}
