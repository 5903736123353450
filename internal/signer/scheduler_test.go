package signer

import (
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/signer/gate"
	"github.com/purlane/custody/internal/signer/share"
)

// The default limits are scaled down, because generating nonces takes time.
const maxDepth, poolBudget = 1024, 3200

var testGenesis = protocoltest.NewCluster("example.test/scheduler").Genesis

// fixture is a scheduler without workers, whose tasks the test runs.
type fixture struct {
	*scheduler
	t       *testing.T
	results []*wire.SignerResult
	evicted []uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	s := &Signer{gate: gate.New(1, gate.NewLogVerifier(testGenesis), share.NewStore(protocol.Digest{})), logger: slog.New(slog.DiscardHandler), metrics: newMetrics(nil)}
	f.scheduler = s.newScheduler(1, func(event *wire.SignerEvent) {
		if result := event.GetResult(); result != nil {
			f.results = append(f.results, result)
		} else if id := event.GetEvictedPool(); id != 0 {
			f.evicted = append(f.evicted, id)
		}
	})
	f.limits = poolLimits{maxDepth, poolBudget}
	t.Cleanup(f.nonces.Release)
	return f
}

func (f *fixture) runCommand(command *wire.SignerCommand, byteCount int) {
	if err := f.handleCommand(command, byteCount); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) requestDepth(poolID uint64, account string, depth uint32) {
	f.runCommand(&wire.SignerCommand{Body: &wire.SignerCommand_SetPool{SetPool: &wire.PoolSettings{PoolId: poolID, Account: account, Depth: depth}}}, 0)
}

// newCheckpointJob returns a job on the nonce whose sequence number is its ID.
func newCheckpointJob(id, poolID uint64) *wire.SignerCommand {
	return &wire.SignerCommand{Body: &wire.SignerCommand_Job{Job: &wire.SignerJob{
		Id: id, Kind: wire.Job_KIND_CHECKPOINT, Signers: 0b11111, Nonces: &wire.NonceRange{PoolId: poolID, FirstSequence: id, Count: 1},
	}}}
}

func wrapEvidence(evidence *wire.JobEvidence) *wire.SignerCommand {
	return &wire.SignerCommand{Body: &wire.SignerCommand_Evidence{Evidence: evidence}}
}

// runTasks returns the kinds of the tasks that run until there is no work.
func (f *fixture) runTasks() (kinds []taskKind) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for {
		kind, err := f.runNextTask()
		if err != nil {
			f.t.Fatal(err)
		}
		if kind == taskNone {
			return kinds
		}
		kinds = append(kinds, kind)
	}
}

// checkJobEnded checks the last result, and that only the pools hold memory.
func (f *fixture) checkJobEnded(expectedRefusal string) {
	f.t.Helper()
	if len(f.results) == 0 || !strings.Contains(f.results[len(f.results)-1].Refusal, expectedRefusal) {
		f.t.Fatalf("got results %v, expected the refusal %q", f.results, expectedRefusal)
	}
	heldCount := nonceCapacity - f.nonces.CountAvailable()
	for _, open := range f.pools {
		heldCount -= open.nonces.CountUnused()
	}
	if heldCount != 0 || len(f.jobs) != 0 || f.openJobBytes != 0 || len(f.accounts[0].newJobs) != 0 {
		f.t.Errorf("%d jobs still hold %d nonces and %d bytes", len(f.jobs), heldCount, f.openJobBytes)
	}
	f.results = nil
}

func TestLockedMemoryFitsDefaultLimit(t *testing.T) {
	const limit, slabSize = 8 << 20, 64 << 10
	if size := (governance.MaxKeys+1)*32 + nonceCapacity*unsafe.Sizeof(frost.Nonce{}) + 2*slabSize; size > limit {
		t.Errorf("signer locks %d bytes, the limit is %d", size, limit)
	}
}

func TestJobWithoutEvidenceExpires(t *testing.T) {
	f := newFixture(t)
	f.requestDepth(1, "a", 4)
	f.runTasks()
	f.runCommand(newCheckpointJob(0, 1), 100)
	f.runTasks()
	f.runCommand(newCheckpointJob(1, 1), 100)
	f.reclaimMemory(time.Now())
	if len(f.results) != 0 {
		t.Fatalf("got results %v before the timeout", f.results)
	}
	f.reclaimMemory(time.Now().Add(2 * jobTimeout))
	f.checkJobEnded("no evidence")
}

