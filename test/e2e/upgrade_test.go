package e2e

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

var (
	secondFixture = flag.String("fixture-6d969cb", "testdata/6d969cb.tar.zst", "a result of testdata/create-6d969cb.sh")
	thirdFixture  = flag.String("fixture-97c0637", "testdata/97c0637.tar.zst", "a result of testdata/create-fixture.sh")
	fourthFixture = flag.String("fixture-9c60989", "testdata/9c60989.tar.zst", "a result of testdata/create-fixture.sh")
	fifthFixture  = flag.String("fixture-de5420b", "testdata/de5420b.tar.zst", "a result of testdata/create-fixture.sh")
)

// upgradedCluster runs this build on the directory that an earlier version left.
type upgradedCluster struct {
	*cluster.Endpoint
	t         *testing.T
	directory string
	// firstPolicy is the file with which the monitor and the audit ran before.
	firstPolicy string
	// servers holds the replica and then the signer of each party.
	servers map[protocol.PartyID][]*devnet.Process
}

// TestUpgradeFrom0bf4ecd starts this build on a cluster of the first version that was
// killed under load. testdata/create-0bf4ecd.sh created it.
func TestUpgradeFrom0bf4ecd(t *testing.T) {
	cluster.RunInParallel(t)
	directory := extractArchive(t, "testdata/0bf4ecd.tar.zst")
	c := &upgradedCluster{t: t, directory: directory, firstPolicy: "policy.txt", servers: map[protocol.PartyID][]*devnet.Process{}}
	c.verifyOldReceipts()
	running := cluster.Start(t, devnet.Options{Directory: directory, KeyCount: 2, KeepsRules: true})
	c.Endpoint = running.Endpoint
	for _, id := range protocol.AllParties.ListMembers() {
		c.servers[id] = []*devnet.Process{running.GetParty(id).Replica, running.GetParty(id).Signers[0]}
	}
	c.checkUpgrade()
}

// TestUpgradeFrom6d969cb does the same for the second version, after limits, three changes of
// membership and a snapshot. It uses the configuration files unchanged.
func TestUpgradeFrom6d969cb(t *testing.T) {
	cluster.RunInParallel(t)
	const basePort = 11300 // The log holds the addresses.
	waitForPorts(t, basePort)
	checkRestoredSpending(t, extractArchive(t, *secondFixture))
	c := &upgradedCluster{t: t, directory: extractArchive(t, *secondFixture), firstPolicy: "first-policy.txt", servers: map[protocol.PartyID][]*devnet.Process{}}
	c.verifyOldReceipts()
	c.startConfiguredServers(basePort, map[protocol.PartyID]string{7: "successor"})

	// The limit still applies, whether or not the fixture's own spending has left its window.
	c.Sign(t, newEuroPayout("key-1", 4000))
	requireSignRefusal(t, c.Client, newEuroPayout("key-1", 6001), client.CodeLimitExceeded)
	requireSignRefusal(t, c.Client, client.Request{RequestID: "cancelled", KeyID: "key-0", Message: []byte("message")}, client.CodeCancelled)
	c.runCustody("verify", "--policy", "policy.txt", "cancellation.json")
	for file, expected := range map[string]string{"signer-1/signer.key": "current\n", "party-1/signer.key": "retired\n"} {
		if state := c.runCustody("setup", "check", "--policy", c.firstPolicy, file); state != expected {
			t.Errorf("the state of %s is %q, expected %q", file, state, expected)
		}
	}
	c.checkUpgrade()
}

// TestUpgradeFrom97c0637 does the same for the third version, after a limit, a void, a refresh, a
// freeze and a snapshot. A bank had accepted two batches.
func TestUpgradeFrom97c0637(t *testing.T) {
	cluster.RunInParallel(t)
	checkFixture(t, *thirdFixture, 11400)
}

// TestUpgradeFrom9c60989 does the same for the fourth version. test/upgrade also runs that version.
func TestUpgradeFrom9c60989(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	checkFixture(t, *fourthFixture, 11500)
}

// TestUpgradeFromDe5420b does the same for the fifth version, whose rules were active from the start.
func TestUpgradeFromDe5420b(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	checkFixture(t, *fifthFixture, 18300)
}

