package audit

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestSpellingsOfAUUIDAreOneIDFromVersion5(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const lower, braced, activation = "0f8fad5b-d9cb-469f-a165-70867728950e", "{0f8fad5bd9cb469fa16570867728950e}", ""
		upper, cluster := strings.ToUpper(lower), logtest.NewMemoryCluster(t)
		cluster.RulesVersion = protocol.BlockVersion4
		for _, test := range []struct {
			entries []string
			isSound bool
		}{
			{[]string{lower, upper, braced, activation}, true},
			{[]string{upper, activation, lower}, true},
			{[]string{lower, activation, upper}, false},
			{[]string{upper, activation, upper}, false},
			{[]string{activation, upper, lower}, false},
			{[]string{activation, braced, upper}, false},
		} {
			// Each entry has its own run, so the saved state must have the rules and both forms.
			log, stateDirectory := cluster.NewLog(), t.TempDir()
			var err error
			for _, requestID := range test.entries {
				if requestID == activation {
					log.AddEntries(cluster.ListActivationEntries(protocol.BlockVersion5)...)
				} else {
					log.AddRequest("key-0", requestID)
				}
				cluster.Serve(protocol.AllParties, log.Publish())
				_, err = runAudit(t, cluster, stateDirectory)
			}
			if test.isSound != (err == nil) || err != nil && !strings.Contains(err.Error(), "spellings of one UUID") {
				t.Errorf("entries %q: error is %v, expected the log to be sound: %t", test.entries, err, test.isSound)
			}
		}
	})
}

func TestVersion6EntryConflictsWithEverySpellingOfAnOldUUID(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const lower, braced, other = "0f8fad5b-d9cb-469f-a165-70867728950e", "{0f8fad5bd9cb469fa16570867728950e}", "1F8FAD5B-D9CB-469F-A165-70867728950E"
		upper, cluster := strings.ToUpper(lower), logtest.NewMemoryCluster(t)
		cluster.RulesVersion = protocol.BlockVersion4
		for _, test := range []struct {
			oldIDs  []string
			newID   string
			isSound bool
		}{
			{[]string{upper, lower, braced}, other, true},
			{[]string{upper}, lower, false},
			{[]string{upper}, braced, false},
			{[]string{lower, upper}, braced, false},
			{[]string{upper, lower, lower}, other, false},
			{[]string{lower, upper, lower}, other, false},
		} {
			log, resumedDirectory := cluster.NewLog(), t.TempDir()
			for _, requestID := range test.oldIDs {
				log.AddRequest("key-0", requestID)
			}
			cluster.Serve(protocol.AllParties, log.Publish())
			_, _ = runAudit(t, cluster, resumedDirectory)
			log.AddEntries(cluster.ListActivationEntries(protocol.BlockVersion6)...)
			log.AddRequest("key-0", test.newID)
			cluster.Serve(protocol.AllParties, log.Publish())
			for _, stateDirectory := range []string{resumedDirectory, ""} {
				summary, err := runAudit(t, cluster, stateDirectory)
				if test.isSound != (err == nil) || err != nil && !strings.Contains(err.Error(), "spellings of one UUID") || err == nil && len(summary.Warnings) > 0 {
					t.Errorf("%+v in the state directory %q: got %+v and error %v", test, stateDirectory, summary, err)
				}
			}
		}
	})
}

func TestAuditResumesAStateWithoutOldUUIDs(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
		cluster.RulesVersion = protocol.BlockVersion4
		log, path := cluster.NewLog(), filepath.Join(stateDirectory, stateFileName)
		log.AddRequest("key-0", "old")
		cluster.Serve(protocol.AllParties, log.Publish())
		size := assert.RequireValue(runAudit(t, cluster, stateDirectory)).Size
		assert.RequireNoError(t, durable.WriteDocument(path, stateFormatWithoutFlags, assert.RequireValue(durable.ReadDocument(path, stateFormat))))
		log.AddEntries(cluster.ListActivationEntries(protocol.BlockVersion6)...)
		cluster.Serve(protocol.AllParties, log.Publish())
		for range 2 {
			summary := assert.RequireValue(runAudit(t, cluster, stateDirectory))
			if summary.ResumedSize < size || len(summary.Warnings) != 1 || !strings.Contains(summary.Warnings[0], "new state directory") {
				t.Errorf("got %+v, expected a resumed audit with one warning", summary)
			}
		}
	})
}
