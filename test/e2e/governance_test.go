package e2e

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/cluster"
)

// approvedProposal is a proposal with the approvals of all seven operators.
type approvedProposal struct {
	*governance.Proposal
	approvals []governance.Approval
}

func createProposal(t *testing.T, running *cluster.Cluster, operations ...governance.Operation) approvedProposal {
	t.Helper()
	proposal, err := governance.NewProposal(running.Genesis, time.Now().Add(time.Hour), operations...)
	cluster.RequireNoError(t, err)
	approvals, err := running.ApproveProposal(proposal, protocol.AllParties)
	cluster.RequireNoError(t, err)
	return approvedProposal{proposal, approvals}
}

// createProposalAfter is createProposal for operations that lift a restriction, which
// took effect at knownIndex or before.
func createProposalAfter(t *testing.T, running *cluster.Cluster, knownIndex uint64, operations ...governance.Operation) approvedProposal {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	cluster.RequireNoError(t, submit.WaitForPublication(ctx, running.Genesis, knownIndex))
	ledger, err := submit.FetchGovernanceState(ctx, running.Genesis)
	cluster.RequireNoError(t, err)
	operations, err = ledger.AddPrecondition(operations)
	cluster.RequireNoError(t, err)
	return createProposal(t, running, operations...)
}

// applyProposal submits proposal with approvalCount approvals, and returns the
// index at which it took effect.
func applyProposal(t *testing.T, running *cluster.Cluster, proposal approvedProposal, approvalCount int) uint64 {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	index, err := submit.SubmitAndGetIndex(ctx, running.Genesis, proposal.Proposal, proposal.approvals[:approvalCount])
	cluster.RequireNoError(t, err)
	return index
}

// requireReplicasRefuse sends the proposal to each replica directly, since the
// submit package would refuse it before it reached one.
func requireReplicasRefuse(t *testing.T, running *cluster.Cluster, proposal *governance.Proposal, approvals []governance.Approval) {
	t.Helper()
	for _, id := range protocol.AllParties.ListMembers() {
		cluster.WaitUntil(t, "a refusal by "+id.String(), func() error {
			envelope := protocol.WrapBody(protocol.KindGovernance, time.Now().Add(protocol.DefaultEnvelopeLifetime), governance.MarshalBody(proposal, approvals))
			answer, err := callReplica(t, running, id, protocoltest.DeriveKey("any TLS key"),
				&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{Envelope: envelope}}})
			if err != nil {
				return err
			}
			if len(answer.GetOutcome().GetProposalEntry()) > 0 {
				t.Fatalf("%s applied the proposal", id)
			}
			if answer.GetFailure().GetReason() != wire.Failure_REASON_NOT_ADMITTED && len(answer.GetOutcome().GetRefusals()) == 0 {
				return errors.New(answer.String())
			}
			return nil
		})
	}
}

