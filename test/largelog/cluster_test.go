package largelog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/operator/storecheck"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// limitedKeyIndex is the key that has a spending limit, and no generated requests.
const limitedKeyIndex = cluster.KeyCount - 1

func newLimitedPayout(requestID string, minorUnits uint64) client.Request {
	payout := receipt.Payout{RequestID: requestID, KeyID: devnet.GetKeyID(limitedKeyIndex), Beneficiary: "Payee", Amount: receipt.Amount{Currency: euro, MinorUnits: minorUnits}}
	return client.Request{RequestID: requestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
}

// longHistory is a running cluster with enough history for a snapshot sync.
type longHistory struct {
	*cluster.Cluster
	Workload
	forger storeForger
}

// The steps share one cluster, and each depends on the earlier ones.
func TestLongHistory(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	options := devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t)}
	history := &longHistory{Workload: Workload{KeyCount: limitedKeyIndex, HasPayouts: true}}
	initial := cluster.Start(t, options)
	limit := governance.SetLimits("", []string{devnet.GetKeyID(limitedKeyIndex)}, governance.Limit{Currency: euro, MaxAmount: 100, MaxDailyTotal: 100})
	proposal := assert.RequireValue(governance.NewProposal(initial.Genesis, time.Now().Add(time.Hour), limit))
	assert.RequireNoError(t, submit.Submit(t.Context(), initial.Genesis, proposal, assert.RequireValue(initial.ApproveProposal(proposal, protocol.AllParties))))
	initial.Sign(t, newLimitedPayout("first", 60))
	assert.RequireNoError(t, initial.Stop())
	assert.RequireNoError(t, ExtendLog(t.Context(), options.Directory, Options{
		Workload: history.Workload, RequestCount: 200_000, RequestsPerEnvelope: 250, EnvelopesPerBlock: 2, EmptyBlockCount: 150_000,
	}))
	options.EditParty = func(plan *devnet.PartyPlan) error { history.forger.insertProxies(t, plan); return nil }
	history.Cluster = cluster.Start(t, options)
	_ = t.Run("old requests", history.checkOldRequests) &&
		t.Run("snapshot sync from two Byzantine and two damaged peers", history.checkSnapshotSync) &&
		t.Run("scrubbing", history.checkScrubbing) &&
		t.Run("store check", history.checkStoreCheck)
}

func (h *longHistory) newStoreCommand(t *testing.T, id protocol.PartyID, arguments ...string) cluster.Command {
	return cluster.NewCommand(t, append(append([]string{"store"}, arguments...), "--config", setup.GetConfigPath(h.GetParty(id).Directory, "replica"))...)
}

func (h *longHistory) requireOpening(t *testing.T, id protocol.PartyID, number uint64) {
	request, salt := h.BuildRequest(number)
	var opening storecheck.Opening
	assert.RequireNoError(t, json.Unmarshal([]byte(h.newStoreCommand(t, id, "open", "--request-id", request.RequestID).RequireSuccess(t)), &opening))
	if !bytes.Equal(opening.Message, request.Message) || !bytes.Equal(opening.Salt, salt[:]) {
		t.Fatalf("%s opened %+v, expected the message and salt of request %d", id, opening, number)
	}
}

func (h *longHistory) requireRetryAndConflict(t *testing.T, number uint64) {
	request, salt := h.BuildRequest(number)
	if signed := h.Sign(t, request); !bytes.Equal(signed.Salt[:], salt[:]) {
		t.Fatalf("the retry of request %d has salt %x, expected the logged %x", number, signed.Salt, salt)
	}
	request.Message = []byte("another message")
	h.requireRefusal(t, request, client.CodeRequestIDConflict)
}

func (h *longHistory) requireRefusal(t *testing.T, request client.Request, expected client.Code) {
	_, refusal := cluster.CallUntilDefinitive(t, func(ctx context.Context) (*receipt.Receipt, error) { return h.Client.Sign(ctx, request) })
	if refusal == nil || refusal.Code != expected {
		t.Fatalf("request %q got error %v, expected %s", request.RequestID, refusal, expected)
	}
}

func (h *longHistory) checkOldRequests(t *testing.T) {
	h.requireRetryAndConflict(t, 1234)
	h.requireOpening(t, 3, 1234)
	h.newStoreCommand(t, 3, "open", "--request-id", "absent").RequireFailure(t, `request "absent" is not in the store`)
}

// flipBit damages the middle of one party's file.
func (h *longHistory) flipBit(t *testing.T, id protocol.PartyID, pattern string) {
	path := assert.RequireValue(filepath.Glob(filepath.Join(storage.GetDirectory(h.GetParty(id).DataDirectory), pattern)))[0]
	assert.RequireNoError(t, CopyFile(path, path))
	data := assert.RequireValue(os.ReadFile(path))
	data[len(data)/2] ^= 1
	assert.RequireNoError(t, os.WriteFile(path, data, 0o600))
}

