package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/hostfaults"
	"github.com/purlane/custody/test/suite"
)

const (
	// maxSlowTermChanges bounds the rise of the term while all leaders are as slow as the quorum.
	maxSlowTermChanges = protocol.PartyCount
	// maxPromisedFsyncDelay is the longest that fits eight times in the promised latency, beside the network.
	maxPromisedFsyncDelay = 200 * time.Millisecond
)

var slowHostScenarios = []scenario{
	newSlowDisksScenario(100 * time.Millisecond),
	newSlowDisksScenario(200 * time.Millisecond),
	newSlowDisksScenario(400 * time.Millisecond),
	{name: "slow-disk-of-five", hasHostFaults: true, inject: (*run).slowOneOfFiveDisks},
	{name: "stalled-leader-disks", hasHostFaults: true, inject: (*run).stallLeaderDisks},
	{name: "starved-hosts", hasHostFaults: true, inject: (*run).starveHosts},
}

// slowLeaderScenarios have faulty parties, so they cannot share a cluster with slowHostScenarios.
var slowLeaderScenarios = []scenario{
	newSlowLeaderScenario("propose-to-three-beside-three-slow-disks", protocol.NewPartySet(5, 6, 7), byzantine.ProposeToThree, byzantine.WithholdSuspicion),
	newSlowLeaderScenario("propose-to-three-beside-two-slow-disks", protocol.NewPartySet(6, 7), byzantine.ProposeToThree, byzantine.SuspectLeader),
	newSlowLeaderScenario("censor-beside-five-slow-disks", protocol.AllParties&^firstLeaders, byzantine.Censor, byzantine.WithholdSuspicion),
}

var clockScenarios = []scenario{
	{name: "leader-clocks-ahead", hasHostFaults: true, inject: func(r *run) { r.stepLeaderClocks(time.Hour) }},
	{name: "leader-clocks-behind", hasHostFaults: true, inject: func(r *run) { r.stepLeaderClocks(-time.Hour) }},
	{name: "clocks-within-skew", hasHostFaults: true, inject: func(r *run) {
		// The leader's time is then 4 s behind that of most voters.
		r.setClockOffset(protocol.AllParties, 2*time.Second)
		r.setClockOffset(r.fetchLeaderPair(), -2*time.Second)
		defer r.setClockOffset(protocol.AllParties, 0)
		r.holdFault(0)
	}},
}

func getLauncherBinary(t testing.TB) string {
	return cluster.GetProgram(t, "./test/hostfaults/launcher")
}

// insertHost runs the replica of plan through the launcher.
func (r *run) insertHost(plan *devnet.PartyPlan) {
	var err error
	r.hosts[plan.ID], err = hostfaults.Open(filepath.Join(plan.Directory, "host-faults"))
	cluster.RequireNoError(r.t, err)
	plan.ReplicaCommand = r.hosts[plan.ID].WrapCommand(getLauncherBinary(r.t), plan.ReplicaCommand)
}

func newSlowDisksScenario(delay time.Duration) scenario {
	return scenario{name: fmt.Sprint("slow-disks-", delay), hasHostFaults: true, inject: func(r *run) {
		r.result.mayStall = delay > maxPromisedFsyncDelay
		r.slowDisks(protocol.AllParties, delay, func() { r.holdSlowQuorum(0) })
	}}
}

// slowDisks delays the fsyncs of the parties during hold, and requires that each had one.
func (r *run) slowDisks(parties protocol.PartySet, delay time.Duration, hold func()) {
	for _, id := range parties.ListMembers() {
		host, earlierCount := r.hosts[id], r.hosts[id].GetDelayedFsyncCount()
		host.SetFsyncDelay(delay)
		defer func() {
			host.SetFsyncDelay(0)
			if host.GetDelayedFsyncCount() == earlierCount {
				r.t.Errorf("no fsync of %s was delayed", id)
			}
		}()
	}
	hold()
}

