package upgrade

import (
	"os"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// The gateway of version4Release derives no keys, so the parties describe a derived key to it as an independent one.
func TestReleaseGatewaySignsWithADerivedKey(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	r := startRun(t, newTestProfile(version4Release))
	// No replica of that release can parse the proposal.
	files := []string{r.getPath("early-proposal")}
	proposal := assert.RequireValue(governance.NewProposal(r.Genesis, time.Now().Add(time.Hour), governance.CreateNamespace("early-", 1)))
	cluster.RequireNoError(t, os.WriteFile(files[0], proposal.MarshalPEM(), 0o600))
	for _, approval := range assert.RequireValue(r.ApproveProposal(proposal, protocol.AllParties)) {
		files = append(files, files[0]+"."+approval.Party.String())
		cluster.RequireNoError(t, os.WriteFile(files[len(files)-1], approval.MarshalPEM(), 0o600))
	}
	r.newSubmitCommand(current, files).RequireFailure(t, "needs block version 5; submit it again after the activation")

	r.upgradeAtOnce(protocol.AllParties)
	r.submitActivation(r.approveActivation(0), protocol.AllParties)
	cluster.RequireNoError(t, r.CreateDerivedKeys(t.Context(), 2))
	request := cluster.NewRequest(0)
	request.KeyID = "merchant-1"
	r.signRequest(request)
}
