package heartbeat

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

// Submitters is the replica's finalized record of submitter keys.
type Submitters interface {
	FindSubmitter(publicKey ed25519.PublicKey) (id string, found bool)
	IsActiveSubmitter(publicKey ed25519.PublicKey) bool
}

// BuildReadiness returns the answer to a ping from the holder of clientKey.
func (e *Exchange) BuildReadiness(submitters Submitters, clientKey ed25519.PublicKey) *wire.Readiness {
	readiness := &wire.Readiness{ClockMs: time.Now().UnixMilli()}
	if id, found := submitters.FindSubmitter(clientKey); found {
		readiness.SubmitterId, readiness.SubmitterRevoked = id, !submitters.IsActiveSubmitter(clientKey)
	}
	assessment := e.assessCluster()
	readiness.Contributing = assessment.IsContributing
	for _, problem := range assessment.Diagnosis {
		readiness.Problems = append(readiness.Problems,
			&wire.PartyProblem{Party: uint32(problem.Party), Cause: string(problem.Cause), ClockOffsetMs: problem.ClockOffsetMS})
	}
	return readiness
}

// CheckRulesSupport returns an error unless five reachable replicas know the rules of blockVersion.
func (e *Exchange) CheckRulesSupport(blockVersion uint8) error {
	return e.ObserveParties(time.Now()).CheckRulesSupport(blockVersion)
}

// IsOutdated reports whether the last heartbeat of party says that its replica lacks rules which
// three parties have started. That heartbeat counts however old it is, so it outlasts a restart.
func (e *Exchange) IsOutdated(party protocol.PartyID) bool {
	rulesVersion := e.ObserveParties(time.Now()).GetRulesVersion()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	streams := e.incoming[party-1]
	return len(streams) > 0 && protocol.DecodeRulesVersion(streams[len(streams)-1].latest.SupportedRulesVersion) < rulesVersion
}

// WaitUntilOutdated returns once IsOutdated is true, or ctx has ended.
func (e *Exchange) WaitUntilOutdated(ctx context.Context, party protocol.PartyID) {
	for waitForTick(ctx) == nil {
		if e.IsOutdated(party) {
			return
		}
	}
}

// AddDiagnosis sets the fields of report, and of its peers, that come from heartbeats.
func (e *Exchange) AddDiagnosis(report *status.Report) {
	observations := e.ObserveParties(time.Now())
	assessment := observations.Assess(e.self)
	report.Problems, report.Summary = assessment.Diagnosis, assessment.DescribeAs(e.self)
	report.CanSign, report.CutOff, report.Contributing = assessment.Diagnosis.CanSign(), assessment.IsCutOff, assessment.IsContributing
	report.RulesVersion = max(report.RulesVersion, observations.GetRulesVersion())
	for i := range report.Peers {
		peer := &report.Peers[i]
		observation := observations[peer.Party-1]
		peer.Ready, peer.SignerCount, peer.ClockOffsetMS = observation.IsReady, observation.SignerCount, observation.ClockOffset.Milliseconds()
		peer.Version, peer.SupportedRulesVersion = observation.ProgramVersion, observation.PartyRulesVersion
	}
}
