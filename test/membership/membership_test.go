package membership

import (
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

var (
	requestRate  = flag.Float64("rate", 100, "requests per second during the changes")
	keyCount     = flag.Int("keys", cluster.KeyCount, "number of payout keys")
	roundTrip    = flag.Duration("rtt", 0, "round trip of the links to the first parties")
	bandwidth    = flag.Int("bandwidth", 0, "bandwidth of the first parties in Mbit/s, or 0 for no limit")
	refreshCount = flag.Int("refreshes", 1, "number of refreshes in TestRefreshUnderLoad")
	interval     = flag.Duration("interval", 0, "time of load before and after each of those refreshes")
	maxWindow    = flag.Duration("max-window-p99", 0, "limit of the worst window's p99 latency, or 0 for none")
)

// startLoad returns a function that ends the load, and requires a verified receipt for every request.
func (f *fixture) startLoad() (finishLoad func()) {
	sdk := f.NewClient(f.t, func(c *client.Config) { c.BurstSize = int(*requestRate / 4) })
	options := loadgen.Options{
		Target: sdk, Rate: *requestRate, Duration: 30 * time.Minute, BatchSize: 1, MeanMessageSize: 300, PrivateFraction: 0.25, RetryFraction: 0.02, VerifyFraction: min(1, 200 / *requestRate),
		Verifier: receipt.NewUpdatingVerifier(sdk.GetPolicy(), func(*receipt.Policy) *receipt.Policy { return sdk.GetPolicy() }),
	}
	for index := range f.Manifest.KeyCount {
		options.KeyIDs = append(options.KeyIDs, devnet.GetKeyID(index))
	}
	cluster.RequireNoError(f.t, loadgen.CheckTarget(f.t.Context(), sdk))
	ctx, cancel := context.WithCancel(f.t.Context())
	var report *loadgen.Report
	finished := make(chan error, 1)
	go func() {
		var err error
		report, err = loadgen.Run(ctx, options)
		finished <- err
	}()
	return func() {
		cancel()
		cluster.RequireNoError(f.t, <-finished)
		f.t.Logf("%d requests in %.0f s: p50 %v, worst window p99 %v, longest stall %v", report.RequestCount, report.Seconds, report.P50, report.WorstWindowP99, report.LongestStall)
		for _, second := range report.Series {
			if time.Duration(second.P99) > 400*time.Millisecond {
				f.t.Logf("%+v", second)
			}
		}
		if report.MissCount > 0 || report.VerifiedCount == 0 {
			f.t.Errorf("%d misses and %d verified receipts; errors: %v %v %v", report.MissCount, report.VerifiedCount, report.Errors, report.ErrorDetails, report.WrongExamples)
		}
		if *maxWindow > 0 && time.Duration(report.WorstWindowP99) > *maxWindow {
			f.t.Errorf("worst window p99 is %v, expected at most %s", report.WorstWindowP99, *maxWindow)
		}
	}
}

func (f *fixture) requireRetired(signer *devnet.Process) { f.requireExit(signer, "keys are retired") }

// requireSignersRetired must precede the end of a test that has just retired these signers.
// The cleanup requires exit code 0 of every process that is still running.
func (f *fixture) requireSignersRetired(retired []seat) {
	for _, s := range retired {
		f.requireRetired(s.signer)
	}
}

func (f *fixture) requireExit(signer *devnet.Process, expectedCause string) {
	cluster.WaitUntil(f.t, "the exit of "+signer.Name, func() error {
		if signer.IsRunning() || !strings.Contains(signer.ReadLogTail(), expectedCause) {
			return errors.New(signer.ReadLogTail())
		}
		return nil
	})
	for _, unitName := range []string{"custody-signer", "custody-signer-next"} {
		cluster.RequireNoRestart(f.t, unitName, signer.GetExitCode())
	}
}

func TestRefreshUnderLoad(t *testing.T) {
	cluster.RunInParallelUnderLoad(t)
	f := startFixture(t, *keyCount)
	finishLoad := f.startLoad()
	for range *refreshCount {
		time.Sleep(*interval)
		previous := f.seats
		f.changeMembers(f.prepareRefresh())
		f.requireSignersRetired(previous[:])
	}
	time.Sleep(*interval)
	finishLoad()

	cluster.RequireNoError(t, f.Stop())
	cluster.NewCommand(t, "dev", "--dir", filepath.Dir(f.Manifest.GenesisFile)).RequireFailure(t, "starts only epoch 0")
}

func TestReplaceEveryPartyUnderLoad(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	f := startFixture(t, *keyCount)
	firstRequest := cluster.NewRequest(0)
	firstReceipt := f.Sign(t, firstRequest)
	monitor := []string{"monitor", "--policy", f.Manifest.PolicyFile, "--state", f.allocatePath("monitor"), "--once"}
	activeBank, idleBank := f.createBank("ACTIVE", "key-0"), f.createBank("IDLE", "key-0")
	finishLoad := f.startLoad()

	for _, id := range protocol.AllParties.ListMembers() {
		departed := f.seats[id-1]
		f.changeMembers(f.prepareRefresh(id))
		f.requireRetired(departed.signer)
		cluster.RequireNoError(t, departed.replica.Stop())
		f.runCommand(monitor...)
		activeBank.acceptFile(f.signRows(f.Endpoint, formatRow(id.String(), "", "ACTIVE", ""), 0, "1 signed"), 0, "1 accepted,")
	}
	finishLoad()
	receiptsFile := f.signRows(f.Endpoint, formatRow("idle", "", "IDLE", ""), 0, "1 signed")
	idleBank.acceptFile(receiptsFile, 1, "pass a current one with --from")
	idleBank.acceptFile(receiptsFile, 0, "1 accepted,", "--from", f.seats[0].publicURL)

	// No address in the files of epoch 0 is in use any more.
	policyFile, genesisFile := f.copyFile(f.Manifest.PolicyFile), f.copyFile(f.Manifest.GenesisFile)
	cluster.NewCommand(t, "setup", "update", "--policy", policyFile).RequireFailure(t, "--from URL")
	for _, flag := range []string{"--policy=" + policyFile, "--genesis=" + genesisFile} {
		if output := f.runCommand("setup", "update", flag, "--from", f.seats[3].publicURL); !strings.Contains(output, "is at epoch 7") {
			t.Errorf("setup update %s printed %q, expected epoch 7", flag, output)
		}
	}

	wiped := f.seats[0]
	f.runCommand("setup", "update", "--genesis", f.genesisFile)
	cluster.RequireNoError(t, os.Rename(f.copyFile(f.genesisFile), filepath.Join(wiped.directory, "genesis.json")))
	wiped.replica.Kill()
	wiped.signer.Kill()
	cluster.RequireNoError(t, errors.Join(os.RemoveAll(filepath.Join(wiped.directory, "data")), wiped.replica.Start(), wiped.signer.Start()))
	f.waitForSeats(protocol.AllParties)
	// With five parties, the log key needs the share of the rebuilt one.
	f.seats[5].replica.Kill()
	f.seats[6].replica.Kill()
	f.SignWithEveryKey(t)
	f.CheckReceipt(t, firstRequest, firstReceipt)
	if repeated := f.Sign(t, firstRequest); repeated.Proof.Index != firstReceipt.Proof.Index {
		t.Errorf("first request has index %d, expected %d", repeated.Proof.Index, firstReceipt.Proof.Index)
	}
	if summary := f.runCommand("audit", "--policy", f.policyFile); !strings.Contains(summary, "7 changes of membership") {
		t.Errorf("audit printed %q, expected 7 changes of membership", summary)
	}
}
