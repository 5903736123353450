package monitor

import (
	"bytes"
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestEpochProofWithoutConfiguredQuorumRaisesAlert(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		proof := log.AddEpochEntry(cluster.Genesis.NewSuccessor(&cluster.Genesis.Parties))
		proof.Proof.Checkpoint = log.PublishAs(protocol.NewPartySet(1, 2, 3, 4, 5), time.Now()).Note
		view := log.PublishAs(protocol.AllParties, time.Now())
		policy := assert.RequireValue(receipt.ParsePolicy(bytes.Replace(cluster.Policy.Text, []byte("group custody 5"), []byte("group custody 6"), 1)))
		config := Config{Client: assert.RequireValue(logclient.New(policy, testOptions)), EmitMembership: func(*MembershipChange) error { return nil }}
		defer config.Client.Close()
		withProof := logtest.RoutePrefix("/epochs/1", logtest.NewProofHandler(proof), view)

		cluster.Serve(protocol.AllParties, view)
		cluster.Serve(faultyPair, withProof)
		checkReport(t, runOnce(t, cluster, config), view)

		cluster.Serve(protocol.AllParties, withProof)
		report := runOnce(t, cluster, config)
		checkReport(t, report, view, AlertUnverified)
		if !strings.Contains(report.Alerts[0].Detail, "epoch 1") {
			t.Errorf("got %s, expected an alert about epoch 1", assert.RequireValue(json.Marshal(report.Alerts)))
		}
	})
}

func TestEpochIsListedAgainAfterItsOutputFailed(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		_, addProof := f.log.ReplaceCosigner(7)
		f.Serve(protocol.AllParties, addProof(f.log.Publish()))
		config := Config{StateDirectory: t.TempDir(), EmitMembership: func(*MembershipChange) error { return syscall.ENOSPC }}
		m := newTestMonitor(t, f.Cluster, config)
		_, err := m.RunPass(t.Context())
		assert.CheckErrorText(t, err, syscall.ENOSPC.Error())
		m.Close()

		var listedEpochs []uint32
		config.EmitMembership = func(change *MembershipChange) error {
			listedEpochs = append(listedEpochs, change.Epoch)
			return nil
		}
		runOnce(t, f.Cluster, config)
		if !slices.Equal(listedEpochs, []uint32{1}) {
			t.Errorf("the next run listed epochs %v, expected epoch 1", listedEpochs)
		}
	})
}

func TestEpochOfAnUpdatedPolicyIsListedOnce(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.Serve(protocol.AllParties, f.log.Publish())
		var changes []*MembershipChange
		emitErr := error(syscall.ENOSPC)
		config := Config{StateDirectory: t.TempDir(), EmitMembership: func(change *MembershipChange) error {
			if emitErr == nil {
				changes = append(changes, change)
			}
			return emitErr
		}}
		runOnce(t, f.Cluster, config)

		policy, addProof := f.log.ReplaceCosigner(7)
		f.Serve(protocol.AllParties, addProof(f.log.Publish()))
		config.Client = assert.RequireValue(logclient.New(policy, testOptions))
		defer config.Client.Close()
		_, err := New(config)
		assert.CheckErrorText(t, err, syscall.ENOSPC.Error())
		emitErr = nil
		runOnce(t, f.Cluster, config)
		runOnce(t, f.Cluster, config)
		if len(changes) != 1 || changes[0].Epoch != 1 || !slices.Equal(changes[0].NewCosigners, []string{policy.Witnesses[6].Name}) || len(changes[0].NewURLs) > 0 {
			t.Errorf("two runs listed %v, expected epoch 1 once, with the new key of the seventh party", changes)
		}
	})
}

func TestStateWithoutAPolicyListsTheEpochOfAnUpdatedPolicy(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		state := savedState{Version: 1, Checkpoint: string(f.log.Publish().Note)}
		var changes []*MembershipChange
		config := Config{StateDirectory: t.TempDir(), EmitMembership: func(change *MembershipChange) error {
			changes = append(changes, change)
			return nil
		}}
		writeFile(t, filepath.Join(config.StateDirectory, stateFileName), string(assert.RequireValue(json.Marshal(state))))
		policy, addProof := f.log.ReplaceCosigner(7)
		f.Serve(protocol.AllParties, addProof(f.log.Publish()))
		config.Client = assert.RequireValue(logclient.New(policy, testOptions))
		defer config.Client.Close()
		runOnce(t, f.Cluster, config)
		runOnce(t, f.Cluster, config)
		if len(changes) != 1 || changes[0].Epoch != 1 || !strings.Contains(changes[0].String(), "unknown") {
			t.Errorf("two runs listed %v, expected epoch 1 once, with unknown changes", changes)
		}
	})
}

