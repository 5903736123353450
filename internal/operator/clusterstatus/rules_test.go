package clusterstatus

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/test/assert"
)

func newClusterWithRules(active uint8) *Cluster {
	var cluster Cluster
	for i := range cluster {
		cluster[i].Party = protocol.PartyID(i + 1)
		cluster[i].Report = &status.Report{RulesVersion: active, SupportedRulesVersion: protocol.MaxBlockVersion, SignerCount: 1}
	}
	return &cluster
}

func TestReportWithoutRulesHasVersion4(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `{"party": 1}`) }))
	defer server.Close()
	if report := assert.RequireValue(FetchReport(t.Context(), server.URL, 1)); report.RulesVersion != 4 || report.SupportedRulesVersion != 4 {
		t.Errorf("the versions are %d and %d, expected 4", report.RulesVersion, report.SupportedRulesVersion)
	}
}

func TestReadinessNamesEachPartyAndItsReason(t *testing.T) {
	cluster := newClusterWithRules(protocol.BlockVersion4)
	cluster[0].Report, cluster[0].Error = nil, "connection refused"
	cluster[1].Report.SupportedRulesVersion, cluster[1].Report.Version = protocol.BlockVersion4, "\x1b[2J"
	cluster[2].Report.SignerCount = 0
	cluster[3].Report.PendingEpoch = 2
	cluster[4].Report.IndexingOldUUIDs = true
	readiness := cluster.AssessReadiness(protocol.MaxBlockVersion)
	if readiness.Unready != protocol.NewPartySet(1, 2, 3, 4, 5) || readiness.Outdated != protocol.NewPartySet(2) {
		t.Fatalf("unready are %s and outdated are %s, expected party-1 to party-5 and party-2", readiness.Unready, readiness.Outdated)
	}
	lines := strings.Split(readiness.Describe(protocol.AllParties), "\n")
	for i, expected := range []string{"party-1: it gives no report: connection refused", `version 4; the replica is \x1b[2J`, "party-3: no signer", "party-4: it waits for epoch 2", "party-5: its replica is still indexing"} {
		if !strings.Contains(lines[i], expected) {
			t.Errorf("line %d is %q, expected %q", i+1, lines[i], expected)
		}
	}
}

func TestReadinessNamesLostEntries(t *testing.T) {
	cluster := newClusterWithRules(protocol.BlockVersion5)
	cluster[0].Report.IndexingOldUUIDs, cluster[0].Report.Storage.Gap.EntryCount = true, 1<<20
	const expected = "has no copy of entries among the first 1048576; if they include requests from before version 5, restore them or their ID lists to each party's archive"
	if text := cluster.AssessReadiness(protocol.BlockVersion6).Describe(protocol.AllParties); !strings.Contains(text, expected) {
		t.Errorf("the reason is %q, expected %q", text, expected)
	}
}

func TestRulesLineSaysWhatToDoNext(t *testing.T) {
	for expected, test := range map[string]struct{ active, supportedByLast uint8 }{
		"version 4 are active. Not ready for version 6: party-7.":   {4, 4},
		"version 4 are active. All parties are ready for version 6": {4, 6},
		"too old for them at party-7.":                              {5, 4},
		"upgrade it":                                                {protocol.MaxBlockVersion + 1, 4},
	} {
		cluster := newClusterWithRules(test.active)
		cluster[0].Report.RulesVersion, cluster[1].Report.RulesVersion = 200, 200 // Two parties may lie.
		cluster[6].Report.SupportedRulesVersion = test.supportedByLast
		if actual := cluster.describeRules(); !strings.Contains(actual, expected) {
			t.Errorf("the line is %q, expected %q", actual, expected)
		}
	}
}
