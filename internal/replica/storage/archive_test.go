package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

func TestArchiveKeepsEverythingButMessages(t *testing.T) {
	const segmentEnd = durable.SegmentRecordCount
	directory, archiveDirectory := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	store, envelope := openTestStore(t, directory), []byte("0123456789abcdefmessage")
	first, request := newEmptyBlock(1), newRequestEntry("old")
	first.Block.Envelopes, request.AttachmentLength = append(first.Block.Envelopes, newTestRef(len(envelope))), len(envelope)
	assert.RequireNoError(t, store.AppendBlock(first, [][]byte{envelope}))
	assert.RequireNoError(t, store.AppendEntries(1, 0, []Entry{request, {Data: []byte{32}, AttachmentOffset: 16, AttachmentLength: 4}}))
	for height := uint64(2); height < 2*segmentEnd+RetainedBlockCount-1; height++ {
		block := newEmptyBlock(height)
		block.Block.TimestampMS = height
		assert.RequireNoError(t, store.AppendBlock(block, nil))
	}
	store.SaveSnapshot(store.GetHeight(), nil)
	assert.RequireNoError(t, store.Close())
	store = openTestStore(t, directory)

	if _, err := ArchiveBlocks(t.Context(), directory, filepath.Join(directory, "chain"), time.Now()); err == nil {
		t.Fatal("a segment was archived onto itself")
	}
	flipBit(t, getSegmentPath(directory, "chain", 0), 900_000)
	_, err := ArchiveBlocks(t.Context(), directory, archiveDirectory, time.Now())
	assert.CheckErrorText(t, err, "until the replica has fetched or repaired it")
	flipBit(t, getSegmentPath(directory, "chain", 0), 900_000)
	for _, test := range []struct {
		before   time.Time
		expected ArchiveSummary
	}{
		{time.UnixMilli(segmentEnd - 1), ArchiveSummary{}},
		{time.UnixMilli(segmentEnd), ArchiveSummary{segmentEnd - 1, 1}},
		{time.Now(), ArchiveSummary{segmentEnd - 1, 0}}, // The second segment is one block too recent.
	} {
		if summary, err := ArchiveBlocks(t.Context(), directory, archiveDirectory, test.before); err != nil || summary != test.expected {
			t.Fatalf("before %v: summary is %+v with error %v, expected %+v", test.before, summary, err, test.expected)
		}
	}

	if _, err := store.ReadRecords([]uint64{0}); !errors.Is(err, ErrMessageUnavailable) {
		t.Errorf("reading an archived message returned %v, expected ErrMessageUnavailable", err)
	}
	matches := assert.RequireValue(store.ResolveProbe(store.ProbeRequests([][]byte{request.RequestID})))
	if attachment := assert.RequireValue(store.ReadRecords([]uint64{1}))[0].Attachment; string(matches[0].Salt) != "0123456789abcdef" || string(attachment) != "mess" {
		t.Errorf("salt is %q and attachment %q", matches[0].Salt, attachment)
	}
	assert.RequireNoError(t, store.scrubRanges(func(int) error { return nil }))
	if status := store.GetStatus(); status.ArchivedHeight != segmentEnd-1 || status.DamagedRangeCount != 0 || status.MissingBlockCount != 0 {
		t.Errorf("status is %+v", status)
	}
	assert.RequireNoError(t, os.CopyFS(filepath.Join(directory, "chain"), os.DirFS(archiveDirectory)))
	if attachment := assert.RequireValue(store.ReadRecords([]uint64{0}))[0].Attachment; string(attachment) != string(envelope) {
		t.Errorf("the restored segment yields %q, expected %q", attachment, envelope)
	}
}
