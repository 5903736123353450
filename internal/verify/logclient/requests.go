package logclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// FindRequest returns the proven request entry of requestID, or nil if the tree of the given size has none. For nil, three
// parties, of which one is honest, have each signed that, or proven a cancellation or another spelling. It never permits a reissue.
// For a UUID, such a proof needs the party's signature, unless the rules of block version 5 exclude any second spelling.
func (c *Client) FindRequest(ctx context.Context, requestID string, size uint64) (*ChainEntry, error) {
	// One proof suffices, and a poll would wait for each party that has stopped.
	entry, err := fetchFromAny(ctx, c, Sources{}, func(ctx context.Context, source *party) (*ChainEntry, error) {
		owner, err := c.fetchOwner(ctx, source, requestID, size)
		if errors.Is(err, ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return owner.matchRequest(requestID), nil
	})
	if err == nil && entry != nil {
		return entry, nil
	}
	pollCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := fetchFromAll(pollCtx, c, func(ctx context.Context, source *party) (*ownerClaim, error) {
		owner, err := c.fetchOwnerOrAbsence(ctx, source, requestID, size)
		if err == nil && owner != nil && owner.matchRequest(requestID) != nil {
			cancel()
		}
		return owner, err
	})
	var failures []error
	var unsigned []*ownerClaim
	for witness, answer := range answers {
		switch owner := answer.Value; {
		case answer.Err != nil:
			failures = append(failures, answer.Err)
		case owner == nil:
		case owner.matchRequest(requestID) != nil:
			return owner.matchRequest(requestID), nil
		case !owner.isConclusive(requestID) && !c.isClaimSigned(owner, witness, requestID, size):
			unsigned = append(unsigned, owner)
		}
	}
	switch answerCount := len(answers) - len(failures); {
	case answerCount < protocol.WeakQuorum:
		return nil, fmt.Errorf("fewer than %d parties answered the lookup of request_id %q with a signed absence, which parties of the fourth version cannot do:\n%w",
			protocol.WeakQuorum, requestID, errors.Join(failures...))
	case answerCount-len(unsigned) >= protocol.WeakQuorum:
		return nil, nil
	}
	return nil, c.checkOnlySpelling(ctx, requestID, slices.MaxFunc(unsigned, func(a, b *ownerClaim) int { return cmp.Compare(a.Proof.Index, b.Proof.Index) }))
}

// checkOnlySpelling fails unless no request can have another spelling of the UUID of owner. Version 5 logs
// one entry for all spellings, but does not compare it with earlier entries.
func (c *Client) checkOnlySpelling(ctx context.Context, requestID string, owner *ownerClaim) error {
	checkpoint, err := c.VerifyCheckpoint(owner.Proof.Checkpoint)
	if err != nil {
		return err
	}
	start, err := c.FindLogStart(ctx, checkpoint.Checkpoint)
	if err == nil && !start.HasEarlyRequests && owner.Proof.Index > start.Version5Index {
		return nil
	}
	return errors.Join(fmt.Errorf("the log may have several spellings of request_id %q, and fewer than %d parties signed which spelling is logged; "+
		"parties of the fifth version cannot, so wait until they are upgraded, or check for a proxy in front of /lookup/", requestID, protocol.WeakQuorum), err)
}

// ProvenEntry is a log entry with its inclusion proof.
type ProvenEntry struct {
	Entry []byte
	Proof receipt.Proof
}

// matchRequest returns nil for a cancellation, and for another spelling of requestID.
func (p *ProvenEntry) matchRequest(requestID string) *ChainEntry {
	if p.Entry[0] != receipt.TypeRequest || string(receipt.ParseRequestID(p.Entry)) != requestID {
		return nil
	}
	return &ChainEntry{Index: p.Proof.Index, Data: p.Entry}
}

func (c *Client) verifyEntry(proven *ProvenEntry) error {
	checkpoint, err := c.VerifyCheckpoint(proven.Proof.Checkpoint)
	if err != nil {
		return err
	}
	return markInvalid(checkpoint.VerifyInclusion(proven.Proof.Index, receipt.HashLeaf(proven.Entry), proven.Proof.Hashes))
}

// escapeID also escapes dots, because "." and ".." are valid IDs.
func escapeID(id string) string { return strings.ReplaceAll(url.PathEscape(id), ".", "%2E") }

// fetchOwner returns the verified request or cancellation entry that has some spelling of requestID.
// For a UUID it asks source to sign the entry's index for size, and leaves that signature unverified.
func (c *Client) fetchOwner(ctx context.Context, source *party, requestID string, size uint64) (*ownerClaim, error) {
	path := "/lookup/request/" + escapeID(requestID)
	if receipt.IsUUID(requestID) {
		path += fmt.Sprintf("?size=%d", size)
	}
	body, err := c.fetchPath(ctx, source, path, maxLookupResponseSize)
	if err != nil {
		return nil, err
	}
	owner := new(ownerClaim)
	if err := json.Unmarshal(body, owner); err != nil {
		return nil, markInvalid(err)
	}
	if loggedID := string(receipt.ParseRequestID(owner.Entry)); loggedID == "" || receipt.CanonicalizeRequestID(loggedID) != receipt.CanonicalizeRequestID(requestID) {
		return nil, fmt.Errorf("%w: the entry has request_id %q, expected %q", ErrInvalid, loggedID, requestID)
	}
	return owner, c.verifyEntry(&owner.ProvenEntry)
}
