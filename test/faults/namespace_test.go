package faults

import (
	"fmt"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
	"github.com/purlane/custody/test/suite"
)

func TestDerivedKeysBesideLiars(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	runGroup(t, []scenario{{name: "create-and-sign", faultyParties: firstLeaders, inject: (*run).createKeysBesideLiars}}, testProfile)
}

// createKeysBesideLiars creates derived keys and signs with them under each behaviour. The
// clients are new each time, so that they learn the root while the faulty parties lie.
func (r *run) createKeysBesideLiars() {
	const prefix = "derived-"
	r.applyProposal(governance.CreateNamespace(prefix, 10_000), governance.GrantKeys("gateway", []string{prefix + protocol.NamespaceSuffix}))
	for _, behavior := range []byzantine.Behavior{byzantine.ForgeReceipts, byzantine.RefuseAndLog, byzantine.SendBadShares} {
		r.setBehaviors(behavior)
		creator, signer := r.NewClient(r.t, nil), r.checker.NewClient(r.NewClient(r.t, nil))
		for call := range 10 {
			keyIDs := make([]string, 20)
			for i := range keyIDs {
				keyIDs[i] = fmt.Sprintf("%s%s-%d-%d", prefix, behavior, call, i)
			}
			cluster.WaitUntil(r.t, "new keys sign beside "+string(behavior), func() error { return r.createAndSign(creator, signer, keyIDs) })
		}
		r.requireEffects(behavior)
	}
	r.setBehaviors()
}

// createAndSign returns a retryable error, and fails the test at a refusal.
func (r *run) createAndSign(creator *client.Client, signer *history.Client, keyIDs []string) (err error) {
	recordError := func(keyID string, resultErr *client.Error) {
		if resultErr == nil {
			return
		}
		if !resultErr.IsRetryable() {
			r.t.Fatalf("key %q was refused: %v", keyID, resultErr)
		}
		err = resultErr
	}
	keys, err := r.checker.CreateKeys(r.t.Context(), creator, keyIDs)
	requests := make([]client.Request, len(keys))
	for i, key := range keys {
		recordError(keyIDs[i], key.Err)
		request := cluster.NewRequest(0)
		requests[i] = client.Request{RequestID: request.RequestID, KeyID: keyIDs[i], Message: request.Message}
	}
	if err != nil {
		return err
	}
	results, err := signer.SignBatch(r.t.Context(), requests)
	for i, result := range results {
		recordError(keyIDs[i], result.Err)
	}
	return err
}
