package storage

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// joinerFixture is a joiner, and a complete peer whose index has the last entries of the prefix only in memory.
type joinerFixture struct {
	t            *testing.T
	peer, joiner *Store
	gate         *gatedPeers
	// height is that of the last block, and indexes has the entry of each logged ID.
	height  uint64
	indexes map[string]uint64
}

func newJoinerFixture(t *testing.T) *joinerFixture {
	entries := []Entry{
		newRulesEntry(protocol.BlockVersion4), newRequestEntry(formatUpperUUID(1)), newCancellationEntry(formatUpperUUID(2)), newRequestEntry(formatUUID(3)),
		newRulesEntry(protocol.BlockVersion5), newRequestEntry(formatUpperUUID(4)), newCancellationEntry(formatUUID(5)),
	}
	for number := range 300 {
		entries = append(entries, newRequestEntry(fmt.Sprint("id-", number)))
	}
	entries = append(entries, newRequestEntry("last"))
	peerLimits := testLimits
	peerLimits.logSegmentSize = chunksPerIDList
	f := &joinerFixture{t: t, peer: openTestStoreWithLimits(t, t.TempDir(), nil, peerLimits), indexes: map[string]uint64{}}
	directory := t.TempDir()
	source := openTestStore(t, directory)
	f.appendBlock([]*Store{f.peer, source}, entries...)
	source.SaveSnapshot(1, encodeTestState(1))
	assert.RequireNoError(t, source.Close())
	joinerDirectory := t.TempDir()
	copyTestSnapshot(t, openTestStore(t, directory), 1, joinerDirectory)
	f.gate = newGatedPeers(t, f.peer)
	f.joiner = openJoiner(t, joinerDirectory, f.gate)
	return f
}

func (f *joinerFixture) appendBlock(stores []*Store, entries ...Entry) {
	f.height++
	for offset, entry := range entries {
		f.indexes[string(entry.RequestID)] = stores[0].GetSize() + uint64(offset)
	}
	for _, store := range stores {
		assert.RequireNoError(f.t, store.AppendBlock(newEmptyBlock(f.height), nil))
		assert.RequireNoError(f.t, store.AppendEntries(f.height, 0, entries))
	}
}

func (f *joinerFixture) logEntries(entries ...Entry) {
	f.appendBlock([]*Store{f.peer, f.joiner}, entries...)
}

func (f *joinerFixture) getQuestion(probe *Probe) matches.Question {
	state := f.joiner.InspectProbe(probe, 0)
	return matches.Question{Prefix: state.Prefix, KeysDigest: state.KeysDigest}
}

// resolveByAnswer gives the joiner's probe the answer from the peer's.
func (f *joinerFixture) resolveByAnswer(probe, peerProbe *Probe) {
	answer := f.peer.AnswerFromProbe(f.t.Context(), peerProbe, f.getQuestion(probe), ReachLocal)
	if !answer.IsKnown {
		f.t.Fatal("the complete peer has no answer")
	}
	f.joiner.AddAnswer(probe, answer)
	assert.RequireNoError(f.t, f.joiner.CompleteProbe(f.t.Context(), probe, 0, ReachHolders))
}

func (f *joinerFixture) completeIndex() {
	close(f.gate.open)
	<-f.joiner.GetIndexCompleted()
}

// requireIndexes expects the entry of each of loggedIDs at its position, and none for "".
func (f *joinerFixture) requireIndexes(probe *Probe, loggedIDs ...string) {
	f.t.Helper()
	if actual := listMatchedIDs(f.t, f.joiner, probe); !slices.Equal(actual, loggedIDs) {
		f.t.Fatalf("the joiner finds %q, expected %q", actual, loggedIDs)
	}
}

