package monitor

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestBlockedWriteWithholdsNoAlert(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		view := f.log.Publish()
		f.Serve(protocol.AllParties, view)
		f.Serve(lastParty, f.NewLog().ExtendTo(view.Size, "b").PublishAs(lastParty, time.Now()))
		m, unblocked := newTestMonitor(t, f.Cluster, Config{StateDirectory: t.TempDir(), Keys: f.key, LateAnswerTimeout: time.Minute}), make(chan struct{})
		defer m.Close()
		writeCount := 0
		m.directory.writeTimeout = time.Millisecond
		m.directory.replaceFile = func(path string, data []byte) error {
			<-unblocked
			writeCount++
			return durable.ReplaceFile(path, data)
		}
		checkReport(t, runPass(t, m), view, AlertFork, AlertUnverified)

		close(unblocked)
		m.directory.writeTask.waitUntilIdle(t.Context())
		if writeCount != 1 {
			t.Errorf("%d writes were started, expected only the blocked one", writeCount)
		}
		m.directory.writeTimeout = time.Hour
		f.Serve(protocol.AllParties, view)
		report := runPass(t, m)
		checkReport(t, report, view, AlertFork)
		assert.RequireValue(LoadEvidence(report.Alerts[0].EvidenceFile))
	})
}
