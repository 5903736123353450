package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
)

// Series of the product, as formats that take a party.
const (
	refusalSeries      = `custody_signer_refusals_total{coordinator="%s"}`
	relayRefusalSeries = `custody_relay_jobs_total{coordinator="%s",outcome="refused"}`
	unadmittedSeries   = `custody_mempool_unadmitted_envelopes_total{party="%s"}`
)

const (
	submitterRefusalSeries = `custody_signer_refusals_total{coordinator="submitter/` + faultySubmitterID + `"}`
	sdkPrefix              = "sdk:"
	// minLateProposalCount late proposals must get the Finalize votes of the honest parties.
	minLateProposalCount = 10
	// reelectionInterval is how long a faulty leader's behaviour has to show its effect.
	reelectionInterval = 3 * time.Second
)

// leaderBehaviors act only while a faulty party leads.
var leaderBehaviors = []byzantine.Behavior{
	byzantine.Equivocate, byzantine.Censor, byzantine.WithholdEnvelopes, byzantine.ProposeJunk,
	byzantine.ProposeFalseTime, byzantine.NeverPropose, byzantine.ProposeLate, byzantine.ProposeToThree, byzantine.StarveParties,
}

var partyNamePattern = regexp.MustCompile(`party-\d`)

func getFaultSeries(fault string) string {
	return `custody_coordinator_faults_total{fault="` + fault + `",party="%s"}`
}

// requireEffects requires that each behaviour has acted and has had its effect.
// One behaviour can suppress another: a party that ignores jobs has no shares to withhold.
// In that case it enables them again one by one, each after the last one's effect.
// A faulty party that lost its term before it had an effect is made the leader again.
func (r *run) requireEffects(behaviors ...byzantine.Behavior) {
	if !slices.ContainsFunc(behaviors, func(behavior byzantine.Behavior) bool { return r.checkEffect(behavior) != nil }) {
		return
	}
	for position, behavior := range behaviors {
		r.setBehaviors(behaviors[:position+1]...)
		var electedAt time.Time
		cluster.WaitUntil(r.t, "the effect of "+string(behavior), func() error {
			err := r.checkEffect(behavior)
			if err != nil && slices.Contains(leaderBehaviors, behavior) && time.Since(electedAt) > reelectionInterval && r.checkReplaced(r.scenario.faultyParties) == nil {
				r.setBehaviors()
				r.electLeader()
				r.setBehaviors(behaviors[:position+1]...)
				r.result.figures["reelections"]++
				electedAt = time.Now()
			}
			return err
		})
	}
	r.requireService(0)
}

