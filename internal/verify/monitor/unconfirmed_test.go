package monitor

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

var lastParty = protocol.NewPartySet(7)

func TestForkThatMissesItsPassIsCompared(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		view := f.log.Publish()
		for _, size := range []uint64{view.Size - 1, view.Size + 1} {
			forked := f.NewLog().ExtendTo(size, "b").PublishAs(lastParty, time.Now())
			// Each answer of the party leaves between two passes.
			release, sent := make(chan struct{}), make(chan struct{}, 1)
			f.Serve(protocol.AllParties, view)
			f.Serve(lastParty, logtest.RoutePrefix("/checkpoint", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				select {
				case <-release:
					forked.ServeHTTP(writer, request)
					sent <- struct{}{}
				case <-request.Context().Done():
				}
			}), forked))
			f.runUntil(t, Config{}, func(report *Report) bool {
				if report.HasAlert(AlertFork) {
					checkCulprits(t, report, lastParty)
					return true
				}
				select {
				case release <- struct{}{}:
					<-sent
					time.Sleep(100 * time.Millisecond)
				default:
				}
				return false
			})
		}
	})
}

func TestForkWithQuorumIsKeptUntilLogReachesItsSize(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, config := cluster.NewLog(), Config{StateDirectory: t.TempDir()}
		view := log.ExtendTo(300, "a").Publish()
		cluster.Serve(protocol.AllParties, view)
		runOnce(t, cluster, config)
		// Checkpoints without a quorum must not use up the party's slots.
		m := newTestMonitor(t, cluster, config)
		for i := range uint64(maxUnconfirmedPerSource) {
			note := cluster.SignCheckpoint(1<<62+i, view.Root, lastParty, time.Now())
			cluster.Serve(lastParty, logtest.RewriteBodies(view, "/checkpoint", func([]byte) []byte { return note }))
			runPass(t, m)
		}
		forked := cluster.NewLog().ExtendTo(400, "b").PublishAs(protocol.NewPartySet(3, 4, 5, 6, 7), time.Now())
		cluster.Serve(lastParty, logtest.RoutePrefix("/checkpoint", forked, view))
		runPass(t, m)
		m.Close()

		cluster.Serve(protocol.AllParties, view)
		checkReport(t, runOnce(t, cluster, config), view, AlertUnconfirmed, AlertUnverified)
		cluster.Serve(protocol.AllParties, log.ExtendTo(500, "a").Publish())
		checkCulprits(t, runOnce(t, cluster, config), protocol.NewPartySet(3, 4, 5))
	})
}

// In each poll, one URL has the next checkpoint before the others do, but with too few cosignatures.
func TestGenuineCheckpointWithoutQuorumRaisesNoAlert(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		var views, cutViews []*logtest.View
		for range 8 {
			f.log.AddRequest("key-0", "next")
			views, cutViews = append(views, f.log.Publish()), append(cutViews, f.log.PublishAs(protocol.NewPartySet(1, 2, 3, 4), time.Now()))
		}
		for _, party := range protocol.AllParties.ListMembers() {
			var hasAnswered atomic.Bool
			f.Serve(protocol.NewPartySet(party), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if hasAnswered.Swap(true) {
					views[1].ServeHTTP(writer, request)
				} else {
					views[0].ServeHTTP(writer, request)
				}
			}))
		}
		f.Serve(lastParty, cutViews[1])
		checkReport(t, runOnce(t, f.Cluster, Config{}), nil)

		index := 1
		f.runUntil(t, Config{}, func(report *Report) bool {
			checkReport(t, report, nil)
			index++
			f.Serve(protocol.AllParties, views[index])
			f.Serve(lastParty, cutViews[index+1])
			return index+2 == len(views)
		})
	})
}

// blockWrites makes the state directory unwritable, for root too, until restore is called.
func blockWrites(t *testing.T, stateDirectory string) (restore func()) {
	assert.RequireNoError(t, os.Rename(stateDirectory, stateDirectory+".away"))
	return func() { assert.RequireNoError(t, os.Rename(stateDirectory+".away", stateDirectory)) }
}

func TestForkIsReportedAndKeptWhileStateIsUnwritable(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		view, stateDirectory := f.log.Publish(), filepath.Join(t.TempDir(), "state")
		f.Serve(protocol.AllParties, view)
		f.Serve(lastParty, f.NewLog().ExtendTo(view.Size, "b").PublishAs(lastParty, time.Now()))
		m := newTestMonitor(t, f.Cluster, Config{StateDirectory: stateDirectory, Keys: f.key})
		defer m.Close()
		restore := blockWrites(t, stateDirectory)
		report := runPass(t, m)
		checkReport(t, report, view, AlertFork, AlertUnverified)
		var output bytes.Buffer
		assert.RequireNoError(t, (&Printer{Output: &output}).PrintReport(report))
		_, printed, _ := strings.Cut(output.String(), "evidence, not stored: ")
		var evidence Evidence
		assert.RequireNoError(t, json.NewDecoder(strings.NewReader(printed)).Decode(&evidence))
		assert.RequireValue(evidence.Verify(f.Policy))

		f.Serve(protocol.AllParties, view)
		restore()
		report = runPass(t, m)
		checkReport(t, report, view, AlertFork)
		assert.RequireValue(LoadEvidence(report.Alerts[0].EvidenceFile))
	})
}

func TestMovingEvidenceClearsAlertAndNextForkIsRecorded(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().ExtendTo(100, "a").Publish()
		cluster.Serve(protocol.AllParties, view)
		m := newTestMonitor(t, cluster, Config{StateDirectory: t.TempDir()})
		defer m.Close()
		for _, prefix := range []string{"b", "c"} {
			cluster.Serve(lastParty, cluster.NewLog().ExtendTo(100, prefix).PublishAs(lastParty, time.Now()))
			report := runPass(t, m)
			checkReport(t, report, view, AlertFork)
			cluster.Serve(lastParty, view)
			assert.RequireNoError(t, os.Rename(report.Alerts[0].EvidenceFile, filepath.Join(t.TempDir(), "sent.json")))
			checkReport(t, runPass(t, m), view)
		}
	})
}
