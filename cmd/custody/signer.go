package main

import (
	"context"
	"log/slog"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/platform/version"
	"github.com/purlane/custody/internal/signer"
)

// signerBallastSize is the size of an untouched allocation that spaces out
// garbage collections. A signer's live heap is only a few MiB.
const signerBallastSize = 32 << 20

type signerCommand struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"The signer's configuration file, signer.toml."`
	Cores  uint16 `placeholder:"N" help:"Use at most N cores at a time, on a machine that other signers share (default: all)."`
}

func (c *signerCommand) Run(ctx context.Context, logger *slog.Logger) error {
	configuration, err := config.LoadSigner(c.Config)
	if err != nil {
		return err
	}
	if c.Cores > 0 {
		runtime.GOMAXPROCS(min(int(c.Cores), runtime.GOMAXPROCS(0)))
	}
	logger = logger.With("self", configuration.Party.String())
	defer runtime.KeepAlive(make([]byte, signerBallastSize))
	registry := admin.NewRegistry()
	server, err := signer.New(signer.Config{
		Genesis: configuration.Genesis, Party: configuration.Party, SignerKey: configuration.SignerKey,
		EncryptionKey: configuration.EncryptionKey, ReplicaAddress: configuration.ReplicaAddress, Logger: logger, Metrics: registry,
	})
	if err != nil {
		return err
	}
	logger.Info("signer starting", "version", version.Get(), "replica_address", configuration.ReplicaAddress)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Run(ctx) })
	group.Go(func() error {
		return admin.ServeWithoutProfiles(ctx, configuration.AdminListenAddress, registry, server.IsReady)
	})
	return group.Wait()
}
