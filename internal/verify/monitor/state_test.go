package monitor

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// createState saves an accepted checkpoint, an unconfirmed checkpoint and an unknown payout.
func createState(t *testing.T) (*keyFixture, Config) {
	f := newKeyFixture(t)
	f.key.ExpectedFiles = []string{f.setUpFiles(t)}
	view := f.log.Publish()
	note := f.SignCheckpoint(1<<40, view.Root, lastParty, time.Now())
	f.Serve(lastParty, logtest.RewriteBodies(view, "/checkpoint", func([]byte) []byte { return note }))
	config := Config{Client: f.NewClient(testOptions), Keys: f.key, StateDirectory: t.TempDir()}
	checkReport(t, runOnce(t, f.Cluster, config), view, AlertUnconfirmed, AlertUnknownPayout)
	f.Serve(lastParty, view)
	return f, config
}

func TestEveryFlippedBitInStateStopsMonitor(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		_, config := createState(t)
		for _, name := range []string{stateFileName, keysFileName} {
			path := filepath.Join(config.StateDirectory, name)
			intact := assert.RequireValue(os.ReadFile(path))
			for offset := range intact {
				if bytes.HasPrefix(intact[offset+1:], []byte("=")) {
					continue // The last bits before the padding of base64 are no data.
				}
				damaged := bytes.Clone(intact)
				// Bit 5 of a name changes only its case, which keeps its meaning.
				damaged[offset] ^= 1 << (offset % 5)
				writeFile(t, path, string(damaged))
				if m, err := New(config); err == nil {
					m.Close()
					t.Fatalf("%s loads with a flipped bit at offset %d:\n%s", name, offset, damaged)
				} else if !strings.Contains(err.Error(), name) {
					t.Fatalf("got error %v, expected it to name %s", err, name)
				}
			}
			writeFile(t, path, string(intact))
		}
	})
}

func TestUserMayDeleteUnconfirmedCheckpointFromState(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f, config := createState(t)
		path := filepath.Join(config.StateDirectory, stateFileName)
		var fields map[string]json.RawMessage
		assert.RequireNoError(t, json.Unmarshal(assert.RequireValue(os.ReadFile(path)), &fields))
		fields["unconfirmed"] = json.RawMessage("[]")
		writeFile(t, path, string(assert.RequireValue(json.Marshal(fields))))
		checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnknownPayout)
	})
}

// loadReleasedConfig copies the state that the release with version 1 of the files wrote on a real
// cluster, with --receipts alone. It has followed an epoch, and has evidence, an unconfirmed checkpoint, a pending and an
// unknown payout. The receipts are those of pay-1 and pay-2.
func loadReleasedConfig(t *testing.T) Config {
	policy := assert.RequireValue(receipt.LoadPolicy("testdata/version1-policy.txt"))
	config := Config{
		Client: assert.RequireValue(logclient.New(policy, testOptions)), StateDirectory: t.TempDir(),
		Keys: &KeyConfig{IDs: []string{"key-1"}, ReceiptsFile: "testdata/version1-receipts.jsonl", EmitEntries: func([]*KeyEntry) error { return nil }},
	}
	assert.RequireNoError(t, os.CopyFS(config.StateDirectory, os.DirFS("testdata/version1")))
	return config
}

func TestReleasedStateLoadsWhole(t *testing.T) {
	config := loadReleasedConfig(t)
	for _, expectedVersion := range []string{`"version": 1`, `"version": 2`} {
		for _, name := range []string{stateFileName, keysFileName} {
			if saved := assert.RequireValue(os.ReadFile(filepath.Join(config.StateDirectory, name))); !bytes.Contains(saved, []byte(expectedVersion)) {
				t.Fatalf("%s lacks %s", name, expectedVersion)
			}
		}
		m := assert.RequireValue(New(config))
		if m.policy.Epoch != 1 || m.accepted.Size != 84 || len(m.forks) != 1 || len(m.unconfirmed) != 1 || m.unconfirmed[0].source != "party-6" {
			t.Errorf("loaded epoch %d, size %d, forks %v and unconfirmed checkpoints %v", m.policy.Epoch, m.accepted.Size, m.forks, m.unconfirmed)
		}
		key, state := m.follower.keys[0], m.follower.state
		expected := KeyReport{ID: "key-1", PublicKey: key.PublicKey, EntryCount: 4, CompleteSize: 84, UnknownCount: 1, PendingCount: 1, ChangeCount: 2}
		if !reflect.DeepEqual(key.KeyReport, expected) || len(key.PublicKey) != 32 || key.HeadIndex != 83 || key.ProposalsSize != 84 || !key.Grants["gateway"] ||
			state.Pending[0].RequestID != "pending-1" || state.Unknown[0].RequestID != "stolen-1" {
			t.Errorf("loaded key %+v and state %+v", key, state)
		}
		assert.RequireNoError(t, m.saveProgress(t.Context()))
		m.Close()
	}
}

