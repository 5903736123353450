package bank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

// RecordRefusals records that this bank never pays the payouts of receipts, nor any member of
// their families. It records all or none, and fails if a member is accepted and not returned.
// It ignores options.ReportDecision.
//
// A new refusal is committed with an empty batch. Once the payment system has taken that, no
// backup without the refusal runs, and only then may the bank confirm it. The results are the
// first payouts' IDs, and all batches above options.LastBatch.
func (l *Ledger) RecordRefusals(ctx context.Context, receipts io.Reader, options AcceptOptions) (firstIDs []string, batches []Batch, err error) {
	var result Result
	view, err := l.startRun(ctx, &options, &result)
	if err != nil {
		return nil, nil, err
	}
	defer view.closeLog()
	isListed, search := map[string]bool{}, newReplacementSearch(view)
	var failedIDs []string
	var lineErr error
	err = receiptfile.VerifyLines(ctx, view.verifier, receipts, func(line *receiptfile.Line) error {
		firstID, err := view.checkRefusal(line)
		if err != nil {
			lineErr = cmp.Or(lineErr, fmt.Errorf("line %d: %w", line.Number, err))
			if firstID == "" {
				return lineErr
			}
			if l.hasPendingRefusal[getFamilyKey(firstID)] {
				failedIDs = append(failedIDs, firstID)
			}
			return nil
		}
		isListed[firstID] = true
		return search.addFamily(firstID, &line.Receipt)
	})
	if err = cmp.Or(err, lineErr); err == nil && len(isListed) == 0 {
		err = errors.New("the file contains no receipt")
	}
	if len(failedIDs) > 0 {
		err = errors.Join(err, l.commitRecords(record{FailedRefusals: failedIDs}))
	}
	if err != nil {
		return nil, nil, l.index.discardIfCorrupt(err)
	}
	firstIDs = slices.Sorted(maps.Keys(isListed))
	newIDs := slices.DeleteFunc(slices.Clone(firstIDs), func(firstID string) bool { return l.isRefused(getFamilyKey(firstID)) })
	if err := search.checkFamilies(options.HasNoUnknownReplacements); err != nil {
		err = fmt.Errorf("%w; then repeat this refusal, and until then the ledger accepts no payout of these families", l.index.discardIfCorrupt(err))
		return nil, nil, errors.Join(err, l.commitRecords(record{PendingRefusals: newIDs}))
	}
	if len(newIDs) == 0 {
		return firstIDs, result.Batches, nil
	}
	batch, err := l.commitEmptyBatch(record{Refused: newIDs})
	if err != nil {
		return nil, nil, err
	}
	return firstIDs, append(result.Batches, batch), nil
}

// awaitsRefusals reports whether the refusal of payout's family has stopped. For a successor,
// any family from before its import may then be among the refusals that it has yet to repeat.
func (j *journal) awaitsRefusals(payout *loggedPayout) bool {
	return len(j.hasPendingRefusal) > 0 && (j.hasPendingRefusal[payout.getFamilyKey()] || j.batches[0].Number > 0 && !j.mayFollowImport(payout.firstLogTime))
}

// checkRefusal returns the ID of the first payout of line's family. It has both results only if a member is paid.
func (v *logView) checkRefusal(line *receiptfile.Line) (firstID string, err error) {
	if line.Err != nil {
		return "", line.Err
	}
	if line.Cancellation != nil {
		return "", errors.New("a cancellation is not a payout")
	}
	payout, err := parseLoggedPayout(&line.Receipt)
	if err != nil {
		// No ledger pays an opaque message, but its ID can be among the imported ones.
		payout = &loggedPayout{Payout: receipt.Payout{RequestID: line.Receipt.RequestID, KeyID: line.Receipt.KeyID}}
		if payout.entry, err = receipt.ParseRequestEntry(line.Receipt.Entry); err != nil {
			return "", err
		}
		payout.firstLogTime = payout.getLogTime()
	}
	members, err := v.findPaidMembers(payout)
	if err != nil {
		return "", err
	}
	own, err := v.findPayment(payout.RequestID, payout.getLogTime())
	if err != nil {
		return "", err
	}
	if own != nil {
		members = append(members, own)
	}
	return payout.getFirstID(), v.ledger.checkReturned(members)
}
