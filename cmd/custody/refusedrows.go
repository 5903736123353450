package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// maxLogStateAge lets the conflicts of one file share a checkpoint.
const maxLogStateAge = 2 * time.Second

// refusalChecker shows from the public log that an expected row could not be signed when another payout got its
// request ID, or cannot be now if none has. It asks the parties nothing until a conflict needs it, and is safe for concurrent use.
type refusalChecker struct {
	mutex sync.Mutex
	// policy is the latest known one. The remaining fields are zero before the first lookup.
	policy     *receipt.Policy
	log        *logclient.Client
	checkpoint receipt.Checkpoint
	fetchedAt  time.Time
	// governanceState is that of checkpoint, or nil until it is needed.
	governanceState *governance.State
	// verdicts has those about logged IDs, which are final.
	verdicts map[refusalQuery]bool
}

type refusalQuery struct{ requestID, terms string }

func newRefusalChecker(policy *receipt.Policy) *refusalChecker {
	return &refusalChecker{policy: policy, verdicts: map[refusalQuery]bool{}}
}

func (c *refusalChecker) closeLog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.log != nil {
		c.log.Close()
	}
}

// bindContext returns a payoutfile.ReadOptions.IsRefusedByLog.
func (c *refusalChecker) bindContext(ctx context.Context) func(requestID, terms string) (bool, error) {
	return func(requestID, terms string) (bool, error) { return c.isRefused(ctx, requestID, terms) }
}

func (c *refusalChecker) updateState(ctx context.Context) error {
	state, err := fetchCurrentState(ctx, c.policy)
	if err != nil {
		return err
	}
	log, err := logclient.New(state.Policy, logclient.Options{})
	if err != nil {
		return err
	}
	if c.log != nil {
		c.log.Close()
	}
	c.policy, c.log, c.checkpoint, c.fetchedAt, c.governanceState = state.Policy, log, state.Checkpoint.Checkpoint, time.Now(), nil
	return nil
}

func (c *refusalChecker) isRefused(ctx context.Context, requestID, terms string) (isRefused bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	query := refusalQuery{requestID, terms}
	if verdict, isKnown := c.verdicts[query]; isKnown {
		return verdict, nil
	}
	if time.Since(c.fetchedAt) > maxLogStateAge {
		if err := c.updateState(ctx); err != nil {
			return false, err
		}
	}
	logged, err := c.log.FindRequest(ctx, requestID, c.checkpoint.Size)
	if err == nil && logged != nil && logged.Index >= c.checkpoint.Size {
		// An absence must hold up to that entry.
		if err = c.updateState(ctx); err == nil && logged.Index >= c.checkpoint.Size {
			err = errors.New("the current checkpoint does not cover the request yet")
		}
	}
	if err != nil {
		return false, err
	}
	row := payoutfile.ParseTerms(terms)
	if logged == nil {
		return c.isRefusedAt(ctx, &row, c.checkpoint.Size, &receipt.RequestEntry{TimestampMS: uint64(time.Now().UnixMilli())})
	}
	entry, err := receipt.ParseRequestEntry(logged.Data)
	if err == nil {
		isRefused, err = c.isRefusedAt(ctx, &row, logged.Index, &entry)
	}
	if err == nil {
		c.verdicts[query] = isRefused
	}
	return isRefused, err
}

// isRefusedAt judges row in place of the entry at index. entry has no key and no submitter if it is yet to be logged.
func (c *refusalChecker) isRefusedAt(ctx context.Context, row *receipt.Payout, index uint64, entry *receipt.RequestEntry) (bool, error) {
	if row.CheckDate(time.UnixMilli(int64(entry.TimestampMS))) != nil {
		return true, nil //nolint:nilerr // That error is the verdict.
	}
	if row.Replaces != "" {
		first, err := c.log.FindRequest(ctx, row.Replaces, c.checkpoint.Size)
		if err != nil || first == nil || first.Index >= index {
			return err == nil, err
		}
		// A replacement needs the key of its first payout.
		firstEntry, err := receipt.ParseRequestEntry(first.Data)
		if err != nil || string(firstEntry.KeyID) != row.KeyID {
			return err == nil, err
		}
	}
	if row.KeyID == string(entry.KeyID) {
		return false, nil
	}
	absentIDs, err := c.log.FindAbsentKeys(ctx, c.checkpoint.Size, []string{row.KeyID})
	if err != nil || len(absentIDs) > 0 || entry.SubmitterID == nil {
		return len(absentIDs) > 0, err
	}
	key, err := c.log.FetchKeyProof(ctx, row.KeyID)
	if err != nil || key.Proof.Index > index {
		return err == nil, err
	}
	if c.governanceState == nil {
		if c.governanceState, err = c.log.FetchGovernanceState(ctx, c.checkpoint, protocol.Digest{}); err != nil {
			return false, err
		}
	}
	submitter := c.governanceState.GetSubmitter(string(entry.SubmitterID))
	return submitter != nil && c.governanceState.LackedGrantAt(submitter, row.KeyID, entry.TimestampMS), nil
}
