package logclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

const (
	maxProposalListSize = 8 << 20
	publicationDelay    = 100 * time.Millisecond
)

// LoggedProposal is a proposal that took effect at the entry with Index.
type LoggedProposal struct {
	*governance.Proposal
	Index uint64
	Time  time.Time
}

// VisitProposals calls visit, in log order, with each proposal under checkpoint that took
// effect at firstIndex or later. It verifies their inclusion, and leaves their approvals to the audit.
// That none is missing is what three parties have signed, of which one is honest.
func (c *Client) VisitProposals(ctx context.Context, checkpoint receipt.Checkpoint, firstIndex uint64, visit func(*LoggedProposal) error) error {
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]uint64, error) {
		return c.fetchLaterProposals(ctx, source, checkpoint.Size, firstIndex)
	})
	indexes, err := selectList(c.policy, "proposal", answers, isEqual)
	if err != nil {
		return err
	}
	return c.visitRuns(ctx, checkpoint, indexes, func(index uint64, run [][]byte) error {
		proposal, err := parseLoggedProposal(index, run)
		if err == nil && proposal != nil {
			err = visit(proposal)
		}
		if err != nil {
			return fmt.Errorf("proposal at index %d: %w", index, err)
		}
		return nil
	})
}

// laterProposals is the JSON of GET /proposals/<size>?from=. A party of the fourth version
// ignores the parameter, and answers with a cosign.ProposalList instead of a Statement.
type laterProposals struct {
	governance.Statement
	Indexes []uint64
}

// fetchLaterProposals returns the indexes from firstIndex on, if source has signed them for size.
func (c *Client) fetchLaterProposals(ctx context.Context, source *party, size, firstIndex uint64) ([]uint64, error) {
	answer, err := fetchWhenPublished[laterProposals](ctx, c, source, fmt.Sprintf("/proposals/%d?from=%d", size, firstIndex))
	if err != nil {
		return nil, err
	}
	cosignerKey, origin := c.policy.Witnesses[source.witness].Key.PublicKey, c.policy.Log.Name
	if answer.State != nil && answer.IsSignedBy(cosignerKey, origin, size, governance.FormatProposalsView(firstIndex)) {
		var list indexList
		err := json.Unmarshal(answer.State, &list)
		return list.Indexes, markInvalid(err)
	}
	if list := (cosign.ProposalList{Indexes: answer.Indexes, Signature: answer.Signature}); !list.IsSignedBy(cosignerKey, origin, size) {
		return nil, fmt.Errorf("%w: the proposal list of size %d from index %d lacks the party's signature", ErrInvalid, size, firstIndex)
	}
	return slices.DeleteFunc(answer.Indexes, func(index uint64) bool { return index < firstIndex }), nil
}

// parseLoggedProposal returns nil if the entry at index, which ends run, is an epoch, rules or root entry.
func parseLoggedProposal(index uint64, run [][]byte) (*LoggedProposal, error) {
	entryType, timestampMS, err := receipt.ParseEntryHeader(run[len(run)-1])
	if err != nil || entryType != receipt.TypeApprovals {
		return nil, err
	}
	var data []byte
	for _, fragment := range run[:len(run)-1] {
		data = append(data, fragment[receipt.EntryHeaderSize:]...)
	}
	proposal, err := governance.ParseProposal(data)
	return &LoggedProposal{proposal, index, time.UnixMilli(int64(timestampMS)).UTC()}, err
}

// fetchAgreedProposalList returns the list that at least three parties have signed.
func (c *Client) fetchAgreedProposalList(ctx context.Context, size uint64) ([]uint64, error) {
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]uint64, error) {
		list, err := c.fetchProposalList(ctx, source, size)
		// A party signs with its latest key, whatever the epoch of size.
		if err == nil && !list.IsSignedBy(c.policy.Witnesses[source.witness].Key.PublicKey, c.policy.Log.Name, size) {
			err = fmt.Errorf("%w: the proposal list of size %d lacks the party's signature", ErrInvalid, size)
		}
		return list.Indexes, err
	})
	return selectList(c.policy, "proposal", answers, isEqual)
}

func (c *Client) fetchProposalList(ctx context.Context, source *party, size uint64) (cosign.ProposalList, error) {
	return fetchWhenPublished[cosign.ProposalList](ctx, c, source, fmt.Sprintf("/proposals/%d", size))
}

func isEqual[Value comparable](a, b Value) bool { return a == b }

// fetchWhenPublished waits for source to publish the size in path, which under load is a moment
// after the first party has.
func fetchWhenPublished[Statement cosign.ProposalList | cosign.Absence | governance.Summary | governance.Statement | laterProposals](ctx context.Context, c *Client, source *party, path string) (statement Statement, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for {
		body, err := c.fetchPath(ctx, source, path, maxProposalListSize)
		if err == nil {
			err = json.Unmarshal(body, &statement)
			return statement, markInvalid(err)
		}
		if !errors.Is(err, ErrNotFound) || wait.SleepFor(ctx, publicationDelay) != nil {
			return statement, err
		}
	}
}
