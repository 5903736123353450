package status

import (
	"github.com/purlane/custody/internal/protocol"
)

// Assessments holds the untrusted assessment of party i at index i-1, or nil if it
// has not answered.
type Assessments [protocol.PartyCount]*Assessment

// Merge returns the diagnosis for a client that reaches only the usable parties.
//
// Under a partial partition no replica may see all contributors, so each party that has
// answered speaks for itself. A party that has not answered contributes if three others
// count it in a quorum. Two faulty parties can therefore add or remove only themselves.
func (a *Assessments) Merge(usable protocol.PartySet) Diagnosis {
	var diagnoses []Diagnosis
	for _, assessment := range a {
		if assessment != nil {
			diagnoses = append(diagnoses, assessment.Diagnosis)
		}
	}
	majority := MergeDiagnoses(diagnoses)
	contributors := usable & selectParties(func(party protocol.PartyID) bool { return isContributor(party, a[party-1], diagnoses) })
	healthy := usable & majority.getHealthy()
	if contributors.Count() >= protocol.Quorum {
		healthy = extendToQuorum(healthy&contributors, contributors)
	} else if healthy.Count() >= protocol.Quorum {
		healthy &= contributors
	}
	merged := Diagnosis{}
	for _, party := range (protocol.AllParties &^ healthy).ListMembers() {
		problem, own := majority.FindProblem(party), a[party-1]
		switch {
		case problem.Cause != "":
		case own == nil || !usable.Contains(party):
			problem.Cause = CauseUnreachable
		case own.Diagnosis.FindProblem(party).Cause != "":
			problem = own.Diagnosis.FindProblem(party)
		default:
			problem.Cause = CausePartitioned
		}
		merged = append(merged, problem)
	}
	return merged
}

// isContributor decides by own, the assessment of party or nil, and by all diagnoses.
func isContributor(party protocol.PartyID, own *Assessment, diagnoses []Diagnosis) bool {
	isInQuorum := func(diagnosis Diagnosis) bool {
		return diagnosis.getHealthy().Count() >= protocol.Quorum && diagnosis.getHealthy().Contains(party)
	}
	confirmationCount, accusationCount := 0, 0
	for _, diagnosis := range diagnoses {
		switch cause := diagnosis.FindProblem(party).Cause; {
		case isInQuorum(diagnosis):
			confirmationCount++
		case cause != "" && cause != CauseUnreachable && cause != CausePartitioned && cause != CauseJoining:
			// This cause is in the party's own heartbeats, and is the same for every observer.
			accusationCount++
		}
	}
	switch {
	case accusationCount >= protocol.WeakQuorum && 2*accusationCount >= len(diagnoses):
		return false
	case own == nil:
		return confirmationCount >= protocol.WeakQuorum
	}
	// The report of an earlier release has only a diagnosis.
	return own.IsContributing || isInQuorum(own.Diagnosis)
}

// MergeDiagnoses combines the untrusted diagnoses of distinct parties. A party is
// healthy if most of them say so, and otherwise has the problem that is reported
// most often. Two faulty parties are a minority of five or more diagnoses. The result
// names causes; only Assessments.Merge decides whether the cluster can sign.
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
