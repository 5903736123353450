package payoutfile

import (
	"bufio"
	"bytes"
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
	if err := json.Unmarshal(line, new(json.RawMessage)); err != nil {
		return row{}, &RowError{Line: r.line, Cause: fmt.Errorf("expected one JSON object a line: %w", err)}
	}
	if line[0] != '{' {
		return row{}, &RowError{Line: r.line, Cause: errors.New("expected one JSON object a line")}
	}
	result := r.newRow(r.line)
	result.size = len(line)
	decoder := json.NewDecoder(bytes.NewReader(line))
	_, err := decoder.Token()
	var problem error
	for err == nil && decoder.More() {
		var member *column
		var value json.RawMessage
		if member, err = r.readName(decoder); err == nil {
			err = decoder.Decode(&value)
		}
		if err == nil && problem == nil {
			problem = r.addMember(&result, member, value)
		}
	}
	if err != nil {
		return row{}, fmt.Errorf("line %d: %w", r.line, err)
	}
	return result, problem
}

func (r *jsonReader) readName(decoder *json.Decoder) (*column, error) {
	token, err := decoder.Token()
	name, _ := token.(string)
	if err == nil && r.columnsByName[name] == nil {
		r.columnsByName[name], err = r.addColumn(name, 0)
	}
	return r.columnsByName[name], err
}

// addMember takes a string's content, null as an empty cell, and any other value as its JSON text.
func (r *jsonReader) addMember(result *row, member *column, value json.RawMessage) error {
	var text string
	isString := json.Unmarshal(value, &text) == nil
	if !isString {
		text = string(value)
	}
	if member.index >= 0 {
		// A number has a decimal point, whatever --decimal-separator says.
		isLiteral := value[0] != '{' && value[0] != '[' && r.profile != standardProfile && r.options.DecimalSeparator != DecimalComma
		name := r.profile.columns[member.index].name
		if result.cells[member.index].column != nil {
			return &RowError{Line: r.line, Field: name, Cause: errors.New("field occurs twice")}
		} else if !isString && !isLiteral {
			return &RowError{Line: r.line, Field: name, Cause: errors.New("value is not a JSON string; enclose it in quotes, or read a number with --profile")}
		}
	}
	result.addCell(member, text)
	return nil
}
