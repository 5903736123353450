package paged

const publicKeySize = 32

// PublicKeys is a Stream of public keys. Two with the same keys have the same pages,
// so a store keeps and transfers those once.
type PublicKeys struct{ *Stream }

// CountPublicKeyPages returns the number of pages of keyCount keys.
func CountPublicKeyPages(keyCount int) int {
	return (keyCount*publicKeySize + MaxPageSize - 1) / MaxPageSize
}

// NewPublicKeys continues pages. It reports whether they have exactly keyCount keys.
func NewPublicKeys(keyCount int, pages []*Page) (keys PublicKeys, ok bool) {
	for i, page := range pages {
		if len(page.Data) != min(keyCount*publicKeySize-i*MaxPageSize, MaxPageSize) {
			return keys, false
		}
	}
	return PublicKeys{NewStream(0, pages)}, len(pages) == CountPublicKeyPages(keyCount)
}

// Get returns the key at position. It follows the rules of Read.
func (k PublicKeys) Get(position uint32) *[publicKeySize]byte {
	return (*[publicKeySize]byte)(k.Read(Location(position) * publicKeySize))
}
