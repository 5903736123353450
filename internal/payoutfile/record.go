package payoutfile

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

var errQuote = errors.New(`extraneous or missing " in a quoted field; enclose the field in quotes and double each quote in it`)

// splitRecord splits the CSV record that starts with line, and calls readNextLine
// while a quoted field is open. After errQuote it returns the preceding cells.
//
// A quote inside an unquoted field is text. encoding/csv permits that only with
// LazyQuotes, under which an unclosed quote consumes the following rows.
func splitRecord(line string, separator rune, readNextLine func() (string, error)) (cells []string, err error) {
	isCellPadding := func(r rune) bool { return r != separator && isPadding(r) }
	cells = make([]string, 0, fieldCount)
	for hasCell, size := true, len(line); hasCell; {
		rest, isQuoted := strings.CutPrefix(strings.TrimLeftFunc(line, isCellPadding), `"`)
		if !isQuoted {
			var cell string
			cell, line, hasCell = strings.Cut(rest, string(separator))
			cells = append(cells, strings.TrimSpace(cell))
			continue
		}
		var cell strings.Builder
		for isOpen := true; isOpen; {
			text, after, hasQuote := strings.Cut(rest, `"`)
			cell.WriteString(text)
			if hasQuote {
				rest, isOpen = strings.CutPrefix(after, `"`)
				if isOpen {
					cell.WriteByte('"')
				}
				continue
			}
			if rest, err = readNextLine(); errors.Is(err, io.EOF) {
				return cells, errQuote
			} else if err != nil {
				return nil, err
			}
			size += len(rest)
			if size > maxRowSize {
				return nil, fmt.Errorf("row is longer than %d bytes, or has an unclosed quote", maxRowSize)
			}
		}
		line, hasCell = strings.CutPrefix(strings.TrimLeftFunc(rest, isCellPadding), string(separator))
		if !hasCell && line != "" {
			return cells, errQuote
		}
		cells = append(cells, cell.String())
	}
	return cells, nil
}

// hasPaddedQuote reports whether line has value in quotes, after an invisible character other than white space.
func hasPaddedQuote(line, value string) bool {
	for {
		before, after, isFound := strings.Cut(line, `"`+value+`"`)
		if !isFound || strings.TrimRightFunc(before, isPadding) != strings.TrimRightFunc(before, unicode.IsSpace) {
			return isFound
		}
		line = after
	}
}

// splitLine returns nil unless line starts a valid record, which may extend into nextLines.
func splitLine(line string, separator rune, nextLines ...string) []string {
	cells, err := splitRecord(line, separator, func() (next string, err error) {
		if len(nextLines) == 0 {
			return "", io.EOF
		}
		next, nextLines = nextLines[0], nextLines[1:]
		return next, nil
	})
	if err != nil {
		return nil
	}
	return cells
}
