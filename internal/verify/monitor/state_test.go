package monitor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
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
	"github.com/purlane/custody/test/suite"
)

// createState saves an accepted checkpoint, a claim and an unknown payout.
func createState(t *testing.T) (*keyFixture, Config) {
	f := newKeyFixture(t)
	f.key.ExpectedFile = f.setUpFiles(t)
	view := f.log.Publish()
	note := f.SignCheckpoint(1<<40, view.Root, lastParty, time.Now())
	f.Serve(lastParty, logtest.RewriteBodies(view, "/checkpoint", func([]byte) []byte { return note }))
	config := Config{Client: f.NewClient(testOptions), Keys: f.key, StateDirectory: t.TempDir()}
	checkReport(t, runOnce(t, f.Cluster, config), view, AlertUnconfirmed, AlertUnknownPayout)
	f.Serve(lastParty, view)
	return f, config
}

func TestEveryFlippedBitInStateStopsMonitor(t *testing.T) {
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
}

func TestUserMayDeleteClaimFromState(t *testing.T) {
	f, config := createState(t)
	path := filepath.Join(config.StateDirectory, stateFileName)
	var fields map[string]json.RawMessage
	assert.RequireNoError(t, json.Unmarshal(assert.RequireValue(os.ReadFile(path)), &fields))
	fields["unconfirmed"] = json.RawMessage("[]")
	writeFile(t, path, string(assert.RequireValue(json.Marshal(fields))))
	checkReport(t, runOnce(t, f.Cluster, config), nil, AlertUnknownPayout)
}

// loadReleasedConfig copies the state that the release with version 1 of the files wrote on a real
// cluster, with --receipts alone. It has followed an epoch, and has evidence, a claim, a pending and an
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
		if m.policy.Epoch != 1 || m.accepted.Size != 84 || len(m.forks) != 1 || len(m.claims) != 1 || m.claims[0].source != "party-6" {
			t.Errorf("loaded epoch %d, size %d, forks %v and claims %v", m.policy.Epoch, m.accepted.Size, m.forks, m.claims)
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
	config.Keys.ExpectedFile = config.Keys.ReceiptsFile
	config.Keys.ReadExpected = func(_ context.Context, visit func(string, []byte)) error {
		for line := range bytes.Lines(assert.RequireValue(os.ReadFile(config.Keys.ReceiptsFile))) {
			var signed receipt.Receipt
			assert.RequireNoError(t, json.Unmarshal(line, &signed))
			visit(signed.RequestID, bytes.Replace(signed.Message, []byte("Thief"), []byte("Example Ltd"), 1))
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
}

// A thief has taken the listed ID pay-2, so the merchant has no receipt of it.
func TestReleasedStateReportsListedPayoutWithoutReceipt(t *testing.T) {
	config := loadReleasedConfig(t)
	config.Keys.ReceiptsFile = filepath.Join(t.TempDir(), "receipts")
	writeFile(t, config.Keys.ReceiptsFile, "")
	config.Keys.ExpectedFile = config.Keys.ReceiptsFile
	config.Keys.ReadExpected = func(_ context.Context, visit func(string, []byte)) error {
		visit("pay-2", []byte("another message"))
		return nil
	}
	m := assert.RequireValue(New(config))
	defer m.Close()
	m.follower.reloadFiles(t.Context())
	assert.RequireNoError(t, m.follower.filesErr)
	suite.ExpectFailure(t, suite.KnownBug{Name: "upgraded-monitor-misses-taken-id"}, func() error {
		var report Report
		m.follower.addUnknownAlerts(&report)
		if m.follower.keys[0].HeadIndex != 0 && !slices.ContainsFunc(report.Alerts, func(alert Alert) bool { return strings.Contains(alert.Detail, `"pay-2"`) }) {
			return errors.New("pay-2 is not reported, and its key's chain is not read again")
		}
		return nil
	})
}

func TestDamagedOrForeignReleasedStateStopsMonitor(t *testing.T) {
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
}
