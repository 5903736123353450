package storage

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/bucket"
)

// ArchiveOptions describe the archive of a store.
type ArchiveOptions struct {
	Bucket bucket.Bucket
	// Location changes when Bucket is another directory, endpoint, bucket or prefix.
	Location string
	// Secret is the replica's, from which the key of the catalog is derived.
	Secret []byte
	// LocalRetention is the age in block time after which a local copy is deleted, or 0 to keep all.
	LocalRetention time.Duration
	// BytesPerSecond limits the reads that verify an object, unless it is 0. Bucket limits the uploads.
	BytesPerSecond uint64
	// WriteBackDelay is how long Bucket can lose an object whose upload it has confirmed. It is 0 if Bucket syncs each object.
	WriteBackDelay time.Duration
}

const (
	// tableIDLists has the ID lists, and exists only in the archive.
	tableIDLists TableID = TableBlocks + 1
	// archiveReadBytes bounds one ranged read, unless its first record is larger.
	archiveReadBytes = 2 << 20
	// maxArchiveReadMemory bounds the bytes of the running reads, whose sizes come from the untrusted slots.
	maxArchiveReadMemory = 256 << 20
)

// objectID identifies the object of one segment. Its fields are part of the catalog's encoding.
type objectID struct {
	Table   TableID
	Segment uint64
}

// getName returns, for a segment of the chain, the name that the archives of earlier releases have.
func (id objectID) getName() string {
	name := fmt.Sprintf("%08d.segment", id.Segment)
	switch id.Table {
	case TableBlocks:
		return name
	case tableIDLists:
		return "ids/" + name
	default:
		return fmt.Sprintf("log/level-%d/%s", uint32(id.Table), name)
	}
}

// parseObjectName reverses getName.
func parseObjectName(name string) (id objectID, isValid bool) {
	id.Segment, _ = strconv.ParseUint(strings.TrimSuffix(path.Base(name), ".segment"), 10, 48) // The comparison reveals a failure.
	for id.Table = range tableIDLists + 1 {
		if id.Table != TableAttachments && id.getName() == name {
			return id, true
		}
	}
	return id, false
}

// getSegmentSize returns the number of records in one object of table.
func (l *limits) getSegmentSize(table TableID) uint64 {
	switch table {
	case TableBlocks:
		return l.chainSegmentSize
	case tableIDLists:
		return l.logSegmentSize / chunksPerIDList
	default:
		return l.logSegmentSize
	}
}

// countSegmentEntries returns the number of entries in one segment of chunks.
func (l *limits) countSegmentEntries() uint64 { return l.logSegmentSize * fanOut }

// archiveSource reads the records of the archive. It is a Source.
type archiveSource struct {
	*environment
	ArchiveOptions
	// isUnreachable is true while the archiver cannot read the object `owner`.
	isUnreachable atomic.Bool
	evidence      archiveEvidence
	// exports is indexed by the requesting party. The pending members share index 0.
	exports [protocol.PartyCount + 1]archiveExports
	memory  *semaphore.Weighted
}

func newArchiveSource(shared *environment, options ArchiveOptions) *archiveSource {
	return &archiveSource{
		environment: shared, ArchiveOptions: options, memory: semaphore.NewWeighted(maxArchiveReadMemory),
		evidence: archiveEvidence{stamps: map[objectID]objectStamp{}, stampTimes: map[objectID]time.Time{}},
	}
}

func (a *archiveSource) locateRecord(requested RecordRange) objectID {
	return objectID{requested.Table, requested.First / a.limits.getSegmentSize(requested.Table)}
}

// mayHaveRecord saves the requests for records that are too recent for the archive.
func (a *archiveSource) mayHaveRecord(requested RecordRange) bool {
	if requested.Table == TableAttachments || requested.Table > tableIDLists {
		return false
	}
	current, id := a.catalog.current.Load(), a.locateRecord(requested)
	// Before the first listing, the archive of an earlier release can have any block.
	return current.hasObject(id) || id.Segment < current.Local.ListedEnds[id.Table] || id.Table == TableBlocks && current.Local.ListedAtMS == 0
}

// FetchRecords implements Source. It schedules the repair of an invalid object.
func (a *archiveSource) FetchRecords(ctx context.Context, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error) {
	if !a.mayHaveRecord(requested) {
		return nil, errors.New("the archive does not have it")
	}
	records, err := a.readRecords(ctx, requested, verify)
	if errors.Is(err, errInvalidObject) {
		_ = a.addCorruptObjects([]objectID{a.locateRecord(requested)}) // A failure has stopped the store.
	}
	return records, err
}

// readRecords returns a non-empty prefix of requested that is in one object.
func (a *archiveSource) readRecords(ctx context.Context, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error) {
	name, segmentSize := a.locateRecord(requested).getName(), a.limits.getSegmentSize(requested.Table)
	span := durable.RecordSpan{First: requested.First, IsDescending: requested.Table == TableBlocks, ByteLimit: archiveReadBytes}
	remainingCount := segmentSize - requested.First%segmentSize
	if span.IsDescending {
		remainingCount = requested.First%segmentSize + 1
	}
	span.Count = min(requested.Count, remainingCount, maxFetchedRecordCount)
	records, err := durable.ReadRemoteRecords(func(offset, length int64) ([]byte, error) {
		if err := a.memory.Acquire(ctx, length); err != nil {
			return nil, err
		}
		defer a.memory.Release(length)
		data, err := a.readRange(ctx, name, offset, length)
		a.archiveMetrics.recordRead(len(data), err != nil && ctx.Err() == nil)
		return data, err
	}, segmentSize, span)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	if err == nil {
		if requested.Table < TableAttachments {
			records = decompressRecords(records)
		}
		if err = verify(records); err == nil || errors.Is(err, ErrUnprovenRequest) {
			return records, err
		}
	}
	return nil, newInvalidObjectError(a.locateRecord(requested), err)
}

// readRange reports an object as corrupt if its read fails twice, and isObjectFault holds in between.
func (a *archiveSource) readRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := a.Bucket.ReadObject(ctx, name, offset, length)
	if err == nil || errors.Is(err, bucket.ErrInconclusive) {
		return data, err
	} else if !a.isObjectFault(ctx, err) {
		return nil, fmt.Errorf("%w: %w", bucket.ErrInconclusive, err)
	}
	if data, err = a.Bucket.ReadObject(ctx, name, offset, length); err != nil && ctx.Err() == nil && !errors.Is(err, bucket.ErrInconclusive) {
		return nil, durable.NewCorruptError("read the object: %w", err)
	}
	return data, err
}

// decompressRecords returns a non-empty prefix of bounded size, whatever the records expand to.
func decompressRecords(stored [][]byte) [][]byte {
	records, _ := collectRecords(uint64(len(stored)), 2*archiveReadBytes, func(offset uint64) ([]byte, error) {
		return decompressRecord(stored[offset]), nil
	})
	return records
}