// checkEffect returns an error until behavior has acted and has had its effect.
func (r *run) checkEffect(behavior byzantine.Behavior) error {
	if err := r.checkEvents(byzantine.Event(behavior)); err != nil {
		return err
	}
	faultyParties := r.scenario.faultyParties
	switch behavior {
	case byzantine.Equivocate:
		return r.checkEvents(byzantine.NotarizedVariant)
	case byzantine.Censor:
		return errors.Join(r.checkEvents(byzantine.NotarizedCensored), r.checkReplaced(faultyParties))
	case byzantine.WithholdEnvelopes:
		return errors.Join(r.checkEvents(byzantine.SentWithheldEnvelope), r.checkReplaced(faultyParties))
	case byzantine.ProposeJunk:
		return errors.Join(r.checkEvents(byzantine.SentForgedRequest, byzantine.SentUnknownDigest),
			r.checkNamed(faultyParties, unadmittedSeries), r.checkReplaced(faultyParties))
	case byzantine.ProposeFalseTime:
		return errors.Join(r.checkEvents(byzantine.SentFutureTime, byzantine.SentPastTime), r.checkReplaced(faultyParties))
	case byzantine.NeverPropose:
		return r.checkReplaced(faultyParties)
	case byzantine.ProposeLate:
		r.result.figures["finalize_votes_for_late_proposals"] = int64(r.sumEvents()[byzantine.FinalizedLate])
		return r.checkEventAbove(byzantine.FinalizedLate, minLateProposalCount*protocol.Quorum)
	case byzantine.ProposeToThree:
		return errors.Join(r.checkEvents(byzantine.NotarizedWithoutQuorum), r.checkReplaced(faultyParties))
	case byzantine.StarveParties:
		return r.checkEvents(byzantine.FinalizedWithoutStarved)
	case byzantine.SendToLeaderOnly:
		return r.checkNamed(faultyParties, unadmittedSeries)
	case byzantine.SendBadShares:
		return errors.Join(r.checkNamed(faultyParties, getFaultSeries("invalid_share"), sdkPrefix+getFaultSeries("invalid_share")),
			r.checkReported(faultyParties, "invalid_shares", func(peer status.Peer) bool { return peer.InvalidShares > 0 }))
	case byzantine.SendSmallOrderCommitments:
		return r.checkNamed(faultyParties, getFaultSeries("invalid_commitment"), sdkPrefix+getFaultSeries("invalid_commitment"))
	case byzantine.WithholdShares:
		return r.checkNamed(faultyParties, getFaultSeries("late"), sdkPrefix+getFaultSeries("late"))
	case byzantine.NeverAnswer:
		return r.checkNamed(faultyParties, sdkPrefix+getFaultSeries("late"))
	case byzantine.GrantNothing, byzantine.GrantEverything:
		return r.checkMergedGrant()
	case byzantine.SignLate:
		return r.checkLateShares()
	case byzantine.ForgeReceipts:
		return r.checkEvents(byzantine.SentForgedEvidence)
	case byzantine.ReplayCommitments:
		return errors.Join(checkEventCounts(r.submitter.GetEventCounts(), byzantine.SignedFirstUse, byzantine.RefusedReplay),
			r.checkRaised(submitterRefusalSeries), r.checkNamed(faultyParties, refusalSeries))
	case byzantine.RequestUnlogged:
		return errors.Join(
			r.checkEvents(byzantine.RefusedForeignCheckpoint), r.checkNamed(faultyParties, relayRefusalSeries),
			r.checkEvents(byzantine.RefusedAlteredRoot, byzantine.RefusedRepeatedCosigner),
			r.checkEvents(byzantine.RefusedAlteredMessage, byzantine.RefusedCeremonyEntry, byzantine.RefusedUnloggedIndex))
	case byzantine.SendUnloggedPackages:
		return r.checkEvents(byzantine.RefusedForgedJob, byzantine.AbortedEarlyJob, byzantine.RefilledNonce)
	case byzantine.SubmitToLeaderOnly:
		// After a flood, the fetches from a faulty leader queue behind its false acknowledgements until those expire.
		return r.checkEventAbove(byzantine.OrderedEnvelope, r.sumEvents()[byzantine.Event(byzantine.SubmitToFollowerOnly)]+1)
	case byzantine.DrainPools:
		poolCount := r.sumEvents()[byzantine.RefilledNonce] / byzantine.SubmitterPoolDepth
		r.result.figures["drained_pools"] = int64(poolCount)
		if poolCount < protocol.PartyCount {
			return fmt.Errorf("the signers have replaced %d pools, expected at least %d", poolCount, protocol.PartyCount)
		}
		return r.checkNamed(faultyParties, relayRefusalSeries)
	case byzantine.ForkCheckpoint:
		return r.checkForkEvidence()
	case byzantine.Flood:
		return errors.Join(r.checkEvents(byzantine.ClosedOversized), r.checkNamed(faultyParties, unadmittedSeries))
	default:
		return nil
	}
}

// checkLateShares records how often the SDK hedged a delayed share. If latency is
// asserted, most of them must have arrived inside the hedge delay.
func (r *run) checkLateShares() error {
	totals, lateCount, delayedCount := r.sumHonestMetrics(), 0, r.sumEvents()[byzantine.Event(byzantine.SignLate)]
	for _, id := range r.scenario.faultyParties.ListMembers() {
		series := sdkPrefix + fmt.Sprintf(getFaultSeries("late"), id)
		lateCount += int(totals[series] - r.metricsAtOnset[series])
	}
	r.result.figures["late_faults"], r.result.figures["delayed_responses"] = int64(lateCount), int64(delayedCount)
	if r.profile.assertsLatency && 2*lateCount >= delayedCount {
		return fmt.Errorf("%d of %d delayed responses were hedged, expected less than half", lateCount, delayedCount)
	}
	return nil
}

// checkMergedGrant returns an error unless the SDK follows the grant of an honest party, which covers at least one envelope.
func (r *run) checkMergedGrant() error {
	if limit := r.sumHonestMetrics()[sdkPrefix+"custody_client_request_limit"]; limit < credit.EnvelopeCost || limit >= math.MaxUint32 {
		return fmt.Errorf("the SDK follows a grant of %g credits, expected that of an honest party", limit)
	}
	return nil
}

