package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/purlane/custody/internal/platform/durable"
)

const divergenceRemedy = `move the data directory away as evidence and rebuild it from the peers, as "A diverged replica" in the runbook describes`

func getDivergenceMarkerPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, "diverged")
}

// recordDivergence makes every later start fail, because a replica with a wrong
// store could otherwise install a snapshot over it and look healthy. It returns
// cause with the remedy.
func recordDivergence(dataDirectory string, cause error) error {
	writeErr := durable.ReplaceFile(getDivergenceMarkerPath(dataDirectory), []byte(cause.Error()))
	return errors.Join(fmt.Errorf("%w; %s", cause, divergenceRemedy), writeErr)
}

// checkDivergenceMarker returns an error if recordDivergence was called for dataDirectory.
func checkDivergenceMarker(dataDirectory string) error {
	path := getDivergenceMarkerPath(dataDirectory)
	cause, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%s records an earlier stop: %s; %s", path, cause, divergenceRemedy)
}