// The IDs include each spelling of each logged UUID, on both sides of the activation and of the snapshot.
func TestJoinerFindsWhatACompletePartyFinds(t *testing.T) {
	for _, includesAllSpellings := range []bool{false, true} {
		f := newJoinerFixture(t)
		ids := []string{"id-0", "last", "unused", "id-0", "between"}
		for number := range 8 {
			ids = append(append(ids, formatUUID(number), "{"+formatUpperUUID(number)+"}"), receipt.ListUUIDSpellings(formatUUID(number))...)
		}
		// A request below the snapshot in another spelling must win against this cancellation.
		f.logEntries(newCancellationEntry(formatUUID(1)), newRequestEntry(formatUUID(2)), newRequestEntry(formatUpperUUID(6)))
		probe, peerProbe := f.joiner.startProbe(convertIDs(ids...), includesAllSpellings, nil), f.peer.startProbe(convertIDs(ids...), includesAllSpellings, nil)
		peerProbe.running.Wait()
		if searchedSize := peerProbe.findings.Load().end; searchedSize > f.indexes["last"] {
			t.Fatalf("the peer has searched %d entries, expected fewer than the prefix has", searchedSize)
		}
		f.resolveByAnswer(probe, peerProbe)
		f.logEntries(newRequestEntry("between"))
		actual, expected := assert.RequireValue(f.joiner.ResolveProbe(probe)), assert.RequireValue(f.peer.ResolveProbe(peerProbe))
		if !areMatchesEqual(actual, expected) {
			t.Errorf("the joiner finds %q, expected %q", listMatchedIDs(t, f.joiner, probe), listMatchedIDs(t, f.peer, peerProbe))
		}
		if found := listMatchedIDs(t, f.joiner, probe)[:5]; !slices.Equal(found, []string{"id-0", "last", "", "id-0", "between"}) {
			t.Errorf("the joiner finds %q", found)
		}
	}
}

func TestMissingAnswerOrChunkIsNoAbsence(t *testing.T) {
	f := newJoinerFixture(t)
	probe := f.joiner.ProbeRequests(convertIDs("id-0"))
	question := f.getQuestion(probe)
	for name, change := range map[string]func(*matches.Answer){
		"another tree size": func(a *matches.Answer) { a.Prefix.Size-- },
		"another root":      func(a *matches.Answer) { a.Prefix.Root[0]++ },
		"other keys":        func(a *matches.Answer) { a.KeysDigest[0]++ },
	} {
		answer := matches.Answer{Question: question, IsKnown: true}
		change(&answer)
		if f.peer.AnswerFromProbe(t.Context(), f.peer.ProbeRequests(probe.ids), answer.Question, ReachLocal).IsKnown {
			t.Errorf("the peer answers a question with %s", name)
		}
		f.joiner.AddAnswer(probe, answer)
		if found, err := f.joiner.ResolveProbe(probe); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("after an answer with %s the joiner finds %v with error %v, expected ErrUnavailable", name, found, err)
		}
	}
	f.joiner.AddAnswer(probe, matches.Answer{Question: question, IsKnown: true, Indexes: []uint64{f.indexes["id-0"]}})
	if found, err := f.joiner.ResolveProbe(probe); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("without the chunk the joiner finds %v with error %v, expected ErrUnavailable", found, err)
	}
	if state := f.joiner.InspectProbe(probe, 0); state.IsResolved() {
		t.Fatal("the probe is resolved without its chunk")
	}
}

// All parties can be joiners that replay a block without its record, and then none answers.
func TestReplayWithoutAnswersEndsWithTheBackfill(t *testing.T) {
	f := newJoinerFixture(t)
	f.joiner.fetchAnswer = func(ctx context.Context, _ matches.Search) (matches.Answer, error) {
		close(f.gate.open)
		<-ctx.Done()
		return matches.Answer{}, ctx.Err()
	}
	probe := f.joiner.ProbeRequests(convertIDs("id-0", "fresh"))
	assert.RequireNoError(t, f.joiner.ResolveStored(probe, new(protocol.Envelope), 2))
	f.requireIndexes(probe, "id-0", "")
}

