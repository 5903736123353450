// Package startup starts many clients at the same moment, on the reference network.
package startup

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/packetnet"
	"github.com/purlane/custody/test/suite"
)

const (
	clientsPerSubmitter = 10
	keyCount            = 2000
	// hostVariable makes this program the host of one submitter's clients. It holds a hostPlan.
	hostVariable = "CUSTODY_TEST_HOST"
	// observationTime is how long a client keeps checking its readiness after its first receipt.
	observationTime = 10 * time.Second
	pollInterval    = 100 * time.Millisecond
)

var (
	submitterCount = flag.Int("submitters", 4, "number of submitters, each with 10 clients")
	burstSize      = flag.Int("burst", 25, "BurstSize of each client")
	listsKeys      = flag.Bool("list-keys", false, "first list the keys in the public log, as the load generator does")
)

type hostPlan struct {
	GatewayConfigFile, SubmitterID string
	StartAt                        time.Time
}

// clientReport has times after hostPlan.StartAt.
type clientReport struct {
	ListedAt, ReadyAt, SignedAt time.Duration
	// WasInterrupted means that CheckReady failed while the host lacked CPU time, which it gets at the lowest priority.
	WasInterrupted bool
	Error          string
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(hostVariable); encoded == "" {
		cluster.Main(m)
	} else if err := runHost(encoded); err != nil {
		log.Fatal(err)
	}
}

func runHost(encodedPlan string) error {
	flag.Parse()
	var plan hostPlan
	if err := json.Unmarshal([]byte(encodedPlan), &plan); err != nil {
		return err
	}
	gatewayConfig, err := config.LoadGateway(plan.GatewayConfigFile)
	if err != nil {
		return err
	}
	configuration := gateway.NewClientConfig(gatewayConfig)
	configuration.SubmitterID, configuration.SubmitterKey = plan.SubmitterID, protocoltest.DeriveKey(plan.SubmitterID)
	configuration.BurstSize = *burstSize
	time.Sleep(time.Until(plan.StartAt))
	reports := make([]clientReport, clientsPerSubmitter)
	var clients sync.WaitGroup
	for index := range reports {
		clients.Go(func() {
			if err := runClient(configuration, plan.StartAt, &reports[index]); err != nil {
				reports[index].Error = err.Error()
			}
		})
	}
	clients.Wait()
	return json.NewEncoder(os.Stdout).Encode(reports)
}

// runClient leaves its client connected until the process exits.
func runClient(configuration client.Config, startAt time.Time, report *clientReport) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if *listsKeys {
		keyIDs, err := loadgen.ListKeyIDs(ctx, assert.RequireValue(receipt.ParsePolicy(configuration.Policy)), keyCount)
		if len(keyIDs) != keyCount {
			return errors.Join(fmt.Errorf("listed %d keys, expected %d", len(keyIDs), keyCount), err)
		}
	}
	report.ListedAt = time.Since(startAt)
	sdk, err := client.New(configuration)
	if err != nil {
		return err
	}
	if err := waitUntilReady(ctx, sdk); err != nil {
		return err
	}
	report.ReadyAt = time.Since(startAt)
	if _, err := sdk.Sign(ctx, cluster.NewRequest(keyCount-1)); err != nil {
		return err
	}
	report.SignedAt = time.Since(startAt)
	if err := observeReadiness(sdk, report); err != nil {
		return err
	}
	return waitUntilReady(ctx, sdk)
}

// observeReadiness fails if the client is not ready although this process has had CPU time for as long as an answer is valid.
func observeReadiness(sdk *client.Client, report *clientReport) error {
	startTime := time.Now()
	for starvedAt := startTime; time.Since(startTime) < observationTime; {
		sleptAt := time.Now()
		time.Sleep(pollInterval)
		err := sdk.CheckReady()
		if time.Since(sleptAt) > 2*pollInterval {
			starvedAt = time.Now()
		}
		if err != nil && time.Since(starvedAt) > health.ResponseTimeout {
			return fmt.Errorf("no longer ready: %w", err)
		}
		report.WasInterrupted = report.WasInterrupted || err != nil
	}
	return nil
}

func waitUntilReady(ctx context.Context, sdk *client.Client) error {
	for ; !sdk.IsReady(); time.Sleep(25 * time.Millisecond) {
		if ctx.Err() != nil {
			return fmt.Errorf("not ready: %w", sdk.CheckReady())
		}
	}
	return nil
}