func TestSigningPrecedesPreparingAndRefills(t *testing.T) {
	f := newFixture(t)
	f.requestDepth(1, "a", 4)
	f.runTasks()
	f.runCommand(newCheckpointJob(0, 1), 0)
	f.runCommand(newCheckpointJob(1, 1), 0)
	f.runCommand(wrapEvidence(&wire.JobEvidence{JobId: 1}), 0)
	if kinds, expected := f.runTasks(), []taskKind{taskSign, taskPrepare, taskRefill}; !slices.Equal(kinds, expected) {
		t.Errorf("got tasks %v, expected %v", kinds, expected)
	}
}

func TestWorkerTimeIsSharedByAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		// The account "refills" reconnects before each of its long refills.
		durations := map[string]time.Duration{"refills": 10 * time.Millisecond, "long jobs": 5 * time.Millisecond, "short jobs": time.Millisecond}
		f.requestDepth(1, "long jobs", 0)
		f.requestDepth(2, "short jobs", 0)
		f.accounts[0].provenJobs, f.accounts[1].newJobs = []*job{{}}, []*job{{}}
		usedTimes := make(map[string]time.Duration)
		for start, poolID := time.Now(), uint64(3); time.Since(start) < 3*time.Second; poolID++ {
			f.requestDepth(poolID, "refills", maxDepth)
			f.mutex.Lock()
			owner, _ := f.selectTask()
			f.runUnlocked(owner, func() { time.Sleep(durations[owner.name]) })
			usedTimes[owner.name] += durations[owner.name]
			f.closePool(poolID)
			f.mutex.Unlock()
		}
		for name := range durations {
			if (usedTimes[name] - time.Second).Abs() > 3*priorityStep {
				t.Errorf("account %q got %v of 3 s, expected a third", name, usedTimes[name])
			}
		}
	})
}

func TestPoolMemoryIsSharedByAccount(t *testing.T) {
	f := newFixture(t)
	for poolID := range uint64(8) {
		f.requestDepth(10+poolID, "many gateways", maxDepth)
	}
	f.runTasks()
	f.requestDepth(1, "one gateway", maxDepth)
	f.requestDepth(2, "party", 64)
	f.runTasks()
	if size, partySize := f.pools[1].nonces.CountUnused(), f.pools[2].nonces.CountUnused(); size != maxDepth || partySize != 64 {
		t.Errorf("the new pools have %d and %d nonces, expected their requested depths", size, partySize)
	}
	if depth, expected := f.pools[10].grantedDepth, (poolBudget-maxDepth-64)/8; depth != expected {
		t.Errorf("each of eight gateways is granted %d nonces, expected %d", depth, expected)
	}

	f.reclaimMemory(time.Now())
	if len(f.evicted) != 0 {
		t.Fatalf("pools %v are evicted before they had time to drain", f.evicted)
	}
	f.reclaimMemory(time.Now())
	if heldCount := nonceCapacity - f.nonces.CountAvailable(); heldCount > poolBudget*5/4 || len(f.evicted) == 0 || slices.Min(f.evicted) < 10 {
		t.Errorf("pools hold %d nonces after evicting %v, expected at most %d after evicting only among the eight", heldCount, f.evicted, poolBudget*5/4)
	}
}

func TestDepthThatCrossesAnEvictionReopensNoPool(t *testing.T) {
	f := newFixture(t)
	for poolID := range uint64(8) {
		f.requestDepth(1+poolID, "gateways", maxDepth)
		f.runTasks()
	}
	f.requestDepth(9, "other", maxDepth)
	f.runTasks()
	f.reclaimMemory(time.Now())
	f.reclaimMemory(time.Now())
	for _, poolID := range f.evicted {
		f.requestDepth(poolID, "gateways", maxDepth)
		if f.pools[poolID] != nil {
			t.Errorf("the evicted pool %d is open again, expected its ID not to be reused", poolID)
		}
		f.closePool(poolID)
	}
	if len(f.evicted) == 0 || len(f.isEvicted) != 0 {
		t.Errorf("%d pools were evicted and %d are remembered, expected some and none", len(f.evicted), len(f.isEvicted))
	}
}

