package governance

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/purlane/custody/internal/protocol"
)

// MaxOperationKeys bounds the number of key IDs that one operation names.
const MaxOperationKeys = 100_000

// minRangeLength is the shortest run of key IDs that is written as a range.
const minRangeLength = 3

// rangeSyntax matches prefix{first..last}. The numbers are padded
// with zeros to the width of first.
var rangeSyntax = regexp.MustCompile(`^([^{]*)\{([0-9]{1,18})\.\.([0-9]{1,18})\}$`)

func formatPadded(number uint64, width int) string {
	digits := strconv.FormatUint(number, 10)
	return strings.Repeat("0", max(0, width-len(digits))) + digits
}

// compressKeyIDs replaces each run of consecutively numbered IDs with a range.
func compressKeyIDs(keyIDs []string) []string {
	var patterns []string
	for len(keyIDs) > 0 {
		prefix := strings.TrimRight(keyIDs[0], "0123456789")
		firstDigits := keyIDs[0][len(prefix):]
		runLength := 1
		if first, err := strconv.ParseUint(firstDigits, 10, 56); err == nil && len(firstDigits) <= 18 {
			for runLength < len(keyIDs) && keyIDs[runLength] == prefix+formatPadded(first+uint64(runLength), len(firstDigits)) {
				runLength++
			}
		}
		if runLength < minRangeLength {
			patterns, keyIDs = append(patterns, keyIDs[0]), keyIDs[1:]
			continue
		}
		patterns = append(patterns, fmt.Sprintf("%s{%s..%s}", prefix, firstDigits, keyIDs[runLength-1][len(prefix):]))
		keyIDs = keyIDs[runLength:]
	}
	return patterns
}

// ExpandKeyPatterns returns the validated key IDs that the patterns name. A namespace
// stays one name, PREFIX*.
func ExpandKeyPatterns(patterns []string) ([]string, error) {
	var keyIDs []string
	for _, pattern := range patterns {
		expansion := []string{pattern}
		if strings.HasSuffix(pattern, "}") {
			var err error
			if expansion, err = expandKeyRange(pattern); err != nil {
				return nil, err
			}
		}
		// The last ID of a range is its longest.
		if err := protocol.ValidateKeyName(expansion[len(expansion)-1]); err != nil {
			return nil, fmt.Errorf("%q: %w", pattern, err)
		}
		keyIDs = append(keyIDs, expansion...)
		if len(keyIDs) > MaxOperationKeys {
			return nil, fmt.Errorf("operation names more than %d keys", MaxOperationKeys)
		}
	}
	return keyIDs, nil
}

// CheckRangePadding returns an error for a range that a shell expands to other IDs: one whose
// first bound has a leading zero and is shorter than the last. Logged proposals may have one.
func CheckRangePadding(pattern string) error {
	match := rangeSyntax.FindStringSubmatch(pattern)
	if match == nil {
		return nil
	}
	prefix, first, last := match[1], match[2], match[3]
	if len(first) == 1 || first[0] != '0' || len(first) >= len(last) {
		return nil
	}
	return fmt.Errorf("key range %q is ambiguous, because its first ID can be %s or %s; give both bounds the same width, with one range for each width",
		pattern, prefix+first, prefix+strings.Repeat("0", len(last)-len(first))+first)
}

// KeyRange is Count key IDs with consecutive numbers.
type KeyRange struct {
	prefix string
	first  uint64
	width  int
	Count  uint64
}

// ParseKeyRange parses prefix{first..last}, of any length. It does not validate the IDs.
func ParseKeyRange(pattern string) (KeyRange, error) {
	match := rangeSyntax.FindStringSubmatch(pattern)
	if match == nil {
		return KeyRange{}, fmt.Errorf("key range %q is malformed, expected a form such as key-{0..99}", pattern)
	}
	// rangeSyntax admits only numbers that fit.
	first, _ := strconv.ParseUint(match[2], 10, 64)
	last, _ := strconv.ParseUint(match[3], 10, 64)
	if last < first || formatPadded(last, len(match[2])) != match[3] {
		return KeyRange{}, fmt.Errorf("key range %q has descending or differently padded bounds", pattern)
	}
	return KeyRange{match[1], first, len(match[2]), last - first + 1}, nil
}

// GetKeyID returns the ID at offset from the first.
func (r KeyRange) GetKeyID(offset uint64) string {
	return r.prefix + formatPadded(r.first+offset, r.width)
}

func expandKeyRange(pattern string) ([]string, error) {
	keyRange, err := ParseKeyRange(pattern)
	if err != nil {
		return nil, err
	}
	if keyRange.Count > MaxOperationKeys {
		return nil, fmt.Errorf("key range %q names more than %d keys", pattern, MaxOperationKeys)
	}
	keyIDs := make([]string, keyRange.Count)
	for i := range keyIDs {
		keyIDs[i] = keyRange.GetKeyID(uint64(i))
	}
	return keyIDs, nil
}
