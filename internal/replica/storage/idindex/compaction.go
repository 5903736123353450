package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
)

// The manifest lists the runInfo of every run, oldest first.
var manifestFormat = durable.Format{Magic: "CSTDIMAN", Version: 1}

const manifestName = "manifest"

// loadManifest opens the listed runs and removes all other files, which are
// left by interrupted flushes and merges.
func (x *Index) loadManifest(durableSequence uint64) error {
	if err := durable.CreateDirectory(x.directory); err != nil {
		return err
	}
	body, err := durable.ReadDocument(filepath.Join(x.directory, manifestName), manifestFormat)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The previous process may have renamed the manifest without syncing.
	if err := durable.SyncDirectory(x.directory); err != nil {
		return err
	}
	isListed := map[string]bool{manifestName: true}
	for len(body) > 0 {
		var info runInfo
		size, err := binary.Decode(body, binary.BigEndian, &info)
		if err != nil {
			return durable.NewCorruptError("manifest of %s: %w", x.directory, err)
		}
		opened, err := openRun(x.directory, info)
		if err != nil {
			return err
		}
		body, x.runs, x.nextRunNumber = body[size:], append(x.runs, opened), max(x.nextRunNumber, info.Number+1)
		isListed[filepath.Base(opened.file.Name())] = true
	}
	if sequence := getSequence(x.runs); sequence < durableSequence {
		return durable.NewCorruptError("%s has %d insertions, expected at least %d", x.directory, sequence, durableSequence)
	}
	files, err := os.ReadDir(x.directory)
	for _, file := range files {
		if !isListed[file.Name()] {
			err = errors.Join(err, os.Remove(filepath.Join(x.directory, file.Name())))
		}
	}
	return err
}

// flushMemtables writes frozen memtables to runs, in order, until the index stops.
func (x *Index) flushMemtables() {
	for {
		x.mutex.Lock()
		for len(x.frozen) == 0 && x.err == nil {
			x.changed.Wait()
		}
		if x.err != nil {
			x.mutex.Unlock()
			return
		}
		table := x.frozen[0]
		x.mutex.Unlock()
		x.createRun(runInfo{PairCount: uint64(table.count), Sequence: table.sequence}, nil, func(w *runWriter) error {
			for _, pair := range table.sortPairs() {
				if err := w.addPair(pair); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// createRun writes a run that replaces sources or, if there are none, the oldest
// frozen memtable. On failure it stops the index.
func (x *Index) createRun(info runInfo, sources []*run, produce func(*runWriter) error) {
	x.mutex.Lock()
	info.Number = x.nextRunNumber
	x.nextRunNumber++
	x.mutex.Unlock()
	created, err := writeRun(x.directory, info, info.PairCount <= x.limits.FilteredRunPairs, produce)
	if err == nil {
		err = x.installRun(created, sources)
	}
	if err != nil && created != nil {
		err = errors.Join(err, created.file.Close())
	}
	if err == nil {
		// A crash before the removal leaves files that the manifest does not list.
		for _, source := range sources {
			err = errors.Join(err, source.file.Close(), os.Remove(source.file.Name()))
		}
	}
	if err != nil {
		if err = fmt.Errorf("write request ID index: %w", err); x.stopWrites(err) {
			x.onFailure(err)
		}
	}
}

// installRun makes created visible, first in the manifest and then to searches.
func (x *Index) installRun(created *run, sources []*run) error {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	start := len(x.runs)
	if len(sources) > 0 {
		start = slices.Index(x.runs, sources[0])
	}
	runs := slices.Replace(slices.Clone(x.runs), start, start+len(sources), created)
	var body []byte
	for _, listed := range runs {
		var err error
		if body, err = binary.Append(body, binary.BigEndian, &listed.runInfo); err != nil {
			return err
		}
	}
	if err := durable.WriteDocument(filepath.Join(x.directory, manifestName), manifestFormat, body); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = runs
	if len(sources) == 0 {
		x.frozen = slices.Delete(x.frozen, 0, 1)
	}
	x.changed.Broadcast()
	for isStarted := x.err == nil; isStarted; {
		isStarted = x.startMerge()
	}
	return nil
}

// startMerge starts to merge the oldest run that is due with the idle runs that
// directly follow it, and reports whether there was one. Each merge has its own
// goroutine, so a long one does not hold back the merges of newer runs.
//
// A run with a filter costs a search almost nothing, so it is due only when the
// newer runs have three times its size. Any other run costs a read, and is due
// when they have a quarter of its size. The caller holds mutex.
func (x *Index) startMerge() bool {
	var sources []*run
	var info runInfo
	end, newerCount := len(x.runs), uint64(0)
	for i, candidate := range slices.Backward(x.runs) {
		if candidate.isMerging {
			end, newerCount = i, 0
			continue
		}
		if newerCount >= 3*candidate.PairCount || len(candidate.filter) == 0 && 4*newerCount >= candidate.PairCount {
			sources = x.runs[i:end]
			info = runInfo{PairCount: candidate.PairCount + newerCount, Sequence: getSequence(sources)}
		}
		newerCount += candidate.PairCount
	}
	if sources == nil {
		return false
	}
	for _, source := range sources {
		source.isMerging = true
	}
	x.background.Go(func() {
		x.createRun(info, sources, func(w *runWriter) error { return mergePairs(x.ctx, w, sources) })
	})
	return true
}
