// Command peers measures CometBFT, Tessera and Vault with the load generator of
// custody bench.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"
)

const (
	peerCometBFT   = "cometbft"
	validatorCount = 7
	// gcPercent trades memory for CPU time, in the peers' favor. GOGC overrides it.
	gcPercent = 400
)

type commandLine struct {
	Validator validatorCommand `cmd:"" help:"Run one of seven CometBFT validators."`
	Tessera   tesseraCommand   `cmd:"" help:"Run the Tessera node."`
	Load      loadCommand      `cmd:"" help:"Send open-loop load to running servers."`
	Local     localCommand     `cmd:"" help:"Start a peer on loopback, send load and stop it."`
}

func main() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commandLine{}, kong.Name("peers"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Measure CometBFT, Tessera and Vault with the method of custody bench."))
	command.FatalIfErrorf(command.Run())
}
