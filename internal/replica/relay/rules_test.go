package relay_test

import (
	"testing"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/test/assert"
)

func TestOldestConnectedSignerDeterminesTheSupportedRules(t *testing.T) {
	log := relaytest.NewLog(t, 0)
	log.RunCeremonies()
	started, endpoint := relaytest.StartRelay(t, log, 1)
	relaytest.StartSigner(t, log.Cluster, 1, endpoint.Address)
	relaytest.WaitUntil(t, "the signer joins", func() bool { return started.CountSigners() == 1 })
	waitForVersion := func(expected uint8) {
		relaytest.WaitUntil(t, "the supported version changes", func() bool { return started.GetSupportedRulesVersion() == expected })
	}
	waitForVersion(protocol.MaxBlockVersion)
	outdated := assert.RequireValue(relaytest.NewIdentity(t, log.Secrets(1).SignerKey).Dial(t.Context(), endpoint, transport.LaneSigner))
	outdated.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_CEREMONY})
	waitForVersion(protocol.BlockVersion4)
	outdated.Close()
	waitForVersion(protocol.MaxBlockVersion)
}
