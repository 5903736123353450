package storage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/receipt"
)

// A probe is resolved once ResolveProbe needs neither a peer nor the archive for it. These
// methods bring a probe to that state, and answer the questions of joiners.

// OldEntryAge is the age from which an entry is old for an envelope, measured at the envelope's
// not_after. So all parties agree on it. None deletes a younger chunk.
const OldEntryAge = 24 * time.Hour

const (
	maxPrefixRoots = 1024
	// prefixTimeout bounds the fetch of the chunk that the root of a prefix needs.
	prefixTimeout = 2 * time.Second
)

// ProbeState is the progress of a probe. The zero value is a resolved one without old entries.
type ProbeState struct {
	// Prefix is not empty if the peers must state the matches in it. The question needs KeysDigest.
	Prefix     matches.Prefix
	KeysDigest protocol.Digest
	// UnreadCount is positive if CompleteProbe must fetch about that many entries, or repeat a failed search.
	UnreadCount int
	// NeedsRemoteEntries is true if one of those entries is not on this party's disk, as opposed to corrupt.
	NeedsRemoteEntries bool
	// OldChunkCount is the number of chunks with an old match. It is 0 before block version 5.
	OldChunkCount int
	// ScatteredChunkCount is the number of chunks with a match if that is more than consecutive entries for all IDs
	// would need, and otherwise 0. It omits the newest entries, which a leader's search may not have covered.
	// MayBeScattered includes them, so it is true at the leader if any voter's count is positive.
	ScatteredChunkCount int
	MayBeScattered      bool
	// OldPositions has, in no order, the IDs with an old or scattered match, or with a candidate that must be fetched.
	OldPositions []int
}

// IsResolved reports whether the probe needs neither an answer nor CompleteProbe.
func (s *ProbeState) IsResolved() bool { return s.Prefix.Size == 0 && s.UnreadCount == 0 }

// InspectProbe returns the state of the probe of an envelope with notAfterMS. It waits for
// the first search, which reads only this party's disk.
func (x *requestIndex) InspectProbe(probe *Probe, notAfterMS uint64) (state ProbeState) {
	probe.running.Wait()
	found := probe.findings.Load()
	if found == nil {
		return ProbeState{UnreadCount: 1}
	}
	if found.begin > 0 {
		size, root := x.GetUnindexedPrefix()
		if size == 0 {
			return ProbeState{UnreadCount: 1}
		}
		return ProbeState{Prefix: matches.Prefix{Size: size, Root: root}, KeysDigest: probe.selectKeysDigest(x.needsOldUUIDs(probe))}
	}
	state.UnreadCount = len(found.candidates) + len(found.stated)
	if x.lacksOldUUIDs(probe, found) {
		state.UnreadCount++
	}
	state.NeedsRemoteEntries = slices.ContainsFunc(found.listUnreadEntries(), func(index uint64) bool { return !x.log.isEntryHeldLocally(index) })
	if x.canonicalKeysBegin.Load() == 0 {
		return state
	}
	isOld := func(match Match) bool {
		_, timestampMS, _ := receipt.ParseEntryHeader(match.Entry)
		return timestampMS+uint64(OldEntryAge.Milliseconds()) < notAfterMS
	}
	settledSize := x.settledSize.Load()
	isSettled := func(match Match) bool { return match.Index < settledSize }
	state.OldChunkCount = countChunks(found.matches, isOld)
	maxChunkCount := 1 + (len(probe.ids)+fanOut-2)/fanOut
	state.MayBeScattered = countChunks(found.matches, func(Match) bool { return true }) > maxChunkCount
	if count := countChunks(found.matches, isSettled); count > maxChunkCount {
		state.ScatteredChunkCount = count
	}
	for _, match := range found.matches {
		if isOld(match) || state.ScatteredChunkCount > 0 && isSettled(match) {
			state.OldPositions = append(state.OldPositions, probe.getIDPosition(match.Position))
		}
	}
	for _, candidate := range found.candidates {
		if !x.log.isEntryHeldLocally(candidate.Index) {
			state.OldPositions = append(state.OldPositions, probe.getIDPosition(candidate.Position))
		}
	}
	return state
}

// countChunks returns the number of distinct chunks of the matches that isCounted selects.
func countChunks(matches []Match, isCounted func(Match) bool) int {
	var numbers []uint64
	for _, match := range matches {
		if isCounted(match) {
			numbers = append(numbers, match.Index/fanOut)
		}
	}
	slices.Sort(numbers)
	return len(slices.Compact(numbers))
}

// AddAnswer takes an answer that three peers have given to the question that InspectProbe has described.
// It ignores one for another prefix or other keys.
func (x *requestIndex) AddAnswer(probe *Probe, answer matches.Answer) {
	size, root := x.GetUnindexedPrefix()
	stored := probe.findings.Load()
	includesOldUUIDs, hasKeys := probe.matchKeysDigest(answer.KeysDigest)
	if stored == nil || stored.begin == 0 || stored.begin != size || answer.Prefix != (matches.Prefix{Size: size, Root: root}) || !hasKeys {
		return
	}
	found := *stored
	// The prefix of a joiner has the rules entry of block version 5, and so all old UUIDs.
	found.begin, found.stated, found.restsOnAnswers, found.includesOldUUIDs = 0, answer.Indexes, true, includesOldUUIDs
	probe.storeFindings(found)
}

