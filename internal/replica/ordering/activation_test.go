package ordering

import (
	"errors"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/test/assert"
)

func TestActivationIsAdmittedOnlyWithSupportAndOutlastsARestart(t *testing.T) {
	c := startCluster(t)
	activation := wrapProposal(governance.ActivateRules(protocol.MaxBlockVersion, 0))
	if err := c.parties[1].host.Load().Submit(activation); !errors.Is(err, mempool.ErrNotAdmitted) {
		t.Fatalf("Submit without support returned %v, expected ErrNotAdmitted", err)
	}

	// Four parties cannot order the envelope, so it is only in their spools when they stop.
	c.supportsNewRules.Store(true)
	c.parties[protocol.Quorum].stop()
	for id := protocol.PartyID(1); id < protocol.Quorum; id++ {
		host := c.parties[id].host.Load()
		c.checkNoError(host.Submit(activation))
		waitUntil(t, "the envelope is spooled", func() (isIdle bool) {
			c.checkNoError(host.callLoop(func() error { isIdle = !host.loop.isSpoolBusy; return nil }))
			return isIdle
		})
	}
	for id := protocol.PartyID(1); id < protocol.Quorum; id++ {
		c.parties[id].stop()
	}
	c.startParties()
	c.waitUntilApplied(activation)
	for id := protocol.PartyID(1); id <= protocol.Quorum; id++ {
		if version := c.parties[id].host.Load().config.Machine.GetRulesVersion(); version != protocol.MaxBlockVersion {
			t.Errorf("%s has version %d, expected %d", id, version, protocol.MaxBlockVersion)
		}
	}
}

func TestEnvelopeVersion3IsAdmittedOnlyAfterTheActivation(t *testing.T) {
	c := startCluster(t)
	builder := protocol.NewEnvelopeBuilder("backend")
	builder.AddRequest("a", "k", []byte("m"))
	builder.PackPrivatePayouts()
	envelope := assert.RequireValue(protocol.ParseEnvelope(builder.Sign(identities.Genesis.ClusterID(), getNotAfter(), submitterKey)))
	host := c.parties[1].host.Load()
	assert.CheckErrorText(t, host.Submit(envelope), "rules that are not active")

	c.supportsNewRules.Store(true)
	activation := wrapProposal(governance.ActivateRules(protocol.BlockVersion5, 0))
	c.checkNoError(host.Submit(activation))
	c.waitUntilApplied(activation)
	c.checkNoError(host.Submit(envelope))
	c.waitUntilApplied(envelope)
}
