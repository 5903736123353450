package main

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway"
)

type gatewayCommand struct {
	Config string `help:"Gateway configuration file." required:"" placeholder:"FILE"`
}

func (c *gatewayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	configuration, err := config.LoadGateway(c.Config)
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gatewayGCPercent)
	}
	defer runtime.KeepAlive(allocateBallast())
	return gateway.Run(ctx, configuration, logger)
}
