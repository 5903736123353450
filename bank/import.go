package bank

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

// A request ID may have any printable character, so a line of a report or of a
// spreadsheet is a valid one too. Importing it would leave its payout to be paid again.

const verbatimHint = "expected only one request ID or payout message a line; if each line is exactly an ID, pass --verbatim-ids"

const fieldSeparators = ",;| "

var scientificSyntax = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)

// noBookedLines states that all booked batches are empty. An empty file more likely comes from a failed export.
const noBookedLines = "(no-booked-payouts)"

// formatDetector finds lines that hold more than a request ID.
type formatDetector struct {
	lineCount int
	// separatedCounts holds the number of lines with each of fieldSeparators.
	separatedCounts [len(fieldSeparators)]int
}

// checkLine requires that line is not empty.
func (d *formatDetector) checkLine(line []byte) error {
	d.lineCount++
	switch first, last := line[0], line[len(line)-1]; {
	case first == '"' || first == '\'' || bytes.HasPrefix(line, []byte(`="`)):
		return fmt.Errorf("%q has quotes or a spreadsheet's text marker; %s", line, verbatimHint)
	case last == ',' || last == ';' || last == '|':
		return fmt.Errorf("%q ends with a field separator; %s", line, verbatimHint)
	case bytes.IndexByte(line, '+') > 0 && scientificSyntax.Match(line):
		return fmt.Errorf("%q is in scientific notation, to which a spreadsheet rounds; %s", line, verbatimHint)
	}
	for i, separator := range fieldSeparators {
		if bytes.ContainsRune(line, separator) {
			d.separatedCounts[i]++
		}
	}
	return nil
}

// checkFile allows for as many lines of title, header and footer as a table has rows.
func (d *formatDetector) checkFile() error {
	for _, separatedCount := range d.separatedCounts {
		if separatedCount > 0 && 2*separatedCount >= d.lineCount {
			return fmt.Errorf("%d of %d lines have several fields, as in a table; %s", separatedCount, d.lineCount, verbatimHint)
		}
	}
	return nil
}

// importer writes the import: the message of each replacement, which names its family, that of each
// payout with its own end_to_end_id, which a return may quote, and the request ID of each other payout.
type importer struct {
	*batchWriter
	// replacements is record.Replacements, and soleKeys the set of record.SoleKeys.
	replacements map[string][]string
	soleKeys     map[string]bool
	// hasFirstPayoutMessage is true after the message of a payout that replaces nothing.
	hasFirstPayoutMessage bool
	// bareIDSize is record.BareIDSize.
	bareIDSize int64
}

// writeImport stores the payouts of config.Paid and config.Booked, and returns the record
// that commits them with the key list and the refusals. historyHash is nil if there is none to verify.
func (l *Ledger) writeImport(config *Config, historyHash []byte) (record, error) {
	// Either input may be the import of a lost ledger in this directory.
	// The ledger is locked, so one temporary name suffices, and kills cannot accumulate files.
	file, err := newBatchWriter(filepath.Join(l.directory, ".tmp-import"), config.LastBatch, idSum{})
	if err != nil {
		return record{}, err
	}
	defer file.removeFile()
	w := &importer{batchWriter: file, replacements: map[string][]string{}, soleKeys: map[string]bool{}}
	if config.Paid != nil {
		if err := w.copyPaidLines(config); err != nil {
			return record{}, fmt.Errorf("import the paid request IDs: %w", err)
		}
	}
	if config.Booked != nil {
		if err := w.copyBookedLines(config.Booked); err != nil {
			return record{}, fmt.Errorf("import the booked lines: %w", err)
		}
	}
	if err := w.syncFile(); err != nil {
		return record{}, err
	}
	first := config.Keys.buildRecord()
	first.Batch, first.BareIDSize, first.Replacements, first.SoleKeys = &w.batchInfo, &w.bareIDSize, w.replacements, slices.Sorted(maps.Keys(w.soleKeys))
	first.HasChangedKeys, first.HasNoRefusals, first.HasNoHistoryHash = config.HasChangedKeys, config.HasNoRefusals, config.HasNoHistoryHash
	if config.Refused != nil {
		if first.Refused, err = readRefusedIDs(config.Refused, config.Policy); err != nil {
			return record{}, fmt.Errorf("import the refusals: %w", err)
		}
	}
	if historyHash != nil {
		if err := verifyImport(&first, historyHash); err != nil {
			return record{}, err
		}
		first.HistoryHash = hex.EncodeToString(historyHash)
	}
	return first, l.publishImport(file)
}

// readRefusedIDs returns the ID of the first payout of each receipt's family. A receipt need not
// verify, since it can be of a later epoch than policy, and a refusal pays nothing.
func readRefusedIDs(input io.Reader, policy *receipt.Policy) (firstIDs []string, err error) {
	err = receiptfile.VerifyLines(context.Background(), receipt.NewVerifier(policy), input, func(line *receiptfile.Line) error {
		if line.Cancellation != nil || line.Receipt.RequestID == "" || len(line.Receipt.Message) == 0 {
			return fmt.Errorf("line %d is not a receipt as `custody bank refuse` takes it", line.Number)
		}
		payout, _ := line.Receipt.ParsePayout() // An opaque message replaces nothing.
		firstIDs = append(firstIDs, cmp.Or(payout.Replaces, line.Receipt.RequestID))
		return nil
	})
	if err == nil && len(firstIDs) == 0 {
		err = errors.New("the file is empty; if the bank has refused nothing, state that with --no-refusals")
	}
	return slices.Compact(slices.Sorted(slices.Values(firstIDs))), err
}

