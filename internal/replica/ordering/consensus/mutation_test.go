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
	{"FinalizeAfterNullify", "voter.go", " || b.Kind == Finalize && a.coversView(b.View)", ""},
	{"NullifyAfterFinalize", "voter.go", "a.Kind == Finalize && b.coversView(a.View) || ", ""},
	{"NullifyCoversOneSlot", "vote.go", "s.ParentView < view && view < s.View", "s.ParentView+1 == view"},
	{"NullifyCoversOneTerm", "vote.go", "s.ParentView < view && view < s.View", "s.ParentView < view && GetTerm(view) == GetTerm(s.ParentView)"},
	{"NotarizationReleasesNullify", "voter.go", "vote.getFirstView() > c.finalizedView", "vote.getFirstView() > c.finalizedView && (vote.Kind != Nullify || vote.ParentView >= c.certifiedView)"},
	{"VoteNotPersisted", "voter.go", "c.persistMessage(vote)", ""},
	{"VotedBlockNotPersisted", "voter.go", "c.persistMessage(&BackfillBlock{Block: held.block})", ""},
	{"BlockStoredBeforeOwnVoteIsDurable", "round.go", "c.voteLog.requiredSequence = max(c.voteLog.requiredSequence, t.ownSequence)", ""},
	{"NoResend", "voter.go", "c.sendOwnVote(to, vote)", ""},
	{"NullifiesOnlyFromFinalizedBlock", "term.go", "c.notarizations...)", "c.notarizations[:0]...)"},
	{"NullificationNotPersisted", "round.go", "certificate.Kind == Finalize && certificate.View <= c.certifiedView {", "certificate.Kind == Nullify {\n} else if certificate.Kind == Finalize && certificate.View <= c.certifiedView {"},
	{"CertificateNotVerified", "round.go", "!isVerified && !c.verifyRelayedVote(from, vote)", "isVerified && false"},
	{"VoteNotVerified", "round.go", "!c.scheme.verifyVote(*t.votes[signer])", "false"},
	{"DeliveryOnFourVotes", "round.go", "\t// The count grows by one", "if held := c.chain.blocks[vote.Digest]; vote.Kind == Finalize && signers.Count() == protocol.Quorum-1 && held != nil && held.block.Parent == c.chain.delivered.digest {\n" +
		"c.output.Finalized = append(c.output.Finalized, protocol.FinalizedBlock{Block: held.block})\nc.chain.markDelivered(held, false)\n}\n// The count grows by one"},
	{"VotesForDifferentBlocksAddUp", "round.go", " && vote.Digest == digest", ""},
	{"PipelineOneSlotDeeper", "pipeline.go", "view <= c.certifiedView+c.limits.pipelineDepth", "view <= c.certifiedView+c.limits.pipelineDepth+1"},
	{"FirstSlotNeedsNoNullification", "pipeline.go", "slices.Contains(c.term.firstParents, block.Parent)", "true"},
	{"ParentIsNotPrecedingSlot", "pipeline.go", "block.Parent == precedingDigest", "true"},
	{"ChildOfPendingBlockNotarized", "pipeline.go", "isParentVoted && verdict == protocol.BlockValid", "verdict == protocol.BlockValid"},
	{"PreparedVoteSentBeforeItsRecord", "prepared.go", "r.preparedSequence > c.durability.sequence || ", ""},
	{"VotePreparedBeforeItsParent", "pipeline.go", "isParentRecorded && c.prepare", "isParentRecorded != c.prepare"},
	{"PreparedVoteIsResent", "voter.go", " && !c.isPrepared(vote.View)", ""},
	{"ChildOfPreparedVoteNotarized", "pipeline.go", " || c.isPrepared(view+1)", ""},
	{"RestoredVoteCountsAsCast", "prepared.go", " || !c.isPreparable(held.block) {", " || held != nil {"},
	{"VersionMayBeTooLow", "pipeline.go", "block.Version != c.compute", "block.Version > c.compute"},
	{"VersionMayBeTooHigh", "pipeline.go", "block.Version != c.compute", "block.Version < c.compute"},
	{"VersionNotInherited", "pipeline.go", "parent.Version, ", ""},
	{"ActivationIgnored", "pipeline.go", ", c.payloads.FindActivatedVersion(envelopes)", ""},
	{"HeightNotChecked", "pipeline.go", "block.Height != parent.Height+1 || ", ""},
	{"TimeMayDecrease", "pipeline.go", "blockMS >= parentMS && ", ""},
	{"TimeMayBeAhead", "pipeline.go", "blockMS <= max(parentMS, clockMS+skewMS) && ", ""},
	{"AncestorsOmitPendingOutput", "chain.go", "ancestors = append(ancestors, finalized.Block)", "_ = finalized"},
	{"BackfillNotVerified", "backfill.go", "digest := block.ComputeDigest()", "digest := ch.deliveryFetch.request.Digest\nif digest == (protocol.Digest{}) {\nreturn\n}"},
	{"CompactionDropsNullify", "votelog.go", "range c.ownVotes {\n\t\tc.persist", "range c.ownVotes {\nif vote.Kind == Nullify {\ncontinue\n}\nc.persist"},
	{"Version1VotesDropped", "votelog.go", "&& isNullifyMessage(input) {", "&& (isNullifyMessage(input) || input[1] == typeVote) {"},
	{"StalePartyResumes", "recovery.go", "(!r.stale || r.forced) && ", ""},
	{"OldVoteIsEvidence", "recovery.go", "subject.getFirstView() > c.recovery.evidenceFloor && ", ""},
	{"ReleasedNullifyIsEvidence", "recovery.go", "subject.getFirstView() > c.recovery", "subject.View > c.recovery"},
	{"EvidenceNotVerified", "recovery.go", " && c.verifyRelayedVote(from, *vote)", ""},
	{"NeverResumes", "recovery.go", "r.resumed, c.changed = true, true", ""},
	{"EmptyBlocksSatisfyTimeout", "timeout.go", "t.dueAt = min(t.dueAt, readyAt.Sub(c.start))", "t.dueAt = min(t.dueAt, max(readyAt.Sub(c.start), c.finalizedAt+heartbeatInterval))"},
}

