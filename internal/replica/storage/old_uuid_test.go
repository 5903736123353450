package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// oldUUIDLog has entries of version 4 in random spellings, then one rules entry and more entries. ids has each UUID in several spellings.
type oldUUIDLog struct {
	t        *testing.T
	entries  []Entry
	oldCount int
	ids      [][]byte
}

func newOldUUIDLog(t *testing.T, seed uint64, rulesVersion uint8) *oldUUIDLog {
	const uuidCount = 500
	random, l := rand.New(rand.NewPCG(seed, 0)), &oldUUIDLog{t: t, entries: []Entry{newRulesEntry(protocol.BlockVersion4)}}
	for number := range uuidCount {
		spellings := append(receipt.ListUUIDSpellings(formatUUID(number)), "AbCdEf"+formatUUID(number)[6:], "aBcDeF"+formatUUID(number)[6:])
		random.Shuffle(len(spellings), func(i, j int) { spellings[i], spellings[j] = spellings[j], spellings[i] })
		for _, id := range spellings[:random.IntN(4)] {
			l.entries = append(l.entries, []Entry{newRequestEntry(id), newCancellationEntry(id)}[random.IntN(2)])
		}
		l.ids = append(l.ids, convertIDs(spellings[0], spellings[len(spellings)-1], formatUUID(number))...)
	}
	l.oldCount = len(l.entries)
	l.entries = append(l.entries, newRulesEntry(rulesVersion))
	for number := range 3 * fanOut {
		l.entries = append(l.entries, newRequestEntry(formatUpperUUID(uuidCount+number)))
		l.ids = append(l.ids, []byte(formatUUID(uuidCount+number)))
	}
	return l
}

func (l *oldUUIDLog) bindTest(t *testing.T) *oldUUIDLog {
	bound := *l
	bound.t = t
	return &bound
}

// listOwners is the model of version 6: it compares the canonical forms of all entries.
func (l *oldUUIDLog) listOwners() (owners []string) {
	byCanonicalForm := map[string][]Entry{}
	for _, entry := range l.entries {
		canonical := receipt.CanonicalizeRequestID(string(entry.RequestID))
		byCanonicalForm[canonical] = append(byCanonicalForm[canonical], entry)
	}
	for _, id := range l.ids {
		var owner Entry
		for _, entry := range byCanonicalForm[receipt.CanonicalizeRequestID(string(id))] {
			if owner.Data == nil || protocol.RankOwner(entry.Data, id) < protocol.RankOwner(owner.Data, id) {
				owner = entry
			}
		}
		owners = append(owners, string(owner.RequestID))
	}
	return owners
}

func (l *oldUUIDLog) requireOwners(store *Store, probe *Probe) {
	l.t.Helper()
	actual := listMatchedIDs(l.t, store, probe)
	for position, expected := range l.listOwners() {
		if actual[position] != expected {
			l.t.Fatalf("%s matches %q, expected %q", l.ids[position], actual[position], expected)
		}
	}
}

func (l *oldUUIDLog) appendBlock(store *Store, blockVersion uint8, entries ...Entry) {
	block := newEmptyBlock(store.GetHeight() + 1)
	block.Block.Version = blockVersion
	assert.RequireNoError(l.t, store.AppendBlock(block, nil))
	assert.RequireNoError(l.t, store.AppendEntries(block.Block.Height, 0, entries))
}

// buildStore returns a closed store whose snapshot at height 1 has all entries.
func (l *oldUUIDLog) buildStore(blockVersion uint8) (directory string) {
	directory = l.t.TempDir()
	store := openTestStore(l.t, directory)
	l.appendBlock(store, blockVersion, l.entries...)
	store.SaveSnapshot(1, encodeTestState(1))
	assert.RequireNoError(l.t, store.Close())
	return directory
}

