package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
)

// Series of the product, as formats that take a party.
const (
	refusalSeries    = `custody_signer_refusals_total{coordinator="%s"}`
	unadmittedSeries = `custody_mempool_unadmitted_envelopes_total{party="%s"}`
)

var partyNamePattern = regexp.MustCompile(`party-\d`)

func getFaultSeries(fault string) string {
	return `custody_coordinator_faults_total{fault="` + fault + `",party="%s"}`
}

// requireEffects requires that each behaviour has acted and has had its effect.
// One behaviour can suppress another: a skipped leader is not asked for shares.
// In that case it enables them again one by one, each after the last one's effect.
func (r *run) requireEffects(behaviors ...byzantine.Behavior) {
	if !slices.ContainsFunc(behaviors, func(behavior byzantine.Behavior) bool { return r.checkEffect(behavior) != nil }) {
		return
	}
	for position, behavior := range behaviors {
		r.setBehaviors(behaviors[:position+1]...)
		cluster.WaitUntil(r.t, "the effect of "+string(behavior), func() error { return r.checkEffect(behavior) })
	}
	r.requireService(0)
}

// checkEffect returns an error until behavior has acted and has had its effect.
func (r *run) checkEffect(behavior byzantine.Behavior) error {
	if err := r.checkEvents(byzantine.Event(behavior)); err != nil {
		return err
	}
	liars := r.scenario.liars
	switch behavior {
	case byzantine.Equivocate:
		return r.checkEvents(byzantine.NotarizedVariant)
	case byzantine.Censor:
		return r.checkEvents(byzantine.SentCensoredBlock)
	case byzantine.WithholdEnvelopes:
		return r.checkEvents(byzantine.SentWithheldEnvelope)
	case byzantine.ProposeJunk:
		return errors.Join(r.checkEvents(byzantine.SentForgedRequest, byzantine.SentUnknownDigest), r.checkNamed(liars, unadmittedSeries))
	case byzantine.NeverPropose:
		return r.checkSkipped(liars)
	case byzantine.ProposeLate:
		return r.checkLateProposals()
	case byzantine.SendBadShares:
		return errors.Join(r.checkNamed(liars, getFaultSeries("invalid_share")),
			r.checkReported(liars, "invalid_shares", func(peer status.Peer) bool { return peer.InvalidShares > 0 }))
	case byzantine.SendSmallOrderCommitments:
		return r.checkNamed(liars, getFaultSeries("invalid_commitment"))
	case byzantine.WithholdShares:
		return r.checkNamed(liars, getFaultSeries("late"))
	case byzantine.SignLate:
		return r.checkLateShares()
	case byzantine.ReplayCommitments:
		return r.checkNamed(liars, refusalSeries)
	case byzantine.RequestUnlogged:
		return errors.Join(r.checkEvents(byzantine.RefusedForgedJob), r.checkNamed(liars, refusalSeries))
	case byzantine.DrainPools:
		r.result.figures["drained_pools"] = int64(r.sumEvents()[byzantine.DrainedPool])
		return r.checkEvents(byzantine.DrainedPool)
	case byzantine.ForkCheckpoint:
		return r.checkForkEvidence()
	case byzantine.Flood:
		return errors.Join(r.checkEvents(byzantine.ClosedOversized), r.checkNamed(liars, unadmittedSeries))
	default:
		return nil
	}
}

// checkLateProposals requires, if latency is asserted, that a delayed proposal
// arrived before the timeout.
func (r *run) checkLateProposals() error {
	r.result.figures["finalize_votes_for_late_proposals"] = int64(r.sumEvents()[byzantine.FinalizedLate])
	if !r.profile.assertsLatency {
		return nil
	}
	return r.checkEvents(byzantine.FinalizedLate)
}

