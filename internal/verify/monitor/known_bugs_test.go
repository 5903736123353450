package monitor

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

func TestNextExportWithTheSameFirstLineRaisesNoAlert(t *testing.T) {
	f := newKeyFixture(t)
	f.Serve(protocol.AllParties, f.log.Publish())
	f.key.ExpectedIDsFile = filepath.Join(t.TempDir(), "ids")
	config := Config{Keys: f.key, StateDirectory: t.TempDir()}
	writeFile(t, f.key.ExpectedIDsFile, "request_id\nfirst\nthird\nsecond")
	checkReport(t, runOnce(t, f.Cluster, config), nil)
	writeFile(t, f.key.ExpectedIDsFile, "request_id\nfourth\nsecond-2\n")
	report := runOnce(t, f.Cluster, config)
	suite.ExpectFailure(t, suite.KnownBug{Name: "monitor-unterminated-id-is-ambiguous"}, func() error {
		if report.HasAlert(AlertUnknownPayout) {
			return errors.New("the last ID of the previous export is reported as unknown")
		}
		return nil
	})
}
