package bank

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// A batch is written and synced under pendingName. The journal's record commits it,
// and only then is it renamed. So a crash before the commit leaves no batch, one
// after it leaves a file that Open renames, and no uncommitted batch is ever visible.
const (
	batchDirectoryName = "batches"
	batchExtension     = ".jsonl"
	pendingName        = ".pending"
	importName         = "imported-ids"

	fileBufferSize = 1 << 20
	// maxLineSize exceeds the size of a record and its line feed.
	maxLineSize = protocol.MaxMessageSize + 2
	// recheckedSize bounds the bytes of taken batches that a run hashes again.
	recheckedSize = 64 << 20
)

// Batch is a file with one payout record a line: see receipt.ParseRecord.
// If the ledger omits some of its payouts, Path and PayoutCount describe a copy without them.
type Batch struct {
	Number      int
	Path        string
	PayoutCount int
}

// batchInfo is the journal's record of a batch file or of the import.
type batchInfo struct {
	Number int    `json:"number"`
	Count  int    `json:"count"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// SoleStart and SoleTime are the earliest and the latest log time for which a payout of the
	// batch relied on a sole period. A journal of version 1 has neither.
	SoleStart time.Time `json:"sole_start,omitzero"`
	SoleTime  time.Time `json:"sole_time,omitzero"`
	// PayoutSum covers the request IDs of the import and of all batches up to this one. Versions 1 and 2 lack it.
	PayoutSum *idSum `json:"payout_sum,omitzero"`
	// PayBy is the earliest pay_by of the batch, if it has one. Versions 1 and 2 lack it.
	PayBy string `json:"pay_by,omitzero"`

	// The remaining fields are derived from the journal. committedAt is by the local clock.
	committedAt time.Time
	historyHash string
	// checkedVoids cover only omitted payouts of the batch.
	checkedVoids governance.Voids
	// earlierReturnCount is the length of journal.returnedIDs at the commit.
	earlierReturnCount int
	isOmitted          map[string]bool
	// minReturnSize is the least log size of a return that follows every listing, or 0 if it is unknown.
	// lateReturnIDs has the returns with record.NeedsOmission.
	minReturnSize uint64
	lateReturnIDs []string
}

func (l *Ledger) getBatchPath(ordinal int) string {
	if ordinal == 0 {
		return filepath.Join(l.directory, importName)
	}
	return filepath.Join(l.directory, batchDirectoryName, strconv.Itoa(l.getBatchNumber(ordinal))+batchExtension)
}

func (l *Ledger) getPendingPath() string {
	return filepath.Join(l.directory, batchDirectoryName, pendingName)
}

// batchWriter writes the lines of a batch file or of the import.
type batchWriter struct {
	batchInfo
	file   *os.File
	buffer *bufio.Writer
	hash   hash.Hash
}

// newBatchWriter takes the PayoutSum of all earlier payouts.
func newBatchWriter(path string, number int, earlierSum idSum) (*batchWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, durable.FileMode)
	if err != nil {
		return nil, err
	}
	w := &batchWriter{batchInfo: batchInfo{Number: number, PayoutSum: &earlierSum}, file: file, hash: sha256.New()}
	w.buffer = bufio.NewWriterSize(io.MultiWriter(file, w.hash), fileBufferSize)
	return w, nil
}

// startBatch returns the writer of the next batch.
func (l *Ledger) startBatch() (*batchWriter, error) {
	earlierSum, err := l.computePayoutSum()
	if err != nil {
		return nil, err
	}
	return newBatchWriter(l.getPendingPath(), l.getLastBatch()+1, earlierSum)
}

func (w *batchWriter) writeLine(requestID string, line []byte) error {
	addID(w.PayoutSum, requestID)
	w.Count++
	w.Size += int64(len(line)) + 1
	_, _ = w.buffer.Write(line) // WriteByte repeats its error.
	return w.buffer.WriteByte('\n')
}

// syncFile makes the file durable under its present name, and closes it.
func (w *batchWriter) syncFile() error {
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	w.SHA256 = hex.EncodeToString(w.hash.Sum(nil))
	return errors.Join(durable.SyncData(w.file), w.file.Close(), durable.SyncDirectory(filepath.Dir(w.file.Name())))
}

// removeFile must not follow an attempt to commit the file.
func (w *batchWriter) removeFile() {
	_ = w.file.Close()
	_ = os.Remove(w.file.Name()) // Open removes a file that remains.
}

// commitBatch commits the synced file of batch as part of the last of changes, and publishes it.
func (l *Ledger) commitBatch(batch *batchWriter, changes ...record) (Batch, error) {
	changes[len(changes)-1].Batch = &batch.batchInfo
	if err := l.commitRecords(changes...); err != nil {
		return Batch{}, err
	}
	if err := l.publishBatch(); err != nil {
		l.err = fmt.Errorf("batch %d is committed, and the next run lists it: %w", batch.Number, err)
		return Batch{}, l.err
	}
	return l.describeBatch(l.getLastOrdinal())
}

// commitEmptyBatch commits changes with a batch. Once the payment system has booked that, no backup without them runs.
func (l *Ledger) commitEmptyBatch(changes ...record) (Batch, error) {
	empty, err := l.startBatch()
	if err != nil {
		return Batch{}, err
	}
	if err := empty.syncFile(); err != nil {
		empty.removeFile()
		return Batch{}, err
	}
	return l.commitBatch(empty, changes...)
}

// publishBatch gives the last committed batch its name, unless it has it, and removes
// an uncommitted one.
func (l *Ledger) publishBatch() error {
	path := l.getBatchPath(l.getLastOrdinal())
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && l.getLastOrdinal() > 0 && l.batches[l.getLastOrdinal()].scanFile(l.getPendingPath(), nil) == nil {
		err = os.Rename(l.getPendingPath(), path)
	} else if err == nil {
		if err = os.Remove(l.getPendingPath()); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err == nil {
		err = durable.SyncDirectory(filepath.Dir(l.getPendingPath()))
	}
	return classifyMissing(err)
}

func classifyMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return newDamagedError("%w", err)
	}
	return err
}

// checkBatchFiles compares the names and sizes of the files with the journal.
func (l *Ledger) checkBatchFiles() error {
	files, err := os.ReadDir(filepath.Join(l.directory, batchDirectoryName))
	if err != nil {
		return classifyMissing(err)
	}
	for _, file := range files {
		if number, err := strconv.Atoi(strings.TrimSuffix(file.Name(), batchExtension)); err == nil && number > l.getLastBatch() {
			return newDamagedError("batch %d exists, but the journal ends at batch %d", number, l.getLastBatch())
		}
	}
	for ordinal, batch := range l.batches {
		info, err := os.Stat(l.getBatchPath(ordinal))
		if err != nil {
			return classifyMissing(err)
		}
		if info.Size() != batch.Size {
			return newDamagedError("%s has %d bytes, expected %d", l.getBatchPath(ordinal), info.Size(), batch.Size)
		}
	}
	return nil
}

// scanFile calls visit, unless it is nil, with each line of the file at path and its
// offset. It then checks the file's hash.
func (b *batchInfo) scanFile(path string, visit func(line []byte, offset int64) error) error {
	file, err := os.Open(path)
	if err != nil {
		return classifyMissing(err)
	}
	defer file.Close()
	content := sha256.New()
	reader := bufio.NewReaderSize(io.TeeReader(file, content), max(maxLineSize, int(min(b.Size, fileBufferSize))))
	for offset := int64(0); visit != nil; {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
			break // Only damage makes a line too long, and the hash shows it.
		} else if err != nil {
			return err
		}
		if err := visit(line[:len(line)-1], offset); err != nil {
			return err
		}
		offset += int64(len(line))
	}
	if _, err := reader.WriteTo(io.Discard); err != nil {
		return err
	}
	if hex.EncodeToString(content.Sum(nil)) != b.SHA256 {
		return newDamagedError("%s does not have the hash that the journal records", path)
	}
	return nil
}

// ListBatches returns the batches above lastBatch, the last one that the payment
// system has taken. It verifies their hashes, and those of the latest taken ones. It
// fails with ErrDamaged if the ledger lacks lastBatch, and with ErrStoppedPayouts if
// one of the batches may have a payout that is void, returned or expired.
func (l *Ledger) ListBatches(lastBatch int) ([]Batch, error) {
	if err := l.verifyBatches(lastBatch); err != nil {
		return nil, err
	}
	return l.listBookableBatches(lastBatch)
}

func (l *Ledger) verifyBatches(lastBatch int) error {
	switch {
	case l.err != nil:
		return l.err
	case lastBatch < l.batches[0].Number:
		return fmt.Errorf("the last taken batch is %d, expected %d or more", lastBatch, l.batches[0].Number)
	case lastBatch > l.getLastBatch():
		return newDamagedError("the payment system has taken batch %d, but the journal ends at batch %d", lastBatch, l.getLastBatch())
	}
	first := lastBatch - l.batches[0].Number + 1
	for remainingSize := int64(recheckedSize); first > 0 && remainingSize >= l.batches[first-1].Size; first-- {
		remainingSize -= max(l.batches[first-1].Size, maxLineSize)
	}
	for ordinal := first; ordinal < len(l.batches); ordinal++ {
		if err := l.batches[ordinal].scanFile(l.getBatchPath(ordinal), nil); err != nil {
			return err
		}
	}
	return nil
}

// listBookableBatches requires that verifyBatches accepts lastBatch.
func (l *Ledger) listBookableBatches(lastBatch int) (batches []Batch, err error) {
	firstOrdinal := lastBatch - l.batches[0].Number + 1
	if err := l.checkBookable(firstOrdinal, l.getLastOrdinal()); err != nil {
		return nil, err
	}
	for ordinal := firstOrdinal; ordinal < len(l.batches); ordinal++ {
		batch, err := l.describeBatch(ordinal)
		if err != nil {
			return nil, err
		}
		batches = append(batches, batch)
	}
	return batches, nil
}

func (l *Ledger) describeBatch(ordinal int) (batch Batch, err error) {
	info := &l.batches[ordinal]
	batch = Batch{Number: info.Number, Path: l.getBatchPath(ordinal), PayoutCount: info.Count - len(info.isOmitted)}
	if len(info.isOmitted) > 0 {
		batch.Path, err = l.writeReducedBatch(ordinal)
	}
	return batch, err
}
