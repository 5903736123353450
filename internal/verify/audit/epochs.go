package audit

import (
	"context"
	"fmt"

	"github.com/purlane/custody/internal/verify/logclient"
)

// restoreEpoch returns a client whose policy has at least the epoch of the saved entries. It also
// requests the proofs from that epoch's parties, since those of the client may all have left.
func (s *scanner) restoreEpoch(ctx context.Context, client *logclient.Client) (*logclient.Client, error) {
	governanceState := s.checker.governance.GetGovernanceState()
	if governanceState == nil || governanceState.GetMembership().Epoch <= client.GetPolicy().Epoch {
		return client, nil
	}
	membership := governanceState.GetMembership()
	var publicURLs []string
	for _, party := range membership.Parties {
		publicURLs = append(publicURLs, party.PublicURL)
	}
	epochClient, err := client.WithPolicy(client.GetPolicy(), publicURLs...)
	if err != nil {
		return nil, err
	}
	if s.checker.policy, err = epochClient.FetchPolicyOfEpoch(ctx, membership.Epoch); err != nil {
		return nil, err
	}
	if err := s.checker.checkWitnesses(membership); err != nil {
		return nil, err
	}
	return client.WithPolicy(s.checker.policy)
}

// verifyCheckpointInEpoch verifies s.checkpoint with the keys of the epoch that the last entry has
// started. It must succeed before that entry is saved, since a later run trusts the saved checkpoint.
func (s *scanner) verifyCheckpointInEpoch(ctx context.Context) (err error) {
	policy, epoch := s.client.GetPolicy(), s.checker.governance.GetGovernanceState().GetMembership().Epoch
	if epoch > policy.Epoch {
		if policy, err = s.client.FetchPolicyOfEpoch(ctx, epoch); err != nil {
			return err
		}
	}
	if _, err := policy.VerifyCheckpoint(s.checkpoint.Note); err != nil {
		return fmt.Errorf("verify the checkpoint with the keys of epoch %d: %w", policy.Epoch, err)
	}
	return nil
}
