package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func formatUUID(number int) string { return fmt.Sprintf("abcdef00-0000-4000-8000-%012d", number) }

func formatUpperUUID(number int) string { return strings.ToUpper(formatUUID(number)) }

func newRulesEntry(blockVersion uint8) Entry {
	return Entry{Data: governance.MarshalRulesEntry(0, blockVersion)}
}

func newCancellationEntry(id string) Entry {
	cancellation := receipt.CancellationEntry{KeyID: []byte("key"), RequestID: []byte(id), SubmitterID: []byte("submitter")}
	return Entry{Data: cancellation.Append(nil), RequestID: cancellation.RequestID}
}

func convertIDs(ids ...string) (converted [][]byte) {
	for _, id := range ids {
		converted = append(converted, []byte(id))
	}
	return converted
}

// listMatchedIDs returns the ID of the entry that matches each position of probe, or "".
func listMatchedIDs(t *testing.T, store *Store, probe *Probe) []string {
	matches := assert.RequireValue(store.ResolveProbe(probe))
	ids := make([]string, len(probe.ids))
	for _, match := range matches {
		if ids[match.Position] != "" {
			t.Fatalf("position %d has two matches", match.Position)
		}
		ids[match.Position] = string(receipt.ParseRequestID(match.Entry))
	}
	return ids
}

// Each way to build the index must give the same answers, or the parties' logs would diverge.
func TestIndexKeysStartAtTheRulesEntry(t *testing.T) {
	const oldCount, totalCount = 700, 1400
	entries := []Entry{newRulesEntry(protocol.BlockVersion4)}
	var ids, expected []string
	for number := range totalCount {
		if number == oldCount {
			entries = append(entries, newRulesEntry(protocol.BlockVersion5))
		}
		logged, otherSpellingMatch := formatUpperUUID(number), ""
		if number >= oldCount {
			otherSpellingMatch = logged
		}
		entries = append(entries, newRequestEntry(logged))
		ids = append(ids, logged, formatUUID(number), "{"+logged+"}")
		expected = append(expected, logged, otherSpellingMatch, otherSpellingMatch)
	}
	checkStore := func(t *testing.T, store *Store) {
		if actual := listMatchedIDs(t, store, store.ProbeRequests(convertIDs(ids...))); !slices.Equal(actual, expected) {
			t.Error("the matches differ from the expected ones")
		}
		for index, entry := range entries {
			if entry.RequestID != nil && !assert.RequireValue(store.IsIndexed(uint64(index), entry.RequestID)) {
				t.Fatalf("entry %d is not indexed", index)
			}
		}
	}
	buildStore := func(snapshotSize int) (directory string) {
		directory = t.TempDir()
		store := openTestStore(t, directory)
		assert.RequireNoError(t, store.AppendBlock(newEmptyBlock(1), nil))
		assert.RequireNoError(t, store.AppendEntries(1, 0, entries[:snapshotSize]))
		store.SaveSnapshot(1, &paged.Snapshot{Root: []byte("state")})
		assert.RequireNoError(t, store.AppendEntries(1, 0, entries[snapshotSize:]))
		checkStore(t, store)
		assert.RequireNoError(t, store.Close())
		return directory
	}
	intact := buildStore(len(entries))

	t.Run("restart", func(t *testing.T) { checkStore(t, openTestStore(t, copyDirectory(t, intact))) })
	t.Run("replay of the rules entry", func(t *testing.T) {
		store := openTestStore(t, buildStore(oldCount/2))
		assert.RequireNoError(t, store.AppendEntries(1, 0, entries[oldCount/2:]))
		checkStore(t, store)
	})
	t.Run("deleted index", func(t *testing.T) {
		directory := copyDirectory(t, intact)
		assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "ids")))
		checkStore(t, openTestStore(t, directory))
	})
	t.Run("snapshot sync", func(t *testing.T) {
		source, directory := openTestStore(t, copyDirectory(t, intact)), t.TempDir()
		assert.RequireNoError(t, openTestStore(t, directory).Close())
		assert.RequireNoError(t, InstallSnapshot(directory, assert.RequireValue(source.ReadSnapshot(1))))
		checkStore(t, openTestStoreWithPeers(t, directory, newTestPeers(t, source)))
	})
	t.Run("repaired runs", func(t *testing.T) {
		directory := copyDirectory(t, intact)
		store := openTestStoreWithPeers(t, directory, newTestPeers(t, openTestStore(t, copyDirectory(t, intact))))
		for name, size := range listFileSizes(t, directory, ".run") {
			if file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY, 0); err == nil { // A merge may have removed it.
				assert.RequireValue(file.WriteAt(make([]byte, size-64), 64))
				assert.RequireNoError(t, file.Close())
			}
		}
		checkStore(t, store)
	})
}

func TestProbeFromBeforeTheRulesEntryFindsOtherSpellings(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{newRequestEntry(formatUUID(1)), newRequestEntry(formatUpperUUID(2))}))
	ids := convertIDs(formatUpperUUID(1), formatUUID(2), "{"+formatUUID(3)+"}")
	probe, fullProbe := store.ProbeRequests(ids), store.ProbeAllSpellings(ids)
	if actual := append(listMatchedIDs(t, store, probe), listMatchedIDs(t, store, fullProbe)...); strings.Join(actual, "") != "" {
		t.Errorf("matches under version 4 are %q, expected none", actual)
	}
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{newRulesEntry(protocol.BlockVersion5), newRequestEntry(formatUpperUUID(3))}))
	if actual, expected := listMatchedIDs(t, store, probe), []string{formatUUID(1), "", formatUpperUUID(3)}; !slices.Equal(actual, expected) {
		t.Errorf("ProbeRequests matches %q, expected %q", actual, expected)
	}
	if actual, expected := listMatchedIDs(t, store, fullProbe), []string{formatUUID(1), formatUpperUUID(2), formatUpperUUID(3)}; !slices.Equal(actual, expected) {
		t.Errorf("ProbeAllSpellings matches %q, expected %q", actual, expected)
	}
}

