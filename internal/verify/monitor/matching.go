package monitor

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// maxPendingEntries bounds the entries that wait in their grace period. Any
	// further ones are unknown at once.
	maxPendingEntries = 1_000_000
	// maxTrackedUnknowns bounds the unknown payouts that a later update of the
	// merchant's files can clear. Any further ones are only counted.
	maxTrackedUnknowns = 1_000_000
)

// matchingRule says which of the merchant's files make a payout known. A higher one is stricter.
type matchingRule int

// The values are stored.
const (
	ruleNone matchingRule = iota
	ruleReceipts
	ruleIDs
	ruleMessagesOrIDs
	ruleMessages
)

func (c *KeyConfig) getMatchingRule() matchingRule {
	switch {
	case len(c.ExpectedFiles) > 0 && c.ExpectedIDsFile == "":
		return ruleMessages
	case len(c.ExpectedFiles) > 0:
		return ruleMessagesOrIDs
	case c.ExpectedIDsFile != "":
		return ruleIDs
	case c.ReceiptsFile != "":
		return ruleReceipts
	}
	return ruleNone
}

// applyMatchingRule forgets the entries of each followed key that was read under a weaker
// rule than the configured one, so that its whole chain is compared again.
func (f *keyFollower) applyMatchingRule() {
	rule, resetIDs := f.config.getMatchingRule(), map[string]bool{}
	for _, key := range f.keys {
		if key.Rule < rule && !key.IsRuleAssumed {
			key.KeyReport = KeyReport{ID: key.ID, ChangeCount: key.ChangeCount}
			key.HeadIndex, key.RecheckIndex, key.Walk, key.UnreadReceipts, resetIDs[key.ID] = 0, 0, nil, nil, true
		}
		key.Rule, key.IsRuleAssumed = rule, key.IsRuleAssumed && rule != ruleNone
	}
	resetPayout := func(keyID, requestID string, rowHash []byte) bool {
		if key := f.keysByID[keyID]; resetIDs[keyID] && rowHash != nil {
			if key.ContradictedIDs == nil {
				key.ContradictedIDs = map[string][]byte{}
			}
			key.ContradictedIDs[requestID] = rowHash
		}
		return resetIDs[keyID]
	}
	f.state.Pending = slices.DeleteFunc(f.state.Pending, func(entry pendingEntry) bool { return resetPayout(entry.getOwnerID(), entry.RequestID, entry.RowHash) })
	f.state.Unknown = slices.DeleteFunc(f.state.Unknown, func(payout unknownPayout) bool { return resetPayout(payout.KeyID, payout.RequestID, payout.RowHash) })
	f.state.Uncompared = slices.DeleteFunc(f.state.Uncompared, func(entry *KeyEntry) bool { return resetIDs[entry.getOwnerID()] })
}

// pendingEntry is an entry that the merchant's files do not list yet.
type pendingEntry struct {
	*KeyEntry
	Deadline time.Time `json:"deadline"`
	// RowHash is set once the payout file has listed the entry. Its receipt must then match, even after the row is gone.
	RowHash []byte `json:"row_hash,omitempty"`
}

// computeDeadline bounds the grace period of an entry from the future by the local clock.
func (c *KeyConfig) computeDeadline(entry *KeyEntry, now time.Time) time.Time {
	return slices.MinFunc([]time.Time{entry.Time, now}, time.Time.Compare).Add(c.GracePeriod)
}

type unknownPayout struct {
	KeyID     string `json:"key_id"`
	RequestID string `json:"request_id"`
	// Index is that of the entry, or 0 if an earlier version has read it.
	Index uint64 `json:"index,omitempty"`
	// RowHash is as in pendingEntry.
	RowHash []byte `json:"row_hash,omitempty"`
}

// The methods below, except hasPendingEntries, require the mutex.

// isExpected also updates *rowHash.
func (f *keyFollower) isExpected(requestID string, rowHash *[]byte) bool {
	if f.files.hasRow(requestID) {
		*rowHash = f.files.getRowHash(requestID)
	}
	if signed := f.files.getSignedHash(requestID); *rowHash != nil && !bytes.Equal(signed[:], *rowHash) {
		return false
	}
	return !f.config.hasFiles() || f.files.hasPayout(requestID)
}

func (f *keyFollower) matchNewEntries(entries []*KeyEntry) {
	now, firstNew := time.Now(), len(f.state.Pending)
	for _, entry := range entries {
		key := f.keysByID[entry.getOwnerID()]
		f.state.Pending = append(f.state.Pending, pendingEntry{entry, f.config.computeDeadline(entry, now), key.ContradictedIDs[entry.RequestID]})
		delete(key.ContradictedIDs, entry.RequestID)
		key.PendingCount++
	}
	f.resolvePending(firstNew)
}

// resolvePending emits the pending entries, from position first on, that are
// expected or that the files did not list when read after the deadline. A row takes precedence
// over a listed ID, so an entry without one waits until the whole payout file is read after the deadline.
func (f *keyFollower) resolvePending(first int) {
	var resolved []*KeyEntry
	kept := f.state.Pending[:first]
	for _, entry := range f.state.Pending[first:] {
		key, isExpected := f.keysByID[entry.getOwnerID()], f.isExpected(entry.RequestID, &entry.RowHash)
		isInGracePeriod := entry.Deadline.After(f.filesReadAt)
		isUndecided := !isExpected && isInGracePeriod || isExpected && f.files.lacksRow(entry.RequestID) && (isInGracePeriod || !f.hasAllRows)
		if key == nil || isUndecided && len(kept) < maxPendingEntries {
			kept = append(kept, entry)
			continue
		}
		key.PendingCount--
		entry.IsUnknown = !isExpected || isUndecided
		if entry.IsUnknown {
			f.addUnknown(key, entry.RequestID, entry.Index, entry.RowHash)
		} else {
			f.addKnown(entry.KeyEntry)
		}
		resolved = append(resolved, entry.KeyEntry)
	}
	clear(f.state.Pending[len(kept):])
	f.state.Pending = kept
	f.emitEntries(resolved)
}

