package clusterstatus

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

func TestTableSurvivesLyingParties(t *testing.T) {
	membership := new(protocol.Membership)
	for _, id := range protocol.AllParties.ListMembers() {
		report := status.Report{
			Party: id, Epoch: 3, Ready: true, Voting: id != 3, Recovery: "active", Height: 100, SignerCount: 1,
			Problems:   status.Diagnosis{{Party: 5, Cause: status.CauseRecovering}, {Party: 6, Cause: status.CauseClockSkew, ClockOffsetMS: 8000}, {Party: 7, Cause: status.CauseUnreachable}},
			Peers:      []status.Peer{{Party: 7}},
			Ceremonies: []status.Ceremony{{ID: 4, KeyCount: 10, Phase: "dealing", WaitingFor: []string{"party-7"}}},
		}
		switch id {
		case 1:
			report.Height, report.Recovery = 1<<60, "\x1b[2J\nparty-2\tready"
			report.Problems = status.Diagnosis{{Party: 2, Cause: "\x1b[2J"}, {Party: 200}}
			report.Peers = append(report.Peers, status.Peer{Party: 2, Connected: true, InvalidShares: 1}, status.Peer{Party: 200})
		case 4:
			report.Phase, report.TreeSize, report.Storage.IndexedEntryCount = status.PhaseRestoring, 900, 256
		case 5:
			report.Height, report.Stale, report.Ready = 60, true, false
		case 6:
			report.Party = 2
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if id == 7 {
				http.Redirect(w, r, membership.GetParty(2).PublicURL+"/status", http.StatusFound)
				return
			}
			_ = json.NewEncoder(w).Encode(report)
		}))
		defer server.Close()
		membership.GetParty(id).PublicURL = server.URL
	}

	text := FetchCluster(t.Context(), membership).FormatText("")
	for _, expected := range []string{
		`(?m)^party-2 +ready +active +100 +0 .* 3 +0$`,
		`(?m)^party-3 +not voting `,
		`(?m)^party-4 +restoring `,
		`party-4 is restoring its store; it has verified 256 of 900 entries`,
		`(?m)^party-5 +stale +active +60 +40 `,
		`party-6: .* describes party-2, expected party-6`,
		`party-7: .* status 302`,
		`party-2: sent invalid shares, reported by party-1\n`,
		`party-7: disconnected, reported by party-1, party-2, party-3, party-4, party-5\n`,
		`ceremony 4 .*: dealing, waiting for party-7; reported by party-1, party-2, party-3, party-4, party-5\n`,
		`party-6 has clock skew \(8s ahead\)`,
		`4 of 7 parties are ready.* cannot sign`,
	} {
		if !regexp.MustCompile(expected).MatchString(text) {
			t.Errorf("output does not match %q:\n%s", expected, text)
		}
	}
	if strings.Contains(text, "\x1b") || strings.Count(text, "\nparty-2") != 1 {
		t.Errorf("a report controls the terminal:\n%q", text)
	}
}

func TestPlannedWorkWaitsForOldMessages(t *testing.T) {
	var cluster Cluster
	for i := range cluster {
		cluster[i].Party, cluster[i].Report = protocol.PartyID(i+1), &status.Report{Ready: true, Recovery: "rejoined", Complete: true}
	}
	if text := cluster.FormatText(""); !strings.Contains(text, "\nPlanned work may start.\n") {
		t.Errorf("the output for seven complete parties is:\n%s", text)
	}
	cluster[2].Report.Problems = status.Diagnosis{{Party: 3, Cause: status.CauseNoSigner}}
	if text := cluster.FormatText(""); !strings.Contains(text, "\nPlanned work must wait for party-3.\n") {
		t.Errorf("the output for a party without a signer is:\n%s", text)
	}
	cluster[2].Report.Problems = nil
	cluster[2].Report.Complete, cluster[4].Report = false, nil
	if text := cluster.FormatText(""); !strings.Contains(text, "\nPlanned work must wait for party-3, party-5.\n") {
		t.Errorf("the output for an incomplete and an unreachable party is:\n%s", text)
	}
}

