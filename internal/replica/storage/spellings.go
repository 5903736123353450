package storage

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strconv"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
)

// An entry's index key is its request ID. From the rules entry of block version 5 on, it is the
// canonical form of that ID, so all spellings of a UUID find the entry. An earlier entry keeps
// its key, in a rebuilt index too: whether a lookup finds it must be the same at all parties.
// From block version 6 on, the index of the old UUIDs finds the earlier entries too.

// startsRules reports whether entry is a rules entry of blockVersion or later.
func startsRules(entry []byte, blockVersion uint8) bool {
	return entry[0] == receipt.TypeRules && len(entry) > receipt.EntryHeaderSize && entry[receipt.EntryHeaderSize] >= blockVersion
}

// hasCanonicalKey reports whether the entry at index is indexed under the canonical form of its request ID.
func (x *requestIndex) hasCanonicalKey(index uint64) bool {
	begin := x.canonicalKeysBegin.Load()
	return begin != 0 && index >= begin
}

// appendIndexKey appends the key of the entry at index, whose request ID is id.
func (x *requestIndex) appendIndexKey(dst []byte, index uint64, id []byte) []byte {
	if x.hasCanonicalKey(index) {
		return receipt.AppendCanonicalRequestID(dst, id)
	}
	return append(dst, id...)
}

func (x *requestIndex) computeEntryFingerprint(target *idindex.Index, index uint64, id []byte) uint64 {
	var buffer [protocol.MaxRequestIDSize]byte
	return target.ComputeFingerprint(x.appendIndexKey(buffer[:0], index, id))
}

// setKeys sets the canonical form of each ID.
func (p *Probe) setKeys() {
	p.keys = slices.Clone(p.ids)
	var buffer []byte
	for position, id := range p.ids {
		start := len(buffer)
		if buffer = receipt.AppendCanonicalRequestID(buffer, id); bytes.Equal(buffer[start:], id) {
			buffer = buffer[:start]
		} else {
			p.keys[position] = buffer[start:]
		}
	}
}

// listAllKeys returns the canonical forms, and then each ID's own spelling or all of its spellings. Only an
// entry from before block version 5 can have one of those as its key, so most probes never list them.
func (p *Probe) listAllKeys() [][]byte {
	p.allKeysOnce.Do(func() {
		p.allKeys = slices.Clip(p.keys)
		addKey := func(position int, key []byte) {
			p.allKeys, p.earlierKeyPositions = append(p.allKeys, key), append(p.earlierKeyPositions, position)
		}
		for position, id := range p.ids {
			if !bytes.Equal(p.keys[position], id) {
				addKey(position, id)
			}
			if !p.includesAllSpellings {
				continue
			}
			for _, spelling := range receipt.ListUUIDSpellings(string(id)) {
				if spelling != string(id) && spelling != string(p.keys[position]) {
					addKey(position, []byte(spelling))
				}
			}
		}
	})
	return p.allKeys
}

// getKey returns an element of listAllKeys.
func (p *Probe) getKey(keyPosition int) []byte {
	if keyPosition < len(p.keys) {
		return p.keys[keyPosition]
	}
	return p.listAllKeys()[keyPosition]
}

// getIDPosition returns the position of the ID from which the key at keyPosition of listAllKeys derives.
func (p *Probe) getIDPosition(keyPosition int) int {
	if keyPosition < len(p.ids) {
		return keyPosition
	}
	return p.earlierKeyPositions[keyPosition-len(p.ids)]
}

func (p *Probe) mapKeyPositions() map[string][]int {
	positions := make(map[string][]int, len(p.keys))
	for position, key := range p.listAllKeys() {
		positions[string(key)] = append(positions[string(key)], position)
	}
	return positions
}

func (p *Probe) getKeysDigest() protocol.Digest {
	p.keysDigestOnce.Do(func() { p.keysDigest = p.computeKeysDigest() })
	return p.keysDigest
}

// computeKeysDigest identifies the lookup keys by what they derive from. Its domain names the rules by which entries get their index keys.
func (p *Probe) computeKeysDigest() protocol.Digest {
	hash := sha256.New()
	buffer := append(make([]byte, 0, 4096), "custody/lookup-keys/v5"...)
	buffer = strconv.AppendBool(buffer, p.includesAllSpellings)
	for _, id := range p.ids {
		if len(buffer)+1+len(id) > cap(buffer) {
			hash.Write(buffer)
			buffer = buffer[:0]
		}
		buffer = append(append(buffer, byte(len(id))), id...)
	}
	hash.Write(buffer)
	return protocol.Digest(hash.Sum(buffer[:0]))
}

// listOpenFingerprints returns the fingerprints that an entry of found.index from found.end on can have. So
// a cluster that logged no request before block version 5 searches one key for each ID, in any spelling.
func (x *requestIndex) listOpenFingerprints(probe *Probe, found *findings) []uint64 {
	keys := probe.keys
	if begin := x.canonicalKeysBegin.Load(); begin == 0 || found.end < begin && found.index.HasPairsBelow(begin) {
		keys = probe.listAllKeys()
	}
	if len(found.fingerprints) < len(keys) {
		found.fingerprints = found.index.ComputeFingerprints(len(keys), func(input []byte, i int) []byte { return append(input, keys[i]...) })
	}
	return found.fingerprints[:len(keys)]
}

// selectMatches turns the matches of the probe's keys into at most one for each of its IDs. A log from before
// block version 6 can hold several spellings of a UUID, which protocol.RankOwner orders.
//
// Under version 5, a cancellation that is not indexed under the canonical form matches only its
// own spelling, because a signing request in another one does not find it.
func (x *requestIndex) selectMatches(probe *Probe, matches []Match) []Match {
	coversAllSpellings := x.oldUUIDs.isRequired.Load()
	if !coversAllSpellings {
		matches = x.removeOldUUIDs(probe, matches)
	}
	isOtherSpelling := func(match Match) bool {
		return !bytes.Equal(receipt.ParseRequestID(match.Entry), probe.ids[match.Position])
	}
	kept := matches[:0]
	for _, match := range matches {
		if match.Position >= len(probe.ids) {
			match.Position = probe.getIDPosition(match.Position)
			if !coversAllSpellings && match.Entry[0] == receipt.TypeCancellation && isOtherSpelling(match) {
				continue
			}
		}
		kept = append(kept, match)
	}
	matches = kept
	if x.canonicalKeysBegin.Load() == 0 {
		matches = slices.DeleteFunc(matches, isOtherSpelling)
	}
	getRank := func(match Match) int { return protocol.RankOwner(match.Entry, probe.ids[match.Position]) }
	slices.SortFunc(matches, func(a, b Match) int {
		if a.Position != b.Position {
			return cmp.Compare(a.Position, b.Position)
		}
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a.Index, b.Index))
	})
	return slices.CompactFunc(matches, func(a, b Match) bool { return a.Position == b.Position })
}