// rareMutations need states that random schedules reach too seldom. The key is
// the directed test that finds each.
var rareMutations = map[string]mutation{
	"TestRejoinNeedsTwoPipelinesAboveReports":                      {"AbstentionOneSlotShort", "recovery.go", "view > c.recovery.abstainThrough", "view >= c.recovery.abstainThrough"},
	"TestRejoinInLaterTermNeedsWholePipeline":                      {"RejoinInFirstPipeline", "recovery.go", "GetSlot(view) > c.limits", "GetSlot(view) >= c.limits"},
	"TestSuspicionIsEchoedAtThreeAndActedOnAtFive":                 {"NoEcho", "term.go", "target = c.findEchoedTerm()", "c.findEchoedTerm()"},
	"TestSuspectingPartyKeepsVoting":                               {"SuspicionNullifies", "term.go", "c.findSupportedTerm(protocol.Quorum, c.term.target)", "c.term.target"},
	"TestNullifyIsCastForEveryNotarization":                        {"NullifiesOnlyFromHighestBlock", "term.go", "c.notarizations...)", "c.notarizations[max(len(c.notarizations)-1, 0):]...)"},
	"TestFinalizationIsPushedToPartiesThatDidNotVote":              {"NoPush", "round.go", "c.pushFinalization(certificate)", ""},
	"TestLostVotesReachTwoPipelinesAboveReports":                   {"AbstentionOnePipelineShort", "recovery.go", "max(c.certifiedView+2*c.limits.pipelineDepth, Make", "max(c.certifiedView+c.limits.pipelineDepth, Make"},
	"TestBrieflyLaggingLeaderKeepsItsTerm":                         {"LaggingLeaderIsReplacedAtOnce", "timeout.go", " && c.hasReached(c.timing.dueAt)", ""},
	"TestReadyEnvelopesWithDifferentHoldersEndNoTerm":              {"NoExtension", "timeout.go", "\tc.extendTimeout()\n", ""},
	"TestExtensionEndsAtHighestMargin":                             {"UnlimitedExtension", "timeout.go", "min(c.timing.extendedUntil, limit)", "min(c.timing.extendedUntil, limit+time.Hour)"},
	"TestSilentLeaderGetsNoExtension":                              {"SilentLeaderGetsExtension", "timeout.go", "c.isAvailable(leader) && ", ""},
	"TestEarlyProposalsEndAtMostTwoTerms":                          {"SuspicionIsNotRecorded", "term.go", "c.payloads.RecordSuspicion()", ""},
	"TestSlowQuorumKeepsItsLeader":                                 {"LateQuorumCountsAgainstLeader", "timeout.go", " || c.getMeasuredMargin() > c.getMargin()", ""},
	"TestTwoFaultyPartiesCannotRaiseMargin":                        {"ResponseTimeNeedsFivePeers", "margin.go", "Count() < protocol.Quorum-1", "Count() < protocol.Quorum"},
	"TestOneOutageAtMostDoublesMargin":                             {"MarginRisesWithoutLimit", "margin.go", "min(margin, 2*max(current, c.getLeastMargin()))", "margin"},
	"TestMarginFollowsDelayOfAllLeaders":                           {"NoBackoffWhileTermsFinalize", "margin.go", "c.raiseMargin(maxProgressMargin)", ""},
	"TestTimeoutsBackOffUntilSlowBlocksFit":                        {"NoBackoffInStall", "margin.go", "c.raiseMargin(maxMargin)", ""},
	"TestBrieflyPausedLeadersDoNotCountTowardsMargin":              {"StoppedLeadersCount", "margin.go", " && !c.isAvailable(GetLeader(c.certifiedView))", " && false"},
	"TestBlocksWaitForAllRecordsUntilRejoinAndForReplacement":      {"BlocksPrecedeRecoveryRecords", "votelog.go", "if !log.hasRecordedRejoin {", "if c.output.ReplaceRecords {"},
	"TestFaultySubmitterCannotRaiseMarginInIdleCluster":            {"FetchingPartyIsSilent", "peer.go", "!c.payloads.HasPendingEnvelope()", "true"},
	"TestOnsetOfSlowDisksEndsNoTerm":                               {"RunningSyncIsIgnored", "durability.go", "c.getPendingWait(), expectedSyncTime)", "expectedSyncTime)"},
	"TestSelectiveProposalsBesideSlowDisksKeepPromisedLatency":     {"SlowPartyEchoesAtOnce", "term.go", "+c.timing.hiddenSyncDelay", ""},
	"TestThreeSlowDisksEndNoTerm":                                  {"OwnDiskIsIgnored", "durability.go", "= c.getOwnSyncDelay(), 0", "= 0, 0"},
	"TestTwoFaultyPartiesCannotRaiseSyncDelay":                     {"SyncDelayOfFifthPeer", "durability.go", "min(delays[protocol.Quorum-2], max(delays[protocol.Quorum-2-nonVoterCount], t.quorumPeak.wait))", "delays[min(protocol.Quorum-1, len(delays)-1)]"},
	"TestOnlyDurableVotesLeaveAStalledVoteLog":                     {"TermAnnouncedBeforeOwnVoteIsDurable", "round.go", "return t.ownSequence", "return 0"},
	"TestProbeReportsOnlyDurableFinalization":                      {"ProbeClaimsPendingFinalization", "peer.go", "c.durability.finalizedView", "c.getRecordedView()"},
	"TestOnlyProposalsWithTheLeadersSignatureGetAVote":             {"ProposalNotVerified", "relay.go", " || !c.verifyProposal(from, proposal, subject)", ""},
	"TestEquivocationIsForwardedOnceAndSuspected":                  {"EquivocationIsIgnored", "timeout.go", " || c.peers[leader].equivocatedTerm == c.getTerm()", ""},
	"TestLeaderAttacksBesideSlowDisksKeepPromisedLatency":          {"NoRelay", "pipeline.go", "c.relayProposals()", ""},
	"TestFullPipelinesBesideSlowDisksKeepPromisedLatency":          {"FullPipelineExcusesCensor", "timeout.go", "r.checkedAt >= overdueAt", "r.checkedAt >= overdueAt && false"},
	"TestLeaderHasAWholeTimeoutOnceItsPipelineHasRoom":             {"RoomIsDueAtOnce", "round.go", "c.recordFullPipeline()", ""},
	"TestClaimDoesNotExcuseLargeBlocksThatOmitAnEnvelope":          {"ClaimExcusesLargeBlocks", "timeout.go", "c.getVerifiedTimeout(stepNotarization)", "c.getStepTimeout(stepNotarization)"},
	"TestTwoFaultyPartiesCannotRaiseSyncDelayAboveAnHonestSilence": {"ClaimNeedsNoEvidence", "timeout.go", "min(t.claimedSyncDelay, t.quorumPeak.wait)", "t.claimedSyncDelay"},
	"TestRestartsBesideFalseClaimsKeepPromisedLatency":             {"NonVoterIsReplacedByLiar", "durability.go", "nonVoterCount++", ""},
	"TestMarginRaisedWithoutTwoHonestPartiesEndsAtTheirReturn":     {"MarginOutlastsReturn", "peer.go", "c.recordNewVoter()", ""},
	"TestVoterLimitsBlockRate":                                     {"NoVoterPacing", "prepared.go", " || !c.admitNotarize()", ""},
	"TestReportsFromDifferentTimesDoNotAddUp":                      {"ReportsAddUpOverTime", "recovery.go", "c.countConcurrentReports(report.Sequence)", "c.countReporters()"},
	"TestFourReportsDoNotBoundEarlierVotes":                        {"RejoinWithFourReports", "recovery.go", "rejoinReportCount = protocol.Quorum\n", "rejoinReportCount = protocol.Quorum - 1\n"},
	"TestThreeLowReportsDoNotLetRolledBackPartyResume":             {"ResumeWithThreeReports", "recovery.go", "resumeReportCount = protocol.Quorum - 1", "resumeReportCount = protocol.Quorum - 2"},
	"TestUndetectedRollbacksRejoinWithFourReports":                 {"FourthReportSetsNoBound", "recovery.go", "count >= r.getMinReportCount() && r.reportCount < rejoinReportCount {\n\t\tr.quorumAt = min(r.quorumAt, c.now)", "count >= r.getMinReportCount() {\nr.quorumAt = min(r.quorumAt, c.now)\n}\nif count >= rejoinReportCount && r.reportCount < rejoinReportCount {"},
	"TestConsecutiveRollbacksDoNotFork":                            {"RejoinIsNotConfirmed", "recovery.go", "holderCount >= protocol.Quorum", "holderCount >= 1"},
	"TestCopyNeedsFiveReportsAcrossRestartAndSwitch":               {"CopyNeedsFourReports", "recovery.go", "r.uncertain && !r.forced", "false"},
	"TestReportsForEarlierStartAreIgnored":                         {"ChallengeNotChecked", "recovery.go", "report.Challenge != r.challenge || ", ""},
	"TestVotedBlockIsKeptUntilStoredWithCertificate":               {"UncertifiedBlockCountsAsArchived", "chain.go", "if ch.stored.certified {", "if true {"},
}

