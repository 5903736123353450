package payoutfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxRowSize bounds the memory for a line without end or an unclosed quote.
	maxRowSize = 1 << 20
	// formatProbeSize is the number of bytes that tell the formats apart.
	formatProbeSize = 4096
)

const acceptedFormats = "expected CSV with the header request_id,key_id,amount,currency,beneficiary,reference, " +
	"or JSON Lines with one object a line, in UTF-8 or in UTF-16 with a byte-order mark"

// otherFormats names the formats that users mistake for a payout file, by their start.
var otherFormats = []struct {
	syntax lazySyntax
	name   string
}{
	{compileLazily(`^PK\x03\x04`), "a workbook or another ZIP archive"},
	{compileLazily(`^%PDF`), "a PDF document"},
	{compileLazily(`\x00`), "binary, such as a workbook, or is UTF-16 without a byte-order mark"},
	{compileLazily(`(?s)^<.*iso:20022`), "ISO 20022 XML"},
	{compileLazily(`^<[?!\pL]`), "XML or HTML"},
	{compileLazily(`^(\{1:|:20:)`), "a SWIFT MT message"},
	{compileLazily(`^101[ \d]{20}\d{6}`), "a NACHA (ACH) file"},
	{compileLazily(`^(UNA|UNB\+)`), "an EDIFACT interchange"},
	{compileLazily(`^\[\s*([{\["\]]|$)`), "a JSON array"},
	{compileLazily(`^\{[ \t\r]*\n`), "JSON with an object on several lines"},
}

// checkFormat returns an error if start, the beginning of a file, is of another format.
func checkFormat(start []byte) error {
	for _, format := range otherFormats {
		if format.syntax().Match(start) {
			return fmt.Errorf("file is %s; %s", format.name, acceptedFormats)
		}
	}
	return nil
}

// row is one record of a file, not yet validated.
type row struct {
	line int
	// size is the length of the record in bytes.
	size   int
	values [fieldCount]string
	// firstCell is the first cell of a CSV row, unless that is in quotes.
	firstCell string
	// unsigned omits the columns of roleUnchecked.
	unsigned []unsignedCell
	// requiresIBAN is true if the account is in a column named IBAN.
	requiresIBAN bool
	// amountUnit holds the symbols in the name of the amount's column.
	amountUnit string
	// titleCurrencies holds the results of findStatedCurrencies. It is set only for signing.
	titleCurrencies []string
}

func (r *row) addUnsigned(column *unsignedColumn, value string) {
	if column.role != roleUnchecked {
		r.unsigned = append(r.unsigned, unsignedCell{column: column, value: strings.TrimFunc(value, isPadding)})
	}
}

// applyName records what the name of f's column says about its value.
func (r *row) applyName(f field, name string) {
	switch f {
	case fieldAccount:
		r.requiresIBAN = strings.Contains(foldName(name), "iban")
	case fieldAmount:
		r.amountUnit = amountUnitSyntax().FindString(name)
	}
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
	isStandard bool
	options    *ReadOptions
	// titles holds the text of the lines above the header.
	titles          []string
	unsignedColumns []*unsignedColumn
	// paddedRequestIDs holds the IDs whose opening quote follows an invisible character. It is not set for signing.
	paddedRequestIDs []string
}

func (l *layout) getLayout() *layout { return l }

func (l *layout) newFieldError(line int, f field, cause error) *RowError {
	return &RowError{Line: line, Column: l.columns[f], Field: fieldNames[f], Cause: cause}
}

// newRowReader reads JSON Lines if the text starts with "{", and CSV otherwise.
func newRowReader(input io.Reader, options *ReadOptions) (rowReader, error) {
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxRowSize)
	start, err := text.Peek(formatProbeSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	start = bytes.TrimFunc(start, isPadding)
	if err := checkFormat(start); err != nil {
		return nil, err
	}
	isEmpty := len(start) == 0 && err != nil
	if bytes.HasPrefix(start, []byte("{")) || isEmpty && options.allowsEmptyFile {
		return &jsonReader{layout: layout{isStandard: true, options: options}, text: text, columnsByName: map[string]*unsignedColumn{}}, nil
	}
	return newCSVReader(text, options)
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
