package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Observation is what one replica knows about a party. The zero value describes
// an unreachable party.
type Observation struct {
	IsReachable, IsReady, IsStalled, IsDuplicated bool

	SignerCount int
	// UnindexedSize is the number of leading entries that the party's own index lacks. It is positive only for a joiner.
	UnindexedSize uint64
	// RulesVersion is the block version that the party has reached. SupportedRulesVersion is the
	// highest that its replica knows, and PartyRulesVersion the highest that its signers know too.
	RulesVersion, SupportedRulesVersion, PartyRulesVersion uint8
	// IsIndexingOldUUIDs is true while the party lacks the index that block version 6 needs.
	IsIndexingOldUUIDs bool
	// ProgramVersion is the party's own text, and is empty if it sends none.
	ProgramVersion string
	// ClockOffset is the party's clock minus the observer's.
	ClockOffset time.Duration
	// BlockTimeLead is the time of the party's last block minus its clock.
	BlockTimeLead time.Duration
	// ReachableParties are those that the party receives from, itself included.
	ReachableParties protocol.PartySet
}

// Observations holds the observation of party i at index i-1.
type Observations [protocol.PartyCount]Observation

// Assessment is one replica's conclusion from its observations.
type Assessment struct {
	Diagnosis Diagnosis
	// IsContributing is true if the replica's own party can add its shares to a signature.
	IsContributing bool
	// IsCutOff is true if the replica sees no signing quorum, but the parties that it does
	// not reach may complete one.
	IsCutOff bool
}

// DescribeAs returns the text of the assessment that observer has made. If that party
// is cut off, it states only what the party can know.
func (a Assessment) DescribeAs(observer protocol.PartyID) string {
	if !a.IsCutOff {
		return a.Diagnosis.String()
	}
	reached := "no other party"
	peers := selectParties(func(party protocol.PartyID) bool {
		return party != observer && a.Diagnosis.FindProblem(party).Cause != CauseUnreachable
	})
	if peers != 0 {
		reached = "only " + peers.String()
	}
	return fmt.Sprintf("%s reaches %s, so it does not know whether the others can sign", observer, reached)
}

// Assess returns the assessment of observer, whose observations o holds.
func (o *Observations) Assess(observer protocol.PartyID) Assessment {
	assessment := Assessment{Diagnosis: o.Diagnose(), IsContributing: o.findContributors().Contains(observer)}
	assessment.IsCutOff = !assessment.Diagnosis.CanSign() && o.assumeUnreachableHealthy().findContributors().Count() >= protocol.Quorum
	if assessment.IsCutOff && !assessment.IsContributing && assessment.Diagnosis.getHealthy().Contains(observer) {
		assessment.Diagnosis = append(assessment.Diagnosis, Problem{Party: observer, Cause: CausePartitioned})
		slices.SortFunc(assessment.Diagnosis, func(a, b Problem) int { return int(a.Party) - int(b.Party) })
	}
	return assessment
}

// assumeUnreachableHealthy returns the best case that agrees with o: the unreachable
// parties work, and reach each other and every party that receives from them.
func (o *Observations) assumeUnreachableHealthy() *Observations {
	assumed, medianOffset := *o, o.getMedianOffset()
	for _, party := range protocol.AllParties.ListMembers() {
		if !o[party-1].IsReachable {
			peers := selectParties(func(peer protocol.PartyID) bool {
				return !o[peer-1].IsReachable || o[peer-1].ReachableParties.Contains(party)
			})
			assumed[party-1] = Observation{
				IsReachable: true, IsReady: true, SignerCount: 1, SupportedRulesVersion: o.GetRulesVersion(), ClockOffset: medianOffset, ReachableParties: peers,
			}
		}
	}
	return &assumed
}

// Diagnose finds the healthy parties, and a cause for each other party. They are a
// quorum if and only if the contributors are.
func (o *Observations) Diagnose() Diagnosis {
	var healthy protocol.PartySet
	if contributors := o.findContributors(); contributors.Count() >= protocol.Quorum {
		// A failed link costs redundancy, so one of its ends is reported if five others remain.
		// So is a joiner beyond those that two faulty parties leave three answers for.
		healthy = extendToQuorum(o.removeExcessJoiners(o.findLargestClique(contributors)), contributors)
	} else {
		healthy = o.findLargestClique(o.findCandidates() &^ o.findUnansweredJoiners())
		// Without a quorum every party stalls, as an effect of the other problems.
		if healthy.Count() >= protocol.Quorum {
			healthy &^= selectParties(func(party protocol.PartyID) bool { return o[party-1].IsStalled })
		}
	}
	diagnosis := Diagnosis{}
	for _, party := range (protocol.AllParties &^ healthy).ListMembers() {
		problem, observation := o.findLocalProblem(party), o[party-1]
		switch {
		case problem.Cause != "":
		case observation.UnindexedSize > 0 && !observation.IsStalled && healthy&^observation.ReachableParties == 0:
			problem.Cause = CauseJoining
		case observation.IsStalled && observation.ReachableParties.Count() >= protocol.Quorum && healthy&^observation.ReachableParties == 0:
			problem.Cause = CauseStalled
		default:
			problem.Cause = CausePartitioned
		}
		diagnosis = append(diagnosis, problem)
	}
	return diagnosis
}

