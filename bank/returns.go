package bank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// ErrLapsedReturn means that a repeated return is not recorded, because its payout has been booked since. The call has recorded its other returns.
var ErrLapsedReturn = errors.New("was paid after its return")

// logPosition places a return among the entries of the log.
type logPosition struct {
	// Size covers every entry that had a receipt at the return. It is 0 in a journal of version 1.
	Size uint64    `json:"size"`
	Time time.Time `json:"time,omitzero"`
}

func (p logPosition) precedesPayout(payout *loggedPayout) bool {
	return payout.index >= p.Size && payout.getLogTime().After(p.Time)
}

// computePosition returns that of a new return, or nil if state has no quorum.
func (l *Ledger) computePosition(state *logclient.CurrentState) *logPosition {
	if state.Checkpoint == nil {
		return nil
	}
	// The earlier clock counts, so that a fast one does not keep replacements from being paid.
	return &logPosition{state.Checkpoint.Size, slices.MinFunc([]time.Time{l.getTime(), state.PartyTime}, time.Time.Compare).UTC()}
}

// ReturnOptions configures RecordReturnsWithOptions.
type ReturnOptions struct {
	// LogSize is 0 for new returns. To repeat returns after a restore, it is what
	// GetReturnLogSize gave for them then, so that their replacements stay payable. The ledger
	// may then lack a payout, whose batch was lost before it was booked, and never hands it over.
	// If the ledger may have listed the payout since, the return counts only if its batch omits the payout.
	LogSize uint64
	// EpochURLs and Timeout are as in AcceptOptions.
	EpochURLs []string
	Timeout   time.Duration
}

// RecordReturns is RecordReturnsWithOptions with the default options.
func (l *Ledger) RecordReturns(requestIDs ...string) (newCount int, err error) {
	return l.RecordReturnsWithOptions(context.Background(), ReturnOptions{}, requestIDs...)
}

// RecordReturnsWithOptions records that accepted payouts came back or were not executed. Each
// return permits one replacement that is logged after this call, so it asks the parties for
// the log's size. It records all or none, and returns how many were not recorded before.
// The exception is a repeated return whose payout has been paid since: see ErrLapsedReturn.
func (l *Ledger) RecordReturnsWithOptions(ctx context.Context, options ReturnOptions, requestIDs ...string) (newCount int, err error) {
	if err := l.updateIndex(); err != nil {
		return 0, err
	}
	requestIDs = slices.Compact(slices.Sorted(slices.Values(requestIDs)))
	newIDs := slices.DeleteFunc(requestIDs, l.isReturned)
	if len(newIDs) == 0 {
		return 0, nil
	}
	logOptions := logclient.Options{EpochURLs: options.EpochURLs, Timeout: options.Timeout}
	state, fetchErr, err := l.followLog(ctx, time.Time{}, logOptions)
	if err := cmp.Or(err, fetchErr); err != nil {
		return 0, fmt.Errorf("no return is recorded, because the parties have not proven the log's size; %s: %w", epochURLHint, err)
	}
	position := l.computePosition(state)
	if options.LogSize > position.Size {
		return 0, fmt.Errorf("the log size of the returns is %d, but the log has only %d entries", options.LogSize, position.Size)
	} else if options.LogSize > 0 {
		position = &logPosition{Size: options.LogSize}
	}
	view, err := l.openView(ctx, state, logOptions)
	if err != nil {
		return 0, err
	}
	defer view.closeLog()
	var records []record
	var lapses []error
	for _, requestID := range newIDs {
		paid, err := view.findReturnedPayment(requestID)
		if err != nil {
			return 0, l.index.discardIfCorrupt(err)
		}
		change := record{Returned: requestID, PrecedesAcceptance: paid == nil, Position: position}
		if paid == nil {
			if err := view.checkEarlyReturn(requestID, options.LogSize); err != nil {
				return 0, err
			}
		} else if paid.batch > 0 && options.LogSize > 0 && options.LogSize < l.getBatch(paid.batch).minReturnSize {
			if paid.batch <= l.lastBooked {
				records = append(records, record{LapsedReturn: requestID})
				lapses = append(lapses, fmt.Errorf("request_id %q %w, as far as this ledger can tell: it may have listed the payout since the log reached size %d, and its batch %d is booked; "+
					"its replacement could pay twice, so recall the payment, and record a return without --log-size only when the money is back; any other returns are recorded", requestID, ErrLapsedReturn, options.LogSize, paid.batch))
				continue
			}
			change.NeedsOmission = paid.batch
		}
		records = append(records, change)
	}
	return len(newIDs) - len(lapses), cmp.Or(l.commitRecords(records...), errors.Join(lapses...))
}

