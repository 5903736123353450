package node

import (
	"fmt"
	"testing"

	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
)

func TestRestartedSignerGetsItsSharesBeforeAnyPeerAnswers(t *testing.T) {
	c := newCluster(t)
	restarted := c.initializeParty(1)
	stopFunctions := []func(){c.startParty(restarted)}
	for _, id := range protocol.AllParties.Without(1).ListMembers() {
		stopFunctions = append(stopFunctions, c.startParty(c.initializeParty(id)))
	}
	c.waitForEpoch(c.Genesis)
	for _, stop := range stopFunctions {
		stop()
	}
	c.startParty(restarted)
	cluster.WaitUntil(t, "the signer joins its cut-off replica", func() error {
		report, err := clusterstatus.FetchReport(t.Context(), "http://"+restarted.PublicListenAddress, restarted.Party)
		if err == nil && (report.SignerCount != 1 || report.Ready || report.Voting) {
			return fmt.Errorf("the report is %+v, expected one signer, and neither Ready nor Voting", report)
		}
		return err
	})
}
