package signing

import (
	"errors"
	"fmt"
	"strings"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile"
)

// Outcome counts each row of a run exactly once.
type Outcome struct {
	// SignedCount counts the receipts that this run received, and
	// AlreadySignedCount those that it found in the output file.
	SignedCount, AlreadySignedCount int
	RefusedCount, WithheldCount     int
	// UnknownCount counts the rows that this run may have logged, and UnsentCount
	// those that it sent to no party.
	UnknownCount, UnsentCount int
}

func (o *Outcome) countReceipts() int { return o.SignedCount + o.AlreadySignedCount }

func (o *Outcome) countRow(row *batchRow) {
	// Any other refusal leaves an earlier call for the row able to log it.
	isPermanent := row.refusal != nil && (row.refusal.Code == client.CodeCancelled || row.refusal.Code == client.CodeRequestIDConflict)
	switch {
	case row.isWithheld:
		o.WithheldCount++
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
	text := fmt.Sprintf("%d signed, %d already signed, %d refused, %d unknown, %d unsent", o.SignedCount, o.AlreadySignedCount, o.RefusedCount, o.UnknownCount, o.UnsentCount)
	if o.WithheldCount > 0 {
		text += fmt.Sprintf(", %d withheld", o.WithheldCount)
	}
	return text
}

// IncompleteError means that some rows got no receipt. Signing the same file
// again is safe.
type IncompleteError struct {
	Outcome
	// Refusals lists the rows whose last answer was a refusal.
	Refusals payoutfile.RowErrors
	// Cause says why the run stopped early, if it did.
	Cause error

	refusalCounts map[client.Code]int
	// uncoveredCount counts the rows with approval_required that the run's approvals lack.
	uncoveredCount int
}

// refusalHints says what to do about the rows with each code, in the order of the output.
var refusalHints = []struct {
	code client.Code
	text string
}{
	{client.CodeRequestIDConflict, "Do not give these rows new request IDs: each ID is logged with another payout or spelling, which may pay the same payee.\n" +
		"`custody cancel --expected FILE REQUEST_ID` shows the difference. Then follow \"A request ID conflict\" in docs/runbook.md."},
	{client.CodeCancelled, "These request IDs can never be signed. Do nothing about a row that you have withdrawn or already reissued.\n" +
		"To pay any other, get its proof with `custody cancel`, give it a new request_id, and leave its replaces as it is."},
	{client.CodeApprovalRequired, "Keep the request IDs, and run this command with --request-approval REQUEST in place of --out.\n" +
		"Have each approver run `custody approve-payouts` on REQUEST. Then sign the same file again, with one --approval for each approver."},
	{client.CodeLimitExceeded, "Keep the request IDs. Run the same command again once the daily total has room, or the operators have raised the limit."},
	{client.CodeForbidden, "Keep the request IDs. Check each row's key_id, and then ask about the key's freeze, its grant or your token's scope."},
	{client.CodeUnknownKey, "Keep the request IDs. Correct each row's key_id or create that key, and run the command again."},
	{client.CodeInvalidRequest, "Keep the request IDs. Remove the cause that each row's error names, and run the command again."},
}

func (e *IncompleteError) countRefusal(row *batchRow) {
	if e.refusalCounts == nil {
		e.refusalCounts = make(map[client.Code]int)
	}
	e.refusalCounts[row.refusal.Code]++
	if row.refusal.Code == client.CodeApprovalRequired && row.isUncovered {
		e.uncoveredCount++
	}
}

func (e *IncompleteError) Error() string {
	var text strings.Builder
	text.WriteString("not every row has a receipt: " + e.String())
	addHint := func(label string, rowCount int, hint string) {
		if rowCount > 0 {
			fmt.Fprintf(&text, "\n%s: %d\n  %s", label, rowCount, strings.ReplaceAll(hint, "\n", "\n  "))
		}
	}
	addHint("rows that are unknown or unsent", e.UnknownCount+e.UnsentCount,
		"Keep the request IDs, because some of these rows may be signed. Run the same command again to complete the file.")
	for _, hint := range refusalHints {
		addHint("rows with "+string(hint.code), e.refusalCounts[hint.code], hint.text)
	}
	addHint("rows that are in none of the given approvals", e.uncoveredCount,
		"The approvals are of another file, or the rows, the options or the gateway's blinding secret have changed since.")
	return errors.Join(errors.New(text.String()), e.Refusals.GetError(), e.Cause).Error()
}

// Unwrap returns Cause.
func (e *IncompleteError) Unwrap() error { return e.Cause }
