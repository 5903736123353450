package consensus

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var mutationScheduleCount = flag.String("mutation-schedules", "", "plant bugs, and search for each with this many schedules")

// mutation is a planted bug: it replaces the only occurrence of original in file.
type mutation struct {
	name, file, original, replacement string
}

var mutations = []mutation{
	{"FinalizeAfterNullify", "round.go", "subject.Kind == Finalize && c.findOwnVote(Nullify, subject.View) != nil", "false"},
	{"VoteNotPersisted", "round.go", "c.persistMessage(vote)", ""},
	{"VotedBlockNotPersisted", "round.go", "c.persistMessage(&BackfillBlock{Block: held.block})", ""},
	{"CertificateNotPersisted", "round.go", "if endsView || certificate.Kind != Finalize {", "if certificate.Kind == Notarize {"},
	{"CertificateNotVerified", "round.go", "!c.isVerified(vote) && !c.verifyRelayedVote(from, vote)", "vote.View == 0"},
	{"VoteNotVerified", "round.go", "!c.scheme.verifyVote(*t.votes[signer])", "false"},
	{"VotesForDifferentBlocksAddUp", "round.go", "other.Digest == vote.Digest && ", ""},
	{"ReplayTakesLastCertificate", "round.go", "if certificate.View >= c.view {", "if certificate.View >= c.view || c.now == 0 {"},
	{"ParentSkipsUnnullifiedView", "view.go", "for view := block.View - 1; view > finalView && view >= block.ParentView;", "for view := block.ParentView; view > finalView && view >= block.ParentView;"},
	{"ParentDigestNotChecked", "view.go", "block.Parent != parentDigest", "block.Parent != parentDigest && false"},
	{"HeightNotChecked", "view.go", "block.Height != parent.block.Height+1 || ", ""},
	{"TimeMayDecrease", "view.go", "blockMS >= parentMS && ", ""},
	{"TimeMayBeAhead", "view.go", "blockMS <= max(parentMS, clockMS+skewMS) && ", ""},
	{"NoResend", "view.go", "c.resendVotes(c.others)", ""},
	{"AncestorsOmitPendingOutput", "chain.go", "ancestors = append(ancestors, finalized.Block)", "_ = finalized"},
	{"BackfillNotVerified", "backfill.go", "digest := block.ComputeDigest()", "digest := ch.deliveryFetch.request.Digest\nif digest == (protocol.Digest{}) {\nreturn\n}"},
	{"CompactionDropsVotes", "votelog.go", "for _, vote := range c.ownVotes[view] {\n\t\t\tif vote != nil {\n\t\t\t\tc.persist", "for _, vote := range c.ownVotes[view] {\n\t\t\tif vote != nil && view < c.view {\n\t\t\t\tc.persist"},
	{"ReplayedVoteNotCounted", "votelog.go", "c.countVote(vote)", ""},
	{"AbstentionOneViewShort", "recovery.go", "highestCertifiedView+2", "highestCertifiedView+1"},
	{"StalePartyResumes", "recovery.go", "(!r.stale || r.forced) && ", ""},
	{"OldVoteIsEvidence", "recovery.go", "subject.View > c.recovery.evidenceFloor && ", ""},
	{"EvidenceNotVerified", "recovery.go", " && c.verifyRelayedVote(from, *vote)", ""},
	{"NeverResumes", "recovery.go", "r.resumed = true", ""},
}

// rareMutations need states that random schedules reach too seldom. The key is
// the directed test that finds each.
var rareMutations = map[string]mutation{
	"TestReportsFromDifferentTimesDoNotAddUp":        {"ReportsAddUpOverTime", "recovery.go", "c.countConcurrentReports(report.Sequence)", "c.countReporters()"},
	"TestFourReportsDoNotBoundEarlierVotes":          {"RejoinWithFourReports", "recovery.go", "rejoinReportCount = protocol.Quorum\n", "rejoinReportCount = protocol.Quorum - 1\n"},
	"TestReportsForEarlierStartAreIgnored":           {"ChallengeNotChecked", "recovery.go", "report.Challenge != r.challenge || ", ""},
	"TestVotedBlockIsKeptUntilStoredWithCertificate": {"UncertifiedBlockCountsAsArchived", "chain.go", "if ch.stored.certified {", "if true {"},
}

func TestSimulationFindsPlantedBugs(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) { expectFailure(t, m, "TestSimulation") })
	}
}

func TestDirectedTestsFindPlantedBugs(t *testing.T) {
	for testName, m := range rareMutations {
		t.Run(m.name, func(t *testing.T) { expectFailure(t, m, testName) })
	}
}

// expectFailure compiles m through an overlay, so that product code needs no
// switch, and expects the named test to fail.
func expectFailure(t *testing.T, m mutation, testName string) {
	source, err := os.ReadFile(m.file)
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1", m.file, count, m.original)
	}
	if *mutationScheduleCount == "" {
		t.Skip("set -mutation-schedules to search for the bug")
	}
	overlay := writeOverlay(t, m.file, strings.Replace(string(source), m.original, m.replacement, 1))
	output, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", "^"+testName+"$", ".",
		"-schedules", *mutationScheduleCount).CombinedOutput()
	failure := regexp.MustCompile(`--- FAIL: .*\n\s*(.*)`).FindSubmatch(output)
	if failure == nil {
		t.Fatalf("%s did not fail:\n%s", testName, output)
	}
	t.Logf("%.150s", failure[1])
}

func writeOverlay(t *testing.T, file, content string) string {
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, file), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {file: mutatedPath}})
	if err != nil {
		t.Fatal(err)
	}
	for path, data := range map[string][]byte{mutatedPath: []byte(content), overlayPath: overlay} {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlayPath
}