// Such a signer can lack shares, or refuse the entries of the active rules.
func TestPlannedWorkWaitsForAnOutdatedSigner(t *testing.T) {
	var cluster Cluster
	for i := range cluster {
		cluster[i].Party = protocol.PartyID(i + 1)
		cluster[i].Report = &status.Report{Ready: true, Recovery: "rejoined", Complete: true, RulesVersion: protocol.BlockVersion5, SupportedRulesVersion: protocol.BlockVersion5}
	}
	for supported, expected := range map[uint8]string{protocol.BlockVersion5: "may start", protocol.BlockVersion4: "must wait for party-3"} {
		cluster[2].Report.SupportedRulesVersion = supported
		if text := cluster.FormatText(""); !strings.Contains(text, "\nPlanned work "+expected+".\n") {
			t.Errorf("the output for a signer of version %d lacks %q:\n%s", supported, expected, text)
		}
	}
}

func TestPlannedWorkWaitsForRefresh(t *testing.T) {
	for epoch, expected := range []string{"Planned work may start.", "Planned work must wait for the end of the refresh."} {
		var cluster Cluster
		for i := range cluster {
			cluster[i].Party = protocol.PartyID(i + 1)
			cluster[i].Report = &status.Report{Ready: true, Recovery: "rejoined", Complete: true, PendingEpoch: uint32(epoch)}
		}
		if text := cluster.FormatText(""); !strings.Contains(text, expected) {
			t.Errorf("the output for the pending epoch %d lacks %q:\n%s", epoch, expected, text)
		}
	}
}

func TestRestartsDoNotWaitForJoiners(t *testing.T) {
	var cluster Cluster
	for i := range cluster {
		cluster[i].Party = protocol.PartyID(i + 1)
		cluster[i].Report = &status.Report{Ready: true, Voting: true, SignerCount: 1, Recovery: "rejoined", Complete: true, TreeSize: 900}
	}
	requireLines := func(expected ...string) {
		t.Helper()
		for _, line := range expected {
			if text := cluster.FormatText(""); !regexp.MustCompile(`(?m)^ *` + line).MatchString(text) {
				t.Fatalf("the output lacks %q:\n%s", line, text)
			}
		}
	}
	for _, party := range cluster[:2] {
		party.Report.Complete, party.Report.Storage = false, status.Storage{IsJoiner: true, IndexedEntryCount: 256}
	}
	requireLines("Planned work must wait for party-1, party-2, except for restarts and upgrades.$", "party-2: asks its peers about old request IDs; it has indexed 256 of 900 entries", "7 of 7")
	cluster[0].Report.Recovery = "abstaining"
	requireLines(`Planned work must wait for party-1, party-2\.$`)
	cluster[0].Report.Recovery = "rejoined"
	cluster[2].Report.Complete, cluster[2].Report.Storage.IsJoiner = false, true
	for _, party := range cluster {
		party.Report.Problems = status.Diagnosis{{Party: 3, Cause: status.CauseJoining}}
	}
	requireLines(`Planned work must wait for party-1, party-2, party-3\.$`, "party-3 +joining ", "party-3 lacks the index", "6 of 7")
}

func newRejoinedCluster(storage status.Storage) *Cluster {
	cluster := new(Cluster)
	for i := range cluster {
		cluster[i].Party, cluster[i].Report = protocol.PartyID(i+1), &status.Report{Ready: true, Recovery: status.RecoveryRejoined, Storage: storage}
	}
	return cluster
}

func TestIncompletenessDoesNotBlockRestarts(t *testing.T) {
	for _, storage := range []status.Storage{{Archive: status.ArchiveUnconfigured}, {Archive: status.ArchiveVerifying}, {CorruptRangeCount: 1}} {
		if text := newRejoinedCluster(storage).FormatText(""); !strings.Contains(text, "party-7, except for restarts and upgrades.\n") {
			t.Errorf("the output for the store %+v is:\n%s", storage, text)
		}
	}
}

