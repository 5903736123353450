package main

import (
	"context"
	"log/slog"
	"runtime"

	"github.com/purlane/custody/internal/approver/service"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/internal/signer/locked"
)

type approverCommand struct {
	Config string `help:"Approver configuration file." required:"" placeholder:"FILE"`
}

func (c *approverCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if err := locked.DisableCoreDumps(); err != nil {
		logger.Warn("a crash may dump the approver's key", "error", err)
	}
	configuration, err := config.LoadApprover(c.Config)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(heap.AllocateBallast())
	return service.Run(ctx, configuration, logger)
}
