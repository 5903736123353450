// Command custody-signer runs one of a party's signers. It equals `custody signer`,
// but links no code that a signer does not need.
package main

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/platform/serverlog"
	"github.com/purlane/custody/internal/platform/version"
	"github.com/purlane/custody/internal/signer/daemon"
)

// decimalFlag replaces flag.Int, which reads a zero-padded value as octal.
type decimalFlag int

func (f *decimalFlag) String() string { return strconv.Itoa(int(*f)) }

func (f *decimalFlag) Set(text string) error {
	value, err := strconv.Atoi(text)
	*f = decimalFlag(value)
	return err
}

func main() {
	configPath := flag.String("config", "", "The signer's configuration `FILE`, signer.toml.")
	var maxCores decimalFlag
	flag.Var(&maxCores, "cores", "Use at most `N` cores at a time, on a machine that other signers share (default: all).")
	printsVersion := flag.Bool("version", false, "Print the version and exit.")
	var logLevel slog.Level
	flag.TextVar(&logLevel, "log-level", slog.LevelInfo, "Lowest `LEVEL` to log: debug, info, warn or error.")
	flag.Parse()
	if *printsVersion {
		fmt.Println("custody-signer", version.Get())
		fmt.Println(curve.DescribeBackend())
		return
	}
	if *configPath == "" || maxCores < 0 || flag.NArg() > 0 {
		fmt.Fprintln(os.Stderr, "custody-signer: expected --config FILE [--cores N], and no arguments\nRun with --help for usage.")
		os.Exit(2)
	}

	os.Exit(runSigner(*configPath, int(maxCores), logLevel))
}

func runSigner(configPath string, maxCores int, logLevel slog.Level) (exitCode int) {
	logger, flushLog := serverlog.Start(logLevel)
	defer flushLog()
	slog.SetDefault(logger)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal kills the process.
	process.IgnoreHangup(ctx, logger)
	if err := daemon.Run(ctx, configPath, maxCores, logger); err != nil {
		logger.Error("stopped", "error", err)
		return process.GetExitCode(err)
	}
	return 0
}
