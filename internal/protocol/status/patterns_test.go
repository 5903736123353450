package status

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const patternCount = 5000

// faultPattern is a cluster with failed links, replicas and signers. The liars send
// each receiver other heartbeats and answers, and take no part in signing.
type faultPattern struct {
	random *rand.Rand
	// links holds the parties that party i reaches at index i-1, itself included.
	links                      [protocol.PartyCount]protocol.PartySet
	running, withSigner, liars protocol.PartySet
	reachedByClient            protocol.PartySet
}

func drawParties(random *rand.Rand, count int) (parties protocol.PartySet) {
	for _, index := range random.Perm(protocol.PartyCount)[:count] {
		parties = parties.With(protocol.PartyID(index + 1))
	}
	return parties
}

// drawPattern returns a pattern without a fault in or between the protected parties.
func drawPattern(seed uint64, liarCount, protectedCount int) *faultPattern {
	random := rand.New(rand.NewPCG(seed, 0))
	protected := drawParties(random, protectedCount)
	drawWorking := func() protocol.PartySet { return protocol.AllParties&^drawParties(random, random.IntN(3)) | protected }
	p := &faultPattern{random: random, running: drawWorking(), withSigner: drawWorking(), reachedByClient: drawWorking()}
	for _, party := range (protocol.AllParties &^ protected).ListMembers()[:liarCount] {
		p.liars, p.running = p.liars.With(party), p.running.With(party)
	}
	for _, party := range p.running.ListMembers() {
		p.links[party-1] = p.running
	}
	for range random.IntN(9) {
		if ends := drawParties(random, 2); ends&^protected != 0 {
			first, second := ends.ListMembers()[0], ends.ListMembers()[1]
			p.links[first-1], p.links[second-1] = p.links[first-1].Without(second), p.links[second-1].Without(first)
		}
	}
	return p
}

// findCosigning returns the honest parties that receive five honest cosignatures.
func (p *faultPattern) findCosigning() protocol.PartySet {
	return selectParties(func(party protocol.PartyID) bool { return (p.links[party-1] &^ p.liars).Count() >= protocol.Quorum }) &^ p.liars
}

func (p *faultPattern) canSign(usable protocol.PartySet) bool {
	return (p.findCosigning() & p.withSigner & usable).Count() >= protocol.Quorum
}

func (p *faultPattern) assessAs(observer protocol.PartyID) *Assessment {
	var observations Observations
	for _, party := range p.links[observer-1].ListMembers() {
		observation := Observation{IsReachable: true, IsReady: true, IsStalled: p.findCosigning() == 0, ReachableParties: p.links[party-1]}
		if p.withSigner.Contains(party) {
			observation.SignerCount = 1
		}
		if p.liars.Contains(party) {
			observation.IsReady, observation.IsStalled, observation.SignerCount = p.random.IntN(8) > 0, p.random.IntN(2) > 0, p.random.IntN(8)
			observation.ReachableParties = protocol.AllParties &^ drawParties(p.random, p.random.IntN(3))
			observation.ClockOffset = time.Duration(p.random.IntN(13)-6) * time.Second
		}
		observations[party-1] = observation
	}
	assessment := observations.Assess(observer)
	if p.liars.Contains(observer) {
		causes := []Cause{CauseUnreachable, CauseNoSigner, CauseStalled, CausePartitioned}
		assessment = Assessment{IsContributing: p.random.IntN(2) > 0}
		for _, party := range drawParties(p.random, p.random.IntN(8)).ListMembers() {
			assessment.Diagnosis = append(assessment.Diagnosis, Problem{Party: party, Cause: causes[p.random.IntN(len(causes))]})
		}
	}
	return &assessment
}

func (p *faultPattern) collectAssessments(parties protocol.PartySet) *Assessments {
	var assessments Assessments
	for _, party := range (parties & p.running).ListMembers() {
		assessments[party-1] = p.assessAs(party)
	}
	return &assessments
}

