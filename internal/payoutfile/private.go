package payoutfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

// A file with a scheme has private payouts. Its rows become records, of which only a gateway
// can make messages. In any other file the names of the further fields mean nothing, as before.

// privateProfile reads a file whose columns have the fields' names, and whose first row has a scheme.
var privateProfile = newStandardProfile(fieldCount)

// hasScheme reports whether the first row of text has a scheme. It consumes nothing.
func hasScheme(text *bufio.Reader, options *ReadOptions) (bool, error) {
	start, err := text.Peek(MaxRowSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	// The reader of the whole file meets any error again.
	readRow, err := selectRowReader(bufio.NewReaderSize(bytes.NewReader(start), MaxRowSize), &layout{options: options, profile: privateProfile})
	for err == nil {
		var first row
		first, err = readRow()
		// A row that is skipped for a mistyped member can be the only one.
		isPrivate := first.cells != nil && strings.TrimFunc(first.cells[fieldScheme].value, isPadding) != ""
		if err == nil || isPrivate && options.SkipInvalidRow != nil {
			return isPrivate, nil
		} else if _, isRowError := errors.AsType[*RowError](err); isRowError {
			err = nil
		}
	}
	return false, nil
}

// setDetails completes a private payout.
func setDetails(payout *receipt.Payout, values *[fieldCount]string) {
	for i, detail := range payout.ListDetails() {
		*detail = values[fieldScheme+field(i)]
	}
	scheme.Normalize(payout)
}

// findViolation returns nil if the row's payout obeys its scheme.
func (v *validator) findViolation(r *checkedRow) *RowError {
	if violation := scheme.Check(&r.payout); violation != nil {
		return v.newFieldError(&r.row, field(slices.Index(fieldNames[:], violation.Field)), violation.Cause)
	}
	return nil
}

// checkInstruction objects to what the gateway would refuse, so no option overrides it.
func (v *validator) checkInstruction(r *checkedRow) {
	if violation := v.findViolation(r); violation != nil {
		r.objections = append(r.objections, violation)
	}
	if account.IsIBAN(r.payout.Account) {
		return
	}
	for _, c := range r.cells[len(v.profile.columns):] {
		if c.column.hasBankCodes && lint.MayBeBankCode(c.value) && !account.HasBankCode(r.payout.BIC+" "+r.payout.BankCode+" "+r.payout.Account, c.value) {
			r.objections = append(r.objections, &RowError{Line: r.line, Column: c.column.position, Field: c.column.name,
				Cause: fmt.Errorf("the bank code %.40q would not be signed; name its column bank_code or bic, or map it to one with --profile", c.value)})
		}
	}
}

// DescribeDisclosure returns a line that says that the parties see the file's payees, or "" for private payouts.
func (s *Summary) DescribeDisclosure() string {
	if s.layout.profile.isPrivate() {
		return ""
	}
	return "The rows have no scheme, so once they are signed, all parties keep their payees and accounts for ever\n"
}
