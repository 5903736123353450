package payout

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxHeaderLine is the last line on which the header is searched.
const maxHeaderLine = 50

var fieldSeparators = []rune{',', ';', '\t', '|'}

// csvReader reads the rows below a header.
type csvReader struct {
	layout
	records     *csv.Reader
	limiter     *io.LimitedReader // reset for each record
	headerLine  int
	columnCount int
}

func newRecordReader(text io.Reader, separator rune) *csv.Reader {
	records := csv.NewReader(text)
	records.Comma, records.TrimLeadingSpace = separator, separator != '\t'
	records.FieldsPerRecord, records.ReuseRecord = -1, true
	return records
}

// splitLine returns nil if line is not one valid record.
func splitLine(line []byte, separator rune) []string {
	cells, err := newRecordReader(bytes.NewReader(line), separator).Read()
	if err != nil {
		return nil
	}
	return cells
}

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

func countFieldNames(cells []string) (count int) {
	for _, cell := range cells {
		if _, isField := findField(cell); isField {
			count++
		}
	}
	return count
}

// newCSVReader skips to the header: the first line in which some separator yields
// at least half of the field names.
func newCSVReader(text *bufio.Reader) (*csvReader, error) {
	var titleLines [][]byte
	for len(titleLines) < maxHeaderLine {
		line, err := readLine(text, len(titleLines)+1)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, separator := range fieldSeparators {
			if header := splitLine(line, separator); countFieldNames(header) >= int(fieldCount)/2 {
				reader := &csvReader{limiter: &io.LimitedReader{R: text}, headerLine: len(titleLines) + 1, columnCount: len(header)}
				reader.records, reader.isStandard = newRecordReader(reader.limiter, separator), separator == ','
				return reader, errors.Join(checkTitleLines(titleLines, separator), reader.mapColumns(header))
			}
		}
		titleLines = append(titleLines, bytes.Clone(line))
	}
	return nil, fmt.Errorf("no CSV header (%s) in the first %d lines, and no JSON object on line 1; lines must end with LF or CRLF",
		strings.Join(fieldNames[:], ","), maxHeaderLine)
}

// checkTitleLines keeps a payout from being skipped as a title, as after sorting
// a sheet together with its header.
func checkTitleLines(lines [][]byte, separator rune) error {
	for i, line := range lines {
		cells := slices.DeleteFunc(splitLine(line, separator), isBlank)
		if len(cells) >= int(fieldCount)-1 && bytes.ContainsAny(line, "0123456789") {
			return fmt.Errorf("line %d may be a payout, but is above the header on line %d; move or delete it", i+1, len(lines)+1)
		}
	}
	return nil
}

func (r *csvReader) mapColumns(header []string) error {
	for i, name := range header {
		f, isField := findField(name)
		switch {
		case isField && r.columns[f] != 0:
			return fmt.Errorf("line %d: header has %s in columns %d and %d", r.headerLine, fieldNames[f], r.columns[f], i+1)
		case isField:
			r.columns[f] = i + 1
		case !isBlank(name):
			r.ignoreColumn(name)
		}
	}
	var missing []string
	for f, column := range r.columns {
		if column == 0 {
			missing = append(missing, fieldNames[f])
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("line %d: header has no column named %s", r.headerLine, strings.Join(missing, " or "))
	}
	return nil
}

func (r *csvReader) readRow() (row, error) {
	for {
		r.limiter.N = maxRowSize
		cells, err := r.records.Read()
		syntaxErr, isSyntaxErr := errors.AsType[*csv.ParseError](err)
		if err != nil && !isSyntaxErr {
			return row{}, err
		}
		result := row{line: r.headerLine}
		if isSyntaxErr {
			result.line += syntaxErr.StartLine
		} else {
			line, _ := r.records.FieldPos(0)
			result.line += line
		}
		switch {
		case r.limiter.N == 0:
			return row{}, fmt.Errorf("line %d: row is longer than %d bytes, or has an unclosed quote", result.line, maxRowSize)
		case isSyntaxErr:
			// cells holds the fields before the malformed one.
			return row{}, &RowError{Line: result.line, Column: len(cells) + 1, Cause: fmt.Errorf("%w; enclose the field in quotes and double each quote in it", syntaxErr.Err)}
		case !slices.ContainsFunc(cells, func(cell string) bool { return !isBlank(cell) }):
			continue
		case len(cells) != r.columnCount:
			// Even an empty extra field may come from a separator inside a value.
			return row{}, &RowError{Line: result.line, Column: min(len(cells), r.columnCount) + 1,
				Cause: fmt.Errorf("row has %d fields, but the header has %d; a value that contains %q needs quotes", len(cells), r.columnCount, r.records.Comma)}
		}
		for f, column := range r.columns {
			result.values[f] = cells[column-1]
		}
		return result, nil
	}
}
