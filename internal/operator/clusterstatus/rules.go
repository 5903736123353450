package clusterstatus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/protocol"
)

// GetRulesVersion returns the highest block version that three parties report as active,
// of which one is honest. It returns 0 with fewer reports.
func (c *Cluster) GetRulesVersion() uint8 {
	var versions [protocol.PartyCount]uint8
	for i, party := range c {
		if party.Report != nil {
			versions[i] = party.Report.RulesVersion
		}
	}
	slices.Sort(versions[:])
	return versions[protocol.PartyCount-protocol.WeakQuorum]
}

// Readiness says which parties are not known to be ready for the rules of one block version.
type Readiness struct {
	// Unready are those parties, and Outdated those of them that report a program which is too old.
	Unready, Outdated protocol.PartySet
	reasons           [protocol.PartyCount]string
}

// AssessReadiness returns the parties' readiness for the rules of blockVersion, by their own reports.
func (c *Cluster) AssessReadiness(blockVersion uint8) *Readiness {
	readiness := new(Readiness)
	for i, party := range c {
		reason := &readiness.reasons[i]
		switch report := party.Report; {
		case report == nil:
			*reason = "it gives no report: " + escapeText(party.Error)
		case report.SupportedRulesVersion < blockVersion:
			*reason = fmt.Sprintf("its replica or one of its signers knows only the rules of version %d; the replica is %s", report.SupportedRulesVersion, escapeText(report.Version))
			readiness.Outdated = readiness.Outdated.With(party.Party)
		case report.IndexingOldUUIDs && blockVersion >= protocol.BlockVersion6:
			*reason = "its replica is still indexing the UUIDs from before version 5; wait for that"
			if count := report.Storage.Gap.EntryCount; count > 0 {
				*reason = fmt.Sprintf("its replica is still indexing old UUIDs, and has no copy of entries among the first %d; if they include requests from before version 5, restore them or their ID lists to each party's archive", count)
			}
		case report.SignerCount == 0:
			*reason = "no signer is connected to its replica, so the version of its signers is unknown"
		case report.PendingEpoch > 0:
			*reason = fmt.Sprintf("it waits for epoch %d, whose new servers may run another program; let the change of members end, or cancel it", report.PendingEpoch)
		default:
			continue
		}
		readiness.Unready = readiness.Unready.With(party.Party)
	}
	return readiness
}

// Describe returns one indented line for each unready party among parties.
func (r *Readiness) Describe(parties protocol.PartySet) string {
	var lines []string
	for _, party := range (parties & r.Unready).ListMembers() {
		lines = append(lines, fmt.Sprintf("  %s: %s", party, r.reasons[party-1]))
	}
	return strings.Join(lines, "\n")
}

// describeRules returns a line about the active rules and about newer ones that this program knows.
func (c *Cluster) describeRules() string {
	active := c.GetRulesVersion()
	text := fmt.Sprintf("The rules of version %d are active.", active)
	outdated, unready := c.AssessReadiness(active).Outdated, c.AssessReadiness(protocol.MaxBlockVersion).Unready
	switch {
	case active == 0:
		return "The active rules are unknown."
	case active > protocol.MaxBlockVersion:
		return fmt.Sprintf("The cluster has %s.", &protocol.UnknownRulesError{BlockVersion: active})
	case outdated != 0:
		return fmt.Sprintf("%s Upgrade the replica or the signers that are too old for them at %s.", text, outdated)
	case active == protocol.MaxBlockVersion:
		return text
	case unready != 0:
		return fmt.Sprintf("%s Not ready for version %d: %s.", text, protocol.MaxBlockVersion, unready)
	}
	return fmt.Sprintf("%s All parties are ready for version %d, which \"custody governance propose activate-rules\" starts.", text, protocol.MaxBlockVersion)
}
