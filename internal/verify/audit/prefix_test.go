package audit

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func runAuditFrom(t *testing.T, cluster *logtest.Cluster, trusted *logtest.View, stateDirectory string) (*Summary, error) {
	client := cluster.NewClient(logclient.Options{Timeout: 2 * time.Second})
	return RunWithClient(t.Context(), client, Options{StateDirectory: stateDirectory, TrustedCheckpoint: trusted.Note})
}

func TestAuditFromCheckpointSkipsItsRequestsAndResumes(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
		log := cluster.NewLog()
		earlier := log.ExtendTo(1000, "a").Publish()
		trusted := log.ExtendTo(20_000, "a").Publish()
		for _, size := range []uint64{20_000, 20_300, 20_600} {
			view := log.ExtendTo(size, "a").Publish()
			var bundleCount atomic.Int32
			cluster.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasPrefix(request.URL.Path, "/tile/entries/") {
					bundleCount.Add(1)
				}
				view.ServeHTTP(writer, request)
			}))
			summary := assert.RequireValue(runAuditFrom(t, cluster, trusted, stateDirectory))
			if summary.FirstIndex != trusted.Size || summary.RequestCount != size-trusted.Size || summary.KeyCount != 3 || !strings.Contains(summary.String(), "from entry 20000") {
				t.Fatalf("got %s, expected %d requests of 3 keys from entry %d", summary, size-trusted.Size, trusted.Size)
			}
			// The trusted prefix has 79 bundles.
			if bundleCount.Load() > 20 {
				t.Errorf("the audit requested %d bundles, expected at most 20", bundleCount.Load())
			}
		}
		checkFailure(t, cluster, stateDirectory, "covers the log only from entry 20000")
		_, err := runAuditFrom(t, cluster, earlier, stateDirectory)
		assert.CheckErrorText(t, err, "covers the log only from entry 20000")
	})
}

func TestAuditFromCheckpointFindsLaterViolations(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		addRequest := func(edit func(*receipt.RequestEntry)) func(*logtest.Log) {
			return func(log *logtest.Log) { log.AddRequest("key-0", "new", edit) }
		}
		for expected, violate := range map[string]func(*logtest.Log){
			"key is frozen":         func(log *logtest.Log) { log.AddRequest("key-2", "new") },
			"public_key is":         addRequest(func(e *receipt.RequestEntry) { e.PublicKey[0] ^= 1 }),
			"timestamp_ms is":       addRequest(func(e *receipt.RequestEntry) { e.TimestampMS-- }),
			"previous_index is 3,":  addRequest(func(e *receipt.RequestEntry) { e.PreviousIndex = 3 }),
			"previous_index is 999": addRequest(func(e *receipt.RequestEntry) { e.PreviousIndex = 999 }),
			"previous_index is 297, but the previous entry of key \"key-0\" is 302": func(log *logtest.Log) {
				log.AddRequest("key-0", "first")
				log.AddRequest("key-0", "second", func(e *receipt.RequestEntry) { e.PreviousIndex = 297 })
			},
			"have the same request ID": func(log *logtest.Log) {
				log.AddRequest("key-0", "new")
				log.AddRequest("key-1", "new")
			},
			"no completed ceremony": func(log *logtest.Log) {
				activation := receipt.ActivationEntry{TimestampMS: logtest.TimestampMS, KeyID: []byte("key-9")}
				log.AddEntries(append(cluster.ApproveProposal(governance.CreateKeys([]string{"key-9"})), activation.Append(nil))...)
			},
		} {
			t.Log(expected)
			log, stateDirectory := cluster.NewLog().ExtendTo(300, "a"), t.TempDir()
			log.AddEntries(cluster.ApproveProposal(governance.FreezeKeys([]string{"key-2"}))...)
			trusted := log.Publish()
			cluster.Serve(protocol.AllParties, trusted)
			assert.RequireValue(runAuditFrom(t, cluster, trusted, stateDirectory))
			violate(log)
			cluster.Serve(protocol.AllParties, log.Publish())
			for _, directory := range []string{"", stateDirectory} {
				_, err := runAuditFrom(t, cluster, trusted, directory)
				assert.CheckErrorText(t, err, expected)
			}
		}
	})
}

func TestAuditFromCheckpointRefusesAnotherHistory(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		cluster.Serve(protocol.AllParties, cluster.NewLog().ExtendTo(600, "a").Publish())
		_, err := runAuditFrom(t, cluster, cluster.NewLog().ExtendTo(300, "b").Publish(), "")
		assert.CheckErrorText(t, err, "the log has forked")
		_, err = runAuditFrom(t, cluster, cluster.NewLog().PublishAs(protocol.NewPartySet(1, 2), time.Now()), "")
		assert.CheckErrorText(t, err, "no signature of the log key")
		_, err = runAuditFrom(t, cluster, &logtest.View{Note: []byte{}}, "")
		assert.CheckErrorText(t, err, "the checkpoint to start from")
	})
}

func TestAuditFromCheckpointStartsBeforeUnfinishedCeremonies(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		parties := cluster.Genesis.Parties
		parties[0].Address = "moved.example:1"
		for _, operation := range []governance.Operation{governance.CreateKeys([]string{"key-9"}), governance.ChangeMembers(cluster.Genesis, &parties)} {
			log := cluster.NewLog().ExtendTo(300, "a")
			log.AddEntries(slices.Concat(cluster.ApproveProposal(operation), cluster.ApproveProposal(governance.FreezeKeys([]string{"key-2"})))...)
			trusted := log.Publish()
			cluster.Serve(protocol.AllParties, trusted)
			if summary := assert.RequireValue(runAuditFrom(t, cluster, trusted, "")); summary.FirstIndex != 300 {
				t.Errorf("after %s the audit starts at entry %d, expected 300", operation.Kind, summary.FirstIndex)
			}
		}
	})
}
