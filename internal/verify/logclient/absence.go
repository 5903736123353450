package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

// ownerClaim is the proven entry that one party returns for a request ID.
type ownerClaim struct {
	ProvenEntry
	// Signature covers the entry's index. Parties of the fifth version and earlier omit it.
	Signature []byte
}

func (c *Client) isClaimSigned(claim *ownerClaim, witness int, requestID string, size uint64) bool {
	statement := governance.Statement{State: strconv.AppendUint(nil, claim.Proof.Index, 10), Signature: claim.Signature}
	return statement.IsSignedBy(c.policy.Witnesses[witness].Key.PublicKey, c.policy.Log.Name, size, governance.FormatOwnerView(requestID))
}

// isConclusive reports whether the proof alone shows that the entry owns requestID.
func (p *ProvenEntry) isConclusive(requestID string) bool {
	return protocol.IsConclusiveOwner(p.Entry, []byte(requestID))
}

// ProveRequestID returns the request or cancellation entry that owns requestID, in any spelling and
// at any index. Otherwise it returns a quorum of parties that have signed that the tree of checkpoint
// has none. A party that is behind, fails or only answers 404 is not among them.
//
// An entry that another spelling could outrank needs the signatures of three parties, or else a scan of the log.
func (c *Client) ProveRequestID(ctx context.Context, requestID string, checkpoint receipt.Checkpoint) (owner *ProvenEntry, absentAt receipt.WitnessSet, err error) {
	// Under load, an entry is published a moment after the parties have it.
	for start := time.Now(); ; {
		if owner, absentAt, err = c.pollOwners(ctx, requestID, checkpoint); err == nil || time.Since(start) > c.timeout || wait.SleepFor(ctx, c.timeout/20) != nil {
			return owner, absentAt, err
		}
	}
}

func (c *Client) pollOwners(ctx context.Context, requestID string, checkpoint receipt.Checkpoint) (owner *ProvenEntry, absentAt receipt.WitnessSet, err error) {
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) (*ownerClaim, error) {
		return c.fetchOwnerOrAbsence(ctx, source, requestID, checkpoint.Size)
	})
	var failures []error
	var claimed []*ProvenEntry
	claimCounts, signatureCounts := map[uint64]int{}, map[uint64]int{}
	for witness, answer := range answers {
		switch claim := answer.Value; {
		case answer.Err != nil:
			failures = append(failures, fmt.Errorf("%s: %w", c.policy.Witnesses[witness].Name, answer.Err))
		case claim == nil:
			absentAt = absentAt.With(witness)
		case claim.isConclusive(requestID):
			return &claim.ProvenEntry, 0, nil
		default:
			claimed = append(claimed, &claim.ProvenEntry)
			claimCounts[claim.Proof.Index]++
			if c.isClaimSigned(claim, witness, requestID, checkpoint.Size) {
				signatureCounts[claim.Proof.Index]++
			}
		}
	}
	slices.SortFunc(claimed, func(a, b *ProvenEntry) int {
		return compareOwners(requestID, ChainEntry{a.Proof.Index, a.Entry}, ChainEntry{b.Proof.Index, b.Entry})
	})
	for _, candidate := range claimed {
		if signatureCounts[candidate.Proof.Index] >= protocol.WeakQuorum {
			return candidate, 0, nil
		}
	}
	if c.hasIntersectingQuorum(absentAt) {
		return nil, absentAt, nil
	}
	for _, candidate := range claimed {
		if claimCounts[candidate.Proof.Index] >= protocol.WeakQuorum {
			if err := c.checkOwnerByScan(ctx, requestID, candidate, checkpoint); err != nil {
				return nil, 0, fmt.Errorf("fewer than %d parties signed that entry %d owns request_id %q, and a scan of the log does not confirm it: %w",
					protocol.WeakQuorum, candidate.Proof.Index, requestID, err)
			}
			return candidate, 0, nil
		}
	}
	return nil, 0, fmt.Errorf("the parties have not proven which entry owns request_id %q, and only %d signed that they lack one, which is not a quorum:\n%w",
		requestID, absentAt.Count(), errors.Join(failures...))
}

func compareOwners(requestID string, a, b ChainEntry) int {
	return cmp.Or(cmp.Compare(protocol.RankOwner(a.Data, []byte(requestID)), protocol.RankOwner(b.Data, []byte(requestID))), cmp.Compare(a.Index, b.Index))
}

var errScanComplete = errors.New("no later entry can have the request ID")

// checkOwnerByScan fails if an entry under checkpoint outranks candidate, or if candidate is a cancellation that a
// signing request for requestID might not find. From block version 5 on, at most one entry is logged for all
// spellings. If that is candidate, the scan ends where that version starts.
func (c *Client) checkOwnerByScan(ctx context.Context, requestID string, candidate *ProvenEntry, checkpoint receipt.Checkpoint) error {
	canonicalID, loggedID := receipt.CanonicalizeRequestID(requestID), string(receipt.ParseRequestID(candidate.Entry))
	var hasVersion5 bool
	err := c.ScanLog(ctx, checkpoint, 0, checkpoint.Size, func(firstIndex uint64, entries [][]byte) error {
		for offset, data := range entries {
			logged := ChainEntry{firstIndex + uint64(offset), data}
			hasVersion5 = hasVersion5 || startsVersion5(data)
			if hasVersion5 && logged.Index < candidate.Proof.Index {
				return errScanComplete
			}
			if id := string(receipt.ParseRequestID(data)); receipt.CanonicalizeRequestID(id) == canonicalID &&
				compareOwners(requestID, logged, ChainEntry{candidate.Proof.Index, candidate.Entry}) < 0 {
				return fmt.Errorf("entry %d, with the spelling %q, takes precedence", logged.Index, id)
			}
		}
		return nil
	})
	switch {
	case errors.Is(err, errScanComplete):
		return nil
	case err == nil && candidate.Entry[0] == receipt.TypeCancellation && loggedID != requestID && (!hasVersion5 || loggedID != canonicalID):
		return fmt.Errorf("that cancellation precedes block version 5, and covers only the spelling %q", loggedID)
	}
	return err
}

// fetchOwnerOrAbsence is fetchOwner, but returns nil without an error if source has signed that the tree of the given size lacks requestID.
func (c *Client) fetchOwnerOrAbsence(ctx context.Context, source *party, requestID string, size uint64) (*ownerClaim, error) {
	owner, err := c.fetchOwner(ctx, source, requestID, size)
	if !errors.Is(err, ErrNotFound) {
		return owner, err
	}
	absence, err := fetchWhenPublished[cosign.Absence](ctx, c, source, fmt.Sprintf("/absence/%d/%s", size, escapeID(requestID)))
	if err == nil && !absence.IsSignedBy(c.policy.Witnesses[source.witness].Key.PublicKey, c.policy.Log.Name, size, requestID) {
		err = fmt.Errorf("%w: the statement of absence lacks the party's signature", ErrInvalid)
	}
	return nil, err
}
