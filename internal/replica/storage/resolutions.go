package storage

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
)

// The resolution record of a block lists the matches of its envelopes, so that neither a replay nor
// an answer to a joiner needs a search. It is a cache: it is not synced, and a corrupt one counts as absent.
//
// The table is numbered by height. A record is the block's digest (32), and then for each envelope its digest (32), its
// keys digest (32), a tree size (8), 1 if it rests on answers (1), the number of matches (4) and the index of each (8).
var resolutionsFormat = durable.Format{Magic: "CSTDRSLN", Version: 1}

const (
	resolutionSegmentSize = 1 << 12
	// retainedResolutionSegments cover the blocks above the oldest retained snapshot, and those that a joiner applies at its start.
	retainedResolutionSegments = 5
	resolutionHeaderSize       = 32 + 32 + 8 + 1 + 4
)

// Resolution lists the matches of one envelope among the first TreeSize entries, for all of its lookup keys.
type Resolution struct {
	Digest, KeysDigest protocol.Digest
	TreeSize           uint64
	// RestsOnAnswers is true if this party was a joiner, and has taken some of them from its peers.
	RestsOnAnswers bool
	Indexes        []uint64
}

func (f *findings) buildResolution(digest, keysDigest protocol.Digest) Resolution {
	indexes := slices.Clone(f.stated)
	for _, match := range f.matches {
		indexes = append(indexes, match.Index)
	}
	slices.Sort(indexes)
	return Resolution{digest, keysDigest, f.end, f.restsOnAnswers, slices.Compact(indexes)}
}

// buildFindings returns nil unless r, which may be nil, is for the keys of probe. It leaves out the matches that a log of size entries
// lacks, because a replay prepares blocks before it has applied their predecessors. ResolveProbe then finds those among the newest entries.
func (r *Resolution) buildFindings(probe *Probe, size uint64) *findings {
	if r == nil {
		return nil
	}
	includesOldUUIDs, hasKeys := probe.matchKeysDigest(r.KeysDigest)
	if !hasKeys {
		return nil
	}
	found := &findings{end: r.TreeSize, stated: r.Indexes, restsOnAnswers: r.RestsOnAnswers, includesOldUUIDs: includesOldUUIDs}
	if count, _ := slices.BinarySearch(r.Indexes, size); count < len(r.Indexes) {
		// The omitted matches can be old UUIDs, which the main index does not yield.
		found.end, found.stated, found.includesOldUUIDs = size, r.Indexes[:count], false
	}
	return found
}

// buildAnswer requires HasIndexedPrefix.
func (r *Resolution) buildAnswer(question matches.Question) matches.Answer {
	if r.RestsOnAnswers || r.Digest != question.Digest || r.KeysDigest != question.KeysDigest || r.TreeSize < question.Prefix.Size {
		return matches.Answer{Question: question}
	}
	count, _ := slices.BinarySearch(r.Indexes, question.Prefix.Size)
	return matches.Answer{Question: question, IsKnown: true, Indexes: r.Indexes[:count]}
}

// AnswerFromRecord answers question from the result of ReadResolutions. The answer is unknown
// unless that has a first-hand search for the same keys which covers the prefix.
func (x *requestIndex) AnswerFromRecord(resolutions map[protocol.Digest]*Resolution, question matches.Question) matches.Answer {
	if resolution := resolutions[question.Digest]; resolution != nil && x.HasIndexedPrefix(question.Prefix) {
		return resolution.buildAnswer(question)
	}
	return matches.Answer{Question: question}
}

// RecordedProber starts the probe of one envelope from its Resolution.
type RecordedProber struct {
	index    *requestIndex
	recorded *Resolution
}

// NewRecordedProber returns a prober that searches only if recorded is nil or has other keys.
func (x *requestIndex) NewRecordedProber(recorded *Resolution) RecordedProber {
	return RecordedProber{x, recorded}
}

// ProbeRequests is that of Store.
func (p RecordedProber) ProbeRequests(ids [][]byte) *Probe {
	return p.index.startProbe(ids, false, p.recorded)
}

// ProbeAllSpellings is that of Store.
func (p RecordedProber) ProbeAllSpellings(ids [][]byte) *Probe {
	return p.index.startProbe(ids, true, p.recorded)
}

