package payoutfile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// MaxRows bounds the memory for detecting repeated request IDs, which is the only
// memory that grows with the file.
const MaxRows = 5_000_000

// validator checks the rows of one file and copies them to a spool.
type validator struct {
	layout      *layout
	amounts     amountParser
	rows        *spool
	summary     Summary
	problems    RowErrors
	checkPayout func(*receipt.Payout) error
}

// validateFile adds all rows of the file at path to rows, or returns an error
// that lists the invalid ones.
func validateFile(ctx context.Context, path string, options ReadOptions, rows *spool) (*Summary, error) {
	file, err := os.Open(path)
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

func validateRows(ctx context.Context, input io.Reader, options ReadOptions, rows *spool) (*Summary, error) {
	reader, err := newRowReader(input)
	if err != nil {
		return nil, err
	}
	v := validator{layout: reader.getLayout(), rows: rows, checkPayout: options.CheckPayout}
	v.amounts = amountParser{separator: options.DecimalSeparator, isPointDefault: v.layout.isStandard}
	for err == nil {
		var next row
		next, err = reader.readRow()
		if problem, isRowError := errors.AsType[*RowError](err); isRowError {
			v.problems.addError(problem)
			err = ctx.Err()
		} else if err == nil {
			err = errors.Join(v.validateRow(next), ctx.Err())
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return nil, errors.Join(v.problems.getError(), err)
	case v.problems.Count > 0:
		return nil, &v.problems
	case v.summary.RowCount == 0:
		return nil, errors.New("file has no payout rows")
	}
	v.summary.IgnoredColumns = v.layout.ignoredColumns
	return &v.summary, options.checkControlTotals(&v.summary)
}

// validateRow returns an error only if validation cannot continue.
func (v *validator) validateRow(next row) error {
	if v.summary.RowCount++; v.summary.RowCount > MaxRows {
		return fmt.Errorf("file has more than %d rows; split it", MaxRows)
	}
	parsed, errs := parsePayout(next.values, &v.amounts)
	if _, isIBAN := receipt.NormalizeIBAN(parsed.Account); v.layout.requiresIBAN && parsed.Account != "" && !isIBAN {
		errs[fieldAccount] = fmt.Errorf("%.64q is not an IBAN; name the column account if it holds other account numbers", parsed.Account)
	}
	if errs != ([fieldCount]error{}) {
		for f, err := range errs {
			if err != nil {
				v.problems.addError(v.layout.newFieldError(next.line, field(f), err))
			}
		}
		return nil
	}
	message, err := parsed.BuildMessage()
	if err != nil {
		return &RowError{Line: next.line, Cause: err}
	}
	request := client.Request{RequestID: parsed.RequestID, KeyID: parsed.KeyID, Message: message}
	if len(request.Message) > client.MaxMessageSize {
		longest := fieldReference
		for f := range fieldCount {
			if len(next.values[f]) > len(next.values[longest]) {
				longest = f
			}
		}
		v.problems.addError(v.layout.newFieldError(next.line, longest, fmt.Errorf("message would have %d bytes, the limit is %d", len(request.Message), client.MaxMessageSize)))
		return nil
	}
	earlier, err := v.rows.addRow(next.line, request)
	switch {
	case err != nil:
		return err
	case earlier == nil:
		v.summary.addAmount(parsed.Amount)
		if v.checkPayout != nil {
			if err := v.checkPayout(new(parsed)); err != nil {
				v.problems.addError(&RowError{Line: next.line, Cause: err})
			}
		}
	case earlier.hasContent(request.KeyID, request.Message):
		v.summary.RepeatedRowCount++
	default:
		v.problems.addError(v.layout.newFieldError(next.line, fieldRequestID, fmt.Errorf("%q is also on line %d, with different content", request.RequestID, earlier.line)))
	}
	return nil
}

// PrintMessages validates the payout file at path, then writes the message of
// each row to output, one a line. It signs nothing.
func PrintMessages(ctx context.Context, path string, options ReadOptions, output io.Writer) (*Summary, error) {
	rows, err := newSpool("")
	if err != nil {
		return nil, err
	}
	defer rows.file.Close()
	summary, err := validateFile(ctx, path, options, rows)
	if err != nil {
		return nil, err
	}
	writer := bufio.NewWriter(output)
	for row, err := range rows.readRows() {
		if err == nil {
			_, err = writer.Write(append(row.Message, '\n'))
		}
		if err != nil {
			return nil, err
		}
	}
	return summary, writer.Flush()
}
