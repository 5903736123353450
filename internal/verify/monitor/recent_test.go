package monitor

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

// setUpUncomparedPayouts lists the IDs "first" to "fourth", and no row. It returns the receipts of the first three.
func (f *keyFixture) setUpUncomparedPayouts(t *testing.T) (config Config, receipts string) {
	f.key.ExpectedFiles, f.key.ExpectedIDsFile = []string{f.setUpFiles(t)}, filepath.Join(t.TempDir(), "ids")
	f.key.ReadExpected = readMessageLines
	writeFile(t, f.key.ExpectedIDsFile, "first\nsecond\nthird\nfourth\n")
	writeFile(t, f.key.ExpectedFiles[0], "")
	return Config{Keys: f.key, StateDirectory: t.TempDir()}, string(assert.RequireValue(os.ReadFile(f.key.ReceiptsFile)))
}

// checkReceiptIsRetained empties the receipts file, and adds a correct row after one run without it.
func (f *keyFixture) checkReceiptIsRetained(t *testing.T, config Config, row string) {
	t.Helper()
	writeFile(t, f.key.ReceiptsFile, "")
	checkReport(t, runOnce(t, f.Cluster, config), nil)
	writeFile(t, f.key.ExpectedFiles[0], row)
	checkReport(t, runOnce(t, f.Cluster, config), nil)
	if _, err := os.Stat(filepath.Join(config.StateDirectory, getRecentFileName(0))); err == nil {
		t.Errorf("%s outlasts a save", getRecentFileName(0))
	}
}

// crashAfterReload returns a configuration whose state lacks the save after a read of the files.
func (f *keyFixture) crashAfterReload(t *testing.T, config Config) Config {
	m := newTestMonitor(t, f.Cluster, config)
	m.follower.reloadFiles(t.Context())
	assert.RequireNoError(t, m.follower.filesErr)
	crashedConfig := Config{Keys: f.key, StateDirectory: t.TempDir()}
	assert.RequireNoError(t, os.CopyFS(crashedConfig.StateDirectory, os.DirFS(config.StateDirectory)))
	return crashedConfig
}

func TestReceiptAheadOfTheCheckpointIsRetained(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config, _ := f.setUpUncomparedPayouts(t)
		index := f.log.AddRequest("key-1", "fourth")
		view := f.log.Publish()
		receipts := string(view.CreateReceipt(index).AppendJSON(nil)) + "\n"
		writeFile(t, f.key.ReceiptsFile, receipts)
		checkReport(t, runOnce(t, f.Cluster, config), nil)
		f.checkListed(t, "third", "second", "first")
		f.Serve(protocol.AllParties, view)
		f.checkReceiptIsRetained(t, config, "pay fourth\n")
	})
}

func TestReceiptReadBeforeACrashIsRetained(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config, receipts := f.setUpUncomparedPayouts(t)
		writeFile(t, f.key.ReceiptsFile, "")
		crashedConfig := Config{Keys: f.key, StateDirectory: t.TempDir()}
		var writtenAt time.Time
		f.runUntil(t, config, func(report *Report) bool {
			if writtenAt.IsZero() && report.Key.EntryCount == 3 {
				writeFile(t, f.key.ReceiptsFile, receipts)
				writtenAt = time.Now()
			}
			if writtenAt.IsZero() || time.Since(writtenAt) < 3*time.Second {
				return false
			}
			// The copy lacks the final save of Run, as after SIGKILL.
			assert.RequireNoError(t, os.CopyFS(crashedConfig.StateDirectory, os.DirFS(config.StateDirectory)))
			return true
		})
		f.checkReceiptIsRetained(t, crashedConfig, "pay first\n")
	})
}

func TestReceiptOfAnUnreadEntryOutlastsTwoCrashes(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config, _ := f.setUpUncomparedPayouts(t)
		config = f.crashAfterReload(t, config)
		writeFile(t, f.key.ReceiptsFile, "")
		config = f.crashAfterReload(t, config)
		f.checkReceiptIsRetained(t, config, "pay first\n")
		writeFile(t, f.key.ExpectedFiles[0], "refund second\n")
		checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnknownPayout)
	})
}

func TestLateReceiptOfASegmentOutlastsTwoCrashes(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f, config := setUpLaterPayouts(t, maxUncomparedPayouts)
		receipts := string(assert.RequireValue(os.ReadFile(f.key.ReceiptsFile)))
		writeFile(t, f.key.ReceiptsFile, "")
		checkReport(t, runOnce(t, f.Cluster, config), nil)
		for _, content := range []string{receipts, ""} {
			writeFile(t, f.key.ReceiptsFile, content)
			config = f.crashAfterReload(t, config)
		}
		f.checkReceiptIsRetained(t, config, "pay first\n")
	})
}

func TestDamagedRecentReceiptsStopTheMonitor(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config, _ := f.setUpUncomparedPayouts(t)
		config = f.crashAfterReload(t, config)
		path := filepath.Join(config.StateDirectory, getRecentFileName(0))
		text := string(assert.RequireValue(os.ReadFile(path)))
		for expected, damaged := range map[string]string{"is damaged": strings.Replace(text, "second", "secone", 1), "has version 2": strings.Replace(text, `"version": 1`, `"version": 2`, 1)} {
			writeFile(t, path, damaged)
			config.Client = f.NewClient(testOptions)
			_, err := New(config)
			assert.CheckErrorText(t, err, getRecentFileName(0)+" "+expected)
		}
	})
}

func TestReloadWritesOnlyItsNewReceipts(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config, receipts := f.setUpUncomparedPayouts(t)
		m := newTestMonitor(t, f.Cluster, config)
		defer m.Close()
		writtenCount := 0
		m.follower.segments.directory.replaceFile = func(path string, data []byte) error {
			writtenCount += strings.Count(string(data), "message_hash")
			return durable.ReplaceFile(path, data)
		}
		var content string
		for line := range strings.Lines(receipts) {
			content += line
			writeFile(t, f.key.ReceiptsFile, content)
			m.follower.reloadFiles(t.Context())
			assert.RequireNoError(t, m.follower.filesErr)
		}
		if writtenCount != 3 {
			t.Errorf("three reloads with one new receipt each wrote %d hashes, expected 3", writtenCount)
		}
		crashedConfig := Config{Keys: f.key, StateDirectory: t.TempDir()}
		assert.RequireNoError(t, os.CopyFS(crashedConfig.StateDirectory, os.DirFS(config.StateDirectory)))
		f.checkReceiptIsRetained(t, crashedConfig, "pay first\npay third\n")
	})
}

// With millions of unread receipts, a save takes longer than keysSaveInterval.
func TestSlowSavesLeaveMostOfTheTimeForReading(t *testing.T) {
	const saveDuration, runDuration = 15 * time.Second, 10 * time.Minute
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		config, _ := f.setUpUncomparedPayouts(t)
		m := newTestMonitor(t, f.Cluster, config)
		defer m.Close()
		var savingTime time.Duration
		m.directory.replaceFile = func(path string, _ []byte) error {
			if filepath.Base(path) == keysFileName {
				time.Sleep(saveDuration)
				savingTime += saveDuration
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), runDuration)
		defer cancel()
		assert.RequireNoError(t, m.Run(ctx, 5*time.Second, func(*Report) error { return nil }))
		if savingTime > runDuration/4 || savingTime < runDuration/10 {
			t.Errorf("the monitor saved for %s of %s, expected a tenth to a quarter", savingTime, runDuration)
		}
	})
}
