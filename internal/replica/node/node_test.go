package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/datadir"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/signer"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// testCluster is seven nodes and their signers, all in this process.
type testCluster struct {
	*protocoltest.Cluster
	t        *testing.T
	basePort int
}

// Each party has three consecutive ports.
const (
	listenOffset = iota
	publicOffset
	adminOffset
	portsPerParty
)

func (c *testCluster) getAddress(id protocol.PartyID, offset int) string {
	return fmt.Sprint("127.0.0.1:", c.basePort+portsPerParty*int(id)+offset)
}

func newCluster(t *testing.T) *testCluster {
	c := &testCluster{protocoltest.NewCluster("example.test/node"), t, cluster.ReservePorts(t)}
	for _, id := range protocol.AllParties.ListMembers() {
		party := c.Genesis.GetParty(id)
		party.Address, party.PublicURL = c.getAddress(id, listenOffset), "http://"+c.getAddress(id, publicOffset)
	}
	return c
}

func startCluster(t *testing.T) *testCluster {
	c := newCluster(t)
	for _, id := range protocol.AllParties.ListMembers() {
		c.startParty(c.initializeParty(id))
	}
	return c
}

func (c *testCluster) initializeParty(id protocol.PartyID) *config.Replica {
	configuration := c.buildConfiguration(id)
	assert.RequireNoError(c.t, datadir.InitializeDataDirectory(configuration.DataDirectory, c.Genesis, id))
	return configuration
}

// startParty runs a node and its signer until stop is called or the test ends.
func (c *testCluster) startParty(configuration *config.Replica) (stop func()) {
	id, logger := configuration.Party, slog.New(slog.DiscardHandler)
	partySigner := assert.RequireValue(signer.New(signer.Config{
		Membership: c.Genesis, Party: id, SignerKey: c.Secrets(id).SignerKey, EncryptionKey: c.Secrets(id).EncryptionKey,
		ReplicaAddress: configuration.ListenAddress, Logger: logger,
	}))
	ctx, cancel := context.WithCancel(c.t.Context())
	var running errgroup.Group
	running.Go(func() error { return Run(ctx, configuration, logger) })
	running.Go(func() error { return partySigner.Run(ctx) })
	stop = func() {
		cancel()
		assert.RequireNoError(c.t, running.Wait())
	}
	c.t.Cleanup(stop)
	return stop
}

func (c *testCluster) buildConfiguration(id protocol.PartyID) *config.Replica {
	configuration := &config.Replica{
		Membership: c.Genesis, Party: id, ReplicaKey: c.Secrets(id).ReplicaKey, CosignerKey: c.Secrets(id).CosignerKey, DataDirectory: c.t.TempDir(),
		ListenAddress: c.getAddress(id, listenOffset), PublicListenAddress: c.getAddress(id, publicOffset), AdminListenAddress: c.getAddress(id, adminOffset),
	}
	for _, peer := range protocol.AllParties.ListMembers() {
		configuration.Endpoints[peer-1] = config.GetEndpoint(c.Genesis, peer, "")
	}
	return configuration
}

// waitForEpoch waits until every node votes in membership's epoch, and has applied a block of it.
func (c *testCluster) waitForEpoch(membership *protocol.Membership) {
	cluster.WaitUntil(c.t, fmt.Sprint("epoch ", membership.Epoch), func() error {
		for _, party := range clusterstatus.FetchCluster(c.t.Context(), c.Genesis) {
			report := party.Report
			if report == nil || report.Epoch != membership.Epoch || report.Phase != status.PhaseMember || !report.Voting || !report.Ready || report.SignerCount == 0 || report.Height <= membership.Switch.Height {
				return fmt.Errorf("%s reports %+v", party.Party, report)
			}
		}
		return nil
	})
}

// movePublicURL changes only the public URL of party 1, and returns the next membership.
func (c *testCluster) movePublicURL(current *protocol.Membership) (next *protocol.Membership) {
	parties := current.Parties
	parties[0].PublicURL = fmt.Sprintf("https://epoch-%d.example.test", current.Epoch+1)
	operations := []governance.Operation{governance.ChangeMembers(current, &parties)}
	if current.Epoch > 0 {
		reachable := *current
		reachable.Parties[0].PublicURL = c.Genesis.GetParty(1).PublicURL
		cluster.WaitUntil(c.t, "a published checkpoint of the epoch", func() error {
			governanceState, err := submit.FetchGovernanceState(c.t.Context(), &reachable)
			if err != nil || governanceState.GetMembership().Epoch != current.Epoch {
				return fmt.Errorf("no governance state of epoch %d: %w", current.Epoch, err)
			}
			operations = assert.RequireValue(governanceState.AddPrecondition(operations))
			return nil
		})
	}
	proposal := assert.RequireValue(governance.NewProposal(current, time.Now().Add(time.Hour), operations...))
	var approvals []governance.Approval
	for _, id := range protocol.AllParties.ListMembers() {
		approvals = append(approvals, proposal.Approve(id, c.Secrets(id).OperatorKey))
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), cluster.Timeout)
	defer cancel()
	assert.RequireNoError(c.t, submit.Submit(ctx, current, proposal, approvals))
	cluster.WaitUntil(c.t, "the proof of the next epoch", func() (err error) {
		next, err = epochs.FetchLatest(ctx, current)
		if next == current {
			return fmt.Errorf("the epoch is still %d", current.Epoch)
		}
		return err
	})
	return next
}

