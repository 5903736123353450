package signing

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/receipt"
)

// openUnsignedFile refuses a file with objections, and a row that is past its pay_by date, since it
// does not know which rows are signed.
func openUnsignedFile(ctx context.Context, path string, options payoutfile.ReadOptions) (*payoutfile.File, error) {
	options.IsSigning = true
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
	file, err := payoutfile.OpenFile(ctx, path, options)
	if err != nil {
		return nil, err
	}
	if file.Summary.Objections != nil {
		file.Close()
		return nil, payoutfile.NewRefusal(path, file.Summary.Objections)
	}
	if options.FindAbsentKeys != nil {
		if err := checkKeysExist(file, options.FindAbsentKeys); err != nil {
			file.Close()
			return nil, payoutfile.NewRefusal(path, err)
		}
	}
	return file, nil
}

// checkKeysExist returns the RowErrors of the rows whose keys are among the result of findAbsentKeys.
func checkKeysExist(file *payoutfile.File, findAbsentKeys func() ([]string, error)) error {
	absentIDs, err := findAbsentKeys()
	if err != nil || len(absentIDs) == 0 {
		return err
	}
	slices.Sort(absentIDs)
	problems := new(payoutfile.RowErrors)
	for row, err := range file.ReadRows() {
		if err != nil {
			return err
		}
		if _, isAbsent := slices.BinarySearch(absentIDs, row.KeyID); isAbsent {
			problems.AddError(&payoutfile.RowError{Line: row.Line, Cause: fmt.Errorf("key %q does not exist", row.KeyID)})
		}
	}
	return problems
}

// PrintMessages validates the payout file at path, then writes the record of each row to
// output, one a line. It signs nothing, and refuses what openUnsignedFile refuses.
func PrintMessages(ctx context.Context, path string, options payoutfile.ReadOptions, output io.Writer) (*payoutfile.Summary, error) {
	file, err := openUnsignedFile(ctx, path, options)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	writer := bufio.NewWriterSize(output, 256<<10)
	for row, err := range file.ReadRows() {
		if err == nil {
			_, err = writer.Write(append(row.Message, '\n'))
		}
		if err != nil {
			return nil, err
		}
	}
	return file.Summary, writer.Flush()
}
