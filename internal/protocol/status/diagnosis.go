package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Cause is the reason why a party does not count towards a signing quorum.
type Cause string

// The causes. A party with several has the first of them.
const (
	CauseUnreachable Cause = "unreachable"
	CauseDuplicated  Cause = "duplicated"
	CauseOutdated    Cause = "outdated"
	CauseClockSkew   Cause = "clock_skew"
	CauseFutureBlock Cause = "future_block"
	CauseRecovering  Cause = "recovering"
	CauseNoSigner    Cause = "no_signer"
	CauseJoining     Cause = "joining"
	CausePartitioned Cause = "partitioned"
	CauseStalled     Cause = "stalled"
)

// MaxBlockTimeLead is how far block time can be ahead of a client's clock, before the
// client's envelopes expire on their way to a block.
const MaxBlockTimeLead = protocol.DefaultEnvelopeLifetime - 2*time.Second

// Problem names a party that does not count towards a signing quorum.
type Problem struct {
	Party protocol.PartyID `json:"party"`
	Cause Cause            `json:"cause"`
	// ClockOffsetMS is, for CauseClockSkew, the party's clock minus the median clock, and
	// for CauseFutureBlock its last block's time minus its clock.
	ClockOffsetMS int64 `json:"clock_offset_ms,omitempty"`
}

// String returns a clause that contains no text from another party.
func (p Problem) String() string {
	description := "has an unknown problem"
	switch p.Cause {
	case CauseUnreachable:
		description = "is unreachable"
	case CauseDuplicated:
		description = "runs twice (two replicas use its key)"
	case CauseOutdated:
		description = "has a replica that is too old for the active rules, and must be upgraded"
	case CauseClockSkew:
		description = "has clock skew (" + DescribeClockOffset(time.Duration(p.ClockOffsetMS)*time.Millisecond) + ")"
	case CauseFutureBlock:
		description = "has a block time " + DescribeClockOffset(time.Duration(p.ClockOffsetMS)*time.Millisecond) + " of its clock"
	case CauseRecovering:
		description = "is recovering"
	case CauseNoSigner:
		description = "has no signer"
	case CauseJoining:
		description = "lacks the index of old request IDs, and too few parties have it"
	case CausePartitioned:
		description = "does not reach all healthy parties"
	case CauseStalled:
		description = "applies no new blocks"
	}
	return p.Party.String() + " " + description
}

// DescribeClockOffset returns text such as "8s ahead".
func DescribeClockOffset(offset time.Duration) string {
	if offset < 0 {
		return offset.Abs().Round(time.Second).String() + " behind"
	}
	return offset.Round(time.Second).String() + " ahead"
}

// Diagnosis holds at most one problem for each party, in ascending order. The
// other parties are healthy. They are a quorum only if five parties contribute to
// signatures, and otherwise they are those that only lack a quorum.
type Diagnosis []Problem

// CountHealthy returns the number of parties without a problem.
func (d Diagnosis) CountHealthy() int { return protocol.PartyCount - len(d) }

// CanSign reports whether the healthy parties are a quorum.
func (d Diagnosis) CanSign() bool { return d.CountHealthy() >= protocol.Quorum }

// CheckQuorum returns an error that names the problems, unless CanSign is true.
func (d Diagnosis) CheckQuorum() error {
	if d.CanSign() {
		return nil
	}
	return fmt.Errorf("no quorum: %s", d)
}

// FindProblem returns the problem of party, whose Cause is empty if it has none.
func (d Diagnosis) FindProblem(party protocol.PartyID) Problem {
	if index := slices.IndexFunc(d, func(problem Problem) bool { return problem.Party == party }); index >= 0 {
		return d[index]
	}
	return Problem{Party: party}
}

// String returns the number of healthy parties and each problem.
func (d Diagnosis) String() string {
	clauses := []string{fmt.Sprintf("%d of %d parties are ready; signing needs %d", d.CountHealthy(), protocol.PartyCount, protocol.Quorum)}
	for _, problem := range d {
		clauses = append(clauses, problem.String())
	}
	return strings.Join(clauses, "; ")
}

// getHealthy returns the parties without a problem.
func (d Diagnosis) getHealthy() protocol.PartySet {
	return selectParties(func(party protocol.PartyID) bool { return d.FindProblem(party).Cause == "" })
}

func selectParties(isSelected func(protocol.PartyID) bool) (selected protocol.PartySet) {
	for _, party := range protocol.AllParties.ListMembers() {
		if isSelected(party) {
			selected = selected.With(party)
		}
	}
	return selected
}

// extendToQuorum adds members of contributors to healthy until it is a quorum.
func extendToQuorum(healthy, contributors protocol.PartySet) protocol.PartySet {
	for _, party := range contributors.ListMembers() {
		if healthy.Count() < protocol.Quorum {
			healthy = healthy.With(party)
		}
	}
	return healthy
}

// GetMedian sorts durations and returns their lower median, or 0 if there are none.
func GetMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}
