package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// publicState is the governance state under the latest checkpoint.
type publicState struct {
	*governance.State
	log        *logclient.Client
	checkpoint receipt.Checkpoint
}

func fetchPublicState(ctx context.Context, policyPath string) (*publicState, error) {
	return fetchStateForProposal(ctx, policyPath, protocol.Digest{})
}

// fetchStateForProposal returns a state that knows whether the proposal with digest was applied.
func fetchStateForProposal(ctx context.Context, policyPath string, digest protocol.Digest) (*publicState, error) {
	log, err := createLogClient(ctx, policyPath)
	if err != nil {
		return nil, err
	}
	state, checkpoint, err := submit.ReadGovernanceState(ctx, log, digest)
	if err != nil {
		return nil, err
	}
	return &publicState{state, log, checkpoint}, nil
}

// checkKeysExist returns an error that names the first few of keyIDs that the log lacks.
func (l *publicState) checkKeysExist(ctx context.Context, keyIDs []string) error {
	const maxNamedKeys = 20
	absentIDs, err := l.log.FindAbsentKeys(ctx, l.checkpoint.Size, keyIDs)
	switch {
	case len(absentIDs) == 1:
		return fmt.Errorf("key %q does not exist", absentIDs[0])
	case len(absentIDs) > 1:
		return fmt.Errorf("%d keys do not exist, including %q", len(absentIDs), absentIDs[:min(len(absentIDs), maxNamedKeys)])
	}
	return err
}

// addPayoutChecks makes options check each payout against the public log. The derived keys
// of a whole file are looked up together, since a file can have one for each row. checkApproval
// is that of NewPayoutCheck.
func addPayoutChecks(ctx context.Context, options *payoutfile.ReadOptions, policyPath, submitterID string, checkApproval func(*receipt.Payout, error) error) error {
	state, err := fetchPublicState(ctx, policyPath)
	if err != nil {
		return err
	}
	keys, err := state.log.ListKeys(ctx, state.checkpoint)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if _, err := state.ActivateKey(key.KeyID, [32]byte(key.PublicKey), 0); err != nil {
			return err
		}
	}
	var derivedIDs []string
	options.FindAbsentKeys = func() ([]string, error) { return state.log.FindAbsentKeys(ctx, state.checkpoint.Size, derivedIDs) }
	checkPayout, err := state.NewPayoutCheck(submitterID, func(keyID string) { derivedIDs = append(derivedIDs, strings.Clone(keyID)) }, checkApproval)
	options.CheckPayout = func(payout *receipt.Payout) error {
		err := checkPayout(payout)
		if errors.Is(err, governance.ErrLimitExceeded) {
			return fmt.Errorf("%w (a daily total counts only this file's rows here, so less may remain)", err)
		}
		return err
	}
	return err
}

// refuseUnapproved is the checkApproval of a file that comes without approvals.
func refuseUnapproved(_ *receipt.Payout, reason error) error {
	return fmt.Errorf("%w; do not export the row again, but run the command with --request-approval REQUEST in place of --dry-run", reason)
}

type listGovernanceCommand struct {
	Policy string `required:"" help:"The cluster's trust policy, policy.txt." placeholder:"FILE"`
	JSON   bool   `help:"Print one JSON object."`
}

func (c *listGovernanceCommand) Run(ctx context.Context) error {
	log, err := createLogClient(ctx, c.Policy)
	if err != nil {
		return err
	}
	defer log.Close()
	target, err := audit.SelectTarget(ctx, log, nil)
	if err != nil {
		return err
	}
	state, err := log.FetchPublicState(ctx, target.Checkpoint.Checkpoint)
	if err != nil {
		return fmt.Errorf("read the proposals of the log: %w", err)
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(state.Listing)
	} else {
		_, err = fmt.Printf("Verified from %s at %d entries\n\n%s", target.Checkpoint.Origin, target.Checkpoint.Size, state.Listing)
	}
	return errors.Join(err, target.CheckAge())
}

// decisionQueryTimeout bounds the wait for replicas, which a reader of the public log need not reach.
const decisionQueryTimeout = 10 * time.Second

// previewFlags lets a command try a proposal on the cluster's current state.
type previewFlags struct {
	Policy string `help:"Check the names and the number of approvals against the public log of this trust policy." placeholder:"FILE"`
}

// fetchPreviewState returns nil without a policy.
func (f *previewFlags) fetchPreviewState(ctx context.Context, proposal *governance.Proposal) (state *publicState, err error) {
	if f.Policy != "" {
		state, err = fetchStateForProposal(ctx, f.Policy, proposal.Digest)
	}
	return state, err
}

// previewProposal returns an error if the cluster would reject proposal now, and otherwise a
// line for the operator. The log has no rejections, so it asks the replicas of membership for
// one. membership is nil for a new proposal, which nobody can have submitted.
func previewProposal(ctx context.Context, state *publicState, proposal *governance.Proposal, membership *protocol.Membership) (string, error) {
	if state == nil {
		return "Not checked against the cluster, where one unknown name rejects the whole proposal. Pass --policy to check.", nil
	}
	quorum, err := state.PreviewProposal(uint64(time.Now().UnixMilli()), proposal)
	if err == nil {
		err = state.checkKeysExist(ctx, state.ListDerivedKeyIDs(proposal))
	}
	if err == nil && membership != nil {
		queryCtx, cancel := context.WithTimeout(ctx, decisionQueryTimeout)
		defer cancel()
		err = submit.CheckUndecided(queryCtx, membership, proposal)
	}
	prefix := fmt.Sprintf("Checked against the log at %d entries", state.checkpoint.Size)
	switch {
	case ctx.Err() != nil:
		return "", context.Cause(ctx)
	case errors.Is(err, submit.ErrDecisionUnknown):
		return fmt.Sprintf("%s: it permits the proposal with %d approvals. Whether the proposal was rejected earlier is unknown, because %s within %s.",
			prefix, quorum, submit.ErrDecisionUnknown, decisionQueryTimeout), nil
	case errors.Is(err, governance.ErrNeedsQuorum):
		quorum = protocol.Quorum
	case err != nil:
		return "", fmt.Errorf("the cluster would not apply the proposal: %w", err)
	}
	return fmt.Sprintf("%s: the proposal would take effect with %d approvals.", prefix, quorum), nil
}

// bindCurrencyCheck returns a function that reports whether the log has a limit in a currency.
func (f *previewFlags) bindCurrencyCheck(ctx context.Context) func(receipt.Currency) (bool, error) {
	return func(currency receipt.Currency) (bool, error) {
		if f.Policy == "" {
			return false, nil
		}
		state, err := fetchPublicState(ctx, f.Policy)
		return err == nil && state.HasLimitIn(currency), err
	}
}
