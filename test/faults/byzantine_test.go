package faults

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/governance/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
)

// stallEverywhere costs a timeout in each role in turn: coordinator, leader and signer.
var stallEverywhere = []byzantine.Behavior{byzantine.NeverAnswer, byzantine.NeverPropose, byzantine.WithholdShares}

var byzantineScenarios = []scenario{
	newCollusion(byzantine.Equivocate),
	newCollusion(byzantine.Censor),
	newCollusion(byzantine.WithholdEnvelopes),
	newCollusion(byzantine.ProposeJunk),
	newCollusion(byzantine.ProposeFalseTime),
	newCollusion(byzantine.NeverPropose),
	newCollusion(byzantine.ProposeLate),
	newCollusion(byzantine.SendBadShares),
	newCollusion(byzantine.SendSmallOrderCommitments),
	newCollusion(byzantine.WithholdShares),
	newCollusion(byzantine.SignLate),
	newCollusion(byzantine.ReplayCommitments),
	newCollusion(byzantine.RequestUnlogged),
	newCollusion(byzantine.DrainPools),
	newCollusion(byzantine.SendToLeaderOnly),
	newCollusion(byzantine.ForgeReceipts),
	newCollusion(byzantine.RefuseAndLog),
	newCollusion(byzantine.NeverAnswer),
	newCollusion(byzantine.ForkCheckpoint),
	newCollusion(byzantine.Flood),
	newCombination("stall-in-every-role", stallEverywhere...),
	newCombination("late-in-every-role", byzantine.ProposeLate, byzantine.SignLate, byzantine.SendToLeaderOnly),
	newCombination("lie-in-every-role", byzantine.Equivocate, byzantine.SendBadShares, byzantine.ForgeReceipts, byzantine.ForkCheckpoint),
	{name: "alternate", liars: consecutivePair, inject: (*run).alternateBehavior},
	{name: "cheat-in-ceremony", liars: consecutivePair, inject: (*run).cheatInCeremony},
	{name: string(byzantine.LieInRecovery), liars: protocol.NewPartySet(3), inject: (*run).lieInRecovery},
}

func newCollusion(behavior byzantine.Behavior) scenario {
	return newCombination(string(behavior), behavior)
}

// newCombination returns a scenario in which two consecutive parties show all the behaviours.
func newCombination(name string, behaviors ...byzantine.Behavior) scenario {
	return scenario{name: name, liars: consecutivePair, inject: func(r *run) {
		r.startLying(behaviors...)
		r.holdFault()
		r.stopLying(behaviors[0])
	}}
}

// alternateBehavior lets the liars regain trust between their attacks.
func (r *run) alternateBehavior() {
	for range 3 {
		r.startLying(stallEverywhere...)
		time.Sleep(r.profile.faultDuration / 6)
		r.startLying()
		time.Sleep(r.profile.faultDuration / 2)
	}
	r.stopLying(byzantine.NeverAnswer)
}

// cheatInCeremony creates keys while both liars deal falsely and accuse every
// dealer, and then signs with a new key while they withhold their shares.
func (r *run) cheatInCeremony() {
	behaviors := []byzantine.Behavior{byzantine.CheatAsDealer, byzantine.AccuseFalsely}
	r.startLying(behaviors...)
	ctx, cancel := context.WithTimeout(r.t.Context(), cluster.Timeout)
	defer cancel()
	var operations []governance.Operation
	var keyIDs []string
	for ceremony := range 3 {
		keyIDs = append(keyIDs, fmt.Sprintf("new-%d-0", ceremony))
		keys := []string{fmt.Sprintf("new-%d-{0..%d}", ceremony, r.profile.keyCount/10)}
		operations = append(operations, governance.CreateKeys(keys), governance.GrantKeys("gateway", keys))
	}
	proposal, err := governance.NewProposal(r.Genesis, time.Now().Add(time.Hour), operations...)
	cluster.RequireNoError(r.t, err)
	approvals, err := r.ApproveProposal(proposal, protocol.AllParties&^r.scenario.liars)
	cluster.RequireNoError(r.t, err)
	cluster.RequireNoError(r.t, submit.Submit(ctx, r.Genesis, proposal, approvals))
	start := time.Now()
	r.startLying(append(behaviors, byzantine.WithholdShares)...)
	for _, keyID := range keyIDs {
		cluster.WaitUntil(r.t, "key "+keyID+" signs", func() error {
			request := cluster.NewRequest(0)
			_, err := r.sdk.Sign(ctx, client.Request{RequestID: request.RequestID, KeyID: keyID, Message: request.Message})
			return err
		})
	}
	r.addNote("new keys signed in", time.Since(start))
	time.Sleep(r.profile.faultDuration - time.Since(start))
	r.stopLying(behaviors...)
}

// lieInRecovery has one liar answer a wiped party, which is the second fault.
func (r *run) lieInRecovery() {
	r.startLying(byzantine.LieInRecovery)
	r.killAndRestart(protocol.NewPartySet(4), os.RemoveAll)
	r.stopLying(byzantine.LieInRecovery)
}
