package largelog

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/datadir"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/replica/storage"
)

// findLongestStore returns the directory of the store with the most blocks.
func findLongestStore(replicas []*config.Replica) (longest string, err error) {
	var longestHeight uint64
	for _, party := range replicas {
		directory := storage.GetDirectory(party.DataDirectory)
		store, err := storage.Open(directory, slog.New(slog.DiscardHandler), nil)
		if err != nil {
			return "", err
		}
		if longest == "" || store.GetHeight() > longestHeight {
			longest, longestHeight = directory, store.GetHeight()
		}
		if err := store.Close(); err != nil {
			return "", err
		}
	}
	return longest, nil
}

// cloneStore gives all replicas, which are stopped, the store in the directory
// source, and lets them vote with empty vote logs. The parties share the full segments and
// the filters as hard links, so damage to one of those affects them all. Each has its own runs,
// because it would otherwise find the pages that another party has just read in the page cache.
func cloneStore(replicas []*config.Replica, source string) error {
	for _, party := range replicas {
		files, err := os.ReadDir(party.DataDirectory)
		for _, file := range files {
			if path := filepath.Join(party.DataDirectory, file.Name()); path != source {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
		if destination := storage.GetDirectory(party.DataDirectory); destination != source {
			err = errors.Join(err, cloneDirectory(source, destination), storage.AssignOwner(destination, storage.NewOwner(party.Membership, party.Party)))
		}
		if err := errors.Join(err, datadir.ForceRecovery(party)); err != nil {
			return err
		}
	}
	return nil
}

func cloneDirectory(source, destination string) error {
	files, err := os.ReadDir(source)
	if err := errors.Join(err, durable.CreateDirectory(destination)); err != nil {
		return err
	}
	for i, file := range files {
		clone := CopyFile
		if extension := filepath.Ext(file.Name()); file.IsDir() {
			clone = cloneDirectory
		} else if extension == ".filter" || extension == ".segment" && i < len(files)-1 {
			clone = os.Link
		}
		if err := clone(filepath.Join(source, file.Name()), filepath.Join(destination, file.Name())); err != nil {
			return err
		}
	}
	return nil
}

// CopyFile replaces destination with a copy of source. With equal paths, it
// separates a file from its other hard links.
func CopyFile(source, destination string) error {
	original, err := os.Open(source)
	if err != nil {
		return err
	}
	defer original.Close()
	copied, err := durable.NewPendingFile(destination, durable.FileMode)
	if err != nil {
		return err
	}
	defer copied.Discard()
	if _, err := io.Copy(copied.File, original); err != nil {
		return err
	}
	return copied.Commit()
}
