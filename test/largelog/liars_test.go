package largelog

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// liars are the proxies of byzantineParties.
type liars struct {
	configurations []byzantine.Config
	proxies        []*byzantine.Proxy
}

// insertProxies is a devnet.Options.EditParty. The proxies start at the last party's turn, when their files exist.
func (l *liars) insertProxies(t *testing.T, plan *devnet.PartyPlan) {
	if byzantineParties.Contains(plan.ID) {
		plan.Replica.PartyAddresses = config.PartyAddresses{}
		l.configurations = append(l.configurations, byzantine.InsertProxy(plan, cluster.ReservePorts(t), byzantineParties, protocoltest.DeriveKey("unused")))
	}
	if plan.ID != protocol.PartyCount {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	for _, configuration := range l.configurations {
		proxy := assert.RequireValue(byzantine.NewProxy(configuration, slog.New(slog.DiscardHandler)))
		l.proxies = append(l.proxies, proxy)
		running.Go(func() {
			if err := proxy.Run(ctx); err != nil {
				t.Error(err)
			}
		})
	}
}

// runWith calls check while both liars have behavior, and requires that each has then counted event.
func (l *liars) runWith(t *testing.T, behavior byzantine.Behavior, event byzantine.Event, check func()) {
	var earlierCounts []int
	for _, proxy := range l.proxies {
		proxy.SetBehaviors([]byzantine.Behavior{behavior, byzantine.WithholdCosignatures})
		earlierCounts = append(earlierCounts, proxy.GetEventCounts()[event])
	}
	check()
	for i, proxy := range l.proxies {
		if proxy.GetEventCounts()[event] == earlierCounts[i] {
			t.Errorf("liar %d has counted no %s", i+1, event)
		}
	}
}

// Two parties give the joiner equal false answers, before any true one. They withhold their
// cosignatures, so no honest party has a checkpoint unless the joiner computes the same tree.
func TestJoinerBesideTwoLiars(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	h := &joinerHistory{oldest: cluster.NewRequest(0), cancelled: cluster.NewRequest(0)}
	h.Workload, h.oldest.RequestID = Workload{KeyCount: cluster.KeyCount, HasPayouts: true}, "ABCDEF00-0000-4000-8000-000000000001"
	options := devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t)}
	h.Cluster = cluster.Start(t, options)
	h.receipts = append(h.receipts, h.Sign(t, h.oldest))
	h.requireCancellation(t, h.cancelled, true)
	assert.RequireNoError(t, h.Stop())
	assert.RequireNoError(t, ExtendLog(t.Context(), options.Directory, Options{
		Workload: h.Workload, RequestCount: joinerRequestCount, RequestsPerEnvelope: 250, EnvelopesPerBlock: 2,
		EmptyBlockCount: storage.RetainedBlockCount + 2*storage.SnapshotBlockInterval,
	}))
	var faulty liars
	h.forger.delayingParties = protocol.AllParties.Without(syncingParty)
	h.forger.delaysBackfill.Store(true)
	options.EditParty = func(plan *devnet.PartyPlan) error {
		faulty.insertProxies(t, plan)
		h.forger.insertProxies(t, plan)
		return nil
	}
	h.Cluster = cluster.Start(t, options)
	joiner := h.GetParty(syncingParty)
	wipeParty(t, joiner)
	assert.RequireNoError(t, joiner.Start())
	h.WaitForParties(t, protocol.NewPartySet(syncingParty))

	for number, behavior := range []byzantine.Behavior{byzantine.OmitMatches, byzantine.InventMatches} {
		faulty.runWith(t, behavior, byzantine.Event(behavior), func() {
			h.checkOldIDs(t, uint64(100*number))
			h.checkReplacement(t, uint64(1000+number))
			h.CheckLogged(t, protocol.NewPartySet(syncingParty), h.receipts)
		})
	}
	faulty.runWith(t, byzantine.OmitMatches, byzantine.SentFalseStoredMatches, func() {
		joiner.Kill()
		assert.RequireNoError(t, os.RemoveAll(filepath.Join(storage.GetDirectory(joiner.DataDirectory), "resolutions")))
		assert.RequireNoError(t, joiner.Start())
		h.checkOldIDs(t, 200)
		h.CheckLogged(t, protocol.NewPartySet(syncingParty), h.receipts)
	})
	if report := fetchReport(t, joiner); !report.Storage.IsJoiner {
		t.Errorf("the party has the status %+v, expected that it is still a joiner", report.Storage)
	}
}

// checkReplacement replaces the generated payout with number, first with another key and then with its own.
func (h *joinerHistory) checkReplacement(t *testing.T, number uint64) {
	first, _ := h.BuildRequest(number)
	buildReplacement := func(keyID string) client.Request {
		payout := assert.RequireValue(receipt.ParsePayout(first.Message))
		payout.RequestID, payout.KeyID, payout.Replaces = first.RequestID+"-again", keyID, first.RequestID
		return client.Request{RequestID: payout.RequestID, KeyID: keyID, Message: assert.RequireValue(payout.BuildMessage())}
	}
	otherKeyID := devnet.GetKeyID(0)
	if first.KeyID == otherKeyID {
		otherKeyID = devnet.GetKeyID(1)
	}
	h.requireRefusal(t, buildReplacement(otherKeyID), client.CodeInvalidRequest)
	h.receipts = append(h.receipts, h.Sign(t, buildReplacement(first.KeyID)))
}
