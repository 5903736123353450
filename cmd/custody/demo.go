package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/examples"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
)

const (
	// demoKeyCount covers the key IDs in the sample payout file.
	demoKeyCount = 10
	demoTimeout  = 5 * time.Minute
)

type demoCommand struct{}

func (*demoCommand) Help() string {
	return "Starts seven parties and a gateway on free ports of 127.0.0.1, in a temporary directory. " +
		"It then runs `custody sign` on a sample file of private payouts, one of which needs `custody approve-payouts`, then `custody verify`, `custody audit` and `custody bank accept`, and removes everything."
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
	if err := addDemoApprover(ctx, directory, network.GetManifest()); err != nil {
		return err
	}
	buildSignArguments := func(options ...string) []string {
		return slices.Concat([]string{"sign", "--gateway", network.GetManifest().Gateway.URL, "--token-file", "gateway/token"}, options, []string{"payouts.csv"})
	}
	if runDemoStep(ctx, directory, buildSignArguments("--out", "receipts.jsonl")) == nil {
		return errors.New("the payout above the limit was signed without an approval")
	}
	fmt.Println("\nThat refusal is expected: the token alone cannot pay above the limit. The treasurer reviews the file, offline.")
	for _, arguments := range [][]string{
		buildSignArguments("--request-approval", "request.jsonl"),
		{"approve-payouts", "--approver-key", "treasurer/approver.key", "--out", "approval.json", "--largest", "1", "--yes", "request.jsonl"},
		buildSignArguments("--approval", "approval.json", "--out", "receipts.jsonl"),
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

// addDemoApprover sets a limit that one payout of the sample file exceeds, and an approver who can lift it.
func addDemoApprover(ctx context.Context, directory string, manifest *devnet.Manifest) error {
	if err := runDemoStep(ctx, directory, []string{"setup", "approver", "--dir", "treasurer"}); err != nil {
		return err
	}
	publicKey, err := config.LoadPublicKey(filepath.Join(directory, "treasurer", "approver.pub"))
	if err != nil {
		return err
	}
	keyIDs, euro := []string{devnet.GetKeyID(0)}, receipt.Currency{'E', 'U', 'R'}
	if err := manifest.SubmitOperations(ctx,
		governance.SetLimits("", keyIDs, governance.Limit{Currency: euro, MaxAmount: 10_000_00, MaxDailyTotal: governance.Unlimited}),
		governance.SetApprovers("", keyIDs, governance.NewApproverList(1, publicKey), governance.Limit{Currency: euro, MaxAmount: 100_000_00, MaxDailyTotal: governance.Unlimited}),
	); err != nil {
		return err
	}
	fmt.Println("The operators have limited key-0 to 10000.00 EUR a payout, or to 100000.00 EUR with the treasurer's approval.")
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
