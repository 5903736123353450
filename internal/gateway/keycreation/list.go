package keycreation

import (
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/receiptfile"
)

// maxListSize bounds the memory of a List: a pattern counts with its bytes and patternOverhead.
const (
	maxListSize     = 4 << 30
	patternOverhead = 16
)

// List holds validated key IDs and ranges. A key ID is permanent, so a caller builds the whole
// list before it creates the first key. The zero value is empty.
type List struct {
	patterns []string
	size     int64
	keyCount uint64
}

// AddPattern appends a key ID, or a range such as merchant-{0..99}.
func (l *List) AddPattern(pattern string) error {
	lastID, keyCount := pattern, uint64(1)
	if strings.HasSuffix(pattern, "}") {
		keyRange, err := governance.ParseKeyRange(pattern)
		if err != nil {
			return err
		}
		if err := governance.CheckRangePadding(pattern); err != nil {
			return err
		}
		lastID, keyCount = keyRange.GetKeyID(keyRange.Count-1), keyRange.Count
	}
	if err := protocol.ValidateName("key_id", lastID); err != nil {
		return fmt.Errorf("%.80q: %w", pattern, err)
	}
	l.patterns, l.size, l.keyCount = append(l.patterns, pattern), l.size+int64(len(pattern)+patternOverhead), l.keyCount+keyCount
	if l.keyCount > governance.MaxDerivedKeys || l.size > maxListSize {
		return fmt.Errorf("the list has more than %d keys or %d bytes", governance.MaxDerivedKeys, int64(maxListSize))
	}
	return nil
}

// AddLines appends the pattern of each line of input that is not blank.
func (l *List) AddLines(input io.Reader) error {
	return receiptfile.ScanLines(input, func(lineNumber int, line []byte) error {
		pattern := strings.TrimSpace(string(line))
		if pattern == "" {
			return nil
		}
		if err := l.AddPattern(pattern); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		return nil
	})
}

// CountKeys counts a repeated ID each time.
func (l *List) CountKeys() uint64 { return l.keyCount }

// iterateBatches yields the IDs in order, in new slices of at most batchSize.
func (l *List) iterateBatches(batchSize int) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		var batch []string
		for _, pattern := range l.patterns {
			getKeyID, keyCount := func(uint64) string { return pattern }, uint64(1)
			if strings.HasSuffix(pattern, "}") {
				keyRange, _ := governance.ParseKeyRange(pattern) // AddPattern has parsed it.
				getKeyID, keyCount = keyRange.GetKeyID, keyRange.Count
			}
			for offset := range keyCount {
				if batch = append(batch, getKeyID(offset)); len(batch) < batchSize {
					continue
				}
				if !yield(batch) {
					return
				}
				batch = nil
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
