package protocol

import (
	"fmt"
	"strings"
)

// NamespaceSuffix follows a namespace's prefix wherever the namespace is listed among
// key IDs. No key ID contains it.
const NamespaceSuffix = "*"

// CutNamespace returns the prefix of a name of the form PREFIX*, and false for a key ID.
func CutNamespace(name string) (prefix string, isNamespace bool) {
	return strings.CutSuffix(name, NamespaceSuffix)
}

// ValidateKeyName checks that name is a key ID, or PREFIX* with a prefix of 1 to 63 of a key ID's characters.
func ValidateKeyName(name string) error {
	prefix, isNamespace := CutNamespace(name)
	switch {
	case !isNamespace:
		return ValidateName("key_id", name)
	case len(prefix) < 1 || len(prefix) >= MaxNameSize:
		return fmt.Errorf("namespace prefix has %d bytes, expected 1 to %d", len(prefix), MaxNameSize-1)
	}
	return ValidateName("namespace prefix", prefix)
}

// MatchKeyName reports whether name is keyID, or a namespace whose prefix starts keyID.
func MatchKeyName(name, keyID string) bool {
	prefix, isNamespace := CutNamespace(name)
	return name == keyID || isNamespace && strings.HasPrefix(keyID, prefix)
}