// checkLateShares requires, if latency is asserted, that each liar is found
// slow, and records how often its shares missed the hedge delay.
func (r *run) checkLateShares() error {
	totals := r.sumHonestMetrics()
	for _, fault := range []string{"slow", "late"} {
		r.result.figures[fault+"_faults"] = 0
		for _, id := range r.scenario.liars.Members() {
			series := fmt.Sprintf(getFaultSeries(fault), id)
			r.result.figures[fault+"_faults"] += int64(totals[series] - r.metricsAtOnset[series])
		}
	}
	r.result.figures["delayed_responses"] = int64(r.sumEvents()[byzantine.Event(byzantine.SignLate)])
	if !r.profile.assertsLatency {
		return nil
	}
	return r.checkNamed(r.scenario.liars, getFaultSeries("slow"))
}

// checkNamed returns an error unless, for each of the parties, some honest
// process has raised the series since the onset.
func (r *run) checkNamed(parties protocol.PartySet, seriesFormat string) error {
	totals := r.sumHonestMetrics()
	for _, id := range parties.Members() {
		if series := fmt.Sprintf(seriesFormat, id); totals[series] <= r.metricsAtOnset[series] {
			return fmt.Errorf("no honest party counts %s", series)
		}
	}
	return nil
}

// checkReported returns an error unless each of the parties satisfies isSet in
// the status of some other, honest party.
func (r *run) checkReported(parties protocol.PartySet, field string, isSet func(status.Peer) bool) error {
	unreported := parties
	for _, id := range (r.getHonestParties() &^ parties).Members() {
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

func (r *run) checkSkipped(parties protocol.PartySet) error {
	return r.checkReported(parties, "skipped_leader", func(peer status.Peer) bool { return peer.SkippedLeader })
}

// checkForkEvidence runs one pass of `custody monitor`, and returns an error
// unless it reports a fork. Its evidence must be valid and name exactly the liars.
func (r *run) checkForkEvidence() error {
	pass := cluster.NewCommand(r.t, "monitor", "--once", "--json", "--policy", r.Manifest.PolicyFile, "--state", r.GetParty(1).Directory+"-monitor").Run(r.t)
	if pass.ExitCode != 3 {
		return fmt.Errorf("the monitor has exit code %d, expected 3: %s%s", pass.ExitCode, pass.Stdout, pass.Stderr)
	}
	var report monitor.Report
	cluster.RequireNoError(r.t, json.Unmarshal([]byte(pass.Stdout), &report))
	if !report.HasAlert(monitor.AlertFork) {
		r.t.Errorf("the monitor has exit code 3 and the alerts %v, expected a fork", report.Alerts)
	}
	var names []string
	for _, id := range r.scenario.liars.Members() {
		names = append(names, id.String())
	}
	for _, alert := range report.Alerts {
		if alert.Kind != monitor.AlertFork {
			continue
		}
		verdict := cluster.NewCommand(r.t, "evidence", "--policy", r.Manifest.PolicyFile, alert.EvidenceFile).RequireSuccess(r.t)
		proven := partyNamePattern.FindAllString(verdict, -1)
		if slices.Sort(proven); !slices.Equal(alert.Parties, names) || !slices.Equal(proven, names) {
			r.t.Errorf("the alert names %v and the verdict is %q, expected exactly %v", alert.Parties, verdict, names)
		}
	}
	return nil
}

// checkBlame ends every scenario. No honest party may be accused of invalid data
// by another, or have voted for an invalid block or signed a forged job.
func (r *run) checkBlame() {
	totals := r.sumHonestMetrics()
	for _, id := range r.getHonestParties().Members() {
		for _, fault := range []string{"invalid_share", "invalid_commitment", "protocol"} {
			if series := fmt.Sprintf(getFaultSeries(fault), id); totals[series] > 0 {
				r.t.Errorf("%s is %g over the honest parties, expected 0", series, totals[series])
			}
		}
	}
	events := r.sumEvents()
	r.t.Log("events:", events, "figures:", r.result.figures)
	for _, event := range []byzantine.Event{byzantine.NotarizedInvalid, byzantine.SignedForgedJob} {
		if events[event] > 0 {
			r.t.Errorf("the liars counted %s %d times, expected 0", event, events[event])
		}
	}
}
