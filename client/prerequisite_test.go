package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/sdk"
)

// fetchPrerequisite looks requestID up, and ends the lookup when it reports a wait for an archive.
func (c *fakeCluster) fetchPrerequisite(requestID string) (result Result, waitsForArchive bool) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var hasReported atomic.Bool
	signed, err := c.client.GetReceipt(sdk.WithPrerequisite(ctx, func() {
		hasReported.Store(true)
		cancel()
	}), requestID)
	return Result{Receipt: signed, Err: AsError(err)}, hasReported.Load()
}

func TestOnlyALookupThatWaitsForAnArchiveReportsIt(t *testing.T) {
	c := startCluster(t)
	recent := newRequest("recent")
	c.requireReceipt(recent, c.signRequest(recent))
	c.isArchiveDown.Store(true)
	results, hasReported := make([]Result, 20), make([]bool, 20)
	var lookups sync.WaitGroup
	for i := range results {
		lookups.Go(func() { results[i], hasReported[i] = c.fetchPrerequisite([]string{"recent", oldPrefix + "1"}[i%2]) })
	}
	lookups.Wait()
	for i := 0; i < len(results); i += 2 {
		c.requireReceipt(recent, results[i])
		if hasReported[i] || !hasReported[i+1] {
			t.Fatalf("the reports of a recent and an old ID are %v, expected only the second", hasReported[i:i+2])
		}
	}

	c.isArchiveDown.Store(false)
	c.setBehavior(protocol.AllParties, rewriteProofs(func(result *wire.JobResult) {
		result.Messages, result.HasPendingMessages = make([][]byte, len(result.Messages)), true
	}))
	if _, waitsForArchive := c.fetchPrerequisite("recent"); !waitsForArchive {
		t.Error("the lookup of a pending message reported no wait for an archive")
	}
}

func TestLookupOfAnOldIDReportsNoWaitForAnArchiveInAStall(t *testing.T) {
	c := startClusterWithTimeout(t, 3*time.Second)
	c.requireReceipt(newRequest("a"), c.signRequest(newRequest("a")))
	c.isArchiveDown.Store(true)
	c.setBehavior(protocol.NewPartySet(1, 2, 3), func(*wire.ClientResponse) bool { return false })
	result, waitsForArchive := c.fetchPrerequisite(oldPrefix + "1")
	requireCode(t, result.Err, CodeUnavailable)
	if waitsForArchive {
		t.Error("the lookup reported a wait for an archive, although three parties are silent")
	}
}
