package idindex

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
)

// A manifest is a manifestHeader, the tree heads and the runInfo of every run.
// Version 5, which only the index of a suffix has, starts with the omitted prefix.
// Version 3 has an unused field in place of a run's Salt. Version 2 also has the
// fingerprint key in place of the header and the tree heads.
var (
	suffixManifestFormat   = durable.Format{Magic: "CSTDIMAN", Version: 5}
	manifestFormat         = durable.Format{Magic: "CSTDIMAN", Version: 4}
	manifestFormatVersion3 = durable.Format{Magic: "CSTDIMAN", Version: 3}
	manifestFormatVersion2 = durable.Format{Magic: "CSTDIMAN", Version: 2}
)

const (
	manifestName = "manifest"
	// maxTreeHeads covers the retained snapshots and those that are not written yet.
	maxTreeHeads = 64
)

// TreeHead identifies a prefix of a log by its RFC 6962 root hash.
type TreeHead struct {
	Size uint64
	Root [32]byte
}

type manifestHeader struct {
	Key           [16]byte
	NextRunNumber uint64
	TreeHeadCount uint16
}

type manifest struct {
	omittedPrefix TreeHead
	manifestHeader
	treeHeads []TreeHead
	runs      []runInfo
}

// readManifest takes a manifest of version 2, which names no log, to belong to log.
func readManifest(path string, log TreeHead) (*manifest, error) {
	loaded, err := readManifestWithTreeHeads(path, manifestFormat)
	if !errors.Is(err, durable.ErrUnsupportedVersion) {
		return loaded, err
	}
	loaded, olderErr := readManifestWithTreeHeads(path, manifestFormatVersion3)
	if errors.Is(olderErr, durable.ErrUnsupportedVersion) {
		loaded, olderErr = readManifestVersion2(path, log)
	}
	if errors.Is(olderErr, durable.ErrUnsupportedVersion) {
		return nil, err
	} else if olderErr != nil {
		return nil, olderErr
	}
	for i := range loaded.runs {
		loaded.runs[i].Salt = 0
	}
	return loaded, nil
}

func readManifestWithTreeHeads(path string, format durable.Format) (*manifest, error) {
	body, err := durable.ReadDocument(path, format)
	if err != nil {
		return nil, err
	}
	loaded := new(manifest)
	if format == suffixManifestFormat {
		prefixSize, err := binary.Decode(body, binary.BigEndian, &loaded.omittedPrefix)
		if err != nil {
			return nil, err
		}
		body = body[prefixSize:]
	}
	headerSize, err := binary.Decode(body, binary.BigEndian, &loaded.manifestHeader)
	if err != nil {
		return nil, err
	}
	loaded.treeHeads = make([]TreeHead, loaded.TreeHeadCount)
	treeHeadsSize, err := binary.Decode(body[headerSize:], binary.BigEndian, loaded.treeHeads)
	if err != nil {
		return nil, err
	}
	return loaded, loaded.decodeRuns(body[headerSize+treeHeadsSize:])
}

func readManifestVersion2(path string, log TreeHead) (*manifest, error) {
	body, err := durable.ReadDocument(path, manifestFormatVersion2)
	if err != nil {
		return nil, err
	}
	loaded := &manifest{treeHeads: []TreeHead{log}}
	keySize := copy(loaded.Key[:], body)
	err = loaded.decodeRuns(body[keySize:])
	for _, info := range loaded.runs {
		loaded.NextRunNumber = max(loaded.NextRunNumber, info.Number+1)
	}
	return loaded, err
}

func (m *manifest) decodeRuns(data []byte) error {
	m.runs = make([]runInfo, len(data)/binary.Size(runInfo{}))
	_, err := binary.Decode(data, binary.BigEndian, m.runs)
	return err
}

// loadManifest opens the runs, and truncates the index to the last recorded tree
// head that is not larger than log, or to the first missing run if that is lower.
func (x *Index) loadManifest(log TreeHead) error {
	if err := durable.CreateDirectory(x.directory); err != nil {
		return err
	}
	loaded, err := readManifest(filepath.Join(x.directory, manifestName), log)
	if errors.Is(err, durable.ErrCorrupt) {
		if log.Size > 0 && !errors.Is(err, fs.ErrNotExist) {
			x.discardedFiles = err
		}
		loaded = newManifest()
	} else if err != nil {
		return err
	}
	return x.openRuns(loaded, log)
}

// loadSuffixManifest starts an empty index at log.Size unless the stored one is complete up to log.
// The pairs between its end and log.Size would have to be read from entries that may not be local.
func (x *Index) loadSuffixManifest(log TreeHead) error {
	if err := durable.CreateDirectory(x.directory); err != nil {
		return err
	}
	loaded, err := readManifestWithTreeHeads(filepath.Join(x.directory, manifestName), suffixManifestFormat)
	if err != nil && !errors.Is(err, durable.ErrCorrupt) {
		return err
	}
	if err == nil && slices.Contains(loaded.treeHeads, log) {
		if err := x.openRuns(loaded, log); err != nil || x.GetEnd() == log.Size {
			return err
		}
	}
	_ = closeRuns(x.runs) // They were not written.
	x.runs = nil
	loaded = newManifest()
	loaded.omittedPrefix, loaded.treeHeads = log, []TreeHead{log}
	return x.openRuns(loaded, log)
}

