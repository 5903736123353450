package payoutfile

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestConflictingRowsYieldTheHashOfNeither(t *testing.T) {
	readHash := func(rows string) (hash [sha256.Size]byte, err error) {
		err = VisitMessageHashes(t.Context(), strings.NewReader(header+rows), ReadOptions{}, func(_ string, messageHash [sha256.Size]byte, _ bool, _ string) { hash = messageHash })
		return hash, err
	}
	otherRow := strings.Replace(validRow, "1.00", "2.00", 1)
	hash, err := readHash(validRow + otherRow)
	assert.CheckErrorText(t, err, "different content")
	if hash == [sha256.Size]byte{} || hash == assert.RequireValue(readHash(validRow)) || hash == assert.RequireValue(readHash(otherRow)) {
		t.Errorf("the hash is %x, expected one that matches neither row", hash)
	}
}
