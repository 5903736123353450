package storage

import (
	"bytes"
	"sync"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// The ceremony feed of each signer saves the checkpoint, and a party has two signers during a refresh.
func TestConcurrentSavesKeepOneWholeCheckpoint(t *testing.T) {
	t.Parallel()
	const signerCount, saveCount, checkpointSize = 4, 10, 1000
	store := openTestStore(t, t.TempDir())
	var signers sync.WaitGroup
	for signer := range byte(signerCount) {
		signers.Go(func() {
			for range saveCount {
				store.SaveCheckpoint(bytes.Repeat([]byte{signer}, checkpointSize))
			}
		})
	}
	signers.Wait()
	assert.RequireNoError(t, store.Err())
	saved, err := store.ReadCheckpoint()
	assert.RequireNoError(t, err)
	if byteCount := bytes.Count(saved, saved[:1]); byteCount != checkpointSize {
		t.Errorf("the checkpoint has %d bytes of its first signer, expected %d", byteCount, checkpointSize)
	}
}
