package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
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
	newCollusion(byzantine.ProposeToThree),
	newCollusion(byzantine.StarveParties),
	{name: string(byzantine.SuspectLeader), faultyParties: firstLeaders, hasHonestLeader: true, inject: (*run).suspectLeader},
	{name: "restart-beside-throttling", faultyParties: firstLeaders, hasHonestLeader: true, inject: (*run).restartBesideThrottlingVoters},
	{name: "expiring-copies", faultyParties: firstLeaders, inject: (*run).submitExpiringCopies},
	newCollusion(byzantine.SendBadShares),
	newCollusion(byzantine.SendSmallOrderCommitments),
	newCollusion(byzantine.WithholdShares),
	newCollusion(byzantine.SignLate),
	newCollusion(byzantine.RequestUnlogged),
	newFollowerCollusion(byzantine.SendToLeaderOnly),
	newCollusion(byzantine.ForgeReceipts),
	newCollusion(byzantine.RefuseAndLog),
	newCollusion(byzantine.NeverAnswer),
	newCollusion(byzantine.GrantNothing),
	newCollusion(byzantine.GrantEverything),
	newCollusion(byzantine.ForkCheckpoint),
	newCollusion(byzantine.Flood),
	{name: string(byzantine.ObstructTransfers), faultyParties: firstLeaders, inject: (*run).returnBesideObstructedTransfers},
	newCombination("stall-in-every-role", stallEverywhere...),
	{name: "late-in-every-role", faultyParties: firstLeaders, hasFaultySubmitter: true, inject: (*run).delayInEveryRole},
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
		if r.profile.assertsLatency && slices.Contains(behaviors, byzantine.ProposeLate) && r.checkReplaced(firstLeaders) == nil {
			r.t.Error("an honest party leads at the end of the fault, so the latency is not that of late proposals")
		}
		r.requireEffects(behaviors...)
		r.setBehaviors()
	}}
}

// delayInEveryRole first makes the faulty submitter known as such. The leader would propose
// its first envelope without acknowledgements, and a late leader cannot also wait for that fetch.
func (r *run) delayInEveryRole() {
	r.setBehaviors(byzantine.SubmitToFollowerOnly)
	cluster.WaitUntil(r.t, "the faulty submitter's envelopes are ordered", func() error { return r.checkEventAbove(byzantine.OrderedEnvelope, 1) })
	newCombination("", byzantine.SignLate, byzantine.SubmitToLeaderOnly, byzantine.ProposeLate).inject(r)
}

// returnBesideObstructedTransfers lets an honest party catch up while two of its six
// servers delay their responses, and flood the other four with requests.
func (r *run) returnBesideObstructedTransfers() {
	returning := protocol.NewPartySet(protocol.PartyCount)
	r.setBehaviors(byzantine.ObstructTransfers)
	// The ranking can pass over the faulty parties in one catch-up.
	isRepeated := false
	cluster.WaitUntil(r.t, "a faulty party is asked for blocks", func() error {
		// The load's own backlog often fits in the sockets, so that the party fetches nothing.
		if isRepeated {
			defer r.rankFaultyPartiesFirst(returning)()
			r.forEachParty(returning, (*devnet.Party).Pause)
			r.signLargeBacklog()
		}
		isRepeated = true
		r.pauseParties(returning)
		start := time.Now()
		r.WaitForParties(r.t, returning)
		r.recordDuration("catch_up", time.Since(start))
		r.waitForCatchUp(returning)
		return r.checkEvents(byzantine.Event(byzantine.ObstructTransfers), byzantine.ReceivedStoreBytes)
	})
	r.setBehaviors()
}

// rankFaultyPartiesFirst delays the links between parties and their honest peers until
// restore is called. A fetch goes to the fastest peer, so it then reaches a faulty one first.
func (r *run) rankFaultyPartiesFirst(parties protocol.PartySet) (restore func()) {
	setRoundTrip := func(roundTrip time.Duration) {
		for _, id := range parties.ListMembers() {
			for _, peer := range (r.getHonestParties() &^ parties).ListMembers() {
				r.SetRoundTrip(id, peer, roundTrip)
			}
		}
	}
	setRoundTrip(r.profile.roundTrip + 300*time.Millisecond)
	return func() { setRoundTrip(r.profile.roundTrip) }
}

// signLargeBacklog logs 4 MiB of incompressible messages.
func (r *run) signLargeBacklog() {
	batch := make([]client.Request, 512)
	for i := range batch {
		batch[i] = cluster.NewRequest(0)
		batch[i].Message = make([]byte, 8<<10)
		_, _ = rand.Read(batch[i].Message) // It never fails.
	}
	r.signBatchUntilDefinitive(batch)
}

// suspectLeader requires that a term survives faultDuration of false suspicion. A busy
// machine can end a term by a real timeout, so without assertsLatency it may be a later term.
func (r *run) suspectLeader() {
	r.setBehaviors(byzantine.SuspectLeader)
	cluster.WaitUntil(r.t, "a term survives the suspicion", func() error {
		earlierCount := r.countTermChanges(0)
		r.holdFault(0)
		if count := r.countTermChanges(0) - earlierCount; count != 0 {
			return fmt.Errorf("the term changed %d times", count)
		}
		return nil
	})
	if count := r.countTermChanges(0); r.profile.assertsLatency && count != 0 {
		r.t.Errorf("the term changed %d times, expected 0", count)
	}
	r.requireEffects(byzantine.SuspectLeader)
	r.setBehaviors()
}

