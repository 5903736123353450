package upgrade

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

const (
	// overloadBandwidth, in Mbit/s, limits the cluster to less than half of overloadRate, whatever
	// the machine. So either gateway could use all of it.
	overloadBandwidth = 10
	overloadRate      = 8000
	overloadBatchSize = 20
	overloadDuration  = 12 * time.Second
	// minShare is the least part of the receipts that each of two equally loaded gateways must get.
	minShare = 1.0 / 3
)

func TestReleaseGatewayKeepsFairShare(t *testing.T) { checkFairShare(t, lastRelease) }

func TestVersion4GatewayKeepsFairShare(t *testing.T) { checkFairShare(t, version4Release) }

// checkFairShare overloads an upgraded cluster through a gateway of each version, before and after the activation.
func checkFairShare(t *testing.T, from releaseInfo) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	profile := newTestProfile(from)
	profile.usesTap = false
	r := startRun(t, profile)
	r.upgradeAtOnce(protocol.AllParties)
	currentGateway := r.startCurrentGateway()
	r.checkShares(currentGateway)
	r.submitActivation(r.approveActivation(0), protocol.AllParties)
	r.checkShares(currentGateway)
	r.finishRun()
}

// checkKeyCreation creates keyID, and signs with it through the release's gateway.
func (r *run) checkKeyCreation(keyID string) {
	r.logStep("creating %s", keyID)
	r.applyProposal(current, "create-keys", keyID)
	r.applyProposal(current, "grant-keys", devnet.SubmitterID, keyID)
	cluster.WaitUntil(r.t, "a receipt of "+keyID, func() error {
		request := cluster.NewRequest(0)
		request.KeyID = keyID
		_, err := r.releaseGateway.Sign(r.t.Context(), request)
		return err
	})
}

// checkNewRefusals requires that the release's gateway gives a definitive
// answer to each request that the rules refuse from block version 5 on.
func (r *run) checkNewRefusals() {
	signed := cluster.NewRequest(0)
	signed.RequestID = fmt.Sprintf("0b9e3c1e-7a52-4d6f-9c11-%012x", r.random.Uint64()>>16)
	r.signRequest(signed)
	respelled := signed
	respelled.RequestID = strings.ToUpper(signed.RequestID)
	replacement := buildRequest(receipt.Payout{RequestID: "replacement", KeyID: signed.KeyID, Replaces: "never-logged"})

	for expected, request := range map[client.Code]client.Request{client.CodeRequestIDConflict: respelled, client.CodeInvalidRequest: replacement} {
		r.checkRefusal(r.Client, request, expected)
	}
}

// checkRefusal does not record its call, so the history checker reports an entry of request.
func (r *run) checkRefusal(gateway *gatewayclient.Client, request client.Request, expected client.Code) {
	_, refusal := cluster.CallUntilDefinitive(r.t, func(ctx context.Context) (*receipt.Receipt, error) { return gateway.Sign(ctx, request) })
	if refusal == nil || refusal.Code != expected {
		r.t.Errorf("request %q got error %v, expected code %s", request.RequestID, refusal, expected)
	}
}

// startCurrentGateway starts a second gateway with the submitter and the token of the first.
func (r *run) startCurrentGateway() *gatewayclient.Client {
	return r.startGateway(current, "current", func(*config.GatewayFile) {})
}

// startGateway starts a gateway of v with the configuration of the first one, which editFile changes.
func (r *run) startGateway(v version, name string, editFile func(*config.GatewayFile)) *gatewayclient.Client {
	var file config.GatewayFile
	cluster.RequireNoError(r.t, toml.Unmarshal(assert.RequireValue(os.ReadFile(r.Manifest.Gateway.ConfigFile)), &file))
	file.ListenAddress, file.AdminListenAddress = fmt.Sprint("127.0.0.1:", cluster.ReservePorts(r.t)), ""
	editFile(&file)
	configPath := r.getPath("gateway/" + name + ".toml")
	cluster.RequireNoError(r.t, os.WriteFile(configPath, config.MarshalTOML(&file), 0o600))
	process := &devnet.Process{
		Name: name + "-gateway", LogFile: r.getPath("logs/" + name + "-gateway.log"),
		Command: []string{r.getBinary(v), "gateway", "--config", configPath},
	}
	cluster.RequireNoError(r.t, process.Start())
	gateway := gatewayclient.New("http://"+file.ListenAddress, r.Token)
	r.t.Cleanup(func() {
		gateway.Close()
		cluster.RequireNoError(r.t, process.Stop())
	})
	return gateway
}

func (r *run) checkShares(currentGateway loadgen.Target) {
	r.SetBandwidth(overloadBandwidth)
	defer r.SetBandwidth(0)
	stopLoads := r.startLoads(r.Client, currentGateway, overloadRate, overloadBatchSize)
	time.Sleep(overloadDuration)
	reports := stopLoads()
	receiptCount := reports[release].ReceiptCount + reports[current].ReceiptCount
	for v, report := range reports {
		share := float64(report.ReceiptCount) / float64(receiptCount)
		r.logStep("the %s gateway has %.2f of %d receipts, with a p99 of %s", v, share, receiptCount, report.AnsweredP99)
		if share < minShare {
			r.t.Errorf("the %s gateway has %.2f of the receipts, expected at least %.2f", v, share, minShare)
		}
	}
	if reports[release].MissCount+reports[current].MissCount == 0 {
		r.t.Errorf("no request was refused, so %d Mbit/s carry the whole load", overloadBandwidth)
	}
}