func TestSimulationFindsPlantedBugs(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) { expectFailure(t, m, "TestSimulation") })
	}
}

func TestSwitchSimulationFindsPlantedBugs(t *testing.T) {
	for _, m := range []mutation{
		{"RecoverySkippedWithoutRejoin", "epoch.go", " || !previous.recovery.rejoined", ""},
		{"StaleFlagDropped", "epoch.go", "state.setFlags(unversioned[len(owner)])", "state.setFlags(0)"},
		{"VoteLogNotReplaced", "votelog.go", "c.voteLog.mustReplace = true", ""},
	} {
		t.Run(m.name, func(t *testing.T) { expectFailure(t, m, "TestSwitchSimulation") })
	}
}

func TestLivenessFindsPlantedBugs(t *testing.T) {
	for _, m := range []mutation{
		{"AbstentionEndsOnlyInStall", "recovery.go", "min(max(c.finalizedAt, quorumAt), expectedEnd)", "max(c.finalizedAt, quorumAt, expectedEnd)"},
		{"RejoinNeedsFifthReport", "recovery.go", "rejoinReportCount || r.resumed", "rejoinReportCount"},
		{"CensorshipIsNotTimed", "timeout.go", "t.dueAt = min(t.dueAt, readyAt.Sub(c.start))", "_ = readyAt"},
		{"NothingIsRetransmitted", "peer.go", "c.retransmitMissing(from, probe)", ""},
	} {
		t.Run(m.name, func(t *testing.T) { expectFailure(t, m, "TestLiveness") })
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
		"-schedules", *mutationScheduleCount, "-liveness-schedules", *mutationScheduleCount).CombinedOutput()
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
