package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
)

type devCommand struct {
	Directory   string        `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory of the cluster. A new one is set up; an existing one resumes."`
	Keys        *int          `placeholder:"N" help:"Payout keys to generate in a new directory, key-0 to key-<N-1> (default 2000)."`
	DerivedKeys *int          `placeholder:"N" help:"Also create the namespace merchant-* and the keys merchant-0 to merchant-<N-1>, in any directory."`
	BasePort    *int          `placeholder:"P" help:"Use ports P to P+99 on 127.0.0.1 (default: as in the previous run, or 7400)."`
	RoundTrip   time.Duration `name:"rtt" placeholder:"DURATION" help:"Round-trip time between parties, and from the gateway and SDKs to them, such as 30ms."`
	Bandwidth   int           `placeholder:"MBIT" help:"Bandwidth of each party on the same links, in Mbit/s in each direction (default: no limit)."`
	Signers     int           `default:"1" placeholder:"K" help:"Signer processes of each party, 1 to 7 (default 1)."`
}

func (*devCommand) Help() string {
	return "Starts seven replicas, their signers and a gateway, and writes DIR/dev.json once requests can be signed. " +
		"It stays in the foreground, does not restart a process that exits, and stops its processes on SIGINT or SIGTERM. " +
		"All secrets are in DIR, unencrypted: use it for development only."
}

func (c *devCommand) Run(ctx context.Context, logger *slog.Logger) error {
	options := devnet.Options{Directory: c.Directory, DerivedKeyCount: c.DerivedKeys, RoundTrip: c.RoundTrip, Bandwidth: c.Bandwidth, SignerCount: c.Signers, Logger: logger, KeepsSettings: true}
	for _, flag := range []struct {
		name          string
		value, option *int
	}{{"keys", c.Keys, &options.KeyCount}, {"base-port", c.BasePort, &options.BasePort}, {"signers", &c.Signers, &options.SignerCount}} {
		if flag.value == nil {
			continue
		}
		*flag.option = *flag.value
		if *flag.value < 1 {
			return fmt.Errorf("--%s is %d, expected at least 1", flag.name, *flag.value)
		}
	}
	network, err := devnet.Start(ctx, options)
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		logger.Info("interrupted; the same command resumes the set-up")
		return nil
	} else if err != nil {
		return err
	}
	manifest := network.GetManifest()
	fmt.Printf("The cluster is ready, with keys key-0 to %s. Press Ctrl-C to stop it.\n", devnet.GetKeyID(manifest.KeyCount-1))
	if manifest.Namespace != "" {
		fmt.Printf("  namespace    %s, created with %d keys\n", manifest.Namespace, manifest.DerivedKeyCount)
	}
	fmt.Printf("  gateway      %s\n  token        %s\n  policy       %s\n  status page  %s\n  details      %s\n",
		manifest.Gateway.URL, manifest.Gateway.TokenFile, manifest.PolicyFile, manifest.Parties[0].PublicURL,
		filepath.Join(c.Directory, devnet.ManifestFileName))
	<-ctx.Done()
	if err := network.Stop(); err != nil {
		logger.Warn("a process did not shut down cleanly", "error", err)
	}
	return nil
}