func TestGovernance(t *testing.T) {
	cluster.RunInParallel(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 3})
	merchantKey := protocoltest.DeriveKey("merchant")
	newMerchantClient := func(key ed25519.PrivateKey) *client.Client {
		return running.NewClient(t, func(configuration *client.Config) {
			configuration.SubmitterID, configuration.SubmitterKey = "merchant", key
		})
	}

	t.Run("FourOperatorsCannotAddSubmitter", func(t *testing.T) {
		proposal := createProposal(t, running,
			governance.AddSubmitter("merchant", protocoltest.GetPublicKey(merchantKey)), governance.GrantKeys("merchant", []string{"key-1"}))
		requireReplicasRefuse(t, running, proposal.Proposal, proposal.approvals[:4])
		requireReplicasRefuse(t, running, proposal.Proposal, append(proposal.approvals[:4:4], proposal.approvals[0]))
		fence := running.Sign(t, cluster.NewRequest(0))
		if index := applyProposal(t, running, proposal, 5); index < fence.Proof.Index {
			t.Fatalf("the proposal took effect at index %d, before it had five approvals at index %d", index, fence.Proof.Index)
		}
	})

	t.Run("SubmitterIsLimitedToGrantedKeys", func(t *testing.T) {
		merchant := newMerchantClient(merchantKey)
		if _, refusal := signRequest(t, merchant, cluster.NewRequest(1)); refusal != nil {
			t.Fatalf("signing with the granted key: %v", refusal)
		}
		requireSignRefusal(t, merchant, cluster.NewRequest(0), client.CodeForbidden)
		foreign := running.Sign(t, cluster.NewRequest(0))
		requireFetchRefusal(t, merchant, foreign.RequestID, client.CodeForbidden)
		requireSignRefusal(t, merchant, getRequest(foreign), client.CodeForbidden)
	})

	t.Run("ThreeFreezeAndFiveUnfreeze", func(t *testing.T) {
		keys := []string{"key-2"}
		freeze := createProposal(t, running, governance.FreezeKeys(keys))
		requireReplicasRefuse(t, running, freeze.Proposal, freeze.approvals[:2])
		logged := running.Sign(t, cluster.NewRequest(2))
		freezeIndex := applyProposal(t, running, freeze, 3)
		requireSignRefusal(t, running.Client, cluster.NewRequest(2), client.CodeForbidden)
		again, refusal := fetchReceipt(t, running.Client, logged.RequestID)
		requireSameEntry(t, running.Endpoint, logged, again, refusal)

		unfreeze := createProposalAfter(t, running, freezeIndex, governance.UnfreezeKeys(keys))
		requireReplicasRefuse(t, running, unfreeze.Proposal, unfreeze.approvals[:4])
		requireSignRefusal(t, running.Client, cluster.NewRequest(2), client.CodeForbidden)
		applyProposal(t, running, unfreeze, 5)
		running.Sign(t, cluster.NewRequest(2))
	})

	t.Run("ApprovalsCannotBeReplayed", func(t *testing.T) {
		keys := []string{"key-2"}
		freezeIndex := applyProposal(t, running, createProposal(t, running, governance.FreezeKeys(keys)), 3)
		unfreeze := createProposalAfter(t, running, freezeIndex, governance.UnfreezeKeys(keys))
		firstIndex := applyProposal(t, running, unfreeze, 5)
		applyProposal(t, running, createProposal(t, running, governance.FreezeKeys(keys)), 3)
		if index := applyProposal(t, running, unfreeze, 7); index != firstIndex {
			t.Errorf("the replay took effect at index %d, expected the answer %d of its first submission", index, firstIndex)
		}
		requireReplicasRefuse(t, running, createProposal(t, running, governance.UnfreezeKeys(keys)).Proposal, unfreeze.approvals)
		requireSignRefusal(t, running.Client, cluster.NewRequest(2), client.CodeForbidden)
	})

	t.Run("ApprovalsOfAnotherClusterAreRefused", func(t *testing.T) {
		// The other cluster has the same operators and differs only in its origin.
		other := *running.Genesis
		other.Origin += "-other"
		proposal, err := governance.NewProposal(&other, time.Now().Add(time.Hour), governance.FreezeKeys([]string{"key-0"}))
		cluster.RequireNoError(t, err)
		approvals, err := running.ApproveProposal(proposal, protocol.AllParties)
		cluster.RequireNoError(t, err)
		_, err = governance.VerifyApprovals(&other, proposal.Bytes, approvals)
		cluster.RequireNoError(t, err)
		requireReplicasRefuse(t, running, proposal, approvals)
		running.Sign(t, cluster.NewRequest(0))
	})

	t.Run("RotationAndRevocation", func(t *testing.T) {
		newKey := protocoltest.DeriveKey("merchant's second key")
		applyProposal(t, running, createProposalAfter(t, running, 0, governance.RotateSubmitter("merchant", protocoltest.GetPublicKey(newKey))), 5)
		merchant := newMerchantClient(newKey)
		if _, refusal := signRequest(t, merchant, cluster.NewRequest(1)); refusal != nil {
			t.Fatalf("signing with the rotated key: %v", refusal)
		}
		requireSignRefusal(t, newMerchantClient(merchantKey), cluster.NewRequest(1), client.CodeForbidden)
		applyProposal(t, running, createProposal(t, running, governance.RevokeSubmitter("merchant")), 3)
		requireSignRefusal(t, merchant, cluster.NewRequest(1), client.CodeForbidden)
	})
	auditLog(t, running.Endpoint)
}
