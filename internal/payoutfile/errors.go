package payoutfile

import (
	"fmt"
	"strings"
)

// maxListedErrors bounds the errors that a RowErrors keeps.
const maxListedErrors = 1000

// RowError is a problem with one row.
type RowError struct {
	// Line is the row's first line in the file, from 1.
	Line int
	// Column is the position of the field in a CSV row, from 1, or else 0.
	Column int
	// Field is empty if the problem is not with one field.
	Field string
	// EndToEndID is set for a transaction of a pain.001 file.
	EndToEndID string
	Cause      error
}

func (e *RowError) Error() string {
	position := fmt.Sprintf("line %d", e.Line)
	if e.EndToEndID != "" {
		position += fmt.Sprintf(", EndToEndId %.64q", e.EndToEndID)
	}
	if e.Column > 0 {
		position += strings.TrimSuffix(fmt.Sprintf(", column %d (%s)", e.Column, e.Field), " ()")
	} else if e.Field != "" {
		position += ", field " + e.Field
	}
	return fmt.Sprintf("%s: %v", position, e.Cause)
}

// RowErrors lists the first problems of a file, in input order, and counts all.
type RowErrors struct {
	Errors []*RowError
	Count  int
}

// AddError appends err.
func (e *RowErrors) AddError(err *RowError) {
	e.Count++
	if e.Count <= maxListedErrors {
		e.Errors = append(e.Errors, err)
	}
}

// GetError returns nil if there was no problem.
func (e *RowErrors) GetError() error {
	if e.Count == 0 {
		return nil
	}
	return e
}

// Error returns one line for each problem.
func (e *RowErrors) Error() string {
	var lines []string
	for _, err := range e.Errors {
		lines = append(lines, err.Error())
	}
	if e.Count > len(e.Errors) {
		lines = append(lines, fmt.Sprintf("and %d more errors", e.Count-len(e.Errors)))
	}
	return strings.Join(lines, "\n")
}
