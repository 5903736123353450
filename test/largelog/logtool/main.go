// Command logtool builds a long history for a stopped cluster, and supplies the
// parts of a load test on it. Each command can run on a machine of its own.
// The directory is laid out as that of `custody dev`, with the secrets of all parties.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/largelog"
	"github.com/purlane/custody/test/polling"
)

type commands struct {
	Extend  extendCommand  `cmd:"" help:"Append requests to the store of a stopped cluster, and reset its vote logs."`
	Evict   evictCommand   `cmd:"" help:"Keep a party's index and old entries out of the page cache until interrupted."`
	Retry   retryCommand   `cmd:"" help:"Send retries and conflicts of the appended requests, and check each answer."`
	Fork    forkCommand    `cmd:"" help:"Serve a forked checkpoint in front of the public API of party 1 or 2."`
	Monitor monitorCommand `cmd:"" help:"Run 500 monitors, which fetch proofs and must blame exactly parties 1 and 2."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(new(commands), kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

type workloadFlags struct {
	Requests uint64 `required:"" help:"The number of appended requests."`
	Keys     int    `default:"2000" help:"The number of keys, named key-0 onwards."`
	Payouts  bool   `help:"The requests are payouts with random fields and salts, instead of compressible ones."`
}

func (f *workloadFlags) getWorkload() largelog.Workload {
	return largelog.Workload{KeyCount: f.Keys, HasPayouts: f.Payouts}
}

type extendCommand struct {
	workloadFlags
	Dir              string `required:"" help:"The cluster's directory."`
	Party            uint8  `enum:"0,1,2,3,4,5,6,7" default:"0" help:"Extend only this party's store. Equal stores get equal histories."`
	First            uint64 `help:"The number of requests that earlier runs have appended."`
	EnvelopeRequests uint64 `default:"512" help:"The requests in each envelope."`
	BlockEnvelopes   uint64 `default:"1" help:"The envelopes in each block."`
	DiscardMessages  bool   `help:"Archive the blocks and delete the archive."`
}

func (c *extendCommand) Run(ctx context.Context) error {
	if c.Keys < 1 || c.EnvelopeRequests*c.BlockEnvelopes == 0 {
		return errors.New("--keys, --envelope-requests and --block-envelopes must be positive")
	}
	return largelog.ExtendLog(ctx, c.Dir, largelog.Options{
		Workload: c.getWorkload(), FirstNumber: c.First, RequestCount: c.Requests,
		RequestsPerEnvelope: c.EnvelopeRequests, EnvelopesPerBlock: c.BlockEnvelopes,
		DiscardsMessages: c.DiscardMessages, Party: protocol.PartyID(c.Party), Logger: slog.Default(),
	})
}

type evictCommand struct {
	Data string `required:"" help:"The replica's data directory."`
}

func (c *evictCommand) Run(ctx context.Context) error {
	return largelog.EvictStore(ctx, storage.GetDirectory(c.Data))
}

func printSummary(summary *polling.Summary, err error) error {
	if err != nil {
		return err
	}
	fmt.Print(summary)
	return summary.CheckSuccess()
}

type retryCommand struct {
	workloadFlags
	Config   string        `required:"" help:"The gateway's configuration file."`
	Rate     int           `default:"240" help:"Requests a second, half of which are conflicts."`
	Duration time.Duration `default:"30s"`
}

func (c *retryCommand) Run(ctx context.Context) error {
	configuration, err := config.LoadGateway(c.Config)
	if err != nil {
		return err
	}
	sdk, err := client.New(gateway.NewClientConfig(configuration))
	if err != nil {
		return err
	}
	defer sdk.Close()
	return printSummary(c.getWorkload().SendOldRequests(ctx, sdk, c.Requests, c.Rate, c.Duration))
}

type forkCommand struct {
	Dir     string `required:"" help:"The cluster's directory."`
	Party   uint8  `required:"" enum:"1,2"`
	Size    uint64 `required:"" help:"The size of the forked checkpoint, which is below the log's."`
	Listen  string `required:"" help:"The address of the party's URL in the policy."`
	Backend string `required:"" help:"The replica's public_listen_address."`
}

func (c *forkCommand) Run(ctx context.Context) error {
	party := protocol.PartyID(c.Party)
	configuration, err := config.LoadReplica(setup.GetConfigPath(filepath.Join(c.Dir, party.String()), "replica"))
	if err != nil {
		return err
	}
	proxy, err := largelog.NewForkingProxy(c.Dir, configuration.Membership, party, c.Size, c.Backend)
	if err != nil {
		return err
	}
	server := &http.Server{Addr: c.Listen, Handler: proxy}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}

type monitorCommand struct {
	Policy   string        `required:"" help:"The trust policy with the parties' URLs."`
	Duration time.Duration `default:"30s"`
}

func (c *monitorCommand) Run(ctx context.Context) error {
	policy, err := receipt.LoadPolicy(c.Policy)
	if err != nil {
		return err
	}
	return printSummary(largelog.RunMonitors(ctx, policy, c.Duration))
}
