package signing

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/platform/parallel"
	"github.com/purlane/custody/receipt"
)

// oldChunkSize is the number of bytes of the old output that one goroutine parses.
const oldChunkSize = 256 << 10

var errTooManyOrphans = errors.New("too many receipts have no row")

// oldReceipt is a line of the old output file.
type oldReceipt struct {
	text   []byte
	number int
	offset int64

	// matchRow sets the remaining fields. row is nil if the payout file lacks the request ID.
	receipt receipt.Receipt
	row     *payoutfile.Row
	err     error
}

func (f *receiptFile) indexOldReceipts() (err error) {
	text := bufio.NewReaderSize(f.old, payoutfile.MaxRowSize)
	tasks := parallel.NewOrdered(f.addOldReceipts)
	for number, offset := 1, int64(0); err == nil; {
		var chunk []*oldReceipt
		for end := offset + oldChunkSize; err == nil && offset < end; number++ {
			var line []byte
			line, err = payoutfile.ReadLine(text, number)
			if content := bytes.TrimRight(line, " \r\n"); err == nil && len(content) > 0 {
				chunk = append(chunk, &oldReceipt{text: bytes.Clone(content), number: number, offset: offset})
			}
			offset += int64(len(line))
		}
		err = cmp.Or(tasks.StartTask(func() []*oldReceipt {
			for _, old := range chunk {
				old.err = old.matchRow(f.rows)
			}
			return chunk
		}), err)
	}
	if err = cmp.Or(tasks.Wait(), err); errors.Is(err, io.EOF) || errors.Is(err, errTooManyOrphans) {
		return f.checkOrphans()
	}
	return err
}

func (o *oldReceipt) matchRow(rows *payoutfile.File) (err error) {
	if err := o.receipt.UnmarshalJSON(o.text); err != nil {
		return fmt.Errorf("is not a receipt: %w", err)
	}
	if o.row, err = rows.FindRow(o.receipt.RequestID); err != nil {
		return fmt.Errorf("was not checked: %w", err)
	}
	if o.row != nil && !mayBeReceiptOf(o.row, &o.receipt) {
		return fmt.Errorf("is a receipt for request_id %q, which conflicts with the content of line %d of the payout file; that payout is signed, so restore the row", o.receipt.RequestID, o.row.Line)
	}
	return nil
}

func (f *receiptFile) addOldReceipts(chunk []*oldReceipt) error {
	for _, old := range chunk {
		switch {
		case len(f.orphans) == maxOrphans:
			return errTooManyOrphans
		case old.err != nil:
			// The cause is not wrapped, since an io.EOF in it is not the end of the file.
			return fmt.Errorf("its line %d %s", old.number, old.err.Error())
		case old.row == nil:
			f.orphans[parsePayee(old.receipt.BuildRecord())] = old.receipt.RequestID
			continue
		case f.firstOld != nil && getOrigin(f.firstOld) != getOrigin(&old.receipt):
			return fmt.Errorf("its line %d is a receipt of another log than the lines before it", old.number)
		}
		f.firstOld = cmp.Or(f.firstOld, &old.receipt)
		// Equal rows have a line each, and a damaged one must not displace an intact one.
		if _, isRepeated := f.oldLines[old.row.Offset]; !isRepeated || f.verifyReceipts([]*receipt.Receipt{&old.receipt})[0] == nil && !isIncomplete(&old.receipt) {
			f.oldLines[old.row.Offset] = lineRange{old.offset, int64(len(old.text))}
		}
	}
	return nil
}
