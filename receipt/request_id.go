package receipt

import "strings"

const (
	uuidDigitCount    = 32
	canonicalUUIDSize = uuidDigitCount + 4
)

// invalidDigit has a bit that no digit has, so it shows in the OR of several results of lowerHexDigits.
const invalidDigit = 0x80

// lowerHexDigits maps a hexadecimal digit to its lower-case form, and any other byte to invalidDigit.
var lowerHexDigits = func() (table [256]byte) {
	for character := range table {
		table[character] = invalidDigit
	}
	for _, digit := range []byte("0123456789abcdefABCDEF") {
		table[digit] = digit | 0x20
	}
	return table
}()

// AppendCanonicalRequestID appends the canonical form of id to dst. Two request
// IDs are spellings of one ID if their canonical forms are equal.
//
// A UUID is 32 hexadecimal digits in any letter case, with all four hyphens or none,
// and with or without braces. Its canonical form has lower case, hyphens and no braces.
// Any other ID is its own canonical form. The log's rules depend on this definition,
// so it must not change.
func AppendCanonicalRequestID[T string | []byte](dst []byte, id T) []byte {
	var uuid [canonicalUUIDSize]byte
	if !isLowerCaseWithCanonicalSize(id) && parseUUID(&uuid, id) {
		return append(dst, uuid[:]...)
	}
	return append(dst, id...)
}

// CanonicalizeRequestID returns the form that AppendCanonicalRequestID appends.
// It allocates only if that differs from id.
func CanonicalizeRequestID(id string) string {
	var uuid [canonicalUUIDSize]byte
	if parseUUID(&uuid, id) && string(uuid[:]) != id {
		return string(uuid[:])
	}
	return id
}

// IsUUID reports whether id is a spelling of a UUID.
func IsUUID[T string | []byte](id T) bool {
	return parseUUID(new([canonicalUUIDSize]byte), id)
}

// ListUUIDSpellings returns the eight spellings of id that have one letter case,
// the canonical one first. They repeat if id has no letter. It returns nil unless id is a UUID.
func ListUUIDSpellings(id string) (spellings []string) {
	var uuid [canonicalUUIDSize]byte
	if !parseUUID(&uuid, id) {
		return nil
	}
	for _, withHyphens := range []string{string(uuid[:]), strings.ToUpper(string(uuid[:]))} {
		digits := strings.ReplaceAll(withHyphens, "-", "")
		spellings = append(spellings, withHyphens, digits, "{"+withHyphens+"}", "{"+digits+"}")
	}
	return spellings
}

// isLowerCaseWithCanonicalSize is true for the usual UUID, and only for an ID that is its own canonical form.
func isLowerCaseWithCanonicalSize[T string | []byte](id T) bool {
	if len(id) != canonicalUUIDSize {
		return false
	}
	// Digits, hyphens and lower-case letters have this bit, and upper-case letters lack it.
	const caseBits = 0x20202020
	common := uint32(caseBits)
	for ; len(id) >= 4; id = id[4:] {
		common &= uint32(id[0]) | uint32(id[1])<<8 | uint32(id[2])<<16 | uint32(id[3])<<24
	}
	return common == caseBits
}

// parseUUID reports whether id is a UUID, and if so has written its canonical form to uuid.
// Replicas call it for each request while they apply a block, so its inner loop is unrolled.
func parseUUID[T string | []byte](uuid *[canonicalUUIDSize]byte, id T) bool {
	if len(id) >= 2 && id[0] == '{' && id[len(id)-1] == '}' {
		id = id[1 : len(id)-1]
	}
	hyphenSize := 0
	if len(id) == canonicalUUIDSize && id[8] == '-' && id[13] == '-' && id[18] == '-' && id[23] == '-' {
		hyphenSize = 1
	} else if len(id) != uuidDigitCount {
		return false
	}
	uuid[8], uuid[13], uuid[18], uuid[23] = '-', '-', '-', '-'
	var seen byte
	// The digits are read in groups of four. hyphenCount hyphens precede a group in the canonical form.
	for group, hyphenCount := range [...]int{0, 0, 1, 2, 3, 4, 4, 4} {
		source, target := id[4*group+hyphenSize*hyphenCount:][:4], (*[4]byte)(uuid[4*group+hyphenCount:])
		first, second, third, fourth := lowerHexDigits[source[0]], lowerHexDigits[source[1]], lowerHexDigits[source[2]], lowerHexDigits[source[3]]
		target[0], target[1], target[2], target[3] = first, second, third, fourth
		seen |= first | second | third | fourth
	}
	return seen&invalidDigit == 0
}