func TestReplayAsksWithTheEnvelopesIDs(t *testing.T) {
	f := newJoinerFixture(t)
	f.joiner.fetchAnswer = func(ctx context.Context, search matches.Search) (matches.Answer, error) {
		return f.peer.AnswerFromProbe(ctx, f.peer.startProbe(search.IDs, search.IncludesAllSpellings, nil), search.Question, ReachLocal), nil
	}
	probe := f.joiner.ProbeAllSpellings(convertIDs(formatUUID(1), "fresh"))
	assert.RequireNoError(t, f.joiner.ResolveStored(probe, new(protocol.Envelope), 2))
	f.requireIndexes(probe, formatUpperUUID(1), "")
}

func TestThreeFalseAnswersStopTheJoiner(t *testing.T) {
	for _, listed := range []uint64{0, 100} { // The first entry has no request ID.
		f := newJoinerFixture(t)
		probe := f.joiner.ProbeRequests(convertIDs("unused", ""))
		f.joiner.AddAnswer(probe, matches.Answer{Question: f.getQuestion(probe), IsKnown: true, Indexes: []uint64{listed}})
		if err := f.joiner.CompleteProbe(t.Context(), probe, 0, ReachHolders); !errors.Is(err, protocol.ErrForgedHistory) || f.joiner.Err() == nil {
			t.Errorf("an answer with entry %d gives error %v, expected a store that has stopped for ErrForgedHistory", listed, err)
		}
	}
}

// The two indexes have different fingerprints.
func TestProbesOutliveTheSwitchOfTheIndexes(t *testing.T) {
	f := newJoinerFixture(t)
	ids := convertIDs("id-0", "before", "after", "unused")
	answered, unanswered := f.joiner.ProbeRequests(ids), f.joiner.ProbeRequests(ids)
	f.resolveByAnswer(answered, f.peer.ProbeRequests(ids))
	question := f.getQuestion(unanswered)
	f.logEntries(newRequestEntry("before"))
	f.completeIndex()
	f.logEntries(newRequestEntry("after"))
	// Once the own index is complete, no answer counts.
	f.joiner.AddAnswer(unanswered, matches.Answer{Question: question, IsKnown: true})
	if state := f.joiner.InspectProbe(unanswered, 0); state.IsResolved() || state.Prefix.Size > 0 {
		t.Fatalf("the probe without an answer has the state %+v, expected one that needs a new search", state)
	}
	assert.RequireNoError(t, f.joiner.CompleteProbe(t.Context(), unanswered, 0, ReachLocal))
	for _, probe := range []*Probe{answered, unanswered} {
		f.requireIndexes(probe, "id-0", "before", "after", "")
	}
}

func newBlockWithEnvelope(height uint64, digest protocol.Digest) *protocol.Block {
	return &protocol.Block{Version: protocol.BlockVersion5, Height: height, Envelopes: []protocol.EnvelopeRef{{Digest: digest, Origin: 1, Size: 1}}}
}

// Three liars have told the joiner that an ID is unused. It must pass that on to no other joiner.
func TestEveryAnswerIsFirstHand(t *testing.T) {
	f := newJoinerFixture(t)
	probe, block := f.joiner.ProbeRequests(convertIDs("id-0")), newBlockWithEnvelope(2, protocol.Digest{})
	question := f.getQuestion(probe)
	f.joiner.AddAnswer(probe, matches.Answer{Question: question, IsKnown: true})
	assert.RequireValue(f.joiner.ResolveProbe(probe))
	assert.RequireNoError(t, f.joiner.SaveResolutions(block, []*Probe{probe}))
	if f.joiner.AnswerFromProbe(t.Context(), probe, question, ReachLocal).IsKnown {
		t.Error("a joiner has answered")
	}
	f.completeIndex()
	if answer := f.joiner.AnswerFromProbe(t.Context(), probe, question, ReachLocal); !slices.Equal(answer.Indexes, []uint64{f.indexes["id-0"]}) {
		t.Errorf("the former joiner answers %+v, expected the entry that its own index has", answer)
	}
	if record := f.joiner.ReadResolutions(block); record == nil || f.joiner.AnswerFromRecord(record, question).IsKnown {
		t.Errorf("the former joiner answers from the record %v, which rests on answers", record)
	}
}

