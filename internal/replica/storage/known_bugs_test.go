package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

func TestReleasedRunOverwrittenUnderOpenStoreHidesNoRequestID(t *testing.T) {
	directory, chain, otherIndexDirectory := extractReleasedStore(t)
	store := openTestStore(t, directory)
	expected := assert.RequireValue(store.ResolveProbe(store.ProbeRequests(chain.ids)))
	foreign := assert.RequireValue(os.ReadFile(filepath.Join(otherIndexDirectory, "0000000000.run")))
	editFile(t, filepath.Join(directory, "ids", "0000000000.run"), func([]byte) []byte { return foreign })
	suite.ExpectFailure(t, suite.KnownBug{Name: "released-run-overwritten"}, func() error {
		if matches, err := store.ResolveProbe(store.ProbeRequests(chain.ids)); err == nil && len(matches) < len(expected) {
			return fmt.Errorf("the index finds %d of %d IDs without an error", len(matches), len(expected))
		}
		return nil
	})
}

func TestForeignSnapshotIsDiscarded(t *testing.T) {
	other := newTestChain(2, 12)
	directory := newTestChain(1, 12).buildStore(t, 12)
	assert.RequireNoError(t, os.Rename(getSnapshotPath(other.buildStore(t, 12), 12), getSnapshotPath(directory, 12)))
	store := assert.RequireValue(openWithLimits(t.Context(), directory, nil, slog.New(slog.DiscardHandler), nil, testLimits))
	defer store.Close()
	suite.ExpectFailure(t, suite.KnownBug{Name: "foreign-snapshot-never-starts"}, func() error {
		if store.openedSnapshot.block.ComputeDigest() == other.blocks[12].block.Block.ComputeDigest() {
			return errors.New("the store starts from the snapshot of another chain")
		}
		return nil
	})
}
