package protocol

import (
	"iter"
	"slices"
	"strings"
)

// PrefixMap holds a value for each of a set of namespace prefixes, of which none starts
// another. It is immutable, and its zero value is empty.
type PrefixMap[Value any] struct {
	prefixes []string // ascending
	values   []Value
}

// With returns a copy of m in which prefix has value.
func (m PrefixMap[Value]) With(prefix string, value Value) PrefixMap[Value] {
	index, exists := slices.BinarySearch(m.prefixes, prefix)
	values := slices.Clone(m.values)
	if exists {
		values[index] = value
		return PrefixMap[Value]{m.prefixes, values}
	}
	return PrefixMap[Value]{slices.Insert(slices.Clone(m.prefixes), index, prefix), slices.Insert(values, index, value)}
}

// FindPrefixOf returns the value of the prefix that starts keyID. It does not allocate.
func (m PrefixMap[Value]) FindPrefixOf(keyID []byte) (value Value, found bool) {
	// Only the last prefix that does not sort after keyID can start it.
	low, high := 0, len(m.prefixes)
	for low < high {
		if middle := (low + high) / 2; m.prefixes[middle] <= string(keyID) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low == 0 {
		return value, false
	}
	if prefix := m.prefixes[low-1]; len(keyID) < len(prefix) || string(keyID[:len(prefix)]) != prefix {
		return value, false
	}
	return m.values[low-1], true
}

// FindOverlap returns a prefix of m that starts prefix, or that prefix starts.
func (m PrefixMap[Value]) FindOverlap(prefix string) (other string, found bool) {
	index := slices.IndexFunc(m.prefixes, func(other string) bool { return strings.HasPrefix(other, prefix) || strings.HasPrefix(prefix, other) })
	if index < 0 {
		return "", false
	}
	return m.prefixes[index], true
}

// Count returns the number of prefixes.
func (m PrefixMap[Value]) Count() int { return len(m.prefixes) }

// IterateAll yields the prefixes and their values in ascending order.
func (m PrefixMap[Value]) IterateAll() iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for i, prefix := range m.prefixes {
			if !yield(prefix, m.values[i]) {
				return
			}
		}
	}
}
