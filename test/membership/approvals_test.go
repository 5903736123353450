package membership

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
)

// A freeze circulates while party 3 rotates its operator key.
func TestApprovalOfARetiredKeyIsIgnored(t *testing.T) {
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	outdatedGenesis, proposal := f.copyFile(f.genesisFile), f.allocatePath("proposal")
	unreachableGenesis := f.copyWithoutReplicaAddresses(t, outdatedGenesis)
	f.runCommand("governance", "propose", "--genesis", f.genesisFile, "--out", proposal, "freeze-keys", "key-0")
	approveProposal := func(directory string) string {
		approval := f.allocatePath("approval")
		f.runCommand("governance", "approve", "--genesis", f.genesisFile, "--operator-key", filepath.Join(directory, "operator.key"), "--out", approval, proposal)
		return approval
	}
	retired := approveProposal(f.seats[2].directory)
	approvals := []string{retired, approveProposal(f.seats[0].directory), approveProposal(f.seats[1].directory)}

	next, operation := f.prepareRotation(protocol.NewPartySet(3), "operator")
	f.changeMembers(next, operation)
	// A reader that reaches no replica learns of the epoch only from a published checkpoint.
	cluster.WaitUntil(t, "the publication of epoch 1", func() error {
		if output := cluster.NewCommand(t, "audit", "--policy", f.policyFile).Run(t).Stdout; !strings.Contains(output, "1 changes of membership") {
			return fmt.Errorf("audit prints %q", output)
		}
		return nil
	})
	buildArguments := func(command, genesisFile string, options ...string) []string {
		return slices.Concat([]string{"governance", command, "--genesis", genesisFile, proposal}, approvals, options)
	}
	requireApprovalCount := func(expectedCount int) {
		t.Helper()
		for _, arguments := range [][]string{buildArguments("inspect", f.genesisFile), buildArguments("inspect", outdatedGenesis, "--policy", f.policyFile),
			buildArguments("inspect", unreachableGenesis, "--policy", f.policyFile)} {
			if output := f.runCommand(arguments...); !strings.Contains(output, fmt.Sprintf("Valid approvals: %d of the 3", expectedCount)) {
				t.Errorf("%q printed %q, expected %d valid approvals", arguments, output, expectedCount)
			}
		}
	}
	cluster.NewCommand(t, buildArguments("submit", f.genesisFile)...).RequireFailure(t, "operator key has been replaced")
	requireApprovalCount(2)
	withoutLog := cluster.NewCommand(t, buildArguments("inspect", outdatedGenesis, "--policy", f.allocatePath("missing-policy.txt"))...).Run(t)
	if withoutLog.ExitCode != 1 || !strings.Contains(withoutLog.Stdout, "Valid approvals: 2 of the 3") {
		t.Errorf("inspect without the log gives %+v, expected exit code 1 and the count of approvals", withoutLog)
	}

	approvals = append(approvals, approveProposal(next[2].signerDirectory))
	requireApprovalCount(3)
	result := cluster.NewCommand(t, buildArguments("submit", outdatedGenesis)...).Run(t)
	if result.ExitCode != 0 || !strings.Contains(result.Stderr, retired) {
		t.Fatalf("submit gives %+v, expected exit code 0 and a warning that names %s", result, retired)
	}
	f.requireForbidden(f.Endpoint, cluster.NewRequest(0))
	f.runCommand("audit", "--policy", f.policyFile)
}

// copyWithoutReplicaAddresses returns a genesis file whose replica addresses are those of servers that do not speak TLS.
func (f *fixture) copyWithoutReplicaAddresses(t *testing.T, genesisFile string) string {
	text, err := os.ReadFile(genesisFile)
	cluster.RequireNoError(t, err)
	for _, party := range f.Genesis.Parties {
		server := httptest.NewServer(http.NotFoundHandler())
		t.Cleanup(server.Close)
		text = bytes.ReplaceAll(text, []byte(strconv.Quote(party.Address)), []byte(strconv.Quote(server.Listener.Addr().String())))
	}
	path := f.allocatePath("genesis.json")
	cluster.RequireNoError(t, os.WriteFile(path, text, 0o600))
	return path
}