// checkFixture upgrades a result of testdata/create-fixture.sh, whose log holds the addresses from basePort.
func checkFixture(t *testing.T, archivePath string, basePort int) {
	waitForPorts(t, basePort)
	checkRestoredSpending(t, extractArchive(t, archivePath))
	c := &upgradedCluster{t: t, directory: extractArchive(t, archivePath), firstPolicy: "first-policy.txt", servers: map[protocol.PartyID][]*devnet.Process{}}
	c.verifyOldReceipts()
	c.startConfiguredServers(basePort, nil)

	// In the third version's fixture, the freeze is from before the rules that an unfreeze now needs.
	requireSignRefusal(t, c.Client, cluster.NewRequest(2), client.CodeForbidden)
	c.applyProposal("unfreeze-keys", "key-2")
	c.Sign(t, cluster.NewRequest(2))

	rejection := cluster.NewCommand(t, "bank", "accept", "--state", "ledger", "--last-batch", "2", "--no-history-hash", "void.jsonl")
	rejection.Directory = c.directory
	if result := rejection.Run(t); result.ExitCode != 2 || !strings.Contains(result.Stderr, "void") {
		t.Errorf("the void payout gives %+v, expected a rejection", result)
	}
	listed := c.runCustody("bank", "accept", "--state", "ledger", "--last-batch", "2", "--no-history-hash", "receipts.jsonl")
	batch := string(assert.RequireValue(os.ReadFile(filepath.Join(c.directory, "ledger", "batches", "3.jsonl"))))
	if listed != "ledger/batches/3.jsonl\n" || strings.Count(batch, "\n") != 1 || !strings.Contains(batch, `"request_id":"last"`) {
		t.Errorf("the ledger lists %q, and batch 3 is %q; expected only that batch, with only the last payout", listed, batch)
	}
	c.checkUpgrade()
}

// startConfiguredServers runs a fixture that has had a refresh. successors has the directory of each replaced party.
func (c *upgradedCluster) startConfiguredServers(basePort int, successors map[protocol.PartyID]string) {
	manifest := &devnet.Manifest{
		PolicyFile: filepath.Join(c.directory, "policy.txt"), GenesisFile: filepath.Join(c.directory, "genesis.json"),
		KeyCount: 1, // key-1 signs only payouts.
		Gateway: devnet.GatewayManifest{
			URL: fmt.Sprint("http://127.0.0.1:", basePort), TokenFile: filepath.Join(c.directory, "gateway", "token"), ConfigFile: filepath.Join(c.directory, "gateway", "gateway.toml"),
		},
	}
	for i, party := range assert.RequireValue(config.LoadGenesis(manifest.GenesisFile)).Parties {
		replicaDirectory, signerDirectory := fmt.Sprint("party-", i+1), fmt.Sprint("signer-", i+1)
		if directory, isReplaced := successors[protocol.PartyID(i+1)]; isReplaced {
			replicaDirectory, signerDirectory = directory, directory
		}
		c.servers[protocol.PartyID(i+1)] = []*devnet.Process{c.startServer("replica", replicaDirectory), c.startServer("signer", signerDirectory)}
		manifest.Parties = append(manifest.Parties, devnet.PartyManifest{PublicURL: party.PublicURL})
	}
	c.startServer("gateway", "gateway")
	c.Endpoint = cluster.NewEndpoint(c.t, manifest)
	c.waitForParties()
}

