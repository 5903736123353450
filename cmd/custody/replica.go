package main

import (
	"context"
	"log/slog"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/replica"
)

type replicaCommand struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"The replica's configuration file, replica.toml."`
}

func (c *replicaCommand) Run(ctx context.Context, logger *slog.Logger) error {
	configuration, err := config.LoadReplica(c.Config)
	if err != nil {
		return err
	}
	return replica.Run(ctx, configuration, logger.With("self", configuration.Party.String()))
}
