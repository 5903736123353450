package monitor

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"sync/atomic"
	"time"
	"unique"

	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

// tailSize exceeds the size of a receipt with the largest message.
const tailSize = 64 << 10

// merchantFiles holds the payouts that a merchant knows. Its memory is
// proportional to the merchant's own files.
type merchantFiles struct {
	// verifier has policy.
	policy                *receipt.Policy
	verifier              *receipt.Verifier
	receiptsFile, idsFile watchedFile
	// payoutFiles has an element for each of KeyConfig.ExpectedFiles.
	payoutFiles []payoutFile
	// verifiedSize is the end of a line of the receipts file, up to which the file
	// is valid. verifiedTail precedes it, and shows whether the file only grew.
	verifiedSize int64
	verifiedTail []byte

	// expectedIDs and expectedMessages are nil unless their file is configured and read.
	expectedIDs      map[string]bool
	expectedMessages map[string]messageHash
	// conflictErr names a request ID that has different rows in two payout files, or is nil.
	conflictErr  error
	mergeRetryAt time.Time
	// unterminatedID is the last line of the ID file if that has no line end, or "".
	unterminatedID string
	// outcomes has the hash of a receipt's message, or the zero value for a cancellation.
	outcomes map[string]messageHash
	// retainedOutcomes has hashes from earlier versions of the receipts file. It is replaced, and never modified.
	retainedOutcomes map[string]messageHash
}

// getSignedHash returns the hash with which a row is compared, or the zero value without a receipt.
func (m *merchantFiles) getSignedHash(requestID string) messageHash {
	hash, hasOutcome := m.outcomes[requestID]
	if !hasOutcome || hash == partialReceiptHash {
		// An ID has one message, so an earlier receipt of it says at least as much.
		return cmp.Or(m.retainedOutcomes[requestID], hash)
	}
	return hash
}

type messageHash [sha256.Size]byte

// partialReceiptHash stands for a receipt that lacks its instruction, and so matches no row.
var partialReceiptHash = messageHash{1}

// isComparable reports whether h is that of a whole receipt.
func (h messageHash) isComparable() bool { return h != messageHash{} && h != partialReceiptHash }

func (c *KeyConfig) hashMessage(message []byte) messageHash {
	if c.NormalizeMessage != nil {
		message = c.NormalizeMessage(message)
	}
	return sha256.Sum256(message)
}

// hasPayout lets a receipt stand for the merchant's intent only if nothing else
// does, since the gateway also returns the receipt of a thief's payout. It requires
// that each configured file has been read.
func (m *merchantFiles) hasPayout(requestID string) bool {
	signed, hasOutcome := m.outcomes[requestID]
	if hasOutcome && signed == (messageHash{}) {
		return false
	}
	if expected, isListed := m.expectedMessages[requestID]; isListed {
		return m.getSignedHash(requestID) == expected
	}
	if m.expectedIDs != nil || m.expectedMessages != nil {
		return m.expectedIDs[requestID]
	}
	return hasOutcome
}

func (m *merchantFiles) hasRow(requestID string) bool {
	_, isListed := m.expectedMessages[requestID]
	return isListed
}

// getRowHash returns nil if the payout file has no row with requestID.
func (m *merchantFiles) getRowHash(requestID string) []byte {
	if hash, isListed := m.expectedMessages[requestID]; isListed {
		return hash[:]
	}
	return nil
}

// lacksRow reports whether a payout file is configured and has no row with requestID.
func (m *merchantFiles) lacksRow(requestID string) bool {
	return m.expectedMessages != nil && !m.hasRow(requestID)
}

// reloadFiles reads the files that changed, and compares the pending and unknown
// entries with them.
func (f *keyFollower) reloadFiles(ctx context.Context) {
	startedAt := time.Now()
	f.mutex.Lock()
	f.reloadStartedAt = startedAt
	f.mutex.Unlock()
	if policy := f.client.Load().GetPolicy(); policy != f.files.policy {
		// The receipts that failed may be of the new epoch.
		f.files.policy, f.files.verifier, f.files.receiptsFile.retryAt = policy, receipt.NewVerifier(policy), time.Time{}
	}
	rowsErr := f.readPayoutFiles(ctx)
	idsErr := f.files.idsFile.readIfChanged(ctx, f.config.ExpectedIDsFile, f.readExpectedIDs)
	receiptsErr := f.files.receiptsFile.readIfChanged(ctx, f.config.ReceiptsFile, f.readReceipts)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.reloadStartedAt = time.Time{}
	if ctx.Err() != nil {
		return
	}
	f.filesErr, f.filesReadAt, f.hasAllRows = errors.Join(rowsErr, idsErr, receiptsErr), startedAt, rowsErr == nil
	hasValidLines := (rowsErr == nil || len(f.files.expectedMessages) > 0) && (idsErr == nil || len(f.files.expectedIDs) > 0) && (receiptsErr == nil || len(f.files.outcomes) > 0)
	// compareEarlierReceipts runs only once, so it needs the whole files.
	f.hasReadFiles = f.hasReadFiles || f.filesErr == nil || hasValidLines && !f.hasAssumedRule()
	if f.hasReadFiles {
		f.resolvePending(0)
		f.clearUnknowns()
		f.compareEarlierReceipts()
		f.compareAddedRows()
		f.filesErr = errors.Join(f.filesErr, f.compareSegments(ctx))
	}
	f.filesErr = errors.Join(f.filesErr, f.saveRecentReceipts())
}

