package submit_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

var (
	applied  = &wire.Outcome{ProposalIndex: 42, ProposalEntry: []byte("entry")}
	rejected = &wire.Outcome{Refusals: []*wire.Refusal{{Code: wire.Refusal_CODE_REJECTED, Detail: "no such key"}}}
)

// submitToMocks submits to replicas that give answer's outcome, or a failure for nil.
func submitToMocks(ctx context.Context, t *testing.T, approvalCount int, answer func(party protocol.PartyID, attempt int32) *wire.Outcome) (uint64, error) {
	return submitInMockedEpoch(ctx, t, approvalCount, answer, func(genesis *protocol.Membership) *protocol.Membership { return genesis })
}

func submitInMockedEpoch(ctx context.Context, t *testing.T, approvalCount int, answer func(party protocol.PartyID, attempt int32) *wire.Outcome,
	getLatest func(genesis *protocol.Membership) *protocol.Membership,
) (uint64, error) {
	return submitWithEnvelopeHandler(ctx, t, approvalCount, func(party protocol.PartyID, attempt int32, _ []byte) *wire.Outcome { return answer(party, attempt) }, getLatest)
}

func submitWithEnvelopeHandler(ctx context.Context, t *testing.T, approvalCount int, answer func(party protocol.PartyID, attempt int32, envelope []byte) *wire.Outcome,
	getLatest func(genesis *protocol.Membership) *protocol.Membership,
) (uint64, error) {
	genesis, proposal, approvals := startMocks(t, answer, getLatest)
	return submit.SubmitAndGetIndex(ctx, getLatest(genesis), proposal, approvals[:approvalCount])
}

func startMocks(t *testing.T, answer func(party protocol.PartyID, attempt int32, envelope []byte) *wire.Outcome,
	getLatest func(genesis *protocol.Membership) *protocol.Membership,
) (*protocol.Membership, *governance.Proposal, []governance.Approval) {
	return startMocksFor(t, governance.FreezeKeys([]string{"a"}), answer, getLatest)
}

func startMocksFor(t *testing.T, operation governance.Operation, answer func(party protocol.PartyID, attempt int32, envelope []byte) *wire.Outcome,
	getLatest func(genesis *protocol.Membership) *protocol.Membership,
) (*protocol.Membership, *governance.Proposal, []governance.Approval) {
	cluster := protocoltest.NewCluster("example.com/submit")
	proposal, err := governance.NewProposal(cluster.Genesis, time.Now().Add(time.Hour), operation)
	if err != nil {
		t.Fatal(err)
	}
	var approvals []governance.Approval
	epoch := getLatest(cluster.Genesis).Epoch
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, party := range protocol.AllParties.ListMembers() {
		approvals = append(approvals, proposal.Approve(party, cluster.Secrets(party).OperatorKey))
		listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
		identity, identityErr := transport.NewIdentity(cluster.Secrets(party).ReplicaKey)
		if err := errors.Join(listenErr, identityErr); err != nil {
			t.Fatal(err)
		}
		cluster.Genesis.GetParty(party).Address = listener.Addr().String()
		var attempts atomic.Int32
		handle := func(conn *transport.Conn) {
			var request wire.ClientRequest
			for conn.Receive(&request) == nil {
				response := &wire.ClientResponse{Body: &wire.ClientResponse_Failure{Failure: &wire.Failure{Detail: "recovering"}}}
				if outcome := answer(party, attempts.Add(1), request.GetSubmit().GetEnvelope()); outcome != nil {
					response.Body = &wire.ClientResponse_Outcome{Outcome: outcome}
				}
				conn.Send(response)
			}
		}
		servers.Go(func() {
			identity.BindToEpoch(epoch, nil).Serve(t.Context(), listener, slog.New(slog.DiscardHandler), func(transport.Lane, ed25519.PublicKey) bool { return true }, handle)
		})
	}
	return cluster.Genesis, proposal, approvals
}

func TestTwoFalseAnswersDoNotDecide(t *testing.T) {
	for _, test := range []struct{ honest, faulty *wire.Outcome }{{applied, rejected}, {rejected, applied}} {
		index, err := submitToMocks(t.Context(), t, 3, func(party protocol.PartyID, attempt int32) *wire.Outcome {
			switch {
			case party <= protocol.MaxFaulty:
				return test.faulty
			case party <= protocol.Quorum && attempt > 2:
				return test.honest
			}
			return nil
		})
		if rejection, isRejected := errors.AsType[*submit.RejectedError](err); test.honest == applied && (err != nil || index != 42) ||
			test.honest == rejected && (!isRejected || rejection.Detail != "no such key") {
			t.Errorf("index is %d and error is %v, expected %v", index, err, test.honest)
		}
	}
}

