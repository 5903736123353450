package membership

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
	"github.com/purlane/custody/test/suite"
)

const (
	shopPrefix  = "shop-"
	maxShopKeys = 20000
	// The creators stay below maxShopKeys for ten minutes.
	creatorCount, keysPerCall, creationInterval = 2, 3, 200 * time.Millisecond
)

// keyClient is the SDK or the gateway's client.
type keyClient interface {
	history.KeyCreator
	loadgen.Target
}

// creationRun creates keys through each of two clients, and at once signs with them through the other.
type creationRun struct {
	*fixture
	checker *history.Checker
	clients [creatorCount]keyClient
	// nextNumber is that of the next new key, and signedCount the number of new keys that have a receipt.
	nextNumber, signedCount atomic.Int64
}

func getShopKeyID(number int64) string { return fmt.Sprint(shopPrefix, number) }

// runCreator also asks for a key that the other creator may be asking for, and signs with one that nobody creates.
func (r *creationRun) runCreator(ctx context.Context, creatorIndex int) {
	signer := r.checker.NewClient(r.clients[1-creatorIndex])
	for wait.SleepFor(ctx, creationInterval) == nil {
		end := r.nextNumber.Add(keysPerCall)
		keyIDs := []string{"elsewhere"}
		for number := end - keysPerCall; number <= end; number++ {
			keyIDs = append(keyIDs, getShopKeyID(number))
		}
		results, _ := r.checker.CreateKeys(r.t.Context(), r.clients[creatorIndex], keyIDs) // The checker has the outcome.
		requests := []client.Request{{RequestID: rand.Text(), KeyID: shopPrefix + "mistyped", Message: []byte("pay")}}
		for _, result := range results {
			if result.Key != nil {
				requests = append(requests, client.Request{RequestID: rand.Text(), KeyID: result.Key.KeyID, Message: []byte("pay")})
			}
		}
		signed, _ := signer.SignBatch(r.t.Context(), requests)
		for position, result := range signed {
			switch {
			case result.Receipt != nil:
				r.signedCount.Add(1)
			case !result.Err.IsRetryable() && (position > 0 || result.Err.Code != client.CodeUnknownKey):
				r.t.Errorf("key %q was refused: %v", requests[position].KeyID, result.Err)
			}
		}
	}
}

// requireProgress waits until several further keys are created and have signed.
func (r *creationRun) requireProgress(stage string) {
	expected := r.signedCount.Load() + 4*creatorCount*(keysPerCall+1)
	cluster.WaitUntil(r.t, "receipts of new keys "+stage, func() error {
		if count := r.signedCount.Load(); count < expected {
			return fmt.Errorf("new keys have %d receipts, expected %d", count, expected)
		}
		return nil
	})
}

func (r *creationRun) killSeats(parties protocol.PartySet) {
	for _, id := range parties.ListMembers() {
		r.seats[id-1].replica.Kill()
		r.seats[id-1].signer.Kill()
	}
}

func (r *creationRun) startSeats(parties protocol.PartySet) {
	for _, id := range parties.ListMembers() {
		cluster.RequireNoError(r.t, errors.Join(r.seats[id-1].replica.Start(), r.seats[id-1].signer.Start()))
	}
	r.waitForSeats(protocol.AllParties)
}

// requireProgressWithout leaves five parties, each of which must then hold every key.
func (r *creationRun) requireProgressWithout(parties protocol.PartySet, stage string) {
	r.killSeats(parties)
	r.requireProgress(stage)
	r.startSeats(parties)
}

func (r *creationRun) replaceParty(id protocol.PartyID) {
	next, operation := r.prepareRefresh(id)
	descriptor := assert.RequireValue(config.LoadFile(filepath.Join(next[id-1].directory, "descriptor.json"), setup.ParseDescriptor))
	r.checker.ReplaceParty(id, descriptor.CosignerKey, next[id-1].publicURL)
	departed := r.seats[id-1]
	r.changeMembers(next, operation)
	departed.replica.Kill()
}

