package payoutfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/bojanz/currency"

	"github.com/purlane/custody/internal/payoutfile/lint"
)

const (
	// maxHeaderLine is the last line on which the header is searched.
	maxHeaderLine = 50
	// minHeaderSize is the least number of names that tells a header from a title.
	minHeaderSize = 3
	digits        = "0123456789"
)

var (
	fieldSeparators = []rune{',', ';', '\t', '|'}
	errTotalsRow    = errors.New("row is a totals row, not a payout; delete it, and state the totals with --expect-total")
)

// csvReader reads the rows below a header.
type csvReader struct {
	*layout
	text *bufio.Reader
	line int // the last one read
	// peekedLines were read from text in the search for the header, and follow line.
	peekedLines []string
	// peekErr is the error that follows peekedLines, or nil.
	peekErr error
	// lastLine is the text of line.
	lastLine string
	// headerSize counts the header's cells, with the blank ones at its end.
	headerSize int
	// cellCount is the number of cells of the first row, which every row must have.
	cellCount int
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

func isNumber(text string) bool { return text != "" && strings.Trim(text, digits+".,") == "" }

func countCells(record []recordCell, isCounted func(string) bool) (count int) {
	for _, c := range record {
		if isCounted(c.text) {
			count++
		}
	}
	return count
}

func countValues(record []recordCell) int { return len(record) - countCells(record, isBlank) }

// headerCandidate is a record that may name the columns.
type headerCandidate struct {
	record    []recordCell
	separator rune
	// It occupies peekedLines[start:end].
	start, end int
	// knownCount counts the names that the profile has.
	knownCount int
}

// findHeader returns the first record with all of the profile's names, or with three fields' names. Failing that,
// it returns the most similar record, whose names serve only for the error and the draft profile.
func (r *csvReader) findHeader() (best headerCandidate) {
	sufficientCount := len(r.profile.columns)
	if r.profile == standardProfile {
		sufficientCount = minHeaderSize
	}
	isKnown := func(name string) bool { return r.profile.findColumn(name) >= 0 }
	for start := range maxHeaderLine {
		for _, separator := range fieldSeparators {
			candidate := r.peekRecord(start, separator)
			if candidate.record == nil || strings.ContainsAny(strings.TrimSpace(r.peekedLines[start]), "\x00\r") {
				continue
			}
			candidate.knownCount = countCells(candidate.record[:min(len(candidate.record), maxColumns)], isKnown)
			if candidate.knownCount >= sufficientCount {
				return candidate
			}
			isBetter := candidate.knownCount > best.knownCount || candidate.knownCount == best.knownCount && len(candidate.record) > len(best.record)
			if isBetter && countValues(candidate.record) >= minHeaderSize && countCells(candidate.record, isNumber) == 0 {
				best = candidate
			}
		}
	}
	return best
}

// newCSVReader reads the titles and the header.
func newCSVReader(l *layout, text *bufio.Reader) (*csvReader, error) {
	r := &csvReader{layout: l, text: text}
	found := r.findHeader()
	if found.record == nil {
		return nil, fmt.Errorf("%s; %s", r.describeMissingHeader(), acceptedFormats)
	}
	l.separator, l.isStandard, l.headerLine, r.headerSize = found.separator, found.separator == ',', found.start+1, len(found.record)
	for i, line := range r.peekedLines[:found.start] {
		// Sorting a sheet together with its header moves payouts above it.
		if r.mayBePayout(r.peekRecord(i, r.separator).record) || r.mayBePayout(splitAtEverySeparator(line, r.separator)) {
			return nil, fmt.Errorf("line %d may be a payout, but is above the header on line %d; move or delete it", i+1, l.headerLine)
		}
		if title := cleanText(strings.TrimFunc(line, func(c rune) bool { return c == r.separator || c == '"' || isPadding(c) })); title != "" {
			l.titles = append(l.titles, title)
		}
	}
	r.line, r.peekedLines = found.end, r.peekedLines[found.end:]
	names := found.record
	for isBlank(names[len(names)-1].text) {
		names = names[:len(names)-1]
	}
	if slices.ContainsFunc(names, r.containsRow) {
		return nil, fmt.Errorf("line %d: a quoted name in the header holds lines that read as payout rows; remove the stray quote", l.headerLine)
	}
	for i, name := range names {
		added, err := l.addColumn(name.text, i+1)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", l.headerLine, err)
		}
		if first := l.findColumn(added.index); added.index >= 0 && first != added {
			return nil, fmt.Errorf("line %d: header has %s in columns %d and %d; if their names differ, choose one with --profile", l.headerLine, l.profile.columns[added.index].name, first.position, i+1)
		}
	}
	return r, nil
}

func (r *csvReader) describeMissingHeader() string {
	switch start := strings.TrimSpace(strings.Join(r.peekedLines, "")); {
	case r.peekErr != nil && !errors.Is(r.peekErr, io.EOF):
		return r.peekErr.Error()
	case start == "":
		return fmt.Sprintf("file is empty, or starts with %d empty lines", maxHeaderLine)
	case strings.Contains(start, "\r") && !strings.Contains(start, "\n"):
		return "lines end with CR alone, but must end with LF or CRLF"
	}
	return fmt.Sprintf("none of the first %d lines is a header", maxHeaderLine)
}

