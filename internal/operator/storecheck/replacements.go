package storecheck

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// earlyReplacement is a replacement whose first payout does not precede it under the same key.
type earlyReplacement struct {
	index  uint64
	payout receipt.Payout
}

func (r earlyReplacement) String() string {
	return fmt.Sprintf("entry %d (request_id %q, key_id %q) replaces %q, which is not logged before it under that key",
		r.index, r.payout.RequestID, r.payout.KeyID, r.payout.Replaces)
}

// replacementCheck collects the early replacements of a log. Its entries may arrive concurrently, in any order.
type replacementCheck struct {
	store *storage.Reader
	mutex sync.Mutex
	found []earlyReplacement
	// ruleIndex is that of the first rules entry that forbids them, or 0.
	ruleIndex uint64
}

// addRecord takes a record whose attachment opens its commitment.
func (c *replacementCheck) addRecord(index uint64, record storage.Record) error {
	switch entry := record.Entry; {
	case entry[0] == receipt.TypeRules && entry[len(entry)-1] >= protocol.BlockVersion5:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.ruleIndex = min(cmp.Or(c.ruleIndex, index), index)
	case entry[0] == receipt.TypeRequest && receipt.IsReplacement(record.Attachment[receipt.SaltSize:]):
		payout, err := receipt.ParsePayout(record.Attachment[receipt.SaltSize:])
		if err != nil {
			return nil //nolint:nilerr // Block version 1 logged any message, and no bank pays this one.
		}
		if isLogged, err := c.hasFirstPayout(index, &payout); err != nil || isLogged {
			return err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.found = append(c.found, earlyReplacement{index, payout})
	}
	return nil
}

func (c *replacementCheck) hasFirstPayout(index uint64, replacement *receipt.Payout) (bool, error) {
	firstIndex, isFound, err := c.store.FindRequest([]byte(replacement.Replaces))
	if err != nil || !isFound || firstIndex > index {
		return false, err
	}
	entry, err := c.store.ReadEntry(firstIndex)
	first, _ := receipt.ParseRequestEntry(entry) // A cancellation leaves it empty.
	return string(first.RequestID) == replacement.Replaces && string(first.KeyID) == replacement.KeyID, err
}

// listWarnings returns one for each early replacement that the rules permitted, and fails for any other.
func (c *replacementCheck) listWarnings() (warnings []string, err error) {
	slices.SortFunc(c.found, func(a, b earlyReplacement) int { return cmp.Compare(a.index, b.index) })
	for _, found := range c.found {
		if c.ruleIndex != 0 && found.index > c.ruleIndex {
			return nil, errors.New(found.String())
		}
		warnings = append(warnings, found.String()+"; a bank that has paid it and imported only its ID must pass its receipt to `custody bank accept`")
	}
	return warnings, nil
}
