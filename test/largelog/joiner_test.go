package largelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// joinerRequestCount makes a party that lacks them a joiner.
const joinerRequestCount = 300_000

// These IDs are logged under block version 4, so only the index of the old UUIDs finds their other spellings.
const oldMixedCaseID, oldCancelledID = "AbCdEf00-0000-4000-8000-000000000002", "ABCDEF00-0000-4000-8000-000000000003"

func buildRequestWithID(requestID string) client.Request {
	request := cluster.NewRequest(0)
	request.RequestID = requestID
	return request
}

// joinerHistory is a long history whose first payouts were ordered by the cluster itself.
type joinerHistory struct {
	longHistory
	// oldest has an upper-case UUID, and cancelled is an ID that was cancelled before the generated requests.
	oldest, cancelled client.Request
	receipts          []*receipt.Receipt
	// oldUUIDs were logged under block version 4.
	oldUUIDs []string
	// backupDirectory has the data directory of syncingParty from before the generated requests.
	backupDirectory string
}

// Two of the four parties that answer the joiner send it false stored data, and no quorum exists without it.
func TestJoiner(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	history := &joinerHistory{oldest: cluster.NewRequest(0), cancelled: cluster.NewRequest(0), backupDirectory: t.TempDir()}
	history.Workload, history.oldest.RequestID = Workload{KeyCount: cluster.KeyCount, HasPayouts: true}, "ABCDEF00-0000-4000-8000-000000000001"
	options := devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t)}
	firstOptions := options
	firstOptions.KeepsRules = true
	history.Cluster = cluster.Start(t, firstOptions)
	history.oldUUIDs = []string{oldMixedCaseID, oldCancelledID}
	history.Sign(t, buildRequestWithID(oldMixedCaseID))
	history.requireCancellation(t, buildRequestWithID(oldCancelledID), true)
	assert.RequireNoError(t, history.ActivateRules(t.Context(), 0))
	history.receipts = append(history.receipts, history.Sign(t, history.oldest))
	history.requireCancellation(t, history.cancelled, true)
	assert.RequireNoError(t, history.Stop())
	assert.RequireNoError(t, os.CopyFS(history.backupDirectory, os.DirFS(history.GetParty(syncingParty).DataDirectory)))
	assert.RequireNoError(t, ExtendLog(t.Context(), options.Directory, Options{
		Workload: history.Workload, RequestCount: joinerRequestCount, RequestsPerEnvelope: 250, EnvelopesPerBlock: 2,
		EmptyBlockCount: storage.RetainedBlockCount + 2*storage.SnapshotBlockInterval,
	}))
	history.forger.delayingParties = protocol.AllParties.Without(syncingParty)
	history.forger.isEnabled.Store(true)
	options.EditParty = func(plan *devnet.PartyPlan) error { history.forger.insertProxies(t, plan); return nil }
	history.Cluster = cluster.Start(t, options)
	_ = t.Run("empty disk", func(t *testing.T) { history.checkJoiner(t, 0, func(string) error { return nil }) }) &&
		t.Run("old disk", func(t *testing.T) { history.checkJoiner(t, 100, history.restoreBackup) }) &&
		t.Run("store check", history.checkRebuiltStore)
}

func (h *joinerHistory) restoreBackup(dataDirectory string) error {
	return errors.Join(os.CopyFS(dataDirectory, os.DirFS(h.backupDirectory)), os.Remove(filepath.Join(dataDirectory, "votes.log")))
}

// checkJoiner wipes syncingParty, and calls restore with its data directory. It retries requests from firstNumber on.
func (h *joinerHistory) checkJoiner(t *testing.T, firstNumber uint64, restore func(dataDirectory string) error) {
	party, killedParties := h.GetParty(syncingParty), protocol.NewPartySet(3, 4)
	h.forger.delaysBackfill.Store(true)
	wipeParty(t, party)
	assert.RequireNoError(t, errors.Join(restore(party.DataDirectory), party.Start()))
	h.WaitForParties(t, protocol.NewPartySet(syncingParty))
	cluster.WaitUntil(t, "the gate for restarts", func() error {
		return h.checkStatusText(t, "party-7: asks its peers about old request IDs", "7 of 7", "Planned work must wait for party-7, except for restarts and upgrades.")
	})
	h.checkScatteredRetries(t, firstNumber+200)
	h.KillParties(killedParties)
	h.checkScatteredRetries(t, firstNumber+400)
	h.checkOldIDs(t, firstNumber)

	// The replay needs the answers and the old chunks again.
	party.Kill()
	for _, name := range []string{"resolutions", "held"} {
		path := filepath.Join(storage.GetDirectory(party.DataDirectory), name)
		assert.RequireValue(os.Stat(path))
		assert.RequireNoError(t, os.RemoveAll(path))
	}
	assert.RequireNoError(t, party.Start())
	h.checkOldIDs(t, firstNumber+50)

	if _, err := clusterstatus.FetchBody(t.Context(), party.PublicURL+"/lookup/request/unused"); err == nil || !strings.Contains(err.Error(), "503") {
		t.Fatalf("the joiner's lookup of an unused ID returned %v, expected status 503", err)
	}
	h.CheckLogged(t, protocol.NewPartySet(syncingParty), h.receipts)
	if report := fetchReport(t, party); !report.Storage.IsJoiner || report.Complete || report.Storage.CorruptRangeCount > 0 {
		t.Fatalf("the party has the status %+v, expected a joiner without damage", report.Storage)
	}

	// The restart ends the backoff of the backfill. The party signs during its switch to the main index.
	h.forger.delaysBackfill.Store(false)
	assert.RequireNoError(t, party.Replica.Restart())
	for isJoiner := true; isJoiner; isJoiner = fetchReport(t, party).Storage.IsJoiner {
		h.receipts = append(h.receipts, h.Sign(t, cluster.NewRequest(1)))
	}
	h.checkOldIDs(t, firstNumber+75)
	h.StartParties(t, killedParties)
	cluster.WaitUntil(t, "seven complete parties", func() error { return h.checkStatusText(t, "Planned work may start.") })
}

