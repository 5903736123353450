package storage

import (
	"path/filepath"

	"github.com/purlane/custody/internal/platform/durable"
)

var checkpointFormat = durable.Format{Magic: "CSTDCKPT", Version: 1}

func (s *Store) getCheckpointPath() string { return filepath.Join(s.directory, "checkpoint") }

// SaveCheckpoint replaces the saved checkpoint, whose encoding the store does not
// interpret. It is safe for concurrent use. Failures are reported through GetFailed.
func (s *Store) SaveCheckpoint(encoded []byte) {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	_ = s.runWrite(func() error {
		return durable.WriteDocument(s.getCheckpointPath(), checkpointFormat, encoded)
	})
}

// ReadCheckpoint returns ErrCorrupt if no intact checkpoint is saved. The result may be of
// a longer or a replaced log, so the caller must compare it with the tree.
func (s *Store) ReadCheckpoint() ([]byte, error) {
	return durable.ReadDocument(s.getCheckpointPath(), checkpointFormat)
}