func TestRequestInAnySpellingPrecedesACancellation(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{
		newRequestEntry(formatUUID(1)), newRequestEntry(formatUpperUUID(1)),
		newCancellationEntry(formatUpperUUID(2)), newRequestEntry(formatUUID(2)),
		newCancellationEntry(formatUUID(3)), newCancellationEntry(formatUpperUUID(3)),
		newRulesEntry(protocol.BlockVersion5),
	}))
	ids := []string{formatUUID(1), formatUpperUUID(1), formatUpperUUID(2), formatUpperUUID(3)}
	expected := []string{formatUUID(1), formatUpperUUID(1), formatUUID(2), formatUpperUUID(3)}
	if actual := listMatchedIDs(t, store, store.ProbeRequests(convertIDs(ids...))); !slices.Equal(actual, expected) {
		t.Errorf("matches are %q, expected %q", actual, expected)
	}
	if index, _, err := store.FindRequest([]byte(formatUpperUUID(2))); index != 3 {
		t.Errorf("FindRequest returns index %d and error %v, expected 3", index, err)
	}
}

func TestOtherSpellingsCostNoReadsWithoutEarlierRequests(t *testing.T) {
	for _, earlierID := range []string{"", formatUpperUUID(9999)} {
		sizes, directory := testLimits, t.TempDir()
		sizes.ids.FilterBytes = 0
		store := openTestStoreWithLimits(t, directory, nil, sizes)
		entries := []Entry{newRulesEntry(protocol.BlockVersion4)}
		if earlierID != "" {
			entries = append(entries, newRequestEntry(earlierID))
		}
		assert.RequireNoError(t, store.AppendEntries(0, 0, entries))
		assert.RequireNoError(t, store.freezeIndex())
		entries = []Entry{newRulesEntry(protocol.BlockVersion5)}
		for number := range 2000 {
			entries = append(entries, newRequestEntry(formatUpperUUID(number)))
		}
		assert.RequireNoError(t, store.AppendEntries(0, 0, entries))
		assert.RequireNoError(t, store.freezeIndex())
		assert.RequireNoError(t, store.ids.WaitForFastSearches(t.Context()))
		countReads := func(probe func([][]byte) *Probe, id string) uint64 {
			before := store.ids.GetStatistics().PageReadCount
			assert.RequireValue(store.ResolveProbe(probe(convertIDs(id))))
			return store.ids.GetStatistics().PageReadCount - before
		}
		canonical, all := countReads(store.ProbeRequests, formatUUID(5000)), countReads(store.ProbeAllSpellings, formatUpperUUID(5000))
		if canonical == 0 || (all == canonical) != (earlierID == "") {
			t.Errorf("with the earlier ID %q, the canonical spelling costs %d reads and all spellings %d", earlierID, canonical, all)
		}
		if matched := listMatchedIDs(t, store, store.ProbeAllSpellings(convertIDs(formatUUID(9999)))); matched[0] != earlierID {
			t.Errorf("the lookup has found %q, expected %q", matched[0], earlierID)
		}
	}
}

func TestEntryIsIndexedUnderItsOwnKeyWhateverItsProbe(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	assert.RequireNoError(t, store.AppendBlock(newEmptyBlock(1), nil))
	ids := []string{formatUpperUUID(0), formatUpperUUID(1), "own position", "other position"}
	probe := store.ProbeRequests(convertIDs(ids...))
	listMatchedIDs(t, store, probe)
	var entries []Entry
	for i, probePosition := range []int{0, 1, 2, 2} {
		if i == 1 {
			entries = append(entries, newRulesEntry(protocol.BlockVersion5))
		}
		entry := newRequestEntry(ids[i])
		entry.Probe, entry.ProbePosition = probe, probePosition
		entries = append(entries, entry)
	}
	assert.RequireNoError(t, store.AppendEntries(1, 0, entries))
	for index, entry := range entries {
		if entry.Probe != nil && !assert.RequireValue(store.IsIndexed(uint64(index), entry.RequestID)) {
			t.Errorf("entry %d is not indexed under the key of %q", index, entry.RequestID)
		}
	}
}

func TestAdvancedProbeStillFindsEveryEntry(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	assert.RequireNoError(t, store.AppendBlock(newEmptyBlock(1), nil))
	appendIDs := func(ids ...string) {
		var entries []Entry
		for _, id := range ids {
			entries = append(entries, newRequestEntry(id))
		}
		// The other entries make the index flush.
		for range 2 * testLimits.ids.MemtablePairs {
			entries = append(entries, newRequestEntry(fmt.Sprint("other-", store.GetSize()+uint64(len(entries)))))
		}
		assert.RequireNoError(t, store.AppendEntries(1, 0, entries))
	}
	ids := []string{"before the advance", "after the advance", "never"}
	probe := store.ProbeRequests(convertIDs(ids...))
	probe.running.Wait()
	appendIDs(ids[0])
	store.AdvanceProbe(probe, store.GetSize())
	if found := probe.findings.Load(); found.end != store.GetSize() || len(found.matches) != 1 {
		t.Errorf("the probe covers %d entries with %d matches, expected %d with 1", found.end, len(found.matches), store.GetSize())
	}
	appendIDs(ids[1])
	if actual, expected := listMatchedIDs(t, store, probe), []string{ids[0], ids[1], ""}; !slices.Equal(actual, expected) {
		t.Errorf("the probe matches %q, expected %q", actual, expected)
	}
}