func newManifest() *manifest {
	created := new(manifest)
	rand.Read(created.Key[:])
	return created
}

func (x *Index) getManifestFormat() durable.Format {
	if x.omittedPrefix.Size > 0 {
		return suffixManifestFormat
	}
	return manifestFormat
}

func (x *Index) openRuns(loaded *manifest, log TreeHead) error {
	x.key, x.omittedPrefix = loaded.Key, loaded.omittedPrefix
	x.nextRunNumber.Store(loaded.NextRunNumber)
	x.treeHeads = slices.DeleteFunc(loaded.treeHeads, func(head TreeHead) bool { return head.Size > log.Size })
	end := x.GetTreeHead().Size
	for _, info := range loaded.runs {
		opened, err := openRun(x.directory, info)
		if errors.Is(err, durable.ErrCorrupt) {
			end = min(end, info.Begin)
			x.discardedFiles = errors.Join(x.discardedFiles, err)
			continue
		} else if err != nil {
			return err
		}
		x.runs = append(x.runs, opened)
	}
	if err := checkRunOrder(x.runs); err != nil {
		// A repair of an earlier release could cause this.
		end, x.discardedFiles = 0, errors.Join(x.discardedFiles, durable.NewCorruptError("the runs of %s are out of order: %w", x.directory, err))
	}
	return x.truncateRuns(end)
}

// truncateRuns durably removes the pairs from the log index end onwards, and all
// files that are then unused. It only lowers the End of a run that spans end, so
// its cost does not depend on the size of the index. No other call may be running.
func (x *Index) truncateRuns(end uint64) error {
	var kept []*run
	for _, listed := range x.runs {
		if listed.Begin < end {
			listed.End = min(listed.End, end)
			kept = append(kept, listed)
		} else {
			_ = listed.Close() // It was not written.
		}
	}
	x.mutex.Lock()
	x.runs = kept
	x.active = newMemtable(x.limits.MemtablePairs, x.getDurableEnd(kept), nil)
	x.mutex.Unlock()
	if err := x.writeManifest(kept); err != nil {
		return err
	}
	files, err := os.ReadDir(x.directory)
	for _, file := range files {
		path := filepath.Join(x.directory, file.Name())
		if file.Name() != manifestName && !slices.ContainsFunc(kept, func(r *run) bool { return r.file.Name() == path || r.getFilterPath() == path }) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// GetTreeHead returns the last recorded tree head, or the zero value. Directly
// after Open, all pairs are from the log that it identifies. The caller compares
// it with its own log, and calls Clear if they differ.
func (x *Index) GetTreeHead() TreeHead {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if len(x.treeHeads) == 0 {
		return TreeHead{}
	}
	return x.treeHeads[len(x.treeHeads)-1]
}

// RecordTreeHead states that the pairs below head.Size, present and future, are
// from the log that head identifies. That log must extend the one of GetTreeHead.
// The statement is durable with the next flush. Open keeps only pairs that one covers.
func (x *Index) RecordTreeHead(head TreeHead) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !slices.Contains(x.treeHeads, head) {
		x.treeHeads = append(x.treeHeads[max(len(x.treeHeads)+1-maxTreeHeads, 0):], head)
	}
}

// Clear durably removes all pairs and tree heads. It must precede the first Insert.
func (x *Index) Clear() error {
	x.mutex.Lock()
	x.treeHeads = nil
	x.mutex.Unlock()
	return x.truncateRuns(0)
}

// scrubManifest writes a corrupt or replaced manifest again, because a start without it
// indexes the whole log. It still returns the corruption.
func (x *Index) scrubManifest() error {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	path := filepath.Join(x.directory, manifestName)
	body, err := durable.ReadDocument(path, x.getManifestFormat())
	if err == nil && !bytes.Equal(body, x.manifestBody) || errors.Is(err, durable.ErrUnsupportedVersion) {
		err = durable.NewCorruptError("%s was replaced", path)
	}
	if errors.Is(err, durable.ErrCorrupt) {
		x.checkWrite(errors.Join(durable.CreateDirectory(x.directory), x.writeManifest(x.runs)))
	}
	return err
}

func (x *Index) writeManifest(runs []*run) error {
	x.mutex.RLock()
	treeHeads := x.treeHeads
	x.mutex.RUnlock()
	infos := make([]runInfo, len(runs))
	for i, listed := range runs {
		infos[i] = listed.runInfo
	}
	header := manifestHeader{Key: x.key, NextRunNumber: x.nextRunNumber.Load(), TreeHeadCount: uint16(len(treeHeads))}
	// Append fails only for a type of variable size.
	var body []byte
	if x.omittedPrefix.Size > 0 {
		body, _ = binary.Append(body, binary.BigEndian, x.omittedPrefix)
	}
	body, _ = binary.Append(body, binary.BigEndian, header)
	body, _ = binary.Append(body, binary.BigEndian, treeHeads)
	body, _ = binary.Append(body, binary.BigEndian, infos)
	x.manifestBody = body
	return durable.WriteDocument(filepath.Join(x.directory, manifestName), x.getManifestFormat(), body)
}