func (f *keyFollower) emitEntries(entries []*KeyEntry) {
	if len(entries) > 0 && f.emitErr == nil {
		f.emitErr = f.config.EmitEntries(entries)
	}
}

// addKnown keeps entry if a later version of the files can contradict it. entry has
// no Time if it was emitted as unknown before.
func (f *keyFollower) addKnown(entry *KeyEntry) {
	if f.files.lacksRow(entry.RequestID) {
		f.state.Uncompared = append(f.state.Uncompared, entry)
	}
}

// reportKnownAsUnknown takes entries that were passed to addKnown.
func (f *keyFollower) reportKnownAsUnknown(entries []*KeyEntry) {
	for _, entry := range entries {
		entry.IsUnknown = true
		f.addUnknown(f.state.Keys[entry.getOwnerID()], entry.RequestID, entry.Index, f.files.getRowHash(entry.RequestID))
	}
	f.emitEntries(slices.DeleteFunc(entries, func(entry *KeyEntry) bool { return entry.Time.IsZero() }))
}

func (f *keyFollower) addUnknown(key *keyState, requestID string, index uint64, rowHash []byte) {
	key.UnknownCount++
	if rowHash != nil {
		f.hasUnsavedContradiction.Store(true)
	}
	if len(f.state.Unknown) < maxTrackedUnknowns {
		f.state.Unknown = append(f.state.Unknown, unknownPayout{key.ID, requestID, index, rowHash})
	}
}

// compareAddedRows compares each uncompared payout that the payout file lists now.
func (f *keyFollower) compareAddedRows() {
	var contradicted []*KeyEntry
	f.state.Uncompared = slices.DeleteFunc(f.state.Uncompared, func(entry *KeyEntry) bool {
		if f.keysByID[entry.getOwnerID()] == nil || !f.files.hasRow(entry.RequestID) {
			return false
		}
		if !f.files.hasPayout(entry.RequestID) {
			contradicted = append(contradicted, entry)
		}
		return true
	})
	f.reportKnownAsUnknown(contradicted)
}

// listTrackedIDs returns the request IDs of the pending and the unknown payouts.
func (f *keyFollower) listTrackedIDs() map[string]bool {
	tracked := map[string]bool{}
	for _, entry := range f.state.Pending {
		tracked[entry.RequestID] = true
	}
	for _, payout := range f.state.Unknown {
		tracked[payout.RequestID] = true
	}
	return tracked
}

// clearUnknowns forgets the unknown payouts that the files list now.
func (f *keyFollower) clearUnknowns() {
	kept := f.state.Unknown[:0]
	for _, payout := range f.state.Unknown {
		key := f.keysByID[payout.KeyID]
		if payout.RowHash == nil && f.files.hasRow(payout.RequestID) {
			f.hasUnsavedContradiction.Store(true)
		}
		isExpected := f.config.hasFiles() && f.isExpected(payout.RequestID, &payout.RowHash)
		if key != nil && isExpected {
			key.UnknownCount--
			f.addKnown(&KeyEntry{Index: cmp.Or(payout.Index, key.HeadIndex), KeyID: key.ID, RequestID: payout.RequestID})
		} else {
			kept = append(kept, payout)
		}
	}
	clear(f.state.Unknown[len(kept):])
	f.state.Unknown = kept
}

func (f *keyFollower) addUnknownAlerts(report *Report) {
	examples, hints := map[string][]string{}, map[string]string{}
	for _, payout := range f.state.Unknown {
		if payout.RequestID == f.files.unterminatedID && payout.RowHash == nil {
			hints[payout.KeyID] = fmt.Sprintf("; in %s, the last ID %q has no line end, so it may be the start of a longer one; if the file is whole, end the line", f.config.ExpectedIDsFile, payout.RequestID)
		}
		if len(examples[payout.KeyID]) < maxListedIDs {
			examples[payout.KeyID] = append(examples[payout.KeyID], payout.RequestID)
		}
	}
	for _, key := range f.keys {
		if key.UnknownCount > 0 {
			if f.config.ExpectedIDsFile != "" && hints[key.ID] == "" {
				hints[key.ID] = fmt.Sprintf("; in %s, an ID counts only once its line is ended, so an own payout is unknown if it had no line end in an earlier export", f.config.ExpectedIDsFile)
			}
			report.addAlert(AlertUnknownPayout, "key %q has %d unknown payouts, including %q; compare them with what was intended, since a receipt does not show that%s",
				key.ID, key.UnknownCount, examples[key.ID], hints[key.ID])
		}
	}
}

// hasPendingEntries reports whether a wait can resolve an entry. It cannot before the files have been read.
func (f *keyFollower) hasPendingEntries() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hasReadFiles && slices.ContainsFunc(f.state.Pending, func(entry pendingEntry) bool {
		return f.keysByID[entry.getOwnerID()] != nil && entry.Deadline.After(f.filesReadAt)
	})
}
