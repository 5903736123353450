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
	// maxLineSize exceeds the size of a message and its line feed.
	maxLineSize = protocol.MaxMessageSize + 2
	// recheckedSize bounds the bytes of taken batches that a run hashes again.
	recheckedSize = 64 << 20
)

// Batch is a file with one payout message a line.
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
}

func (l *Ledger) getBatchPath(number int) string {
	if number == 0 {
		return filepath.Join(l.directory, importName)
	}
	return filepath.Join(l.directory, batchDirectoryName, strconv.Itoa(number)+batchExtension)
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

// publishBatch gives the last committed batch its name, unless it has it, and removes
// an uncommitted one.
func (l *Ledger) publishBatch() error {
	path := l.getBatchPath(l.getLastBatch())
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && l.getLastBatch() > 0 && l.batches[l.getLastBatch()].scanFile(l.getPendingPath(), nil) == nil {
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
	for number, batch := range l.batches {
		info, err := os.Stat(l.getBatchPath(number))
		if err != nil {
			return classifyMissing(err)
		}
		if info.Size() != batch.Size {
			return newDamagedError("%s has %d bytes, expected %d", l.getBatchPath(number), info.Size(), batch.Size)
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
	case lastBatch < 0:
		return nil, fmt.Errorf("the last taken batch is %d, expected 0 or more", lastBatch)
	case lastBatch > l.getLastBatch():
		return nil, newDamagedError("the payment system has taken batch %d, but the journal ends at batch %d", lastBatch, l.getLastBatch())
	}
	first := lastBatch + 1
	for remainingSize := int64(recheckedSize); first > 0 && remainingSize >= l.batches[first-1].Size; first-- {
		remainingSize -= max(l.batches[first-1].Size, maxLineSize)
	}
	for _, batch := range l.batches[first:] {
		if err := batch.scanFile(l.getBatchPath(batch.Number), nil); err != nil {
			return nil, err
		}
		if batch.Number > lastBatch {
			batches = append(batches, l.describeBatch(batch.Number))
		}
	}
	return batches, nil
}

func (l *Ledger) describeBatch(number int) Batch {
	return Batch{Number: number, Path: l.getBatchPath(number), PayoutCount: l.batches[number].Count}
}

// readRequestID returns the ID of the payout at a location of the index.
func (l *Ledger) readRequestID(at location) (string, error) {
	path := l.getBatchPath(at.getBatch())
	file, err := os.Open(path)
	if err != nil {
		return "", classifyMissing(err)
	}
	defer file.Close()
	line, err := bufio.NewReader(io.NewSectionReader(file, at.getOffset(), maxLineSize)).ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	// The ID is intact if the index has it at this location.
	payout, _ := receipt.ParsePayout(bytes.TrimSpace(line))
	indexed, _, err := l.index.findLocation(computeKey(keyPayment, payout.RequestID))
	if err == nil && indexed != at {
		err = newDamagedError("%s is altered at offset %d", path, at.getOffset())
	}
	return payout.RequestID, err
}

// updateIndex adds the batches that the index lacks.
func (l *Ledger) updateIndex() error {
	if l.err != nil {
		return l.err
	}
	return l.index.addBatches(l.digests, func(number int, addEntry func(indexEntry) error) error {
		path := l.getBatchPath(number)
		return l.batches[number].scanFile(path, func(line []byte, offset int64) error {
			if number == 0 {
				return addEntry(indexEntry{key: computeKey(keyPayment, line)})
			}
			payout, err := receipt.ParsePayout(line)
			if err != nil {
				return newDamagedError("%s at offset %d: %w", path, offset, err)
			}
			at := newLocation(number, offset)
			if err := addEntry(indexEntry{computeKey(keyPayment, payout.RequestID), at}); err != nil || payout.Replaces == "" {
				return err
			}
			return addEntry(indexEntry{computeKey(keyReplacement, payout.Replaces), at})
		})
	})
}
