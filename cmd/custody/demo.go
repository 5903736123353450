package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/purlane/custody/examples"
	"github.com/purlane/custody/internal/dev/devnet"
)

const (
	// demoKeyCount covers the key IDs in the sample payout file.
	demoKeyCount = 10
	demoTimeout  = 5 * time.Minute
)

type demoCommand struct{}

func (*demoCommand) Help() string {
	return "Starts seven parties and a gateway on free ports of 127.0.0.1, in a temporary directory. " +
		"It then runs `custody sign` on a sample file of private payouts, `custody verify`, `custody audit` and `custody bank accept`, and removes everything."
}

func (*demoCommand) Run(ctx context.Context, logger *slog.Logger) (err error) {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "custody-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	basePort, reservation, err := devnet.ReservePorts()
	if err != nil {
		return err
	}
	defer reservation.Close()

	fmt.Printf("Starting 7 replicas, 7 signers and a gateway, and generating %d keys without a dealer.\n", demoKeyCount)
	startTime := time.Now()
	network, err := devnet.Start(ctx, devnet.Options{Directory: directory, KeyCount: demoKeyCount, BasePort: basePort})
	if err != nil {
		return err
	}
	defer func() {
		if err := network.Stop(); err != nil {
			logger.Warn("a process did not shut down cleanly", "error", err)
		}
	}()
	fmt.Printf("%s is ready after %s.\n", network.Genesis.Origin, time.Since(startTime).Round(100*time.Millisecond))

	if err := os.WriteFile(filepath.Join(directory, "payouts.csv"), examples.PayoutsCSV, 0o600); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, "bank-keys.txt"), fmt.Appendf(nil, "key-{0..%d} debits %s\n", demoKeyCount-1, examples.DebtorAccount), 0o600); err != nil {
		return err
	}
	for _, arguments := range [][]string{
		{"sign", "--gateway", network.GetManifest().Gateway.URL, "--token-file", "gateway/token", "--out", "receipts.jsonl", "payouts.csv"},
		{"verify", "--policy", "policy.txt", "receipts.jsonl"},
		{"audit", "--policy", "policy.txt"},
		{"bank", "init", "--state", "ledger", "--policy", "policy.txt", "--bank", "BANKDEFF", "--keys", "bank-keys.txt", "--no-earlier-payments"},
		{"bank", "accept", "--state", "ledger", "--last-batch", "0", "receipts.jsonl"},
	} {
		if err := runDemoStep(ctx, directory, arguments); err != nil {
			return err
		}
	}
	fmt.Println("\nEvery payout has a verified receipt, the log is sound, and the bank has accepted each payout once. No party has seen a payee. For a cluster that stays up, run: custody dev --dir DIR")
	return nil
}

// runDemoStep prints and runs the custody command with arguments, in directory.
func runDemoStep(ctx context.Context, directory string, arguments []string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	fmt.Printf("\n$ custody %s\n", strings.Join(arguments, " "))
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("custody %s: %w", arguments[0], err)
	}
	return nil
}