func (h *joinerHistory) checkRebuiltStore(t *testing.T) {
	h.GetParty(syncingParty).Kill()
	h.newStoreCommand(t, syncingParty, "check", "--policy", h.Manifest.PolicyFile).RequireSuccess(t)
}

func fetchReport(t testing.TB, party *devnet.Party) *status.Report {
	return assert.RequireValue(clusterstatus.FetchReport(t.Context(), party.PublicURL, party.ID))
}

func (h *joinerHistory) checkStatusText(t *testing.T, expected ...string) error {
	text := cluster.NewCommand(t, "status", "--genesis", h.Manifest.GenesisFile).Run(t).Stdout
	for _, part := range expected {
		if !strings.Contains(text, part) {
			return fmt.Errorf("the status lacks %q:\n%s", part, text)
		}
	}
	return nil
}

// checkScatteredRetries sends one batch with more chunks than the joiner fetches at a time, and one fresh request.
func (h *joinerHistory) checkScatteredRetries(t *testing.T, firstNumber uint64) {
	const retryCount = storage.MaxHoldChunkCount + 50
	requests, salts := []client.Request{cluster.NewRequest(0)}, [][]byte{nil}
	for i := range uint64(retryCount) {
		request, salt := h.BuildRequest(firstNumber + i*(joinerRequestCount/(retryCount+1)))
		requests, salts = append(requests, request), append(salts, salt[:])
	}
	cluster.WaitUntil(t, "receipts for scattered retries", func() error {
		results, err := h.Client.SignBatch(t.Context(), requests)
		for i, result := range results {
			if result.Err != nil {
				return result.Err
			}
			if i > 0 && !bytes.Equal(result.Receipt.Salt, salts[i]) {
				t.Fatalf("the retry of %q has salt %x, expected the logged %x", requests[i].RequestID, result.Receipt.Salt, salts[i])
			}
		}
		return err
	})
}

// checkOldIDs uses the oldest IDs in each way, and one fresh ID twice.
func (h *joinerHistory) checkOldIDs(t *testing.T, number uint64) {
	for _, old := range []uint64{number, joinerRequestCount/2 + number, joinerRequestCount - 1 - number} {
		h.requireRetryAndConflict(t, old)
	}
	if retried := h.Sign(t, h.oldest); retried.Proof.Index != h.receipts[0].Proof.Index {
		t.Fatalf("the retry of the oldest request has index %d, expected %d", retried.Proof.Index, h.receipts[0].Proof.Index)
	}
	otherSpelling := h.oldest
	otherSpelling.RequestID = strings.ToLower(h.oldest.RequestID)
	h.requireRefusal(t, otherSpelling, client.CodeRequestIDConflict)
	for _, oldID := range h.oldUUIDs {
		h.requireRefusal(t, buildRequestWithID(strings.ToLower(oldID)), client.CodeRequestIDConflict)
	}
	h.requireRefusal(t, h.cancelled, client.CodeCancelled)
	h.requireCancellation(t, h.oldest, false)

	request, _ := h.BuildRequest(number + 20)
	found, refusal := cluster.CallUntilDefinitive(t, func(ctx context.Context) (*receipt.Receipt, error) {
		return h.Client.GetReceipt(ctx, request.RequestID)
	})
	if refusal != nil || !bytes.Equal(found.Message, request.Message) {
		t.Fatalf("the lookup of request %q has error %v, expected its message", request.RequestID, refusal)
	}
	fresh := cluster.NewRequest(2)
	first, second := h.Sign(t, fresh), h.Sign(t, fresh)
	if first.Proof.Index != second.Proof.Index {
		t.Fatalf("request %q is logged at %d and at %d", fresh.RequestID, first.Proof.Index, second.Proof.Index)
	}
	h.receipts = append(h.receipts, found, first)
}

func (h *joinerHistory) requireCancellation(t *testing.T, request client.Request, isExpected bool) {
	var result client.CancelResult
	_, refusal := cluster.CallUntilDefinitive(t, func(ctx context.Context) (_ *receipt.Receipt, err error) {
		result, err = h.Client.Cancel(ctx, request.RequestID, request.KeyID)
		return nil, err
	})
	if refusal != nil || (result.Cancellation != nil) != isExpected {
		t.Fatalf("cancelling request %q gave %+v and error %v, expected a cancellation: %t", request.RequestID, result, refusal, isExpected)
	}
}