// checkRestoredSpending requires that key-1 has signed EUR 60 of its daily total of 100, as it did
// before the snapshot. It applies a block at the fixture's own time, so today's date does not matter.
func checkRestoredSpending(t *testing.T, directory string) {
	replica := assert.RequireValue(config.LoadReplica(filepath.Join(directory, "party-1", "replica.toml")))
	gateway := assert.RequireValue(config.LoadGateway(filepath.Join(directory, "gateway", "gateway.toml")))
	store := assert.RequireValue(storage.Open(storage.GetDirectory(replica.DataDirectory), slog.New(slog.DiscardHandler), nil))
	defer store.Close()
	if height, _ := store.GetSnapshot(); height == 0 {
		t.Fatal("the store did not open the fixture's snapshot")
	}
	machine, last, err := chain.RestoreMachine(replica.Membership, store, func(chain.AppliedBlock) {})
	cluster.RequireNoError(t, err)

	builder := protocol.NewEnvelopeBuilder(gateway.SubmitterID)
	for _, request := range []client.Request{newEuroPayout("key-1", 4001), newEuroPayout("key-1", 4000)} {
		builder.AddRequest(request.RequestID, request.KeyID, request.Message)
	}
	block := &protocol.Block{Version: protocol.BlockVersion3, Height: last.Block.Height + 1, TimestampMS: last.Block.TimestampMS}
	envelope := assert.RequireValue(protocol.ParseEnvelope(builder.Sign(replica.Membership.ClusterID(), time.UnixMilli(int64(block.TimestampMS)), gateway.SubmitterKey)))
	outcome := assert.RequireValue(machine.Apply(block, []*state.Prepared{machine.Prepare(envelope)}))[0]
	if len(outcome.Refusals) != 1 || outcome.Refusals[0].Code != wire.Refusal_CODE_LIMIT_EXCEEDED || outcome.Indexes[0] != state.Refused {
		t.Fatalf("outcome is %+v, expected the limit to refuse EUR 40.01 and to permit EUR 40.00", outcome)
	}
}

// waitForPorts reserves the range from basePort, once no other test or program uses it.
func waitForPorts(t *testing.T, basePort int) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*cluster.Timeout)
	defer cancel()
	for {
		reservation, err := devnet.ReserveRange(basePort)
		if err == nil {
			t.Cleanup(func() { reservation.Close() })
			return
		}
		if wait.SleepFor(ctx, time.Second) != nil {
			t.Fatalf("the fixture runs only on the ports from %d: %v", basePort, err)
		}
	}
}

func (c *upgradedCluster) startServer(role, subdirectory string) *devnet.Process {
	path := filepath.Join(c.directory, subdirectory, role)
	process := &devnet.Process{Name: subdirectory + " " + role, LogFile: path + ".log", Command: []string{cluster.GetBinary(c.t), role, "--config", path + ".toml"}}
	cluster.KeepLogsOnFailure(c.t, filepath.Dir(path))
	cluster.RequireNoError(c.t, process.Start())
	c.t.Cleanup(func() {
		if c.t.Failed() {
			c.t.Logf("end of the log of %s:\n%s", process.Name, process.ReadLogTail())
		}
		cluster.RequireNoError(c.t, process.Stop())
	})
	return process
}

func (c *upgradedCluster) runCustody(arguments ...string) string {
	c.t.Helper()
	command := cluster.NewCommand(c.t, arguments...)
	command.Directory = c.directory
	return command.RequireSuccess(c.t)
}

// applyProposal has parties 1 to 5 approve operation, whose name is also that of the proposal file.
func (c *upgradedCluster) applyProposal(operation ...string) {
	proposalFile := operation[0]
	c.runCustody(append([]string{"governance", "propose", "--genesis", "genesis.json", "--out", proposalFile}, operation...)...)
	submit := []string{"governance", "submit", "--genesis", "genesis.json", proposalFile}
	for _, id := range protocol.AllParties.ListMembers()[:protocol.Quorum] {
		approvalFile := proposalFile + "." + id.String()
		c.runCustody("governance", "approve", "--genesis", "genesis.json", "--operator-key", id.String()+"/operator.key", "--out", approvalFile, proposalFile)
		submit = append(submit, approvalFile)
	}
	c.runCustody(submit...)
}

// waitForParties returns when every party has rejoined, has a signer and holds all old messages.
func (c *upgradedCluster) waitForParties() {
	membership := assert.RequireValue(config.LoadGenesis(c.Manifest.GenesisFile))
	cluster.WaitUntil(c.t, "seven complete parties", func() error {
		for _, party := range clusterstatus.FetchCluster(c.t.Context(), membership) {
			if r := party.Report; r == nil || !r.Ready || r.Recovery != "rejoined" || r.SignerCount == 0 || r.Storage.MissingBlockCount > 0 {
				return fmt.Errorf("%s reports %+v", party.Party, r)
			}
		}
		return nil
	})
}

