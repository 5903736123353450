package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/purlane/custody/bank"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/receipt"
)

type bankCommand struct {
	Init    bankInitCommand    `cmd:"" help:"Create a bank's ledger."`
	SetKeys bankSetKeysCommand `cmd:"" help:"Replace the list of the keys that the bank pays for."`
	Accept  bankAcceptCommand  `cmd:"" help:"Check receipts, and write the payouts to pay to a new batch."`
	Return  bankReturnCommand  `cmd:"" help:"Record that accepted payouts came back or were not executed."`
}

type ledgerFlags struct {
	State string `required:"" placeholder:"DIR" help:"The directory of the ledger."`
}

type keyListFlags struct {
	Keys string `required:"" placeholder:"FILE" help:"The bank's keys. Each line is KEYS [sole FROM [UNTIL]], with a key ID or a range such as key-{0..99}, and RFC 3339 times."`
}

func (f *keyListFlags) loadKeyList(ctx context.Context) (*bank.KeyList, error) {
	file, err := process.OpenInput(ctx, f.Keys)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	keys, err := bank.ParseKeyList(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Keys, err)
	}
	return keys, nil
}

type bankInitCommand struct {
	Ledger            ledgerFlags  `embed:""`
	Policy            string       `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt. The ledger follows later changes of membership."`
	Bank              string       `required:"" placeholder:"NAME" help:"The name that payouts for this bank have in executing_bank."`
	KeyList           keyListFlags `embed:""`
	Paid              string       `required:"" xor:"history" placeholder:"FILE" help:"The request IDs that the bank has already paid, one a line. A line may also be a payout message, and must be for a replacement."`
	VerbatimIDs       bool         `name:"verbatim-ids" help:"State that each line of --paid is exactly one ID, even if it looks quoted or like a row of a table."`
	NoEarlierPayments bool         `required:"" xor:"history" help:"State that the bank has paid no payout of this log."`
}

func (c *bankInitCommand) Run(ctx context.Context) (err error) {
	config := bank.Config{Bank: c.Bank, HasNoEarlierPayments: c.NoEarlierPayments, HasVerbatimIDs: c.VerbatimIDs}
	if config.Policy, err = receipt.LoadPolicy(c.Policy); err != nil {
		return err
	}
	if config.Keys, err = c.KeyList.loadKeyList(ctx); err != nil {
		return err
	}
	if c.Paid != "" {
		file, err := process.OpenInput(ctx, c.Paid)
		if err != nil {
			return err
		}
		defer file.Close()
		if !file.IsRegular {
			return fmt.Errorf("%s is not a regular file; a pipe also ends when its writer fails, and the missing payouts would be paid again", c.Paid)
		}
		config.Paid = file
	}
	importedCount, err := bank.Create(c.Ledger.State, config)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Created the ledger of %s in %s, with %d keys and %d earlier payments.\n", c.Bank, c.Ledger.State, config.Keys.CountKeys(), importedCount)
	return err
}

type bankSetKeysCommand struct {
	Ledger  ledgerFlags  `embed:""`
	KeyList keyListFlags `embed:""`
}

func (c *bankSetKeysCommand) Run(ctx context.Context) error {
	keys, err := c.KeyList.loadKeyList(ctx)
	if err != nil {
		return err
	}
	ledger, err := bank.Open(c.Ledger.State)
	if err != nil {
		return err
	}
	defer ledger.Close()
	if err := ledger.SetKeys(keys); err != nil {
		return err
	}
	_, err = fmt.Printf("The key list has %d keys.\n", keys.CountKeys())
	return err
}

type bankAcceptCommand struct {
	Ledger             ledgerFlags `embed:""`
	LastBatch          int         `required:"" placeholder:"N" help:"The last batch that the payment system has taken, by its own records; 0 at first."`
	From               []string    `sep:"none" placeholder:"URL" help:"The log URL of a current party, if the ledger knows none. It is not trusted. Repeatable."`
	AllowWithoutQuorum bool        `help:"If the parties do not prove the current voids, decide with those of earlier runs. This risks paying a thief, and the journal records it."`
	Receipts           string      `arg:"" help:"File with one JSON receipt a line."`
}

func (*bankAcceptCommand) Help() string {
	return "Prints the path of each batch above N, one a line, and gives the reason for each rejected line on standard error. " +
		"Exit code 0: each line was accepted now or earlier. Exit code 2: some were rejected. Exit code 1: nothing is decided; repeat the command when the cause is gone."
}

func (c *bankAcceptCommand) Run(ctx context.Context) error {
	defer runtime.KeepAlive(allocateBallast())
	receipts, err := process.OpenInput(ctx, c.Receipts)
	if err != nil {
		return err
	}
	defer receipts.Close()
	ledger, err := bank.Open(c.Ledger.State)
	if err != nil {
		return err
	}
	defer ledger.Close()
	report := bufio.NewWriter(os.Stderr)
	defer report.Flush()
	options := bank.AcceptOptions{LastBatch: c.LastBatch, EpochURLs: c.From, AllowWithoutQuorum: c.AllowWithoutQuorum}
	options.ReportDecision = func(decision bank.Decision) {
		if decision.Verdict == bank.Rejected && decision.RequestID == "" {
			fmt.Fprintf(report, "%s: line %d: invalid line: %v\n", c.Receipts, decision.Line, decision.Reason)
		} else if decision.Verdict == bank.Rejected {
			fmt.Fprintf(report, "%s: line %d: request_id %q is rejected: %v\n", c.Receipts, decision.Line, decision.RequestID, decision.Reason)
		}
	}
	result, err := ledger.Accept(ctx, receipts, options)
	if err != nil {
		return fmt.Errorf("nothing is decided: %w", err)
	}
	if result.QuorumErr != nil {
		fmt.Fprintf(report, "Warning: the current voids are unknown, and the journal records that: %v\n", result.QuorumErr)
	}
	if result.IndexErr != nil {
		fmt.Fprintf(report, "Warning: the batch is written, but the next run must update the index: %v\n", result.IndexErr)
	}
	fmt.Fprintf(report, "%d accepted, %d accepted earlier, %d rejected. Batches to take: %d\n", result.AcceptedCount, result.AcceptedEarlierCount, result.RejectedCount, len(result.Batches))
	_ = report.Flush() // The batches must be listed even if standard error is closed.
	for _, batch := range result.Batches {
		if _, err := fmt.Println(batch.Path); err != nil {
			return err
		}
	}
	switch {
	case result.RejectedCount > 0:
		return negativeResult(fmt.Sprintf("%s: rejected lines: %d", c.Receipts, result.RejectedCount))
	case result.AcceptedCount+result.AcceptedEarlierCount == 0:
		return errors.New(c.Receipts + " contains no receipt")
	}
	return nil
}

type bankReturnCommand struct {
	Ledger     ledgerFlags `embed:""`
	RequestIDs []string    `arg:"" name:"request-id" help:"The request IDs of the payouts."`
}

func (c *bankReturnCommand) Run() error {
	ledger, err := bank.Open(c.Ledger.State)
	if err != nil {
		return err
	}
	defer ledger.Close()
	newCount, err := ledger.RecordReturns(c.RequestIDs...)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Returns recorded now: %d, earlier: %d. Each permits one replacement that is logged after it.\n", newCount, len(c.RequestIDs)-newCount)
	return err
}
