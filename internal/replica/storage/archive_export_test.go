package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/test/suite"
)

// A peer's requests are answered in order, so its request for an envelope waits for all of these.
func TestSlowArchiveDelaysNoLaterRequestOfPeer(t *testing.T) {
	t.Parallel()
	const requestCount, readDuration = 10, 150 * time.Millisecond
	var delay time.Duration
	synctest.Test(t, func(*testing.T) {
		var exports archiveExports
		start := time.Now()
		for number := range uint64(requestCount) {
			exports.exportRecords(RecordRange{Table: TableChunks, First: number, Count: 1}, func() [][]byte {
				time.Sleep(readDuration)
				return [][]byte{{1}}
			})
		}
		delay = time.Since(start)
		time.Sleep(readDuration) // The bubble must not end before its reads.
	})
	suite.ExpectFailure(t, suite.KnownBug{Name: "archive-reads-delay-store-lane"}, func() error {
		if delay >= readDuration {
			return fmt.Errorf("%d requests for archived chunks delay the next request by %s", requestCount, delay)
		}
		return nil
	})
}
