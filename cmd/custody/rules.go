package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
)

type activateRulesCommand struct {
	Without []string `help:"Activate although this party, such as party-3, is not ready. It counts as faulty until it is upgraded. At most two." placeholder:"PARTY"`
}

func (*activateRulesCommand) Help() string {
	return "Upgrade every replica, signer and reader first, such as the banks' and the auditors' programs. " +
		"Once the proposal is submitted, no party can go back to an earlier program."
}

func (c *activateRulesCommand) Run(ctx context.Context, propose *proposeCommand) error {
	excluded, err := c.parseExcludedParties()
	if err != nil {
		return err
	}
	membership, err := loadLatestMembership(ctx, propose.Genesis)
	if err != nil {
		return err
	}
	cluster := clusterstatus.FetchCluster(ctx, membership)
	if active := cluster.GetRulesVersion(); active >= protocol.MaxBlockVersion {
		return fmt.Errorf("the rules of version %d are active already, and this program knows none after version %d", active, protocol.MaxBlockVersion)
	}
	readiness := cluster.AssessReadiness(protocol.MaxBlockVersion)
	if readiness.Unready&^excluded != 0 {
		return fmt.Errorf("these parties are not ready for the rules of version %d; upgrade and start them, or exclude at most %d with --without:\n%s",
			protocol.MaxBlockVersion, protocol.MaxFaulty, readiness.Describe(protocol.AllParties&^excluded))
	}
	fmt.Printf("%s\n", describeReadiness(readiness, protocol.MaxBlockVersion, excluded))
	return propose.writeProposalFor(ctx, membership, governance.ActivateRules(protocol.MaxBlockVersion, excluded))
}

func (c *activateRulesCommand) parseExcludedParties() (excluded protocol.PartySet, err error) {
	parties := protocol.AllParties.ListMembers()
	for _, name := range c.Without {
		index := slices.IndexFunc(parties, func(party protocol.PartyID) bool { return name == party.String() || name == fmt.Sprint(uint8(party)) })
		if index < 0 {
			return 0, fmt.Errorf("--without is %q, expected one of party-1 to party-%d, or its number", name, protocol.PartyCount)
		}
		excluded = excluded.With(parties[index])
	}
	if excluded.Count() > protocol.MaxFaulty {
		return 0, fmt.Errorf("--without names %d parties, expected at most %d, because signing needs %d", excluded.Count(), protocol.MaxFaulty, protocol.Quorum)
	}
	return excluded, nil
}

func describeReadiness(readiness *clusterstatus.Readiness, blockVersion uint8, excluded protocol.PartySet) (text string) {
	if readiness.Unready == 0 {
		return fmt.Sprintf("All %d parties are ready for the rules of version %d.\n", protocol.PartyCount, blockVersion)
	}
	if readiness.Unready&excluded != 0 {
		text += fmt.Sprintf("Not ready for the rules of version %d, and excluded:\n%s\n", blockVersion, readiness.Describe(excluded))
	}
	if readiness.Unready&^excluded != 0 {
		text += fmt.Sprintf("Not ready for the rules of version %d, and not excluded:\n%s\n", blockVersion, readiness.Describe(protocol.AllParties&^excluded))
	}
	return text
}

// printReadiness asks the parties for their reports if proposal activates rules.
func printReadiness(ctx context.Context, membership *protocol.Membership, proposal *governance.Proposal) {
	if proposal.ActivatedVersion == 0 {
		return
	}
	cluster := clusterstatus.FetchCluster(ctx, membership)
	switch active := cluster.GetRulesVersion(); {
	case active == 0:
		fmt.Printf("\nWhether the parties are ready is unknown, because this machine reaches fewer than %d of their public URLs.\n", protocol.WeakQuorum)
	case active >= proposal.ActivatedVersion:
		fmt.Printf("\nThe rules of version %d are active already.\n", active)
	default:
		fmt.Printf("\n%s", describeReadiness(cluster.AssessReadiness(proposal.ActivatedVersion), proposal.ActivatedVersion, proposal.Operations[0].ExcludedParties))
	}
}

// checkNoPartyWentBack returns an error if proposal activates rules for which a party that it
// does not exclude says that it is too old. A party that is down does not delay the activation.
func checkNoPartyWentBack(ctx context.Context, membership *protocol.Membership, proposal *governance.Proposal) error {
	if proposal.ActivatedVersion == 0 {
		return nil
	}
	cluster := clusterstatus.FetchCluster(ctx, membership)
	readiness := cluster.AssessReadiness(proposal.ActivatedVersion)
	outdated := readiness.Outdated &^ proposal.Operations[0].ExcludedParties
	if outdated == 0 || cluster.GetRulesVersion() >= proposal.ActivatedVersion {
		return nil
	}
	return fmt.Errorf("nothing was submitted, because the proposal does not exclude these parties; upgrade them and submit it again:\n%s", readiness.Describe(outdated))
}

// submitProposal ends early once five parties report rules that lack an operation of proposal. A replica of an earlier
// release cannot parse such a proposal, and so gives no decision. The reports delay no other submission.
func submitProposal(ctx context.Context, membership *protocol.Membership, proposal *governance.Proposal, approvals []governance.Approval) (index uint64, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if blockVersion := proposal.GetFirstRules(); proposal.ActivatedVersion == 0 && blockVersion > membership.GetFirstRules() {
		go func() {
			earlierCount := 0
			for _, party := range clusterstatus.FetchCluster(ctx, membership) {
				if party.Report != nil && party.Report.RulesVersion < blockVersion {
					earlierCount++
				}
			}
			if earlierCount >= protocol.Quorum {
				cancel(fmt.Errorf("%w: it needs block version %d; submit it again after the activation", submit.ErrRulesNotActive, blockVersion))
			}
		}()
	}
	index, err = submit.SubmitAndGetIndex(ctx, membership, proposal, approvals)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, submit.ErrRulesNotActive) {
		return 0, cause
	}
	return index, err
}