// findReturnedPayment is findPayment for a request ID without its receipt. Whether a line of the import stands for it depends on its log time.
func (v *logView) findReturnedPayment(requestID string) (*payment, error) {
	paid, err := v.findPayment(requestID, time.Time{})
	if err != nil || paid == nil || paid.batch > 0 {
		return paid, err
	}
	// A replacement names the logged ID, so a return under another spelling permits none.
	logged, err := v.findRequest(requestID)
	if err != nil {
		return nil, fmt.Errorf("no return is recorded, because the parties have not said whether request_id %q is in the log: %w", requestID, err)
	} else if logged == nil {
		return nil, fmt.Errorf("request_id %q matches the import but is not in the log, so no return is recorded; pass the ID as its receipt has it, with the same letter case and leading zeros", requestID)
	}
	entry, err := receipt.ParseRequestEntry(logged.Data)
	if err != nil {
		return paid, nil //nolint:nilerr // A cancellation has taken the ID, so no payout is logged under it.
	}
	return v.findPayment(requestID, getEntryTime(&entry))
}

// checkEarlyReturn fails unless a lost ledger can have recorded the return of requestID at logSize.
func (v *logView) checkEarlyReturn(requestID string, logSize uint64) error {
	if logSize == 0 {
		return fmt.Errorf("this ledger has not accepted request_id %.128q, so no return is recorded; `custody bank refuse` records that a payout is never paid; "+
			"to repeat a return of a lost ledger, pass its --log-size, or --log-size %d if you have stored none", requestID, v.openedSize)
	}
	entry, err := v.findRequest(requestID)
	if err != nil {
		return fmt.Errorf("no return is recorded, because the parties have not said whether request_id %.128q is in the log: %w", requestID, err)
	}
	if entry == nil || entry.Index >= logSize {
		return fmt.Errorf("this ledger has not accepted request_id %.128q, and the log of size %d lacks it, so no return is recorded; correct the ID or --log-size", requestID, logSize)
	}
	return nil
}

// GetReturnLogSize returns the size that the log had at the return of requestID, or 0 if the
// ledger has none.
func (l *Ledger) GetReturnLogSize(requestID string) uint64 { return l.returnedAt[requestID].Size }

// CheckReplaceable returns the reason why the return of requestID permits no further replacement: the ledger
// has since accepted one that has no return, or has refused the family. Of an imported payout, it knows
// only the family that the payout starts.
func (l *Ledger) CheckReplaceable(requestID string) (reason, err error) {
	if err := l.updateIndex(); err != nil {
		return nil, err
	}
	at, _, err := l.index.findLocation(computeKey(keyPayment, requestID))
	var payout receipt.Payout
	if err == nil && at.getBatch() > 0 {
		payout, err = l.readPayout(at)
	}
	if err != nil {
		return nil, l.index.discardIfCorrupt(err)
	}
	if batch := &l.batches[at.getBatch()]; slices.Contains(batch.lateReturnIDs, requestID) && !batch.isOmitted[requestID] && batch.Number > l.lastBooked {
		return fmt.Errorf("this ledger has listed the payout since that return, which counts only once --unbooked-batch %d has omitted it; if that batch is booked, the payout is paid, so recall it", batch.Number), nil
	}
	firstID := cmp.Or(payout.Replaces, requestID)
	members, err := l.findBatchedReplacements(firstID)
	if err != nil {
		return nil, l.index.discardIfCorrupt(err)
	}
	for _, memberID := range l.importedReplacements[getFamilyKey(firstID)] {
		members = append(members, &payment{requestID: memberID})
	}
	if reason := l.checkReturned(members); reason != nil {
		return fmt.Errorf("%w; if that payout came back, record the return of its ID", reason), nil
	}
	if refusedID := l.refusedIDs[getFamilyKey(firstID)]; refusedID != "" {
		return fmt.Errorf("this bank has refused payout %q and its replacements", refusedID), nil
	}
	return nil, nil
}