// progressReader sets hasReadData below the parsers, which buffer many lines before they yield one.
type progressReader struct {
	input       io.Reader
	hasReadData *atomic.Bool
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.hasReadData.Store(true)
	return r.input.Read(buffer)
}

// mergeRecords returns what is known after a read. Unless it is complete, records only add to previous.
func mergeRecords[Value bool | messageHash | recentReceipt | unique.Handle[string]](previous, records map[string]Value, isComplete bool) map[string]Value {
	if isComplete || previous == nil {
		return records
	}
	maps.Copy(previous, records)
	return previous
}

// readTail returns at most tailSize bytes of file that end at endOffset.
func readTail(file *os.File, endOffset int64) ([]byte, error) {
	tail := make([]byte, min(endOffset, tailSize))
	_, err := file.ReadAt(tail, endOffset-int64(len(tail)))
	return tail, err
}

// readReceipts verifies only the new lines of a file that was appended to. It
// ignores a last line that is incomplete, because its writer may be running.
func (f *keyFollower) readReceipts(ctx context.Context) error {
	file, err := os.Open(f.config.ReceiptsFile)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	offset := f.files.verifiedSize
	// Only UTF-16 has zero bytes, and it cannot be decoded without the byte-order mark at offset 0.
	if oldTail, err := readTail(file, offset); err != nil || !bytes.Equal(oldTail, f.files.verifiedTail) || bytes.Contains(oldTail, []byte{0}) {
		offset = 0
	}
	var input io.Reader = file // A pipe has no size and no offsets.
	if info.Mode().IsRegular() {
		input = io.NewSectionReader(file, offset, info.Size()-offset)
	}
	tail, err := readTail(file, info.Size())
	if err != nil {
		return err
	}
	outcomes, fragmentSize := map[string]messageHash{}, len(tail)-1-bytes.LastIndexByte(tail, '\n')
	recent := map[string]recentReceipt{}
	var firstFailure, lastLineFailure error
	err = receiptfile.VerifyLines(ctx, f.files.verifier, progressReader{input, &f.hasReadData}, func(line *receiptfile.Line) error {
		firstFailure, lastLineFailure = cmp.Or(firstFailure, lastLineFailure), nil
		if line.Err != nil {
			lastLineFailure = fmt.Errorf("line %d from byte offset %d: %w", line.Number, offset, line.Err)
		} else {
			f.recordOutcome(line, outcomes, recent)
		}
		return nil
	})
	if text := bytes.TrimSuffix(tail, []byte{0}); len(text) == 0 || bytes.HasSuffix(text, []byte("\n")) || bytes.HasSuffix(text, []byte("}")) {
		firstFailure = cmp.Or(firstFailure, lastLineFailure)
	}
	err = cmp.Or(err, firstFailure)
	f.mutex.Lock()
	if offset == 0 {
		f.retainOutcomes()
	}
	f.files.outcomes = mergeRecords(f.files.outcomes, outcomes, offset == 0 && err == nil)
	f.recordNewReceipts(outcomes)
	f.recent.addReceipts(recent)
	f.mutex.Unlock()
	if err == nil {
		offset = info.Size() - int64(fragmentSize)
	}
	verifiedTail, tailErr := readTail(file, offset)
	f.files.verifiedSize, f.files.verifiedTail = offset, verifiedTail
	return cmp.Or(err, tailErr)
}

func (f *keyFollower) recordOutcome(line *receiptfile.Line, outcomes map[string]messageHash, recent map[string]recentReceipt) {
	if line.Cancellation != nil {
		outcomes[line.Cancellation.RequestID] = messageHash{}
	} else if key := f.findOwner(line.Receipt.KeyID); key != nil {
		requestID, hash := line.Receipt.RequestID, f.config.hashMessage(line.Receipt.BuildRecord())
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if line.Receipt.LacksInstruction() {
			// An ID has one message, so an earlier receipt of it says at least as much.
			hash = cmp.Or(outcomes[requestID], f.files.getSignedHash(requestID), partialReceiptHash)
		}
		outcomes[requestID] = hash
		key.addReceipt(line.Receipt.Proof.Index, requestID)
		if read := (recentReceipt{line.Receipt.KeyID, line.Receipt.Proof.Index, hash}); f.isNeededAfterCrash(key, requestID, read) {
			recent[requestID] = read
		}
	}
}

// watchedFile remembers which version of a file was read, and with what result.
type watchedFile struct {
	info os.FileInfo
	err  error
	// retryAt is when an unchanged file is read again after err, whose cause may be transient.
	retryAt time.Time
}

// readIfChanged does nothing if path is empty. It reads a pipe only once, because a second
// read would be empty, or would wait for a writer for ever.
func (w *watchedFile) readIfChanged(ctx context.Context, path string, read func(context.Context) error) error {
	if path == "" {
		return nil
	}
	info, err := os.Stat(path)
	isSameFile := err == nil && w.info != nil && os.SameFile(info, w.info) && info.Mode().Type() == w.info.Mode().Type()
	switch {
	case w.info != nil && w.info.Mode().Type() == os.ModeNamedPipe && (isSameFile || err != nil):
		return w.err
	case err != nil:
		return err
	case isSameFile && info.Size() == w.info.Size() && info.ModTime().Equal(w.info.ModTime()) && (w.err == nil || time.Now().Before(w.retryAt)):
		return w.err
	}
	startedAt := time.Now()
	w.info, w.err = info, read(ctx)
	if w.err != nil {
		// A large invalid file then takes at most a quarter of the time.
		w.err, w.retryAt = fmt.Errorf("%s: %w", path, w.err), time.Now().Add(3*time.Since(startedAt))
	}
	return w.err
}
