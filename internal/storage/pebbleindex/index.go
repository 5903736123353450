// Package pebbleindex is the request ID index on Pebble, for comparison with
// package idindex.
package pebbleindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/purlane/custody/internal/storage/idindex"
)

// A key is fingerprint (6) and index (6), and its value is empty.
const prefixSize = 6

// Index has the methods of idindex.Index. Its sequences restart at Open.
type Index struct {
	database *pebble.DB
	sequence atomic.Uint64
}

// Open opens or creates the index, without a write-ahead log or compression.
func Open(directory string) (*Index, error) {
	comparer := *pebble.DefaultComparer
	comparer.Name = "custody.fingerprint"
	comparer.Split = func(key []byte) int { return min(len(key), prefixSize) }
	comparer.Separator = func(dst, a, _ []byte) []byte { return append(dst, a...) }
	comparer.Successor = func(dst, a []byte) []byte { return append(dst, a...) }
	options := &pebble.Options{Comparer: &comparer, DisableWAL: true, MemTableSize: 32 << 20, CacheSize: 256 << 20, LBaseMaxBytes: 256 << 20}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	return &Index{database: database}, nil
}

func appendKey(key []byte, pair idindex.Pair) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, pair.Fingerprint<<16|pair.Index>>32), uint32(pair.Index))
}

// Insert adds pairs in one batch, in key order.
func (x *Index) Insert(pairs []idindex.Pair) error {
	pairs = slices.SortedFunc(slices.Values(pairs), func(a, b idindex.Pair) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
	batch := x.database.NewBatch()
	var key []byte
	for _, pair := range pairs {
		key = appendKey(key[:0], pair)
		if err := batch.Set(key, nil, nil); err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	defer x.sequence.Add(uint64(len(pairs)))
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

// Freeze returns the current sequence.
func (x *Index) Freeze() (uint64, error) { return x.sequence.Load(), nil }

// WaitDurable flushes the memtables.
func (x *Index) WaitDurable(uint64) error { return x.database.Flush() }

// SearchRuns searches everything with one iterator, in key order.
func (x *Index) SearchRuns(fingerprints []uint64) (candidates []idindex.Candidate, sequence uint64, err error) {
	sequence = x.sequence.Load()
	positions := make([]int, len(fingerprints))
	for i := range positions {
		positions[i] = i
	}
	slices.SortFunc(positions, func(a, b int) int { return cmp.Compare(fingerprints[a], fingerprints[b]) })
	iterator, err := x.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, 0, err
	}
	var key []byte
	for _, position := range positions {
		key = appendKey(key[:0], idindex.Pair{Fingerprint: fingerprints[position]})
		for found := iterator.SeekPrefixGE(key[:prefixSize]); found; found = iterator.Next() {
			candidates = append(candidates, idindex.Candidate{Position: position, Index: binary.BigEndian.Uint64(iterator.Key()[4:]) & (1<<48 - 1)})
		}
	}
	return candidates, sequence, iterator.Close()
}

// SearchSince searches everything again if there was an insertion after sequence.
func (x *Index) SearchSince(fingerprints []uint64, sequence uint64) ([]idindex.Candidate, error) {
	if sequence == x.sequence.Load() {
		return nil, nil
	}
	candidates, _, err := x.SearchRuns(fingerprints)
	return candidates, err
}

// CountRuns returns the read amplification.
func (x *Index) CountRuns() int { return x.database.Metrics().ReadAmp() }

// Close closes the database.
func (x *Index) Close() error { return x.database.Close() }
