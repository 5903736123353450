package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/frameclient"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// sdkVerifyFraction is the share of receipts that is verified a second time when
// the SDK in this process has verified them all.
const sdkVerifyFraction = 0.01

type benchCommand struct {
	Dir        string `help:"Directory of a running dev cluster." xor:"target" required:"" placeholder:"DIR"`
	Config     string `help:"Gateway configuration file of a test cluster." xor:"target" required:"" placeholder:"FILE"`
	Via        string `help:"Send through the SDK in this process or through the gateway: sdk or gateway." enum:"sdk,gateway" default:"sdk"`
	GatewayURL string `name:"gateway" help:"Gateway URL; implies --via gateway. Default: the configured listen address." placeholder:"URL"`
	Frames     bool   `help:"Send single calls to an https gateway as HTTP/2 frames, without net/http, to overload it with less CPU; implies --via gateway."`

	Clients    int `help:"SDK clients in this process, which start together and share the rate." default:"1"`
	Submitters int `help:"Divide the clients among this many new submitters of the dev cluster, instead of using the gateway's. Each may have 32 clients. Needs --dir." placeholder:"COUNT"`

	Rate        float64       `help:"Requests per second." default:"12000"`
	Duration    time.Duration `help:"Length of the schedule." default:"10s"`
	Batch       int           `help:"Requests per call." default:"1"`
	Keys        int           `help:"Use at most this many keys, with Zipf-distributed traffic; 1 gives one hot key." default:"2000"`
	DerivedKeys int           `help:"Use the keys merchant-0 to merchant-<COUNT-1> of 'custody dev --derived-keys' instead, with the same distribution." placeholder:"COUNT"`
	MessageSize int           `help:"Mean of the log-normal message sizes, in bytes." default:"300"`
	Payouts     bool          `help:"Send payout messages of about 250 bytes instead of random bytes."`
	Private     bool          `help:"Send private payouts. Through a gateway they go to /v1/payouts, unless --frames is set."`
	UUIDs       bool          `name:"uuids" help:"Use random UUIDs as request IDs and, with --payouts, varied names, IBANs and references."`
	Timeout     time.Duration `help:"End an attempt after this time, and repeat each call that has no definitive answer." placeholder:"DURATION"`
	RetryDelay  time.Duration `help:"With --timeout, the time between two attempts, unless Retry-After is longer." default:"1s"`
	Backoff     bool          `help:"Instead of --retry-delay, wait a random time up to a limit that doubles from 1s to 4s."`
	Retries     float64       `help:"Fraction of requests that repeat an acknowledged request." placeholder:"FRACTION"`
	Lookups     bool          `help:"Fetch the receipts of the retries by ID instead of sending them again. Needs --batch 1."`
	History     int           `help:"Log this many requests before the schedule starts. Retries and conflicts draw from that many of the latest, instead of 4,096." placeholder:"COUNT"`
	Conflicts   float64       `help:"Fraction of requests that reuse an acknowledged ID for another message." placeholder:"FRACTION"`
	Seed        uint64        `help:"Seed of the keys and messages. Request IDs are always fresh." default:"1"`

	VerifyAll    bool     `help:"Verify every receipt independently of the SDK, instead of 1%. Always on through the gateway."`
	ReplicaAdmin []string `help:"Admin URLs of the replicas, for CPU and memory figures." placeholder:"URL"`
	SignerAdmin  []string `help:"Admin URLs of the signers, for CPU and memory figures." placeholder:"URL"`
	JSON         bool     `help:"Print the report as JSON, with a per-second series."`
}

