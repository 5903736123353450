package signing

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile"
)

// Outcome counts each row of a run exactly once.
type Outcome struct {
	// SignedCount counts the receipts that this run received, and
	// AlreadySignedCount those that it found in the output file.
	SignedCount, AlreadySignedCount int
	RefusedCount                    int
	// UnknownCount counts the rows that this run may have logged, and UnsentCount
	// those that it sent to no party.
	UnknownCount, UnsentCount int
}

func (o *Outcome) countReceipts() int { return o.SignedCount + o.AlreadySignedCount }

func (o *Outcome) countRow(row *batchRow) {
	// Any other refusal leaves an earlier call for the row able to log it.
	isPermanent := row.refusal != nil && (row.refusal.Code == client.CodeCancelled || row.refusal.Code == client.CodeRequestIDConflict)
	switch {
	case row.isAlreadySigned:
		o.AlreadySignedCount++
	case row.receipt != nil:
		o.SignedCount++
	case row.mayBeLogged && !isPermanent:
		o.UnknownCount++
	case row.refusal != nil:
		o.RefusedCount++
	default:
		o.UnsentCount++
	}
}

func (o Outcome) String() string {
	return fmt.Sprintf("%d signed, %d already signed, %d refused, %d unknown, %d unsent", o.SignedCount, o.AlreadySignedCount, o.RefusedCount, o.UnknownCount, o.UnsentCount)
}

// IncompleteError means that some rows got no receipt. Signing the same file
// again is safe.
type IncompleteError struct {
	Outcome
	// Refusals lists the rows whose last answer was a refusal.
	Refusals payoutfile.RowErrors
	// ConflictCount counts those with the code request_id_conflict.
	ConflictCount int
	// UnapprovedCount counts those with approval_required, and UncoveredCount those of them that the run's approvals lack.
	UnapprovedCount, UncoveredCount int
	// Cause says why the run stopped early, if it did.
	Cause error
}

func (e *IncompleteError) countRefusal(row *batchRow) {
	switch row.refusal.Code {
	case client.CodeRequestIDConflict:
		e.ConflictCount++
	case client.CodeApprovalRequired:
		e.UnapprovedCount++
		if row.isUncovered {
			e.UncoveredCount++
		}
	}
}

func (e *IncompleteError) Error() string {
	text := "not every row has a receipt: " + e.String() + e.adviseOnApprovals()
	if e.UnknownCount+e.UnsentCount > 0 {
		text += "\nunknown rows may be signed: run the same command again to complete the file"
	}
	if e.ConflictCount > 0 {
		text += "\nthe ID of a row with request_id_conflict is logged with other bytes, which may be the same payout as a backend wrote it; " +
			"`custody cancel --expected FILE REQUEST_ID` shows the difference, names the other spelling of a UUID, or returns its receipt; if you did not issue the logged payout, the submitter's key or token is stolen"
	}
	text += "\ngive a row a new request_id only after `custody cancel --expected FILE REQUEST_ID` has returned a cancellation, " +
		"or has exited with 3 for a payout that does not name your payee; exit code 1 permits none"
	return errors.Join(errors.New(text), e.Refusals.GetError(), e.Cause).Error()
}

// Unwrap returns Cause.
func (e *IncompleteError) Unwrap() error { return e.Cause }