// fillNamespace has both clients ask for more keys than fit at the same time.
func (r *creationRun) fillNamespace() {
	var creators sync.WaitGroup
	for creatorIndex, creator := range r.clients {
		keyIDs := make([]string, maxShopKeys/2+1)
		for position := range keyIDs {
			keyIDs[position] = getShopKeyID(int64(creatorIndex*len(keyIDs) + position))
		}
		creators.Go(func() {
			for isDecided := false; !isDecided && r.t.Context().Err() == nil; {
				results, err := r.checker.CreateKeys(r.t.Context(), creator, keyIDs)
				isDecided = err == nil && !slices.ContainsFunc(results, func(result client.KeyResult) bool { return result.Err != nil && result.Err.IsRetryable() })
			}
		})
	}
	creators.Wait()
}

func TestKeysAreCreatedUnderFaultsAndChangesOfMembers(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	r := &creationRun{fixture: startFixture(t, 2)}
	r.runCommand(r.approveOperation("create-namespace", shopPrefix, "--grant-to", devnet.SubmitterID, "--max-keys", fmt.Sprint(maxShopKeys))...)
	r.clients = [creatorCount]keyClient{r.Client, r.NewClient(t, nil)}
	r.checker = assert.RequireValue(history.New(history.Config{Policy: r.Policy, Honest: protocol.AllParties, MaxKeys: map[string]int{shopPrefix: maxShopKeys}}))
	defer r.checker.Close()
	stopObservers := r.checker.NewClient(r.clients[1]).StartObservers(t.Context())
	defer stopObservers()

	const loadedKeyCount = 100
	var firstKeyIDs []string
	for range loadedKeyCount {
		firstKeyIDs = append(firstKeyIDs, getShopKeyID(r.nextNumber.Add(1)-1))
	}
	cluster.WaitUntil(t, "the first keys", func() error {
		results, err := r.checker.CreateKeys(t.Context(), r.Client, firstKeyIDs)
		if err == nil && results[0].Err != nil {
			return results[0].Err
		}
		return err
	})
	ctx, stopLoad := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopLoad()
	for creatorIndex := range r.clients {
		workers.Go(func() { r.runCreator(ctx, creatorIndex) })
	}
	workers.Go(func() {
		report := assert.RequireValue(loadgen.Run(ctx, loadgen.Options{
			Target: r.clients[1], Rate: *requestRate, Duration: time.Hour, BatchSize: 1, KeyPrefix: shopPrefix, KeyCount: loadedKeyCount,
			SendsPayouts: true, PrivateFraction: 0.5, RetryFraction: 0.02, ConflictFraction: 0.01, OnResult: r.checker.RecordOutcome,
		}))
		if report.WrongCount > 0 {
			t.Errorf("%d answers were wrong: %q", report.WrongCount, report.WrongExamples)
		}
	})

	r.requireProgressWithout(protocol.NewPartySet(1, 2), "without the first leaders")
	r.killSeats(protocol.AllParties)
	r.startSeats(protocol.AllParties)
	r.requireProgress("after a crash of all parties")
	r.killSeats(protocol.NewPartySet(3))
	cluster.RequireNoError(t, os.RemoveAll(filepath.Join(r.seats[2].directory, "data")))
	r.requireProgress("while a party has no disk")
	r.startSeats(protocol.NewPartySet(3))
	r.requireProgressWithout(protocol.NewPartySet(4, 5), "with the rebuilt party")
	r.changeMembers(r.prepareRefresh())
	r.requireProgress("after a refresh")
	r.replaceParty(6)
	r.requireProgressWithout(protocol.NewPartySet(1, 7), "with the successor")
	stopLoad()
	workers.Wait()
	r.fillNamespace()
	stopObservers()

	finishCtx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	report := r.checker.Finish(finishCtx)
	t.Log(report)
	cluster.RequireNoError(t, errors.Join(report.GetError(), report.CheckCounters(history.CreatedKeys, history.KeyRefusals, history.Receipts, history.FetchedReceipts)))
	if count := report.Counts[history.DerivedKeys]; count != maxShopKeys {
		t.Errorf("the log has %d derived keys, expected %d", count, maxShopKeys)
	}
	r.runCommand("audit", "--policy", r.Manifest.PolicyFile)
	listed := r.runCommand("monitor", "--policy", r.Manifest.PolicyFile, "--state", r.allocatePath("monitor"), "--once", "--key", shopPrefix+"*")
	if count := strings.Count(listed, "\nentry "); count != report.Counts[history.LoggedRequests] {
		t.Errorf("the monitor listed %d entries, expected %d", count, report.Counts[history.LoggedRequests])
	}
}