func (c *benchCommand) Run(ctx context.Context, logger *slog.Logger) error {
	heap.ConfigureBenchCollector()
	if c.GatewayURL != "" || c.Frames {
		c.Via = "gateway"
	}
	if err := c.checkClientFlags(); err != nil {
		return err
	}
	options := loadgen.Options{
		Rate: c.Rate, Duration: c.Duration, BatchSize: c.Batch, MeanMessageSize: c.MessageSize, SendsPayouts: c.Payouts,
		UsesUUIDs: c.UUIDs, CallTimeout: c.Timeout, RetryDelay: c.RetryDelay, BacksOff: c.Backoff,
		RetryFraction: c.Retries, RetriesByLookup: c.Lookups, HistorySize: c.History, ConflictFraction: c.Conflicts, Seed: c.Seed, VerifyFraction: 1,
	}
	var manifest *devnet.Manifest
	if c.Dir != "" {
		var err error
		if manifest, err = devnet.LoadManifest(c.Dir); err != nil {
			return err
		}
		c.Config = manifest.Gateway.ConfigFile
	}
	options.Processes = c.listProcesses(manifest)
	configuration, err := config.LoadGateway(c.Config)
	if err != nil {
		return err
	}
	policy, err := receipt.ParsePolicy(configuration.Policy)
	if err != nil {
		return err
	}
	options.Verifier = logclient.NewFollowingVerifier(ctx, policy)
	if c.DerivedKeys != 0 {
		options.KeyPrefix, options.KeyCount = devnet.NamespacePrefix, c.DerivedKeys
	} else if options.KeyIDs, err = loadgen.ListKeyIDs(ctx, policy, c.Keys); err != nil {
		return err
	}
	if c.Private {
		options.PrivateFraction = 1
	}

	if c.Via == "gateway" {
		target := gatewayclient.New(c.getGatewayURL(configuration), configuration.Token)
		defer target.Close()
		options.Target = target
		if c.Private && !c.Frames {
			if len(configuration.BlindingSecrets) == 0 {
				return fmt.Errorf("--private needs the gateway's blinding secret to check its receipts, but %s has none", c.Config)
			}
			options.PayoutTarget, options.BlindingSecret = target, &configuration.BlindingSecrets[0]
		}
		if err := loadgen.CheckTarget(ctx, target); err != nil {
			return err
		}
	} else {
		clientConfig := gateway.NewClientConfig(configuration)
		clientConfig.Logger = logger
		clientConfigs, err := c.listClientConfigs(ctx, clientConfig, manifest)
		if err != nil {
			return err
		}
		registry := prometheus.NewRegistry()
		options.SDKMetrics = registry
		target, err := loadgen.StartClients(ctx, clientConfigs, c.Clients, registry)
		if err != nil {
			return err
		}
		defer target.Close()
		options.Target = target
		if !c.VerifyAll {
			options.VerifyFraction = sdkVerifyFraction
		}
	}
	if c.Frames {
		target, err := frameclient.Dial(ctx, c.getGatewayURL(configuration), configuration.Token, nil)
		if err != nil {
			return err
		}
		defer target.Close()
		options.AsyncTarget = target
	}
	report, err := loadgen.Run(ctx, options)
	if err != nil {
		return err
	}
	return c.printReport(report)
}

func (c *benchCommand) checkClientFlags() error {
	switch {
	case c.Clients < 1 || c.Submitters < 0 || c.Submitters > c.Clients:
		return fmt.Errorf("--clients is %d and --submitters is %d, expected at least one client, and one for each submitter", c.Clients, c.Submitters)
	case c.Via == "gateway" && (c.Clients > 1 || c.Submitters > 0):
		return errors.New("--clients and --submitters need --via sdk")
	case c.Submitters > 0 && c.Dir == "":
		return errors.New("--submitters needs --dir, whose operators' keys register them")
	}
	return nil
}

// listClientConfigs returns one configuration for each submitter. manifest is nil only without --submitters.
func (c *benchCommand) listClientConfigs(ctx context.Context, base client.Config, manifest *devnet.Manifest) (configs []client.Config, err error) {
	base.BurstSize = max(c.Batch, int(c.Rate/4)/c.Clients)
	if c.Submitters == 0 {
		return []client.Config{base}, nil
	}
	submitters, err := manifest.AddSubmitters(ctx, c.Submitters)
	for _, submitter := range submitters {
		base.SubmitterID, base.SubmitterKey = submitter.ID, submitter.Key
		configs = append(configs, base)
	}
	return configs, err
}

func (c *benchCommand) getGatewayURL(configuration *config.Gateway) string {
	switch {
	case c.GatewayURL != "":
		return c.GatewayURL
	case configuration.TLSCertificateFile != "":
		return "https://" + configuration.ListenAddress
	}
	return "http://" + configuration.ListenAddress
}

// listProcesses prefers the given admin URLs to the PIDs of manifest, which may be nil.
func (c *benchCommand) listProcesses(manifest *devnet.Manifest) (processes []loadgen.Process) {
	for _, adminURL := range c.ReplicaAdmin {
		processes = append(processes, loadgen.Process{Role: loadgen.RoleReplica, AdminURL: adminURL})
	}
	for _, adminURL := range c.SignerAdmin {
		processes = append(processes, loadgen.Process{Role: loadgen.RoleSigner, AdminURL: adminURL})
	}
	if manifest != nil && len(processes) == 0 {
		for _, party := range manifest.Parties {
			for _, process := range party.Processes {
				processes = append(processes, loadgen.Process{Role: process.Role, PID: process.PID})
			}
		}
	}
	if manifest != nil && c.Via == "gateway" && c.GatewayURL == "" {
		processes = append(processes, loadgen.Process{Role: "gateway", PID: manifest.Gateway.PID})
	}
	return append(processes, loadgen.Process{Role: "bench", PID: os.Getpid()})
}

func (c *benchCommand) printReport(report *loadgen.Report) (err error) {
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		err = report.WriteText(os.Stdout)
	}
	switch {
	case report.WrongCount > 0:
		return fmt.Errorf("%d of %d answers were wrong", report.WrongCount, report.RequestCount)
	case report.ReceiptCount == 0:
		return errors.New("no request got a receipt")
	}
	return err
}
