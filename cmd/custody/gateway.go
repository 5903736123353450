package main

import (
	"context"
	"log/slog"
	"runtime"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/platform/heap"
)

type gatewayCommand struct {
	Config string `help:"Gateway configuration file." required:"" placeholder:"FILE"`
}

func (c *gatewayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	configuration, err := config.LoadGateway(c.Config)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(heap.AllocateBallast())
	go heap.MaintainMemoryLimit(ctx, heap.GatewayMemoryLimit)
	return gateway.Run(ctx, configuration, logger)
}
