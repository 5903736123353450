package payoutfile

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/purlane/custody/internal/payoutfile/lint"
)

const (
	// maxColumns bounds the memory for the member names of JSON Lines.
	maxColumns = 1000
	// maxSampleCount exceeds the number of states and provinces that lint knows.
	maxSampleCount  = 100
	maxSampleLength = 200
)

// column is a CSV column or a member name of JSON Lines.
type column struct {
	// name is a result of cleanText, and foldedName one of lint.FoldName.
	name, foldedName string
	// position is the 1-based column, or 0 in JSON Lines.
	position int
	// index is that in Profile.columns, or -1 for an extra column, which the profile does not read.
	index                                int
	isIgnored, hasAccounts, hasBankCodes bool
	// fields holds those that use the column.
	fields []field
	// isWholeField means that a field is exactly this column. A longer template may omit a cell, or join different cells into equal text.
	isWholeField bool

	// The remaining fields describe the values of an extra column that are not empty. Only the validator writes them.
	valueCount int
	// samples holds the first distinct values.
	samples []string
	// mayCompleteAccount means that a value looks like the bank code that its row's account lacks.
	mayCompleteAccount bool
}

func (c *column) String() string { return c.name }

// isUnexplained is true for a column about which the user has said nothing.
func (c *column) isUnexplained() bool { return c.index < 0 && !c.isIgnored }

func (c *column) addSample(value string) {
	c.valueCount++
	if len(c.samples) == maxSampleCount || slices.Contains(c.samples, value) {
		return
	}
	if sample := cleanText(value[:min(len(value), maxSampleLength)]); !slices.Contains(c.samples, sample) {
		c.samples = append(c.samples, strings.Clone(sample))
	}
}

type cell struct {
	// column is nil if the row lacks the cell.
	column *column
	value  string
}

// row is one record of a file, not yet validated.
type row struct {
	line int
	// size is the length of the record in bytes.
	size int
	// cells has an element for each of Profile.columns, and then the extra cells that are neither empty nor ignored.
	cells []cell
	// record is set for CSV.
	record []recordCell
	// unsignedHash covers the cells of the columns without isWholeField, ignored ones too, in any order.
	unsignedHash uint64
	// isUnterminated means that the file ends inside the row's last cell.
	isUnterminated bool
}

func (r *row) addCell(column *column, value string) {
	if column.index >= 0 {
		r.cells[column.index] = cell{column, value}
	}
	if column.isWholeField {
		return
	}
	if value = strings.TrimFunc(value, isPadding); value != "" && value != "[]" && value != "{}" {
		r.unsignedHash += maphash.Comparable(hashSeed, cell{column, value})
		if column.isUnexplained() {
			r.cells = append(r.cells, cell{column, value})
		}
	}
}

// layout is what a reader has learnt about its file.
type layout struct {
	options *ReadOptions
	profile *Profile
	// separator is 0 in JSON Lines.
	separator rune
	// titles holds the text of the lines above the header.
	titles []string
	// columns grows while JSON Lines are read. In CSV it omits the unnamed columns at the end.
	columns []*column
	// duplicateErr names the columns that a field or a requirement could take for another one.
	duplicateErr error
	// paddedRequestIDs holds the IDs whose opening quote follows an invisible character.
	paddedRequestIDs []string

	// isInitiation is true for pain.001. unsignedElements then has the paths of what is not
	// signed, and elementObjections names those that could change a payment.
	isInitiation      bool
	unsignedElements  []string
	elementObjections RowErrors
}

func (l *layout) addColumn(name string, position int) (*column, error) {
	if len(l.columns) == maxColumns {
		return nil, fmt.Errorf("file has more than %d columns", maxColumns)
	}
	c := &column{name: cleanText(name), foldedName: lint.FoldName(name), position: position, index: l.profile.findColumn(name)}
	key := simplifyName(name)
	c.isIgnored = slices.ContainsFunc(slices.Concat(l.profile.ignored, l.options.IgnoredColumns), func(ignored string) bool { return simplifyName(ignored) == key })
	if c.isIgnored && c.index >= 0 && !l.profile.isStandard {
		return nil, fmt.Errorf("the column %.64q is ignored, but the profile uses it in fields or require", c.name)
	} else if c.isIgnored {
		c.index = -1
	}
	if first := l.findColumn(c.index); position > 0 && c.index >= 0 && first != nil {
		l.duplicateErr = fmt.Errorf("header has %s in columns %d and %d; if their names differ, a profile can tell them apart", l.profile.columns[c.index].name, first.position, position)
		c.index = -1
	}
	c.fields = l.profile.listFields(c.index)
	c.isWholeField = slices.ContainsFunc(c.fields, func(f field) bool { return l.profile.fields[f].isOneColumn() })
	c.hasAccounts, c.hasBankCodes = findField(name) == int(fieldAccount), lint.IsBankCodeName(name)
	l.columns = append(l.columns, c)
	return c, nil
}

func (l *layout) newRow(line int) row {
	return row{line: line, cells: make([]cell, len(l.profile.columns), max(len(l.profile.columns), len(l.columns)))}
}

// findColumn returns the first column with index, or nil.
func (l *layout) findColumn(index int) *column {
	if i := slices.IndexFunc(l.columns, func(c *column) bool { return c.index == index }); i >= 0 {
		return l.columns[i]
	}
	return nil
}

// newFieldError names the first column of f.
func (l *layout) newFieldError(r *row, f field, cause error) *RowError {
	err := &RowError{Line: r.line, Field: fieldNames[f], Cause: cause}
	if columns := l.profile.fields[f].columns; len(columns) > 0 && r.cells[columns[0]].column != nil {
		err.Column = r.cells[columns[0]].column.position
	}
	return err
}

// isRequired reports whether the file, and each row of JSON Lines, must have the column with index.
func (l *layout) isRequired(index int) bool {
	isReference := l.profile.isStandard && index == int(fieldReference)
	return !l.profile.columns[index].isOptional && (!isReference || !l.options.IsExpected || l.separator != 0)
}

// checkColumns returns an error if the file lacks a column of the profile, or has one that the user's profile does not list.
func (l *layout) checkColumns() (err error) {
	if l.duplicateErr != nil {
		return l.duplicateErr
	}
	var missing, unlisted []string
	for index, expected := range l.profile.columns {
		if l.isRequired(index) && l.findColumn(index) == nil {
			missing = append(missing, expected.name)
		}
	}
	for _, c := range l.columns {
		if !l.profile.isStandard && c.isUnexplained() && (c.name != "" || c.valueCount > 0) {
			unlisted = append(unlisted, c.name)
		}
	}
	if len(missing) > 0 {
		err = fmt.Errorf("the file lacks the columns %s", quoteTexts(missing...))
		if slices.ContainsFunc(l.columns, func(c *column) bool { return strings.ContainsRune(c.name, utf8.RuneError) }) {
			err = fmt.Errorf("%w, and its header is not valid UTF-8; export the file as UTF-8", err)
		}
	}
	if len(unlisted) > 0 {
		err = errors.Join(err, fmt.Errorf("the profile does not mention the columns %.2000s; use each in fields, or list it in require or ignore", quoteTexts(unlisted...)))
	}
	return err
}

// simplifyName removes letter case and word separators. It keeps symbols, which tell "Amount (€)" from "Amount".
func simplifyName(name string) string {
	return strings.ToLower(nameSeparatorRemover.Replace(norm.NFKC.String(cleanText(name))))
}

var nameSeparatorRemover = strings.NewReplacer(" ", "", "_", "", "-", "", "{", "", "}", "")
