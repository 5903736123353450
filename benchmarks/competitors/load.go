package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/platform/wait"
)

const (
	keyCount      = 2000
	sweepP99Limit = loadgen.Latency(time.Second)
	// sweepGrowth is the factor between rates until one fails, and sweepPrecision
	// is the ratio of the failed to the passed rate at which bisection ends.
	sweepGrowth    = 1.5
	sweepPrecision = 1.07
)

type loadOptions struct {
	Peer        string        `arg:"" help:"cometbft, tessera or vault." enum:"cometbft,tessera,vault"`
	Rate        float64       `help:"Requests per second; the first rate of a sweep." default:"12000"`
	Duration    time.Duration `help:"Length of the schedule, for each rate." default:"10s"`
	Warmup      time.Duration `help:"Unreported load before the first schedule." default:"2s"`
	Sweep       bool          `help:"Find the highest rate with p99 under 1 s."`
	MessageSize int           `help:"Mean of the log-normal message sizes, in bytes." default:"300"`
	Seed        uint64        `help:"Seed of the keys and messages. Request IDs are always fresh." default:"1"`
	Linger      time.Duration `help:"Time for which the client collects requests into one batch." default:"2ms"`
	Submit      string        `help:"Send each batch to all validators, or to one (which needs validator --gossip)." enum:"all,one" default:"all"`
	BatchSize   int           `help:"Requests in a call of Vault." default:"20"`
	AuditDir    string        `help:"Directory on Vault's machine for a file audit log. Without it, Vault records nothing." placeholder:"DIR"`
	Payouts     bool          `help:"Send payouts instead of random messages."`
	JSON        bool          `help:"Print each report as one line of JSON."`
}

type loadCommand struct {
	loadOptions
	Hosts []address `help:"Client addresses of the running validators, or of the one node." required:"" placeholder:"HOST:PORT"`
}

func (c *loadCommand) Run(ctx context.Context) error {
	peer, err := c.connectPeer(ctx, c.Hosts)
	if err != nil {
		return err
	}
	return c.runLoad(ctx, peer, nil)
}

// auditedTarget is a connected peer.
type auditedTarget interface {
	loadgen.Target
	// auditRun returns an error if any answer so far was wrong.
	auditRun(ctx context.Context) error
}

func listKeyIDs() []string {
	keyIDs := make([]string, keyCount)
	for i := range keyIDs {
		keyIDs[i] = fmt.Sprintf("key-%04d", i)
	}
	return keyIDs
}

func (o *loadOptions) connectPeer(ctx context.Context, hosts []address) (auditedTarget, error) {
	if o.Peer != peerCometBFT && len(hosts) != 1 {
		return nil, fmt.Errorf("there are %d hosts, expected 1 for %s", len(hosts), o.Peer)
	}
	if o.Peer == peerVault {
		return connectVault(ctx, hosts[0], listKeyIDs(), o.AuditDir)
	}
	o.BatchSize = 1 // The target merges the calls.
	return o.connectTarget(ctx, hosts)
}

func (o *loadOptions) connectTarget(ctx context.Context, hosts []address) (peer *target, err error) {
	peer = &target{linger: o.Linger, isSubmitToAll: o.Submit == "all", pending: map[digest]*pendingBatch{}}
	if o.Peer == peerCometBFT {
		peer.auditor = &blockAuditor{digests: map[int64]digest{}}
	} else if peer.auditor, err = newLogAuditor(hosts[0].addToPort(1)); err != nil {
		return nil, err
	}
	for _, host := range hosts {
		if err := peer.connectHost(ctx, host); err != nil {
			return nil, err
		}
	}
	return peer, waitUntilDrained(ctx, peer)
}

// waitUntilDrained waits for the answer to a new request, which queues behind
// the backlog of any earlier load.
func waitUntilDrained(ctx context.Context, peer auditedTarget) error {
	deadline := time.Now().Add(connectTimeout)
	for {
		_, err := peer.Sign(ctx, client.Request{RequestID: rand.Text(), KeyID: listKeyIDs()[0], Message: []byte{0}})
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || wait.SleepFor(ctx, pollInterval) != nil {
			return fmt.Errorf("probe request: %w", errors.Join(context.Cause(ctx), err))
		}
	}
}

// measureRate returns an error after any wrong answer.
func (o *loadOptions) measureRate(ctx context.Context, peer auditedTarget, processes []loadgen.Process, rate float64, duration time.Duration) (*loadgen.Report, error) {
	report, err := loadgen.Run(ctx, loadgen.Options{
		Target: peer, Rate: rate, Duration: duration, BatchSize: o.BatchSize, KeyIDs: listKeyIDs(), SendsPayouts: o.Payouts, MeanMessageSize: o.MessageSize, Seed: o.Seed,
		Processes: append([]loadgen.Process{{Role: "bench", PID: os.Getpid()}}, processes...),
	})
	switch {
	case err != nil:
		return nil, err
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case report.WrongCount > 0:
		return nil, fmt.Errorf("%d wrong answers at %.0f/s: %q", report.WrongCount, rate, report.WrongExamples)
	}
	if err := peer.auditRun(ctx); err != nil {
		return nil, fmt.Errorf("audit at %.0f/s: %w", rate, err)
	}
	return report, nil
}

func (o *loadOptions) runLoad(ctx context.Context, peer auditedTarget, processes []loadgen.Process) error {
	if o.Warmup > 0 {
		if _, err := o.measureRate(ctx, peer, nil, o.Rate, o.Warmup); err != nil {
			return err
		}
	}
	reportRate := func(rate float64) (*loadgen.Report, error) {
		if err := waitUntilDrained(ctx, peer); err != nil {
			return nil, err
		}
		report, err := o.measureRate(ctx, peer, processes, rate, o.Duration)
		if err != nil {
			return nil, err
		}
		if o.JSON {
			return report, json.NewEncoder(os.Stdout).Encode(report)
		}
		defer fmt.Println()
		return report, report.WriteText(os.Stdout)
	}
	if !o.Sweep {
		report, err := reportRate(o.Rate)
		if err == nil && report.ReceiptCount == 0 {
			return fmt.Errorf("none of %d requests was answered", report.RequestCount)
		}
		return err
	}
	highestRate, err := findHighestRate(o.Rate, func(rate float64) (bool, error) {
		report, err := reportRate(rate)
		return err == nil && report.P99 < sweepP99Limit, err
	})
	if err != nil {
		return err
	}
	format := "highest rate with p99 under 1 s: %.0f/s\n"
	if o.JSON {
		format = "{\"highest_rate\":%.0f}\n"
	}
	_, err = fmt.Printf(format, highestRate)
	return err
}

// findHighestRate raises the rate from firstRate until testRate fails, and then
// bisects. It returns a rate that passed.
func findHighestRate(firstRate float64, testRate func(rate float64) (bool, error)) (float64, error) {
	passedRate, failedRate := 0.0, math.Inf(1)
	for rate := firstRate; failedRate > passedRate*sweepPrecision; rate = min(passedRate*sweepGrowth, (passedRate+failedRate)/2) {
		hasPassed, err := testRate(rate)
		switch {
		case err != nil:
			return 0, fmt.Errorf("sweep at %.0f/s, after passing %.0f/s: %w", rate, passedRate, err)
		case hasPassed:
			passedRate = rate
		case passedRate == 0:
			return 0, fmt.Errorf("p99 is at least 1 s at the first rate, %.0f/s; lower --rate", rate)
		default:
			failedRate = rate
		}
	}
	return passedRate, nil
}
