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

var fieldNames = [...]string{"request_id", "key_id", "message", "salt", "signature", "entry", "proof", "instruction", "instruction_salt"}

// requiredFieldCount counts the leading fieldNames, which every receipt has.
const requiredFieldCount = 7

const replacedFieldName = "replaced"

// AppendJSON appends the receipt to dst as a JSON object on one line.
func (r *Receipt) AppendJSON(dst []byte) []byte {
	dst = appendEscaped(append(dst, `{"request_id":"`...), r.RequestID)
	dst = appendEscaped(append(dst, `","key_id":"`...), r.KeyID)
	dst = strictBase64.AppendEncode(append(dst, `","message":"`...), r.Message)
	dst = strictBase64.AppendEncode(append(dst, `","salt":"`...), r.Salt)
	dst = strictBase64.AppendEncode(append(dst, `","signature":"`...), r.Signature)
	dst = strictBase64.AppendEncode(append(dst, `","entry":"`...), r.Entry)
	dst = r.Proof.appendPath(append(dst, `","proof":"`...), `\n`)
	dst = append(appendEscaped(dst, r.Proof.Checkpoint), '"')
	if r.hasInstruction() {
		dst = strictBase64.AppendEncode(append(dst, `,"instruction":"`...), r.Instruction)
		dst = append(strictBase64.AppendEncode(append(dst, `","instruction_salt":"`...), r.InstructionSalt), '"')
	}
	if r.Replaced != nil {
		dst = r.Replaced.AppendJSON(append(dst, `,"`+replacedFieldName+`":`...))
	}
	return append(dst, '}')
}

// MarshalJSON implements json.Marshaler.
func (r Receipt) MarshalJSON() ([]byte, error) { return r.AppendJSON(nil), nil }

// These have the lowest and the highest bit of each byte of a word.
const lowBits, highBits = 0x0101010101010101, 0x8080808080808080

// markEscapedBytes returns 0 unless word has a control character, a quote or a backslash. The
// lowest set bit is then the high bit of the first such byte.
func markEscapedBytes(word uint64) uint64 {
	// A subtraction sets the high bit of an ASCII byte only if that or a lower byte is below its operand.
	return ((word - lowBits*' ') | ((word ^ (lowBits * '"')) - lowBits) | ((word ^ (lowBits * '\\')) - lowBits)) &^ word & highBits
}

// skipPlainWords advances offset over the 8-byte words of text that have no control
// character, quote or backslash. Most of a receipt is base64, which has none.
func skipPlainWords[Text string | []byte](text Text, offset int) int {
	for ; offset+8 <= len(text); offset += 8 {
		next := text[offset : offset+8]
		word := uint64(next[0]) | uint64(next[1])<<8 | uint64(next[2])<<16 | uint64(next[3])<<24 |
			uint64(next[4])<<32 | uint64(next[5])<<40 | uint64(next[6])<<48 | uint64(next[7])<<56
		if markEscapedBytes(word) != 0 {
			break
		}
	}
	return offset
}

// appendEscaped appends the UTF-8 text as the content of a JSON string.
func appendEscaped[Text string | []byte](dst []byte, text Text) []byte {
	start := 0
	for i := skipPlainWords(text, 0); i < len(text); i++ {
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
		i = skipPlainWords(text, start) - 1
	}
	return append(dst, text[start:]...)
}

// UnmarshalJSON implements json.Unmarshaler. It requires each of the seven
// fields exactly once, in lower case, and no others than the instruction's two and
// replaced. Otherwise a file could show one message to the verifier and another to a different parser.
// The result does not alias data.
func (r *Receipt) UnmarshalJSON(data []byte) error {
	var replaced *Receipt
	values, err := splitFields(data, fieldNames[:], func(object []byte) ([]byte, error) {
		values, rest, err := cutFields(object, fieldNames[:], nil)
		if err != nil {
			return nil, err
		}
		replaced = new(Receipt)
		return rest, replaced.decodeFields(values)
	})
	if err != nil {
		return fmt.Errorf("receipt JSON: %w", err)
	}
	if err := r.decodeFields(values); err != nil {
		return err
	}
	r.Replaced = replaced
	return nil
}

