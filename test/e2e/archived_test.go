package e2e

import (
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/largelog"
	"github.com/purlane/custody/test/suite"
)

func TestLookupNeedsOnePartyWithTheMessage(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	const holder protocol.PartyID = 7
	options := devnet.Options{KeyCount: 1, Directory: t.TempDir(), BasePort: cluster.ReservePorts(t)}
	running := cluster.Start(t, options)
	old := cluster.NewRequest(0)
	original, refusal := signRequest(t, running.NewClient(t, nil), old)
	if refusal != nil {
		t.Fatal(refusal)
	}
	cluster.RequireNoError(t, running.Stop())
	cluster.RequireNoError(t, largelog.DiscardMessages(t.Context(), options.Directory, protocol.AllParties.Without(holder)))
	running = cluster.Start(t, options)
	running.WaitForParties(t, protocol.AllParties)
	sdk := running.NewClient(t, nil)
	recent := cluster.NewRequest(0)
	if _, refusal := signRequest(t, sdk, recent); refusal != nil {
		t.Fatal(refusal)
	}
	again, refusal := fetchReceipt(t, sdk, old.RequestID)
	requireSameEntry(t, running.Endpoint, original, again, refusal)

	running.KillParties(protocol.NewPartySet(holder))
	var calls sync.WaitGroup
	for range 10 {
		calls.Go(func() {
			if _, err := sdk.GetReceipt(t.Context(), recent.RequestID); err != nil {
				t.Errorf("the lookup of a recent request failed beside an archived one: %v", err)
			}
		})
		calls.Go(func() {
			startedAt := time.Now()
			if _, err := sdk.GetReceipt(t.Context(), old.RequestID); err == nil || client.AsError(err).Code != client.CodeArchived {
				t.Errorf("got error %v after %s, expected code %s", err, time.Since(startedAt), client.CodeArchived)
			}
		})
	}
	calls.Wait()
	result, err := sdk.CancelRequest(t.Context(), old)
	requireSameEntry(t, running.Endpoint, original, result.Receipt, client.AsError(err))
}
