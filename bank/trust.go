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

const epochURLHint = "if their URLs have changed, pass a current one with --from"

// fetchStateFunc is the type of logclient.FetchCurrentState.
type fetchStateFunc func(context.Context, *receipt.Policy, time.Time, logclient.Options) (*logclient.CurrentState, error)

// followLog follows the epochs, learns the voids, and records both in the journal. fetchErr is
// the error of logclient.FetchCurrentState, with which state has only the last proven policy.
func (l *Ledger) followLog(ctx context.Context, notBefore time.Time, options logclient.Options) (state *logclient.CurrentState, fetchErr, err error) {
	policy, err := receipt.ParsePolicy([]byte(l.policyText))
	if err != nil {
		return nil, nil, fmt.Errorf("policy of the journal: %w", err)
	}
	state, fetchErr = l.fetchState(ctx, policy, notBefore, options)
	var records []record
	if state.Policy.Epoch > policy.Epoch {
		records = append(records, record{Policy: string(state.Policy.Text)})
	}
	if voids := mergeVoids(l.voids, state.Voids); !slices.Equal(voids, l.voids) {
		records = append(records, record{Voids: voids})
	}
	return state, fetchErr, l.commitRecords(records...)
}

// updateTrust is followLog for a run that decides receipts. quorumErr is the error that
// options.AllowWithoutQuorum overrode.
func (l *Ledger) updateTrust(ctx context.Context, options *AcceptOptions) (state *logclient.CurrentState, quorumErr, err error) {
	state, fetchErr, err := l.followLog(ctx, l.getTime().Add(-logclient.ClockTolerance), options.getLogOptions())
	switch {
	case err != nil:
		return nil, nil, err
	case fetchErr == nil:
		return state, nil, checkClock(state, l.getTime())
	case errors.Is(fetchErr, logclient.ErrConflictingEpochs), ctx.Err() != nil:
		return nil, nil, fetchErr
	case options.AllowWithoutQuorum:
		cause, _, _ := strings.Cut(strings.ToValidUTF8(fetchErr.Error(), "?"), "\n")
		return state, fetchErr, l.commitRecords(record{WithoutQuorum: cause})
	}
	return nil, nil, fmt.Errorf("the parties have not proven which payouts are void; %s: %w", epochURLHint, fetchErr)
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

// checkClock fails if three parties, and so an honest one, are ahead of now. A slow clock
// would accept an expired payout.
func checkClock(state *logclient.CurrentState, now time.Time) error {
	latest := uint64(now.Add(logclient.ClockTolerance).Unix())
	var ahead receipt.WitnessSet
	for _, cosignature := range state.Checkpoint.Cosignatures {
		if cosignature.Timestamp > latest {
			ahead = ahead.With(cosignature.Witness)
		}
	}
	if ahead.Count() < protocol.WeakQuorum && !state.PartyTime.After(now.Add(logclient.ClockTolerance)) {
		return nil
	}
	return fmt.Errorf("the local clock shows %s, which is more than %s behind those of the parties", now.UTC().Format(time.RFC3339), logclient.ClockTolerance)
}