// findContributors returns the parties that can add their shares to a signature. Such a
// party makes blocks durable, and receives the cosignatures of five parties that do. It
// need not reach the other contributors. No party's heartbeat can remove a member of five
// working parties that reach each other, of which at most two are joiners.
func (o *Observations) findContributors() protocol.PartySet {
	inactive := selectParties(func(party protocol.PartyID) bool {
		return o[party-1].IsReachable && (!o[party-1].IsReady || o[party-1].IsStalled)
	})
	active := protocol.AllParties &^ inactive
	return o.findCandidates() & active &^ o.findUnansweredJoiners() & selectParties(func(party protocol.PartyID) bool {
		return (o[party-1].ReachableParties & active).Count() >= protocol.Quorum
	})
}

func (o *Observations) findJoiners() protocol.PartySet {
	return selectParties(func(party protocol.PartyID) bool { return o[party-1].UnindexedSize > 0 })
}

// findUnansweredJoiners returns the joiners that reach fewer than three parties with a complete index.
func (o *Observations) findUnansweredJoiners() protocol.PartySet {
	joiners := o.findJoiners()
	return joiners & selectParties(func(party protocol.PartyID) bool {
		return (o[party-1].ReachableParties &^ joiners).Count() < protocol.WeakQuorum
	})
}

// removeExcessJoiners keeps the first protocol.MaxFaulty joiners among parties, so that all observers name the same ones.
func (o *Observations) removeExcessJoiners(parties protocol.PartySet) protocol.PartySet {
	joiners := (parties & o.findJoiners()).ListMembers()
	return parties &^ protocol.NewPartySet(joiners[min(len(joiners), protocol.MaxFaulty):]...)
}

// findCandidates returns the parties without a local problem.
func (o *Observations) findCandidates() protocol.PartySet {
	return selectParties(func(party protocol.PartyID) bool { return o.findLocalProblem(party).Cause == "" })
}

// findLocalProblem returns the problem of party that does not depend on its links to
// third parties. Its Cause is empty if there is none.
func (o *Observations) findLocalProblem(party protocol.PartyID) Problem {
	problem, observation := Problem{Party: party}, o[party-1]
	switch skew := observation.ClockOffset - o.getMedianOffset(); {
	case !observation.IsReachable:
		problem.Cause = CauseUnreachable
	case observation.IsDuplicated:
		problem.Cause = CauseDuplicated
	case observation.SupportedRulesVersion < o.GetRulesVersion():
		problem.Cause = CauseOutdated
	case skew.Abs() > protocol.MaxClockSkew:
		problem.Cause, problem.ClockOffsetMS = CauseClockSkew, skew.Milliseconds()
	case observation.BlockTimeLead > MaxBlockTimeLead:
		problem.Cause, problem.ClockOffsetMS = CauseFutureBlock, observation.BlockTimeLead.Milliseconds()
	case !observation.IsReady:
		problem.Cause = CauseRecovering
	case observation.SignerCount == 0:
		problem.Cause = CauseNoSigner
	}
	return problem
}

// GetRulesVersion returns the highest block version that three parties have reached, of
// which one is honest. It returns 0 while fewer are reachable.
func (o *Observations) GetRulesVersion() uint8 {
	var versions [protocol.PartyCount]uint8
	for i := range o {
		versions[i] = o[i].RulesVersion
	}
	slices.Sort(versions[:])
	return versions[protocol.PartyCount-protocol.WeakQuorum]
}

// CheckRulesSupport returns an error unless five reachable replicas know the rules of
// blockVersion. Fewer could not finalize its first block, and would stall the others.
func (o *Observations) CheckRulesSupport(blockVersion uint8) error {
	supporters := selectParties(func(party protocol.PartyID) bool {
		return o[party-1].SupportedRulesVersion >= blockVersion && (blockVersion < protocol.BlockVersion6 || !o[party-1].IsIndexingOldUUIDs)
	})
	if supporters.Count() < protocol.Quorum {
		return fmt.Errorf("the rules of block version %d need %d replicas that know them, but these are still indexing old UUIDs, too old or unreachable: %s",
			blockVersion, protocol.Quorum, protocol.AllParties&^supporters)
	}
	return nil
}

func (o *Observations) getMedianOffset() time.Duration {
	offsets := make([]time.Duration, 0, protocol.PartyCount)
	for _, observation := range o {
		if observation.IsReachable {
			offsets = append(offsets, observation.ClockOffset)
		}
	}
	return GetMedian(offsets)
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
