package payoutfile

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/receipt"
)

// A chunk is the rows that one goroutine checks. It ends at either limit.
const (
	maxChunkRows  = 256
	maxChunkBytes = 256 << 10
)

// checkedRow is a row with the results of the checks that need no other row.
type checkedRow struct {
	row
	problems   []*RowError
	amounts    amountParser
	payout     receipt.Payout
	message    []byte
	objections []*RowError
	// splitObjection is set if another reading of the row's cells changes its payment.
	splitObjection *RowError
	// refusal is set only with ReadOptions.SkipInvalidRow, if the row has a message and is refusable.
	refusal *RowError
}

// readChunk returns the rows up to the end of the chunk, or up to the error.
func readChunk(readRow func() (row, error)) ([]checkedRow, error) {
	chunk := make([]checkedRow, 0, maxChunkRows)
	for size := 0; len(chunk) < maxChunkRows && size < maxChunkBytes; {
		next, err := readRow()
		chunk, size = append(chunk, checkedRow{row: next}), size+next.size
		if problem, isRowError := errors.AsType[*RowError](err); isRowError {
			chunk[len(chunk)-1].problems = []*RowError{problem}
		} else if err != nil {
			return chunk[:len(chunk)-1], err
		}
	}
	return chunk, nil
}

// checkRow changes only r and v.hasSingleReading, so calls for different rows may be concurrent.
func (v *validator) checkRow(r *checkedRow) {
	if r.problems != nil {
		return
	}
	r.amounts = amountParser{separator: v.options.DecimalSeparator, isPointDefault: v.separator == ',' || v.separator == 0}
	if r.payout, r.problems = v.parsePayout(&r.row, &r.amounts); r.problems != nil {
		return
	}
	if v.isRepeatedHeader(&r.row) {
		r.problems = []*RowError{{Line: r.line, Cause: errRepeatedHeader}}
		return
	}
	message, err := r.payout.BuildRecord()
	if len(message) > client.MaxMessageSize {
		err = fmt.Errorf("message would have %d bytes, the limit is %d; shorten the reference or the beneficiary", len(message), client.MaxMessageSize)
	}
	if err != nil {
		r.problems = []*RowError{{Line: r.line, Cause: err}}
		return
	}
	for _, c := range r.cells[len(v.profile.columns):] {
		if err := v.options.ApplyAcceptedValues(lint.CheckUnsignedCell(c.value, &r.payout), c.value); err != nil {
			r.problems = append(r.problems, &RowError{Line: r.line, Column: c.column.position, Field: c.column.name, Cause: err})
		}
	}
	if v.options.SkipInvalidRow != nil && !v.isInitiation && r.payout.Scheme != "" {
		r.refusal = v.findRefusal(r)
	}
	if v.options.hashesMessages {
		hash := sha256.Sum256(NormalizeMessage(message))
		r.message = append(hash[:], FormatTerms(&r.payout)...)
		return
	}
	r.message = message
	v.findObjections(r)
	v.findOtherReadings(r)
}
