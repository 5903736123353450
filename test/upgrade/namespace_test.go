package upgrade

import (
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// The gateway of version4Release derives no keys, so the parties describe a derived key to it as an independent one.
func TestReleaseGatewaySignsWithADerivedKey(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	r := startRun(t, newTestProfile(version4Release))
	r.upgradeAtOnce(protocol.AllParties)
	r.submitActivation(r.approveActivation(0), protocol.AllParties)
	cluster.RequireNoError(t, r.CreateDerivedKeys(t.Context(), 2))
	request := cluster.NewRequest(0)
	request.KeyID = "merchant-1"
	r.signRequest(request)
}