func addSubmitters(t *testing.T, running *cluster.Cluster) (submitterIDs []string) {
	var operations []governance.Operation
	for index := range *submitterCount {
		id := fmt.Sprintf("submitter-%d", index)
		publicKey := protocoltest.DeriveKey(id).Public().(ed25519.PublicKey)
		operations = append(operations, governance.AddSubmitter(id, publicKey), governance.GrantKeys(id, []string{fmt.Sprintf("key-{0..%d}", keyCount-1)}))
		submitterIDs = append(submitterIDs, id)
	}
	for part := range slices.Chunk(operations, 10) {
		proposal := assert.RequireValue(governance.NewProposal(running.Genesis, time.Now().Add(time.Hour), part...))
		approvals := assert.RequireValue(running.ApproveProposal(proposal, protocol.AllParties))
		cluster.RequireNoError(t, submit.Submit(t.Context(), running.Genesis, proposal, approvals))
	}
	return submitterIDs
}

// runHosts starts one process for each submitter, since all clients together can exceed the descriptor limit of one.
func runHosts(t *testing.T, gatewayConfigFile string, submitterIDs []string) []clientReport {
	reports, startAt := make([][]clientReport, len(submitterIDs)), time.Now().Add(3*time.Second)
	var hosts sync.WaitGroup
	for index, id := range submitterIDs {
		// The hosts stand for other machines, so they must not take the CPU time of the emulator, whose packets would then wait for seconds.
		host := exec.CommandContext(t.Context(), "nice", slices.Concat([]string{"-n", "19"}, os.Args)...)
		plan := assert.RequireValue(json.Marshal(hostPlan{gatewayConfigFile, id, startAt}))
		host.Env, host.Stderr = append(host.Environ(), hostVariable+"="+string(plan)), os.Stderr
		hosts.Go(func() {
			output, err := host.Output()
			if err := errors.Join(err, json.Unmarshal(output, &reports[index])); err != nil {
				t.Errorf("host of %s: %v", id, err)
			}
		})
	}
	hosts.Wait()
	return slices.Concat(reports...)
}

func TestClientsThatStartTogetherBecomeReadyAndSign(t *testing.T) {
	suite.RequireFull(t)
	if !packetnet.IsInNamespace() {
		if err := packetnet.CheckSupport(); err != nil {
			t.Skip(err)
		}
		cluster.RunInParallelUnderLoad(t)
		command := packetnet.NewNamespaceCommand(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v",
			fmt.Sprint("-submitters=", *submitterCount), fmt.Sprint("-burst=", *burstSize), fmt.Sprint("-list-keys=", *listsKeys))
		command.Env = append(command.Env, cluster.BinaryVariable+"="+cluster.GetBinary(t))
		command.Stdout, command.Stderr = t.Output(), t.Output()
		cluster.RequireNoError(t, command.Run())
		return
	}
	t.Cleanup(assert.RequireValue(packetnet.Start(packetnet.Reference)).Close)
	running := cluster.Start(t, devnet.Options{KeyCount: keyCount, GetLinkHost: packetnet.GetLinkHost})
	var listTimes, readyTimes, signTimes []time.Duration
	countByProblem, interruptedCount := make(map[string]int), 0
	for _, report := range runHosts(t, running.Manifest.Gateway.ConfigFile, addSubmitters(t, running)) {
		switch {
		case report.Error != "":
			countByProblem[fmt.Sprintf("%.70s", report.Error)]++
			continue
		case report.WasInterrupted:
			interruptedCount++
		}
		listTimes, readyTimes, signTimes = append(listTimes, report.ListedAt), append(readyTimes, report.ReadyAt), append(signTimes, report.SignedAt)
	}
	t.Logf("%d clients signed; keys listed: %s; ready: %s; first receipt: %s", len(signTimes), describeTimes(listTimes), describeTimes(readyTimes), describeTimes(signTimes))
	t.Logf("%d clients were briefly not ready while their host lacked CPU time", interruptedCount)
	for problem, count := range countByProblem {
		t.Errorf("%d clients: %s", count, problem)
	}
}

func describeTimes(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	return fmt.Sprintf("median %.2f s, last %.2f s", times[len(times)/2].Seconds(), times[len(times)-1].Seconds())
}
