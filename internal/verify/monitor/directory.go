package monitor

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/statedir"
)

// defaultWriteTimeout allows for the largest keys.json on a slow disk.
const defaultWriteTimeout = 30 * time.Second

// stateDirectory bounds the wait for a write, so that a blocked fsync withholds no alert.
// It is not safe for concurrent use.
type stateDirectory struct {
	*statedir.Directory
	writeTask    task
	writeTimeout time.Duration
	replaceFile  func(path string, data []byte) error
}

func openStateDirectory(path string) (*stateDirectory, error) {
	directory, err := statedir.Open(path)
	if err != nil {
		return nil, err
	}
	return &stateDirectory{Directory: directory, writeTimeout: defaultWriteTimeout, replaceFile: durable.ReplaceFile}, nil
}

// runWrite leaves write running after the timeout, so write must share no mutable data. No other
// starts meanwhile, since the older content could then replace the newer.
func (d *stateDirectory) runWrite(name string, write func(path string) error) error {
	path, result := d.GetPath(name), make(chan error, 1)
	if !d.writeTask.startUnlessRunning(func() { result <- write(path) }) {
		return fmt.Errorf("write %s: an earlier write has not ended after %v", path, d.writeTimeout)
	}
	ctx, cancel := context.WithTimeout(context.Background(), d.writeTimeout)
	defer cancel()
	if !d.writeTask.waitUntilIdle(ctx) {
		return fmt.Errorf("write %s: timeout after %v", path, d.writeTimeout)
	}
	if err := <-result; err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// writeJSON replaces the named file with document, atomically and durably.
func writeJSON[Document savedState | savedKeys | savedOutcomes | savedRecentReceipts | savedSegment | Evidence](directory *stateDirectory, name string, document *Document) error {
	data, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	return directory.runWrite(name, func(path string) error { return directory.replaceFile(path, append(data, '\n')) })
}