func TestReducedDepthsDoNotLetAnAccountAccumulateNonces(t *testing.T) {
	f := newFixture(t)
	for poolID := range uint64(5) {
		f.requestDepth(poolID, "a", maxDepth)
		f.runTasks()
		f.requestDepth(poolID, "a", 0)
	}
	if heldCount := nonceCapacity - f.nonces.CountAvailable(); heldCount > poolBudget {
		t.Errorf("the account holds %d nonces, expected at most %d", heldCount, poolBudget)
	}
}

// Open jobs are bounded by frame sizes, and an empty list element takes 12 to 50
// times as much memory once it is decoded.
func TestOversizedJobIsRefused(t *testing.T) {
	f := newFixture(t)
	f.requestDepth(1, "a", 8)
	f.runTasks()
	for id, evidence := range []*wire.JobEvidence{
		{Entries: make([][]byte, wire.MaxSigningItems+1)},
		{Indexes: make([]uint64, wire.MaxSigningItems+1)},
		{Checkpoint: &wire.Checkpoint{Cosignatures: make([]*wire.Cosignature, protocol.PartyCount+1)}},
	} {
		evidence.JobId = uint64(id)
		f.runCommand(newCheckpointJob(evidence.JobId, 1), 100)
		f.runCommand(wrapEvidence(evidence), 100)
		f.checkJobEnded("too many")
	}
	command := newCheckpointJob(3, 1)
	command.GetJob().Messages = make([][]byte, 2)
	f.runCommand(command, 100)
	f.checkJobEnded("too many")
	f.runCommand(newCheckpointJob(4, 1), wire.MaxOpenJobBytes+1)
	f.checkJobEnded("open jobs have more than")
	command.GetJob().Nonces.Count = 1 << 31
	f.runCommand(command, 100)
	f.checkJobEnded("expected 1 to 1024")
}

func FuzzCommands(f *testing.F) {
	evidence := transport.Marshal(wrapEvidence(&wire.JobEvidence{Checkpoint: &wire.Checkpoint{Size: 1, Root: make([]byte, 32)}}))
	payouts := newCheckpointJob(0, 1)
	job := payouts.GetJob()
	job.Kind, job.Signers, job.NonceOffsets, job.PublicKeys, job.Messages = wire.Job_KIND_PAYOUTS, 0b1111, []uint32{0}, make([]byte, 32), [][]byte{{1}}
	f.Add(transport.Marshal(newCheckpointJob(0, 1)), evidence)
	f.Add(transport.Marshal(payouts), evidence)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := newFixture(t)
		s.requestDepth(1, "a", 2)
		s.runTasks()
		for _, frame := range [][]byte{first, second} {
			var command wire.SignerCommand
			if transport.Unmarshal(frame, &command) != nil || s.handleCommand(&command, len(frame)) != nil {
				return
			}
			s.runTasks()
		}
		if slices.ContainsFunc(s.results, func(result *wire.SignerResult) bool { return len(result.Shares) > 0 }) {
			t.Errorf("got results %v without a quorum", s.results)
		}
	})
}

func TestIdlePoolsLeaveRoomForFullJobs(t *testing.T) {
	const poolCount, clientsPerAccount = 4200, 32
	f := newFixture(t)
	f.limits = defaultPoolLimits
	sumDepths := func() (totalDepth int) {
		for _, open := range f.pools {
			totalDepth += open.grantedDepth
		}
		return totalDepth
	}
	for poolID := range uint64(poolCount) {
		f.requestDepth(poolID, strconv.FormatUint(poolID/clientsPerAccount, 10), wire.MaxSigningItems)
		if totalDepth := sumDepths(); totalDepth > f.limits.budget {
			t.Fatalf("%d idle pools are granted %d nonces, expected at most %d", len(f.pools), totalDepth, f.limits.budget)
		}
	}
	for poolID := range uint64(poolCount) {
		f.requestDepth(poolID, "", wire.MaxSigningItems)
		if depth := f.pools[poolID].grantedDepth; depth != wire.MaxSigningItems {
			t.Fatalf("pool %d is granted %d nonces after it has repeated its depth, expected %d", poolID, depth, wire.MaxSigningItems)
		}
	}
	// A refill can double a small pool.
	if totalSize := sumDepths() + f.limits.budget; totalSize >= nonceCapacity {
		t.Errorf("the pools can hold %d nonces, expected fewer than %d", totalSize, nonceCapacity)
	}
}
