package payoutfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/parallel"
)

// MaxRows bounds the memory for detecting repeated request IDs, which is the only
// memory that grows with the file.
const MaxRows = 5_000_000

// validator checks the rows of one file and copies them to a spool.
type validator struct {
	*layout
	amounts  amountParser
	rows     *spool
	summary  Summary
	problems RowErrors

	objections, splitObjections RowErrors
	// hasSingleReading means that a row proves that the file's writer ends each line with a separator.
	hasSingleReading atomic.Bool
	// needsDraft means that a profile is the remedy for an objection.
	needsDraft                     atomic.Bool
	requestIDSigns, firstCellSigns numberSignCheck
	// previousBank is the executing_bank of the previous valid row.
	previousBank string
}

// validateRows also returns a summary with an error that concerns only single rows or the control totals.
func validateRows(ctx context.Context, input io.Reader, options ReadOptions, rows *spool) (*Summary, error) {
	v := validator{layout: &layout{options: &options, profile: cmp.Or(options.Profile, standardProfile)}, rows: rows}
	reader, err := newRowReader(input, v.layout)
	if err != nil {
		return nil, err
	}
	v.amounts = amountParser{separator: options.DecimalSeparator, isPointDefault: v.isStandard}
	tasks, newAmounts := parallel.NewOrdered(v.addRows), v.amounts
	for err == nil {
		var chunk []checkedRow
		chunk, err = readChunk(reader)
		err = cmp.Or(tasks.StartTask(func() []checkedRow {
			for i := range chunk {
				v.checkRow(&chunk[i], newAmounts)
			}
			return chunk
		}), ctx.Err(), err)
	}
	if err = cmp.Or(tasks.Wait(), err); !errors.Is(err, io.EOF) {
		return nil, errors.Join(v.problems.GetError(), err)
	}
	if err := v.checkColumns(); err != nil && len(v.columns) > 0 {
		return nil, v.addDraft(err)
	}
	excludesRows, columnObjections := v.findColumnObjections()
	if excludesRows {
		return nil, v.addDraft(errors.Join(columnObjections, v.problems.GetError()))
	}
	v.summary.Objections = errors.Join(columnObjections, v.findFileObjections())
	if err = v.problems.GetError(); err == nil && v.summary.RowCount == 0 && options.IsSigning {
		return nil, errors.New("file has no payout rows")
	} else if err == nil {
		err = options.checkControlTotals(&v.summary)
	}
	if err != nil && options.IsSigning {
		err = errors.Join(err, v.summary.Objections)
	}
	if columnObjections != nil || v.needsDraft.Load() {
		v.summary.Objections = v.addDraft(v.summary.Objections)
		if err != nil && options.IsSigning {
			err = v.addDraft(err)
		}
	}
	v.summary.Titles, v.summary.paddedRequestIDs = v.titles, v.paddedRequestIDs
	for _, c := range v.columns {
		if len(v.profile.listFields(c.index)) == 0 {
			v.summary.UnsignedColumns = append(v.summary.UnsignedColumns, c.name)
		}
	}
	return &v.summary, err
}

// addRows returns an error only if validation cannot continue.
func (v *validator) addRows(chunk []checkedRow) error {
	for i := range chunk {
		r := &chunk[i]
		if v.summary.RowCount++; v.summary.RowCount > MaxRows {
			return fmt.Errorf("file has more than %d rows; split it", MaxRows)
		}
		if (r.amounts.usedPointDefault || r.amounts.hasDecimalComma) && r.amounts != v.amounts {
			v.checkRow(r, v.amounts)
			v.amounts = r.amounts
		}
		v.addSamples(r)
		if r.message != nil {
			if err := v.addPayout(r); err != nil {
				return err
			}
			if r.problems != nil {
				v.summary.invalidLines = append(v.summary.invalidLines, r.line)
			}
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
	earlier, err := v.rows.addRow(Row{Request: request, Line: r.line, unsignedHash: r.unsignedHash})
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
	case !earlier.HasContent(request.KeyID, request.Message):
		v.summary.conflictingLines = append(v.summary.conflictingLines, earlier.Line)
		r.problems = append(r.problems, v.newFieldError(&r.row, fieldRequestID, fmt.Errorf("%q is also on line %d, with different content", request.RequestID, earlier.Line)))
	default:
		v.summary.RepeatedRowCount++
	}
	v.addObjections(r, earlier)
	return nil
}
