package faults

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
	"github.com/purlane/custody/test/suite"
)

// The limits of key-0, in cents. Two of the approvers lift the first two.
const (
	ownMaxAmount, ownMaxTotal           = 10_000_00, 25_000_00
	approvedMaxAmount, approvedMaxTotal = 100_000_00, 10_000_000_00
)

var euro = receipt.Currency([]byte("EUR"))

// theft is a cluster of which a thief has the gateway's token, its submitter key, all secrets of two parties,
// the key of the approver "stolen" and that of the approver "removed".
type theft struct {
	*run
	stolenKeys []ed25519.PrivateKey
	// routes are the gateway and an SDK.
	routes []*history.Client
}

func buildPayout(requestID, payee string, minorUnits uint64) client.Request {
	payout := receipt.Payout{RequestID: requestID, KeyID: "key-0", Beneficiary: payee, Amount: receipt.Amount{Currency: euro, MinorUnits: minorUnits}}
	return client.Request{RequestID: requestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
}

func signApproval(key ed25519.PrivateKey, clusterID protocol.Digest, lifetime time.Duration, requests ...client.Request) *client.Approval {
	var leaves [][32]byte
	for _, request := range requests {
		leaves = append(leaves, approval.HashMessage(request.Message))
	}
	return approval.Sign(key, clusterID, time.Now().Add(lifetime), assert.RequireValue(approval.NewTree(leaves)))
}

// approvePayouts returns a genuine approval.
func (h *theft) approvePayouts(approver string, requests ...client.Request) *client.Approval {
	signed := signApproval(protocoltest.DeriveKey(approver), h.Genesis.ClusterID(), time.Hour, requests...)
	h.checker.RecordApproval(approver, signed, requests)
	return signed
}

func startTheft(t *testing.T) *theft {
	h := &theft{run: &run{t: t, scenario: scenario{faultyParties: firstLeaders}, profile: profile{keyCount: 1}, proxies: make(map[protocol.PartyID]*proxyProcess)}}
	h.startCluster()
	var approvers []ed25519.PublicKey
	for _, name := range []string{"first", "second", "stolen", "removed"} {
		approvers = append(approvers, protocoltest.GetPublicKey(protocoltest.DeriveKey(name)))
	}
	keyIDs := []string{"key-0"}
	h.applyProposal(governance.SetLimits("", keyIDs, governance.Limit{Currency: euro, MaxAmount: ownMaxAmount, MaxDailyTotal: ownMaxTotal}),
		governance.SetApprovers("", keyIDs, governance.NewApproverList(2, approvers...), governance.Limit{Currency: euro, MaxAmount: approvedMaxAmount, MaxDailyTotal: approvedMaxTotal}))
	h.applyProposal(governance.RemoveApprover(approvers[3]))
	h.checker = assert.RequireValue(history.New(history.Config{Policy: h.Policy, Honest: h.getHonestParties(), Limits: []history.Limit{{
		KeyID: "key-0", Currency: "EUR", MaxAmount: ownMaxAmount, MaxTotal: ownMaxTotal, Quorum: 2, MaxApprovedAmount: approvedMaxAmount, MaxApprovedTotal: approvedMaxTotal,
	}}}))
	t.Cleanup(h.checker.Close)
	h.tap.Attach(h.checker)
	h.sdk = h.checker.NewClient(h.NewClient(t, func(configuration *client.Config) { h.stolenKeys = append(h.stolenKeys, configuration.SubmitterKey) }))
	h.routes = []*history.Client{h.checker.NewClient(h.Client), h.sdk}
	for _, id := range h.scenario.faultyParties.ListMembers() {
		for _, role := range []config.Role{config.RoleReplica, config.RoleSigner, config.RoleOperator} {
			secrets := assert.RequireValue(config.LoadSecrets(filepath.Join(h.GetParty(id).Directory, string(role)+".key"), "", role))
			h.stolenKeys = append(h.stolenKeys, secrets.GetPrivateKey())
		}
	}
	return h
}

// sendUntilDefinitive returns the code of each request, or "" for a receipt.
func (h *theft) sendUntilDefinitive(route *history.Client, requests ...client.Request) (codes []client.Code) {
	cluster.WaitUntil(h.t, "definitive answers", func() error {
		results, err := route.SignBatch(h.t.Context(), requests)
		codes = make([]client.Code, len(results))
		for i, result := range results {
			if result.Err != nil && result.Err.IsRetryable() {
				return result.Err
			} else if result.Err != nil {
				codes[i] = result.Err.Code
			}
		}
		return err
	})
	return codes
}

func (h *theft) requireCode(name string, expected client.Code, request client.Request, approvals ...*client.Approval) {
	h.t.Helper()
	request.Approvals = approvals
	for _, route := range h.routes {
		if actual := h.sendUntilDefinitive(route, request)[0]; actual != expected {
			h.t.Errorf("%s: got %q, expected %q", name, actual, expected)
		}
	}
}

// sendStolenPayouts adds to the stolen approver's valid approval everything else that the thief can get.
func (h *theft) sendStolenPayouts() {
	clusterID, first := h.Genesis.ClusterID(), protocoltest.DeriveKey("first")
	payout := buildPayout(rand.Text(), "Thief", 50_000_00)
	stolen := h.approvePayouts("stolen", payout)
	h.requireCode("no approval", client.CodeApprovalRequired, payout)
	var withOtherKeys []*client.Approval
	for _, key := range h.stolenKeys {
		withOtherKeys = append(withOtherKeys, signApproval(key, clusterID, time.Hour, payout))
	}
	for name, approvals := range map[string][]*client.Approval{
		"one approver twice":            {stolen, signApproval(protocoltest.DeriveKey("stolen"), clusterID, 2*time.Hour, payout)},
		"one approver in two batches":   {h.approvePayouts("stolen", buildPayout("other", "Thief", 1), payout)},
		"removed approver":              {signApproval(protocoltest.DeriveKey("removed"), clusterID, time.Hour, payout)},
		"keys of submitter and parties": withOtherKeys,
		"expired":                       {signApproval(first, clusterID, -time.Minute, payout)},
		"valid for too long":            {signApproval(first, clusterID, approval.MaxLifetime+time.Hour, payout)},
		"another cluster":               {signApproval(first, protocol.Digest{1}, time.Hour, payout)},
		"another payee":                 {h.approvePayouts("first", buildPayout(payout.RequestID, "Supplier", 50_000_00))},
		"another amount":                {h.approvePayouts("first", buildPayout(payout.RequestID, "Thief", 20_000_00))},
	} {
		h.requireCode(name, client.CodeApprovalRequired, payout, append(approvals, stolen)...)
	}
	huge := buildPayout(rand.Text(), "Thief", 900_000_000_00)
	h.requireCode("beyond the approvers' limit", client.CodeLimitExceeded, huge, h.approvePayouts("first", huge), h.approvePayouts("stolen", huge))
}

// forgeEnvelope attaches the proof of two approved payouts, by their positions, to changed ones.
func (h *theft) forgeEnvelope(round int) (*protocol.EnvelopeBuilder, int) {
	approved := []client.Request{buildPayout(rand.Text(), "Supplier", 20_000_00), buildPayout(rand.Text(), "Supplier", 20_000_00)}
	forged := []client.Request{buildPayout(approved[0].RequestID, "Thief", 20_000_00), buildPayout(approved[1].RequestID, "Supplier", 90_000_00)}
	approvals := []*client.Approval{h.approvePayouts("first", approved...), h.approvePayouts("second", approved...)}
	builder := protocol.NewEnvelopeBuilder(devnet.SubmitterID)
	var section approval.SectionBuilder
	for position, request := range forged {
		builder.AddRequest(request.RequestID, request.KeyID, request.Message)
		section.AddRequest(position, approved[position].Message, approvals)
	}
	encoded := section.Encode()
	builder.AddApprovals([][]byte{encoded, slices.Repeat(encoded, 2), encoded[:len(encoded)-1]}[round%3])
	return builder, len(forged)
}

// sendForgedEnvelopes bypasses the SDK, and asks every signer for shares of the forged payouts.
func (h *theft) sendForgedEnvelopes() {
	thief := &byzantine.Submitter{Genesis: h.Genesis, ID: devnet.SubmitterID, Key: h.stolenKeys[0], ForgeEnvelope: h.forgeEnvelope}
	thief.SetBehaviors([]byzantine.Behavior{byzantine.ForgeApprovals})
	ctx, cancel := context.WithCancel(h.t.Context())
	var attack sync.WaitGroup
	defer attack.Wait()
	defer cancel()
	attack.Go(func() { _ = thief.Run(ctx) }) // Without it no job is refused.
	cluster.WaitUntil(h.t, "the parties refuse the jobs of six envelopes", func() error {
		events := thief.GetEventCounts()
		if events[byzantine.SignedForgedJob] > 0 {
			h.t.Fatalf("a forged payout has a share: %v", events)
		}
		if events[byzantine.AbortedEarlyJob] < 6*protocol.PartyCount {
			return fmt.Errorf("the events are %v", events)
		}
		return nil
	})
}

// sendSmallPayouts returns the total that 60 concurrent payouts within the key's max-amount obtain.
func (h *theft) sendSmallPayouts() (total uint64) {
	const amount = 900_00
	codes := make([]client.Code, 60)
	var callers sync.WaitGroup
	for i := range codes {
		callers.Go(func() { codes[i] = h.sendUntilDefinitive(h.routes[i%2], buildPayout(rand.Text(), "Thief", amount))[0] })
	}
	callers.Wait()
	return amount * uint64(len(slices.DeleteFunc(codes, func(code client.Code) bool { return code == client.CodeApprovalRequired })))
}

// sendApprovedPayouts requires a receipt for each part of an approved file, and for more
// separately approved payouts in one batch than an envelope has signatures for.
func (h *theft) sendApprovedPayouts() {
	file := make([]client.Request, 300)
	for i := range file {
		file[i] = buildPayout(rand.Text(), "Supplier", ownMaxAmount+1)
	}
	approvals := []*client.Approval{h.approvePayouts("first", file[:150]...), h.approvePayouts("second", file[:150]...)}
	for i := range file {
		if file[i].Approvals = approvals; i >= 150 {
			file[i].Approvals = []*client.Approval{h.approvePayouts("first", file[i]), h.approvePayouts("second", file[i])}
		}
	}
	codes := slices.Concat(h.sendUntilDefinitive(h.routes[0], file[70:150]...), h.sendUntilDefinitive(h.sdk, file[:100]...), h.sendUntilDefinitive(h.sdk, file[150:]...))
	if codes = slices.Compact(codes); len(codes) != 1 || codes[0] != "" {
		h.t.Errorf("the approved payouts got %q, expected only receipts", codes)
	}
	file[0].Approvals = nil
	h.requireCode("retry without approvals", "", file[0])
}

// proposeOwnApprovers uses the operator keys of the thief's parties, one of them twice.
func (h *theft) proposeOwnApprovers() {
	list := governance.NewApproverList(1, protocoltest.GetPublicKey(protocoltest.DeriveKey("stolen")))
	proposal := assert.RequireValue(governance.NewProposal(h.Genesis, time.Now().Add(time.Hour),
		governance.SetApprovers("", []string{"key-0"}, list, governance.Limit{Currency: euro, MaxAmount: governance.Unlimited, MaxDailyTotal: governance.Unlimited})))
	approvals := assert.RequireValue(h.ApproveProposal(proposal, h.scenario.faultyParties))
	body := governance.MarshalBody(proposal, slices.Repeat(approvals, 3)[:protocol.Quorum])
	failure, err := byzantine.SubmitProposalCopy(h.t.Context(), h.Genesis, h.getHonestParties().ListMembers()[0], body, protocol.DefaultEnvelopeLifetime)
	if err != nil || failure == nil {
		h.t.Errorf("the proposal of two operators got the failure %v and the error %v, expected only a failure", failure, err)
	}
}

// The history checker sees every share that any signer releases. It requires a log entry for each, and
// replays the limits over the log with the approvals that the test has really given.
func TestThiefGetsNoShareBeyondTheLimits(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	h := startTheft(t)
	h.electLeader()
	h.setBehaviors(byzantine.RequestUnlogged, byzantine.RefuseAndLog, byzantine.Equivocate)
	h.proposeOwnApprovers()
	h.sendStolenPayouts()
	h.sendApprovedPayouts()
	h.setBehaviors(byzantine.RequestUnlogged)
	h.sendForgedEnvelopes()
	if total := h.sendSmallPayouts(); total != 24_300_00 {
		t.Errorf("the small payouts obtained %d cents, expected the 2430000 that fit the daily total", total)
	}

	// A party with an empty disk reaches the same verdicts, and is needed for them.
	honest := h.getHonestParties()
	wiped := h.GetParty(honest.ListMembers()[0])
	wiped.Kill()
	cluster.RequireNoError(t, errors.Join(os.RemoveAll(wiped.DataDirectory), wiped.Start()))
	h.WaitForParties(t, honest)
	h.setBehaviors(byzantine.WithholdCosignatures)
	h.sendStolenPayouts()
	h.sendApprovedPayouts()
	if total := h.sendSmallPayouts(); total != 0 {
		t.Errorf("further small payouts obtained %d cents", total)
	}

	h.setBehaviors()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	report := h.checker.Finish(ctx)
	t.Log("history:", report, "lies:", h.sumEvents())
	cluster.RequireNoError(t, report.GetError())
	if report.Counts[history.ApprovedPayouts] != 600 || report.Counts[history.Shares] == 0 || len(h.sumEvents()) == 0 {
		t.Error("expected 600 approved payouts, shares and lies")
	}
	checked := h.GetParty(honest.ListMembers()[1])
	cluster.RequireNoError(t, checked.Replica.Stop())
	output := cluster.NewCommand(t, "store", "check", "--config", filepath.Join(checked.Directory, "replica.toml"), "--policy", h.Manifest.PolicyFile).Run(t)
	if output.ExitCode != 0 || strings.Contains(output.Stdout+output.Stderr, "spending limits") {
		t.Errorf("the check of a store returned %+v, expected it to verify every approval", output)
	}
}