func TestRunWithoutACheckpointBindsTheStateToNoLog(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.Serve(protocol.AllParties, http.NotFoundHandler())
		config := Config{StateDirectory: t.TempDir()}
		runOnce(t, f.Cluster, config)
		if state := assert.RequireValue(statedir.ReadStrictJSON[savedState](filepath.Join(config.StateDirectory, stateFileName), stateVersion)); state.Policy != nil {
			t.Errorf("the state has the policy %q, expected none", state.Policy)
		}
	})
}

var followingConfig = Config{EmitMembership: func(*MembershipChange) error { return nil }}

// removeChallenge makes handler answer like a party of protocol version 3.
func removeChallenge(handler http.Handler) http.Handler {
	return logtest.RoutePrefix("/size/", http.NotFoundHandler(), handler)
}

func TestMonitorNoticesEpochBehindProxyThatHidesItsProof(t *testing.T) {
	t.Parallel()
	for _, hiddenPrefixes := range []string{"/epochs/", "/epochs/ /size/", "/epochs/ /size/ /proposals/"} {
		t.Run(hiddenPrefixes, func(t *testing.T) {
			t.Parallel()
			logtest.Simulate(t, func(t *testing.T) {
				f := newKeyFixture(t)
				_, addProof := f.log.ReplaceCosigner(7)
				view := f.log.Publish()
				view.Epoch = 1
				proxy := addProof(view)
				for prefix := range strings.FieldsSeq(hiddenPrefixes) {
					proxy = logtest.RoutePrefix(prefix, http.NotFoundHandler(), proxy)
				}
				f.Serve(protocol.AllParties, proxy)
				checkReport(t, runOnce(t, f.Cluster, followingConfig), view, AlertUnverified)
			})
		})
	}
}

// The parties publish the entry of epoch 1 a moment before they switch to it.
func TestConfirmationJustBeforeTheSwitchHidesNoEpoch(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		f.log.ReplaceCosigner(7)
		f.Serve(protocol.AllParties, f.log.Publish())
		m := newTestMonitor(t, f.Cluster, followingConfig)
		checkReport(t, runPass(t, m), nil)

		f.log.AddRequest("key-1", "later")
		view := f.log.Publish()
		view.Epoch = 1
		f.Serve(protocol.AllParties, view)
		m.confirmation.endedAt = time.Time{}
		checkReport(t, runPass(t, m), view, AlertUnverified)
	})
}

func TestAlertOfHiddenEpochEndsWithItsProof(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		_, addProof := f.log.ReplaceCosigner(7)
		view := f.log.Publish()
		view.Epoch = 1
		f.Serve(protocol.AllParties, view)
		f.runUntil(t, followingConfig, func(report *Report) bool {
			if report.Epoch == 1 {
				checkReport(t, report, view)
				return true
			}
			checkReport(t, report, view, AlertUnverified)
			f.Serve(protocol.AllParties, addProof(view))
			return false
		})
	})
}

func TestCurrentEpochRaisesNoAlert(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		view, lying := f.log.Publish(), f.log.Publish()
		lying.Epoch, lying.HidesProposals = 1, true
		for _, honest := range []http.Handler{view, removeChallenge(view)} {
			f.Serve(protocol.AllParties, honest)
			f.Serve(faultyPair, lying)
			checkReport(t, runOnce(t, f.Cluster, followingConfig), view)
		}
	})
}

func TestSwitchDuringPassRaisesNoAlert(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		f := newKeyFixture(t)
		_, addProof := f.log.ReplaceCosigner(7)
		view := f.log.Publish()
		view.Epoch = 1
		var hasProof atomic.Bool
		f.Serve(protocol.AllParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/proposals/") {
				hasProof.Store(true)
			}
			if hasProof.Load() {
				addProof(view).ServeHTTP(writer, request)
			} else {
				view.ServeHTTP(writer, request)
			}
		}))
		report := runOnce(t, f.Cluster, followingConfig)
		checkReport(t, report, view)
		if report.Epoch != 1 {
			t.Errorf("epoch is %d, expected 1", report.Epoch)
		}
	})
}
