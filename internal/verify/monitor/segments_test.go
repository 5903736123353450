package monitor

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

// createSegments returns the configuration of a monitor that has read laterCount payouts after those of the fixture. It has only their IDs.
func createSegments(t *testing.T, laterCount int) (*keyFixture, Config) {
	f, config := setUpLaterPayouts(t, laterCount)
	checkReport(t, runOnce(t, f.Cluster, config), nil)
	return f, config
}

// setUpLaterPayouts is createSegments without the monitor's run.
func setUpLaterPayouts(t *testing.T, laterCount int) (*keyFixture, Config) {
	f := newKeyFixture(t)
	f.key.ExpectedFiles, f.key.ExpectedIDsFile = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids")
	f.key.ReadExpected = readMessageLines
	requestIDs := []string{"first", "second", "third"}
	for number := range laterCount {
		requestIDs = append(requestIDs, fmt.Sprint("later-", number))
		f.log.AddRequest("key-1", requestIDs[len(requestIDs)-1])
	}
	f.Serve(protocol.AllParties, f.log.Publish())
	writeFile(t, f.key.ExpectedIDsFile, strings.Join(requestIDs, "\n")+"\n")
	writeFile(t, f.key.ExpectedFiles[0], "")
	return f, Config{Keys: f.key, StateDirectory: t.TempDir(), Client: f.NewClient(testOptions)}
}

func listSegmentFiles(directory string) []string {
	return assert.RequireValue(filepath.Glob(filepath.Join(directory, "uncompared-*")))
}

func TestRowIsComparedAfterAnyNumberOfLaterPayouts(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f, config := createSegments(t, 115_000)
		writeFile(t, f.key.ReceiptsFile, "")
		m := newTestMonitor(t, f.Cluster, config)
		checkReport(t, runPass(t, m), nil)
		segmentCount := len(listSegmentFiles(config.StateDirectory))
		if count := len(m.follower.state.Uncompared); count > maxUncomparedPayouts {
			t.Errorf("%d payouts are in memory, expected at most %d", count, maxUncomparedPayouts)
		}

		// The payout later-50000 has never had a receipt.
		writeFile(t, f.key.ExpectedFiles[0], "pay first\nrefund second\npay later-50000\npay unsent\n")
		m.follower.reloadFiles(t.Context())
		crashed := config
		crashed.StateDirectory = t.TempDir()
		assert.RequireNoError(t, os.CopyFS(crashed.StateDirectory, os.DirFS(config.StateDirectory)))
		for _, report := range []*Report{runPass(t, m), runOnce(t, f.Cluster, crashed)} {
			if report.Key.UnknownCount != 2 || !strings.Contains(report.Alerts[0].Detail, `["second" "later-50000"]`) {
				t.Fatalf("got alerts %+v, expected one for the contradicted payout and the one without a receipt", report.Alerts)
			}
		}
		assert.RequireNoError(t, m.Close())
		if count := len(listSegmentFiles(config.StateDirectory)); count != segmentCount {
			t.Errorf("the directory has %d segments, expected %d", count, segmentCount)
		}

		writeFile(t, f.key.ExpectedFiles[0], "pay second\nrefund third\n")
		if report := runOnce(t, f.Cluster, config); report.Key.UnknownCount != 2 || !strings.Contains(report.Alerts[0].Detail, `["later-50000" "third"]`) {
			t.Fatalf("got alerts %+v, expected one for later-50000 and third", report.Alerts)
		}
	})
}

func TestDamagedOrMissingSegmentStopsTheMonitor(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f, config := createSegments(t, maxUncomparedPayouts)
		m, path := newTestMonitor(t, f.Cluster, config), listSegmentFiles(config.StateDirectory)[0]
		writeFile(t, path, strings.Replace(string(assert.RequireValue(os.ReadFile(path))), "second", "secone", 1))
		writeFile(t, f.key.ExpectedFiles[0], "pay second\n")
		for range 2 {
			checkReport(t, runPass(t, m), nil, AlertUnverified)
		}
		assert.RequireNoError(t, m.Close())
		_, err := New(config)
		assert.CheckErrorText(t, err, "uncompared-1.json is damaged")
		assert.RequireNoError(t, os.Remove(path))
		_, err = New(config)
		assert.CheckErrorText(t, err, "restore the file")
	})
}

func TestSegmentRetainsALateReceipt(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f, config := setUpLaterPayouts(t, maxUncomparedPayouts)
		receipts := string(assert.RequireValue(os.ReadFile(f.key.ReceiptsFile)))
		for _, content := range []string{"", receipts, receipts, ""} {
			writeFile(t, f.key.ReceiptsFile, content)
			checkReport(t, runOnce(t, f.Cluster, config), nil)
		}
		if paths := listSegmentFiles(config.StateDirectory); len(paths) != 1 || filepath.Base(paths[0]) != "uncompared-2.json" {
			t.Errorf("got the segments %q, expected one that was written again once", paths)
		}
		writeFile(t, f.key.ExpectedFiles[0], "pay first\nrefund second\n")
		if report := runOnce(t, f.Cluster, config); report.Key.UnknownCount != 1 || !strings.Contains(report.Alerts[0].Detail, `["second"]`) {
			t.Errorf("got alerts %+v, expected one for only the payout whose row has another message", report.Alerts)
		}
	})
}

func TestCrashDuringASaveLosesNoHash(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		// The first row moves the segment to memory, where it then fits.
		f, config := createSegments(t, maxUncomparedPayouts-2)
		writeFile(t, f.key.ReceiptsFile, "")
		m := newTestMonitor(t, f.Cluster, config)
		var crashedDirectories []string
		replaceFile := m.directory.replaceFile
		m.directory.replaceFile = func(path string, data []byte) error {
			err := replaceFile(path, data)
			if name := filepath.Base(path); err == nil && (name == keysFileName || name == outcomesFileName) {
				crashedDirectories = append(crashedDirectories, t.TempDir())
				err = os.CopyFS(crashedDirectories[len(crashedDirectories)-1], os.DirFS(config.StateDirectory))
			}
			return err
		}
		writeFile(t, f.key.ExpectedFiles[0], "pay first\n")
		m.follower.reloadFiles(t.Context())
		m.follower.saveKeys(m.directory)
		if len(crashedDirectories) != 2 || len(m.follower.state.Segments) != 0 {
			t.Fatalf("got %d writes and the segments %v, expected 2 and none", len(crashedDirectories), m.follower.state.Segments)
		}
		writeFile(t, f.key.ExpectedFiles[0], "pay first\npay second\n")
		for _, config.StateDirectory = range crashedDirectories {
			checkReport(t, runOnce(t, f.Cluster, config), nil)
		}
		m.directory.replaceFile = replaceFile
	})
}

func TestUpgradedMonitorReportsAFullListOfUncomparedPayouts(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f, config := createSegments(t, 0)
		m := newTestMonitor(t, f.Cluster, config)
		state := m.follower.state
		assert.RequireNoError(t, m.Close())
		for len(state.Uncompared) < earlierUncomparedLimit {
			state.Uncompared = append(state.Uncompared, &KeyEntry{KeyID: "key-1", RequestID: fmt.Sprint(len(state.Uncompared))})
		}
		state.Version = keysVersionWithoutSegments
		state.Checksum = state.computeChecksum()
		writeFile(t, filepath.Join(config.StateDirectory, keysFileName), string(assert.RequireValue(json.Marshal(state))))
		checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnverified)
		checkReport(t, runOnce(t, f.Cluster, config), nil)
	})
}