// fieldValues holds the unescaped string values of an object.
type fieldValues [len(fieldNames)][]byte

func (r *Receipt) decodeFields(values fieldValues) (err error) {
	parsed := Receipt{RequestID: string(values[0]), KeyID: string(values[1])}
	for i, field := range []*[]byte{&parsed.Message, &parsed.Salt, &parsed.Signature, &parsed.Entry} {
		if *field, err = decodeBase64(nil, values[2+i]); err != nil {
			return fmt.Errorf("receipt field %s: %w", fieldNames[2+i], err)
		}
	}
	if instruction, salt := values[requiredFieldCount], values[requiredFieldCount+1]; instruction != nil || salt != nil {
		if len(instruction) == 0 || len(salt) == 0 {
			return errors.New("receipt field instruction or instruction_salt is missing or empty, expected both or neither")
		}
		for i, field := range []*[]byte{&parsed.Instruction, &parsed.InstructionSalt} {
			if *field, err = decodeBase64(nil, values[requiredFieldCount+i]); err != nil {
				return fmt.Errorf("receipt field %s: %w", fieldNames[requiredFieldCount+i], err)
			}
		}
	}
	// A valid proof has escapes, so its value is a copy.
	if parsed.Proof, err = ParseProof(values[6]); err != nil {
		return err
	}
	*r = parsed
	return nil
}

// valueCutter consumes the JSON value at the start of data, and returns the rest.
type valueCutter func(data []byte) (rest []byte, err error)

// splitFields is cutFields for data that holds only the object.
func splitFields(data []byte, names []string, cutReplaced valueCutter) (fieldValues, error) {
	if !utf8.Valid(data) {
		return fieldValues{}, errors.New("found invalid UTF-8")
	}
	values, rest, err := cutFields(data, names, cutReplaced)
	if err == nil && len(trimSpace(rest)) != 0 {
		err = errors.New("expected the end of the input after the closing brace")
	}
	return values, err
}

// cutFields returns the values of the object at the start of data, in the order
// of names. It permits the field replaced if cutReplaced is not nil.
func cutFields(data []byte, names []string, cutReplaced valueCutter) (values fieldValues, rest []byte, err error) {
	rest, found := cutDelimiter(data, '{')
	if !found {
		return values, nil, errors.New("expected an object")
	}
	for hasField := true; hasField; rest, hasField = cutDelimiter(rest, ',') {
		var name []byte
		if name, rest, err = cutString(rest); err != nil {
			return values, nil, fmt.Errorf("field name: %w", err)
		}
		if rest, found = cutDelimiter(rest, ':'); !found {
			return values, nil, fmt.Errorf("expected a colon after %.32q", name)
		}
		switch position := slices.Index(names, string(name)); {
		case string(name) == replacedFieldName && cutReplaced != nil:
			rest, err = cutReplaced(rest)
			cutReplaced = nil
		case position < 0:
			return values, nil, fmt.Errorf("unknown field %.32q", name)
		case values[position] != nil:
			return values, nil, fmt.Errorf("duplicate field %s", name)
		default:
			values[position], rest, err = cutString(rest)
		}
		if err != nil {
			return values, nil, fmt.Errorf("field %s: %w", name, err)
		}
	}
	if rest, found = cutDelimiter(rest, '}'); !found {
		return values, nil, errors.New("expected a closing brace")
	}
	for position, name := range names[:min(len(names), requiredFieldCount)] {
		if values[position] == nil {
			return values, nil, fmt.Errorf("missing field %s", name)
		}
	}
	return values, rest, nil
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
	for i := skipPlainWords(data, 1); i < len(data); i++ {
		switch character := data[i]; {
		case character > '"' && character != '\\':
		case character < ' ':
			return nil, nil, errors.New("string contains a control character")
		case character == '\\':
			i++
			if i < len(data) && data[i] == 'n' {
				hasNewline = true
			} else {
				hasOtherEscape = true
			}
			i = skipPlainWords(data, i+1) - 1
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
