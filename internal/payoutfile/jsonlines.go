package payoutfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
)

// jsonReader reads one JSON object from each line.
type jsonReader struct {
	*layout
	text          *bufio.Reader
	line          int
	columnsByName map[string]*column
}

func (r *jsonReader) readRow() (row, error) {
	for {
		r.line++
		line, err := ReadLine(r.text, r.line)
		if err != nil {
			return row{}, err
		}
		line = bytes.TrimFunc(line, isPadding)
		if len(line) > 0 {
			return r.parseObject(line)
		}
	}
}

// parseObject reads members one by one, since json.Unmarshal would silently keep
// the last of two amounts.
func (r *jsonReader) parseObject(line []byte) (row, error) {
	if err := json.Unmarshal(line, new(struct{})); err != nil || line[0] != '{' {
		return row{}, &RowError{Line: r.line, Cause: fmt.Errorf("expected one JSON object a line: %w", cmp.Or(err, errors.New("found null")))}
	}
	result := r.newRow(r.line)
	result.size = len(line)
	decoder := json.NewDecoder(bytes.NewReader(line))
	_, _ = decoder.Token() // The line is valid JSON, so the decoder cannot fail.
	var problem error
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		var value json.RawMessage
		err := decoder.Decode(&value)
		if err == nil && r.columnsByName[name] == nil {
			r.columnsByName[name], err = r.addColumn(name, 0)
		}
		if err != nil {
			return row{}, fmt.Errorf("line %d: %w", r.line, err)
		}
		problem = cmp.Or(problem, r.addMember(&result, r.columnsByName[name], value))
	}
	return result, problem
}

// addMember takes a string's content, null as an empty cell, and any other value as its JSON text.
func (r *jsonReader) addMember(result *row, member *column, value json.RawMessage) error {
	var text string
	isString := json.Unmarshal(value, &text) == nil
	if !isString {
		text = string(value)
	}
	if member.index >= 0 {
		// A number has a decimal point, whatever --decimal-separator says. Some programs write false for a missing value.
		isLiteral := len(member.fields) == 0 || isNumber(text) && !r.profile.isStandard && r.options.DecimalSeparator != DecimalComma
		name := r.profile.columns[member.index].name
		if result.cells[member.index].column != nil {
			return &RowError{Line: r.line, Field: name, Cause: errors.New("field occurs twice")}
		} else if !isString && !isLiteral {
			return &RowError{Line: r.line, Field: name, Cause: errors.New("value is not a JSON string; enclose it in quotes, or read a number without a sign or an exponent with --profile")}
		}
	}
	result.addCell(member, text)
	return nil
}
