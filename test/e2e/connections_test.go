package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

func TestManyClientsOfOneSubmitter(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 1})

	t.Run("lists of granted keys are rate limited", func(t *testing.T) {
		const queryCount, burst, rate = 200, 16, 2
		identity := assert.RequireValue(transport.NewIdentity(assert.RequireValue(config.LoadGateway(running.Manifest.Gateway.ConfigFile)).SubmitterKey))
		conn := assert.RequireValue(identity.Dial(t.Context(), config.GetEndpoint(running.Genesis, 1, ""), transport.LaneClient))
		listCount, startTime := 0, time.Now()
		for range queryCount {
			conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_KeyQuery{KeyQuery: &wire.KeyQuery{ListsGrantedKeys: true}}})
			var response wire.ClientResponse
			cluster.RequireNoError(t, conn.Receive(&response))
			listCount += len(response.GetKeys().GetGrantedKeyIds())
		}
		if limit := burst + int(rate*time.Since(startTime).Seconds()); listCount == 0 || listCount > limit {
			t.Errorf("%d of %d answers have a list, expected 1 to %d", listCount, queryCount, limit)
		}
	})

	t.Run("a gateway beyond the limit is told so", func(t *testing.T) {
		const expected = `has reached its limit of 32 clients`
		running.Gateway.Kill()
		var clients []*client.Client
		for range wire.MaxSubmitterClients {
			clients = append(clients, running.NewClient(t, nil))
			cluster.WaitUntil(t, "a ready client", clients[len(clients)-1].CheckReady)
		}
		cluster.RequireNoError(t, running.Gateway.Start())
		cluster.WaitUntil(t, "the cause in /readyz", func() error {
			response, err := http.DefaultClient.Do(assert.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, running.Gateway.AdminURL+"/readyz", nil)))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if body := string(assert.RequireValue(io.ReadAll(response.Body))); response.StatusCode == http.StatusOK || !strings.Contains(body, expected) {
				return fmt.Errorf("/readyz is %d %s", response.StatusCode, body)
			}
			return nil
		})
		_, err := running.Client.Sign(t.Context(), cluster.NewRequest(0))
		if problem := client.AsError(err); problem == nil || problem.Code != client.CodeUnavailable || !strings.Contains(problem.Detail, expected) {
			t.Errorf("the gateway's error is %v, expected unavailable with %q", err, expected)
		}
		clients[0].Close()
		running.Sign(t, cluster.NewRequest(0))
	})
}
