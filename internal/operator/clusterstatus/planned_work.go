package clusterstatus

import (
	"fmt"
	"strings"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

// describePlannedWork says whether a party may be restarted, and whether its store may be deleted. A restart
// need not wait for the parties that only lack old data, which can take days. A third joiner has a problem.
func (c *Cluster) describePlannedWork(acknowledgedLoss string) string {
	var incomplete protocol.PartySet
	loss, isLost := c.findLoss()
	isAcknowledged := isLost && acknowledgedLoss == formatLoss(loss)
	allowsRestart, isRefreshing := true, false
	outdated := c.AssessReadiness(c.GetRulesVersion()).Outdated
	for _, party := range c {
		report := party.Report
		isHealthy := report != nil && report.Problems.FindProblem(party.Party).Cause == "" && report.Ready && report.Recovery == status.RecoveryRejoined &&
			!outdated.Contains(party.Party)
		// Only a joiner can lack later blocks than those of an acknowledged loss.
		if !isHealthy || !report.Complete && (!isAcknowledged || lacksBlockAbove(report.Storage, loss.Height)) {
			incomplete = incomplete.With(party.Party)
		}
		allowsRestart = allowsRestart && isHealthy
		// The switch can come at any moment, and takes out the parties whose replica secrets change.
		isRefreshing = isRefreshing || report != nil && report.PendingEpoch > 0
	}
	switch {
	case incomplete != 0 && allowsRestart && !isRefreshing:
		return fmt.Sprintf("Planned work must wait for %s, except for restarts and upgrades.", incomplete)
	case incomplete != 0:
		return fmt.Sprintf("Planned work must wait for %s.", incomplete)
	case isRefreshing:
		return "Planned work must wait for the end of the refresh."
	case isAcknowledged && loss.EntryCount > 0:
		// The index of request IDs is built from the entries, so each disk has a copy that nothing can replace.
		return "Planned work may start, except for emptying a disk or replacing a party."
	}
	return "Planned work may start."
}

// lacksBlockAbove also uses the count, because an earlier release reports no HighestMissingHeight.
func lacksBlockAbove(store status.Storage, height uint64) bool {
	return max(store.HighestMissingHeight, store.MissingBlockCount) > height
}

// findLoss returns the gap that all parties report. If their gaps differ, one holds data that another can still fetch.
// The exception is the surviving end of a segment of blocks: a disk can hold that, but an archive holds only whole segments.
// A joiner reports no gap, and stays a joiner if entries are lost.
func (c *Cluster) findLoss() (loss status.Gap, isLost bool) {
	for _, party := range c {
		if party.Report == nil {
			return loss, false
		}
		if gap := party.Report.Storage.Gap; gap.Height >= loss.Height && !party.Report.Storage.IsJoiner {
			loss = gap
		}
	}
	for _, party := range c {
		if party.Report.Storage.IsJoiner && loss.EntryCount > 0 {
			continue
		}
		gap := party.Report.Storage.Gap
		if gap.Height > 0 && (gap.Height/status.SegmentSize+1)*status.SegmentSize-1 == loss.Height {
			gap.Height = loss.Height
		}
		if gap != loss {
			return loss, false
		}
	}
	return loss, loss != status.Gap{}
}

// formatLoss returns the value of --acknowledge-loss, which so cannot cover a later, larger loss.
func formatLoss(loss status.Gap) string { return fmt.Sprintf("%d/%d", loss.Height, loss.EntryCount) }

func describeGap(gap status.Gap) string {
	var parts []string
	if gap.Height > 0 {
		parts = append(parts, fmt.Sprintf("messages in the blocks up to %d", gap.Height))
	}
	if gap.EntryCount > 0 {
		parts = append(parts, fmt.Sprintf("entries among the first %d", gap.EntryCount))
	}
	return strings.Join(parts, ", and of ")
}

// describeLoss returns nothing unless data is lost, or an acknowledgement does not apply.
func (c *Cluster) describeLoss(acknowledgedLoss string) (lines []string) {
	loss, isLost := c.findLoss()
	if isLost {
		lines = append(lines, fmt.Sprintf("No party has a verified copy of %s.", describeGap(loss)))
		for _, party := range c {
			if party.Report.Storage.IsJoiner {
				lines = append(lines, fmt.Sprintf("%s cannot complete its index of request IDs without those entries.", party.Party))
			}
		}
	}
	switch {
	case isLost && acknowledgedLoss == formatLoss(loss):
		lines = append(lines, "The loss is acknowledged, so planned work protects only the later data.")
	case isLost:
		lines = append(lines, fmt.Sprintf("Restore a copy to a party's archive. If none exists, give up all data up to there with --acknowledge-loss %s.", formatLoss(loss)))
	case acknowledgedLoss != "":
		lines = append(lines, "--acknowledge-loss has no effect, because the seven parties do not report the same gap.")
	}
	return lines
}
