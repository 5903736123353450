package main

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/test/assert"
)

var (
	firstParty = protocol.NewPartySet(1)
	// laterQuorum is a quorum before and after the replacement of party 1.
	laterQuorum = protocol.NewPartySet(2, 3, 4, 5, 6)
)

type monitorFixture struct {
	*logtest.Cluster
	t                          *testing.T
	log                        *logtest.Log
	policyFile, stateDirectory string
}

func newMonitorFixture(t *testing.T) *monitorFixture {
	f := &monitorFixture{Cluster: logtest.NewCluster(t), t: t, policyFile: filepath.Join(t.TempDir(), "policy.txt"), stateDirectory: t.TempDir()}
	f.log = f.NewLog().ExtendTo(100, "a")
	f.Serve(protocol.AllParties, f.log.Publish())
	f.writePolicy(f.PolicyText)
	return f
}

func (f *monitorFixture) writePolicy(text []byte) {
	assert.RequireNoError(f.t, os.WriteFile(f.policyFile, text, 0o600))
}

func (f *monitorFixture) requireExitCode(expected int, options ...string) {
	f.t.Helper()
	if actual := runCommand(append([]string{"monitor", "--once", "--policy", f.policyFile, "--state", f.stateDirectory}, options...)); actual != expected {
		f.t.Fatalf("monitor --once: got exit code %d, expected %d", actual, expected)
	}
}

func TestSinglePassWaitsForForkOfSlowParty(t *testing.T) {
	f := newMonitorFixture(t)
	// A poll waits a fifth of the timeout after the quorum.
	f.Serve(firstParty, logtest.DelayCheckpoint(f.NewLog().ExtendTo(100, "b").PublishAs(firstParty, time.Now()), 1200*time.Millisecond))
	f.requireExitCode(3)
}

func TestCheckpointWhoseQuorumHadRetiredKeyRemainsAccepted(t *testing.T) {
	f := newMonitorFixture(t)
	nextPolicy, addProof := f.log.ReplaceCosigner(1)
	f.Serve(protocol.AllParties, f.log.ExtendTo(200, "a").Publish())
	f.requireExitCode(0)
	f.Serve(protocol.AllParties, addProof(f.log.PublishAs(laterQuorum, time.Now())))
	f.requireExitCode(0)
	f.writePolicy(nextPolicy.Text)
	f.requireExitCode(0)
	f.Serve(protocol.AllParties, addProof(f.NewLog().ExtendTo(300, "b").PublishAs(laterQuorum, time.Now())))
	f.requireExitCode(3)
}

func TestForkIsProvenAfterItsCulpritIsReplaced(t *testing.T) {
	for name, proofPrefix := range map[string]string{"evidence": "/proof/", "claim": "/checkpoint"} {
		t.Run(name, func(t *testing.T) {
			f := newMonitorFixture(t)
			forked := f.NewLog().ExtendTo(300, "b").PublishAs(firstParty, time.Now())
			f.Serve(firstParty, logtest.RoutePrefix("/checkpoint", forked, logtest.RoutePrefix(proofPrefix, forked, http.NotFoundHandler())))
			f.requireExitCode(map[string]int{"evidence": 3, "claim": 1}[name])
			nextPolicy, addProof := f.log.ReplaceCosigner(1)
			f.Serve(protocol.AllParties, addProof(f.log.ExtendTo(400, "a").PublishAs(laterQuorum, time.Now())))
			f.requireExitCode(3)
			f.requireExitCode(3)

			paths := assert.RequireValue(filepath.Glob(filepath.Join(f.stateDirectory, "evidence-*.json")))
			verdict, err := assert.RequireValue(monitor.LoadEvidence(paths[0])).Verify(nextPolicy)
			assert.RequireNoError(t, err)
			if text := verdict.Describe(nextPolicy); verdict.Culprits != 1 || !bytes.Contains([]byte(text), []byte("nothing against the current keys of [party-1]")) {
				t.Errorf("the verdict is %q, expected it to name only the retired key of party-1", text)
			}
		})
	}
}

func TestEditedPolicyAppliesAfterChangeOfMembership(t *testing.T) {
	f := newMonitorFixture(t)
	_, addProof := f.log.ReplaceCosigner(1)
	view := f.log.ExtendTo(200, "a").PublishAs(laterQuorum, time.Now())
	f.Serve(protocol.AllParties, addProof(view))
	f.requireExitCode(0)
	// With an unchanged policy, the monitor needs no proof again.
	f.Serve(protocol.AllParties, view)
	f.requireExitCode(0)

	f.Serve(protocol.AllParties, addProof(view))
	for _, step := range []struct {
		old, new         string
		expectedExitCode int
	}{
		{"custody 5", "custody 6", 1},
		{"quorum custody", "# a comment\nquorum custody", 0},
		{" party-6 party-7\n", " party-7\n", 1},
		{"", "", 0},
	} {
		f.writePolicy(bytes.Replace(f.PolicyText, []byte(step.old), []byte(step.new), 1))
		f.requireExitCode(step.expectedExitCode)
	}
}
