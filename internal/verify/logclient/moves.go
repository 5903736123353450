package logclient

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
)

// fetchNextEpochWithOwnURLs is fetchNextEpoch, but its policy keeps the URL of each party
// that has not moved. A URL that differs from the proof's is either the user's own or out
// of date, and only the log shows which.
func (c *Client) fetchNextEpochWithOwnURLs(ctx context.Context) (nextEpoch, error) {
	next, err := c.fetchNextEpoch(ctx)
	if next.policy == nil {
		return next, err
	}
	unmoved, err := epochs.ExtendPolicy(c.policy, next.proof, 0)
	if err != nil || bytes.Equal(unmoved.Text, next.policy.Text) {
		return nextEpoch{next.proof, unmoved}, err
	}
	moved, err := c.fetchMovedParties(ctx, next.proof)
	if err != nil {
		return nextEpoch{}, fmt.Errorf("%w: epoch %d has begun, but no party has proven who moved; if all have left, pass a current party's public URL with --from: %w", ErrUnusableEpoch, next.policy.Epoch, err)
	}
	next.policy, err = epochs.ExtendPolicy(c.policy, next.proof, moved)
	return next, err
}

// fetchMovedParties reads, from the tree of the verified proof, which parties its epoch moves.
func (c *Client) fetchMovedParties(ctx context.Context, proof epochs.Proof) (protocol.PartySet, error) {
	next, err := (&protocol.Membership{Epoch: c.policy.Epoch}).ParseEpochEntry(proof.Entry)
	if err != nil {
		return 0, err
	}
	checkpoint, err := c.policy.InspectCheckpoint(proof.Proof.Checkpoint)
	if err != nil {
		return 0, err
	}
	reader := c.addFallbackSources(next)
	if c.policy.Epoch == 0 {
		// The log has no addresses of epoch 0, but the proposal says whose have changed.
		return fetchFromAny(ctx, reader, Sources{}, func(ctx context.Context, source *party) (protocol.PartySet, error) {
			return reader.findProposedMoves(ctx, source, checkpoint.Checkpoint, next)
		})
	}
	entry, err := reader.fetchEntry(ctx, checkpoint.Checkpoint, c.policy.SwitchSize-1)
	if err != nil {
		return 0, err
	}
	current, err := (&protocol.Membership{Epoch: c.policy.Epoch - 1}).ParseEpochEntry(entry)
	if err != nil {
		return 0, err
	}
	return cosign.FindNewURLs(current, next), nil
}

// addFallbackSources returns a client that asks Options.EpochURLs and the parties of next
// after those of c, which may all have left.
func (c *Client) addFallbackSources(next *protocol.Membership) *Client {
	urls := slices.Clone(c.options.EpochURLs)
	for _, member := range next.Parties {
		urls = append(urls, member.PublicURL)
	}
	reader := *c
	reader.parties = slices.Clone(c.parties)
	for _, url := range urls {
		baseURL := strings.TrimRight(url, "/")
		if baseURL != "" && !slices.ContainsFunc(reader.parties, func(known *party) bool { return known.baseURL == baseURL }) {
			source := &party{name: url, baseURL: baseURL}
			source.recordFailure()
			reader.parties = append(reader.parties, source)
		}
	}
	return &reader
}

// findProposedMoves searches the proposals that source lists for one that proposes next. A false
// list cannot change the result, since all such proposals name the same parties.
func (c *Client) findProposedMoves(ctx context.Context, source *party, checkpoint receipt.Checkpoint, next *protocol.Membership) (protocol.PartySet, error) {
	list, err := c.fetchProposalList(ctx, source, checkpoint.Size)
	if err != nil {
		return 0, err
	}
	for _, index := range slices.Backward(list.Indexes) {
		run, err := c.fetchRun(ctx, checkpoint, index, nil)
		if err != nil {
			return 0, err
		}
		proposal, err := parseLoggedProposal(index, run)
		if err != nil {
			return 0, err
		} else if proposal == nil {
			continue
		}
		for _, operation := range proposal.Operations {
			switch {
			case operation.Epoch != next.Epoch || !reflect.DeepEqual(operation.Parties, &next.Parties):
			case operation.Kind == governance.KindChangeMembersV2:
				return protocol.AllParties, nil // That version does not say who moves.
			default:
				return operation.MovedParties, nil
			}
		}
	}
	return 0, fmt.Errorf("%w: the list of proposals lacks that of epoch %d", ErrInvalid, next.Epoch)
}