// A joiner can need days for its backfill, in which its peers delete the chunk that ends its prefix.
func TestPeerAnswersAfterDeletingTheEndOfThePrefix(t *testing.T) {
	f := newJoinerFixture(t)
	ids := convertIDs("unused")
	question := f.getQuestion(f.joiner.ProbeRequests(ids))
	segmentSize := f.peer.limits.countSegmentEntries()
	segment := question.Prefix.Size / segmentSize
	var later []Entry
	for number := range segmentSize + 10*fanOut {
		later = append(later, newRequestEntry(fmt.Sprint("later-", number)))
	}
	f.logEntries(later...)
	f.peer.GetTreeHead()
	requireAnswer := func(stage string) {
		// These reads displace the chunk from the caches.
		for index := (segment + 1) * segmentSize; index < f.peer.GetSize(); index += fanOut {
			_, _ = f.peer.ReadEntry(index)
		}
		if !f.peer.AnswerFromProbe(t.Context(), f.peer.ProbeRequests(ids), question, ReachLocal).IsKnown {
			t.Fatalf("the peer has no answer %s", stage)
		}
	}
	leaving := *f.peer.catalog.current.Load()
	leaving.LeavingCount = segment + 1
	f.peer.catalog.current.Store(&leaving)
	requireAnswer("while the chunk is leaving")
	assert.RequireNoError(t, errors.Join(f.peer.syncLog(), f.peer.tree.tables[0].RemoveSegment(segment)))
	requireAnswer("without the chunk")
	clear(f.peer.prefixRoots.bySize)
	requireAnswer("after a restart")
}

func TestRecordAnswersOnlyForWhatWasSearched(t *testing.T) {
	f := newJoinerFixture(t)
	ids, block := convertIDs("last", "later"), newBlockWithEnvelope(2, protocol.Digest{})
	question, probe := f.getQuestion(f.joiner.ProbeRequests(ids)), f.peer.ProbeRequests(ids)
	answerFromRecord := func(probe *Probe) matches.Answer {
		assert.RequireNoError(t, f.peer.SaveResolutions(block, []*Probe{probe}))
		return f.peer.AnswerFromRecord(f.peer.ReadResolutions(block), question)
	}
	// Apply does not resolve the probe of an envelope that is too early, or that it has seen before.
	for _, unsearched := range []*Probe{nil, probe} {
		if answer := answerFromRecord(unsearched); answer.IsKnown {
			t.Fatalf("the peer answers %+v without a search of the whole prefix", answer)
		}
	}
	f.logEntries(newRequestEntry("later"))
	assert.RequireValue(f.peer.ResolveProbe(probe))
	if answer := answerFromRecord(probe); !answer.IsKnown || !slices.Equal(answer.Indexes, []uint64{f.indexes["last"]}) {
		t.Errorf("the peer answers %+v, expected only the match in the prefix", answer)
	}
	if record := f.peer.ReadResolutions(newBlockWithEnvelope(2, protocol.Digest{1})); record != nil {
		t.Errorf("another block of that height has the record %v", record)
	}

	// A later program can derive another key from the same envelope.
	recorded := f.peer.ReadResolutions(block)[protocol.Digest{}]
	if found := listMatchedIDs(t, f.peer, f.peer.NewRecordedProber(recorded).ProbeRequests(convertIDs("last", "later", "id-0"))); found[2] != "id-0" {
		t.Errorf("a probe with a key that the record lacks finds %q", found)
	}
}

// A replay prepares the block of a retry before it has applied that of the request.
func TestRecordCanListEntriesThatAreNotReplayedYet(t *testing.T) {
	store, ids := openTestStore(t, t.TempDir()), convertIDs("first", "second")
	searched := store.ProbeRequests(ids)
	assert.RequireValue(store.ResolveProbe(searched))
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{newRequestEntry("first")}))
	probe := store.NewRecordedProber(&Resolution{KeysDigest: searched.getKeysDigest(), TreeSize: 2, Indexes: []uint64{0, 1}}).ProbeRequests(ids)
	assert.RequireNoError(t, store.ResolveStored(probe, new(protocol.Envelope), 2))
	assert.RequireNoError(t, store.AppendEntries(0, 0, []Entry{newRequestEntry("second")}))
	if found := listMatchedIDs(t, store, probe); !slices.Equal(found, []string{"first", "second"}) {
		t.Errorf("the probe finds %q, expected both IDs", found)
	}
}