// waitForLogLine waits until the replica of any of parties has logged a match of pattern.
func waitForLogLine(t testing.TB, pattern string, parties ...*devnet.Party) {
	cluster.WaitUntil(t, "a log line with "+pattern, func() error {
		for _, party := range parties {
			if regexp.MustCompile(pattern).Match(assert.RequireValue(os.ReadFile(party.Replica.LogFile))) {
				return nil
			}
		}
		return errors.New("no line matches")
	})
}

func waitForStorageStatus(t testing.TB, party *devnet.Party, expected status.Storage) {
	cluster.WaitUntil(t, "the storage status of "+party.ID.String(), func() error {
		report, err := clusterstatus.FetchReport(t.Context(), party.PublicURL, party.ID)
		if err != nil {
			return err
		}
		expected.IndexedEntryCount = report.TreeSize
		if report.Storage != expected {
			return fmt.Errorf("it is %+v, expected %+v", report.Storage, expected)
		}
		return nil
	})
}

func wipeParty(t testing.TB, party *devnet.Party) {
	party.Kill()
	assert.RequireNoError(t, os.RemoveAll(party.DataDirectory))
}

func (h *longHistory) checkSnapshotSync(t *testing.T) {
	// Every honest party that is up has the same flipped bit, so the sync must meet it.
	damagedParties, stoppedParties := protocol.NewPartySet(3, 4, 5), protocol.NewPartySet(6)
	for _, id := range damagedParties.ListMembers() {
		h.flipBit(t, id, "chain/00000000.segment")
	}
	h.forger.isEnabled.Store(true)
	defer h.forger.isEnabled.Store(false)
	party := h.GetParty(syncingParty)
	wipeParty(t, party)
	h.KillParties(stoppedParties)
	assert.RequireNoError(t, party.Start())
	waitForLogLine(t, "repaired damaged data.*blocks", h.GetParty(3), h.GetParty(4), h.GetParty(5))
	h.StartParties(t, stoppedParties)
	h.WaitForParties(t, protocol.AllParties)
	waitForLogLine(t, "installing a snapshot", party)
	waitForLogLine(t, "peer sent invalid stored data", party)
	waitForStorageStatus(t, party, status.Storage{})
	// A sync can catch both Byzantine parties on a block, and then ask neither for a range.
	const maxRepeatCount = 10
	for repeatCount := 0; h.forger.falseChunksCount.Load() == 0 && repeatCount < maxRepeatCount; repeatCount++ {
		t.Log("repeating the sync, which met no false range")
		wipeParty(t, party)
		assert.RequireNoError(t, party.Start())
		h.WaitForParties(t, protocol.AllParties)
		waitForStorageStatus(t, party, status.Storage{})
	}
	if h.forger.falseOfferCount.Load() == 0 || h.forger.falseChunksCount.Load() == 0 {
		t.Fatalf("the Byzantine parties sent %d false offers and %d false ranges", h.forger.falseOfferCount.Load(), h.forger.falseChunksCount.Load())
	}
	h.requireOpening(t, syncingParty, 99_999)

	// Without the Byzantine parties, no checkpoint has five cosignatures unless the party agrees.
	h.KillParties(byzantineParties)
	h.requireRetryAndConflict(t, 199_999)
	h.requireRefusal(t, newLimitedPayout("second", 41), client.CodeLimitExceeded)
	h.Sign(t, newLimitedPayout("third", 40))
	h.StartParties(t, byzantineParties)
	h.WaitForParties(t, byzantineParties)
}

func (h *longHistory) checkScrubbing(t *testing.T) {
	party := h.GetParty(syncingParty)
	party.Kill()
	for _, pattern := range []string{"chain/00000001.segment", "log/level-0/*", "ids/*.run"} {
		h.flipBit(t, party.ID, pattern)
	}
	assert.RequireNoError(t, party.Start())
	for _, damagedRange := range []string{"entries", "blocks", "request ID index"} {
		waitForLogLine(t, "repaired damaged data.*"+damagedRange, party)
	}
	h.WaitForParties(t, protocol.AllParties)
}

func (h *longHistory) checkStoreCheck(t *testing.T) {
	party := h.GetParty(syncingParty)
	party.Kill()
	h.newStoreCommand(t, party.ID, "check", "--policy", h.Manifest.PolicyFile).RequireSuccess(t)
	h.flipBit(t, party.ID, "snapshots/*.snapshot")
	h.newStoreCommand(t, party.ID, "check", "--policy", h.Manifest.PolicyFile).RequireFailure(t, "snapshot fails its checksum")
	assert.RequireNoError(t, party.Start())
	h.WaitForParties(t, protocol.AllParties)
}
