package payoutfile

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/purlane/custody/receipt"
)

// A row can be valid, and still be refused for its date, its key or its replaces. Only the log shows
// that, so the reader asks ReadOptions.IsRefusedByLog about the rows of an ID that has different ones.

// noOffset means that no row of a request ID is selected.
const noOffset = -1

// FormatTerms returns the fields on which the log's verdict depends. ParseTerms is its inverse.
func FormatTerms(payout *receipt.Payout) string {
	return payout.KeyID + "\n" + payout.PayBy + "\n" + payout.Replaces
}

// ParseTerms returns a payout with only KeyID, PayBy and Replaces.
func ParseTerms(terms string) (payout receipt.Payout) {
	payout.KeyID, terms, _ = strings.Cut(terms, "\n")
	payout.PayBy, payout.Replaces, _ = strings.Cut(terms, "\n")
	return payout
}

// FormatMessageTerms is FormatTerms for the message of a Row.
func FormatMessageTerms(message []byte) string {
	payout, _ := receipt.ParseRecord(message) // The reader has built it.
	return FormatTerms(&payout)
}

func (o *ReadOptions) getRowTerms(row *Row) string {
	if o.hashesMessages {
		return string(row.Message[sha256.Size:])
	}
	return FormatMessageTerms(row.Message)
}

// conflict has the different rows of one request ID.
type conflict struct {
	rows []Row
	// problem concerns the second of them.
	problem *RowError
}

// maxConflictingRows bounds the lookups for one request ID.
const maxConflictingRows = 16

// addConflict returns false if the log cannot decide between row and the earlier rows with its ID, of which first is the first.
func (v *validator) addConflict(first *Row, row Row, problem *RowError) bool {
	if v.options.IsRefusedByLog == nil {
		return false
	}
	if v.conflicts[row.RequestID] == nil {
		v.conflicts[row.RequestID] = &conflict{[]Row{*first}, problem}
	}
	c := v.conflicts[row.RequestID]
	if slices.ContainsFunc(c.rows, func(other Row) bool { return other.HasContent(row.KeyID, row.Message) }) {
		return true
	}
	if len(c.rows) == maxConflictingRows {
		return false
	}
	c.rows = append(c.rows, row)
	return true
}

// resolveConflicts selects the only row of each conflict that the log does not show to be refused. If it shows that of
// all rows, the ID is skipped as an invalid one. Two remaining rows, or a failed lookup, are a problem.
func (v *validator) resolveConflicts() {
	var lookupErr error
	for _, requestID := range slices.Sorted(maps.Keys(v.conflicts)) {
		c := v.conflicts[requestID]
		remaining := slices.DeleteFunc(slices.Clone(c.rows), func(row Row) (isRefused bool) {
			if lookupErr == nil {
				isRefused, lookupErr = v.options.IsRefusedByLog(requestID, v.options.getRowTerms(&row))
			}
			return isRefused && lookupErr == nil
		})
		switch {
		case len(remaining) > 1 || lookupErr != nil:
			if lookupErr != nil {
				c.problem.Cause = fmt.Errorf("%w, and the log has not shown whether one of them was refused: %w", c.problem.Cause, lookupErr)
			}
			v.summary.conflictLines[requestID] = c.rows[0].Line
			v.problems.AddError(c.problem)
		case len(remaining) == 1:
			v.rows.selectedOffsets[requestID] = remaining[0].Offset
		default:
			v.rows.selectedOffsets[requestID] = noOffset
			v.options.SkipInvalidRow(requestID, c.problem)
		}
	}
}
