package upgrade

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
	"github.com/purlane/custody/test/largelog"
)

var seed = flag.Uint64("seed", 1, "seed of the order of the parties and of the faults")

func TestMain(m *testing.M) { cluster.Main(m) }

// version names a build of custody.
type version string

const (
	release version = "release"
	current version = "current"
)

// releaseInfo describes the program that a run calls release.
type releaseInfo struct {
	commit       string
	rulesVersion uint8
}

var (
	lastRelease = releaseInfo{cluster.ReleaseCommit, protocol.BlockVersion5}
	// version4Release skips a version when it upgrades. Its replicas keep running under rules that they lack.
	version4Release = releaseInfo{cluster.Version4ReleaseCommit, protocol.BlockVersion4}
)

func (r *run) getBinary(v version) string {
	if v == release {
		return cluster.GetProgramOfCommit(r.t, r.profile.release.commit, "./cmd/custody")
	}
	return cluster.GetBinary(r.t)
}

// Lines of a replica's log.
var (
	snapshotLine = regexp.MustCompile(`installing a snapshot`)
	// damageLine shows that a replica could not use one of its files, or rejected what a peer sent.
	damageLine = regexp.MustCompile(`(?m)^.*(corrupt|damaged|truncating|discarding|diverge|forged|invalid|malformed|"level":"ERROR").*$`)
	staleLine  = regexp.MustCompile(`recovery state changed.*"stale":true`)
)

// profile is the size of a run.
type profile struct {
	release   releaseInfo
	keyCount  int
	roundTrip time.Duration
	// faultDuration is the least time for which a pair of parties fails.
	faultDuration time.Duration
	// hasLongHistory starts the cluster with enough blocks that a wiped party takes a snapshot.
	hasLongHistory bool
	// usesTap checks each signer's commitments and shares.
	usesTap bool
}

func newTestProfile(release releaseInfo) profile {
	return profile{release: release, keyCount: cluster.KeyCount, roundTrip: 20 * time.Millisecond, faultDuration: time.Second, usesTap: true}
}

// testRate is the sum of a test's loads, in requests per second.
const testRate = 100

// historyRequestCount leaves a few thousand requests until the next snapshot is due.
const historyRequestCount = 18000

// run is a cluster that starts with only the release, under the history checker.
type run struct {
	*cluster.Cluster
	t         testing.TB
	profile   profile
	directory string
	random    *rand.Rand
	startedAt time.Time
	// firstHeight is that of the first block that the running cluster finalized.
	firstHeight uint64
	// discardedHeight is the last block that no party has, or 0.
	discardedHeight uint64
	// logs holds all lines of the replicas since the start.
	logs cluster.FollowedLogs

	tap     history.Tap
	checker *history.Checker
	// releaseGateway records its calls to Cluster.Gateway, which is never upgraded.
	releaseGateway *history.Client
	stopObservers  func()
}

func startRun(t testing.TB, profile profile) *run {
	r := &run{t: t, profile: profile, directory: t.TempDir(), random: rand.New(rand.NewPCG(*seed, 0))}
	options := devnet.Options{
		Directory: r.directory, Executable: r.getBinary(release), BasePort: cluster.ReservePorts(t),
		KeyCount: profile.keyCount, RoundTrip: profile.roundTrip, LinkProxies: true, RulesVersion: profile.release.rulesVersion,
	}
	r.getBinary(current) // A build during the run would take the cores from the load.
	if profile.hasLongHistory {
		cluster.RequireNoError(t, cluster.Start(t, options).Stop())
		cluster.Command{Arguments: []string{
			cluster.GetProgramOfCommit(t, profile.release.commit, "./test/largelog/logtool"), "extend", "--dir", r.directory, "--payouts",
			"--keys", strconv.Itoa(r.countLoadKeys()), "--requests", strconv.Itoa(historyRequestCount),
		}}.RequireSuccess(t)
		// The release's tool adds empty blocks only if it also discards the messages, without which no party is complete.
		emptyBlocks := largelog.Options{RequestsPerEnvelope: 1, EnvelopesPerBlock: 1, EmptyBlockCount: largelog.ArchivableBlockCount}
		cluster.RequireNoError(t, largelog.ExtendLog(t.Context(), r.directory, emptyBlocks))
	}
	if profile.usesTap {
		t.Cleanup(r.tap.Close)
		options.EditParty = r.tap.InsertProxies
	}
	r.Cluster = cluster.Start(t, options)
	r.waitUntilComplete(protocol.AllParties)
	first := r.fetchReport(1)
	r.discardedHeight = first.Storage.ArchivedHeight
	r.startedAt, r.firstHeight, r.logs = time.Now(), first.Height, r.FollowLogs(t, protocol.AllParties)

	var err error
	r.checker, err = history.New(history.Config{Policy: r.Policy, Honest: protocol.AllParties, FirstIndex: first.TreeSize})
	cluster.RequireNoError(t, err)
	t.Cleanup(r.checker.Close)
	r.tap.Attach(r.checker)
	r.releaseGateway = r.checker.NewClient(r.Client)
	r.stopObservers = r.releaseGateway.StartObservers(t.Context())
	t.Cleanup(r.stopObservers)
	return r
}

