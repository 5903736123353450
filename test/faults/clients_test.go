package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/delayproxy"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
)

const faultySubmitterID = "faulty"

var clientScenarios = []scenario{
	{name: "gateway-killed", inject: (*run).killGatewayDuringBroadcast},
	{name: "gateway-reaches-five", inject: (*run).separateClientsFromLeaders},
	newSubmitterScenario(byzantine.SubmitToLeaderOnly, 0),
	newSubmitterScenario(byzantine.SendUnloggedPackages, 0),
	newSubmitterScenario(byzantine.ReplayCommitments, firstLeaders),
	newSubmitterScenario(byzantine.DrainPools, firstLeaders),
}

func newSubmitterScenario(behavior byzantine.Behavior, accomplices protocol.PartySet) scenario {
	collusion := newCollusion(behavior)
	collusion.faultyParties = accomplices
	return addFaultySubmitter(collusion)
}

func addFaultySubmitter(base scenario) scenario {
	base.hasFaultySubmitter = true
	return base
}

// startSubmitter registers and connects a second submitter, without any behaviour yet.
func (r *run) startSubmitter() {
	key, logged := protocoltest.DeriveKey(faultySubmitterID), cluster.NewRequest(0)
	if !r.hasRegisteredSubmitter {
		r.applyProposal(governance.AddSubmitter(faultySubmitterID, protocoltest.GetPublicKey(key)), governance.GrantKeys(faultySubmitterID, []string{logged.KeyID}))
		r.hasRegisteredSubmitter = true
	}
	r.waitForService(logged)
	r.submitter = byzantine.Submitter{
		Genesis: r.Genesis, ID: faultySubmitterID, Key: key, KeyID: logged.KeyID, LoggedRequestID: logged.RequestID, FaultyParties: r.scenario.faultyParties,
		GetLeader: func() protocol.PartyID { return r.fetchLeader(0) },
		RecordRequest: func(request client.Request) {
			r.checker.RecordCall(history.Call{Request: request, SentAt: time.Now(), CompletedAt: time.Now(), Result: client.Result{Err: &client.Error{Code: client.CodeUnavailable}}})
		},
	}
	var attacker sync.WaitGroup
	attacker.Go(func() {
		if err := r.submitter.Run(r.t.Context()); err != nil {
			r.t.Error(err)
		}
	})
	r.t.Cleanup(attacker.Wait)
}

// separateClientsFromLeaders leaves the leader and its successor to get every envelope from their peers.
func (r *run) separateClientsFromLeaders() {
	parties := r.fetchLeaderPair()
	setBlackholed := func(isBlackholed bool) {
		for _, id := range parties.ListMembers() {
			r.SetBlackholed(devnet.Clients, id, isBlackholed)
			r.SetBlackholed(id, devnet.Clients, isBlackholed)
		}
	}
	setBlackholed(true)
	r.holdFault(0)
	cluster.WaitUntil(r.t, "the SDK loses two connections", func() error { return checkReadyParties(r.gatherSDKMetrics(), protocol.Quorum) })
	r.requireService(0)
	setBlackholed(false)
}

func checkReadyParties(sdkMetrics metrics, expectedCount float64) error {
	if count := sdkMetrics["custody_client_ready_parties"]; count != expectedCount {
		return fmt.Errorf("it has %g ready parties, expected %g", count, expectedCount)
	}
	return nil
}

// killGatewayDuringBroadcast kills the gateway when an envelope has reached only
// the leader, only two other parties, or four parties. A retry must get its receipts.
func (r *run) killGatewayDuringBroadcast() {
	leader := r.fetchLeader(0)
	others := protocol.AllParties.Without(leader).ListMembers()
	originalConfig, err := os.ReadFile(r.Manifest.Gateway.ConfigFile)
	cluster.RequireNoError(r.t, err)
	defer func() {
		cluster.RequireNoError(r.t, errors.Join(os.WriteFile(r.Manifest.Gateway.ConfigFile, originalConfig, 0o600), r.Gateway.Restart()))
	}()
	proxies := r.restartGatewayBehindProxies()
	for _, reached := range [][]protocol.PartyID{{leader}, others[:2], others[:4]} {
		for index, proxy := range proxies {
			proxy.SetBlackholed(delayproxy.Upstream, !slices.Contains(reached, protocol.PartyID(index+1)))
		}
		batch := []client.Request{cluster.NewRequest(0), cluster.NewRequest(1)}
		var call sync.WaitGroup
		call.Go(func() {
			if results, err := r.gateway.SignBatch(r.t.Context(), batch); err == nil && results[0].Err == nil {
				r.t.Errorf("a gateway that reached only %v returned a receipt", reached)
			}
		})
		time.Sleep(r.profile.roundTrip + 100*time.Millisecond)
		r.waitUntilLogged(batch[0])
		r.Gateway.Kill()
		call.Wait()
		for _, proxy := range proxies {
			proxy.Close()
		}
		proxies = r.restartGatewayBehindProxies()
		for position, result := range r.signBatchUntilDefinitive(batch) {
			if result.Err != nil {
				r.t.Fatalf("the retry of a request that had reached %v got error %v", reached, result.Err)
			}
			r.checkReceipt(batch[position], result.Receipt, 0)
		}
		r.holdFaultFor(0, r.profile.faultDuration/6)
	}
}

// waitUntilLogged uses lookups, which submit nothing.
func (r *run) waitUntilLogged(request client.Request) {
	cluster.WaitUntil(r.t, "the partial broadcast is logged", func() error {
		ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
		defer cancel()
		_, err := r.sdk.GetReceipt(ctx, request.RequestID)
		return err
	})
}

// restartGatewayBehindProxies gives the gateway links that the load does not share.
func (r *run) restartGatewayBehindProxies() (proxies [protocol.PartyCount]*delayproxy.Proxy) {
	data, err := os.ReadFile(r.Manifest.Gateway.ConfigFile)
	cluster.RequireNoError(r.t, err)
	var file config.GatewayFile
	cluster.RequireNoError(r.t, toml.Unmarshal(data, &file))
	file.PartyAddresses = make(config.PartyAddresses)
	for index, id := range protocol.AllParties.ListMembers() {
		proxies[index], err = delayproxy.Listen("127.0.0.1:0", r.Genesis.GetParty(id).Address, delayproxy.Bottlenecks{})
		cluster.RequireNoError(r.t, err)
		r.t.Cleanup(proxies[index].Close)
		file.PartyAddresses[id.String()] = proxies[index].GetAddress()
	}
	cluster.RequireNoError(r.t, os.WriteFile(r.Manifest.Gateway.ConfigFile, config.MarshalTOML(&file), 0o600))
	cluster.RequireNoError(r.t, r.Gateway.Restart())
	r.signBatchUntilDefinitive([]client.Request{cluster.NewRequest(0), cluster.NewRequest(1)})
	// A receipt needs only five connections, and the next envelope must reach the selected parties.
	cluster.WaitUntil(r.t, "the gateway reaches all parties", func() error { return checkReadyParties(r.fetchMetrics(r.Gateway), protocol.PartyCount) })
	return proxies
}