func (r *csvReader) readNextLine() (string, error) {
	r.line++
	if len(r.peekedLines) > 0 {
		r.lastLine, r.peekedLines = r.peekedLines[0], r.peekedLines[1:]
		return r.lastLine, nil
	}
	if r.peekErr != nil {
		return "", r.peekErr
	}
	line, err := ReadLine(r.text, r.line)
	r.lastLine = string(line)
	return r.lastLine, err
}

// peekRecord splits the record that starts at peekedLines[start], and consumes none of its lines:
// a quote that is left open may be a title's. The record is nil if it is invalid.
func (r *csvReader) peekRecord(start int, separator rune) headerCandidate {
	result := headerCandidate{separator: separator, start: start, end: start}
	peekLine := func() (string, error) {
		for r.peekErr == nil && result.end >= len(r.peekedLines) {
			var line []byte
			if line, r.peekErr = ReadLine(r.text, len(r.peekedLines)+1); r.peekErr == nil {
				r.peekedLines = append(r.peekedLines, string(line))
			}
		}
		if result.end >= len(r.peekedLines) {
			return "", r.peekErr
		}
		result.end++
		return r.peekedLines[result.end-1], nil
	}
	if line, err := peekLine(); err == nil {
		if record, err := splitRecord(line, separator, peekLine); err == nil {
			result.record = record
		}
	}
	return result
}

// getMinValueCount returns the least number of values in a payout's row. Its reference may be empty.
func (r *csvReader) getMinValueCount() int {
	return max(minHeaderSize, min(requiredFieldCount, len(r.profile.columns))-1)
}

func (r *csvReader) mayBePayout(record []recordCell) bool {
	return countValues(record) >= r.getMinValueCount() && countCells(record, func(text string) bool { return strings.ContainsAny(text, digits) }) > 0
}

func (r *csvReader) readRow() (row, error) {
	for {
		line, err := r.readNextLine()
		if err != nil {
			return row{}, err
		}
		number := r.line
		record, err := splitRecord(line, r.separator, r.readNextLine)
		switch {
		case errors.Is(err, errQuote):
			return row{}, &RowError{Line: number, Column: len(record) + 1, Cause: err}
		case err != nil:
			return row{}, fmt.Errorf("line %d: %w", number, err)
		case countValues(record) == 0:
			continue
		}
		if column, err := r.checkRecord(record); err != nil {
			return row{}, &RowError{Line: number, Column: column, Cause: err}
		}
		result := r.buildRow(number, record)
		result.isUnterminated = !strings.ContainsAny(r.lastLine[len(r.lastLine)-1:], "\r\n") && !record[len(record)-1].isQuoted
		if id := result.cells[fieldRequestID].value; !r.options.IsSigning && r.profile == standardProfile && (hasPaddedQuote(line, id) || hasPaddedQuote(r.lastLine, id)) {
			r.paddedRequestIDs = append(r.paddedRequestIDs, strings.TrimFunc(id, isPadding))
		}
		return result, nil
	}
}

// buildRow requires a cell for each column.
func (l *layout) buildRow(line int, record []recordCell) row {
	result := l.newRow(line)
	result.record = record
	for i, column := range l.columns {
		result.addCell(column, record[i].text)
		result.size += len(record[i].text) + 1
	}
	return result
}

// checkRecord returns an error, and its column or 0, unless record is one payout row.
func (r *csvReader) checkRecord(record []recordCell) (column int, err error) {
	namedCount := len(r.columns)
	isSum := func(text string) bool { return lint.IsTotalsLabel(text) || isNumber(text) && countValues(record) == 1 }
	if countValues(record) < min(r.getMinValueCount(), namedCount-1) && countCells(record, isSum) > 0 {
		return 0, errTotalsRow
	}
	if i := slices.IndexFunc(record, r.containsRow); i >= 0 {
		return i + 1, fmt.Errorf("a quoted field extends to line %d and holds lines that read as payout rows; remove the stray quote or ditto mark", r.line)
	}
	// Even an empty extra field may come from a separator inside a value.
	if len(record) < namedCount || len(record) > r.headerSize || countValues(record[namedCount:]) > 0 {
		hint := fmt.Sprintf("a value that contains %q needs quotes, and a column needs a name", r.separator)
		if len(record) < namedCount {
			hint = "the row is truncated, or lacks the separator before an empty value"
		}
		return min(len(record), namedCount) + 1, fmt.Errorf("row has %d fields, but the header has %d; %s", len(record), namedCount, hint)
	}
	if r.cellCount == 0 {
		r.cellCount = len(record)
	}
	if len(record) != r.cellCount {
		return 0, fmt.Errorf("row has %d fields, but the first row has %d; a value that contains %q needs quotes", len(record), r.cellCount, r.separator)
	}
	return 0, nil
}

// containsRow reports whether c runs from a column of one row to the same column of a later
// row. It then holds a cell of every other column, and so a currency if the rows have one.
func (r *csvReader) containsRow(c recordCell) bool {
	if !strings.Contains(c.text, "\n") || strings.Count(c.text, string(r.separator)) < min(requiredFieldCount, r.headerSize)-1 {
		return false
	}
	if len(r.profile.fields[fieldCurrency].columns) == 0 {
		return strings.Count(c.text, string(r.separator)) >= r.headerSize-1
	}
	parts := strings.FieldsFunc(c.text, func(character rune) bool { return character == r.separator || character == '\n' })
	return slices.ContainsFunc(parts, func(part string) bool {
		code := strings.ToUpper(strings.Trim(part, " \r\""))
		return code != "" && currency.IsValid(code)
	})
}
