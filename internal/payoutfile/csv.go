package payoutfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/bojanz/currency"
)

// maxHeaderLine is the last line on which the header is searched.
const maxHeaderLine = 50

const digits = "0123456789"

var (
	fieldSeparators  = []rune{',', ';', '\t', '|'}
	totalLabelSyntax = compileLazily(`(?i)^\W*((grand |sub-?)?total(s|e|es)?|sum(me|a)?|gesamt\w*|totaal)\b`)
	wholeBICSyntax   = compileLazily(`^[A-Z]{6}[A-Z\d]{2}([A-Z\d]{3})?$`)
	// groupedNumberSyntax matches the start of a number with a grouping or a decimal comma, even if that is no valid amount.
	groupedNumberSyntax = compileLazily(`^\D*\d+(\D\d{3})*,\d{2,3}(\D|$)`)
	// threePartNumberSyntax matches the start of a date or a sort code, which continues no amount.
	threePartNumberSyntax = compileLazily(`^\d\d[./ -](\d\d?|(?i:` + monthNames + `)\pL*)[./ -]\d`)
)

// csvReader reads the rows below a header.
type csvReader struct {
	layout
	text *bufio.Reader
	line int // the last one read
	// peekedLines were read from text in the search for the header, and follow line.
	peekedLines []string
	// peekErr is the error that follows peekedLines, or nil.
	peekErr error
	// lastLine is the text of line.
	lastLine  string
	separator rune
	// The header has columnCount cells, of which those after namedCount are blank.
	namedCount, columnCount int
	// cellCount is the number of cells of the first row, which every row must have.
	cellCount int
	// template holds what the header says about every row.
	template row
	// previousBank is the executing_bank of the previous row.
	previousBank string
}

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

func countCells(cells []string, isCounted func(string) bool) (count int) {
	for _, cell := range cells {
		if isCounted(cell) {
			count++
		}
	}
	return count
}

func countValues(cells []string) int { return len(cells) - countCells(cells, isBlank) }

func isFieldName(cell string) bool {
	_, isField := findField(cell)
	return isField
}

// newCSVReader skips to the header: the first record in which some separator yields
// at least half of the required field names.
func newCSVReader(text *bufio.Reader, options *ReadOptions) (*csvReader, error) {
	r := &csvReader{layout: layout{options: options}, text: text}
	var titleLines []string
	for len(titleLines) < maxHeaderLine {
		line, err := r.readNextLine()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%w; %s", err, acceptedFormats)
		}
		for _, separator := range fieldSeparators {
			header, extraLineCount := r.peekRecord(line, separator)
			if countCells(header, isFieldName) >= requiredFieldCount/2 && !strings.ContainsAny(strings.TrimSpace(line), "\x00\r") {
				r.separator, r.isStandard = separator, separator == ','
				err := errors.Join(r.addTitles(titleLines), r.mapColumns(header))
				r.line, r.peekedLines = r.line+extraLineCount, r.peekedLines[extraLineCount:]
				return r, err
			}
		}
		titleLines = append(titleLines, line)
	}
	return nil, fmt.Errorf("%s; %s", describeMissingHeader(titleLines), acceptedFormats)
}

// describeMissingHeader takes the first lines of a file without a header, and
// names the columns that the most similar line lacks.
func describeMissingHeader(lines []string) string {
	switch start := strings.TrimSpace(strings.Join(lines, "")); {
	case start == "":
		return fmt.Sprintf("file is empty, or starts with %d empty lines", maxHeaderLine)
	case strings.Contains(start, "\r") && !strings.Contains(start, "\n"):
		return "lines end with CR alone, but must end with LF or CRLF"
	}
	description := fmt.Sprintf("none of the first %d lines is a header with the columns", maxHeaderLine)
	missing := fieldNames[:requiredFieldCount]
	for i, line := range lines {
		for _, separator := range fieldSeparators {
			if names := listMissingFields(splitLine(line, separator)); len(names) < len(missing) {
				description, missing = fmt.Sprintf("line %d: header lacks the columns", i+1), names
			}
		}
	}
	return description + " " + strings.Join(missing, ", ")
}

