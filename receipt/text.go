package receipt

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
)

var strictBase64 = base64.StdEncoding.Strict()

// decodeBase64 accepts only the canonical, padded encoding. The length check
// rejects the line breaks that the standard decoder skips.
func decodeBase64(dst, text []byte) ([]byte, error) {
	decoded, err := strictBase64.AppendDecode(dst, text)
	if err != nil {
		return nil, err
	}
	if strictBase64.EncodedLen(len(decoded)-len(dst)) != len(text) {
		return nil, errors.New("base64 data contains a line break")
	}
	return decoded, nil
}

// ParseHash decodes the canonical base64 form of a SHA-256 hash.
func ParseHash(text []byte) ([32]byte, error) {
	var buffer [33]byte
	decoded, err := decodeBase64(buffer[:0], text)
	if err != nil {
		return [32]byte{}, err
	}
	if len(decoded) != 32 {
		return [32]byte{}, fmt.Errorf("hash has %d bytes, expected 32", len(decoded))
	}
	return [32]byte(decoded), nil
}

// parseDecimal accepts a number below 2^63 without a sign or a leading zero.
func parseDecimal(text []byte) (uint64, error) {
	value, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil || len(text) > 1 && text[0] == '0' {
		return 0, fmt.Errorf("%.24q is not a canonical decimal number below 2^63", text)
	}
	return value, nil
}

// cutLine returns the text before and after the first newline.
func cutLine(text []byte) (line, rest []byte, found bool) { return bytes.Cut(text, []byte{'\n'}) }
