package payout

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxRowSize bounds the memory for a line without end or an unclosed quote.
	maxRowSize        = 1 << 20
	maxIgnoredColumns = 20
)

// row is one record of a file, not yet validated.
type row struct {
	line   int
	values [fieldCount]string
}

// rowReader reads the rows of one format.
type rowReader interface {
	// readRow returns the next row that is not empty, or io.EOF. Reading can
	// continue after a *RowError, and after no other error.
	readRow() (row, error)
	getLayout() *layout
}

// layout is what a reader has learnt about its file.
type layout struct {
	// columns holds the 1-based column of each field; 0 in JSON Lines.
	columns [fieldCount]int
	// isStandard is true for JSON Lines and for comma-separated values.
	isStandard     bool
	ignoredColumns []string
}

func (l *layout) getLayout() *layout { return l }

func (l *layout) ignoreColumn(name string) {
	if len(l.ignoredColumns) < maxIgnoredColumns && !slices.Contains(l.ignoredColumns, name) {
		l.ignoredColumns = append(l.ignoredColumns, name)
	}
}

func (l *layout) newFieldError(line int, f field, cause error) *RowError {
	return &RowError{Line: line, Column: l.columns[f], Field: fieldNames[f], Cause: cause}
}

// newRowReader reads JSON Lines if the text starts with "{", and CSV otherwise.
func newRowReader(input io.Reader) (rowReader, error) {
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxRowSize)
	start, err := text.Peek(4096)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) {
		return &jsonReader{layout: layout{isStandard: true}, text: text}, nil
	}
	return newCSVReader(text)
}

// readLine returns the line with the given number, which is valid until the next
// read, or io.EOF.
func readLine(text *bufio.Reader, number int) ([]byte, error) {
	line, err := text.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, fmt.Errorf("line %d is longer than %d bytes", number, text.Size())
	case errors.Is(err, io.EOF) && len(line) > 0:
		return line, nil
	}
	return line, err
}
