package storage

import "sync/atomic"

// unfetchedEntries is the range [begin, end) of the entries that the backfill has yet to verify. The
// store may lack any of their records, so an absent one is not corruption. begin is the end of the main index.
type unfetchedEntries struct{ begin, end atomic.Uint64 }

func (l *logStore) setUnfetchedEntries(begin, end uint64) {
	l.unfetched.begin.Store(begin)
	l.unfetched.end.Store(end)
}

func (l *logStore) setUnfetchedBegin(begin uint64) { l.unfetched.begin.Store(begin) }

// hasUnfetchedEntries reports whether any of the entries [begin, end) is unfetched.
func (l *logStore) hasUnfetchedEntries(begin, end uint64) bool {
	return max(begin, l.unfetched.begin.Load()) < min(end, l.unfetched.end.Load())
}

func (l *logStore) isEntryUnfetched(index uint64) bool { return l.hasUnfetchedEntries(index, index+1) }

// isRecordUnfetched reports whether the store may lack a full record of the tree. The writer
// stores a record when it appends its last entry, and the backfill before it indexes that entry.
func (l *logStore) isRecordUnfetched(level int, number uint64) bool {
	return l.isEntryUnfetched((number+1)<<(fanOutBits*(level+1)) - 1)
}