func (w *importer) copyPaidLines(config *Config) error {
	switch err := w.copyRequestIDs(config.Paid, config.HasVerbatimIDs); {
	case err != nil:
		return err
	case w.Count == 0:
		return errors.New("the file is empty; if the bank has paid nothing, state that with --no-earlier-payments")
	case w.hasFirstPayoutMessage && config.Booked == nil && !config.IsFirstLedger:
		return errors.New("the file has lines of batch files; to succeed a lost ledger, pass them as --booked, with --last-batch and the first ledger's --paid or --no-earlier-payments, " +
			"or payouts would be paid again; if the payment system has never booked a batch of a ledger, state that with --first-ledger")
	}
	return w.checkFamilies(config.PaidPath)
}

// checkFamilies fails if paidPath is the import of a ledger whose journal has a family that the
// file lacks. A ledger that began with a journal of version 1 has only IDs in that file.
func (w *importer) checkFamilies(paidPath string) error {
	source := newLedger(filepath.Dir(paidPath))
	if filepath.Base(paidPath) != importName || source.readJournal() != nil {
		return nil //nolint:nilerr // The journal of a lost ledger may be missing or damaged.
	}
	imported := newLedger("")
	imported.applyRecord(&record{Replacements: w.replacements})
	for _, firstID := range slices.Sorted(maps.Keys(source.importedReplacements)) {
		for _, requestID := range source.importedReplacements[firstID] {
			if !slices.Contains(imported.importedReplacements[firstID], requestID) {
				return fmt.Errorf("%s does not say that %q replaces %q, which would be paid again; pass that ledger's own --paid file, or a copy of this one in which the message of each payout "+
					"under \"replacements\" in its journal replaces its ID", paidPath, requestID, firstID)
			}
		}
	}
	return nil
}

// publishImport gives the synced file of w its name. An interrupted Create may have left the
// same content there. Any other may be the only list of a lost ledger's earlier payments.
func (l *Ledger) publishImport(w *batchWriter) error {
	path := l.getBatchPath(0)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) && w.scanFile(path, nil) != nil {
		return fmt.Errorf("%s has other request IDs than this import, and may be all that is left of a ledger; move it out of %s first", path, l.directory)
	}
	if err := os.Rename(w.file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDirectory(l.directory)
}

func (w *importer) importPayout(payout *receipt.Payout, message []byte) error {
	if mayRelyOnSolePeriod(payout) {
		w.soleKeys[payout.KeyID] = true
	}
	w.hasFirstPayoutMessage = w.hasFirstPayoutMessage || payout.Replaces == ""
	if payout.Replaces != "" {
		w.replacements[payout.Replaces] = append(w.replacements[payout.Replaces], payout.RequestID)
	} else if !hasOwnEndToEndID(payout) {
		return w.writeLine(payout.RequestID, []byte(payout.RequestID))
	}
	return w.writeLine(payout.RequestID, message)
}

// parseImportedLine sets only the RequestID of payout if line, of the import, is a request ID. An ID can be a
// payout message too, but the messages that the import keeps are longer than any ID.
func parseImportedLine(line []byte) (payout receipt.Payout, isMessage bool) {
	if len(line) > protocol.MaxRequestIDSize {
		if payout, err := receipt.ParseRecord(line); err == nil {
			return payout, true
		}
	}
	return receipt.Payout{RequestID: string(line)}, false
}

// scanBareIDs calls visit with each line of the import that may have been given as a request ID.
func (l *Ledger) scanBareIDs(visit func(line []byte) error) error {
	return l.batches[0].scanFile(l.getBatchPath(0), func(line []byte, offset int64) error {
		if _, isMessage := parseImportedLine(line); isMessage || offset >= l.bareIDSize {
			return nil
		}
		return visit(line)
	})
}

// copyBookedLines takes only messages, since an ID does not name a replacement's family.
func (w *importer) copyBookedLines(input io.Reader) error {
	isEmpty := true
	err := receiptfile.ScanLines(input, func(lineNumber int, line []byte) error {
		isEmpty = false
		if string(line) == noBookedLines {
			return nil
		}
		payout, err := receipt.ParseRecord(line)
		if err != nil {
			return fmt.Errorf("line %d is not a payout message as a batch file has it: %w", lineNumber, err)
		}
		return w.importPayout(&payout, line)
	})
	if err == nil && isEmpty {
		return fmt.Errorf("the file is empty, expected the lines of batches 1 to %d; if all are empty batches of refusals, state that with the line %s", w.Number, noBookedLines)
	}
	return err
}

func (w *importer) copyRequestIDs(input io.Reader, hasVerbatimIDs bool) error {
	var detector formatDetector
	copyLine := func(line []byte) error {
		idErr := protocol.ValidateRequestID(line)
		if bytes.HasPrefix(line, []byte(`{"`)) && (idErr != nil || !hasVerbatimIDs) {
			payout, err := receipt.ParseRecord(line)
			if err != nil {
				return fmt.Errorf("%w; %s", err, verbatimHint)
			}
			if idErr == nil {
				return fmt.Errorf("%s is both a request ID and a payout message; write its request_id instead, or pass --verbatim-ids if it is an ID", line)
			}
			return w.importPayout(&payout, line)
		}
		if idErr == nil && !hasVerbatimIDs {
			idErr = detector.checkLine(line)
		}
		if idErr != nil {
			return idErr
		}
		err := w.writeLine(string(line), line)
		w.bareIDSize = w.Size
		return err
	}
	err := receiptfile.ScanLines(input, func(lineNumber int, line []byte) error {
		if err := copyLine(line); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		return nil
	})
	return cmp.Or(err, detector.checkFile())
}
