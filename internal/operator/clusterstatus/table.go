package clusterstatus

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

const (
	maxTextSize           = 200
	maxCeremoniesPerParty = 10
)

// suspicions lists what one party can report about another.
var suspicions = []struct {
	description string
	isReported  func(status.Peer) bool
}{
	{"disconnected", func(peer status.Peer) bool { return !peer.Connected }},
	{"skipped as leader", func(peer status.Peer) bool { return peer.SkippedLeader }},
	{"slow as signer", func(peer status.Peer) bool { return peer.SlowSigner }},
	{"sent invalid shares", func(peer status.Peer) bool { return peer.InvalidShares > 0 }},
}

// FormatText returns a table of the parties, followed by their errors, their
// suspicions of each other, their unfinished ceremonies and the diagnosis.
// acknowledgedLoss is the value of --acknowledge-loss, or empty.
func (c *Cluster) FormatText(acknowledgedLoss string) string {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PARTY\tSTATE\tRECOVERY\tHEIGHT\tLAG\tBLOCK AGE\tENTRIES\tKEYS\tSIGNERS\tVERSION\tEPOCH\tSUPPORTED RULES")
	clusterHeight, diagnosis := c.getHeight(), c.Diagnose()
	var failures []string
	for _, party := range c {
		report := party.Report
		if report == nil {
			fmt.Fprintf(table, "%s\tunreachable%s\n", party.Party, strings.Repeat("\t-", 10))
			failures = append(failures, fmt.Sprintf("%s: %s", party.Party, escapeText(party.Error)))
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%d\t%d\t%d\t%s\t%d\t%d\n", party.Party,
			describeState(report, diagnosis.FindProblem(party.Party).Cause), cmp.Or(escapeText(report.Recovery), "-"),
			report.Height, clusterHeight-min(report.Height, clusterHeight), formatBlockAge(report, party.receivedAt),
			report.TreeSize, report.KeyCount, report.SignerCount, escapeText(report.Version), report.Epoch, report.SupportedRulesVersion)
	}
	table.Flush()
	writeSection := func(title string, lines []string) {
		if len(lines) > 0 {
			fmt.Fprintf(&text, "\n%s:\n  %s\n", title, strings.Join(lines, "\n  "))
		}
	}
	writeSection("Errors", failures)
	writeSection(fmt.Sprintf("Suspicion (%d reporters include an honest party)", protocol.WeakQuorum), c.describeSuspicions())
	writeSection("Unfinished ceremonies", c.DescribeCeremonies())
	writeSection("Stores", c.describeStores())
	writeSection("Lost data", c.describeLoss(acknowledgedLoss))
	var problems []string
	for _, problem := range diagnosis {
		problems = append(problems, problem.String())
	}
	writeSection("Problems", problems)
	verdict := "The cluster cannot sign."
	if diagnosis.CanSign() {
		verdict = "The cluster can sign."
	}
	fmt.Fprintf(&text, "\n%s\n%s\n", c.describeRules(), c.describePlannedWork(acknowledgedLoss))
	fmt.Fprintf(&text, "%d of %d parties are ready; signing needs %d. %s\n", diagnosis.CountHealthy(), protocol.PartyCount, protocol.Quorum, verdict)
	return text.String()
}

// getHeight returns the third-highest reported height, which two Byzantine parties cannot
// inflate. With fewer reports it returns the lowest.
func (c *Cluster) getHeight() uint64 {
	var heights []uint64
	for _, party := range c {
		if party.Report != nil {
			heights = append(heights, party.Report.Height)
		}
	}
	if len(heights) == 0 {
		return 0
	}
	slices.Sort(heights)
	return heights[max(0, len(heights)-protocol.WeakQuorum)]
}

func describeState(report *status.Report, cause status.Cause) string {
	switch {
	case cause == status.CauseDuplicated:
		return "runs twice"
	case cause == status.CauseOutdated:
		return "outdated"
	case cause == status.CauseClockSkew:
		return "clock skew"
	case cause == status.CauseFutureBlock:
		return "future block"
	case report.Phase == status.PhaseRestoring, report.Phase == status.PhaseStandby, report.Phase == status.PhaseRetired:
		return string(report.Phase)
	case report.CutOff:
		return "cut off"
	case report.Stale:
		return "stale"
	case !report.Ready:
		return "not ready"
	case !report.Voting:
		return "not voting"
	case report.SignerCount == 0:
		return "no signer"
	case cause == status.CauseUnreachable, cause == status.CausePartitioned:
		return "partitioned"
	case cause == status.CauseJoining:
		return "joining"
	case cause == status.CauseStalled:
		return "stalled"
	case cause != "":
		return "not ready"
	}
	return "ready"
}

