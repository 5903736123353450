package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// faultPattern is a set of failed links and signers.
type faultPattern struct {
	// unreached holds, at the index of a party or of devnet.Clients, the parties that it does not reach.
	unreached     [protocol.PartyCount + 1]protocol.PartySet
	withoutSigner protocol.PartySet
}

func drawFaultPattern(seed uint64) (pattern faultPattern) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 3 + random.IntN(6) {
		ends := random.Perm(len(pattern.unreached))
		for i, end := range ends[:2] {
			if other := protocol.PartyID(ends[1-i]); other != devnet.Clients {
				pattern.unreached[end] = pattern.unreached[end].With(other)
			}
		}
	}
	for _, index := range random.Perm(protocol.PartyCount)[:random.IntN(3)] {
		pattern.withoutSigner = pattern.withoutSigner.With(protocol.PartyID(index + 1))
	}
	return pattern
}

// canSign reports whether five of the usable parties have a signer and get five cosignatures.
func (p faultPattern) canSign(usable protocol.PartySet) bool {
	for _, party := range protocol.AllParties.ListMembers() {
		if (protocol.AllParties &^ p.unreached[party]).Count() < protocol.Quorum {
			usable = usable.Without(party)
		}
	}
	return (usable &^ p.withoutSigner).Count() >= protocol.Quorum
}

func (p faultPattern) setBlackholed(running *cluster.Cluster, isBlackholed bool) {
	for node, parties := range p.unreached {
		for _, party := range parties.ListMembers() {
			running.SetBlackholed(protocol.PartyID(node), party, isBlackholed)
			running.SetBlackholed(party, protocol.PartyID(node), isBlackholed)
		}
	}
}

// checkReports fails unless every party has noticed its failed links, and no verdict is wrong.
func (p faultPattern) checkReports(reports *clusterstatus.Cluster) error {
	canSign := p.canSign(protocol.AllParties)
	for _, party := range reports {
		report := party.Report
		if report == nil || report.CanSign != canSign && !report.CutOff {
			return fmt.Errorf("/status of %s is %+v, expected can_sign %t", party.Party, report, canSign)
		}
		for _, peer := range p.unreached[party.Party].ListMembers() {
			if report.Problems.FindProblem(peer).Cause != status.CauseUnreachable {
				return fmt.Errorf("%s still reaches %s", party.Party, peer)
			}
		}
	}
	if diagnosis := reports.Diagnose(); diagnosis.CanSign() != canSign {
		return fmt.Errorf("the merged diagnosis is %q, expected CanSign %t", diagnosis, canSign)
	}
	return nil
}

func TestHealthReportsAgreeWithSigning(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 1, LinkProxies: true})
	// Seed 100 signs without five parties that all reach each other. With seeds 0 and 104
	// only the gateway lacks a quorum, and with 11 and 301 the cluster does.
	for _, seed := range []uint64{0, 2, 5, 11, 100, 104, 200, 301} {
		waitForDiagnosis(t, running, true, "7 of 7")
		pattern := drawFaultPattern(seed)
		pattern.setBlackholed(running, true)
		for _, party := range pattern.withoutSigner.ListMembers() {
			running.GetParty(party).Signers[0].Kill()
		}
		isSigned := pattern.canSign(protocol.AllParties &^ pattern.unreached[devnet.Clients])
		cluster.WaitUntil(t, fmt.Sprint("the reports for seed ", seed), func() error {
			if ready := sendHTTP(t, http.MethodGet, running.Gateway.AdminURL+"/readyz", "", ""); (ready.status == http.StatusOK) != isSigned {
				return fmt.Errorf("/readyz is %d %s", ready.status, ready.body)
			}
			return pattern.checkReports(clusterstatus.FetchCluster(t.Context(), running.Genesis))
		})
		if isSigned {
			running.Sign(t, cluster.NewRequest(0))
		} else {
			ctx, cancel := context.WithTimeout(t.Context(), health.ResponseTimeout)
			if _, err := running.Client.Sign(ctx, cluster.NewRequest(0)); err == nil {
				t.Errorf("seed %d: a payout was signed although /readyz is 503", seed)
			}
			cancel()
		}
		pattern.setBlackholed(running, false)
		running.StartParties(t, protocol.AllParties)
	}
	// A process that has only just started cannot handle the cleanup's SIGTERM yet.
	running.WaitForParties(t, protocol.AllParties)
}
