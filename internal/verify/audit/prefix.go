package audit

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// An audit from a checkpoint trusts a prefix of the log. It reads only the prefix's
// proposals, roots and activations of independent keys. It learns a derived key of the prefix
// when a later entry first uses it.

// indexedEntry is an entry whose inclusion at index is verified.
type indexedEntry struct {
	index uint64
	data  []byte
}

// openTrustedCheckpoint returns nil if note is nil. It fails if the saved state has skipped more
// entries than the caller trusts.
func (s *scanner) openTrustedCheckpoint(policy *receipt.Policy, note []byte) (trusted *receipt.SignedCheckpoint, err error) {
	var trustedSize uint64
	if note != nil {
		if trusted, err = logclient.OpenSavedCheckpoint(policy, note); err != nil {
			return nil, fmt.Errorf("the checkpoint to start from: %w", err)
		}
		trustedSize = trusted.Size
	}
	if firstIndex := s.checker.firstIndex; firstIndex > trustedSize {
		return nil, fmt.Errorf("the state directory covers the log only from entry %d; start from a checkpoint of at least that size, or use another directory", firstIndex)
	}
	return trusted, nil
}

// skipPrefix makes a new audit start at or before the end of trusted, which tree extends.
func (s *scanner) skipPrefix(ctx context.Context, trusted receipt.Checkpoint, tree *logclient.Tree) error {
	var entries []indexedEntry
	err := s.client.VisitGovernanceEntries(ctx, trusted, func(index uint64, entry []byte) error {
		entries = append(entries, indexedEntry{index, entry})
		return nil
	})
	if err != nil {
		return err
	}
	keys, err := s.client.ListKeys(ctx, trusted)
	if err != nil {
		return err
	}
	firstIndex, err := findFirstIndex(entries, keys, trusted.Size)
	if err != nil || firstIndex == 0 {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry indexedEntry) bool { return entry.index >= firstIndex })
	for _, key := range keys[:countKeysBefore(keys, firstIndex)] {
		activation := receipt.ActivationEntry{PublicKey: [32]byte(key.PublicKey), KeyID: []byte(key.KeyID)}
		entries = append(entries, indexedEntry{key.ActivationIndex, activation.Append(nil)})
	}
	for _, entry := range entries {
		if err := s.checker.applyPrefixEntry(entry.index, entry.data); err != nil {
			return fmt.Errorf("entry %d: %w", entry.index, err)
		}
		if err := s.controlEntries.appendData(encodeControlEntry(entry.data)); err != nil {
			return err
		}
	}
	s.nextIndex, s.prefixEntryCount = firstIndex, len(entries)
	s.checker.endPrefix(firstIndex)

	bundle, err := tree.FetchBundle(ctx, (firstIndex-1)/logclient.TileWidth)
	if err != nil {
		return err
	}
	if _, s.checker.timestampMS, err = receipt.ParseEntryHeader(bundle[(firstIndex-1)%logclient.TileWidth]); err != nil {
		return err
	}
	return s.verifyCheckpointInEpoch(ctx)
}

// findFirstIndex returns size or, if a key generation or a change of members is in progress there, the
// last proposal before which none was. So the audit sees each ceremony whose result it must check.
func findFirstIndex(entries []indexedEntry, keys []logclient.ListedKey, size uint64) (firstIndex uint64, err error) {
	var checker governance.Checker
	for _, entry := range append(slices.Clip(entries), indexedEntry{index: size}) {
		governanceState := checker.GetGovernanceState()
		if governanceState != nil && checker.CheckComplete() == nil && governanceState.GetPendingMembership() == nil &&
			governanceState.CountIndependentKeys() == countKeysBefore(keys, entry.index) && governanceState.CountKeys() > 0 &&
			!slices.ContainsFunc(governanceState.ListNamespaces(), func(namespace *governance.Namespace) bool { return namespace.Root == nil }) {
			firstIndex = entry.index
		}
		if entry.data == nil {
			break
		}
		if err := checker.CheckEntry(entry.data); err != nil {
			return 0, fmt.Errorf("entry %d: %w", entry.index, err)
		}
	}
	return firstIndex, nil
}

// countKeysBefore requires keys in activation order.
func countKeysBefore(keys []logclient.ListedKey, index uint64) int {
	return sort.Search(len(keys), func(i int) bool { return keys[i].ActivationIndex >= index })
}

// applyPrefixEntry is applyEntry without the checks that need the other entries of the prefix.
func (c *checker) applyPrefixEntry(index uint64, entry []byte) error {
	c.governance.HasAllActivations = false
	if err := c.governance.CheckEntry(entry); err != nil {
		return err
	}
	switch membership := c.governance.GetGovernanceState().GetMembership(); entry[0] {
	case receipt.TypeGenesis:
		return c.checkGenesis(membership)
	case receipt.TypeApprovals:
		c.proposalCount++
	case receipt.TypeEpoch:
		if membership.Epoch <= c.policy.Epoch {
			return c.checkWitnesses(membership)
		}
	case receipt.TypeActivation:
		c.headIndexes = append(c.headIndexes, index)
	}
	return nil
}

// endPrefix follows the last applyPrefixEntry.
func (c *checker) endPrefix(firstIndex uint64) {
	governanceState := c.governance.GetGovernanceState()
	publicKeys := [][32]byte{[32]byte(c.policy.Log.PublicKey)}
	for number := range keytable.Number(len(c.headIndexes)) {
		publicKeys = append(publicKeys, governanceState.GetKeyTable().GetPublicKey(number))
	}
	c.prefixNamespaces = governanceState.GetNamespaces()
	rootPrefixes := map[[32]byte]string{}
	for prefix, namespace := range c.prefixNamespaces.IterateAll() {
		rootPrefixes[namespace.Root.PublicKey] = prefix
	}
	c.firstIndex, c.ceremonies = firstIndex, dkg.NewAuditorAfter(governanceState.GetMembership(), publicKeys, rootPrefixes)
}

// adoptPrefixKey reports whether entry is a request or cancellation with an unknown key that the trusted
// prefix can have activated. It then takes that key for active, with its derived public key.
func (c *checker) adoptPrefixKey(entry []byte) bool {
	if c.prefixNamespaces.Count() == 0 {
		return false
	}
	var keyID []byte
	if request, err := receipt.ParseRequestEntry(entry); err == nil {
		keyID = request.KeyID
	} else if cancellation, err := receipt.ParseCancellationEntry(entry); err == nil {
		keyID = cancellation.KeyID
	}
	governanceState := c.governance.GetGovernanceState()
	namespace, isDerived := c.prefixNamespaces.FindPrefixOf(keyID)
	if _, isKnown := governanceState.FindActiveKey(keyID); !isDerived || isKnown || protocol.ValidateName("key_id", keyID) != nil {
		return false
	}
	governanceState.AddDerivedKey(namespace, keyID, namespace.Root.ComputeKey(keyID).PublicKey, 0)
	c.headIndexes = append(c.headIndexes, 0)
	return true
}
