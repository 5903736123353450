package e2e

import (
	"context"
	"encoding/json"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
	historycheck "github.com/purlane/custody/test/history"
)

func cancelRequest(t *testing.T, checker *historycheck.Checker, sdk *client.Client, request client.Request) (result client.CancelResult) {
	t.Helper()
	cluster.WaitUntil(t, "the answer to a cancellation", func() (err error) {
		result, err = checker.CancelRequest(t.Context(), sdk, request.RequestID, request.KeyID)
		return err
	})
	return result
}

func finishHistory(t *testing.T, checker *historycheck.Checker) *historycheck.Report {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	report := checker.Finish(ctx)
	t.Log("history:", report)
	cluster.RequireNoError(t, report.GetError())
	return report
}

// addSubmitter registers a submitter that is granted keyIDs, and returns its client.
func addSubmitter(t *testing.T, running *cluster.Cluster, submitterID string, keyIDs ...string) *client.Client {
	t.Helper()
	key := protocoltest.DeriveKey(submitterID)
	applyProposal(t, running, createProposal(t, running,
		governance.AddSubmitter(submitterID, protocoltest.GetPublicKey(key)), governance.GrantKeys(submitterID, keyIDs)), 5)
	return running.NewClient(t, func(configuration *client.Config) {
		configuration.SubmitterID, configuration.SubmitterKey = submitterID, key
	})
}

func TestCancellationAndLookup(t *testing.T) {
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 2, LinkProxies: true})
	checker, err := historycheck.New(historycheck.Config{Policy: running.Policy, Honest: protocol.AllParties})
	cluster.RequireNoError(t, err)
	t.Cleanup(checker.Close)
	sdk := running.NewClient(t, nil)
	recorded := checker.NewClient(sdk)

	t.Run("CancellationVerifiesOffline", func(t *testing.T) {
		request := cluster.NewRequest(0)
		encoded, err := json.Marshal(cancelRequest(t, checker, sdk, request).Cancellation)
		cluster.RequireNoError(t, err)
		var cancellation receipt.Cancellation
		cluster.RequireNoError(t, json.Unmarshal(encoded, &cancellation))
		cluster.RequireNoError(t, running.Verifier.VerifyCancellation(&cancellation))
		cancellation.RequestID = "other"
		if running.Verifier.VerifyCancellation(&cancellation) == nil {
			t.Error("the cancellation verifies for another request ID")
		}
		cancelRequest(t, checker, sdk, request)
		requireSignRefusal(t, recorded, request, client.CodeCancelled)
		requireFetchRefusal(t, recorded, request.RequestID, client.CodeCancelled)
	})

	t.Run("LoggedRequestGetsItsReceipt", func(t *testing.T) {
		request := cluster.NewRequest(0)
		requireFetchRefusal(t, recorded, request.RequestID, client.CodeNotFound)
		original, refusal := signRequest(t, recorded, request)
		requireSameEntry(t, running.Endpoint, original, cancelRequest(t, checker, sdk, request).Receipt, refusal)
	})

	t.Run("RequestRacesWithCancellation", func(t *testing.T) {
		var callers sync.WaitGroup
		for number := range 40 {
			request := cluster.NewRequest(number % 2)
			callers.Go(func() { _, _ = recorded.Sign(t.Context(), request) }) // The checker has the outcome.
			time.Sleep(time.Duration(number) * 50 * time.Microsecond)
			cancelRequest(t, checker, sdk, request)
		}
		callers.Wait()
	})

	// Every party reaches the client, but no five reach each other.
	t.Run("NoNotFoundDuringPartition", func(t *testing.T) {
		setPartitioned := func(isPartitioned bool) {
			for _, first := range protocol.AllParties.ListMembers()[:3] {
				for _, second := range protocol.AllParties.ListMembers()[3:] {
					running.SetBlackholed(first, second, isPartitioned)
				}
			}
		}
		setPartitioned(true)
		request := cluster.NewRequest(0)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var caller sync.WaitGroup
		caller.Go(func() { _, _ = recorded.Sign(ctx, request) })
		if _, err := recorded.GetReceipt(ctx, request.RequestID); err == nil || !client.AsError(err).IsRetryable() {
			t.Errorf("lookup without a quorum: error is %v, expected unavailable", err)
		}
		caller.Wait()
		setPartitioned(false)
		cancelRequest(t, checker, sdk, request)
	})

	t.Run("RevokedSubmitterCannotReadThroughLaggingParties", func(t *testing.T) {
		reader := addSubmitter(t, running, "reader", "key-0")
		original, refusal := signRequest(t, checker.NewClient(reader), cluster.NewRequest(0))
		if refusal != nil {
			t.Fatal(refusal)
		}
		running.CheckLogged(t, protocol.AllParties, []*receipt.Receipt{original})
		setLagging := func(isLagging bool) {
			for _, id := range protocol.AllParties.Without(1).ListMembers() {
				running.SetBlackholed(1, id, isLagging)
			}
		}
		setLagging(true)
		applyProposal(t, running, createProposal(t, running, governance.RevokeSubmitter("reader")), 3)
		requireFetchRefusal(t, reader, original.RequestID, client.CodeForbidden)
		setLagging(false)
	})
	running.WaitForParties(t, protocol.AllParties)
	finishHistory(t, checker)
	auditLog(t, running.Endpoint)
}
