package receipt

import "strings"

const (
	uuidDigitCount    = 32
	canonicalUUIDSize = uuidDigitCount + 4
)

// lowerHexDigits maps a hexadecimal digit to its lower-case form, and any other byte to 0.
var lowerHexDigits = func() (table [256]byte) {
	for _, digit := range []byte("0123456789abcdefABCDEF") {
		table[digit] = digit | 0x20
	}
	return table
}()

// canonicalDigitOffsets holds the offset of each digit in a UUID with hyphens.
var canonicalDigitOffsets = [uuidDigitCount]uint8{
	0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12, 14, 15, 16, 17, 19, 20, 21, 22, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35,
}

// AppendCanonicalRequestID appends the canonical form of id to dst. Two request
// IDs are spellings of one ID if their canonical forms are equal.
//
// A UUID is 32 hexadecimal digits in any letter case, with all four hyphens or none,
// and with or without braces. Its canonical form has lower case, hyphens and no braces.
// Any other ID is its own canonical form. The log's rules depend on this definition,
// so it must not change.
func AppendCanonicalRequestID[T string | []byte](dst []byte, id T) []byte {
	if uuid, isUUID := parseUUID(id); isUUID {
		return append(dst, uuid[:]...)
	}
	return append(dst, id...)
}

// CanonicalizeRequestID returns the form that AppendCanonicalRequestID appends.
// It allocates only if that differs from id.
func CanonicalizeRequestID(id string) string {
	if uuid, isUUID := parseUUID(id); isUUID && string(uuid[:]) != id {
		return string(uuid[:])
	}
	return id
}

// IsUUID reports whether id is a spelling of a UUID.
func IsUUID[T string | []byte](id T) bool {
	_, isUUID := parseUUID(id)
	return isUUID
}

// ListUUIDSpellings returns the eight spellings of id that have one letter case,
// the canonical one first. They repeat if id has no letter. It returns nil unless id is a UUID.
func ListUUIDSpellings(id string) (spellings []string) {
	uuid, isUUID := parseUUID(id)
	if !isUUID {
		return nil
	}
	for _, withHyphens := range []string{string(uuid[:]), strings.ToUpper(string(uuid[:]))} {
		digits := strings.ReplaceAll(withHyphens, "-", "")
		spellings = append(spellings, withHyphens, digits, "{"+withHyphens+"}", "{"+digits+"}")
	}
	return spellings
}

// parseUUID returns the canonical form of id, if id is a UUID.
func parseUUID[T string | []byte](id T) (uuid [canonicalUUIDSize]byte, isUUID bool) {
	if len(id) >= 2 && id[0] == '{' && id[len(id)-1] == '}' {
		id = id[1 : len(id)-1]
	}
	hasHyphens := len(id) == canonicalUUIDSize && id[8] == '-' && id[13] == '-' && id[18] == '-' && id[23] == '-'
	if !hasHyphens && len(id) != uuidDigitCount {
		return uuid, false
	}
	uuid[8], uuid[13], uuid[18], uuid[23] = '-', '-', '-', '-'
	for source, target := range &canonicalDigitOffsets {
		if hasHyphens {
			source = int(target)
		}
		digit := lowerHexDigits[id[source]]
		if digit == 0 {
			return uuid, false
		}
		uuid[target] = digit
	}
	return uuid, true
}