// watchDiagnosis waits until all parties are healthy. From then until stop is called, it
// requires that `custody status` would say that the cluster can sign.
func (c *testCluster) watchDiagnosis() (stop func()) {
	diagnose := func() status.Diagnosis { return clusterstatus.FetchCluster(c.t.Context(), c.Genesis).Diagnose() }
	cluster.WaitUntil(c.t, "seven healthy parties", func() error {
		if diagnosis := diagnose(); len(diagnosis) > 0 {
			return errors.New(diagnosis.String())
		}
		return nil
	})
	ctx, cancel := context.WithCancel(c.t.Context())
	var watcher errgroup.Group
	watcher.Go(func() (err error) {
		for err == nil && wait.SleepFor(ctx, 10*time.Millisecond) == nil {
			err = diagnose().CheckQuorum()
		}
		return err
	})
	return func() {
		_ = wait.SleepFor(ctx, time.Second) // Two more heartbeats follow the last switch.
		cancel()
		assert.RequireNoError(c.t, watcher.Wait())
	}
}

// fetchText also reports whether the request has used a connection that was open before.
func fetchText(t *testing.T, client *http.Client, url string) (text string, isReused bool) {
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
	response, err := client.Do(assert.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
	assert.RequireNoError(t, err)
	defer response.Body.Close()
	return string(assert.RequireValue(io.ReadAll(response.Body))), isReused
}

func TestEpochSwitchKeepsListenersCountersAndHealth(t *testing.T) {
	c := startCluster(t)
	c.waitForEpoch(c.Genesis)
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	publicURL, metricsURL := "http://"+c.getAddress(2, publicOffset), "http://"+c.getAddress(2, adminOffset)+"/metrics"
	fetchText(t, client, publicURL+"/absent")
	fetchText(t, client, metricsURL)

	stopWatching := c.watchDiagnosis()
	defer stopWatching()
	for membership := c.Genesis; membership.Epoch < 2; {
		membership = c.movePublicURL(membership)
		c.waitForEpoch(membership)
		proof, isPublicReused := fetchText(t, client, fmt.Sprint(publicURL, "/epochs/", membership.Epoch))
		var served epochs.Proof
		assert.RequireNoError(t, json.Unmarshal([]byte(proof), &served))
		assert.RequireValue(epochs.ExtendMembership(membership.Previous, served))
		metrics, isAdminReused := fetchText(t, client, metricsURL)
		if !isPublicReused || !isAdminReused {
			t.Errorf("connections reused in epoch %d: public %t, admin %t; expected both", membership.Epoch, isPublicReused, isAdminReused)
		}
		for _, line := range []string{fmt.Sprint("custody_epoch ", membership.Epoch), "custody_voting 1", `custody_log_responses_total{route="unknown",status="404"} 1`} {
			if !strings.Contains(metrics, "\n"+line+"\n") {
				t.Errorf("the metrics of epoch %d lack the line %q", membership.Epoch, line)
			}
		}
	}
}

// startAlone runs only the node of configuration, and waits until its summary is expected.
func (c *testCluster) startAlone(configuration *config.Replica, expected string) (report *status.Report) {
	var running errgroup.Group
	running.Go(func() error { return Run(c.t.Context(), configuration, slog.New(slog.DiscardHandler)) })
	c.t.Cleanup(func() { assert.RequireNoError(c.t, running.Wait()) })
	cluster.WaitUntil(c.t, expected, func() (err error) {
		report, err = clusterstatus.FetchReport(c.t.Context(), "http://"+configuration.PublicListenAddress, configuration.Party)
		if err == nil && report.Summary != expected {
			return fmt.Errorf("the summary is %q", report.Summary)
		}
		return err
	})
	return report
}

func TestCutOffPartySpeaksOnlyForItself(t *testing.T) {
	c := newCluster(t)
	report := c.startAlone(c.buildConfiguration(3), "party-3 reaches no other party, so it does not know whether the others can sign")
	if !report.CutOff || report.CanSign || report.Ready || report.Voting {
		t.Errorf("the report is %+v, expected only CutOff", report)
	}
}

func TestStatusShowsProgressOfSnapshot(t *testing.T) {
	c := newCluster(t)
	source := assert.RequireValue(storage.Open(t.TempDir(), slog.New(slog.DiscardHandler), nil))
	defer source.Close()
	assert.RequireNoError(t, source.AppendEntries(0, 0, slices.Repeat([]storage.Entry{{Data: []byte{0xff}}}, 1000)))
	source.SaveSnapshot(0, nil)
	var snapshot []byte
	cluster.WaitUntil(t, "the snapshot", func() (err error) {
		snapshot, err = source.ReadSnapshot(0)
		return err
	})
	configuration := c.buildConfiguration(3)
	directory := storage.GetDirectory(configuration.DataDirectory)
	assert.RequireNoError(t, assert.RequireValue(storage.Open(directory, slog.New(slog.DiscardHandler), nil)).Close())
	assert.RequireNoError(t, storage.InstallSnapshot(directory, snapshot))
	// No peer runs, so the node cannot fetch the entries.
	if report := c.startAlone(configuration, "party-3 is restoring its store; it has verified 0 of 1000 entries"); report.Ready {
		t.Errorf("the report is %+v, expected it not to be ready", report)
	}
}
