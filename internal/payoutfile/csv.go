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
	fieldSeparators   = []rune{',', ';', '\t', '|'}
	errTotalsRow      = errors.New("row is a totals row, not a payout; delete it, and state the totals with --expect-total")
	errRepeatedHeader = errors.New("row repeats the header; delete it")
)

// csvReader reads the rows below a header.
type csvReader struct {
	*layout
	text *bufio.Reader
	// line is the number of the last line that was read. The search for the header moves it back.
	line int
	// firstLines holds the lines that this search has read, and readErr the error that follows the last line.
	firstLines []string
	readErr    error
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

// findHeader returns the line and the separator of the first record with all of the profile's names, or with three fields'
// names. Failing that, it returns those of the most similar record, whose names serve only for the error and the draft profile.
func (r *csvReader) findHeader() (bestLine int, bestSeparator rune) {
	sufficientCount := len(r.profile.columns)
	if r.profile.isStandard {
		sufficientCount = minHeaderSize
	}
	bestScore := 0
	for line := 1; line <= maxHeaderLine; line++ {
		for _, separator := range fieldSeparators {
			record := r.rereadRecord(line, separator)
			if record == nil || strings.ContainsAny(strings.TrimSpace(r.firstLines[line-1]), "\x00\r") {
				continue
			}
			record = record[:min(len(record), maxColumns)]
			knownCount := countCells(record, func(name string) bool { return !isBlank(name) && r.profile.findColumn(name) >= 0 })
			if knownCount >= sufficientCount {
				return line, separator
			}
			if score := knownCount*maxColumns + countValues(record); score > bestScore && countValues(record) >= minHeaderSize && countCells(record, isNumber) == 0 {
				bestScore, bestLine, bestSeparator = score, line, separator
			}
		}
	}
	return bestLine, bestSeparator
}

// readHeader reads the titles and the header.
func (r *csvReader) readHeader() error {
	var headerLine int
	if headerLine, r.separator = r.findHeader(); headerLine == 0 {
		return fmt.Errorf("%s; %s", r.describeMissingHeader(), acceptedFormats)
	}
	names := r.rereadRecord(headerLine, r.separator)
	for r.headerSize = len(names); isBlank(names[len(names)-1].text); {
		names = names[:len(names)-1]
	}
	for i, name := range names {
		if _, err := r.addColumn(name.text, i+1); err != nil {
			return fmt.Errorf("line %d: %w", headerLine, err)
		} else if r.containsRow(name, r.headerSize) {
			return fmt.Errorf("line %d: a quoted name in the header holds lines that read as payout rows; remove the stray quote", headerLine)
		}
	}
	// The search for the header has put each record that starts above it in firstLines.
	headerEndLine := r.line
	for i, line := range r.firstLines[:headerLine-1] {
		// Sorting a sheet together with its header moves payouts above it. Such a row may have a stray quote.
		unquoted, _ := splitRecord(strings.ReplaceAll(line, `"`, "'"), r.separator, nil)
		if r.mayBePayout(r.rereadRecord(i+1, r.separator)) || r.mayBePayout(unquoted) {
			return fmt.Errorf("line %d may be a payout, but is above the header on line %d; move or delete it", i+1, headerLine)
		}
		if title := cleanText(strings.TrimFunc(line, func(c rune) bool { return c == r.separator || c == '"' || isPadding(c) })); title != "" {
			r.titles = append(r.titles, title)
		}
	}
	r.line = headerEndLine
	return nil
}

func (r *csvReader) describeMissingHeader() string {
	switch start := strings.TrimSpace(strings.Join(r.firstLines, "")); {
	case r.readErr != nil && !errors.Is(r.readErr, io.EOF):
		return r.readErr.Error()
	case start == "":
		return fmt.Sprintf("file is empty, or starts with %d empty lines", maxHeaderLine)
	case strings.Contains(start, "\r") && !strings.Contains(start, "\n"):
		return "lines end with CR alone, but must end with LF or CRLF"
	}
	return fmt.Sprintf("none of the first %d lines is a header", maxHeaderLine)
}

func (r *csvReader) readNextLine() (string, error) {
	if r.line++; r.line <= len(r.firstLines) {
		r.lastLine = r.firstLines[r.line-1]
		return r.lastLine, nil
	}
	if r.readErr == nil {
		var line []byte
		line, r.readErr = ReadLine(r.text, r.line)
		if r.lastLine = string(line); r.readErr == nil && r.headerSize == 0 {
			r.firstLines = append(r.firstLines, r.lastLine)
		}
	}
	return r.lastLine, r.readErr
}

// rereadRecord returns the record that starts on line, or nil if it is invalid: a quote that is left open may be a title's.
func (r *csvReader) rereadRecord(line int, separator rune) (record []recordCell) {
	r.line = line - 1
	text, err := r.readNextLine()
	if err == nil {
		record, err = splitRecord(text, separator, r.readNextLine)
	}
	if err != nil {
		return nil
	}
	return record
}

// getMinValueCount returns the number of values that tells a row from a title or a total, whichever columns they are in.
func (r *csvReader) getMinValueCount() int {
	return max(minHeaderSize, min(requiredFieldCount, len(r.profile.columns))-1)
}

func (r *csvReader) mayBePayout(record []recordCell) bool {
	hasDigit := countCells(record, func(text string) bool { return strings.ContainsAny(text, digits) }) > 0
	return hasDigit && countValues(record) >= r.getMinValueCount() || r.hasRequiredValues(record)
}

// hasRequiredValues reports whether record has a value for each field that a row needs, and a number as its amount.
// That is true of every valid row, and of one with a mistake such as a wrong IBAN or an ambiguous amount.
func (r *csvReader) hasRequiredValues(record []recordCell) bool {
	if len(record) < len(r.columns) {
		return false
	}
	candidate := r.buildRow(0, record)
	hasValue := func(index int) bool { return !isBlank(candidate.cells[index].value) }
	for f := range r.profile.fieldCount {
		isRequired := f < fieldReference || r.profile.isPrivate() && f.isRequiredByScheme()
		if columns := r.profile.fields[f].columns; isRequired && len(columns) > 0 && !slices.ContainsFunc(columns, hasValue) {
			return false
		}
	}
	// An invalid field is empty, which is no amount and permits no currency symbol.
	amount, _ := r.parseField(&candidate, fieldAmount)
	code, _ := r.parseField(&candidate, fieldCurrency)
	number, _ := trimCurrency(strings.TrimPrefix(amount, "+"), code)
	number = strings.TrimPrefix(number, "+")
	return number != "" && (pointSyntax.MatchString(number) || commaSyntax.MatchString(number))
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
		if id := result.cells[0].column; r.profile.isStandard && id != nil && record[id.position-1].hasHiddenPadding {
			r.paddedRequestIDs = append(r.paddedRequestIDs, strings.TrimFunc(record[id.position-1].text, isPadding))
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

// isRepeatedHeader reports whether each cell that a user's profile reads is one of its column names.
// Such a row is a valid payout if the profile's amount is a constant.
func (l *layout) isRepeatedHeader(r *row) bool {
	isValue := func(c cell) bool { return c.column != nil && l.profile.findColumn(c.value) < 0 }
	return r.record != nil && !l.profile.isStandard && !slices.ContainsFunc(r.cells[:len(l.profile.columns)], isValue)
}

// checkRecord returns an error, and its column or 0, unless record is one payout row.
func (r *csvReader) checkRecord(record []recordCell) (column int, err error) {
	namedCount := len(r.columns)
	isSum := func(text string) bool { return lint.IsTotalsLabel(text) || isNumber(text) && countValues(record) == 1 }
	if countValues(record) < min(r.getMinValueCount(), namedCount-1) && countCells(record, isSum) > 0 {
		return 0, errTotalsRow
	}
	// The header may have blank cells at its end that the rows lack.
	rowSize := min(max(len(record), namedCount), r.headerSize)
	if i := slices.IndexFunc(record, func(c recordCell) bool { return r.containsRow(c, rowSize) }); i >= 0 {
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

// containsRow reports whether c runs from a column of one row to the same column of a later row, where each
// row has rowSize cells. It then holds a cell of every other column, and so a currency if the rows have one.
func (r *csvReader) containsRow(c recordCell, rowSize int) bool {
	if !strings.Contains(c.text, "\n") || strings.Count(c.text, string(r.separator)) < min(requiredFieldCount, rowSize)-1 {
		return false
	}
	if len(r.profile.fields[fieldCurrency].columns) == 0 {
		return strings.Count(c.text, string(r.separator)) >= rowSize-1
	}
	parts := strings.FieldsFunc(c.text, func(character rune) bool { return character == r.separator || character == '\n' })
	return slices.ContainsFunc(parts, func(part string) bool {
		code := strings.ToUpper(strings.Trim(part, " \r\""))
		return code != "" && currency.IsValid(code)
	})
}