func listMissingFields(header []string) []string {
	missing := slices.Clone(fieldNames[:requiredFieldCount])
	for _, name := range header {
		if f, isField := findField(name); isField {
			missing = slices.DeleteFunc(missing, func(missingName string) bool { return missingName == fieldNames[f] })
		}
	}
	return missing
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
	line, err := readLine(r.text, r.line)
	r.lastLine = string(line)
	return r.lastLine, err
}

// peekRecord splits the record that starts with line, and consumes none of its further lines:
// a quote that is left open may be a title's. It returns no cells for an invalid record.
func (r *csvReader) peekRecord(line string, separator rune) (cells []string, extraLineCount int) {
	cells, err := splitRecord(line, separator, func() (string, error) {
		if extraLineCount == len(r.peekedLines) {
			if r.peekErr != nil {
				return "", r.peekErr
			}
			next, err := readLine(r.text, r.line+extraLineCount+1)
			if r.peekErr = err; err != nil {
				return "", err
			}
			r.peekedLines = append(r.peekedLines, string(next))
		}
		extraLineCount++
		return r.peekedLines[extraLineCount-1], nil
	})
	if err != nil {
		return nil, 0
	}
	return cells, extraLineCount
}

func mayBePayout(cells []string) bool {
	return countValues(cells) >= requiredFieldCount-1 && strings.ContainsAny(strings.Join(cells, ""), digits)
}

// addTitles keeps a payout from being skipped as a title, as after sorting a sheet together
// with its header, and refuses a title that gives the amounts a unit.
func (r *csvReader) addTitles(lines []string) error {
	for i, line := range lines {
		if mayBePayout(strings.Split(line, string(r.separator))) || r.options.isSigning && mayBePayout(splitLine(line, r.separator, lines[i+1:]...)) {
			return fmt.Errorf("line %d may be a payout, but is above the header on line %d; move or delete it", i+1, len(lines)+1)
		}
		unit := scaleTitleSyntax().FindString(splitWords(line))
		if r.options.isSigning {
			unit = cmp.Or(unit, findUnit(line))
			r.template.titleCurrencies = append(r.template.titleCurrencies, findStatedCurrencies(line)...)
		}
		if unit != "" {
			return fmt.Errorf("line %d says %q, but an amount must be in whole units of its currency; convert the amounts if they are not, and delete the line", i+1, unit)
		}
		if title := strings.TrimFunc(line, func(character rune) bool { return character == r.separator || character == '"' || isPadding(character) }); title != "" {
			r.titles = append(r.titles, title)
		}
	}
	return nil
}

