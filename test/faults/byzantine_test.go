package faults

import (
	"context"
	"errors"
	"os"
	"regexp"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
)

// stallEverywhere costs a timeout in each role in turn: signer, server of clients and leader.
var stallEverywhere = []byzantine.Behavior{byzantine.WithholdShares, byzantine.NeverAnswer, byzantine.NeverPropose}

var byzantineScenarios = []scenario{
	newCollusion(byzantine.Equivocate),
	newCollusion(byzantine.Censor),
	newCollusion(byzantine.WithholdEnvelopes),
	newCollusion(byzantine.ProposeJunk),
	newCollusion(byzantine.ProposeFalseTime),
	newCollusion(byzantine.NeverPropose),
	newCollusion(byzantine.ProposeLate),
	newCollusion(byzantine.StarveParties),
	newFollowerCollusion(byzantine.SuspectLeader),
	newCollusion(byzantine.SendBadShares),
	newCollusion(byzantine.SendSmallOrderCommitments),
	newCollusion(byzantine.WithholdShares),
	newCollusion(byzantine.SignLate),
	newCollusion(byzantine.RequestUnlogged),
	newFollowerCollusion(byzantine.SendToLeaderOnly),
	newCollusion(byzantine.ForgeReceipts),
	newCollusion(byzantine.RefuseAndLog),
	newCollusion(byzantine.NeverAnswer),
	newCollusion(byzantine.ForkCheckpoint),
	newCollusion(byzantine.Flood),
	newCombination("stall-in-every-role", stallEverywhere...),
	newCombination("late-in-every-role", byzantine.SignLate, byzantine.SendToLeaderOnly, byzantine.ProposeLate),
	newCombination("forge-in-every-role", byzantine.SendBadShares, byzantine.ForgeReceipts, byzantine.Equivocate, byzantine.ForkCheckpoint),
	{name: "alternate", faultyParties: firstLeaders, inject: (*run).alternateBehavior},
	{name: "cheat-in-ceremony", faultyParties: firstLeaders, inject: (*run).cheatInCeremony},
	{name: string(byzantine.ForgeRecoveryData), faultyParties: protocol.NewPartySet(firstLeader), inject: (*run).forgeRecoveryData},
	{name: "forged-submitter", faultyParties: firstLeaders, inject: (*run).forgeSubmitter},
	{name: "equivocate-and-rollback", faultyParties: protocol.NewPartySet(firstLeader), inject: (*run).rollBackBesideEquivocator},
}

func newCollusion(behavior byzantine.Behavior) scenario {
	return newCombination(string(behavior), behavior)
}

// newFollowerCollusion returns a scenario in which the next two leaders attack an honest one.
func newFollowerCollusion(behavior byzantine.Behavior) scenario {
	collusion := newCollusion(behavior)
	collusion.hasHonestLeader = true
	return collusion
}

// newCombination returns a scenario in which the leader and its successor show all
// the behaviours. A behaviour must precede those that can suppress it.
func newCombination(name string, behaviors ...byzantine.Behavior) scenario {
	return scenario{name: name, faultyParties: firstLeaders, inject: func(r *run) {
		r.setBehaviors(behaviors...)
		r.holdFault(0)
		r.requireEffects(behaviors...)
		r.setBehaviors()
	}}
}

// alternateBehavior lets the faulty parties regain trust between their attacks.
func (r *run) alternateBehavior() {
	for range 3 {
		r.setBehaviors(stallEverywhere...)
		r.holdFaultFor(0, r.profile.faultDuration/6)
		r.setBehaviors()
		time.Sleep(r.profile.faultDuration / 2)
	}
	r.requireEffects(stallEverywhere...)
	r.setBehaviors()
}

// forgeSubmitter has both faulty parties propose, and vote for, a request with a forged
// submitter signature, while they ask for shares without valid evidence.
func (r *run) forgeSubmitter() {
	newCombination("", byzantine.RequestUnlogged, byzantine.ProposeJunk).inject(r)
	r.requireRefusal(client.CodeNotFound, func(ctx context.Context) (*receipt.Receipt, error) {
		return r.gateway.GetReceipt(ctx, byzantine.ForgedRequestID)
	})
	for index, entry := range r.downloadLog() {
		if request, err := receipt.ParseRequestEntry(entry); err == nil && string(request.RequestID) == byzantine.ForgedRequestID {
			r.t.Errorf("entry %d is the forged request", index)
		}
	}
}

// forgeRecoveryData has one faulty party answer a wiped party, which is the second fault.
// The wipe is repeated until the party has asked the faulty party for each kind of data.
func (r *run) forgeRecoveryData() {
	wiped := firstLeaders.Without(firstLeader)
	r.setBehaviors(byzantine.ForgeRecoveryData)
	logs := r.followLogs(wiped)
	cluster.WaitUntil(r.t, "each kind of false data reaches the wiped party", func() error {
		r.killAndRestart(wiped, os.RemoveAll)
		return errors.Join(
			r.checkEvents(byzantine.SentForgedReport, byzantine.SentAlteredSync, byzantine.SentAlteredEnvelope),
			checkLogLine(logs, regexp.MustCompile(`peer sent invalid blocks.*"peer":1,`)))
	})
	r.setBehaviors()
}

// rollBackBesideEquivocator gives an equivocator the chance to collect a second,
// contradictory vote from a party that has forgotten its first.
func (r *run) rollBackBesideEquivocator() {
	successor := firstLeaders.Without(firstLeader)
	r.setBehaviors(byzantine.Equivocate)
	r.backUpParties(successor)
	r.restoreOldBackups(func() protocol.PartySet { return successor })
	r.requireEffects(byzantine.Equivocate)
	r.setBehaviors()
}
