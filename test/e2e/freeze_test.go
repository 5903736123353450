package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	historycheck "github.com/purlane/custody/test/history"
)

const (
	// frozenKeyID is the busiest key of the load.
	frozenKeyID = "key-0"
	// The load is at most loadWorkerCount × loadBatchSize requests each loadInterval: 400/s.
	loadWorkerCount = 4
	loadBatchSize   = 10
	loadInterval    = 100 * time.Millisecond
	// phaseBatchCount is the number of answered batches that each phase waits for.
	phaseBatchCount = 40
)

// loadCall is one request of a batch, with its answer.
type loadCall struct {
	request             client.Request
	result              client.Result
	sentAt, completedAt time.Time
}

// batchLoad sends batches of new requests, retries and conflicts through the gateway.
type batchLoad struct {
	gateway *historycheck.Client

	mutex      sync.Mutex // guards the fields below
	calls      []loadCall
	batchCount int // counts only batches with a receipt
}

// drawRequest returns a new request or, three times in ten, a retry of or a
// conflict with a request that any worker sent.
func (l *batchLoad) drawRequest(random *rand.Rand) client.Request {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request := cluster.NewRequest(random.IntN(2) * random.IntN(cluster.KeyCount))
	if choice := random.IntN(10); choice < 3 && len(l.calls) > 0 {
		earlier := l.calls[random.IntN(len(l.calls))].request
		if choice > 0 {
			return earlier
		}
		request.RequestID = earlier.RequestID
	}
	return request
}

// runWorker sends batches until stop ends. It does not cancel the last call.
func (l *batchLoad) runWorker(stop context.Context, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	for stop.Err() == nil {
		requests := make([]client.Request, loadBatchSize)
		for index := range requests {
			requests[index] = l.drawRequest(random)
		}
		sentAt := time.Now()
		results, err := l.gateway.SignBatch(context.WithoutCancel(stop), requests)
		completedAt, receiptCount := time.Now(), 0
		l.mutex.Lock()
		for index, request := range requests {
			result := client.Result{Err: client.AsError(err)}
			if err == nil {
				result = results[index]
			}
			if result.Receipt != nil {
				receiptCount++
			}
			l.calls = append(l.calls, loadCall{request, result, sentAt, completedAt})
		}
		l.batchCount += min(receiptCount, 1)
		l.mutex.Unlock()
		_ = wait.SleepFor(stop, loadInterval) // The loop condition has the error.
	}
}

func (l *batchLoad) getBatchCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.batchCount
}

// waitForService returns once phaseBatchCount more batches have a receipt.
func (l *batchLoad) waitForService(t *testing.T, phase string) {
	t.Helper()
	expected := l.getBatchCount() + phaseBatchCount
	cluster.WaitUntil(t, "service "+phase, func() error {
		if batchCount := l.getBatchCount(); batchCount < expected {
			return fmt.Errorf("%d batches have a receipt, expected %d", batchCount, expected)
		}
		return nil
	})
}

// frozenInterval locates a freeze in the log and in time.
type frozenInterval struct {
	freezeIndex, unfreezeIndex uint64
	// The key can be frozen only from begin, before the freeze is sent, to end,
	// after the unfreeze is acknowledged.
	begin, end time.Time
}

// checkFreeze checks the rules of a freeze, which the history checker does not know.
func checkFreeze(t *testing.T, calls []loadCall, frozen frozenInterval) {
	var forbiddenCount, retryCount, unfrozenCount int
	var longestCall time.Duration
	for _, call := range calls {
		longestCall = max(longestCall, call.completedAt.Sub(call.sentAt))
		isFrozenKey := call.request.KeyID == frozenKeyID
		switch signed := call.result.Receipt; {
		case signed == nil && call.result.Err.Code == client.CodeForbidden:
			forbiddenCount++
			if !isFrozenKey || call.completedAt.Before(frozen.begin) || call.sentAt.After(frozen.end) {
				t.Errorf("request %q with %s is forbidden, although its key was not frozen", call.request.RequestID, call.request.KeyID)
			}
		case signed == nil:
			if code := call.result.Err.Code; code != client.CodeRequestIDConflict && !call.result.Err.IsRetryable() {
				t.Errorf("request %q with %s got %s, expected a conflict or a retryable code", call.request.RequestID, call.request.KeyID, code)
			}
		case !isFrozenKey:
		case signed.Proof.Index > frozen.unfreezeIndex:
			unfrozenCount++
		case signed.Proof.Index > frozen.freezeIndex:
			t.Errorf("request %q is at index %d, inside the freeze from %d to %d", signed.RequestID, signed.Proof.Index, frozen.freezeIndex, frozen.unfreezeIndex)
		case call.sentAt.After(frozen.begin) && call.completedAt.Before(frozen.end):
			retryCount++
		}
	}
	t.Logf("%d requests, longest call %s; %s: %d forbidden, %d receipts of earlier entries while frozen, %d receipts after the unfreeze",
		len(calls), longestCall, frozenKeyID, forbiddenCount, retryCount, unfrozenCount)
	if min(forbiddenCount, retryCount, unfrozenCount) == 0 {
		t.Errorf("expected each count of %s to be positive", frozenKeyID)
	}
}

