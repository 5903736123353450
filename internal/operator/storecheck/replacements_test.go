package storecheck

import (
	"regexp"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestEarlyReplacementsAreListed(t *testing.T) {
	const uuid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	cluster := logtest.NewCluster(t)
	cluster.RulesVersion = protocol.BlockVersion4
	log := cluster.NewLog()
	addReplacement := func(requestID, firstID string) {
		payout := receipt.Payout{RequestID: requestID, KeyID: "key-0", Beneficiary: "A", Replaces: firstID,
			Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}}
		log.AddMessage(payout.KeyID, requestID, assert.RequireValue(payout.BuildMessage()))
	}
	log.AddRequest("key-0", uuid)
	log.AddRequest("key-1", "other-key")
	log.AddCancellation("key-0", "cancelled")
	addReplacement("valid", uuid)
	firstIDs := []string{"absent", "later", "other-key", "cancelled", strings.ToUpper(uuid)}
	for _, firstID := range firstIDs {
		addReplacement("for-"+firstID, firstID)
	}
	log.AddEntries(cluster.ListActivationEntries(protocol.BlockVersion5)...)
	log.AddRequest("key-0", "later")
	addReplacement("also-valid", "later")

	summary := assert.RequireValue(CheckStore(t.Context(), log.Store, cluster.Policy, log.Publish().Checkpoint, nil, nil))
	listedIDs := regexp.MustCompile(`request_id "for-([^"]+)"`).FindAllStringSubmatch(strings.Join(summary.Warnings, "\n"), -1)
	if len(summary.Warnings) != len(firstIDs) || len(listedIDs) != len(firstIDs) {
		t.Fatalf("warnings are %q, expected one for each of %q", summary.Warnings, firstIDs)
	}
	for i, firstID := range firstIDs {
		if listedIDs[i][1] != firstID {
			t.Errorf("warning %d is %q, expected one for the replacement of %q", i, summary.Warnings[i], firstID)
		}
	}

	addReplacement("forbidden", "absent")
	_, err := CheckStore(t.Context(), log.Store, cluster.Policy, log.Publish().Checkpoint, nil, nil)
	assert.CheckErrorText(t, err, `request_id "forbidden"`)
}