// The delay stands for the upload of seven copies over a slow link.
func TestAttemptForALargeProposalOutlastsItsUpload(t *testing.T) {
	t.Parallel()
	genesis, _, _ := startMocks(t, func(protocol.PartyID, int32, []byte) *wire.Outcome {
		time.Sleep(4 * time.Second)
		return applied
	}, func(genesis *protocol.Membership) *protocol.Membership { return genesis })
	keyIDs := make([]string, 10_000)
	for i := range keyIDs {
		keyIDs[i] = fmt.Sprintf("key-%040d-x", i)
	}
	proposal := assert.RequireValue(governance.NewProposal(genesis, time.Now().Add(time.Hour), governance.FreezeKeys(keyIDs)))
	var approvals []governance.Approval
	for _, party := range protocol.AllParties.ListMembers() {
		approvals = append(approvals, proposal.Approve(party, protocoltest.NewCluster(genesis.Origin).Secrets(party).OperatorKey))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	assert.RequireNoError(t, submit.Submit(ctx, genesis, proposal, approvals))
}

func TestOutcomeIsUnknownWithTwoAnswers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := submitToMocks(ctx, t, 3, func(party protocol.PartyID, attempt int32) *wire.Outcome {
		if attempt == 4 {
			cancel()
		}
		if party <= protocol.MaxFaulty {
			return applied
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "outcome is unknown") {
		t.Fatalf("error is %v", err)
	}
}

func TestTooFewApprovalsAreNotSent(t *testing.T) {
	_, err := submitToMocks(t.Context(), t, 2, func(protocol.PartyID, int32) *wire.Outcome { return applied })
	if err == nil || !strings.Contains(err.Error(), "has 2 approvals") {
		t.Fatalf("error is %v", err)
	}
}

func rotateOperatorKey(genesis *protocol.Membership) *protocol.Membership {
	next := genesis.NewSuccessor(&genesis.Parties)
	next.Parties[2].OperatorKey = protocoltest.GetPublicKey(protocoltest.DeriveKey("next"))
	return next
}

func TestApprovalsOfARetiredKeyOnlyAskForTheDecision(t *testing.T) {
	index, err := submitInMockedEpoch(t.Context(), t, 3, func(protocol.PartyID, int32) *wire.Outcome { return applied }, rotateOperatorKey)
	if err != nil || index != 42 {
		t.Errorf("index is %d and error is %v, expected 42", index, err)
	}
	invalid := &wire.Outcome{Refusals: []*wire.Refusal{{Code: wire.Refusal_CODE_INVALID_REQUEST}}}
	_, err = submitInMockedEpoch(t.Context(), t, 3, func(protocol.PartyID, int32) *wire.Outcome { return invalid }, rotateOperatorKey)
	if _, isRejected := errors.AsType[*submit.RejectedError](err); err == nil || isRejected || !strings.Contains(err.Error(), "approval of party-3") {
		t.Errorf("error is %v, expected one that names the approval and is no rejection", err)
	}
}

func TestEnvelopeOmitsTheApprovalOfARetiredKey(t *testing.T) {
	genesis := protocoltest.NewCluster("example.com/submit").Genesis
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	index, err := submitWithEnvelopeHandler(ctx, t, 4, func(_ protocol.PartyID, _ int32, data []byte) *wire.Outcome {
		envelope, err := protocol.ParseEnvelope(data)
		if err == nil {
			_, err = governance.ParseBody(rotateOperatorKey(genesis), envelope.Body, nil)
		}
		if err != nil {
			return &wire.Outcome{Refusals: []*wire.Refusal{{Code: wire.Refusal_CODE_INVALID_REQUEST}}}
		}
		return applied
	}, rotateOperatorKey)
	if err != nil || index != 42 {
		t.Errorf("index is %d and error is %v, expected 42", index, err)
	}
}

func TestSubmitToleratesClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{-13 * time.Second, -8 * time.Second, 13 * time.Second} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		_, err := submitWithEnvelopeHandler(ctx, t, 3, func(_ protocol.PartyID, _ int32, data []byte) *wire.Outcome {
			if envelope, err := protocol.ParseEnvelope(data); err == nil {
				lifetime := time.Until(time.UnixMilli(int64(envelope.NotAfterMS))) + offset
				if lifetime >= protocol.MaxClockSkew*3/2 && lifetime <= protocol.MaxEnvelopeLifetime {
					return applied
				}
			}
			return &wire.Outcome{Refusals: []*wire.Refusal{{Detail: "not_after is out of range"}}}
		}, func(genesis *protocol.Membership) *protocol.Membership { return genesis })
		cancel()
		if err != nil {
			t.Fatalf("clock offset %s: %v", offset, err)
		}
	}
}

func TestRefusedLifetimeNamesTheClock(t *testing.T) {
	for detail, isClockNamed := range map[string]bool{"its not_after is too close to have it ordered": true, "the submitter is unknown": false} {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := submitToMocks(ctx, t, 3, func(_ protocol.PartyID, attempt int32) *wire.Outcome {
			if attempt > 2 {
				cancel()
			}
			return &wire.Outcome{Refusals: []*wire.Refusal{{Detail: detail}}}
		})
		cancel()
		if err == nil || strings.Contains(err.Error(), "this machine's clock") != isClockNamed {
			t.Errorf("the error for the refusal %q is %v, expected it to name the clock: %t", detail, err, isClockNamed)
		}
	}
}
