package storage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/bucket"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// exportingPeers serves the records of source, without forgeries.
type exportingPeers struct {
	absentPeers
	source *Store
}

func (p exportingPeers) FetchRecords(_ context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	records := exportAllRecords(p.source, requested, 4<<20)
	if len(records) == 0 {
		return nil, errors.New("no party has the data")
	}
	return records, verify(records)
}

var (
	archivedSegmentCount = flag.Uint64("segments", 8, "the segments of 2^20 entries in BenchmarkArchive")
	restoresFromChunks   = flag.Bool("chunks", true, "BenchmarkArchive also restores from the chunks")
)

// BenchmarkArchive archives segments of requests with random UUIDs in a directory. It then restores the
// index of a store with an empty disk: alternately from the ID lists, and from the chunks of a peer in this process.
func BenchmarkArchive(b *testing.B) {
	entryCount := *archivedSegmentCount * SegmentSize * fanOut
	archiveDirectory, logger := b.TempDir(), slog.New(slog.DiscardHandler)
	archive := &ArchiveOptions{Bucket: bucket.NewDirectory(archiveDirectory, 0), Secret: []byte("secret"), LocalRetention: time.Hour}
	assert.RequireValue(InitializeArchive(b.Context(), archive.Bucket, testOwner))
	source := assert.RequireValue(OpenOffline(b.TempDir(), Options{Owner: testOwner, Archive: archive, Logger: logger}))
	defer source.Close()
	appendRandomRequests(b, source, entryCount)

	start := time.Now()
	for hasProgressed := true; hasProgressed; {
		hasProgressed = source.archiver.runSteps(source.archiver.listSteps())
	}
	if source.GetLeavingSize() != entryCount {
		b.Fatalf("%d entries are leaving, expected %d", source.GetLeavingSize(), entryCount)
	}
	b.Logf("upload, read-back and tags: %.0f entries/s", float64(entryCount)/time.Since(start).Seconds())
	for name, directory := range map[string]string{"archived chunks": archiveDirectory + "/log/level-0", "ID lists": archiveDirectory + "/ids", "tags": source.directory + "/log/tags"} {
		var byteCount int64
		for _, size := range listFileSizes(b, directory, ".segment") {
			byteCount += size
		}
		b.Logf("%s: %.1f bytes an entry", name, float64(byteCount)/float64(entryCount))
	}

	for i := range 6 {
		options, directory := Options{Owner: testOwner, Peers: exportingPeers{source: source}, Logger: logger}, b.TempDir()
		if i%2 == 0 {
			options.Archive = archive
		} else if !*restoresFromChunks {
			continue
		}
		assert.RequireNoError(b, durable.CreateDirectory(filepath.Join(directory, snapshotDirectory)))
		installSnapshotOf(b, source, 1, directory)
		start := time.Now()
		store := assert.RequireValue(OpenWithPeers(b.Context(), directory, options))
		assert.RequireNoError(b, store.Start())
		<-store.GetIndexCompleted()
		b.Logf("restore with ID lists %t: %.0f entries/s", store.GetLeavingSize() > 0, float64(entryCount)/time.Since(start).Seconds())
		assert.RequireNoError(b, errors.Join(store.Close(), os.RemoveAll(directory)))
	}
}

// appendRandomRequests ends with a snapshot whose block is a day later than the entries.
func appendRandomRequests(b *testing.B, store *Store, entryCount uint64) {
	block := &protocol.Block{Version: protocol.BlockVersion5, Height: 1, TimestampMS: uint64(24 * time.Hour.Milliseconds())}
	assert.RequireNoError(b, store.AppendBlock(protocol.FinalizedBlock{Block: block}, nil))
	assert.RequireNoError(b, store.AppendEntries(1, 0, []Entry{newRulesEntry(protocol.BlockVersion5)}))
	random := rand.NewChaCha8([32]byte{})
	for store.GetSize() < entryCount {
		entries := make([]Entry, 1024)
		for i := range entries {
			var value [32 + receipt.SaltSize + 16]byte
			_, _ = random.Read(value[:])
			request := receipt.RequestEntry{
				Commitment: [32]byte(value[:]), KeyID: fmt.Appendf(nil, "key-%d", value[0]), RequestID: appendUUIDText(nil, value[48:]), SubmitterID: []byte("gateway"),
			}
			entries[i] = Entry{Data: request.Append(nil), RequestID: request.RequestID, Attachment: value[32:48]}
		}
		assert.RequireNoError(b, store.AppendEntries(1, 0, entries))
		store.GetTreeHead()
	}
	store.SaveSnapshot(1, encodeTestState(1))
	for len(store.ListSnapshots()) == 0 {
		assert.RequireNoError(b, store.Err())
		time.Sleep(time.Millisecond)
	}
}
