package payoutfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/parallel"
)

// MaxRows bounds the memory for detecting repeated request IDs, which is the only
// memory that grows with the file.
const MaxRows = 20_000_000

// validator checks the rows of one file and copies them to a spool.
type validator struct {
	*layout
	rows     *spool
	summary  Summary
	problems RowErrors

	// usedPointDefault and hasDecimalComma are those of any row's amountParser.
	usedPointDefault, hasDecimalComma bool

	objections, splitObjections RowErrors
	// hasSingleReading means that a row proves that the file's writer ends each line with a separator.
	hasSingleReading atomic.Bool
	// firstRow is the first valid one.
	firstRow *checkedRow
	// previousBank is the executing_bank of the previous valid row.
	previousBank string
	// refusableRows wait for the end of the file, since a later row may correct them.
	refusableRows []checkedRow
	// conflicts is indexed by request ID, and waits for the end of the file too.
	conflicts map[string]*conflict
}

// validateRows also returns a summary with an error that concerns only single rows or the control totals.
func validateRows(ctx context.Context, input io.Reader, options ReadOptions, rows *spool) (*Summary, error) {
	v := validator{layout: &layout{options: &options, profile: cmp.Or(options.Profile, standardProfile)}, rows: rows, conflicts: map[string]*conflict{}}
	v.summary = Summary{layout: v.layout, totals: map[string]*total{}, conflictLines: map[string]int{}, refusableIDs: map[string]bool{}}
	readRow, err := newRowReader(input, v.layout)
	if err == nil {
		err = v.readRows(ctx, readRow)
	}
	if !errors.Is(err, io.EOF) {
		return nil, errors.Join(v.problems.GetError(), err)
	}
	v.resolveConflicts()
	if err := v.addRefusableRows(); err != nil {
		return nil, err
	}
	if err := v.checkColumns(); err != nil && len(v.columns) > 0 && !v.mayLackColumns() {
		return nil, v.addDraft(err)
	}
	excludesRows, columnObjections := v.findColumnObjections()
	objections := errors.Join(columnObjections, v.findFileObjections())
	if columnObjections != nil || objections != nil && slices.ContainsFunc(v.columns, func(c *column) bool { return c.mayCompleteAccount }) {
		objections = v.addDraft(objections)
	}
	switch err = v.problems.GetError(); {
	case excludesRows, err != nil && options.IsSigning:
		return nil, errors.Join(err, objections)
	case v.summary.RowCount == 0 && options.IsSigning:
		return nil, errors.New("file has no payout rows")
	}
	v.summary.Objections = objections
	return &v.summary, cmp.Or(err, options.checkControlTotals(&v.summary))
}

// readRows returns io.EOF after the last row. Reading and addRows are both serial, so each has its own goroutine.
func (v *validator) readRows(ctx context.Context, readRow func() (row, error)) (err error) {
	var adder errgroup.Group
	checked := make(chan []checkedRow)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	adder.Go(func() (err error) {
		for chunk := range checked {
			if err == nil {
				err = v.addRows(chunk)
			}
			if err != nil {
				stop()
			}
		}
		return err
	})
	tasks := parallel.NewOrdered(func(chunk []checkedRow) error {
		checked <- chunk
		return nil
	})
	for err == nil {
		var chunk []checkedRow
		chunk, err = readChunk(readRow)
		err = cmp.Or(tasks.StartTask(func() []checkedRow {
			for i := range chunk {
				v.checkRow(&chunk[i])
			}
			return chunk
		}), ctx.Err(), err)
	}
	err = cmp.Or(tasks.Wait(), err)
	close(checked)
	return cmp.Or(adder.Wait(), err)
}

// addRows returns an error only if validation cannot continue.
func (v *validator) addRows(chunk []checkedRow) error {
	for i := range chunk {
		r := &chunk[i]
		if v.summary.RowCount++; v.summary.RowCount > MaxRows {
			return fmt.Errorf("file has more than %d rows; split it", MaxRows)
		}
		v.usedPointDefault, v.hasDecimalComma = v.usedPointDefault || r.amounts.usedPointDefault, v.hasDecimalComma || r.amounts.hasDecimalComma
		v.recoverRequestID(r)
		isSkipped := v.canSkipRow(r)
		if v.usedPointDefault && v.hasDecimalComma && (r.amounts.usedPointDefault || r.amounts.hasDecimalComma) {
			isSkipped = false // The other rows may be misread.
			r.problems = append(r.problems, v.newFieldError(&r.row, fieldAmount, errors.New("a decimal comma makes the file's amounts of the form 1.234 ambiguous; use one decimal separator")))
		}
		v.addSamples(r)
		if r.problems == nil && r.refusal != nil {
			v.refusableRows = append(v.refusableRows, *r)
		} else if r.problems == nil {
			if err := v.addPayout(r); err != nil {
				return err
			}
		}
		v.nameTransaction(r)
		if isSkipped {
			v.options.SkipInvalidRow(r.payout.RequestID, r.problems[0])
			continue
		}
		for _, problem := range r.problems {
			v.problems.AddError(problem)
		}
	}
	return nil
}

// addPayout makes the checks that depend on earlier rows.
func (v *validator) addPayout(r *checkedRow) error {
	request := client.Request{RequestID: r.payout.RequestID, KeyID: r.payout.KeyID, Message: r.message}
	added := Row{Request: request, Line: r.line, Offset: v.rows.size, unsignedHash: r.unsignedHash}
	earlier, err := v.rows.addRow(added)
	switch {
	case err != nil:
		return err
	case earlier == nil || earlier.RequestID != request.RequestID:
		v.summary.addPayout(&r.payout)
		if v.options.CheckPayout != nil {
			if err := v.options.CheckPayout(new(r.payout)); err != nil {
				r.problems = append(r.problems, &RowError{Line: r.line, Cause: err})
			}
		}
	case v.isInitiation:
		// The control totals count both transactions, even if they are equal.
		v.summary.conflictLines[request.RequestID] = earlier.Line
		r.problems = append(r.problems, &RowError{Line: r.line, Cause: fmt.Errorf("the transaction on line %d has the same EndToEndId, which is the request ID, so only one of them would be paid", earlier.Line)})
	case !earlier.HasContent(request.KeyID, request.Message):
		problem := v.newFieldError(&r.row, fieldRequestID, fmt.Errorf("%q is also on line %d, with different content", request.RequestID, earlier.Line))
		if !v.addConflict(earlier, added, problem) {
			v.summary.conflictLines[request.RequestID] = earlier.Line
			r.problems = append(r.problems, problem)
		}
	default:
		v.summary.RepeatedRowCount++
	}
	v.addObjections(r, earlier)
	return nil
}
