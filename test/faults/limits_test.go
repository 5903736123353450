package faults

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
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
	"github.com/purlane/custody/test/suite"
)

// sendPayouts sends 50 payouts of 1.00 to 12.00, each four times and all
// concurrently, until every call has a definitive answer.
func (r *run) sendPayouts(phase uint64) {
	random, requests := rand.New(rand.NewPCG(phase, 0)), make([]client.Request, 50)
	for i := range requests {
		payout := receipt.Payout{
			RequestID: fmt.Sprint(phase, "-", i), KeyID: devnet.GetKeyID(random.IntN(2)), Beneficiary: "Payee",
			Amount: receipt.Amount{Currency: receipt.Currency([]byte("EUR")), MinorUnits: 100 + random.Uint64N(1100)},
		}
		requests[i] = client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
	}
	cluster.WaitUntil(r.t, "definitive answers", func() error {
		var callers sync.WaitGroup
		unknown := make([]error, 4*len(requests))
		for _, call := range random.Perm(len(unknown)) {
			callers.Go(func() {
				if _, err := r.sdk.Sign(r.t.Context(), requests[call%len(requests)]); err != nil && client.AsError(err).IsRetryable() {
					unknown[call] = err
				}
			})
		}
		callers.Wait()
		return errors.Join(unknown...)
	})
}

// Each phase can spend about 225.00, so key-0 is exhausted in the third and the
// submitter in the last.
func TestLimitsHoldUnderFaults(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	r := &run{t: t, scenario: scenario{faultyParties: firstLeaders}, profile: profile{keyCount: 2}, proxies: make(map[protocol.PartyID]*proxyProcess)}
	r.startCluster()
	euro := receipt.Currency([]byte("EUR"))
	proposal := assert.RequireValue(governance.NewProposal(r.Genesis, time.Now().Add(time.Hour),
		governance.SetLimits("", []string{"key-0"}, governance.Limit{Currency: euro, MaxAmount: 1000, MaxDailyTotal: 30000}),
		governance.SetLimits(devnet.SubmitterID, nil, governance.Limit{Currency: euro, MaxAmount: 1000, MaxDailyTotal: 78000})))
	cluster.RequireNoError(t, submit.Submit(t.Context(), r.Genesis, proposal, assert.RequireValue(r.ApproveProposal(proposal, protocol.AllParties))))
	r.checker = assert.RequireValue(history.New(history.Config{Policy: r.Policy, Honest: r.getHonestParties(), Limits: []history.Limit{
		{KeyID: "key-0", Currency: "EUR", MaxAmount: 1000, MaxTotal: 30000}, {Currency: "EUR", MaxAmount: 1000, MaxTotal: 78000},
	}}))
	t.Cleanup(r.checker.Close)
	r.tap.Attach(r.checker)
	r.sdk = r.checker.NewClient(r.NewClient(t, nil))

	r.setBehaviors(byzantine.RefuseAndLog)
	r.sendPayouts(1)
	r.setBehaviors(byzantine.Equivocate, byzantine.SendBadShares)
	r.sendPayouts(2)
	r.setBehaviors()
	honest := r.getHonestParties()
	r.KillParties(honest)
	r.StartParties(t, honest)
	r.sendPayouts(3)
	wiped := r.GetParty(honest.ListMembers()[0])
	wiped.Kill()
	r.sendPayouts(4)
	cluster.RequireNoError(t, errors.Join(os.RemoveAll(wiped.DataDirectory), wiped.Start()))
	r.WaitForParties(t, honest)
	r.sendPayouts(5)

	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	report := r.checker.Finish(ctx)
	t.Log("history:", report, "lies:", r.sumEvents())
	cluster.RequireNoError(t, report.GetError())
	if report.Counts[history.LimitRefusals] == 0 || report.Counts[history.Receipts] == 0 || len(r.sumEvents()) == 0 {
		t.Error("expected refusals by a limit, receipts and lies")
	}
	cluster.RequireNoError(t, wiped.Replica.Stop())
	cluster.NewCommand(t, "store", "check", "--config", filepath.Join(wiped.Directory, "replica.toml"), "--policy", r.Manifest.PolicyFile).RequireSuccess(t)
}
