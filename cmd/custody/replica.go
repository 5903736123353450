package main

import (
	"context"
	"log/slog"
	"runtime"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/replica/node"
)

type replicaCommand struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"The replica's configuration file, replica.toml."`
	Cores  uint16 `placeholder:"N" help:"Use at most N cores at a time, on a machine that other replicas share (default: all)."`
}

func (c *replicaCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if err := descriptors.CheckReplicaLimit(); err != nil {
		return process.PreventRestart(err)
	}
	configuration, err := config.LoadReplica(c.Config)
	if err != nil {
		// No restart repairs a file, such as a damaged epochs.json.
		return process.PreventRestart(err)
	}
	if c.Cores > 0 {
		runtime.GOMAXPROCS(min(int(c.Cores), runtime.GOMAXPROCS(0)))
	}
	defer runtime.KeepAlive(heap.ConfigureReplicaCollector())
	return node.Run(ctx, configuration, logger.With("self", configuration.Party.String()))
}