func (r *csvReader) mapColumns(header []string) error {
	if slices.ContainsFunc(header, r.containsRow) {
		return fmt.Errorf("line %d: a quoted name in the header holds lines that read as payout rows; remove the stray quote", r.line)
	}
	r.columnCount = len(header)
	for i, name := range header {
		if !isBlank(name) {
			r.namedCount = i + 1
		}
	}
	for i, name := range header[:r.namedCount] {
		f, isField := r.findField(name)
		switch {
		case isField && r.columns[f] != 0:
			return fmt.Errorf("line %d: header has %s in columns %d and %d", r.line, fieldNames[f], r.columns[f], i+1)
		case isField:
			r.columns[f] = i + 1
			r.template.applyName(f, name)
		default:
			if _, err := r.addUnsignedColumn(name, i+1); err != nil {
				return fmt.Errorf("line %d: %w", r.line, err)
			}
		}
	}
	var missing []string
	for f, column := range r.columns[:requiredFieldCount] {
		if column == 0 {
			missing = append(missing, fieldNames[f])
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("line %d: header has no column named %s", r.line, strings.Join(missing, " or "))
	}
	return nil
}

func (r *csvReader) readRow() (row, error) {
	for {
		line, err := r.readNextLine()
		if err != nil {
			return row{}, err
		}
		result := r.template
		result.line = r.line
		var laterLines strings.Builder
		cells, err := splitRecord(line, r.separator, func() (string, error) {
			next, err := r.readNextLine()
			laterLines.WriteString(next)
			return next, err
		})
		switch {
		case errors.Is(err, errQuote):
			return row{}, &RowError{Line: result.line, Column: len(cells) + 1, Cause: err}
		case err != nil:
			return row{}, fmt.Errorf("line %d: %w", result.line, err)
		case countValues(cells) == 0:
			continue
		}
		if column, err := r.checkCells(cells); err != nil {
			return row{}, &RowError{Line: result.line, Column: column, Cause: err}
		}
		if column, err := r.checkSplitValues(cells, line+laterLines.String()); err != nil {
			return row{}, &RowError{Line: result.line, Column: column, Cause: err}
		}
		for _, cell := range cells {
			result.size += len(cell) + 1
		}
		for f, column := range r.columns {
			if column > 0 {
				result.values[f] = cells[column-1]
			}
		}
		for _, column := range r.unsignedColumns {
			result.addUnsigned(column, cells[column.position-1])
		}
		if !strings.HasPrefix(strings.TrimLeftFunc(line, isPadding), `"`) {
			result.firstCell = cells[0]
		}
		if id := result.values[fieldRequestID]; !r.options.isSigning && (hasPaddedQuote(line, id) || hasPaddedQuote(r.lastLine, id)) {
			r.paddedRequestIDs = append(r.paddedRequestIDs, strings.TrimFunc(id, isPadding))
		}
		if err := r.checkLineEnd(&result, cells); err != nil {
			return row{}, &RowError{Line: result.line, Column: len(cells), Cause: err}
		}
		r.previousBank = strings.TrimSpace(result.values[fieldExecutingBank])
		return result, nil
	}
}

// checkCells returns an error, and its column or 0, unless cells are one payout row.
func (r *csvReader) checkCells(cells []string) (column int, err error) {
	if r.isTotalsRow(cells) {
		return 0, errors.New("row is a totals row, not a payout; delete it, and state the totals with --expect-total")
	}
	if i := slices.IndexFunc(cells, r.containsRow); i >= 0 {
		return i + 1, fmt.Errorf("a quoted field extends to line %d and holds lines that read as payout rows; remove the stray quote or ditto mark", r.line)
	}
	// Even an empty extra field may come from a separator inside a value.
	if len(cells) < r.namedCount || len(cells) > r.columnCount || countValues(cells[r.namedCount:]) > 0 {
		hint := fmt.Sprintf("a value that contains %q needs quotes, and a column needs a name", r.separator)
		if len(cells) < r.namedCount {
			hint = "the row is truncated, or lacks the separator before an empty value"
		}
		return min(len(cells), r.namedCount) + 1, fmt.Errorf("row has %d fields, but the header has %d; %s", len(cells), r.namedCount, hint)
	}
	if r.cellCount == 0 {
		r.cellCount = len(cells)
	}
	if len(cells) != r.cellCount {
		return 0, fmt.Errorf("row has %d fields, but the first row has %d; a value that contains %q needs quotes", len(cells), r.cellCount, r.separator)
	}
	return 0, nil
}

// collapseSpaces replaces each run of white space with one space, or with none before a comma.
func collapseSpaces(text string) string {
	return strings.ReplaceAll(strings.Join(strings.Fields(text), " "), " ,", ",")
}

// countSpacedSeparators returns the number of commas between cells that a space follows in line, a result of collapseSpaces.
func countSpacedSeparators(line string, cells []string) int {
	return strings.Count(line, ", ") - strings.Count(collapseSpaces(strings.Join(cells, ";")), ", ")
}

// checkSplitValues refuses a row that may fill an unnamed column only because its amount or its
// beneficiary has an unquoted comma. text is the record that was split into cells.
func (r *csvReader) checkSplitValues(cells []string, text string) (column int, err error) {
	if !r.options.isSigning || r.separator != ',' || len(cells) == r.namedCount {
		return 0, nil
	}
	for _, f := range []field{fieldBeneficiary, fieldAmount} {
		value, next := cells[r.columns[f]-1], cells[r.columns[f]]
		line, joined := collapseSpaces(text), collapseSpaces(value+", "+next)
		isOneValue := !isBlank(next) && strings.Contains(line, joined) && countSpacedSeparators(line, cells) < r.namedCount-1
		if f == fieldAmount {
			joined = value + "," + next
			isGrouped := groupedNumberSyntax().MatchString(joined) && !threePartNumberSyntax().MatchString(next)
			isOneValue = strings.Contains(text, joined) && (isGrouped || isAmount(joined, cells[r.columns[fieldCurrency]-1]))
		}
		if isOneValue {
			return r.columns[f], fmt.Errorf("%.40q may be one %s, since the row has %d fields for %d column names; quote it if it is, and otherwise delete the commas at the ends of the lines",
				joined, fieldNames[f], len(cells), r.namedCount)
		}
	}
	return 0, nil
}

// checkLineEnd refuses a last line that may have been cut inside a value whose start is valid too.
// A reference, or a beneficiary beside an account, does not decide who pays how much to whom.
func (r *csvReader) checkLineEnd(last *row, cells []string) error {
	if !r.options.isSigning || strings.ContainsAny(r.lastLine[len(r.lastLine)-1:], "\r\n") || strings.HasSuffix(strings.TrimRightFunc(r.lastLine, isPadding), `"`) {
		return nil
	}
	value := cells[len(cells)-1]
	isWhole, remedy := false, "end the line"
	switch field(slices.Index(r.columns[:], len(cells))) {
	case fieldAmount:
		// No other field changes a control total.
		isWhole, remedy = len(r.options.ExpectedTotals) > 0, remedy+" or pass --expect-total"
	case fieldRequestID, fieldKeyID, fieldReplaces:
	case fieldAccount:
		account, _ := parseAccount(value)
		isWhole = isIBAN(account)
	case fieldPayBy:
		_, longerErr := parseDate(value + "0")
		isWhole = !isBlank(value) && longerErr != nil
	case fieldExecutingBank:
		bank := strings.TrimSpace(value)
		isWhole = bank != "" && bank == r.previousBank || wholeBICSyntax().MatchString(bank) && !strings.HasPrefix(r.previousBank, bank)
	case fieldBeneficiary:
		isWhole = !isBlank(last.values[fieldAccount])
	default:
		isWhole = !isBlank(value) || !slices.ContainsFunc(r.unsignedColumns, func(column *unsignedColumn) bool {
			return column.position == len(cells) && column.hasPaymentRelatedName()
		})
	}
	if isWhole {
		return nil
	}
	return fmt.Errorf("the last line has no line end, so %.40q is ambiguous: the file may have been cut inside it; if the file is whole, %s", value, remedy)
}

// isTotalsRow is true only for a row with too few values to be a payout.
func (r *csvReader) isTotalsRow(cells []string) bool {
	hasValue := func(f field) bool { return r.columns[f] <= len(cells) && !isBlank(cells[r.columns[f]-1]) }
	return countValues(cells) < requiredFieldCount-1 && (slices.ContainsFunc(cells, totalLabelSyntax().MatchString) ||
		hasValue(fieldAmount) && strings.ContainsAny(cells[r.columns[fieldAmount]-1], digits) && !hasValue(fieldRequestID) && !hasValue(fieldKeyID) && !hasValue(fieldBeneficiary))
}

// containsRow reports whether cell runs from a column of one row to the same
// column of a later row. It then holds a cell of every other column.
func (r *csvReader) containsRow(cell string) bool {
	if !strings.Contains(cell, "\n") || strings.Count(cell, string(r.separator)) < requiredFieldCount-1 {
		return false
	}
	parts := strings.FieldsFunc(cell, func(character rune) bool { return character == r.separator || character == '\n' })
	return slices.ContainsFunc(parts, func(part string) bool {
		code := strings.ToUpper(strings.Trim(part, " \r\""))
		return code != "" && currency.IsValid(code)
	})
}