func TestOnlyLossAtAllPartiesCanBeAcknowledged(t *testing.T) {
	const hint, permission = "--acknowledge-loss 65535/0.", "Planned work may start."
	for name, test := range map[string]struct {
		edit                 func(last *status.Report)
		acknowledgedLoss     string
		hasHint, isPermitted bool
	}{
		"no acknowledgement":          {func(*status.Report) {}, "", true, false},
		"acknowledged":                {func(*status.Report) {}, "65535/0", false, true},
		"another loss":                {func(*status.Report) {}, "131071/0", true, false},
		"a party has the blocks":      {func(last *status.Report) { last.Complete, last.Storage.Gap = true, status.Gap{} }, "65535/0", false, false},
		"a party lacks more":          {func(last *status.Report) { last.Storage.Gap.Height++ }, "65535/0", false, false},
		"a party has a segment's end": {func(last *status.Report) { last.Storage.Gap.Height = 30000 }, "65535/0", false, true},
		"a party lacks entries":       {func(last *status.Report) { last.Storage.Gap.EntryCount = 1 << 20 }, "65535/0", false, false},
		"a party is verifying":        {func(last *status.Report) { last.Storage.Gap = status.Gap{} }, "65535/0", false, false},
		"a party has not rejoined":    {func(last *status.Report) { last.Recovery = "abstaining" }, "65535/0", false, false},
	} {
		cluster := newRejoinedCluster(status.Storage{Gap: status.Gap{Height: 65535}})
		test.edit(cluster[protocol.PartyCount-1].Report)
		if text := cluster.FormatText(test.acknowledgedLoss); strings.Contains(text, hint) != test.hasHint || strings.Contains(text, permission) != test.isPermitted {
			t.Errorf("%s: expected hasHint %t and isPermitted %t in:\n%s", name, test.hasHint, test.isPermitted, text)
		}
	}
}

// An empty disk could never get the index of request IDs again.
func TestLossOfEntriesPermitsNoEmptyDisk(t *testing.T) {
	const loss, limited = "65535/1048576", "\nPlanned work may start, except for emptying a disk or replacing a party.\n"
	cluster := newRejoinedCluster(status.Storage{Gap: status.Gap{Height: 65535, EntryCount: 1 << 20}})
	requireText := func(acknowledgedLoss string, expected ...string) {
		t.Helper()
		for _, part := range expected {
			if text := cluster.FormatText(acknowledgedLoss); !strings.Contains(text, part) {
				t.Errorf("the output lacks %q:\n%s", part, text)
			}
		}
	}
	requireText(loss, limited)
	cluster[2].Report.Storage = status.Storage{IsJoiner: true, MissingBlockCount: 65536}
	requireText("", "--acknowledge-loss "+loss, "party-3 cannot complete")
	requireText(loss, "Planned work must wait for party-3, except for restarts")
	cluster[2].Report.Storage.MissingBlockCount = 65535
	requireText(loss, limited)
	// A joiner that began with a backup lacks few blocks, but later ones.
	cluster[2].Report.Storage = status.Storage{IsJoiner: true, MissingBlockCount: 10, HighestMissingHeight: 65536}
	requireText(loss, "Planned work must wait for party-3, except for restarts")
	cluster[2].Report.Storage.HighestMissingHeight = 65535
	requireText(loss, limited)

	// Beside a loss of only blocks, a joiner will complete its index.
	cluster = newRejoinedCluster(status.Storage{Gap: status.Gap{Height: 65535}})
	cluster[2].Report.Storage = status.Storage{IsJoiner: true, MissingBlockCount: 65535}
	requireText("65535/0", "has no effect", "Planned work must wait for")
}

// transportFunc answers HTTP requests without a network.
type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestSilentPartyDoesNotAgeOtherBlocks(t *testing.T) {
	defer func() { httpClient.Transport = nil }()
	httpClient.Transport = transportFunc(func(request *http.Request) (*http.Response, error) {
		if request.URL.Host != "party-1" {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
		response := httptest.NewRecorder()
		err := json.NewEncoder(response).Encode(status.Report{Party: 1, BlockTimestampMS: uint64(time.Now().UnixMilli() - 200)})
		return response.Result(), err
	})
	synctest.Test(t, func(t *testing.T) {
		membership := new(protocol.Membership)
		for _, id := range protocol.AllParties.ListMembers() {
			membership.GetParty(id).PublicURL = "http://" + id.String()
		}
		if text := FetchCluster(t.Context(), membership).FormatText(""); !regexp.MustCompile(`(?m)^party-1 .* 200ms `).MatchString(text) {
			t.Errorf("party-1 lacks the block age of 200ms:\n%s", text)
		}
	})
}
