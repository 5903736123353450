package idindex

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/FastFilter/xorfilter"
	"golang.org/x/sys/unix"

	"github.com/purlane/custody/internal/platform/durable"
)

// A filter file belongs to one run. After its header it has one shard for each
// equal part of the run's range of fingerprints. A shard is a binary fuse filter
// with 8-bit fingerprints: a shardHeader, the fingerprints and a checksum.
var filterFormat = durable.Format{Magic: "CSTDIFLT", Version: 1}

const (
	// pairsPerShard bounds the memory that building a filter takes, to about 9 MiB.
	pairsPerShard   = 1 << 18
	shardHeaderSize = 8 + 4 + 4
	// shardsPerSync bounds the dirty data of a filter to about 1 MiB, as pagesPerSync does for a run.
	shardsPerSync = 4
)

type shardHeader struct {
	Seed                        uint64
	SegmentLength, SegmentCount uint32
}

// countFingerprints includes the two further segments that a key's three positions can reach.
func (h shardHeader) countFingerprints() uint64 {
	return (uint64(h.SegmentCount) + 2) * uint64(h.SegmentLength)
}

// filter rejects all but 1 in 256 of the fingerprints that its run lacks.
type filter struct {
	shards []shard
	// memory is an anonymous mapping. On the Go heap it would double the
	// collector's target, and pages of a mapped file would return unverified.
	memory []byte
}

func (r *runInfo) countShards() uint64 { return r.PairCount/pairsPerShard + 1 }

func (r *runInfo) getShard(fingerprint uint64) uint64 {
	return r.scaleWithinPartition(fingerprint, r.countShards())
}

// estimateFilterSize is close to the size of the filter of any run that has a full shard.
func (r *runInfo) estimateFilterSize() uint64 { return r.PairCount * 6 / 5 }

func (r *run) getFilterPath() string {
	return strings.TrimSuffix(r.file.Name(), runExtension) + filterExtension
}

// computeFilterSeed binds the checksums of a filter to this index and to source.
func (x *Index) computeFilterSeed(source *run) int64 {
	return int64(x.hashIdentity(source.Number, source.PairCount, source.PageCount, source.Begin))
}

// writeFilter durably creates the filter file of source from its pages, one shard at a time.
func (x *Index) writeFilter(source *run) error {
	if err := durable.CreateDirectory(x.directory); err != nil {
		return err
	}
	file, err := durable.NewPendingFile(source.getFilterPath(), durable.FileMode)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(filterFormat.EncodeHeader(int64(source.Number))); err != nil {
		return err
	}
	reader := newRunReader(source)
	if err := reader.advanceHead(x.ctx); err != nil {
		return err
	}
	var builder xorfilter.BinaryFuseBuilder
	var encoded []byte
	keys, seed := make([]uint64, 0, min(source.PairCount, pairsPerShard)), x.computeFilterSeed(source)
	for number := range source.countShards() {
		for keys = keys[:0]; reader.head.Fingerprint != exhausted && source.getShard(reader.head.Fingerprint) == number; {
			keys = append(keys, reader.head.Fingerprint)
			if err := reader.advanceHead(x.ctx); err != nil {
				return err
			}
		}
		built, err := xorfilter.BuildBinaryFuse[uint8](&builder, slices.Compact(keys))
		if err != nil {
			return fmt.Errorf("build shard %d of %s: %w", number, source.getFilterPath(), err)
		}
		// Append fails only for a type of variable size.
		encoded, _ = binary.Append(encoded[:0], binary.BigEndian, shardHeader{built.Seed, built.SegmentLength, built.SegmentCount})
		encoded = durable.AppendChecksum(append(encoded, built.Fingerprints...), 0, seed+int64(number))
		_, err = file.Write(encoded)
		if err == nil && (number+1)%shardsPerSync == 0 {
			err = durable.SyncData(file.File)
		}
		if err != nil {
			return err
		}
	}
	return file.Commit()
}

