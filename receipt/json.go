package receipt

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

var fieldNames = [...]string{"request_id", "key_id", "message", "salt", "signature", "entry", "proof"}

// AppendJSON appends the receipt to dst as a JSON object on one line.
func (r *Receipt) AppendJSON(dst []byte) []byte {
	dst = appendEscaped(append(dst, `{"request_id":"`...), r.RequestID)
	dst = appendEscaped(append(dst, `","key_id":"`...), r.KeyID)
	dst = strictBase64.AppendEncode(append(dst, `","message":"`...), r.Message)
	dst = strictBase64.AppendEncode(append(dst, `","salt":"`...), r.Salt)
	dst = strictBase64.AppendEncode(append(dst, `","signature":"`...), r.Signature)
	dst = strictBase64.AppendEncode(append(dst, `","entry":"`...), r.Entry)
	dst = r.Proof.appendPath(append(dst, `","proof":"`...), `\n`)
	return append(appendEscaped(dst, r.Proof.Checkpoint), `"}`...)
}

// MarshalJSON implements json.Marshaler.
func (r Receipt) MarshalJSON() ([]byte, error) { return r.AppendJSON(nil), nil }

// appendEscaped appends the UTF-8 text as the content of a JSON string.
func appendEscaped[Text string | []byte](dst []byte, text Text) []byte {
	start := 0
	for i := range len(text) {
		character := text[i]
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		dst = append(dst, text[start:i]...)
		start = i + 1
		switch {
		case character == '\n':
			dst = append(dst, `\n`...)
		case character == '\t':
			dst = append(dst, `\t`...)
		case character < ' ':
			dst = hex.AppendEncode(append(dst, `\u00`...), []byte{character})
		default:
			dst = append(dst, '\\', character)
		}
	}
	return append(dst, text[start:]...)
}

// UnmarshalJSON implements json.Unmarshaler. It requires each of the seven
// fields exactly once, in lower case, and no other field. Otherwise a file
// could show one message to the verifier and another to a different parser.
// The result does not alias data.
func (r *Receipt) UnmarshalJSON(data []byte) error {
	values, err := splitFields(data, fieldNames[:])
	if err != nil {
		return fmt.Errorf("receipt JSON: %w", err)
	}
	parsed := Receipt{RequestID: string(values[0]), KeyID: string(values[1])}
	for i, field := range []*[]byte{&parsed.Message, &parsed.Salt, &parsed.Signature, &parsed.Entry} {
		if *field, err = decodeBase64(nil, values[2+i]); err != nil {
			return fmt.Errorf("receipt field %s: %w", fieldNames[2+i], err)
		}
	}
	// A valid proof has escapes, so its value is a copy.
	if parsed.Proof, err = ParseProof(values[6]); err != nil {
		return err
	}
	*r = parsed
	return nil
}

// splitFields returns the unescaped values in the order of names, which is
// no longer than fieldNames.
func splitFields(data []byte, names []string) (values [len(fieldNames)][]byte, err error) {
	if !utf8.Valid(data) {
		return values, errors.New("found invalid UTF-8")
	}
	rest, found := cutDelimiter(data, '{')
	if !found {
		return values, errors.New("expected an object")
	}
	for hasField := true; hasField; rest, hasField = cutDelimiter(rest, ',') {
		var name []byte
		if name, rest, err = cutString(rest); err != nil {
			return values, fmt.Errorf("field name: %w", err)
		}
		position := slices.Index(names, string(name))
		if position < 0 {
			return values, fmt.Errorf("unknown field %.32q", name)
		}
		if values[position] != nil {
			return values, fmt.Errorf("duplicate field %s", name)
		}
		if rest, found = cutDelimiter(rest, ':'); !found {
			return values, fmt.Errorf("expected a colon after %q", name)
		}
		if values[position], rest, err = cutString(rest); err != nil {
			return values, fmt.Errorf("field %s: %w", name, err)
		}
	}
	if rest, found = cutDelimiter(rest, '}'); !found || len(trimSpace(rest)) != 0 {
		return values, errors.New("expected a closing brace and the end of the input")
	}
	for position, name := range names {
		if values[position] == nil {
			return values, fmt.Errorf("missing field %s", name)
		}
	}
	return values, nil
}

func trimSpace(data []byte) []byte { return bytes.TrimLeft(data, " \t\r\n") }

func cutDelimiter(data []byte, delimiter byte) (rest []byte, found bool) {
	return bytes.CutPrefix(trimSpace(data), []byte{delimiter})
}

// cutString decodes the JSON string at the start of data into a non-nil value.
// It handles the escape \n itself and leaves all others to encoding/json.
func cutString(data []byte) (value, rest []byte, err error) {
	data = trimSpace(data)
	if len(data) == 0 || data[0] != '"' {
		return nil, nil, errors.New("expected a string")
	}
	hasNewline, hasOtherEscape := false, false
	for i := 1; i < len(data); i++ {
		switch character := data[i]; {
		case character > '"' && character != '\\':
		case character < ' ':
			return nil, nil, errors.New("string contains a control character")
		case character == '\\':
			if i++; i < len(data) && data[i] == 'n' {
				hasNewline = true
			} else {
				hasOtherEscape = true
			}
		case character == '"' && hasOtherEscape:
			var text string
			err := json.Unmarshal(data[:i+1], &text)
			return []byte(text), data[i+1:], err
		case character == '"' && hasNewline:
			return bytes.ReplaceAll(data[1:i], []byte(`\n`), []byte("\n")), data[i+1:], nil
		case character == '"':
			return data[1:i], data[i+1:], nil
		}
	}
	return nil, nil, errors.New("string is not terminated")
}