// resolutionTable holds the resolution records of the latest blocks.
type resolutionTable struct {
	table *durable.Table
	// nextSegment follows the last one that SaveResolutions has written.
	nextSegment uint64
}

func newResolutionTable(directory string) *resolutionTable {
	return &resolutionTable{table: durable.NewTable(filepath.Join(directory, "resolutions"), resolutionsFormat, resolutionSegmentSize)}
}

// SaveResolutions writes the record of an applied block. probes has the probe of each of its envelopes,
// or nil. It leaves out an envelope that has not been searched. Calls must not overlap.
func (x *requestIndex) SaveResolutions(block *protocol.Block, probes []*Probe) error {
	var resolutions []Resolution
	for position, probe := range probes {
		if probe == nil {
			continue
		}
		probe.running.Wait()
		if found := probe.findings.Load(); found != nil && found.begin == 0 && len(found.candidates) == 0 {
			resolutions = append(resolutions, found.buildResolution(block.Envelopes[position].Digest, probe.selectKeysDigest(found.includesOldUUIDs)))
		}
	}
	if len(resolutions) == 0 {
		return nil
	}
	return x.runWrite(func() error {
		return x.resolutions.putRecord(block.Height, encodeResolutions(block.ComputeDigest(), resolutions))
	})
}

// putRecord deletes the older segments whenever it begins one.
func (t *resolutionTable) putRecord(height uint64, record []byte) error {
	segment := height / resolutionSegmentSize
	if err := t.table.Put(height, record); err != nil || segment < t.nextSegment {
		return err
	}
	t.nextSegment = segment + 1
	segments, err := t.table.ListSegments()
	// Sync also closes the files of the earlier segments.
	err = errors.Join(err, t.table.Sync())
	for _, stored := range segments {
		if stored+retainedResolutionSegments <= segment {
			err = errors.Join(err, t.table.RemoveSegment(stored))
		}
	}
	return err
}

// ReadResolutions returns the record of block by the envelopes' digests, or nil if it has none.
func (x *requestIndex) ReadResolutions(block *protocol.Block) map[protocol.Digest]*Resolution {
	if len(block.Envelopes) == 0 {
		return nil
	}
	record, err := x.resolutions.table.Read(block.Height)
	if err != nil {
		return nil
	}
	return decodeResolutions(block.ComputeDigest(), record)
}

func encodeResolutions(blockDigest protocol.Digest, resolutions []Resolution) []byte {
	record := append(make([]byte, 0, len(blockDigest)+len(resolutions)*resolutionHeaderSize), blockDigest[:]...)
	for _, resolution := range resolutions {
		record = append(append(record, resolution.Digest[:]...), resolution.KeysDigest[:]...)
		record = append(binary.BigEndian.AppendUint64(record, resolution.TreeSize), 0)
		if resolution.RestsOnAnswers {
			record[len(record)-1] = 1
		}
		record = binary.BigEndian.AppendUint32(record, uint32(len(resolution.Indexes)))
		for _, index := range resolution.Indexes {
			record = binary.BigEndian.AppendUint64(record, index)
		}
	}
	return record
}

// decodeResolutions returns nil unless record is a valid one of the block with blockDigest.
func decodeResolutions(blockDigest protocol.Digest, record []byte) map[protocol.Digest]*Resolution {
	if len(record) < len(blockDigest) || protocol.Digest(record) != blockDigest {
		return nil
	}
	resolutions := make(map[protocol.Digest]*Resolution)
	for rest := record[len(blockDigest):]; len(rest) > 0; {
		if len(rest) < resolutionHeaderSize {
			return nil
		}
		resolution := &Resolution{Digest: protocol.Digest(rest), KeysDigest: protocol.Digest(rest[32:]), TreeSize: binary.BigEndian.Uint64(rest[64:]), RestsOnAnswers: rest[72] != 0}
		byteCount := 8 * int(binary.BigEndian.Uint32(rest[73:]))
		if rest = rest[resolutionHeaderSize:]; byteCount > len(rest) {
			return nil
		}
		for encoded := range slices.Chunk(rest[:byteCount], 8) {
			resolution.Indexes = append(resolution.Indexes, binary.BigEndian.Uint64(encoded))
		}
		resolutions[resolution.Digest], rest = resolution, rest[byteCount:]
	}
	return resolutions
}
