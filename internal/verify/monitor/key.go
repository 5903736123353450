package monitor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// KeyEntry is a request entry whose inclusion in the log is verified.
type KeyEntry struct {
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`
	KeyID string    `json:"key_id"`
	// Namespace is PREFIX* if the key is followed as a part of it.
	Namespace   string `json:"namespace,omitempty"`
	RequestID   string `json:"request_id"`
	SubmitterID string `json:"submitter_id"`
	Commitment  []byte `json:"commitment"`
	// IsUnknown means that the merchant's files did not list RequestID by the end
	// of the grace period.
	IsUnknown bool `json:"unknown"`
}

// getOwnerID returns the ID of the entry's keyState.
func (e *KeyEntry) getOwnerID() string { return cmp.Or(e.Namespace, e.KeyID) }

// KeyReport summarizes the entries of a key or namespace that the monitor has read.
type KeyReport struct {
	ID         string `json:"key_id"`
	PublicKey  []byte `json:"public_key"`
	EntryCount uint64 `json:"entry_count"`
	// CompleteSize is a tree size below which all entries of the key have been read.
	CompleteSize uint64 `json:"complete_size"`
	UnknownCount int    `json:"unknown_count"`
	// PendingCount counts the unexpected entries that are within the grace period.
	PendingCount int `json:"pending_count"`
	// ChangeCount counts the changes of permissions that have concerned the key.
	ChangeCount uint64 `json:"change_count"`
}

// keyState is the position in one key's chain, or that of a namespace. Its exported fields are saved.
type keyState struct {
	KeyReport
	keyPermissions
	// Rule is the weakest rule under which an entry that was read may have become known.
	Rule matchingRule `json:"rule,omitempty"`
	// IsRuleAssumed is true for a key from version 1 of the file, which did not record the
	// rule, until the receipts of its entries have been compared with the merchant's files.
	IsRuleAssumed bool `json:"rule_assumed,omitempty"`
	// RecheckIndex is the next entry of such a key to search for a listed ID without a receipt, or 0.
	RecheckIndex uint64 `json:"recheck_index,omitempty"`
	// NeedsFullRecheck is never set or used. A file of an earlier release can have it, and its checksum then covers it.
	NeedsFullRecheck bool `json:"full_recheck,omitempty"`
	// HeadIndex is the key's last entry below CompleteSize, or 0.
	HeadIndex uint64     `json:"head_index"`
	Walk      *chainWalk `json:"walk,omitempty"`
	// UnreadReceipts maps the log index of each receipt of the key to its request
	// ID, until the chain reaches that index.
	UnreadReceipts map[uint64]string `json:"unread_receipts,omitempty"`
	// ContradictedIDs keeps pendingEntry.RowHash until a walk under a stricter rule reaches the entry again.
	ContradictedIDs map[string][]byte `json:"contradicted,omitempty"`

	// earlierReceipts holds the request IDs for that comparison.
	earlierReceipts map[string]bool
	walkTask        task
	// savedSize is the CompleteSize of the saved keys.json.
	savedSize uint64
	// minKeyCount is the number of keys that this run has seen a namespace to have.
	minKeyCount int
	// err is the error of the last walk.
	err error
	// completeAt is when CompleteSize was the size of the log.
	completeAt time.Time
	// idleUntil is when a key whose last walk found no entry needs a signed head again.
	idleUntil time.Time
}

// chainWalk is an unfinished traversal from HeadIndex down to the key's previous head.
type chainWalk struct {
	// HeadIndex is the key's last entry below Size.
	Size      uint64 `json:"size"`
	HeadIndex uint64 `json:"head_index"`
	NextIndex uint64 `json:"next_index"`
}

var errBrokenChain = errors.New("the key's chain is broken")

// startWalk requires that no walk is unfinished.
func (k *keyState) startWalk(size, headIndex uint64) error {
	switch {
	case headIndex < k.HeadIndex:
		return fmt.Errorf("%w: its head is %d at size %d, but was %d before", errBrokenChain, headIndex, size, k.HeadIndex)
	case headIndex == 0:
		return fmt.Errorf("the parties report no such key at size %d", size)
	}
	k.Walk = &chainWalk{Size: size, HeadIndex: headIndex, NextIndex: headIndex}
	return nil
}

// advanceWalk checks the walk's next entry. It returns nil for the key's activation.
func (k *keyState) advanceWalk(next logclient.ChainEntry) (*KeyEntry, error) {
	entry, err := receipt.ParseRequestEntry(next.Data)
	isActivation := err != nil && k.HeadIndex == 0
	if isActivation {
		var activation receipt.ActivationEntry
		activation, err = receipt.ParseActivationEntry(next.Data)
		entry.KeyID, entry.PublicKey = activation.KeyID, activation.PublicKey
	}
	if err != nil || string(entry.KeyID) != k.ID || k.PublicKey != nil && !bytes.Equal(entry.PublicKey[:], k.PublicKey) {
		return nil, fmt.Errorf("%w: entry %d does not have its ID and public key", errBrokenChain, next.Index)
	}
	k.PublicKey = entry.PublicKey[:]
	if isActivation {
		k.Walk.NextIndex = 0
		return nil, nil
	}
	if minIndex := max(k.HeadIndex, 1); entry.PreviousIndex >= next.Index || entry.PreviousIndex < minIndex {
		return nil, fmt.Errorf("%w: entry %d has previous_index %d, expected %d to %d", errBrokenChain, next.Index, entry.PreviousIndex, minIndex, next.Index-1)
	}
	k.Walk.NextIndex = entry.PreviousIndex
	k.EntryCount++
	delete(k.UnreadReceipts, next.Index)
	return k.newKeyEntry(next.Index, &entry), nil
}

func (k *keyState) newKeyEntry(index uint64, entry *receipt.RequestEntry) *KeyEntry {
	// JSON would alter invalid UTF-8, and the saved state would then fail its checksum.
	created := &KeyEntry{
		Index: index, Time: time.UnixMilli(int64(entry.TimestampMS)).UTC(), KeyID: string([]rune(string(entry.KeyID))), RequestID: string([]rune(string(entry.RequestID))),
		SubmitterID: string([]rune(string(entry.SubmitterID))), Commitment: slices.Clone(entry.Commitment[:]),
	}
	if k.isNamespace() {
		created.Namespace = k.ID
	}
	return created
}

func (k *keyState) finishWalk() {
	k.HeadIndex, k.CompleteSize, k.Walk = k.Walk.HeadIndex, k.Walk.Size, nil
}

// addReceipt remembers a receipt whose index the chain has not passed yet.
func (k *keyState) addReceipt(index uint64, requestID string) {
	if index < k.CompleteSize || k.Walk != nil && k.Walk.NextIndex < index && index <= k.Walk.HeadIndex {
		if k.IsRuleAssumed {
			k.earlierReceipts[requestID] = true
		}
		return
	}
	if k.UnreadReceipts == nil {
		k.UnreadReceipts = map[uint64]string{}
	}
	k.UnreadReceipts[index] = requestID
}

// checkReceipts fails if the chain has skipped an entry that a receipt proves.
func (k *keyState) checkReceipts() error {
	for index, requestID := range k.UnreadReceipts {
		if index < k.CompleteSize {
			return fmt.Errorf("%w: it omits entry %d, which the receipt of request %q proves", errBrokenChain, index, requestID)
		}
	}
	return nil
}
