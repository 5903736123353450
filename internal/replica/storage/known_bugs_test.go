package storage

import (
	"errors"
	"os"
	"testing"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

func TestWrongArchivedHeightHidesNoMissingSegment(t *testing.T) {
	t.Parallel()
	_, directory, _ := buildUnscrubbedStore(t)
	assert.RequireNoError(t, (&archiver{directory: directory}).saveHeight(segmentEnd-1))
	assert.RequireNoError(t, os.Remove(getSegmentPath(directory, chainDirectory, 0)))
	store := openTestStore(t, directory)
	suite.ExpectFailure(t, suite.KnownBug{Name: "wrong-archived-height"}, func() error {
		if store.GetStatus().IsComplete {
			return errors.New("the store is complete without a segment that it has never archived")
		}
		return nil
	})
}

func TestStoreWithoutLogSegmentIsNotComplete(t *testing.T) {
	t.Parallel()
	_, directory, _ := buildUnscrubbedStore(t)
	store := openTestStore(t, directory)
	waitForCompleteness(t, store, true)
	assert.RequireNoError(t, os.Remove(store.tree.tables[0].GetSegmentPath(0)))
	suite.ExpectFailure(t, suite.KnownBug{Name: "complete-without-log-segment"}, func() error {
		if store.GetStatus().IsComplete {
			return errors.New("the store is complete without its entries")
		}
		return nil
	})
}