// restartBesideThrottlingVoters restarts an honest follower, so that each quorum needs a
// faulty party until it votes again. It gets only four reports.
func (r *run) restartBesideThrottlingVoters() {
	const restarted protocol.PartyID = 5
	// A longer wait would end by itself, at the first chance gap between two finalizations.
	const maxRejoinDuration = 15 * time.Second
	r.setBehaviors(byzantine.ThrottleFinalizations)
	r.holdFaultFor(0, r.profile.faultDuration/3)
	r.KillParties(protocol.NewPartySet(restarted))
	start := time.Now()
	r.StartParties(r.t, protocol.NewPartySet(restarted))
	cluster.WaitUntil(r.t, "the restarted party rejoins", func() error {
		report, err := clusterstatus.FetchReport(r.t.Context(), r.GetParty(restarted).PublicURL, restarted)
		if err == nil && report.Recovery != consensus.PhaseRejoined {
			return fmt.Errorf("its phase is %s", report.Recovery)
		}
		return err
	})
	rejoinDuration := time.Since(start)
	r.recordDuration("rejoin", rejoinDuration)
	if rejoinDuration > maxRejoinDuration {
		r.t.Errorf("%s rejoined after %s, expected at most %s", restarted, rejoinDuration, maxRejoinDuration)
	}
	r.holdFaultFor(0, r.profile.faultDuration/3)
	cluster.RequireNoError(r.t, r.checkEvents(byzantine.Event(byzantine.ThrottleFinalizations), byzantine.WithheldReport))
	r.setBehaviors()
}

// submitExpiringCopies has a client without a key send each party other copies of a
// proposal, which expire before they can be ordered. No party may hold one, since it
// would keep out the operator's copy.
func (r *run) submitExpiringCopies() {
	ctx, cancel := context.WithTimeout(r.t.Context(), cluster.Timeout)
	defer cancel()
	keyIDs := []string{"frozen-despite-copies"}
	r.applyProposal(governance.CreateKeys(keyIDs))
	proposal, err := governance.NewProposal(r.Genesis, time.Now().Add(time.Hour), governance.FreezeKeys(keyIDs))
	cluster.RequireNoError(r.t, err)
	approvals, err := r.ApproveProposal(proposal, r.getHonestParties())
	cluster.RequireNoError(r.t, err)
	for _, id := range r.getHonestParties().ListMembers() {
		for _, lifetime := range []time.Duration{time.Second, protocol.MaxClockSkew + r.profile.roundTrip} {
			failure, err := byzantine.SubmitProposalCopy(ctx, r.Genesis, id, governance.MarshalBody(proposal, approvals), lifetime)
			cluster.RequireNoError(r.t, err)
			if !strings.Contains(failure.GetDetail(), "not_after") {
				r.t.Errorf("%s answered a copy with a lifetime of %s with the failure %v, expected a refusal of its not_after", id, lifetime, failure)
			}
		}
	}
	start := time.Now()
	cluster.RequireNoError(r.t, submit.Submit(ctx, r.Genesis, proposal, approvals))
	r.recordDuration("freeze", time.Since(start))
}

// alternateBehavior lets the faulty parties regain trust between their attacks.
func (r *run) alternateBehavior() {
	for range 3 {
		r.electLeader()
		earlierCount := r.sumEvents()[byzantine.Event(byzantine.NeverPropose)]
		r.setBehaviors(stallEverywhere...)
		r.holdFaultFor(0, r.profile.faultDuration/6)
		cluster.WaitUntil(r.t, "a faulty leader suppresses a proposal and is replaced", func() error {
			return errors.Join(r.checkEventAbove(byzantine.Event(byzantine.NeverPropose), earlierCount), r.checkReplaced(firstLeaders))
		})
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
	logs := r.FollowLogs(r.t, wiped)
	roundCount := 0
	cluster.WaitUntil(r.t, "each kind of false data reaches the wiped party", func() error {
		// The load's own envelopes fit in one range, for which the party asks only one of its six peers.
		if roundCount++; roundCount == 2 {
			r.signLargeBacklog()
		}
		if roundCount > 1 {
			defer r.rankFaultyPartiesFirst(wiped)()
		}
		// A party that has received a false header asks that peer for no envelope.
		if r.checkEvents(byzantine.SentAlteredSync) == nil {
			r.setBehaviors(byzantine.ForgeRecoveryData, byzantine.ForwardHeaders)
		}
		r.killAndRestart(wiped, os.RemoveAll)
		return errors.Join(
			r.checkEvents(byzantine.SentForgedReport, byzantine.SentAlteredSync, byzantine.SentAlteredEnvelope),
			logs.CheckMatch(regexp.MustCompile(`peer sent invalid stored data.*"peer":1,`)))
	})
	r.setBehaviors()
}

// rollBackBesideEquivocator gives an equivocator the chance to collect a second,
// contradictory vote from a party that has forgotten its first.
func (r *run) rollBackBesideEquivocator() {
	successor := firstLeaders.Without(firstLeader)
	r.setBehaviors(byzantine.Equivocate)
	r.backUpParties(successor)
	r.restoreOldBackups(func() protocol.PartySet {
		r.waitForEquivocation()
		return successor
	})
	r.waitForEquivocation()
	r.requireService(0)
	r.setBehaviors()
}

// waitForEquivocation returns once firstLeader leads and has a new honest vote for a variant.
func (r *run) waitForEquivocation() {
	earlierCount := r.sumEvents()[byzantine.NotarizedVariant]
	cluster.WaitUntil(r.t, "the leader equivocates", func() error {
		if r.fetchLeader(0) != firstLeader {
			r.setBehaviors()
			r.electLeader()
			earlierCount = r.sumEvents()[byzantine.NotarizedVariant]
			r.setBehaviors(byzantine.Equivocate)
		}
		return r.checkEventAbove(byzantine.NotarizedVariant, earlierCount)
	})
}
