package payoutfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/purlane/custody/receipt"
)

const (
	// maxRowSize bounds the memory for a line without end or an unclosed quote.
	maxRowSize        = 1 << 20
	maxIgnoredColumns = 20
)

const acceptedFormats = "expected CSV with the header request_id,key_id,amount,currency,beneficiary,reference, " +
	"or JSON Lines with one object a line, in UTF-8 or in UTF-16 with a byte-order mark"

var accountNameSyntax = regexp.MustCompile(`(?i)iban([^a-z]|$)|(^|[^a-z])iban|(account|acct|a/c)[^a-z]*(number|num|no|nr|#)([^a-z]|$)|(recipient|creditor|destination)[^a-z]*account`)

// describeContent says why start, the beginning of a file, has no header.
func describeContent(start string) string {
	switch start = strings.TrimSpace(start); {
	case start == "":
		return fmt.Sprintf("file is empty, or starts with %d empty lines", maxHeaderLine)
	case strings.Contains(start, "\x00"):
		return "file is binary, such as a workbook, or is UTF-16 without a byte-order mark"
	case start[0] == '[':
		return "file is a JSON array"
	case strings.Contains(start, "\r") && !strings.Contains(start, "\n"):
		return "lines end with CR alone, but must end with LF or CRLF"
	}
	return fmt.Sprintf("no CSV header in the first %d lines", maxHeaderLine)
}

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
	// requiresIBAN is true if the current row's account is in a column named IBAN.
	requiresIBAN bool
}

func (l *layout) getLayout() *layout { return l }

func isIBANName(name string) bool { return strings.Contains(foldName(name), "iban") }

var (
	restrictionNameSyntax = regexp.MustCompile(`(?i)(executing|paying)[\W_]*bank|^\W*pay[\W_]*by`)
	// uuidSyntax matches a UUID without hyphens. About 1 in 2,000 passes the IBAN check.
	uuidSyntax = regexp.MustCompile(`^[0-9A-F]{32}$`)
)

// ignoreColumn refuses a column that may hold an optional field.
func (l *layout) ignoreColumn(name string) error {
	if slices.Contains(l.ignoredColumns, name) {
		return nil
	}
	if accountNameSyntax.MatchString(name) {
		return fmt.Errorf("column %.64q would not be signed; name it account if it is the beneficiary's account, or else remove it", name)
	}
	if restrictionNameSyntax.MatchString(name) {
		return fmt.Errorf("column %.64q would not be signed; name it executing_bank or pay_by if it restricts the payment, or else remove it", name)
	}
	if len(l.ignoredColumns) < maxIgnoredColumns {
		l.ignoredColumns = append(l.ignoredColumns, name)
	}
	return nil
}

// checkIgnoredValues refuses a row without an account if one of values is a valid
// IBAN that the row would not sign. The column's name may be in any language.
func (r *row) checkIgnoredValues(values []string) error {
	if !isBlank(r.values[fieldAccount]) {
		return nil
	}
	for _, value := range values {
		if slices.Contains(r.values[:], value) {
			continue
		}
		if iban, isIBAN := receipt.NormalizeIBAN(value); isIBAN && receipt.CheckAccount(iban) == nil && !uuidSyntax.MatchString(iban) {
			return &RowError{Line: r.line, Cause: fmt.Errorf("the IBAN %s would not be signed; name its column account if it is the beneficiary's account, or else remove it", iban)}
		}
	}
	return nil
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
