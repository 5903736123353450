package signing

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
)

// maxOrphans bounds the memory for explaining an output file of other payouts.
const maxOrphans = 100_000

// receiptFile replaces the output file with one that has a receipt for every row
// for which the old file or this run has one. So no run loses a receipt.
type receiptFile struct {
	pending  *pendingOutput
	rows     *payoutfile.File
	verifier *receipt.Verifier // nil without a policy
	// size counts the bytes of pending. isChanged means that they are no prefix of the old file.
	size      int64
	isChanged bool

	// old and oldInfo are nil if the output does not exist.
	old      *os.File
	oldInfo  fs.FileInfo
	firstOld *receipt.Receipt
	oldLines map[int64]lineRange // by the offset of the request ID's first row
	// orphans holds the old receipts whose request ID no row has. It maps each
	// one's payee to that ID.
	orphans map[payee]string
}

// payee is what a payout keeps when its row is given another request ID.
type payee struct {
	beneficiary string
	amount      receipt.Amount
}

func parsePayee(record []byte) payee {
	parsed, _ := receipt.ParseRecord(record) // The zero value matches no row.
	return payee{parsed.Beneficiary, parsed.Amount}
}

type lineRange struct{ offset, length int64 }

// openReceiptFile fails if the output holds anything but receipts of rows.
func openReceiptFile(pending *pendingOutput, rows *payoutfile.File, verifier *receipt.Verifier) (_ *receiptFile, err error) {
	f := &receiptFile{pending: pending, rows: rows, verifier: verifier, oldLines: map[int64]lineRange{}, orphans: map[payee]string{}}
	f.old, err = os.Open(pending.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	if err == nil {
		f.oldInfo, err = f.old.Stat()
	}
	if err == nil {
		err = f.indexOldReceipts()
	}
	if err != nil {
		f.closeOldFile()
		return nil, fmt.Errorf("refusing to replace %s, and nothing was signed: %w", pending.path, err)
	}
	return f, nil
}

// verifyReceipts checks the proofs only if there is a policy. It is safe for concurrent use.
func (f *receiptFile) verifyReceipts(receipts []*receipt.Receipt) []error {
	if f.verifier == nil {
		return receipt.VerifySignatures(receipts)
	}
	return f.verifier.VerifyBatch(receipts)
}

// mayBeReceiptOf compares only the message's own members if old has no valid instruction. Such a receipt is fetched again.
func mayBeReceiptOf(row *payoutfile.Row, old *receipt.Receipt) bool {
	record := old.BuildRecord()
	if logged, err := receipt.ParsePayout(record); err == nil && logged.LacksInstruction() && receipt.IsPrivate(row.Message) {
		expected, _ := receipt.ParseRecord(row.Message) // The reader has built it.
		expected.BlindingID, expected.InstructionHash = logged.BlindingID, logged.InstructionHash
		message, err := expected.BuildMessage()
		return err == nil && bytes.Equal(message, old.Message)
	}
	return row.HasContent(old.KeyID, record)
}

func isIncomplete(r *receipt.Receipt) bool {
	return r.Replaced == nil && receipt.IsReplacement(r.Message) || r.LacksInstruction()
}

func getOrigin(r *receipt.Receipt) string {
	origin, _, _ := bytes.Cut(r.Proof.Checkpoint, []byte("\n"))
	return string(origin)
}

// checkOrphans returns an error if an old receipt has no row.
func (f *receiptFile) checkOrphans() error {
	if len(f.orphans) == 0 {
		return nil
	}
	for row, err := range f.rows.ReadRows() {
		if err != nil {
			return err
		}
		if signedID, found := f.orphans[parsePayee(row.Message)]; found {
			return fmt.Errorf("it has a receipt for request_id %q, which is not in the payout file, and line %d pays the same amount to the same beneficiary as %q; "+
				"if that is one payout, signing it under a changed ID pays it twice, so restore the original IDs", signedID, row.Line, row.RequestID)
		}
	}
	return fmt.Errorf("it has a receipt for request_id %q, which is not in the payout file; a receipt file belongs to one payout file, "+
		"and a signed row must stay in that file with its request_id, since a changed ID pays it twice", slices.Min(slices.Collect(maps.Values(f.orphans))))
}

// checkLog returns an error unless the old receipts are of the log that the
// gateway serves. Otherwise the receipts of a test cluster would pass for signed rows.
func (f *receiptFile) checkLog(ctx context.Context, options *Options) error {
	if f.firstOld == nil {
		return nil
	}
	return f.checkReceiptLog(ctx, options, f.firstOld)
}

// checkReceiptLog is checkLog for the file whose first receipt is saved.
func (f *receiptFile) checkReceiptLog(ctx context.Context, options *Options, saved *receipt.Receipt) error {
	current, err := options.Signer.GetReceipt(ctx, saved.RequestID)
	switch problem := client.AsError(err); {
	case err == nil && getOrigin(current) == getOrigin(saved) && !hasOtherPublicKey(saved, current):
		return nil
	case err != nil && (problem.Code == client.CodeForbidden || problem.Code == client.CodeArchived):
		if f.verifier == nil {
			return fmt.Errorf("set --policy to verify its receipts, since the lookup of request_id %q is %w", saved.RequestID, err)
		}
		return f.checkPolicies(ctx, options, saved)
	case err != nil && problem.Code != client.CodeNotFound && problem.Code != client.CodeCancelled:
		return fmt.Errorf("look up request_id %q of its first receipt: %w", saved.RequestID, err)
	}
	return newOtherLogError(saved)
}

func newOtherLogError(saved *receipt.Receipt) error {
	return fmt.Errorf("it holds receipts of the log %q, but the gateway serves another log; check --gateway", getOrigin(saved))
}

// hasOtherPublicKey tells apart two logs with one origin. It is false if old is damaged.
func hasOtherPublicKey(old, current *receipt.Receipt) bool {
	oldEntry, oldErr := receipt.ParseRequestEntry(old.Entry)
	currentEntry, currentErr := receipt.ParseRequestEntry(current.Entry)
	return cmp.Or(oldErr, currentErr) == nil && oldEntry.PublicKey != currentEntry.PublicKey && receipt.VerifySignatures([]*receipt.Receipt{old})[0] == nil
}

// checkPolicies identifies the log without a lookup: saved must be valid under
// the user's policy, and must have the origin of the gateway's.
func (f *receiptFile) checkPolicies(ctx context.Context, options *Options, saved *receipt.Receipt) error {
	if err := f.verifier.Verify(saved); err != nil {
		return fmt.Errorf("its first receipt, of the log %q, is damaged or belongs to another log than --policy: %w", getOrigin(saved), err)
	}
	if options.FetchGatewayPolicy == nil {
		return nil
	}
	policy, err := options.FetchGatewayPolicy(ctx)
	if err == nil && policy.Log.Name != getOrigin(saved) {
		return newOtherLogError(saved)
	}
	return err
}

// findOldLine returns the zero value if the old file has no receipt for row.
func (f *receiptFile) findOldLine(row *payoutfile.Row) (lineRange, error) {
	if old, found := f.oldLines[row.Offset]; found || len(f.oldLines) == 0 {
		return old, nil
	}
	first, err := f.rows.FindRow(row.RequestID)
	if err != nil {
		return lineRange{}, err
	}
	return f.oldLines[first.Offset], nil
}

// findOldReceipt returns nil if the old file has no receipt of requestID. It is safe for concurrent use.
func (f *receiptFile) findOldReceipt(requestID string) (*receipt.Receipt, error) {
	row, err := f.rows.FindRow(requestID)
	if err != nil || row == nil || f.oldLines[row.Offset] == (lineRange{}) {
		return nil, err
	}
	line, err := f.readOldLine(f.oldLines[row.Offset])
	if err != nil {
		return nil, err
	}
	old := new(receipt.Receipt)
	return old, old.UnmarshalJSON(line)
}

// readOldLine is safe for concurrent use.
func (f *receiptFile) readOldLine(old lineRange) ([]byte, error) {
	line := make([]byte, old.length)
	_, err := f.old.ReadAt(line, old.offset)
	return line, err
}

// encodeRows returns each row's receipt or else its old line, if it has either.
// It is safe for concurrent use.
func (f *receiptFile) encodeRows(rows []*batchRow) (lines []byte, err error) {
	for i, row := range rows {
		switch {
		case row.receipt != nil && f.firstOld != nil && getOrigin(row.receipt) != getOrigin(f.firstOld):
			return nil, fmt.Errorf("refusing to replace %s: it holds receipts of the log %q, but the gateway serves %q", f.pending.path, getOrigin(f.firstOld), getOrigin(row.receipt))
		case row.receipt != nil:
			lines = append(row.receipt.AppendJSON(lines), '\n')
		case row.oldLine.length > 0:
			line, err := f.readOldLine(row.oldLine)
			if err != nil {
				return nil, err
			}
			lines = append(append(lines, line...), '\n')
		}
		if i == 0 {
			lines = slices.Grow(lines, len(lines)*len(rows)*9/8)
		}
	}
	return lines, nil
}

// appendLines adds a result of encodeRows to the new file.
func (f *receiptFile) appendLines(lines []byte) error {
	if f.old != nil && !f.isChanged {
		oldLines, err := f.readOldLine(lineRange{f.size, int64(len(lines))})
		f.isChanged = err != nil || !bytes.Equal(oldLines, lines)
	}
	f.size += int64(len(lines))
	_, err := f.pending.Write(lines)
	return err
}

// commitLines makes the appended lines the content of the output, unless they already are.
func (f *receiptFile) commitLines(warnings io.Writer) error {
	if err := durable.SyncData(f.pending.File); err != nil {
		return err
	}
	isPresent, err := f.pending.checkDestination(f.oldInfo)
	if err != nil || isPresent && !f.isChanged && f.size == f.oldInfo.Size() {
		return err
	}
	if f.old != nil {
		if err := durable.CopyPermissions(f.pending.File, f.old, warnings); err != nil {
			return err
		}
	}
	return f.pending.renameFile()
}

// visitReceipts calls visit with each appended receipt, and the first row with its request ID.
func (f *receiptFile) visitReceipts(visit func(*payoutfile.Row, *receipt.Receipt)) error {
	lines := bufio.NewScanner(io.NewSectionReader(f.pending, 0, f.size))
	lines.Buffer(nil, payoutfile.MaxRowSize)
	for lines.Scan() {
		var signed receipt.Receipt
		if err := signed.UnmarshalJSON(lines.Bytes()); err != nil {
			return err
		}
		row, err := f.rows.FindRow(signed.RequestID)
		if err != nil {
			return err
		}
		visit(row, &signed)
	}
	return lines.Err()
}

func (f *receiptFile) closeOldFile() {
	if f.old != nil {
		_ = f.old.Close()
	}
}
