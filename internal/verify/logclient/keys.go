package logclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const (
	maxLookupResponseSize = 1 << 20
	keysPerPage           = 1000
	maxKeyPageSize        = 512 * keysPerPage
	// maxKeyPageCount covers the largest cluster, of a million keys.
	maxKeyPageCount = 1001
)

// KeyProof is a payout key with the log entry that activated it.
type KeyProof struct {
	KeyID     string
	PublicKey [32]byte
	Entry     []byte
	Proof     receipt.Proof
}

// FetchKeyProof returns the verified activation of keyID. The log has no proofs
// of absence, so an error does not show that the key does not exist.
func (c *Client) FetchKeyProof(ctx context.Context, keyID string) (KeyProof, error) {
	path := "/lookup/key/" + escapeID(keyID)
	return fetchFromAny(ctx, c, Sources{}, func(ctx context.Context, source *party) (KeyProof, error) {
		body, err := c.fetchPath(ctx, source, path, maxLookupResponseSize)
		if err != nil {
			return KeyProof{}, err
		}
		return c.verifyKeyLookup(body, keyID)
	})
}

func (c *Client) verifyKeyLookup(body []byte, keyID string) (KeyProof, error) {
	var response struct{ Activation ProvenEntry }
	if err := json.Unmarshal(body, &response); err != nil {
		return KeyProof{}, markInvalid(err)
	}
	if err := c.verifyEntry(&response.Activation); err != nil {
		return KeyProof{}, err
	}
	entry, proof := response.Activation.Entry, response.Activation.Proof
	publicKey, err := parseActivatedKey(entry, keyID)
	return KeyProof{keyID, publicKey, entry, proof}, markInvalid(err)
}

func parseActivatedKey(entry []byte, keyID string) ([32]byte, error) {
	activation, err := receipt.ParseActivationEntry(entry)
	if err == nil && string(activation.KeyID) != keyID {
		err = fmt.Errorf("entry activates key %q, expected %q", activation.KeyID, keyID)
	}
	return activation.PublicKey, err
}

// ListedKey is an element of the /keys response.
type ListedKey struct {
	KeyID           string `json:"key_id"`
	PublicKey       []byte `json:"public_key"`
	ActivationIndex uint64 `json:"activation_index"`
	Frozen          bool   `json:"frozen"`
}

// ListKeys returns the keys that are active under checkpoint, in activation
// order. Each ID and public key is verified against its activation entry. That
// the list is complete, and which keys are frozen, follows from what three
// parties have signed, of which one is honest.
func (c *Client) ListKeys(ctx context.Context, checkpoint receipt.Checkpoint) ([]ListedKey, error) {
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]ListedKey, error) {
		return c.fetchKeyList(ctx, source, checkpoint.Size, math.MaxInt)
	})
	keys, err := selectList(c.policy, "key", answers, isSameKey)
	if err != nil {
		return nil, err
	}
	names, err := c.fetchKeyNames(ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	if err := c.checkKeysComplete(ctx, checkpoint.Size, names, keys); err != nil {
		return nil, err
	}
	tree, err := c.OpenTree(ctx, checkpoint, Sources{})
	if err != nil {
		return nil, err
	}
	var bundle [][]byte
	for i, key := range keys {
		if i == 0 || key.ActivationIndex/TileWidth != keys[i-1].ActivationIndex/TileWidth {
			if bundle, err = tree.FetchBundle(ctx, key.ActivationIndex/TileWidth); err != nil {
				return nil, err
			}
		}
		publicKey, err := parseActivatedKey(bundle[key.ActivationIndex%TileWidth], key.KeyID)
		if err == nil && !bytes.Equal(publicKey[:], key.PublicKey) {
			err = fmt.Errorf("entry has public key %x, but the list has %x", publicKey, key.PublicKey)
		}
		if err != nil {
			return nil, markInvalid(fmt.Errorf("key %q at index %d: %w", key.KeyID, key.ActivationIndex, err))
		}
		keys[i].Frozen = names.frozen.Contains([]byte(key.KeyID))
	}
	return keys, nil
}

// fetchKeyList returns up to maxCount of one party's unverified keys below the tree size.
func (c *Client) fetchKeyList(ctx context.Context, source *party, size uint64, maxCount int) ([]ListedKey, error) {
	var keys []ListedKey
	for range maxKeyPageCount {
		body, err := c.fetchPath(ctx, source, fmt.Sprintf("/keys?offset=%d&limit=%d", len(keys), min(keysPerPage, maxCount-len(keys))), maxKeyPageSize)
		if err != nil {
			return nil, err
		}
		var page struct{ Keys []ListedKey }
		if err := json.Unmarshal(body, &page); err != nil {
			return nil, markInvalid(err)
		}
		if end := slices.IndexFunc(page.Keys, func(key ListedKey) bool { return key.ActivationIndex >= size }); end >= 0 {
			return append(keys, page.Keys[:end]...), nil
		}
		keys = append(keys, page.Keys...)
		if len(page.Keys) != keysPerPage || len(keys) >= maxCount {
			return keys, nil
		}
	}
	return nil, markInvalid(fmt.Errorf("key list has more than %d pages", maxKeyPageCount))
}

// selectList returns the list that the most parties gave.
func selectList[Element any](policy *receipt.Policy, name string, answers []Answer[[]Element], isEqual func(a, b Element) bool) ([]Element, error) {
	var selected []Element
	var selectedCount int
	var errs []error
	for witness, answer := range answers {
		if answer.Err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", policy.Witnesses[witness].Name, answer.Err))
			continue
		}
		count := 0
		for _, other := range answers {
			if other.Err == nil && slices.EqualFunc(answer.Value, other.Value, isEqual) {
				count++
			}
		}
		if count > selectedCount {
			selected, selectedCount = answer.Value, count
		}
	}
	if selectedCount < protocol.WeakQuorum {
		return nil, errors.Join(fmt.Errorf("%d parties gave the same %s list, expected at least %d", selectedCount, name, protocol.WeakQuorum), errors.Join(errs...))
	}
	return selected, nil
}

// isSameKey ignores Frozen, which the signed state supplies.
func isSameKey(a, b ListedKey) bool {
	return a.KeyID == b.KeyID && bytes.Equal(a.PublicKey, b.PublicKey) && a.ActivationIndex == b.ActivationIndex
}