func TestOnlyTheLatestRecordsAreRetained(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	probe := store.ProbeRequests(convertIDs("id"))
	for segment := range uint64(3 * retainedResolutionSegments) {
		assert.RequireNoError(t, store.SaveResolutions(newBlockWithEnvelope(segment*resolutionSegmentSize+1, protocol.Digest{}), []*Probe{probe}))
	}
	if segments := assert.RequireValue(store.resolutions.table.ListSegments()); len(segments) != retainedResolutionSegments || segments[0] != 2*retainedResolutionSegments {
		t.Errorf("the table has the segments %v, expected the last %d", segments, retainedResolutionSegments)
	}
}

func TestOldChunksAreCountedAtTheEnvelopesExpiry(t *testing.T) {
	f := newJoinerFixture(t)
	probe := f.peer.ProbeRequests(convertIDs("unused", "id-0", "id-1", "id-100"))
	assert.RequireValue(f.peer.ResolveProbe(probe))
	ageMS := uint64(OldEntryAge.Milliseconds()) // The entries have the time 0.
	if state := f.peer.InspectProbe(probe, ageMS); state.OldChunkCount > 0 || len(state.OldPositions) > 0 {
		t.Errorf("entries of exactly OldEntryAge give the state %+v, expected nothing old", state)
	}
	state := f.peer.InspectProbe(probe, ageMS+1)
	if state.OldChunkCount != 2 || !slices.Equal(slices.Sorted(slices.Values(state.OldPositions)), []int{1, 2, 3}) {
		t.Errorf("older entries give the state %+v, expected two chunks and the last three positions", state)
	}
}

func TestOnlySettledChunksCountAsScattered(t *testing.T) {
	f := newJoinerFixture(t)
	inspect := func(ids ...string) ProbeState {
		probe := f.peer.ProbeRequests(convertIDs(ids...))
		assert.RequireValue(f.peer.ResolveProbe(probe))
		return f.peer.InspectProbe(probe, 0)
	}
	scattered := []string{"unused", "id-0", "id-100", "id-200"}
	for snapshotCount, expectedCount := range []int{0, 0, 3} {
		if state := inspect(scattered...); !state.MayBeScattered || state.ScatteredChunkCount != expectedCount || len(state.OldPositions) != expectedCount {
			t.Errorf("after %d snapshots the state is %+v, expected MayBeScattered and %d chunks and positions", snapshotCount, state, expectedCount)
		}
		assert.RequireNoError(t, f.peer.freezeIndex())
	}
	for idCount := 1; idCount <= 3*fanOut; idCount++ {
		for first := range fanOut {
			var ids []string
			for number := first; number < first+idCount; number++ {
				ids = append(ids, fmt.Sprint("id-", number))
			}
			if state := inspect(ids...); state.MayBeScattered || state.ScatteredChunkCount > 0 {
				t.Fatalf("%d consecutive entries from %d give the state %+v, expected nothing scattered", idCount, first, state)
			}
		}
	}
}

func FuzzDecodeResolutions(f *testing.F) {
	f.Add(encodeResolutions(protocol.Digest{}, []Resolution{{TreeSize: 9, Indexes: []uint64{1, 8}}, {Digest: protocol.Digest{1}, RestsOnAnswers: true}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		for digest, resolution := range decodeResolutions(protocol.Digest{}, record) {
			if decoded := decodeResolutions(protocol.Digest{}, encodeResolutions(protocol.Digest{}, []Resolution{*resolution})); !reflect.DeepEqual(decoded[digest], resolution) {
				t.Errorf("%+v is decoded as %+v", resolution, decoded[digest])
			}
		}
	})
}
