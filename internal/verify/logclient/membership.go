package logclient

import (
	"context"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// FetchMembershipHistory returns the last proven membership with all earlier ones. It may be out of
// date, and epoch 0 has no addresses. One party that serves the log suffices, even without a quorum.
func FetchMembershipHistory(ctx context.Context, policy *receipt.Policy, options Options) (*protocol.Membership, error) {
	// Asking both the user's URLs and the proven ones needs no proof of who moved.
	options.EpochURLs = slices.Concat(options.EpochURLs, listWitnessURLs(policy))
	policy, _, err := followEpochs(ctx, policy, options, (*Client).fetchNextEpoch)
	if err != nil {
		return nil, err
	}
	client, err := New(policy, options)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	genesis, err := client.addFallbackSources(&protocol.Membership{}).fetchGenesis(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the keys of epoch 0 from the log: %w", err)
	}
	for i := range genesis.Parties {
		genesis.Parties[i].PublicURL = policy.Witnesses[i%len(policy.Witnesses)].URL // A proof may come from any URL.
	}
	latest, err := FetchLatestMembership(ctx, genesis, options)
	if err == nil && latest.Epoch < policy.Epoch {
		return nil, fmt.Errorf("epoch %d has begun, but no URL has served /epochs/%d", policy.Epoch, latest.Epoch+1)
	}
	return latest, err
}

func listWitnessURLs(policy *receipt.Policy) (urls []string) {
	for _, witness := range policy.Witnesses {
		if witness.URL != "" {
			urls = append(urls, witness.URL)
		}
	}
	return urls
}

// fetchGenesis reads entry 0 under any published checkpoint, which may be of an earlier epoch.
func (c *Client) fetchGenesis(ctx context.Context) (*protocol.Membership, error) {
	checkpoint, err := fetchFromAny(ctx, c, Sources{}, c.fetchCheckpoint)
	if err != nil {
		return nil, err
	}
	entry, err := c.fetchEntry(ctx, checkpoint.Checkpoint, 0)
	if err != nil {
		return nil, err
	}
	var checker governance.Checker
	if err := checker.CheckEntry(entry); err != nil {
		return nil, err
	}
	return checker.GetGovernanceState().GetMembership(), nil
}
