package logclient

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// keyNames is what the signed state says about the keys. It results from all proposals under a checkpoint, and possibly from later ones.
type keyNames struct {
	// independentIDs includes the keys whose generation has not ended.
	independentIDs []string
	frozen         protocol.KeySet
}

func (c *Client) fetchKeyNames(ctx context.Context, checkpoint receipt.Checkpoint) (*keyNames, error) {
	state, err := c.FetchPublicState(ctx, checkpoint)
	if err != nil {
		return nil, fmt.Errorf("read the proposals of the log: %w", err)
	}
	var names, frozenNames, namespaceNames []string
	for _, group := range state.Listing.KeyGroups {
		groupNames, err := expandRanges(group.Keys)
		if err != nil {
			return nil, err
		}
		names = append(names, groupNames...)
		if group.Frozen {
			frozenNames = append(frozenNames, groupNames...)
		}
	}
	for _, namespace := range state.Listing.Namespaces {
		namespaceNames = append(namespaceNames, namespace.Prefix+protocol.NamespaceSuffix)
	}
	namespaces := protocol.NewKeySet(namespaceNames)
	return &keyNames{slices.DeleteFunc(names, func(name string) bool { return namespaces.Contains([]byte(name)) }), protocol.NewKeySet(frozenNames)}, nil
}

// expandRanges is governance.ExpandKeyPatterns without the limit of one operation.
func expandRanges(patterns []string) (names []string, err error) {
	for _, pattern := range patterns {
		if !strings.HasSuffix(pattern, "}") {
			names = append(names, pattern)
			continue
		}
		keyRange, err := governance.ParseKeyRange(pattern)
		if err != nil {
			return nil, err
		}
		for offset := range keyRange.Count {
			names = append(names, keyRange.GetKeyID(offset))
		}
	}
	return names, nil
}

// checkKeysComplete fails unless keys are, in activation order, all independent keys that are active below size. The
// caller verifies each against its activation. For a key that is not listed, three parties must sign that it is inactive.
func (c *Client) checkKeysComplete(ctx context.Context, size uint64, names *keyNames, keys []ListedKey) error {
	isListed := make(map[string]bool, len(keys))
	for i, key := range keys {
		if i > 0 && key.ActivationIndex <= keys[i-1].ActivationIndex {
			return fmt.Errorf("%w: the key list has %q out of order", ErrInvalid, key.KeyID)
		}
		isListed[key.KeyID] = true
	}
	unlistedIDs := slices.DeleteFunc(slices.Clone(names.independentIDs), func(keyID string) bool { return isListed[keyID] })
	if independentCount := len(names.independentIDs) - len(unlistedIDs); independentCount != len(keys) {
		return fmt.Errorf("%w: the key list has %d keys, of which the proposals have created only %d", ErrInvalid, len(keys), independentCount)
	}
	absentIDs, err := c.FindAbsentKeys(ctx, size, unlistedIDs)
	if err == nil && len(absentIDs) < len(unlistedIDs) {
		return fmt.Errorf("%w: the key list omits %d active keys; check for a proxy in front of /keys", ErrInvalid, len(unlistedIDs)-len(absentIDs))
	}
	return err
}