// finishRun checks the history and the replicas' logs. All loads must have ended.
func (r *run) finishRun() *history.Report {
	r.logStep("checking the history")
	r.stopObservers()
	ctx, cancel := context.WithTimeout(r.t.Context(), cluster.Timeout)
	defer cancel()
	report := r.checker.Finish(ctx)
	r.t.Log("history:", report)
	required := []history.Counter{history.Receipts, history.FetchedReceipts, history.ServedCheckpoints, history.LoggedRequests}
	if r.profile.usesTap {
		required = append(required, history.Commitments, history.Shares)
	}
	if err := errors.Join(report.GetError(), report.CheckCounters(required...), r.logs.CheckNoMatch(damageLine)); err != nil {
		r.t.Error(err)
	}
	return report
}

func (r *run) logStep(format string, operands ...any) {
	r.t.Helper()
	r.t.Logf("%5.1f s: %s", time.Since(r.startedAt).Seconds(), fmt.Sprintf(format, operands...))
}

// countLoadKeys leaves the last key to the readers' commands.
func (r *run) countLoadKeys() int { return r.profile.keyCount - 1 }

// newCommand returns a command of v that runs in the cluster's directory.
func (r *run) newCommand(v version, arguments ...string) cluster.Command {
	return cluster.Command{Arguments: append([]string{r.getBinary(v)}, arguments...), Directory: r.directory}
}

func (r *run) getPath(name string) string { return filepath.Join(r.directory, name) }

func (r *run) fetchReport(id protocol.PartyID) (report *status.Report) {
	cluster.WaitUntil(r.t, "the status of "+id.String(), func() (err error) {
		report, err = clusterstatus.FetchReport(r.t.Context(), r.GetParty(id).PublicURL, id)
		return err
	})
	return report
}

// lacksOnlyDiscardedBlocks covers a party that has discarded those blocks, and one that was rebuilt without them.
func (r *run) lacksOnlyDiscardedBlocks(report *status.Report) bool {
	store := report.Storage
	hasDiscarded := store.ArchivedHeight == r.discardedHeight && store.MissingBlockCount == 0 && store.CorruptRangeCount == 0 && !store.IsJoiner
	return r.discardedHeight > 0 && report.Ready && report.Recovery == status.RecoveryRejoined && (hasDiscarded || store.Gap == status.Gap{Height: r.discardedHeight})
}

// waitUntilComplete waits as an operator does before planned work.
func (r *run) waitUntilComplete(parties protocol.PartySet) {
	r.t.Helper()
	for _, id := range parties.ListMembers() {
		cluster.WaitUntil(r.t, id.String()+" is complete", func() error {
			for _, process := range r.GetParty(id).ListProcesses() {
				if !process.IsRunning() {
					r.t.Fatalf("%s has exited:\n%s", process.Name, process.ReadLogTail())
				}
			}
			if err := r.CheckParty(r.t.Context(), id); err != nil {
				return err
			}
			if report := r.fetchReport(id); !report.Complete && !r.lacksOnlyDiscardedBlocks(report) || !report.Contributing || report.IndexingOldUUIDs {
				return fmt.Errorf("it reports %+v", report)
			}
			return nil
		})
	}
}

// shuffleParties returns the parties in seeded random order.
func (r *run) shuffleParties(parties protocol.PartySet) []protocol.PartyID {
	members := parties.ListMembers()
	r.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}
