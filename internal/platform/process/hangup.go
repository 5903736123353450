// Package process handles the signals and scheduling settings of a server process.
package process

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// deferredHangups holds a SIGHUP from DeferHangup until HandleHangup.
var deferredHangups = make(chan os.Signal, 1)

// DeferHangup keeps SIGHUP from terminating a server that is starting. HandleHangup handles such a signal later.
func DeferHangup() { signal.Notify(deferredHangups, syscall.SIGHUP) }

// HandleHangup calls handle for each SIGHUP until ctx ends. From this call on,
// the signal does not terminate the process.
func HandleHangup(ctx context.Context, handle func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	signal.Stop(deferredHangups)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-deferredHangups:
				handle()
			case <-hangups:
				handle()
			}
		}
	}()
}

// IgnoreHangup logs each SIGHUP, for a process that has nothing to reload.
func IgnoreHangup(ctx context.Context, logger *slog.Logger) {
	HandleHangup(ctx, func() { logger.Warn("ignored SIGHUP; restart the process to apply a new configuration") })
}
