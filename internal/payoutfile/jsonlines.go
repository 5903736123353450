package payoutfile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// jsonReader reads one JSON object from each line.
type jsonReader struct {
	layout
	text          *bufio.Reader
	line          int
	columnsByName map[string]*unsignedColumn
}

func (r *jsonReader) readRow() (row, error) {
	for {
		r.line++
		line, err := readLine(r.text, r.line)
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
	result := row{line: r.line, size: len(line)}
	var isPresent [fieldCount]bool
	decoder := json.NewDecoder(bytes.NewReader(line))
	if _, err := decoder.Token(); err != nil {
		return row{}, err
	}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return row{}, err
		}
		name, _ := token.(string)
		f, isField := r.findField(name)
		switch {
		case !isField:
			if err := r.readUnsigned(decoder, name, &result); err != nil {
				return row{}, fmt.Errorf("line %d: %w", r.line, err)
			}
		case isPresent[f]:
			return row{}, r.newFieldError(r.line, f, errors.New("field occurs twice"))
		case decoder.Decode(&result.values[f]) != nil:
			return row{}, r.newFieldError(r.line, f, errors.New("value is not a JSON string; enclose it in quotes"))
		default:
			isPresent[f] = true
			result.applyName(f, name)
		}
	}
	if f := slices.Index(isPresent[:requiredFieldCount], false); f >= 0 {
		return row{}, r.newFieldError(r.line, field(f), errors.New("field is missing"))
	}
	return result, nil
}

// readUnsigned adds the value of the member name to result: a string's content, or
// any other value as JSON text.
func (r *jsonReader) readUnsigned(decoder *json.Decoder, name string, result *row) (err error) {
	column := r.columnsByName[name]
	if column == nil {
		if column, err = r.addUnsignedColumn(name, 0); err != nil {
			return err
		}
		r.columnsByName[name] = column
	}
	var value json.RawMessage
	if err := decoder.Decode(&value); err != nil {
		return err
	}
	var text string
	if json.Unmarshal(value, &text) != nil {
		text = string(value)
	}
	result.addUnsigned(column, text)
	return nil
}