// stallLeaderDisks requires that the leader and its successor are replaced. A leader proposes ahead of
// its disk until its queues are full, which a finite delay causes only at a high block rate. So the
// disks stall completely after faultDuration.
func (r *run) stallLeaderDisks() {
	parties := r.fetchLeaderPair()
	r.slowDisks(parties, r.profile.faultDuration, func() {
		r.holdFaultFor(parties, r.profile.faultDuration)
		for _, id := range parties.ListMembers() {
			r.hosts[id].SetDiskStalled(true)
			defer r.hosts[id].SetDiskStalled(false)
		}
		r.waitForReplacement(parties)
		r.requireService(parties)
	})
}

// newSlowLeaderScenario lets two leaders in a row start attack once the disks of slowParties are slow. suspicion is their policy on later terms.
func newSlowLeaderScenario(name string, slowParties protocol.PartySet, attack, suspicion byzantine.Behavior) scenario {
	return scenario{name: name, faultyParties: firstLeaders, hasHostFaults: true, inject: func(r *run) {
		r.slowDisks(slowParties, maxPromisedFsyncDelay, func() {
			time.Sleep(r.profile.faultDuration / 4)
			r.electLeader()
			r.setBehaviors(attack, suspicion)
			defer r.setBehaviors()
			r.holdFault(0)
			cluster.RequireNoError(r.t, r.checkEvents(byzantine.Event(attack)))
		})
	}}
}

// holdSlowQuorum is holdFault, and requires a stable leader.
func (r *run) holdSlowQuorum(absent protocol.PartySet) {
	r.holdFault(absent)
	if count := r.countTermChanges(absent); count > maxSlowTermChanges {
		r.t.Errorf("the term rose by %d, expected at most %d", count, maxSlowTermChanges)
	}
}

func (r *run) slowOneOfFiveDisks() {
	leader := r.fetchLeader(0)
	killed := selectPair(getLaterLeader(leader, 3), 2)
	r.KillParties(killed)
	r.slowDisks(protocol.NewPartySet(getLaterLeader(leader, 2)), 150*time.Millisecond, func() { r.holdSlowQuorum(killed) })
	r.restartParties(killed)
}

// starveHosts stops each party for half of the time, for up to a second at once. Fewer
// than five parties run most of the time, so no latency is promised.
func (r *run) starveHosts() {
	r.result.mayStall = true
	ctx, stop := context.WithCancel(r.t.Context())
	var hosts sync.WaitGroup
	defer hosts.Wait()
	defer stop()
	for _, id := range protocol.AllParties.ListMembers() {
		party, random := r.GetParty(id), rand.New(rand.NewPCG(1, uint64(id)))
		hosts.Go(func() {
			for ctx.Err() == nil {
				for _, sendSignal := range []func() error{party.StartPause, party.Resume} {
					_ = wait.SleepFor(ctx, time.Duration(random.Int64N(int64(time.Second))))
					if err := sendSignal(); err != nil {
						r.t.Error(err)
					}
				}
			}
		})
	}
	r.holdSlowQuorum(0)
}

func (r *run) setClockOffset(parties protocol.PartySet, offset time.Duration) {
	for _, id := range parties.ListMembers() {
		r.hosts[id].SetClockOffset(offset)
	}
}

// stepLeaderClocks requires that another party leads, which also shows that the clocks have stepped.
func (r *run) stepLeaderClocks(offset time.Duration) {
	parties := r.fetchLeaderPair()
	r.setClockOffset(parties, offset)
	defer r.setClockOffset(parties, 0)
	r.holdFaultFor(0, r.profile.faultDuration)
	cluster.WaitUntil(r.t, "the parties with wrong clocks are replaced", func() error { return r.checkReplaced(parties) })
}

func TestSlowHosts(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	runGroup(t, slowHostScenarios, testProfile)
}

func TestFaultyLeadersBesideSlowDisks(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	runGroup(t, slowLeaderScenarios, testProfile)
}

func TestWrongClocks(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	clockProfile := testProfile
	var err error
	clockProfile.executable, err = hostfaults.BuildWithClockOffset(filepath.Join(cluster.GetRepositoryRoot(t), "cmd", "custody"), t.TempDir())
	cluster.RequireNoError(t, err)
	runGroup(t, clockScenarios, clockProfile)
}