func (l *oldUUIDLog) openIndexingStore(directory string, options Options) *Store {
	options.Owner, options.Logger, options.IndexesOldUUIDs = testOwner, slog.New(slog.DiscardHandler), true
	store := assert.RequireValue(openWithLimits(l.t.Context(), directory, options, getJoinerLimits()))
	l.t.Cleanup(func() { _ = store.Close() })
	return store
}

// startIndexingStore returns once the index of the old UUIDs is current.
func (l *oldUUIDLog) startIndexingStore(directory string) *Store {
	store := l.openIndexingStore(directory, Options{})
	assert.RequireNoError(l.t, store.Start())
	waitUntil(l.t, func() error {
		if !store.oldUUIDs.isCurrent.Load() {
			return errors.New("the store is indexing the old UUIDs")
		}
		return nil
	})
	return store
}

func TestVersion6FindsEverySpellingOfAnOldUUID(t *testing.T) {
	for _, firstVersion := range []uint8{protocol.BlockVersion5, protocol.BlockVersion6} {
		l := newOldUUIDLog(t, uint64(firstVersion), firstVersion)
		store := l.startIndexingStore(t.TempDir())
		l.appendBlock(store, protocol.BlockVersion4, l.entries[:l.oldCount]...)
		early := store.ProbeRequests(l.ids)
		listMatchedIDs(t, store, early)
		l.appendBlock(store, firstVersion, l.entries[l.oldCount:]...)
		if firstVersion == protocol.BlockVersion5 {
			// The release has no such index, so it must change nothing yet.
			assert.RequireNoError(t, store.waitForOldUUIDIndex(t.Context()))
			release := openTestStore(t, l.buildStore(firstVersion))
			actual := listMatchedIDs(t, store, store.ProbeRequests(l.ids))
			if !slices.Equal(actual, listMatchedIDs(t, release, release.ProbeRequests(l.ids))) || slices.Equal(actual, l.listOwners()) {
				t.Error("the matches under version 5 are not those of a store without the index")
			}
			l.appendBlock(store, protocol.BlockVersion6, newRulesEntry(protocol.BlockVersion6))
		}
		for _, probe := range []*Probe{early, store.ProbeRequests(l.ids), store.ProbeAllSpellings(l.ids)} {
			l.requireOwners(store, probe)
		}
		for position, owner := range l.listOwners() {
			index, isFound, err := store.FindRequest(l.ids[position])
			if err != nil || isFound != (owner != "") || isFound && string(l.entries[index].RequestID) != owner {
				t.Fatalf("FindRequest(%s) returns %d, %t and %v, expected %q", l.ids[position], index, isFound, err, owner)
			}
		}
	}
}

func TestIndexOfOldUUIDsIsKeptOrRebuilt(t *testing.T) {
	buildIndexedStore := func(l *oldUUIDLog) string {
		directory := l.buildStore(protocol.BlockVersion6)
		store := l.startIndexingStore(directory)
		index := store.oldUUIDs.index.Load()
		assert.RequireNoError(t, errors.Join(index.WaitDurable(index.GetEnd()), store.Close()))
		return directory
	}
	l := newOldUUIDLog(t, 1, protocol.BlockVersion6)
	intact, foreign := buildIndexedStore(l), buildIndexedStore(newOldUUIDLog(t, 2, protocol.BlockVersion6))
	editRuns := func(edit func(path string)) func(string) {
		return func(directory string) {
			for _, path := range assert.RequireValue(filepath.Glob(filepath.Join(directory, "*.run"))) {
				edit(path)
			}
		}
	}
	for name, change := range map[string]func(directory string){
		"deleted":      func(directory string) { assert.RequireNoError(t, os.RemoveAll(directory)) },
		"missing runs": editRuns(func(path string) { assert.RequireNoError(t, os.Remove(path)) }),
		"zeroed runs": editRuns(func(path string) {
			editFile(t, path, func(data []byte) []byte { return append(data[:64], make([]byte, len(data)-64)...) })
		}),
		"another log": func(directory string) {
			assert.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(filepath.Join(foreign, oldUUIDIndexDirectory)))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := l.bindTest(t)
			directory := copyDirectory(t, intact)
			change(filepath.Join(directory, oldUUIDIndexDirectory))
			store := l.openIndexingStore(directory, Options{Peers: newTestPeers(t, openTestStore(t, copyDirectory(t, intact)))})
			assert.RequireNoError(t, store.Start())
			l.requireOwners(store, store.ProbeRequests(l.ids))
		})
	}
	t.Run("restart", func(t *testing.T) {
		// The old entries may be archived, so a restart must not read them.
		l := l.bindTest(t)
		directory := copyDirectory(t, intact)
		assert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "log", "level-0")))
		store := l.openIndexingStore(directory, Options{})
		assert.RequireNoError(t, store.updateOldUUIDIndex())
		if !store.isOldUUIDIndexIntact() {
			t.Error("the index is incomplete after a restart")
		}
	})
}

