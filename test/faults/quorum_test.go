package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
)

const (
	// promisedResumption runs from the fifth party's catch-up to a receipt.
	promisedResumption = 2 * time.Second
	// offeredEnvelopeCount envelopes of 1 MiB go to one replica without a quorum.
	offeredEnvelopeCount    = 96
	offeredEnvelopeLifetime = 2 * time.Second
	maxMempoolBytes         = 64 << 20
	maxResidentGrowthBytes  = 512 << 20
)

// loseQuorum requires that four parties refuse clearly and keep their memory
// bounded, and that five sign again.
func (r *run) loseQuorum() {
	leader := r.fetchLeader(0)
	leaders, fifth := selectPair(leader, 1), protocol.NewPartySet(getLaterLeader(leader, 2))
	processes := []*devnet.Process{r.Gateway}
	for _, id := range (protocol.AllParties &^ (leaders | fifth)).ListMembers() {
		processes = append(processes, r.GetParty(id).ListProcesses()...)
	}
	residentBytes := make(map[*devnet.Process]float64)
	for _, process := range processes {
		residentBytes[process] = r.readMetric(process, "process_resident_memory_bytes")
	}

	r.KillParties(leaders | fifth)
	start := time.Now()
	r.overfillMempool(getLaterLeader(leader, 3))
	expiry := time.Now().Add(offeredEnvelopeLifetime)
	request := cluster.NewRequest(0)
	r.requireClearRefusals(request)
	time.Sleep(max(r.profile.faultDuration-time.Since(start), time.Until(expiry)))
	for _, process := range processes {
		values := r.fetchMetrics(process)
		growth := int64(values["process_resident_memory_bytes"] - residentBytes[process])
		r.result.figures["resident_growth_mib"] = max(r.result.figures["resident_growth_mib"], growth>>20)
		if size := values["custody_mempool_bytes"]; growth > maxResidentGrowthBytes || size > maxMempoolBytes {
			r.t.Errorf("%s grew by %d bytes and has %g in its mempool, the limits are %d and %d", process.Name, growth, size, maxResidentGrowthBytes, maxMempoolBytes)
		}
	}

	logs := r.FollowLogs(r.t, fifth)
	r.StartParties(r.t, fifth)
	// The last poll without the line is a lower bound of the time of the catch-up.
	caughtUpAfter := time.Now()
	cluster.WaitUntil(r.t, "the fifth party catches up", func() error {
		polledAt := time.Now()
		err := logs.CheckMatch(caughtUpLine)
		if err != nil {
			caughtUpAfter = polledAt
		}
		return err
	})
	r.waitForService(request)
	delay := time.Since(caughtUpAfter)
	r.recordDuration("resumption", delay)
	if r.profile.assertsLatency && delay >= promisedResumption {
		r.t.Errorf("the first receipt came %s after the fifth party had caught up, the promise is under %s", delay, promisedResumption)
	}
	r.holdFaultFor(leaders, r.profile.margin)
	r.StartParties(r.t, leaders)
}

// requireClearRefusals requires that the SDK and the gateway refuse request,
// alone and in a batch, with a retryable code and a reason.
func (r *run) requireClearRefusals(request client.Request) {
	ctx := r.t.Context()
	_, sdkErr := r.sdk.Sign(ctx, request)
	_, gatewayErr := r.gateway.Sign(ctx, request)
	refusals := []*client.Error{client.AsError(sdkErr), client.AsError(gatewayErr)}
	results, err := r.gateway.SignBatch(ctx, []client.Request{request, cluster.NewRequest(1)})
	if len(results) == 0 {
		refusals = append(refusals, client.AsError(err))
	}
	for _, result := range results {
		refusals = append(refusals, result.Err)
	}
	r.t.Log("refusals:", refusals)
	for _, refusal := range refusals {
		if refusal == nil || !refusal.IsRetryable() || refusal.Detail == "" {
			r.t.Errorf("with four parties a call got error %v, expected a retryable code and a detail", refusal)
		}
	}
}

// overfillMempool submits more to party than its mempool may hold, without the
// SDK, which would refuse first. The excess must get a Failure. All expire
// before the quorum is back, so the history checker reports any that is logged.
func (r *run) overfillMempool(party protocol.PartyID) {
	gatewayConfig, err := config.LoadGateway(r.Manifest.Gateway.ConfigFile)
	cluster.RequireNoError(r.t, err)
	submitterKey := gateway.NewClientConfig(gatewayConfig).SubmitterKey
	identity, err := transport.NewIdentity(submitterKey)
	cluster.RequireNoError(r.t, err)
	var conn *transport.Conn
	cluster.WaitUntil(r.t, "a connection to "+party.String(), func() (err error) {
		conn, err = identity.Dial(r.t.Context(), transport.Endpoint{Address: r.Genesis.GetParty(party).Address, Key: r.Genesis.GetParty(party).ReplicaKey}, transport.LaneClient)
		return err
	})
	defer conn.Close()
	defer time.AfterFunc(cluster.Timeout, conn.Close).Stop()

	message := make([]byte, protocol.MaxMessageSize)
	for id := range uint64(offeredEnvelopeCount) {
		builder := protocol.NewEnvelopeBuilder(devnet.SubmitterID)
		for range (1 << 20) / len(message) {
			builder.AddRequest(rand.Text(), devnet.GetKeyID(0), message)
		}
		envelope := builder.Sign(r.Genesis.ClusterID(), time.Now().Add(offeredEnvelopeLifetime), submitterKey)
		cluster.RequireNoError(r.t, conn.SendWait(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{SubmissionId: id + 1, Envelope: envelope}}}))
	}
	// The accepted envelopes wait for the quorum; a third of all cannot be among them.
	for range offeredEnvelopeCount / 3 {
		var response wire.ClientResponse
		if err := conn.Receive(&response); err != nil || response.GetFailure().GetDetail() == "" {
			r.t.Fatal(errors.Join(err, fmt.Errorf("with four parties an envelope got %v, expected a failure with a detail", &response)))
		}
	}
}

func (r *run) killAll() {
	r.KillParties(protocol.AllParties)
	time.Sleep(r.profile.margin)
	r.restartParties(protocol.AllParties)
	start := time.Now()
	r.waitForService(cluster.NewRequest(0))
	r.recordDuration("resumption", time.Since(start))
}

func (r *run) waitForService(request client.Request) {
	cluster.WaitUntil(r.t, "a request is signed again", func() error {
		ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
		defer cancel()
		_, err := r.sdk.Sign(ctx, request)
		return err
	})
}
