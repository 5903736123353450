package bank

import (
	"bufio"
	"bytes"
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

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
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

	// The remaining fields are derived from the journal. committedAt is by the local clock.
	committedAt time.Time
	historyHash string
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

func newBatchWriter(path string, number int) (*batchWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, durable.FileMode)
	if err != nil {
		return nil, err
	}
	w := &batchWriter{batchInfo: batchInfo{Number: number}, file: file, hash: sha256.New()}
	w.buffer = bufio.NewWriterSize(io.MultiWriter(file, w.hash), fileBufferSize)
	return w, nil
}

func (w *batchWriter) writeLine(line []byte) error {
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

// commitBatch commits the synced file of batch together with change, and publishes it.
func (l *Ledger) commitBatch(batch *batchWriter, change record) (Batch, error) {
	change.Batch = &batch.batchInfo
	if err := l.commitRecords(change); err != nil {
		return Batch{}, err
	}
	if err := l.publishBatch(); err != nil {
		l.err = fmt.Errorf("batch %d is committed, and the next run lists it: %w", batch.Number, err)
		return Batch{}, l.err
	}
	return l.describeBatch(l.getLastOrdinal()), nil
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
// fails with ErrDamaged if the ledger lacks lastBatch.
func (l *Ledger) ListBatches(lastBatch int) (batches []Batch, err error) {
	switch {
	case l.err != nil:
		return nil, l.err
	case lastBatch < l.batches[0].Number:
		return nil, fmt.Errorf("the last taken batch is %d, expected %d or more", lastBatch, l.batches[0].Number)
	case lastBatch > l.getLastBatch():
		return nil, newDamagedError("the payment system has taken batch %d, but the journal ends at batch %d", lastBatch, l.getLastBatch())
	}
	first := lastBatch - l.batches[0].Number + 1
	for remainingSize := int64(recheckedSize); first > 0 && remainingSize >= l.batches[first-1].Size; first-- {
		remainingSize -= max(l.batches[first-1].Size, maxLineSize)
	}
	for ordinal := first; ordinal < len(l.batches); ordinal++ {
		if err := l.batches[ordinal].scanFile(l.getBatchPath(ordinal), nil); err != nil {
			return nil, err
		}
		if l.batches[ordinal].Number > lastBatch {
			batches = append(batches, l.describeBatch(ordinal))
		}
	}
	return batches, nil
}

// GetHistoryHash returns a hexadecimal SHA-256 of the import and of all batches and refusals up
// to the batch with this number, or "" if this ledger has not written that batch.
func (l *Ledger) GetHistoryHash(number int) string {
	if ordinal := number - l.batches[0].Number; ordinal > 0 && ordinal < len(l.batches) {
		return l.batches[ordinal].historyHash
	}
	return ""
}

// checkHistoryHash requires that ListBatches accepts number. The ledger has no hash of a batch
// from before it began.
func (l *Ledger) checkHistoryHash(number int, expected string) error {
	if decoded, err := hex.DecodeString(expected); expected != "" && (err != nil || len(decoded) != sha256.Size) {
		return fmt.Errorf("the history hash of the last taken batch is %.80q, expected 64 hexadecimal digits", expected)
	}
	if number == 0 && expected != "" {
		return errors.New("a history hash is given, but the last taken batch is 0, which has none; pass the number of the batch that has this hash")
	}
	if actual := l.GetHistoryHash(number); expected != "" && actual != "" && !strings.EqualFold(expected, actual) {
		return newDamagedError("the payment system's batch %d has another history hash than the journal's", number)
	}
	return nil
}

func (l *Ledger) describeBatch(ordinal int) Batch {
	return Batch{Number: l.batches[ordinal].Number, Path: l.getBatchPath(ordinal), PayoutCount: l.batches[ordinal].Count}
}

// readLine returns the line at offset in a batch or in the import, without checking it.
func (l *Ledger) readLine(ordinal int, offset int64) ([]byte, error) {
	file, err := os.Open(l.getBatchPath(ordinal))
	if err != nil {
		return nil, classifyMissing(err)
	}
	defer file.Close()
	line, err := bufio.NewReader(io.NewSectionReader(file, offset, maxLineSize)).ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return bytes.TrimSpace(line), nil
}

// readPayout returns the payout at a location of the index.
func (l *Ledger) readPayout(at location) (receipt.Payout, error) {
	line, err := l.readLine(at.getBatch(), at.getOffset())
	if err != nil {
		return receipt.Payout{}, err
	}
	// The ID is intact if the index has it at this location.
	payout, _ := receipt.ParseRecord(line)
	indexed, _, err := l.index.findLocation(computeKey(keyPayment, payout.RequestID))
	if err == nil && indexed != at {
		err = newDamagedError("%s is altered at offset %d", l.getBatchPath(at.getBatch()), at.getOffset())
	}
	return payout, err
}

func (l *Ledger) readRequestID(at location) (string, error) {
	payout, err := l.readPayout(at)
	return payout.RequestID, err
}

// updateIndex adds the batches that the index lacks.
func (l *Ledger) updateIndex() error {
	if l.err != nil {
		return l.err
	}
	return l.index.addBatches(l.digests, func(ordinal int, addEntry func(indexEntry) error) error {
		path := l.getBatchPath(ordinal)
		return l.batches[ordinal].scanFile(path, func(line []byte, offset int64) error {
			if ordinal == 0 {
				return l.indexImportedLine(line, offset, addEntry)
			}
			payout, err := receipt.ParseRecord(line)
			if err != nil {
				return newDamagedError("%s at offset %d: %w", path, offset, err)
			}
			return indexAcceptedPayout(&payout, newLocation(ordinal, offset), addEntry)
		})
	})
}

func indexAcceptedPayout(payout *receipt.Payout, at location, addEntry func(indexEntry) error) error {
	if err := errors.Join(addSpellings(addEntry, at, payout.RequestID, payout.Replaces), indexEndToEndID(payout, at, addEntry)); err != nil {
		return err
	}
	if err := addEntry(indexEntry{computeKey(keyPayment, payout.RequestID), at}); err != nil || payout.Replaces == "" {
		return err
	}
	return addEntry(indexEntry{computeKey(keyReplacement, payout.Replaces), at})
}

func (l *Ledger) indexImportedLine(line []byte, offset int64, addEntry func(indexEntry) error) error {
	payout, isMessage := parseImportedMessage(line)
	if !isMessage {
		payout.RequestID = string(line)
	}
	if err := errors.Join(addSpellings(addEntry, location(offset), payout.RequestID), indexEndToEndID(&payout, importedMessageLocation, addEntry)); err != nil {
		return err
	}
	if isMessage || offset >= l.bareIDSize {
		return addEntry(indexEntry{computeKey(keyPayment, payout.RequestID), importedMessageLocation})
	}
	for _, variant := range listVariants(payout.RequestID) {
		if err := addEntry(indexEntry{computeKey(keyVariant, variant), location(offset)}); err != nil {
			return err
		}
	}
	return addEntry(indexEntry{computeKey(keyPayment, line), bareIDLocation})
}
