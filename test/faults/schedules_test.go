package faults

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/packetnet"
	"github.com/purlane/custody/test/schedule"
	"github.com/purlane/custody/test/suite"
)

var (
	usesPackets    = flag.Bool("packets", false, "run BenchmarkFaults on the emulated reference network, with payouts, and add the schedules")
	scheduleLength = flag.Duration("schedule-length", 3*time.Minute, "minimum length of each schedule in BenchmarkFaults")
	scheduleSeed   = flag.Uint64("schedule-seed", 1, "seed of the schedules")
)

// linkController is a *devnet.Network, whose links are proxies, or a *packetnet.Network.
type linkController interface {
	SetRoundTrip(first, second protocol.PartyID, roundTrip time.Duration)
	SetBlackholed(from, to protocol.PartyID, isBlackholed bool)
	SetBandwidth(megabitsPerSecond int)
	CountThrottledBytes(id protocol.PartyID) int64
}

// listPacketScenarios returns the scenarios that need real packets.
func listPacketScenarios(scheduleNames ...string) []scenario {
	scenarios := []scenario{{name: "one-percent-loss", inject: (*run).losePackets}}
	for _, name := range scheduleNames {
		scenarios = append(scenarios, scenario{name: name, inject: func(r *run) { r.runSchedule(name, r.profile.scheduleLength) }})
	}
	return scenarios
}

func (r *run) losePackets() {
	r.packets.SetLoss(1)
	r.holdFaultFor(0, r.profile.scheduleLength)
	r.packets.SetLoss(packetnet.Reference.LossPercent)
}

// runSchedule requires that the five parties outside the last pair sign. A benchmark
// also requires the return bound at each step.
func (r *run) runSchedule(name string, length time.Duration) {
	plan, err := schedule.Build(name, length, *scheduleSeed)
	cluster.RequireNoError(r.t, err)
	r.result.mayStall = plan.MayStall
	start := time.Now()
	recorder := plan.NewRecorder(start)
	r.returnRecorder.Store(recorder)
	defer r.returnRecorder.Store(nil)
	// The last pair stays absent until the others have signed.
	steps := plan.Steps
	for steps[len(steps)-1].Absent.Count() != 2 {
		steps = steps[:len(steps)-1]
	}
	lastStep := steps[len(steps)-1]
	lastDuration := plan.Steps[len(steps)].Offset - lastStep.Offset
	plan.Steps = steps
	plan.Run(r.t.Context(), start, r.applyAction)
	r.holdFaultFor(lastStep.Absent, lastDuration)
	_, returnAction := lastStep.GetActions()
	for _, id := range lastStep.Absent.ListMembers() {
		r.applyAction(id, returnAction)
	}
	r.result.returns = recorder.ListReturns()
	for _, measured := range r.result.returns {
		if r.profile.assertsLatency && measured.Stall > measured.Bound {
			r.t.Errorf("after an absence of %s that ended at %s, signing resumed in %s, expected at most %s", measured.Absence, measured.Offset, measured.Stall, measured.Bound)
		}
	}
}

func (r *run) applyAction(id protocol.PartyID, action schedule.Action) {
	switch party := r.GetParty(id); action {
	case schedule.Pause:
		cluster.RequireNoError(r.t, party.StartPause())
	case schedule.Resume:
		cluster.RequireNoError(r.t, party.Resume())
	case schedule.Kill:
		party.Kill()
	case schedule.Start:
		cluster.RequireNoError(r.t, party.Start())
	}
}

// runInNamespace runs this test binary again, in a private network namespace.
func runInNamespace(environment []string, arguments ...string) error {
	command := packetnet.NewNamespaceCommand(os.Args[0], arguments...)
	command.Env = slices.Concat(command.Env, environment)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// TestFaultsOnPacketNetwork runs short schedules with packet loss, CUBIC and bounded queues.
func TestFaultsOnPacketNetwork(t *testing.T) {
	suite.RequireFull(t)
	if !packetnet.IsInNamespace() {
		if err := packetnet.CheckSupport(); err != nil {
			t.Skip(err)
		}
		cluster.RunInParallelUnderLoad(t)
		environment := []string{cluster.BinaryVariable + "=" + cluster.GetBinary(t)}
		cluster.RequireNoError(t, runInNamespace(environment, "-test.run=^"+t.Name()+"$", fmt.Sprint("-test.v=", testing.Verbose())))
		return
	}
	packetProfile := testProfile
	packetProfile.usesPackets, packetProfile.scheduleLength = true, 3*time.Second
	runGroup(t, listPacketScenarios("return-6s", "party-three-times", "random-pairs-fast", "slow-third-party", "restart-1s"), packetProfile)
}
