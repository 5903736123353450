package protocol

// KeySet is the keys that a list of key IDs and namespaces names. It is immutable.
type KeySet struct {
	keyIDs   map[string]bool
	prefixes PrefixMap[struct{}]
}

// NewKeySet requires that no prefix among names starts another, as holds for the namespaces of one cluster.
func NewKeySet(names []string) KeySet {
	set := KeySet{keyIDs: map[string]bool{}}
	for _, name := range names {
		if prefix, isNamespace := CutNamespace(name); isNamespace {
			set.prefixes = set.prefixes.With(prefix, struct{}{})
		} else {
			set.keyIDs[name] = true
		}
	}
	return set
}

// IsEmpty reports whether the list was empty.
func (s KeySet) IsEmpty() bool { return len(s.keyIDs)+s.prefixes.Count() == 0 }

// Contains does not allocate.
func (s KeySet) Contains(keyID []byte) bool {
	_, isInNamespace := s.prefixes.FindPrefixOf(keyID)
	return isInNamespace || s.keyIDs[string(keyID)]
}
