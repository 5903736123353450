package payoutfile

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/parallel"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/receipt"
)

// MaxRows bounds the memory for detecting repeated request IDs, which is the only
// memory that grows with the file.
const MaxRows = 5_000_000

// validator checks the rows of one file and copies them to a spool.
type validator struct {
	layout   *layout
	amounts  amountParser
	rows     *spool
	summary  Summary
	problems RowErrors
	// requestIDSigns and firstCellSigns are used only for signing.
	requestIDSigns, firstCellSigns numberSignCheck
	// checkedRowCount counts the rows whose unsigned cells were checked.
	checkedRowCount int
	checkPayout     func(*receipt.Payout) error
}

// validateFile adds all rows of the file at path to rows, or returns an error
// that lists the invalid ones.
func validateFile(ctx context.Context, path string, options ReadOptions, rows *spool) (*Summary, error) {
	file, err := process.OpenInput(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	summary, err := validateRows(ctx, file, options, rows)
	if err != nil {
		return nil, fmt.Errorf("validation of %s failed, and nothing was signed:\n%w", path, err)
	}
	return summary, nil
}

// validateRows also returns a summary with an error that concerns only single rows or the control totals.
func validateRows(ctx context.Context, input io.Reader, options ReadOptions, rows *spool) (*Summary, error) {
	reader, err := newRowReader(input, &options)
	if err != nil {
		return nil, err
	}
	v := validator{layout: reader.getLayout(), rows: rows, checkPayout: options.CheckPayout}
	v.amounts = amountParser{separator: options.DecimalSeparator, isPointDefault: v.layout.isStandard, isSigning: options.isSigning}
	tasks, newAmounts := parallel.NewOrdered(v.addRows), v.amounts
	for err == nil {
		var chunk []checkedRow
		chunk, err = readChunk(reader)
		err = cmp.Or(tasks.StartTask(func() []checkedRow {
			for i := range chunk {
				chunk[i].checkFields(newAmounts, rows.seed, &options)
			}
			return chunk
		}), ctx.Err(), err)
	}
	err = cmp.Or(tasks.Wait(), err)
	if !errors.Is(err, io.EOF) {
		return nil, errors.Join(v.problems.getError(), err)
	}
	commentErr := cmp.Or(v.requestIDSigns.getError("request_id"), v.firstCellSigns.getError("the row"))
	if err := errors.Join(v.layout.checkColumns(v.checkedRowCount), commentErr); err != nil {
		return nil, errors.Join(err, v.problems.getError())
	}
	if err := v.problems.getError(); err != nil {
		return &v.summary, err
	}
	if v.summary.RowCount == 0 && options.isSigning {
		return nil, errors.New("file has no payout rows")
	}
	v.summary.Titles, v.summary.paddedRequestIDs = v.layout.titles, v.layout.paddedRequestIDs
	for _, column := range v.layout.unsignedColumns {
		v.summary.UnsignedColumns = append(v.summary.UnsignedColumns, column.name)
	}
	return &v.summary, options.checkControlTotals(&v.summary)
}

func (v *validator) addRows(chunk []checkedRow) error {
	for i := range chunk {
		if err := v.addRow(&chunk[i]); err != nil {
			return err
		}
	}
	return nil
}

// addRow returns an error only if validation cannot continue.
func (v *validator) addRow(next *checkedRow) error {
	v.summary.RowCount++
	if v.summary.RowCount > MaxRows {
		return fmt.Errorf("file has more than %d rows; split it", MaxRows)
	}
	problemCount, spoolSize := v.problems.Count, v.rows.size
	var err error
	if next.problem == nil {
		err = v.addValues(next)
	} else {
		v.problems.addError(next.problem)
	}
	if v.problems.Count > problemCount && v.rows.size > spoolSize {
		v.summary.invalidLines = append(v.summary.invalidLines, next.line)
	}
	return err
}

// addValues makes the checks that depend on earlier rows.
func (v *validator) addValues(next *checkedRow) error {
	if (next.amounts.usedPointDefault || next.amounts.hasDecimalComma) && next.amounts != v.amounts {
		next.checkFields(v.amounts, v.rows.seed, v.layout.options)
		v.amounts = next.amounts
	}
	if next.fieldErrs != ([fieldCount]error{}) {
		for f, err := range next.fieldErrs {
			if err != nil {
				v.problems.addError(v.layout.newFieldError(next.line, field(f), err))
			}
		}
		return nil
	}
	if next.messageErr != nil {
		return &RowError{Line: next.line, Cause: next.messageErr}
	}
	if v.layout.options.isSigning {
		v.requestIDSigns.addValue(next.payout.RequestID, next.line)
		v.firstCellSigns.addValue(next.firstCell, next.line)
		if err := applyAcceptedValues(checkFirstCell(next.firstCell), next.firstCell, v.layout.options.AcceptedValues); err != nil {
			v.problems.addError(&RowError{Line: next.line, Cause: err})
		}
	}
	v.checkedRowCount++
	for _, cell := range next.unsigned {
		cell.column.values.addValue(cell.value, next.line)
		if cell.err == nil && cell.column.role == roleStatus {
			cell.err = cell.column.checkStatus(cell.value, next.line)
		}
		if cell.err != nil {
			v.problems.addError(&RowError{Line: next.line, Column: cell.column.position, Cause: cell.err})
		}
	}
	request := client.Request{RequestID: next.payout.RequestID, KeyID: next.payout.KeyID, Message: next.message}
	earlier, err := v.rows.addRow(spooledRow{Request: request, line: next.line, unsignedHash: next.unsignedHash})
	switch {
	case err != nil:
		return err
	case earlier == nil:
		v.summary.addPayout(&next.payout)
		if v.checkPayout != nil {
			if err := v.checkPayout(new(next.payout)); err != nil {
				v.problems.addError(&RowError{Line: next.line, Cause: err})
			}
		}
	case !earlier.hasContent(request.KeyID, request.Message):
		v.summary.conflictingLines = append(v.summary.conflictingLines, earlier.line)
		v.problems.addError(v.layout.newFieldError(next.line, fieldRequestID, fmt.Errorf("%q is also on line %d, with different content", request.RequestID, earlier.line)))
	case earlier.unsignedHash != next.unsignedHash:
		v.problems.addError(v.layout.newFieldError(next.line, fieldRequestID, fmt.Errorf("%q is also on line %d, and the rows differ in a column that is not signed, so only one of them would be paid; "+
			"give each payout its own ID, or delete the repeated row", request.RequestID, earlier.line)))
	default:
		v.summary.RepeatedRowCount++
	}
	return nil
}

// PrintMessages validates the payout file at path, then writes the message of
// each row to output, one a line. It signs nothing. It refuses a row that is past
// its pay_by date, since it does not know whether the row is signed.
func PrintMessages(ctx context.Context, path string, options ReadOptions, output io.Writer) (*Summary, error) {
	options.isSigning = true
	checkPayout, now := options.CheckPayout, time.Now()
	options.CheckPayout = func(payout *receipt.Payout) error {
		if err := payout.CheckDate(now); err != nil {
			return fmt.Errorf("%w, so no bank may pay the row; it gets a receipt only if it is already signed", err)
		}
		if checkPayout == nil {
			return nil
		}
		return checkPayout(payout)
	}
	file, err := OpenFile(ctx, path, options)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	writer := bufio.NewWriter(output)
	err = file.VisitRequests(func(request client.Request) error {
		_, err := writer.Write(append(request.Message, '\n'))
		return err
	})
	if err != nil {
		return nil, err
	}
	return file.Summary, writer.Flush()
}
