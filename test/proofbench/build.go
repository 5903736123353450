package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/purlane/custody/internal/replica/storage"
)

const (
	buildBatchSize        = 4096
	entriesPerSnapshot    = 1 << 26
	defaultTreeEntryCount = 1_000_000_000
)

// appendSyntheticEntry appends the entry at index: the index (8 bytes), which
// makes it distinct, and 16 incompressible bytes derived from it.
func appendSyntheticEntry(buffer []byte, index uint64) []byte {
	var source rand.PCG
	source.Seed(index, index)
	buffer = binary.BigEndian.AppendUint64(buffer, index)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, source.Uint64()), source.Uint64())
}

func runBuild(arguments []string) error {
	flags := flag.NewFlagSet("build", flag.ExitOnError)
	directory := flags.String("dir", "", "store to create or extend")
	size := flags.Uint64("entries", defaultTreeEntryCount, "size of the tree")
	if err := parseFlags(flags, arguments, directory); err != nil {
		return err
	}
	store, err := storage.Open(*directory, slog.Default(), nil)
	if err != nil {
		return err
	}
	return errors.Join(extendTree(store, *size), store.Close())
}

// extendTree appends synthetic entries up to size. An interrupted run resumes
// from its last snapshot.
func extendTree(store *storage.Store, size uint64) error {
	start, entries := time.Now(), make([]storage.Entry, buildBatchSize)
	for index := store.GetSize(); index < size; {
		batch := entries[:min(buildBatchSize-index%buildBatchSize, size-index)]
		for i := range batch {
			batch[i].Data = appendSyntheticEntry(batch[i].Data[:0], index+uint64(i))
		}
		if err := store.AppendEntries(0, 0, batch); err != nil {
			return err
		}
		index += uint64(len(batch))
		if index%entriesPerSnapshot == 0 || index == size {
			store.SaveSnapshot(0, nil)
			fmt.Printf("%d entries after %v\n", index, time.Since(start).Round(time.Second))
		}
	}
	return nil
}
