package payoutfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxRowSize bounds the memory for a line without end or an unclosed quote.
	MaxRowSize = 1 << 20
	// formatProbeSize is the number of bytes that tell the formats apart.
	formatProbeSize = 4096
)

const acceptedFormats = "expected CSV with the header request_id,key_id,amount,currency,beneficiary,reference or a --profile for its own, " +
	"JSON Lines with one object a line, or ISO 20022 pain.001, in UTF-8 or in UTF-16 with a byte-order mark"

// otherFormats names the formats that users mistake for a payout file, by their start.
var otherFormats = []struct{ pattern, name string }{
	{`^PK\x03\x04`, "a workbook or another ZIP archive"},
	{`^%PDF`, "a PDF document"},
	{`\x00`, "binary, such as a workbook, or is UTF-16 without a byte-order mark"},
	{`^(\{1:|:20:)`, "a SWIFT MT message"},
	{`^101[ \d]{20}\d{6}`, "a NACHA (ACH) file"},
	{`^(UNA|UNB\+)`, "an EDIFACT interchange"},
	{`^\[\s*([{\["\]]|$)`, "a JSON array"},
	{`^\{[ \t\r]*\n`, "JSON with an object on several lines"},
}

func decodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// markupSyntax matches the start of XML or HTML.
var markupSyntax = regexp.MustCompile(`^\s*<[?!\pL]`)

// newRowReader reads pain.001, JSON Lines if the text starts with "{", and CSV otherwise. It fills in l. readRow returns
// the next row that is not empty, or io.EOF. Reading can continue after a *RowError, and after no other error.
func newRowReader(input io.Reader, l *layout) (readRow func() (row, error), err error) {
	// An XML file declares its own encoding, so its reader gets the bytes as they are.
	raw := bufio.NewReaderSize(input, formatProbeSize)
	start, err := raw.Peek(formatProbeSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if markupSyntax.MatchReader(bufio.NewReader(decodeText(bytes.NewReader(start)))) {
		return newInitiationReader(raw, l)
	}
	if l.options.IsSigning && l.options.KeyID+l.options.ExecutingBank != "" {
		return nil, errors.New("--key and --executing-bank are only for a pain.001 file; another file needs the columns, or a --profile with their values")
	}
	text := bufio.NewReaderSize(decodeText(raw), MaxRowSize)
	if l.options.IsExpected && !l.profile.isStandard && !hasColumns(text, l.options, l.profile) && hasColumns(text, l.options, standardProfile) {
		l.profile = standardProfile
	}
	if l.profile.isStandard {
		isPrivate, err := hasScheme(text, l.options)
		if err != nil {
			return nil, err
		} else if isPrivate {
			l.profile = privateProfile
		}
	}
	return selectRowReader(text, l)
}

// hasColumns reports whether the start of text has all columns that profile requires. It consumes nothing.
func hasColumns(text *bufio.Reader, options *ReadOptions, profile *Profile) bool {
	start, _ := text.Peek(MaxRowSize) // The reader of the whole file meets any error again.
	probe := &layout{options: options, profile: profile}
	readRow, err := selectRowReader(bufio.NewReaderSize(bytes.NewReader(start), MaxRowSize), probe)
	// The header of CSV has all columns, and JSON Lines adds them with each row.
	for isRowError := false; probe.separator == 0 && (err == nil || isRowError); _, isRowError = errors.AsType[*RowError](err) {
		_, err = readRow()
	}
	for index := range profile.columns {
		if probe.isRequired(index) && probe.findColumn(index) == nil {
			return false
		}
	}
	return true
}

func selectRowReader(text *bufio.Reader, l *layout) (readRow func() (row, error), err error) {
	start, err := text.Peek(formatProbeSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	start = bytes.TrimFunc(start, isPadding)
	for _, format := range otherFormats {
		if regexp.MustCompile(format.pattern).Match(start) {
			return nil, fmt.Errorf("file is %s; %s", format.name, acceptedFormats)
		}
	}
	isEmpty := len(start) == 0 && err != nil
	if bytes.HasPrefix(start, []byte("{")) || isEmpty && l.options.hashesMessages {
		return (&jsonReader{layout: l, text: text, columnsByName: map[string]*column{}}).readRow, nil
	}
	reader := &csvReader{layout: l, text: text}
	return reader.readRow, reader.readHeader()
}

// ReadLine returns the line with the given number, which is valid until the next
// read, or io.EOF.
func ReadLine(text *bufio.Reader, number int) ([]byte, error) {
	line, err := text.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, fmt.Errorf("line %d is longer than %d bytes", number, text.Size())
	case errors.Is(err, io.EOF) && len(line) > 0:
		return line, nil
	}
	return line, err
}
