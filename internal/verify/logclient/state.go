package logclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// FetchPublicState returns the result of all proposals under checkpoint, and possibly of later ones.
// It costs one request to each party. Three parties have signed the result, of which one is honest.
//
// If no three agree, as parties of an earlier version cannot, it verifies every proposal instead.
func (c *Client) FetchPublicState(ctx context.Context, checkpoint receipt.Checkpoint) (*governance.PublicState, error) {
	state, err := c.FetchSignedState(ctx, checkpoint.Size)
	if _, isUnknown := errors.AsType[*protocol.UnknownRulesError](err); err == nil || isUnknown {
		return state, err
	}
	governanceState, err := c.ReplayGovernance(ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	return governanceState.GetPermissions().BuildState(), nil
}

// FetchSignedState is FetchPublicState, but fails instead of reading the proposals.
func (c *Client) FetchSignedState(ctx context.Context, size uint64) (*governance.PublicState, error) {
	agreed, err := c.fetchAgreedState(ctx, size, governance.PublicStateView, "")
	if err != nil {
		return nil, err
	}
	state := new(governance.PublicState)
	if err := json.Unmarshal(agreed, state); err != nil {
		return nil, err
	}
	if state.RulesVersion > protocol.MaxBlockVersion {
		return nil, fmt.Errorf("the log has %w", &protocol.UnknownRulesError{BlockVersion: state.RulesVersion})
	}
	return state, nil
}

// FetchGovernanceState returns the submitters, grants, freezes, limits and voids under checkpoint, and possibly later ones.
// All keys of the governance state are pending, and it knows no spending. Of the applied proposals it need only know that
// with proposalDigest, which may be zero. Its cost, its trust and its fallback are those of FetchPublicState.
//
// It also replays the proposals if it cannot use the signed state: a proxy has asked about another proposal, or newer
// parties have another encoding. The replay trusts no more than the state does, and reports unknown rules as such.
func (c *Client) FetchGovernanceState(ctx context.Context, checkpoint receipt.Checkpoint, proposalDigest protocol.Digest) (*governance.State, error) {
	var state governance.FullState
	agreed, err := c.fetchAgreedState(ctx, checkpoint.Size, governance.FullStateView, "&proposal="+proposalDigest.String())
	if err == nil && json.Unmarshal(agreed, &state) == nil && bytes.Equal(state.Proposal, proposalDigest[:]) {
		if governanceState, err := state.BuildState(); err == nil {
			return governanceState, nil
		}
	}
	return c.ReplayGovernance(ctx, checkpoint)
}

// fetchAgreedState returns the State that three parties have signed. parameters continues the query.
func (c *Client) fetchAgreedState(ctx context.Context, size uint64, view governance.StateView, parameters string) (json.RawMessage, error) {
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]json.RawMessage, error) {
		state, err := fetchStatement[json.RawMessage](ctx, c, source, fmt.Sprintf("/proposals/%d?view=%s%s", size, view, parameters), size, view)
		return []json.RawMessage{state}, err
	})
	agreed, err := selectList(c.policy, "state", answers, slices.Equal)
	if err != nil {
		return nil, err
	}
	return agreed[0], nil
}

// errUnsigned reports a party that ignores the query for a signed statement, as those of an earlier version do.
var errUnsigned = errors.New("the party does not sign this statement")

// fetchStatement returns the State at path, if source has signed it for size and view.
func fetchStatement[State json.RawMessage | indexList | protocol.HeadPage | keyPage](ctx context.Context, c *Client, source *party, path string, size uint64, view governance.StateView) (state State, err error) {
	statement, err := fetchWhenPublished[governance.Statement](ctx, c, source, path)
	if err != nil {
		return state, err
	}
	if statement.State == nil {
		return state, errUnsigned
	}
	if !statement.IsSignedBy(c.policy.Witnesses[source.witness].Key.PublicKey, c.policy.Log.Name, size, view) {
		return state, fmt.Errorf("%w: the state of size %d lacks the party's signature", ErrInvalid, size)
	}
	err = json.Unmarshal(statement.State, &state)
	return state, markInvalid(err)
}
