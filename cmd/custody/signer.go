package main

import (
	"context"
	"log/slog"

	"github.com/purlane/custody/internal/signer/daemon"
)

type signerCommand struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"The signer's configuration file, signer.toml."`
	Cores  uint16 `placeholder:"N" help:"Use at most N cores at a time, on a machine that other signers share (default: all)."`
}

func (c *signerCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return daemon.Run(ctx, c.Config, int(c.Cores), logger)
}
