package payoutfile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"strings"
	"time"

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
	reader, err := newRowReader(input, options.IgnoredColumns)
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
			err = errors.Join(v.validateRow(&next), ctx.Err())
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
	for _, column := range v.layout.unsignedColumns {
		v.summary.UnsignedColumns = append(v.summary.UnsignedColumns, column.name)
	}
	return &v.summary, options.checkControlTotals(&v.summary)
}

// validateRow returns an error only if validation cannot continue.
func (v *validator) validateRow(next *row) error {
	v.summary.RowCount++
	if v.summary.RowCount > MaxRows {
		return fmt.Errorf("file has more than %d rows; split it", MaxRows)
	}
	parsed, errs := parsePayout(next, &v.amounts)
	if errs != ([fieldCount]error{}) {
		for f, err := range errs {
			if err != nil {
				v.problems.addError(v.layout.newFieldError(next.line, field(f), err))
			}
		}
		return nil
	}
	unsignedHash := v.checkUnsigned(next, parsed.Account)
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
	earlier, err := v.rows.addRow(spooledRow{Request: request, line: next.line, unsignedHash: unsignedHash})
	switch {
	case err != nil:
		return err
	case earlier == nil:
		v.summary.addPayout(&parsed)
		if v.checkPayout != nil {
			if err := v.checkPayout(new(parsed)); err != nil {
				v.problems.addError(&RowError{Line: next.line, Cause: err})
			}
		}
	case !earlier.hasContent(request.KeyID, request.Message):
		v.problems.addError(v.layout.newFieldError(next.line, fieldRequestID, fmt.Errorf("%q is also on line %d, with different content", request.RequestID, earlier.line)))
	case earlier.unsignedHash != unsignedHash:
		v.problems.addError(v.layout.newFieldError(next.line, fieldRequestID, fmt.Errorf("%q is also on line %d, and the rows differ in a column that is not signed, so only one of them would be paid; "+
			"give each payout its own ID or, if the column has no bearing on the payment, pass --ignore-column", request.RequestID, earlier.line)))
	default:
		v.summary.RepeatedRowCount++
	}
	return nil
}

// checkUnsigned records the problems of the row's unsigned cells, and returns a
// hash of the cells that does not depend on their order.
func (v *validator) checkUnsigned(next *row, account string) (hash uint64) {
	for _, cell := range next.unsigned {
		value := strings.TrimSpace(cell.value)
		if err := cell.column.checkValue(value, next, account); err != nil {
			v.problems.addError(&RowError{Line: next.line, Column: cell.column.position, Cause: fmt.Errorf("%w; %s", err, cell.column.formatHint())})
		}
		if value != "" {
			hash += maphash.Comparable(v.rows.seed, unsignedCell{cell.column, value})
		}
	}
	return hash
}

// PrintMessages validates the payout file at path, then writes the message of
// each row to output, one a line. It signs nothing. It refuses a row that is past
// its pay_by date, since it does not know whether the row is signed.
func PrintMessages(ctx context.Context, path string, options ReadOptions, output io.Writer) (*Summary, error) {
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
