package bank

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

// A request ID may have any printable character, so a line of a report or of a
// spreadsheet is a valid one too. Importing it would leave its payout to be paid again.

const verbatimHint = "expected only one request ID or payout message a line; if each line is exactly an ID, pass --verbatim-ids"

var (
	scientificSyntax = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)
	// amountColumnSyntax matches a decimal amount that one space separates from other text.
	amountColumnSyntax = regexp.MustCompile(`(^| )\d+[.,]\d\d( |$)`)
	fieldSeparators    = [...]string{",", ";", "|", "  "}
)

// formatDetector finds lines that hold more than a request ID.
type formatDetector struct {
	lineCount int
	// separatedCounts holds the number of lines with each of fieldSeparators, and then
	// of those with an amount column.
	separatedCounts [len(fieldSeparators) + 1]int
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
		if bytes.Contains(line, []byte(separator)) {
			d.separatedCounts[i]++
		}
	}
	if bytes.IndexByte(line, ' ') > 0 && amountColumnSyntax.Match(line) {
		d.separatedCounts[len(fieldSeparators)]++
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

// writeImport stores the request IDs of config.Paid as batch 0, and returns the record
// that commits it.
func (l *Ledger) writeImport(config *Config) (record, error) {
	w, err := newBatchWriter(l.getBatchPath(0), 0)
	if err != nil {
		return record{}, err
	}
	imported := record{Batch: &w.batchInfo}
	if config.Paid != nil {
		imported.Replacements, err = copyRequestIDs(w, config)
	}
	if err == nil {
		err = w.syncFile()
	}
	if err != nil {
		w.removeFile()
		return record{}, fmt.Errorf("import the paid request IDs: %w", err)
	}
	return imported, nil
}

// copyRequestIDs returns the IDs of the replacements by that of their first payout.
func copyRequestIDs(w *batchWriter, config *Config) (replacements map[string][]string, err error) {
	var detector formatDetector
	replacements = map[string][]string{}
	copyLine := func(line []byte) error {
		idErr := protocol.ValidateRequestID(line)
		if line[0] == '{' {
			payout, err := receipt.ParsePayout(line)
			if err == nil && payout.Replaces != "" {
				replacements[payout.Replaces] = append(replacements[payout.Replaces], payout.RequestID)
			}
			if err == nil {
				return w.writeLine([]byte(payout.RequestID))
			}
			if bytes.HasPrefix(line, []byte(`{"`)) && (idErr != nil || !config.HasVerbatimIDs) {
				return fmt.Errorf("%w; %s", err, verbatimHint)
			}
		}
		if idErr == nil && !config.HasVerbatimIDs {
			idErr = detector.checkLine(line)
		}
		if idErr != nil {
			return idErr
		}
		return w.writeLine(line)
	}
	err = receiptfile.ScanLines(config.Paid, func(lineNumber int, line []byte) error {
		if err := copyLine(line); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case w.Count == 0:
		return nil, errors.New("the file is empty; if the bank has paid nothing, state that with --no-earlier-payments")
	}
	return replacements, detector.checkFile()
}
