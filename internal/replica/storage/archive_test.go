package storage

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// requireArchiveSummary takes expected.StopReason as a substring.
func requireArchiveSummary(t *testing.T, directory string, options ArchiveOptions, expected ArchiveSummary) {
	t.Helper()
	summary, err := archiveTestStore(t, directory, options)
	if strings.Contains(summary.StopReason, expected.StopReason) {
		summary.StopReason = expected.StopReason
	}
	if err != nil || summary != expected {
		t.Fatalf("options %+v gave summary %+v and error %v, expected %+v", options, summary, err, expected)
	}
}

func TestArchiveKeepsEverythingButMessages(t *testing.T) {
	t.Parallel()
	directory, archiveDirectory := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	store, envelope := openTestStore(t, directory), []byte("0123456789abcdefmessage")
	first, request := newEmptyBlock(1), newRequestEntry("old")
	first.Block.Envelopes, request.Attachment = append(first.Block.Envelopes, newTestRef(len(envelope))), envelope
	assert.RequireNoError(t, store.AppendBlock(first, [][]byte{envelope}))
	assert.RequireNoError(t, store.AppendEntries(1, 0, []Entry{request, {Data: []byte{32}, AttachmentOffset: 16, Attachment: envelope[16:20]}}))
	for height := uint64(2); height < 2*segmentEnd+retainedBlockCount-1; height++ {
		block := newEmptyBlock(height)
		block.Block.TimestampMS, block.Block.Parent = height, store.blocks.last.Load().Block.ComputeDigest()
		assert.RequireNoError(t, store.AppendBlock(block, nil))
	}
	store.SaveSnapshot(store.GetHeight(), nil)
	assert.RequireNoError(t, store.Close())
	store = openTestStore(t, directory)

	if _, err := archiveTestStore(t, directory, ArchiveOptions{Destination: filepath.Join(directory, "chain"), Before: time.Now()}); err == nil {
		t.Fatal("a segment was archived onto itself")
	}
	flipBit(t, getSegmentPath(directory, "chain", 0), 60_000)
	_, err := archiveTestStore(t, directory, ArchiveOptions{Destination: archiveDirectory, Before: time.Now()})
	assert.CheckErrorText(t, err, "until the replica has repaired it")
	flipBit(t, getSegmentPath(directory, "chain", 0), 60_000)
	for _, test := range []struct {
		before   time.Time
		expected ArchiveSummary
	}{
		{time.UnixMilli(segmentEnd - 1), ArchiveSummary{StopReason: "ends with block 4095, which is from 1970-01-01T00:00:04Z"}},
		{time.UnixMilli(segmentEnd), ArchiveSummary{segmentEnd - 1, 1, 0, 0, "peers may still need"}},
		{time.Now(), ArchiveSummary{segmentEnd - 1, 0, 0, 0, "now at block 12286, is at block 12287"}}, // The second segment is one block too recent.
	} {
		requireArchiveSummary(t, directory, ArchiveOptions{Destination: archiveDirectory, Before: test.before}, test.expected)
	}

	if _, err := store.ReadRecords([]uint64{0}); !errors.Is(err, ErrMessageUnavailable) {
		t.Errorf("reading an archived message returned %v, expected ErrMessageUnavailable", err)
	}
	matches := assert.RequireValue(store.ResolveProbe(store.ProbeRequests([][]byte{request.RequestID})))
	if attachment := assert.RequireValue(store.ReadRecords([]uint64{1}))[0].Attachment; string(matches[0].Salt) != "0123456789abcdef" || string(attachment) != "mess" {
		t.Errorf("salt is %q and attachment %q", matches[0].Salt, attachment)
	}
	assert.RequireNoError(t, store.scrubber.scrubRanges(func(int) error { return nil }))
	if status := store.GetStatus(); status.ArchivedHeight != segmentEnd-1 || status.DamagedRangeCount != 0 || status.MissingBlockCount != 0 {
		t.Errorf("status is %+v", status)
	}
	assert.RequireNoError(t, os.CopyFS(filepath.Join(directory, "chain"), os.DirFS(archiveDirectory)))
	if attachment := assert.RequireValue(store.ReadRecords([]uint64{0}))[0].Attachment; string(attachment) != string(envelope) {
		t.Errorf("the restored segment yields %q, expected %q", attachment, envelope)
	}
}

// The store has taken a snapshot, and has fetched the blocks from the middle of its second segment onwards.
func TestArchivePassesOverBlocksThatAreNotHeld(t *testing.T) {
	t.Parallel()
	const firstHeight, snapshotHeight = 2*segmentEnd - 100, 3*segmentEnd + retainedBlockCount
	directory := t.TempDir()
	assert.RequireNoError(t, openTestStore(t, directory).Close())
	assert.RequireNoError(t, InstallSnapshot(directory, (&snapshot{block: newEmptyBlock(snapshotHeight).Block}).marshalFields()))
	table := newTestChainTable(directory)
	var parent protocol.Digest
	for height := uint64(firstHeight); height < 3*segmentEnd; height++ {
		block := &storedBlock{FinalizedBlock: newEmptyBlock(height)}
		block.Block.TimestampMS, block.Block.Parent = height, parent
		parent = block.Block.ComputeDigest()
		assert.RequireNoError(t, table.Put(height, assert.RequireValue(block.marshalRecord())))
	}
	assert.RequireNoError(t, table.Close())
	store := openTestStore(t, directory)
	assert.RequireNoError(t, store.progress.saveProgress(func(p *progress) { p.MissingEnd, p.PeerArchivedHeight = firstHeight, 2*segmentEnd-1 }))
	damageBlock(t, directory, 2*segmentEnd+7)

	options := ArchiveOptions{Destination: t.TempDir(), Before: time.UnixMilli(firstHeight)}
	requireArchiveSummary(t, directory, options, ArchiveSummary{StopReason: "block 4095 is not stored, and the next one that is, block 8092, is from"})
	options.Before = time.UnixMilli(2 * segmentEnd)
	requireArchiveSummary(t, directory, options, ArchiveSummary{2*segmentEnd - 1, 1, firstHeight - 1, 1, "ends with block 12287"})
	if status := store.GetStatus(); status.MissingBlockCount != 0 {
		t.Errorf("status is %+v, expected no missing blocks", status)
	}
	assert.RequireValue(readBlockHeader(durable.NewTable(options.Destination, chainFormat, segmentEnd), firstHeight))

	options.Before = time.Now()
	_, err := archiveTestStore(t, directory, options)
	assert.CheckErrorText(t, err, "block 8199 cannot be archived")
	options.SkipsDamaged = true
	requireArchiveSummary(t, directory, options, ArchiveSummary{3*segmentEnd - 1, 1, 1, 1, "peers may still need"})
}
