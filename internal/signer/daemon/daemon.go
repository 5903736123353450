// Package daemon runs a signer as a process, for both binaries that include one.
package daemon

import (
	"context"
	"log/slog"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/platform/version"
	"github.com/purlane/custody/internal/signer"
)

// ballastSize is the size of an untouched allocation that spaces out
// garbage collections. A signer's live heap is only a few MiB.
const ballastSize = 32 << 20

// Run serves until ctx ends, on at most maxCores cores at a time, or on all if that is 0.
func Run(ctx context.Context, configPath string, maxCores int, logger *slog.Logger) error {
	configuration, err := config.LoadSigner(configPath)
	if err != nil {
		return err
	}
	if maxCores > 0 {
		runtime.GOMAXPROCS(min(maxCores, runtime.GOMAXPROCS(0)))
	}
	logger = logger.With("self", configuration.Party.String())
	defer runtime.KeepAlive(make([]byte, ballastSize))
	registry := admin.NewRegistry(curve.GetBackendName())
	server, err := signer.New(signer.Config{
		Membership: configuration.Membership, Party: configuration.Party, SignerKey: configuration.SignerKey,
		EncryptionKey: configuration.EncryptionKey, ReplicaAddress: configuration.ReplicaAddress, Logger: logger, Metrics: registry,
	})
	if err != nil {
		return err
	}
	logger.Info("signer starting", "version", version.Get(), "replica_address", configuration.ReplicaAddress)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer cancel()
		return server.Run(ctx)
	})
	group.Go(func() error {
		return admin.ServeWithoutProfiles(ctx, configuration.AdminListenAddress, registry, server.IsReady)
	})
	return group.Wait()
}
