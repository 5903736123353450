package audit

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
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