// TestFreezeHoldsUnderLoadAndFaults freezes the busiest key while two parties are
// down, and then rolls one back to before the freeze and makes its vote necessary.
func TestFreezeHoldsUnderLoadAndFaults(t *testing.T) {
	cluster.RunInParallelUnderLoad(t)
	var tap historycheck.Tap
	t.Cleanup(tap.Close)
	running := cluster.Start(t, devnet.Options{EditParty: tap.InsertProxies})
	checker, err := historycheck.New(historycheck.Config{Policy: running.Policy, Honest: protocol.AllParties})
	cluster.RequireNoError(t, err)
	t.Cleanup(checker.Close)
	tap.Attach(checker)

	load := &batchLoad{gateway: checker.NewClient(running.Client)}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	stopClients := func() { cancel(); clients.Wait() }
	defer stopClients()
	clients.Go(func() { checker.RunMonitors(ctx) })
	clients.Go(func() { load.gateway.RunFetcher(ctx) })
	for seed := range uint64(loadWorkerCount) {
		clients.Go(func() { load.runWorker(ctx, seed) })
	}
	load.waitForService(t, "without faults")

	rolledBack, wiped, backup := running.GetParty(3), running.GetParty(4), filepath.Join(t.TempDir(), "backup")
	rolledBack.Kill()
	cluster.RequireNoError(t, errors.Join(os.CopyFS(backup, os.DirFS(rolledBack.DataDirectory)), rolledBack.Start()))
	running.WaitForParties(t, protocol.AllParties)

	wiped.Kill()
	cluster.RequireNoError(t, errors.Join(os.RemoveAll(wiped.DataDirectory), running.GetParty(5).Pause()))
	frozen := frozenInterval{begin: time.Now()}
	frozen.freezeIndex = applyProposal(t, running, createProposal(t, running, governance.FreezeKeys([]string{frozenKeyID})), 3)
	load.waitForService(t, "with one party killed and one paused")

	rolledBack.Kill()
	cluster.RequireNoError(t, errors.Join(running.GetParty(5).Resume(), os.RemoveAll(rolledBack.DataDirectory),
		os.Rename(backup, rolledBack.DataDirectory), rolledBack.Start(), wiped.Start()))
	running.WaitForParties(t, protocol.AllParties)
	running.KillParties(protocol.NewPartySet(1, 2))
	load.waitForService(t, "that needs the rolled-back and the wiped party")

	cluster.RequireNoError(t, running.Gateway.Restart())
	load.waitForService(t, "after the gateway was killed")

	running.GetParty(7).Kill()
	lostAt := time.Now()
	// The checker rounds times, and does not place a call of the same tick inside the interval.
	time.Sleep(10 * time.Millisecond)
	if _, err := load.gateway.Sign(t.Context(), cluster.NewRequest(1)); err == nil || !client.AsError(err).IsRetryable() {
		t.Errorf("signing without a quorum: error is %v, expected unavailable or overloaded", err)
	}
	checker.DeclareNoQuorum(lostAt, time.Now())
	running.KillParties(protocol.AllParties)
	running.StartParties(t, protocol.AllParties)
	load.waitForService(t, "after all parties were killed")

	frozen.unfreezeIndex = applyProposal(t, running, createProposalAfter(t, running, frozen.freezeIndex, governance.UnfreezeKeys([]string{frozenKeyID})), 5)
	frozen.end = time.Now()
	load.waitForService(t, "after the unfreeze")
	running.WaitForParties(t, protocol.AllParties)
	stopClients()

	finishContext, cancelFinish := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancelFinish()
	report := checker.Finish(finishContext)
	t.Log("history:", report)
	cluster.RequireNoError(t, report.GetError())
	for _, counter := range []historycheck.Counter{historycheck.FetchedReceipts, historycheck.Shares, historycheck.UnknownOutcomes, historycheck.CallsWithNoQuorum} {
		if report.Counts[counter] == 0 {
			t.Errorf("the history has no %s", counter)
		}
	}
	checkFreeze(t, load.calls, frozen)
	auditLog(t, running.Endpoint)
}
