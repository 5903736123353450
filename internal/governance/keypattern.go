package governance

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/purlane/custody/internal/protocol"
)

// AllKeys is the KeyPattern that matches every key ID.
const AllKeys = protocol.NamespaceSuffix

// KeyPattern is a key ID, a range of any length, PREFIX* or AllKeys.
type KeyPattern struct {
	// name is empty for a range.
	name     string
	keyRange KeyRange
}

// ParseKeyPattern does not expand a range.
func ParseKeyPattern(text string) (KeyPattern, error) {
	pattern, err := KeyPattern{name: text}, error(nil)
	if strings.HasSuffix(text, "}") {
		keyRange, rangeErr := ParseKeyRange(text)
		if err := cmp.Or(rangeErr, CheckRangePadding(text)); err != nil {
			return KeyPattern{}, err
		}
		// The last ID of a range is its longest.
		pattern, err = KeyPattern{keyRange: keyRange}, protocol.ValidateName("key_id", keyRange.GetKeyID(keyRange.Count-1))
	} else if text != AllKeys {
		err = protocol.ValidateKeyName(text)
	}
	if err != nil {
		return KeyPattern{}, fmt.Errorf("%.80q: %w", text, err)
	}
	return pattern, nil
}

// IsSingleKey reports whether the pattern was written as one key ID.
func (p KeyPattern) IsSingleKey() bool {
	return p.name != "" && !strings.HasSuffix(p.name, protocol.NamespaceSuffix)
}

// MatchesKey reports whether keyID is one of the pattern's IDs.
func (p KeyPattern) MatchesKey(keyID string) bool {
	if p.name != "" {
		return protocol.MatchKeyName(p.name, keyID)
	}
	r := p.keyRange
	number, err := strconv.ParseUint(strings.TrimPrefix(keyID, r.prefix), 10, 64)
	return err == nil && number >= r.first && number-r.first < r.Count && r.GetKeyID(number-r.first) == keyID
}

// KeySet is the union of some KeyPatterns. Its zero value is empty.
type KeySet struct {
	keyIDs   map[string]bool
	patterns []KeyPattern
}

// ParseKeySet takes the texts of KeyPatterns.
func ParseKeySet(texts []string) (KeySet, error) {
	set := KeySet{keyIDs: map[string]bool{}}
	for _, text := range texts {
		switch pattern, err := ParseKeyPattern(text); {
		case err != nil:
			return KeySet{}, err
		case pattern.IsSingleKey():
			set.keyIDs[text] = true
		default:
			set.patterns = append(set.patterns, pattern)
		}
	}
	return set, nil
}

// ContainsKey takes time in proportion to the number of ranges and prefixes.
func (s KeySet) ContainsKey(keyID string) bool {
	return s.keyIDs[keyID] || slices.ContainsFunc(s.patterns, func(pattern KeyPattern) bool { return pattern.MatchesKey(keyID) })
}
