package monitor

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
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

func TestEpochProofWithoutConfiguredQuorumRaisesAlert(t *testing.T) {
	cluster := logtest.NewCluster(t)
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
}

func TestMonitorNoticesEpochBehindProxyThatHidesItsProof(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log := cluster.NewLog()
	log.ReplaceCosigner(7)
	view := log.PublishAs(protocol.NewPartySet(1, 2, 3, 4, 5), time.Now())
	view.Epoch = 1
	cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/epochs/", http.NotFoundHandler(), view))
	report := runOnce(t, cluster, Config{EmitMembership: func(*MembershipChange) error { return nil }})
	suite.ExpectFailure(t, suite.KnownBug{Name: "monitor-misses-hidden-epoch"}, func() error {
		if len(report.Alerts) == 0 {
			return errors.New("the monitor stays in epoch 0 without an alert")
		}
		return nil
	})
}
