package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// publicLedger is the governance state under the latest checkpoint.
type publicLedger struct {
	*governance.Ledger
	log        *logclient.Client
	checkpoint receipt.Checkpoint
}

func fetchPublicLedger(ctx context.Context, policyPath string) (*publicLedger, error) {
	log, err := createLogClient(ctx, policyPath)
	if err != nil {
		return nil, err
	}
	ledger, checkpoint, err := submit.ReadLedger(ctx, log)
	if err != nil {
		return nil, err
	}
	return &publicLedger{ledger, log, checkpoint}, nil
}

// checkDerivedKey returns an error unless a party proves that the key exists.
func (l *publicLedger) checkDerivedKey(ctx context.Context, keyID string) error {
	_, err := l.log.FetchKeyProof(ctx, keyID)
	if errors.Is(err, logclient.ErrNotFound) {
		return errors.New("no party has a proof that it exists")
	}
	return err
}

// maxCheckedDerivedKeys bounds the lookups for one proposal.
const maxCheckedDerivedKeys = 256

// checkDerivedKeys looks up the derived keys that proposal names, and returns the number that it omits.
func (l *publicLedger) checkDerivedKeys(ctx context.Context, proposal *governance.Proposal) (omittedCount int, err error) {
	keyIDs := l.ListDerivedKeyIDs(proposal)
	checkedCount := min(len(keyIDs), maxCheckedDerivedKeys)
	for _, keyID := range keyIDs[:checkedCount] {
		if err := l.checkDerivedKey(ctx, keyID); err != nil {
			return 0, fmt.Errorf("key %q: %w", keyID, err)
		}
	}
	return len(keyIDs) - checkedCount, nil
}

func fetchPayoutCheck(ctx context.Context, policyPath, submitterID string) (governance.PayoutCheck, error) {
	ledger, err := fetchPublicLedger(ctx, policyPath)
	if err != nil {
		return nil, err
	}
	keys, err := ledger.log.ListKeys(ctx, ledger.checkpoint)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if _, err := ledger.ActivateKey(key.KeyID, [32]byte(key.PublicKey), 0); err != nil {
			return nil, err
		}
	}
	return ledger.NewPayoutCheck(submitterID, func(keyID string) error { return ledger.checkDerivedKey(ctx, keyID) })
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

// fetchPreviewLedger returns nil without a policy.
func (f *previewFlags) fetchPreviewLedger(ctx context.Context) (ledger *publicLedger, err error) {
	if f.Policy != "" {
		ledger, err = fetchPublicLedger(ctx, f.Policy)
	}
	return ledger, err
}

// previewProposal returns an error if the cluster would reject proposal now, and otherwise a
// line for the operator. The log has no rejections, so it asks the replicas of membership for
// one. membership is nil for a new proposal, which nobody can have submitted.
func previewProposal(ctx context.Context, ledger *publicLedger, proposal *governance.Proposal, membership *protocol.Membership) (string, error) {
	if ledger == nil {
		return "Not checked against the cluster, where one unknown name rejects the whole proposal. Pass --policy to check.", nil
	}
	quorum, err := ledger.PreviewProposal(uint64(time.Now().UnixMilli()), proposal)
	omittedCount := 0
	if err == nil {
		omittedCount, err = ledger.checkDerivedKeys(ctx, proposal)
	}
	if err == nil && membership != nil {
		queryCtx, cancel := context.WithTimeout(ctx, decisionQueryTimeout)
		defer cancel()
		err = submit.CheckUndecided(queryCtx, membership, proposal)
	}
	prefix := fmt.Sprintf("Checked against the log at %d entries", ledger.checkpoint.Size)
	if omittedCount > 0 {
		prefix += fmt.Sprintf(", except whether %d of its derived keys exist", omittedCount)
	}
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
		ledger, err := fetchPublicLedger(ctx, f.Policy)
		return err == nil && ledger.HasLimitIn(currency), err
	}
}