// filterReader reads and verifies the shards of a filter file in order.
type filterReader struct {
	file         *os.File
	size, offset int64
	// seed is that of the next shard's checksum.
	seed int64
}

func (x *Index) openFilter(source *run) (*filterReader, error) {
	file, err := durable.OpenFile(source.getFilterPath(), os.O_RDONLY, filterFormat, int64(source.Number))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &filterReader{file: file, size: info.Size(), offset: durable.HeaderSize, seed: x.computeFilterSeed(source)}, nil
}

// readShard returns the next shard, which aliases buffer, and its encoded size.
func (r *filterReader) readShard(buffer []byte) (next shard, size uint64, err error) {
	var encodedHeader [shardHeaderSize]byte
	if err := durable.ReadAt(r.file, encodedHeader[:], r.offset); err != nil {
		return next, 0, err
	}
	var header shardHeader
	if _, err := binary.Decode(encodedHeader[:], binary.BigEndian, &header); err != nil {
		return next, 0, err
	}
	if header.countFingerprints() > uint64(len(buffer)) || shardHeaderSize+header.countFingerprints()+durable.ChecksumSize > uint64(len(buffer)) {
		return next, 0, durable.NewCorruptError("the shard at offset %d of %s has an invalid size", r.offset, r.file.Name())
	}
	size = shardHeaderSize + header.countFingerprints() + durable.ChecksumSize
	if err := durable.ReadAt(r.file, buffer[:size], r.offset); err != nil {
		return next, 0, err
	}
	content, ok := durable.VerifyChecksum(buffer[:size], r.seed)
	if !ok || [shardHeaderSize]byte(content) != encodedHeader {
		return next, 0, durable.NewCorruptError("the shard at offset %d of %s fails its checksum", r.offset, r.file.Name())
	}
	r.offset += int64(size)
	r.seed++
	return shard{shardHeader: header, fingerprints: content[shardHeaderSize:]}, size, nil
}

// Close also evicts the file from the page cache, where it would duplicate the filter in memory.
func (r *filterReader) Close() {
	_ = durable.DropCache(r.file, 0)
	_ = r.file.Close() // It was not written.
}

// readFilter returns the verified filter of source. The caller must release it.
func (x *Index) readFilter(source *run) (*filter, error) {
	reader, err := x.openFilter(source)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	loaded := &filter{shards: make([]shard, source.countShards())}
	parityByteCount := int(reader.size)/parityBlockSize + len(loaded.shards)
	paddedSize := int(reader.size) + parityBlockSize*len(loaded.shards)
	loaded.memory, err = unix.Mmap(-1, 0, paddedSize+parityByteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes for %s: %w", reader.size, reader.file.Name(), err)
	}
	unused, unusedParity := loaded.memory[:paddedSize], loaded.memory[paddedSize:]
	for number := range loaded.shards {
		// The padding makes each block of fingerprints one cache line.
		unused = unused[min(len(unused), (len(unused)-paddedSize-shardHeaderSize)&(parityBlockSize-1)):]
		var size uint64
		loaded.shards[number], size, err = reader.readShard(unused)
		if err := errors.Join(err, x.ctx.Err()); err != nil {
			loaded.releaseMemory()
			return nil, err
		}
		unused, unusedParity = unused[size:], loaded.shards[number].setParity(unusedParity)
	}
	return loaded, nil
}

func (f *filter) releaseMemory() {
	if f != nil {
		_ = unix.Munmap(f.memory) // It fails only for an invalid address.
	}
}

// verifyFilterFile reads the filter file of source, with memory for one shard.
func (x *Index) verifyFilterFile(ctx context.Context, source *run, throttle func(byteCount int) error) error {
	reader, err := x.openFilter(source)
	if err != nil {
		return err
	}
	defer reader.Close()
	buffer := make([]byte, min(reader.size, 2*pairsPerShard))
	for range source.countShards() {
		_, size, err := reader.readShard(buffer)
		if err := errors.Join(err, throttle(int(size)), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
