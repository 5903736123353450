package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

// FollowedLogs maps the path of a log file to the size that it had earlier.
type FollowedLogs map[string]int64

// FollowLogs records the current ends of the logs of the parties' replicas.
func (c *Cluster) FollowLogs(t testing.TB, parties protocol.PartySet) FollowedLogs {
	t.Helper()
	logs := make(FollowedLogs)
	for _, id := range parties.ListMembers() {
		path := c.GetParty(id).Replica.LogFile
		info, err := os.Stat(path)
		RequireNoError(t, err)
		logs[path] = info.Size()
	}
	return logs
}

// CheckMatch returns an error unless each of the logs has a new match of expected.
func (l FollowedLogs) CheckMatch(expected *regexp.Regexp) error {
	for path, size := range l {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if !expected.Match(data[size:]) {
			return fmt.Errorf("%s has no match of %q after byte %d", path, expected, size)
		}
	}
	return nil
}

// CheckNoMatch returns an error if one of the logs has a new match of forbidden.
func (l FollowedLogs) CheckNoMatch(forbidden *regexp.Regexp) error {
	for path, size := range l {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if match := forbidden.Find(data[size:]); match != nil {
			return fmt.Errorf("%s has %q after byte %d, expected no match of %q", path, match, size, forbidden)
		}
	}
	return nil
}

// KeepLogsOnFailure copies the log files below directory to a lasting temporary directory, if the test fails.
// Call it before the processes start, so that it covers a failure of their start and of their stop.
func KeepLogsOnFailure(t testing.TB, directory string) {
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		keptDirectory := filepath.Join(os.TempDir(), "custody-failed-"+rand.Text())
		RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".log" {
				return nil //nolint:nilerr // An unreadable directory must not lose the other logs.
			}
			data, err := os.ReadFile(filepath.Join(directory, path))
			keptPath := filepath.Join(keptDirectory, path)
			return errors.Join(err, os.MkdirAll(filepath.Dir(keptPath), 0o700), os.WriteFile(keptPath, data, 0o600))
		}))
		t.Logf("the whole logs of %s are in %s", directory, keptDirectory)
	})
}
