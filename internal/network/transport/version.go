package transport

import (
	"fmt"
	"path"
	"time"
)

const versionWarningInterval = 10 * time.Second

// VersionError reports an authenticated peer that uses another version of a lane.
type VersionError struct{ Dialer, Listener Lane }

func (e *VersionError) Error() string {
	return fmt.Sprintf("the connecting program uses protocol %s and the replica uses %s; upgrade the one with the lower version", e.Dialer, e.Listener)
}

func (l Lane) getCurrentVersion() Lane  { return Lane(path.Dir(string(l)) + "/3") }
func (l Lane) getPreviousVersion() Lane { return Lane(path.Dir(string(l)) + "/2") }