func TestStoreWithoutTheIndexOfOldUUIDsAsksItsPeers(t *testing.T) {
	l := newOldUUIDLog(t, 3, protocol.BlockVersion6)
	directory := l.buildStore(protocol.BlockVersion6)
	peer := l.startIndexingStore(copyDirectory(t, directory))
	permits := make(chan struct{}, 1)
	store := l.openIndexingStore(directory, Options{Peers: newTestPeers(t, peer), FetchAnswer: func(ctx context.Context, search matches.Search) (matches.Answer, error) {
		select {
		case <-permits:
			return peer.AnswerFromProbe(ctx, peer.ProbeRequests(search.IDs), search.Question, ReachLocal), nil
		case <-ctx.Done():
			return matches.Answer{}, ctx.Err()
		}
	}})
	store.oldUUIDs.mutex.Lock() // This stops the indexing.
	defer store.oldUUIDs.mutex.Unlock()
	assert.RequireNoError(t, store.Start())

	probe, otherProbe := store.ProbeRequests(l.ids), store.ProbeRequests(convertIDs("no-uuid"))
	if state, otherState := store.InspectProbe(probe, 0), store.InspectProbe(otherProbe, 0); state.IsResolved() || !otherState.IsResolved() {
		t.Errorf("the states with and without UUIDs are %+v and %+v, expected only the second to be resolved", state, otherState)
	}
	if _, _, err := store.FindRequest([]byte(formatUUID(9999))); !errors.Is(err, ErrUnavailable) {
		t.Errorf("FindRequest has the error %v, expected ErrUnavailable", err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	unbind := store.BindRepairWaits(ended)
	if found, err := store.ResolveProbe(probe); !errors.Is(err, ErrRepairInterrupted) {
		t.Fatalf("without an answer there are %d matches and the error %v, expected ErrRepairInterrupted", len(found), err)
	}
	unbind()
	permits <- struct{}{}
	l.requireOwners(store, probe)
	if !probe.findings.Load().restsOnAnswers {
		t.Error("the store would pass on what its peers have told it")
	}
}

func TestJoinerFindsOldUUIDs(t *testing.T) {
	l := newOldUUIDLog(t, 4, protocol.BlockVersion5)
	peer, directory := l.startIndexingStore(l.buildStore(protocol.BlockVersion5)), t.TempDir()
	copyTestSnapshot(t, peer, 1, directory)
	gate := newGatedPeers(t, peer)
	var searchCount int
	joiner := l.openIndexingStore(directory, Options{Peers: gate, FetchAnswer: func(ctx context.Context, search matches.Search) (matches.Answer, error) {
		searchCount++
		return peer.AnswerFromProbe(ctx, peer.ProbeRequests(search.IDs), search.Question, ReachLocal), nil
	}})
	assert.RequireNoError(t, joiner.Start())
	getQuestion := func(probe *Probe) matches.Question {
		state := joiner.InspectProbe(probe, 0)
		return matches.Question{Prefix: state.Prefix, KeysDigest: state.KeysDigest}
	}
	askPeer := func(question matches.Question) matches.Answer {
		return peer.AnswerFromProbe(t.Context(), peer.ProbeRequests(l.ids), question, ReachLocal)
	}
	early := joiner.ProbeRequests(l.ids)
	earlyQuestion := getQuestion(early)
	earlyAnswer, wasIndexing := askPeer(earlyQuestion), joiner.IsIndexingOldUUIDs()

	l.appendBlock(joiner, protocol.BlockVersion6, newRulesEntry(protocol.BlockVersion6))
	probe := joiner.ProbeRequests(l.ids)
	if askPeer(getQuestion(probe)).IsKnown {
		t.Error("a peer under version 5 answers for the old UUIDs")
	}
	l.appendBlock(peer, protocol.BlockVersion6, newRulesEntry(protocol.BlockVersion6))
	if !earlyAnswer.IsKnown || !slices.Equal(askPeer(earlyQuestion).Indexes, earlyAnswer.Indexes) {
		t.Error("the activation has changed the answer to a question of version 5, so three peers would not agree")
	}
	joiner.AddAnswer(probe, askPeer(getQuestion(probe)))
	assert.RequireNoError(t, joiner.CompleteProbe(t.Context(), probe, 0, ReachHolders))
	l.requireOwners(joiner, probe)
	if searchCount != 0 || joiner.isOldUUIDIndexIntact() || !wasIndexing || joiner.IsIndexingOldUUIDs() {
		t.Errorf("the joiner has sent %d searches besides its question; it reported indexing before the activation: %t, and after it: %t", searchCount, wasIndexing, joiner.IsIndexingOldUUIDs())
	}
	joiner.AddAnswer(early, earlyAnswer)
	l.requireOwners(joiner, early)

	close(gate.open)
	<-joiner.GetIndexCompleted()
	assert.RequireNoError(t, joiner.waitForOldUUIDIndex(t.Context()))
	l.requireOwners(joiner, joiner.ProbeRequests(l.ids))
}

// A replay prepares a block before it has applied the earlier ones, which can have the old UUIDs.
func TestRecordOfVersion6IsReplayedFromAnySize(t *testing.T) {
	l := newOldUUIDLog(t, 5, protocol.BlockVersion6)
	original := openTestStore(t, l.buildStore(protocol.BlockVersion6))
	probe := original.ProbeRequests(l.ids)
	l.requireOwners(original, probe)
	block := &protocol.Block{Height: 2, Envelopes: []protocol.EnvelopeRef{newTestRef(1)}}
	assert.RequireNoError(t, original.SaveResolutions(block, []*Probe{probe}))
	for _, appliedCount := range []int{l.oldCount / 2, len(l.entries)} {
		store := openTestStore(t, t.TempDir())
		l.appendBlock(store, protocol.BlockVersion4, l.entries[:appliedCount]...)
		replayed := store.NewRecordedProber(original.ReadResolutions(block)[protocol.Digest{}]).ProbeRequests(l.ids)
		assert.RequireNoError(t, store.CompleteProbe(t.Context(), replayed, 0, ReachLocal))
		l.appendBlock(store, protocol.BlockVersion6, l.entries[appliedCount:]...)
		l.requireOwners(store, replayed)
	}
}

func TestLogWithoutOldUUIDsIsSearchedOnce(t *testing.T) {
	sizes := testLimits
	sizes.ids.FilterBytes = 0
	l, store := &oldUUIDLog{t: t}, openTestStoreWithLimits(t, t.TempDir(), nil, sizes)
	l.appendBlock(store, protocol.BlockVersion6, newRequestEntry(formatUUID(1)), newRequestEntry("UPPER"), newRulesEntry(protocol.BlockVersion6), newRequestEntry(formatUpperUUID(2)))
	if matched := listMatchedIDs(t, store, store.ProbeRequests(convertIDs(formatUpperUUID(1), formatUUID(2)))); strings.Join(matched, " ") != formatUUID(1)+" "+formatUpperUUID(2) {
		t.Errorf("the matches are %q", matched)
	}
	if store.oldUUIDs.index.Load().HasPairsBelow(store.canonicalKeysBegin.Load()) {
		t.Error("the index of the old UUIDs has pairs, so each lookup would search it")
	}
}

// BenchmarkOldUUIDs measures the indexing of upper-case UUIDs, and then the lookup of new ones under each version.
func BenchmarkOldUUIDs(b *testing.B) {
	const entryCount, batchSize = 1 << 21, 2048
	store := openTestStoreWithLimits(b, b.TempDir(), nil, getDefaultLimits())
	for first := 0; first < entryCount; first += batchSize {
		var entries []Entry
		for number := range batchSize {
			entries = append(entries, newRequestEntry(formatUpperUUID(first+number)))
		}
		assert.RequireNoError(b, store.AppendEntries(0, 0, entries))
	}
	assert.RequireNoError(b, errors.Join(store.AppendEntries(0, 0, []Entry{newRulesEntry(protocol.BlockVersion5)}), store.freezeIndex()))
	startedAt := time.Now()
	assert.RequireNoError(b, store.updateOldUUIDIndex())
	b.Logf("indexed %.0f entries a second", entryCount/time.Since(startedAt).Seconds())
	index := store.oldUUIDs.index.Load()
	assert.RequireNoError(b, errors.Join(index.Freeze(), index.WaitDurable(entryCount), index.WaitForFastSearches(b.Context()), store.ids.WaitForFastSearches(b.Context())))
	var ids [][]byte
	for number := range batchSize {
		ids = append(ids, []byte(formatUUID(entryCount+number)))
	}
	for _, blockVersion := range []uint8{protocol.BlockVersion5, protocol.BlockVersion6} {
		store.oldUUIDs.isRequired.Store(blockVersion == protocol.BlockVersion6)
		b.Run(fmt.Sprint("version=", blockVersion), func(b *testing.B) {
			for b.Loop() {
				assert.RequireValue(store.ResolveProbe(store.ProbeRequests(ids)))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/id")
		})
	}
}

// The main index has the cancellation, and only the index of the old UUIDs has the request that outranks it.
func TestIncompleteIndexNamesNoCancellationAsTheOwnerOfAUUID(t *testing.T) {
	l := &oldUUIDLog{t: t, entries: []Entry{
		newRulesEntry(protocol.BlockVersion4), newRequestEntry("AbCdEf" + formatUUID(1)[6:]), newRulesEntry(protocol.BlockVersion5),
		newCancellationEntry(formatUUID(1)), newRequestEntry(formatUUID(2)), newCancellationEntry("no-uuid"), newRulesEntry(protocol.BlockVersion6),
	}}
	store := l.openIndexingStore(l.buildStore(protocol.BlockVersion6), Options{})
	checkOwner := func(id string, expected uint64) {
		if index, isFound, err := store.FindRequest([]byte(id)); err != nil || !isFound || index != expected {
			t.Errorf("FindRequest(%s) returns %d, %t and %v, expected entry %d", id, index, isFound, err, expected)
		}
	}
	store.oldUUIDs.mutex.Lock() // This stops the indexing.
	assert.RequireNoError(t, store.Start())
	if index, _, err := store.FindRequest([]byte(formatUUID(1))); !errors.Is(err, ErrUnavailable) {
		t.Errorf("FindRequest returns entry %d and the error %v, expected ErrUnavailable", index, err)
	}
	checkOwner(formatUUID(2), 4)
	checkOwner("no-uuid", 5)
	store.oldUUIDs.mutex.Unlock()
	assert.RequireNoError(t, store.waitForOldUUIDIndex(t.Context()))
	checkOwner(formatUUID(1), 1)
}