// CompleteProbe makes one attempt to resolve the probe of an envelope with notAfterMS. It fetches
// with reach the entries that are not local, and holds them for that envelope.
func (x *requestIndex) CompleteProbe(ctx context.Context, probe *Probe, notAfterMS uint64, reach Reach) error {
	found, err := x.loadFindings(probe)
	if err == nil {
		found, err = x.findOldUUIDs(ctx, probe, found)
	}
	if err != nil {
		return err
	}
	if err := x.log.HoldEntries(ctx, found.listUnreadEntries(), notAfterMS, reach); err != nil {
		return err
	}
	if found, err = x.readEntries(x.log.newLogReader(ctx, ReachLocal), probe, found); err != nil {
		return err
	}
	probe.storeFindings(found)
	return nil
}

// ResolveStored returns once the probe of envelope, which is in the stored block at height, is resolved.
// A replay calls it. It needs the peers only if the block's resolution record or a held chunk is lost.
func (x *requestIndex) ResolveStored(probe *Probe, envelope *protocol.Envelope, height uint64) error {
	return x.retryUntilDone("find the entries of a stored envelope's request IDs", func() error {
		if state := x.InspectProbe(probe, envelope.NotAfterMS); state.Prefix.Size > 0 && x.fetchAnswer != nil {
			query := matches.Query{Question: matches.Question{Prefix: state.Prefix, Digest: envelope.Digest, KeysDigest: state.KeysDigest}, Height: height}
			if err := x.waitForAnswer(probe, query); err != nil {
				return err
			}
		}
		return x.CompleteProbe(x.ctx, probe, envelope.NotAfterMS, ReachIntake)
	})
}

// waitForAnswer returns nil once probe has the peers' answer to query, or once the own index is complete.
// No peer may ever answer, since all of them can be joiners that wait in the same way.
func (x *requestIndex) waitForAnswer(probe *Probe, query matches.Query) error {
	ctx, cancel := context.WithCancel(x.ctx)
	defer cancel()
	go func() {
		select {
		case <-x.completed:
			cancel()
		case <-ctx.Done():
		}
	}()
	answer, err := x.fetchAnswer(ctx, matches.Search{Query: query, IDs: probe.ids, IncludesAllSpellings: probe.includesAllSpellings})
	if x.isIndexCompleted() {
		return nil
	}
	if err == nil {
		x.AddAnswer(probe, answer)
	}
	return err
}

// HasIndexedPrefix reports whether this party may answer a question about prefix: its own index covers
// every entry, and its log begins with prefix.
func (x *requestIndex) HasIndexedPrefix(prefix matches.Prefix) bool {
	if !x.isIndexCompleted() || prefix.Size == 0 || prefix.Size > x.log.GetSize() {
		return false
	}
	root, err := x.readPrefixRoot(prefix.Size)
	return err == nil && root == prefix.Root
}

// prefixRoots caches the roots of the sizes whose last chunk is not retained.
type prefixRoots struct {
	mutex  sync.Mutex
	bySize map[uint64][32]byte
}

// readPrefixRoot needs the chunk of the last entry. A joiner can ask for longer than the local retention, so
// that chunk is held once it is leaving, and the answers then depend on no archive.
func (x *requestIndex) readPrefixRoot(size uint64) (root [32]byte, err error) {
	if x.log.isEntryHeldLocally(size - 1) {
		return x.log.ReadSubtreeHash(0, size)
	}
	cache := &x.prefixRoots
	cache.mutex.Lock()
	root, isCached := cache.bySize[size]
	cache.mutex.Unlock()
	if isCached {
		return root, nil
	}
	ctx, cancel := context.WithTimeout(x.ctx, prefixTimeout)
	defer cancel()
	if err := x.log.HoldEntries(ctx, []uint64{size - 1}, 0, ReachIntake); err != nil {
		return root, err
	}
	if root, err = x.log.ReadSubtreeHash(0, size); err != nil {
		return root, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.bySize == nil || len(cache.bySize) == maxPrefixRoots {
		cache.bySize = make(map[uint64][32]byte)
	}
	cache.bySize[size] = root
	return root, nil
}

// AnswerFromProbe answers question from the probe of its envelope, whose entries it reads with reach. It first
// searches what the probe has not covered of the prefix. It never passes on what peers have told this party.
func (x *requestIndex) AnswerFromProbe(ctx context.Context, probe *Probe, question matches.Question, reach Reach) matches.Answer {
	probe.running.Wait()
	includesOldUUIDs, hasKeys := probe.matchKeysDigest(question.KeysDigest)
	if !x.HasIndexedPrefix(question.Prefix) || !hasKeys {
		return matches.Answer{Question: question}
	}
	if stored := probe.findings.Load(); stored != nil && stored.restsOnAnswers {
		probe = &Probe{ids: probe.ids, keys: probe.keys, includesAllSpellings: probe.includesAllSpellings}
	}
	reader := x.log.newLogReader(ctx, reach)
	found, err := x.findAll(reader, probe, question.Prefix.Size)
	if err == nil && includesOldUUIDs {
		if found, err = x.searchOldUUIDs(probe, found); err == nil {
			found, err = x.readEntries(reader, probe, found)
		}
	}
	// A party that has not applied the rules entry of block version 6 searches no old UUIDs.
	if err != nil || includesOldUUIDs && !found.includesOldUUIDs {
		return matches.Answer{Question: question}
	}
	if !includesOldUUIDs {
		found.matches = x.removeOldUUIDs(probe, slices.Clone(found.matches))
	}
	resolution := found.buildResolution(question.Digest, question.KeysDigest)
	return resolution.buildAnswer(question)
}