func TestLiarsCannotHideQuorumOfHonestParties(t *testing.T) {
	for seed := range uint64(patternCount) {
		p := drawPattern(seed, 1+int(seed%2), protocol.Quorum)
		assessments := p.collectAssessments(protocol.AllParties)
		for _, party := range (p.running &^ p.liars).ListMembers() {
			seesQuorum := (p.links[party-1] & p.findCosigning() & p.withSigner).Count() >= protocol.Quorum
			if assessment := assessments[party-1]; seesQuorum && !assessment.Diagnosis.CanSign() {
				t.Fatalf("seed %d: %s reports %q in %+v", seed, party, assessment.Diagnosis, p)
			}
		}
		if diagnosis := assessments.Merge(protocol.AllParties); !diagnosis.CanSign() {
			t.Fatalf("seed %d: the operator's diagnosis is %q in %+v", seed, diagnosis, p)
		}
		if diagnosis := p.collectAssessments(p.reachedByClient).Merge(p.reachedByClient & p.running); !diagnosis.CanSign() {
			t.Fatalf("seed %d: the client's diagnosis is %q in %+v", seed, diagnosis, p)
		}
	}
}

func TestLiarsAddOnlyThemselvesToQuorum(t *testing.T) {
	for seed := range uint64(patternCount) {
		p := drawPattern(seed, 2, 0)
		diagnosis := p.collectAssessments(p.reachedByClient).Merge(p.reachedByClient & p.running)
		usable := p.liars | p.running&p.withSigner&p.reachedByClient
		if diagnosis.CanSign() && (diagnosis.getHealthy()&^usable != 0 || p.findCosigning() == 0) {
			t.Fatalf("seed %d: the client's diagnosis is %q in %+v", seed, diagnosis, p)
		}
	}
}

func TestDiagnosesAgreeWithSigningUnderPartitions(t *testing.T) {
	signingCount := 0
	for seed := range uint64(patternCount) {
		p := drawPattern(seed, 0, 0)
		assessments, canSign := p.collectAssessments(protocol.AllParties), p.canSign(protocol.AllParties)
		for _, party := range p.running.ListMembers() {
			if assessment := assessments[party-1]; !assessment.IsCutOff && assessment.Diagnosis.CanSign() != canSign {
				t.Fatalf("seed %d: %s reports %q in %+v", seed, party, assessment.Diagnosis, p)
			}
		}
		if diagnosis := assessments.Merge(protocol.AllParties); diagnosis.CanSign() != canSign {
			t.Fatalf("seed %d: the operator's diagnosis is %q in %+v", seed, diagnosis, p)
		}
		if diagnosis := p.collectAssessments(p.reachedByClient).Merge(p.reachedByClient & p.running); diagnosis.CanSign() != p.canSign(p.reachedByClient) {
			t.Fatalf("seed %d: the client's diagnosis is %q in %+v", seed, diagnosis, p)
		}
		if canSign {
			signingCount++
		}
	}
	if signingCount < patternCount/5 || signingCount > patternCount*4/5 {
		t.Errorf("%d of %d patterns can sign, expected between 20%% and 80%%", signingCount, patternCount)
	}
}

func TestStalledLiarsDoNotGetHonestPartyBlamed(t *testing.T) {
	for _, liars := range []protocol.PartySet{protocol.NewPartySet(7), protocol.NewPartySet(6, 7)} {
		var observations Observations
		var expected Diagnosis
		for i := range observations {
			observations[i] = Observation{IsReachable: true, IsReady: true, SignerCount: 1, ReachableParties: protocol.AllParties}
		}
		for _, liar := range liars.ListMembers() {
			observations[liar-1].IsStalled, observations[liar-1].ReachableParties = true, protocol.AllParties.Without(1)
			expected = append(expected, Problem{Party: liar, Cause: CausePartitioned})
		}
		if actual := observations.Diagnose(); !slices.Equal(actual, expected) {
			t.Errorf("diagnosis is %q, expected %q", actual, expected)
		}
	}
}
