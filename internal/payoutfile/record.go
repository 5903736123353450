package payoutfile

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

var errQuote = errors.New(`extraneous or missing " in a quoted field; enclose the field in quotes and double each quote in it`)

// recordCell is a cell as the file writes it.
type recordCell struct {
	text                   string
	isQuoted, followsSpace bool
}

// splitRecord splits the CSV record that starts with line, and calls readNextLine
// while a quoted field is open. After errQuote it returns the preceding cells.
//
// A quote inside an unquoted field is text. encoding/csv permits that only with
// LazyQuotes, under which an unclosed quote consumes the following rows.
func splitRecord(line string, separator rune, readNextLine func() (string, error)) (cells []recordCell, err error) {
	isCellPadding := func(r rune) bool { return r != separator && isPadding(r) }
	cells = make([]recordCell, 0, min(strings.Count(line, string(separator))+1, maxColumns))
	for hasCell, size := true, len(line); hasCell; {
		rest, isQuoted := strings.CutPrefix(strings.TrimLeftFunc(line, isCellPadding), `"`)
		if !isQuoted {
			cell := recordCell{followsSpace: len(rest) < len(line)}
			rest, line, hasCell = strings.Cut(rest, string(separator))
			cell.text = strings.TrimSpace(rest)
			cells = append(cells, cell)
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
			if size > MaxRowSize {
				return nil, fmt.Errorf("row is longer than %d bytes, or has an unclosed quote", MaxRowSize)
			}
		}
		line, hasCell = strings.CutPrefix(strings.TrimLeftFunc(rest, isCellPadding), string(separator))
		if !hasCell && line != "" {
			return cells, errQuote
		}
		cells = append(cells, recordCell{text: cell.String(), isQuoted: true})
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

// splitAtEverySeparator ignores quotes, so it also splits an invalid record.
func splitAtEverySeparator(line string, separator rune) (cells []recordCell) {
	for text := range strings.SplitSeq(line, string(separator)) {
		cells = append(cells, recordCell{text: text})
	}
	return cells
}
