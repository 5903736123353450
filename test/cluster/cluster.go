package cluster

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// Timeout bounds every wait. It is long enough for two busy cores, and is no
	// statement about latency.
	Timeout = 2 * time.Minute
	// KeyCount is the default number of keys. It covers the sample payout file.
	KeyCount = 10
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil calls check until it returns nil, and ends the test after Timeout.
func WaitUntil(t testing.TB, goal string, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	RequireNoError(t, setup.WaitUntil(ctx, newLogger(t), goal, check))
}

func newLogger(t testing.TB) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// ReservePorts returns the first of devnet.PortCount ports that no other test,
// in any process, gets until this one ends.
func ReservePorts(t testing.TB) (basePort int) {
	t.Helper()
	var reservation io.Closer
	WaitUntil(t, "a free port range", func() (err error) {
		basePort, reservation, err = devnet.ReservePorts()
		return err
	})
	t.Cleanup(func() { reservation.Close() })
	return basePort
}

// Cluster is a network that ends with its test.
type Cluster struct {
	*devnet.Network
	// Endpoint uses the network as its clients do.
	*Endpoint
}

// Start starts a network. By default it has KeyCount keys, a temporary directory
// and reserved ports. When the test ends, every running process must shut down
// cleanly; if the test failed, the ends of their logs are printed, and the
// whole logs are kept in the temporary directory.
func Start(t testing.TB, options devnet.Options) *Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.BasePort == 0 {
		options.BasePort = ReservePorts(t)
	}
	options.KeyCount = cmp.Or(options.KeyCount, KeyCount)
	options.Executable = cmp.Or(options.Executable, GetBinary(t))
	options.Logger = cmp.Or(options.Logger, newLogger(t))
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	KeepLogsOnFailure(t, options.Directory)
	network, err := devnet.Start(ctx, options)
	RequireNoError(t, err)
	t.Cleanup(func() {
		if err := network.Stop(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, process := range network.ListProcesses() {
				t.Logf("end of the log of %s:\n%s", process.Name, process.ReadLogTail())
			}
		}
	})
	return &Cluster{network, NewEndpoint(t, network.GetManifest())}
}

// WaitForParties waits until each of the parties has caught up, is not stale and
// holds its shares.
func (c *Cluster) WaitForParties(t testing.TB, parties protocol.PartySet) {
	t.Helper()
	for _, id := range parties.ListMembers() {
		WaitUntil(t, id.String(), func() error { return c.CheckParty(t.Context(), id) })
	}
}

// KillParties kills all processes of the parties.
func (c *Cluster) KillParties(parties protocol.PartySet) {
	for _, id := range parties.ListMembers() {
		c.GetParty(id).Kill()
	}
}

// StartParties starts the parties' processes that are not running.
func (c *Cluster) StartParties(t testing.TB, parties protocol.PartySet) {
	t.Helper()
	for _, id := range parties.ListMembers() {
		RequireNoError(t, c.GetParty(id).Start())
	}
}

// NewClient returns an SDK client with the gateway's submitter, after edit, if
// not nil, has changed its configuration. It is closed when the test ends.
func (e *Endpoint) NewClient(t testing.TB, edit func(*client.Config)) *client.Client {
	t.Helper()
	gatewayConfig, err := config.LoadGateway(e.Manifest.Gateway.ConfigFile)
	RequireNoError(t, err)
	configuration := gateway.NewClientConfig(gatewayConfig)
	if edit != nil {
		edit(&configuration)
	}
	sdk, err := client.New(configuration)
	RequireNoError(t, err)
	t.Cleanup(sdk.Close)
	return sdk
}
