package payoutfile

import (
	"errors"
	"fmt"
	"io"
	"strings"
)

var errQuote = errors.New(`extraneous or missing " in a quoted field; enclose the field in quotes and double each quote in it`)

// recordCell is a cell as the file writes it.
type recordCell struct {
	text                   string
	isQuoted, followsSpace bool
	// hasHiddenPadding means that an invisible character other than white space precedes the opening quote.
	hasHiddenPadding bool
}

func (c recordCell) lacksSpace() bool { return !c.followsSpace && !c.isQuoted }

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
		hasHiddenPadding := strings.TrimSpace(line[:len(line)-len(rest)]) != `"`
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
		cells = append(cells, recordCell{text: cell.String(), isQuoted: true, hasHiddenPadding: hasHiddenPadding})
	}
	return cells, nil
}