func TestReleasedStateIsComparedWithAddedPayoutFile(t *testing.T) {
	config := loadReleasedConfig(t)
	config.Keys.ExpectedFiles = []string{config.Keys.ReceiptsFile}
	config.Keys.ReadExpected = func(_ context.Context, input io.Reader, visit RowVisitor) error {
		for line := range bytes.Lines(assert.RequireValue(io.ReadAll(input))) {
			var signed receipt.Receipt
			assert.RequireNoError(t, json.Unmarshal(line, &signed))
			visit(signed.RequestID, sha256.Sum256(bytes.Replace(signed.Message, []byte("Thief"), []byte("Example Ltd"), 1)), RowDetails{})
		}
		return nil
	}
	m := assert.RequireValue(New(config))
	defer m.Close()
	m.follower.reloadFiles(t.Context())
	var report Report
	m.follower.addUnknownAlerts(&report)
	if len(report.Alerts) != 1 || !strings.Contains(report.Alerts[0].Detail, `"pay-2"`) || strings.Contains(report.Alerts[0].Detail, `"pay-1"`) {
		t.Errorf("got alerts %+v, expected one that names pay-2 and not pay-1", report.Alerts)
	}
	if key := m.follower.keys[0]; key.RecheckIndex != key.HeadIndex {
		t.Errorf("got key %+v, expected a search from its head", key)
	}
}

func TestReleasedFixtureSearchesItsChainForListedPayoutWithoutReceipt(t *testing.T) {
	config := loadReleasedConfig(t)
	config.Keys.ReceiptsFile, config.Keys.ExpectedFiles = filepath.Join(t.TempDir(), "receipts"), []string{filepath.Join(t.TempDir(), "payouts")}
	config.Keys.ReadExpected = readMessageLines
	writeFile(t, config.Keys.ReceiptsFile, "")
	writeFile(t, config.Keys.ExpectedFiles[0], "refund pay-2\n")
	m := assert.RequireValue(New(config))
	defer m.Close()
	m.follower.reloadFiles(t.Context())
	assert.RequireNoError(t, m.follower.filesErr)
	if key := m.follower.keys[0]; key.RecheckIndex != 83 {
		t.Errorf("got key %+v, expected a search of its whole chain from index 83", key)
	}
}

// A thief has taken the listed ID "second", so the merchant has no receipt of it. The merchant
// has removed "first" from its files.
func TestReleasedStateReportsListedPayoutWithoutReceipt(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		view, config := f.log.Publish(), Config{Keys: f.key, StateDirectory: t.TempDir()}
		writeFile(t, f.key.ExpectedFiles[0], "refund second,pay third,pay unsent")
		writeFile(t, f.key.ReceiptsFile, string(view.CreateReceipt(f.indexes[2]).AppendJSON(nil)))
		runOnce(t, f.Cluster, Config{StateDirectory: config.StateDirectory})
		released := savedKeys{Version: 1, IsMatched: true, Keys: map[string]*keyState{
			"key-1": {KeyReport: KeyReport{ID: "key-1", EntryCount: 3, CompleteSize: view.Size}, HeadIndex: f.indexes[2]},
		}}
		writeFile(t, filepath.Join(config.StateDirectory, keysFileName), string(assert.RequireValue(json.Marshal(released))))

		// The comparison outlasts a run in which the chain is unavailable.
		f.Serve(protocol.AllParties, logtest.RoutePrefix("/chain/", http.NotFoundHandler(), view))
		checkReport(t, runOnce(t, f.Cluster, config), view, AlertUnverified)
		f.Serve(protocol.AllParties, view)
		for range 2 {
			report := runOnce(t, f.Cluster, config)
			checkReport(t, report, view, AlertUnknownPayout)
			if report.Key.UnknownCount != 1 || report.Key.EntryCount != 3 {
				t.Errorf("got %+v, expected 3 entries of which 1 is unknown", report.Key)
			}
		}
		f.checkListed(t, "second!")
	})
}

