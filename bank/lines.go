package bank

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"

	"github.com/purlane/custody/receipt"
)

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
		return l.batches[ordinal].scanFile(l.getBatchPath(ordinal), func(line []byte, offset int64) error {
			return l.indexLine(line, newLocation(ordinal, offset), addEntry)
		})
	})
}

func (l *Ledger) indexLine(line []byte, at location, addEntry func(indexEntry) error) error {
	if at.getBatch() == 0 {
		return l.indexImportedLine(line, at, addEntry)
	}
	payout, err := receipt.ParseRecord(line)
	if err != nil {
		return newDamagedError("%s at offset %d: %w", l.getBatchPath(at.getBatch()), at.getOffset(), err)
	}
	err = errors.Join(
		addSpellings(addEntry, at, payout.RequestID, payout.Replaces),
		addEntry(indexEntry{computeKey(keyPayment, payout.RequestID), at}),
		addEntry(indexEntry{computeTransferKey(payout.Account, payout.Amount), at}))
	if err != nil || payout.Replaces == "" {
		return err
	}
	return addEntry(indexEntry{computeKey(keyReplacement, payout.Replaces), at})
}

func (l *Ledger) indexImportedLine(line []byte, at location, addEntry func(indexEntry) error) error {
	payout, isMessage := parseImportedLine(line)
	if err := addSpellings(addEntry, at, payout.RequestID); err != nil {
		return err
	}
	if isMessage || at.getOffset() >= l.bareIDSize {
		return addEntry(indexEntry{computeKey(keyPayment, payout.RequestID), importedMessageLocation})
	}
	for _, variant := range listVariants(payout.RequestID) {
		if err := addEntry(indexEntry{computeKey(keyVariant, variant), at}); err != nil {
			return err
		}
	}
	return addEntry(indexEntry{computeKey(keyPayment, line), bareIDLocation})
}