// checkNamed is checkRaised for the series of each format and each of the parties.
func (r *run) checkNamed(parties protocol.PartySet, seriesFormats ...string) error {
	var expected []string
	for _, id := range parties.ListMembers() {
		for _, format := range seriesFormats {
			expected = append(expected, fmt.Sprintf(format, id))
		}
	}
	return r.checkRaised(expected...)
}

// checkRaised returns an error unless some honest process has raised each series since the onset.
func (r *run) checkRaised(expected ...string) error {
	totals := r.sumHonestMetrics()
	for _, series := range expected {
		if totals[series] <= r.metricsAtOnset[series] {
			return fmt.Errorf("no honest process counts %s", series)
		}
	}
	return nil
}

// checkReported returns an error unless each of the parties satisfies isSet in
// the status of some other, honest party.
func (r *run) checkReported(parties protocol.PartySet, field string, isSet func(status.Peer) bool) error {
	unreported := parties
	for _, id := range (r.getHonestParties() &^ parties).ListMembers() {
		if unreported == 0 {
			break
		}
		for _, peer := range r.fetchReport(id).Peers {
			if isSet(peer) {
				unreported = unreported.Without(peer.Party)
			}
		}
	}
	if unreported != 0 {
		return fmt.Errorf("no honest party's status has %s for %s", field, unreported)
	}
	return nil
}

// checkForkEvidence runs one pass of `custody monitor`, and returns an error
// unless it reports a fork. Its evidence must be valid and name exactly the faulty parties.
func (r *run) checkForkEvidence() error {
	pass := cluster.NewCommand(r.t, "monitor", "--once", "--json", "--policy", r.Manifest.PolicyFile, "--state", fmt.Sprint(r.GetParty(1).Directory, "-monitor-", r.scenarioCount)).Run(r.t)
	if pass.ExitCode != 3 {
		return fmt.Errorf("the monitor has exit code %d, expected 3: %s%s", pass.ExitCode, pass.Stdout, pass.Stderr)
	}
	var report monitor.Report
	cluster.RequireNoError(r.t, json.Unmarshal([]byte(pass.Stdout), &report))
	if !report.HasAlert(monitor.AlertFork) {
		r.t.Errorf("the monitor has exit code 3 and the alerts %v, expected a fork", report.Alerts)
	}
	var names []string
	for _, id := range r.scenario.faultyParties.ListMembers() {
		names = append(names, id.String())
	}
	for _, alert := range report.Alerts {
		if alert.Kind != monitor.AlertFork {
			continue
		}
		verdict := cluster.NewCommand(r.t, "evidence", "--policy", r.Manifest.PolicyFile, alert.EvidenceFile).RequireSuccess(r.t)
		proven := partyNamePattern.FindAllString(verdict, -1)
		slices.Sort(proven)
		if !slices.Equal(alert.Parties, names) || !slices.Equal(proven, names) {
			r.t.Errorf("the alert names %v and the verdict is %q, expected exactly %v", alert.Parties, verdict, names)
		}
	}
	return nil
}

// checkBlame ends every scenario. No honest party may be accused of invalid data
// by another, or have voted for an invalid block or signed a forged job.
func (r *run) checkBlame() {
	totals := r.sumHonestMetrics()
	for _, id := range r.getHonestParties().ListMembers() {
		for _, fault := range []string{"invalid_share", "invalid_commitment"} {
			if series := fmt.Sprintf(getFaultSeries(fault), id); totals[series]+totals[sdkPrefix+series] > 0 {
				r.t.Errorf("%s is %g over the honest parties and %g in the SDK, expected 0", series, totals[series], totals[sdkPrefix+series])
			}
		}
	}
	proxyEvents, events := r.sumProxyEvents(), r.sumEvents()
	r.earlierEvents = proxyEvents
	r.t.Log("events:", events, "figures:", r.result.figures)
	for _, event := range []byzantine.Event{byzantine.NotarizedInvalid, byzantine.SignedForgedJob, byzantine.SignedReplay} {
		if events[event] > 0 {
			r.t.Errorf("the attackers counted %s %d times, expected 0", event, events[event])
		}
	}
}