func formatBlockAge(report *status.Report, receivedAt time.Time) string {
	if report.BlockTimestampMS == 0 {
		return "-"
	}
	return receivedAt.Sub(time.UnixMilli(int64(report.BlockTimestampMS))).Round(100 * time.Millisecond).String()
}

func (c *Cluster) describeSuspicions() []string {
	var lines []string
	for _, suspect := range protocol.AllParties.ListMembers() {
		for _, suspicion := range suspicions {
			isAccusation := func(peer status.Peer) bool { return peer.Party == suspect && suspicion.isReported(peer) }
			var reporters protocol.PartySet
			for _, party := range c {
				if party.Party != suspect && party.Report != nil && slices.ContainsFunc(party.Report.Peers, isAccusation) {
					reporters = reporters.With(party.Party)
				}
			}
			if reporters != 0 {
				lines = append(lines, fmt.Sprintf("%s: %s, reported by %s", suspect, suspicion.description, reporters))
			}
		}
	}
	return lines
}

var archiveProblems = map[status.ArchiveState]string{
	status.ArchiveVerifying:    "its archive is being verified or repaired",
	status.ArchiveFailing:      "its archive is failing; the replica's log has the cause",
	status.ArchiveUnconfigured: "it has moved old data off its disk, but its configuration has no [archive] table",
}

func (c *Cluster) describeStores() (lines []string) {
	for _, party := range c {
		if party.Report == nil {
			continue
		}
		if party.Report.Phase == status.PhaseRestoring {
			lines = append(lines, party.Report.DescribePhase())
		}
		if storage := party.Report.Storage; storage.IsJoiner {
			lines = append(lines, fmt.Sprintf("%s: asks its peers about old request IDs; it has indexed %d of %d entries", party.Party, storage.IndexedEntryCount, party.Report.TreeSize))
		}
		if count := party.Report.Storage.MissingBlockCount; count > 0 {
			lines = append(lines, fmt.Sprintf("%s: old messages are incomplete; blocks to fetch: %d", party.Party, count))
		} else if gap := party.Report.Storage.Gap; gap != (status.Gap{}) {
			lines = append(lines, fmt.Sprintf("%s: it has no verified copy of %s", party.Party, describeGap(gap)))
		}
		if problem := archiveProblems[party.Report.Storage.Archive]; problem != "" {
			lines = append(lines, fmt.Sprintf("%s: %s", party.Party, problem))
		}
		if count := party.Report.Storage.CorruptRangeCount; count > 0 {
			lines = append(lines, fmt.Sprintf("%s: damaged ranges to repair: %d", party.Party, count))
		}
	}
	return lines
}

// DescribeCeremonies returns one line for each distinct report of an unfinished
// key generation ceremony, with the parties that it waits for.
func (c *Cluster) DescribeCeremonies() []string {
	var lines []string
	reporters := make(map[string]protocol.PartySet)
	for _, party := range c {
		if party.Report == nil {
			continue
		}
		ceremonies := party.Report.Ceremonies
		for _, ceremony := range ceremonies[:min(len(ceremonies), maxCeremoniesPerParty)] {
			line := fmt.Sprintf("ceremony %d (key count %d): %s, waiting for %s", ceremony.ID, ceremony.KeyCount,
				escapeText(ceremony.Phase), cmp.Or(escapeText(strings.Join(ceremony.WaitingFor, ", ")), "no party"))
			if ceremony.Epoch > 0 {
				line = fmt.Sprintf("refresh for epoch %d, %s", ceremony.Epoch, line)
			}
			if len(ceremony.Excluded) > 0 {
				line += "; excluded dealers: " + escapeText(strings.Join(ceremony.Excluded, ", "))
			}
			if reporters[line] == 0 {
				lines = append(lines, line)
			}
			reporters[line] = reporters[line].With(party.Party)
		}
	}
	for i, line := range lines {
		lines[i] = fmt.Sprintf("%s; reported by %s", line, reporters[line])
	}
	return lines
}

// escapeText keeps a party's text from controlling the operator's terminal.
func escapeText(text string) string {
	quoted := strconv.QuoteToASCII(text[:min(len(text), maxTextSize)])
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
