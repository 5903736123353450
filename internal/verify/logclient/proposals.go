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

// signatureRule says whether a list of proposals counts without its party's signature.
type signatureRule bool

const (
	requireSignature signatureRule = true
	ignoreSignature  signatureRule = false
)

// LoggedProposal is a proposal that took effect at the entry with Index.
type LoggedProposal struct {
	*governance.Proposal
	Index uint64
	Time  time.Time
}

// VisitProposals calls visit, in log order, with each proposal under checkpoint that took
// effect at firstIndex or later. It verifies their inclusion, and leaves their approvals to the audit.
// That none is missing is what three parties say. Their lists need no signature, because a monitor
// is upgraded before the parties are.
func (c *Client) VisitProposals(ctx context.Context, checkpoint receipt.Checkpoint, firstIndex uint64, visit func(*LoggedProposal) error) error {
	indexes, err := c.fetchAgreedProposalList(ctx, checkpoint.Size, ignoreSignature)
	if err != nil {
		return err
	}
	skippedCount, _ := slices.BinarySearch(indexes, firstIndex)
	for _, index := range indexes[skippedCount:] {
		proposal, err := c.fetchProposal(ctx, checkpoint, index)
		if err == nil && proposal != nil {
			err = visit(proposal)
		}
		if err != nil {
			return fmt.Errorf("proposal at index %d: %w", index, err)
		}
	}
	return nil
}

// fetchProposal returns nil if the entry at index is an epoch, rules or root entry.
func (c *Client) fetchProposal(ctx context.Context, checkpoint receipt.Checkpoint, index uint64) (*LoggedProposal, error) {
	entries, err := c.fetchWithFragments(ctx, checkpoint, index)
	if err != nil {
		return nil, err
	}
	entryType, timestampMS, err := receipt.ParseEntryHeader(entries[len(entries)-1])
	if err != nil || entryType != receipt.TypeApprovals {
		return nil, err
	}
	var data []byte
	for _, fragment := range entries[:len(entries)-1] {
		data = append(data, fragment[receipt.EntryHeaderSize:]...)
	}
	proposal, err := governance.ParseProposal(data)
	return &LoggedProposal{proposal, index, time.UnixMilli(int64(timestampMS)).UTC()}, err
}

// fetchEntry returns the entry at index, verified under checkpoint. It needs no tile.
func (c *Client) fetchEntry(ctx context.Context, checkpoint receipt.Checkpoint, index uint64) ([]byte, error) {
	return fetchFromAny(ctx, c, Sources{}, func(ctx context.Context, source *party) ([]byte, error) {
		entry, err := c.fetchPath(ctx, source, fmt.Sprintf("/entry/%d", index), maxEntrySize)
		if err != nil {
			return nil, err
		}
		proof, err := c.fetchProof(ctx, source, "inclusion", index, checkpoint.Size)
		if err != nil {
			return nil, err
		}
		return entry, markInvalid(checkpoint.VerifyInclusion(index, receipt.HashLeaf(entry), proof))
	})
}

// fetchAgreedProposalList returns the list that at least three parties give.
func (c *Client) fetchAgreedProposalList(ctx context.Context, size uint64, rule signatureRule) ([]uint64, error) {
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]uint64, error) {
		list, err := c.fetchProposalList(ctx, source, size)
		// A party signs with its latest key, whatever the epoch of size.
		if err == nil && rule == requireSignature && !list.IsSignedBy(c.policy.Witnesses[source.witness].Key.PublicKey, c.policy.Log.Name, size) {
			err = fmt.Errorf("%w: the proposal list of size %d lacks the party's signature", ErrInvalid, size)
		}
		return list.Indexes, err
	})
	return selectList(c.policy, "proposal", answers, func(a, b uint64) bool { return a == b })
}

func (c *Client) fetchProposalList(ctx context.Context, source *party, size uint64) (cosign.ProposalList, error) {
	return fetchWhenPublished[cosign.ProposalList](ctx, c, source, fmt.Sprintf("/proposals/%d", size))
}

// fetchWhenPublished waits for source to publish the size in path, which under load is a moment
// after the first party has.
func fetchWhenPublished[Statement cosign.ProposalList | cosign.Absence | governance.Summary | governance.Statement | keyPage](ctx context.Context, c *Client, source *party, path string) (statement Statement, err error) {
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
