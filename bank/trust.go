package bank

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// fetchStateFunc is the type of logclient.FetchCurrentState.
type fetchStateFunc func(context.Context, *receipt.Policy, time.Time, logclient.Options) (*logclient.CurrentState, error)

// updateTrust follows the epochs, learns the voids, and records both in the journal. It
// returns the latest proven policy, and sets result.QuorumErr.
func (l *Ledger) updateTrust(ctx context.Context, options *AcceptOptions, result *Result) (*receipt.Policy, error) {
	policy, err := receipt.ParsePolicy([]byte(l.policyText))
	if err != nil {
		return nil, fmt.Errorf("policy of the journal: %w", err)
	}
	state, fetchErr := l.fetchState(ctx, policy, l.getTime().Add(-logclient.ClockTolerance), logclient.Options{EpochURLs: options.EpochURLs, Timeout: options.Timeout})
	var records []record
	if state.Policy.Epoch > policy.Epoch {
		records = append(records, record{Policy: string(state.Policy.Text)})
	}
	if voids := mergeVoids(l.voids, state.Voids); !slices.Equal(voids, l.voids) {
		records = append(records, record{Voids: voids})
	}
	switch {
	case fetchErr == nil:
		err = checkClock(state.Checkpoint, l.getTime())
	case errors.Is(fetchErr, logclient.ErrConflictingEpochs), ctx.Err() != nil:
		err = fetchErr
	case options.AllowWithoutQuorum:
		cause, _, _ := strings.Cut(strings.ToValidUTF8(fetchErr.Error(), "?"), "\n")
		records, result.QuorumErr = append(records, record{WithoutQuorum: cause}), fetchErr
	default:
		err = fmt.Errorf("the parties have not proven which payouts are void; if their URLs have changed, pass a current one with --from: %w", fetchErr)
	}
	return state.Policy, errors.Join(err, l.commitRecords(records...))
}

// mergeVoids keeps the earliest void of each submitter, so the ledger never forgets one.
func mergeVoids(known, fetched governance.Voids) governance.Voids {
	merged := slices.Clone(known)
	for _, void := range fetched {
		position := slices.IndexFunc(merged, func(other governance.Void) bool { return other.SubmitterID == void.SubmitterID })
		if position < 0 {
			merged = append(merged, void)
		} else if void.SinceMS < merged[position].SinceMS {
			merged[position] = void
		}
	}
	return merged
}

// checkClock fails if three cosigners, and so an honest one, are ahead of now. A slow clock
// would accept an old checkpoint and an expired payout, and would date a return too early.
func checkClock(checkpoint *receipt.SignedCheckpoint, now time.Time) error {
	latest := uint64(now.Add(logclient.ClockTolerance).Unix())
	var ahead receipt.WitnessSet
	for _, cosignature := range checkpoint.Cosignatures {
		if cosignature.Timestamp > latest {
			ahead = ahead.With(cosignature.Witness)
		}
	}
	if ahead.Count() < protocol.WeakQuorum {
		return nil
	}
	return fmt.Errorf("the local clock shows %s, which is more than %s behind those of the parties", now.UTC().Format(time.RFC3339), logclient.ClockTolerance)
}
