package cluster

import (
	"fmt"
	"os"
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
