package idindex

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
)

// The manifest has the fingerprint key and the runInfo of every run.
var manifestFormat = durable.Format{Magic: "CSTDIMAN", Version: 2}

const manifestName = "manifest"

// loadManifest opens the intact runs that cover the longest prefix of the log,
// and removes all other files.
func (x *Index) loadManifest() error {
	if err := durable.CreateDirectory(x.directory); err != nil {
		return err
	}
	body, err := durable.ReadDocument(filepath.Join(x.directory, manifestName), manifestFormat)
	if err != nil && !errors.Is(err, durable.ErrCorrupt) {
		return err
	}
	rand.Read(x.key[:])
	body = body[copy(x.key[:], body):]
	infos := make([]runInfo, len(body)/binary.Size(runInfo{}))
	if _, err := binary.Decode(body, binary.BigEndian, infos); err != nil {
		return err
	}
	end := uint64(math.MaxUint64)
	for _, info := range infos {
		x.nextRunNumber.Store(max(x.nextRunNumber.Load(), info.Number+1))
		if opened, err := openRun(x.directory, info); err == nil {
			x.runs = append(x.runs, opened)
		} else if errors.Is(err, durable.ErrCorrupt) {
			end = min(end, info.Begin)
		} else {
			return err
		}
	}
	for getEnd(x.runs) > end {
		i := slices.IndexFunc(x.runs, func(r *run) bool { return r.End > end })
		_ = x.runs[i].file.Close() // It was not written.
		end = min(end, x.runs[i].Begin)
		x.runs = slices.Delete(x.runs, i, i+1)
	}
	if err := x.writeManifest(x.runs); err != nil {
		return err
	}
	files, err := os.ReadDir(x.directory)
	for _, file := range files {
		path := filepath.Join(x.directory, file.Name())
		if file.Name() != manifestName && !slices.ContainsFunc(x.runs, func(r *run) bool { return r.file.Name() == path }) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

func (x *Index) writeManifest(runs []*run) (err error) {
	body := slices.Clone(x.key[:])
	for _, listed := range runs {
		if body, err = binary.Append(body, binary.BigEndian, &listed.runInfo); err != nil {
			return err
		}
	}
	return durable.WriteDocument(filepath.Join(x.directory, manifestName), manifestFormat, body)
}