func (c *upgradedCluster) killParties(parties ...protocol.PartyID) {
	for _, id := range parties {
		for _, server := range c.servers[id] {
			server.Kill()
		}
	}
}

func (c *upgradedCluster) readReceipts() (receipts []*receipt.Receipt) {
	for line := range bytes.Lines(assert.RequireValue(os.ReadFile(filepath.Join(c.directory, "receipts.jsonl")))) {
		signed := new(receipt.Receipt)
		cluster.RequireNoError(c.t, json.Unmarshal(line, signed))
		receipts = append(receipts, signed)
	}
	return receipts
}

// verifyOldReceipts must precede the start of the cluster, which may rewrite policy.txt.
func (c *upgradedCluster) verifyOldReceipts() {
	c.runCustody("verify", "--policy", "policy.txt", "--payouts", "receipts.jsonl")
}

// checkOldReceipts requires that a retry and a lookup of each receipt's request get its entry.
func (c *upgradedCluster) checkOldReceipts(receipts []*receipt.Receipt) {
	t := c.t
	for _, service := range []signer{c.NewClient(t, nil), c.Client} {
		for _, original := range receipts {
			again, refusal := signRequest(t, service, getRequest(original))
			requireSameEntry(t, c.Endpoint, original, again, refusal)
			again, refusal = fetchReceipt(t, service, original.RequestID)
			requireSameEntry(t, c.Endpoint, original, again, refusal)
		}
	}
}

// checkUpgrade activates the newest rules. It requires that the old receipts and the old states of
// a monitor and an audit still work, and that a wiped party rebuilds the whole history.
func (c *upgradedCluster) checkUpgrade() {
	t := c.t
	c.waitForParties()
	receipts := c.readReceipts()
	c.checkOldReceipts(receipts)
	c.applyProposal("activate-rules")
	if output := c.runCustody("status", "--genesis", "genesis.json"); !strings.Contains(output, fmt.Sprintf("The rules of version %d are active.", protocol.MaxBlockVersion)) {
		t.Errorf("the status after the activation is:\n%s", output)
	}
	c.checkOldReceipts(receipts)
	receipts = append(receipts, c.SignWithEveryKey(t)...)
	// A row that this build encoded differently would get request_id_conflict.
	c.runCustody("sign", "--gateway", c.Manifest.Gateway.URL, "--token-file", "gateway/token", "--out", "again.jsonl", "payouts.csv")
	c.runCustody("monitor", "--policy", c.firstPolicy, "--state", "monitor", "--once", "--key", "key-0", "--key", "key-1")
	var summary audit.Summary
	cluster.RequireNoError(t, json.Unmarshal([]byte(c.runCustody("audit", "--policy", c.firstPolicy, "--state", "audit", "--json")), &summary))
	if summary.ResumedSize == 0 {
		t.Error("the audit did not resume from its stored state")
	}

	c.killParties(6)
	cluster.RequireNoError(t, os.RemoveAll(filepath.Join(c.directory, "party-6", "data")))
	cluster.RequireNoError(t, errors.Join(c.servers[6][0].Start(), c.servers[6][1].Start()))
	c.waitForParties()
	c.CheckLogged(t, protocol.AllParties, receipts)

	// With two other parties down, a receipt needs the wiped one.
	c.killParties(4, 5)
	c.SignWithEveryKey(t)
	c.killParties(6)
	for _, id := range []protocol.PartyID{5, 6} {
		c.runCustody("store", "check", "--policy", "policy.txt", "--config", id.String()+"/replica.toml")
	}
}

// extractArchive extracts the regular files of a .tar.zst file to a temporary
// directory, and returns that directory.
func extractArchive(t *testing.T, archivePath string) string {
	compressed, err := os.ReadFile(archivePath)
	cluster.RequireNoError(t, err)
	decoder, err := zstd.NewReader(bytes.NewReader(compressed))
	cluster.RequireNoError(t, err)
	defer decoder.Close()
	directory, archive := t.TempDir(), tar.NewReader(decoder)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		cluster.RequireNoError(t, err)
		if header.Typeflag != tar.TypeReg {
			continue
		}
		content, err := io.ReadAll(archive)
		path := filepath.Join(directory, header.Name)
		cluster.RequireNoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}
