package submit

import (
	"context"
	"fmt"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// ReadGovernanceState returns the latest checkpoint of log, and the governance state that a
// proposal would meet after it. proposalDigest is that proposal's, or zero for a new one.
func ReadGovernanceState(ctx context.Context, log *logclient.Client, proposalDigest protocol.Digest) (*governance.State, receipt.Checkpoint, error) {
	target, err := audit.SelectTarget(ctx, log, nil)
	if err != nil {
		return nil, receipt.Checkpoint{}, err
	}
	checkpoint := target.Checkpoint.Checkpoint
	governanceState, err := log.FetchGovernanceState(ctx, checkpoint, proposalDigest)
	if err != nil {
		return nil, checkpoint, fmt.Errorf("read the proposals of the log: %w", err)
	}
	// An idle cluster has no block of this version after an upgrade, but its next block will be one.
	if governanceState.GetRulesVersion() < protocol.MinProposedBlockVersion {
		err = governanceState.StartRules(protocol.MinProposedBlockVersion)
	}
	return governanceState, checkpoint, err
}

// FetchGovernanceState is ReadGovernanceState for a caller that has a membership, and no trust policy.
func FetchGovernanceState(ctx context.Context, known *protocol.Membership) (*governance.State, error) {
	latest, err := logclient.FetchLatestMembership(ctx, known, logclient.Options{})
	if err != nil {
		return nil, err
	}
	text, err := setup.FetchPolicy(ctx, latest)
	if err != nil {
		return nil, err
	}
	policy, err := receipt.ParsePolicy(text)
	if err != nil {
		return nil, err
	}
	log, err := logclient.New(policy, logclient.Options{})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	governanceState, _, err := ReadGovernanceState(ctx, log, protocol.Digest{})
	return governanceState, err
}