// The released monitor accepted all three entries by their IDs. Their rows reach the payout file only after the upgrade.
func TestReleasedStateIsComparedWithRowsAddedLater(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		view, config := f.log.Publish(), Config{Keys: f.key, StateDirectory: t.TempDir()}
		receipts := strings.SplitAfter(string(assert.RequireValue(os.ReadFile(f.key.ReceiptsFile))), "\n")
		runOnce(t, f.Cluster, Config{StateDirectory: config.StateDirectory})
		released := savedKeys{Version: 1, IsMatched: true, Keys: map[string]*keyState{
			"key-1": {KeyReport: KeyReport{ID: "key-1", EntryCount: 3, CompleteSize: view.Size}, HeadIndex: f.indexes[2]},
		}}
		writeFile(t, filepath.Join(config.StateDirectory, keysFileName), string(assert.RequireValue(json.Marshal(released))))
		f.key.ReadExpected = readMessageLines
		for _, step := range []struct {
			rows, receipts       string
			expectedUnknownCount int
		}{
			{"", "", 0},
			{"pay first\n", receipts[0], 0},
			{"refund second\n", receipts[1], 1},
			{"refund second\nrefund third\n", receipts[1], 2},
			{"refund second\nrefund third\n", receipts[1], 2},
			{"pay second\npay third\n", receipts[1] + receipts[2], 0},
		} {
			writeFile(t, f.key.ExpectedFiles[0], step.rows)
			writeFile(t, f.key.ReceiptsFile, step.receipts)
			if report := runOnce(t, f.Cluster, config); report.Key.UnknownCount != step.expectedUnknownCount || report.HasAlert(AlertUnverified) {
				t.Fatalf("rows %q: got alerts %+v, expected %d unknown payouts", step.rows, report.Alerts, step.expectedUnknownCount)
			}
		}
	})
}

func TestRecheckReadsTheWholeChain(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		const otherCount = 200_000
		f := newKeyFixture(t)
		f.addPages(1)
		f.key.ExpectedFiles = []string{f.setUpFiles(t)}
		view, headIndex := f.log.Publish(), f.log.Keys["key-1"].HeadIndex
		f.Serve(protocol.AllParties, view)
		m := newTestMonitor(t, f.Cluster, Config{Keys: f.key})
		key := m.follower.keys[0]
		key.RecheckIndex = headIndex
		m.follower.state.Uncompared = slices.Repeat([]*KeyEntry{{Index: headIndex + 1}}, otherCount)
		m.follower.mutex.Lock()
		defer m.follower.mutex.Unlock()
		assert.RequireNoError(t, m.follower.recheckChain(t.Context(), key, view.Checkpoint))
		if count, expected := len(m.follower.state.Uncompared), otherCount+protocol.ChainPageSize+len(f.indexes); count != expected {
			t.Errorf("got %d uncompared payouts, expected %d", count, expected)
		}
	})
}

func TestMissingCheckpointBesideKeysStopsMonitor(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		_, config := createState(t)
		assert.RequireNoError(t, os.Remove(filepath.Join(config.StateDirectory, stateFileName)))
		for _, config.Keys = range []*KeyConfig{nil, config.Keys} {
			_, err := New(config)
			assert.CheckErrorText(t, err, "monitor.json is missing")
		}
		// Version 1 wrote only this file if no party had ever answered.
		writeFile(t, filepath.Join(config.StateDirectory, keysFileName), `{"version": 1, "keys": {"key-1": {"key_id": "key-1"}}}`)
		assert.RequireValue(New(config)).Close()
	})
}

func TestDamagedOrForeignReleasedStateStopsMonitor(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		for _, test := range []struct{ name, intact, damaged string }{
			{keysFileName, `"unknown_count": 1`, `"unknown_count": 0`},
			{keysFileName, `"pending_count": 1`, `"pending_count": 0`},
			{keysFileName, `"pending": [`, `"qending": [`},
			{stateFileName, `"checkpoint"`, `"checkqoint"`},
			{stateFileName, `\n1000000\n`, `\n1000001\n`},
			{"latest-policy.txt", "witness party-1", "vitness party-1"},
		} {
			config := loadReleasedConfig(t)
			path := filepath.Join(config.StateDirectory, test.name)
			writeFile(t, path, strings.Replace(string(assert.RequireValue(os.ReadFile(path))), test.intact, test.damaged, 1))
			_, err := New(config)
			assert.CheckErrorText(t, err, "damaged")
		}

		f := newKeyFixture(t)
		f.Serve(protocol.AllParties, f.log.Publish())
		config := Config{Keys: f.key, StateDirectory: t.TempDir()}
		runOnce(t, f.Cluster, config)
		assert.RequireNoError(t, os.Remove(filepath.Join(config.StateDirectory, stateFileName)))
		config.Client = loadReleasedConfig(t).Client
		_, err := New(config)
		assert.CheckErrorText(t, err, "another policy")
	})
}
