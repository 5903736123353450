package main

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
)

type setApproversCommand struct {
	limitOwner
	limitFlags
	Quorum    uint8    `required:"" help:"How many of the approvers must approve a payout." placeholder:"N"`
	Approvers []string `name:"approver" required:"" sep:"none" help:"An approver's public key file. Repeat it for each." placeholder:"FILE"`
}

func (*setApproversCommand) Help() string {
	return "The limit bounds the approved payouts, which have a daily total of their own. A payout needs approval only if it exceeds the owner's " +
		"limits, so set those with set-limits. With --max-amount 0 there, every payout needs approval."
}

func (c *setApproversCommand) Run(ctx context.Context, propose *proposeCommand) error {
	limit, err := c.parseLimit(propose.bindCurrencyCheck(ctx))
	if err != nil {
		return err
	}
	keys := make([]ed25519.PublicKey, len(c.Approvers))
	for i, path := range c.Approvers {
		if keys[i], err = config.LoadPublicKey(path); err != nil {
			return err
		}
	}
	return c.proposeForOwner(ctx, propose, func(submitterID string, keyIDs []string) governance.Operation {
		return governance.SetApprovers(submitterID, keyIDs, governance.NewApproverList(c.Quorum, keys...), limit)
	})
}

type setApproverLimitsCommand setLimitsCommand

func (c *setApproverLimitsCommand) Run(ctx context.Context, propose *proposeCommand) error {
	return (*setLimitsCommand)(c).proposeLimit(ctx, propose, governance.SetApproverLimits)
}

type removeApproverCommand struct {
	Approver string `arg:"" help:"The approver's public key file, or the key in base64 as 'governance list' prints it."`
}

func (c *removeApproverCommand) Run(ctx context.Context, propose *proposeCommand) error {
	key, err := base64.StdEncoding.DecodeString(c.Approver)
	if err != nil || len(key) != ed25519.PublicKeySize {
		if key, err = config.LoadPublicKey(c.Approver); err != nil {
			return err
		}
	}
	return propose.writeProposal(ctx, governance.RemoveApprover(key))
}
