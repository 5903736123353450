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
	CauseClockSkew   Cause = "clock_skew"
	CauseRecovering  Cause = "recovering"
	CauseNoSigner    Cause = "no_signer"
	CausePartitioned Cause = "partitioned"
	CauseStalled     Cause = "stalled"
)

// Problem names a party that does not count towards a signing quorum.
type Problem struct {
	Party protocol.PartyID `json:"party"`
	Cause Cause            `json:"cause"`
	// ClockOffsetMS is, for CauseClockSkew, the party's clock minus the median clock.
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
	case CauseClockSkew:
		description = "has clock skew (" + DescribeClockOffset(time.Duration(p.ClockOffsetMS)*time.Millisecond) + ")"
	case CauseRecovering:
		description = "is recovering"
	case CauseNoSigner:
		description = "has no signer"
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
// other parties are healthy: they are ready, have signers and reach each other.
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

// IsCutOff reports whether the unreachable parties are a quorum, which may be signing
// without the observer.
func (d Diagnosis) IsCutOff() bool { return d.getUnreachable().Count() >= protocol.Quorum }

func (d Diagnosis) getUnreachable() (unreachable protocol.PartySet) {
	for _, problem := range d {
		if problem.Cause == CauseUnreachable {
			unreachable = unreachable.With(problem.Party)
		}
	}
	return unreachable
}

// DescribeAs returns String for the diagnosis that observer has made. If that party
// is cut off, it states only what the party can know.
func (d Diagnosis) DescribeAs(observer protocol.PartyID) string {
	if !d.IsCutOff() {
		return d.String()
	}
	reached := "no other party"
	if peers := protocol.AllParties.Without(observer) &^ d.getUnreachable(); peers != 0 {
		reached = "only " + peers.String()
	}
	return fmt.Sprintf("%s reaches %s, so it does not know whether the others can sign", observer, reached)
}

// Observation is what one replica knows about a party. The zero value describes
// an unreachable party.
type Observation struct {
	IsReachable, IsReady, IsStalled, IsDuplicated bool

	SignerCount int
	// ClockOffset is the party's clock minus the observer's.
	ClockOffset time.Duration
	// ReachableParties are those that the party receives from, itself included.
	ReachableParties protocol.PartySet
}

// Observations holds the observation of party i at index i-1.
type Observations [protocol.PartyCount]Observation

// Diagnose finds the largest set of healthy parties, and a cause for each other party.
func (o *Observations) Diagnose() Diagnosis {
	var offsets []time.Duration
	for _, observation := range o {
		if observation.IsReachable {
			offsets = append(offsets, observation.ClockOffset)
		}
	}
	medianOffset := GetMedian(offsets)
	var problems [protocol.PartyCount]Problem
	var candidates protocol.PartySet
	for index, observation := range o {
		problem := &problems[index]
		problem.Party = protocol.PartyID(index + 1)
		switch skew := observation.ClockOffset - medianOffset; {
		case !observation.IsReachable:
			problem.Cause = CauseUnreachable
		case observation.IsDuplicated:
			problem.Cause = CauseDuplicated
		case skew.Abs() > protocol.MaxClockSkew:
			problem.Cause, problem.ClockOffsetMS = CauseClockSkew, skew.Milliseconds()
		case !observation.IsReady:
			problem.Cause = CauseRecovering
		case observation.SignerCount == 0:
			problem.Cause = CauseNoSigner
		default:
			candidates = candidates.With(problem.Party)
		}
	}
	connected := o.findLargestClique(candidates)
	diagnosis := Diagnosis{}
	for index, problem := range problems {
		switch {
		case problem.Cause != "":
		case !connected.Contains(problem.Party):
			problem.Cause = CausePartitioned
		// Without a quorum every party stalls, as an effect of the other problems.
		case o[index].IsStalled && connected.Count() >= protocol.Quorum:
			problem.Cause = CauseStalled
		default:
			continue
		}
		diagnosis = append(diagnosis, problem)
	}
	return diagnosis
}

// findLargestClique returns the largest subset of candidates whose members all
// receive from each other.
func (o *Observations) findLargestClique(candidates protocol.PartySet) (largest protocol.PartySet) {
	for subset := candidates; subset != 0; subset = (subset - 1) & candidates {
		lacksMember := func(party protocol.PartyID) bool { return subset&^o[party-1].ReachableParties != 0 }
		if subset.Count() > largest.Count() && !slices.ContainsFunc(subset.ListMembers(), lacksMember) {
			largest = subset
		}
	}
	return largest
}

// GetMedian sorts durations and returns their lower median, or 0 if there are none.
func GetMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}

// MergeDiagnoses combines the untrusted diagnoses of distinct parties. A party is
// healthy if most of them say so, and otherwise has the problem that is reported
// most often. Two faulty parties are a minority of five or more diagnoses.
func MergeDiagnoses(diagnoses []Diagnosis) Diagnosis {
	merged := Diagnosis{}
	for _, party := range protocol.AllParties.ListMembers() {
		reportCounts := map[Cause]int{}
		mostReported := Problem{Party: party, Cause: CauseUnreachable}
		for _, diagnosis := range diagnoses {
			problem := diagnosis.FindProblem(party)
			reportCounts[problem.Cause]++
			if problem.Cause != "" && reportCounts[problem.Cause] > reportCounts[mostReported.Cause] {
				mostReported = problem
			}
		}
		if healthyCount := reportCounts[""]; 2*healthyCount <= len(diagnoses) {
			merged = append(merged, mostReported)
		}
	}
	return merged
}
