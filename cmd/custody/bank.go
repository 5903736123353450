package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/purlane/custody/bank"
	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/receipt"
)

type bankCommand struct {
	Init    bankInitCommand    `cmd:"" help:"Create a bank's ledger."`
	SetKeys bankSetKeysCommand `cmd:"" help:"Replace the list of the keys that the bank pays for."`
	Accept  bankAcceptCommand  `cmd:"" help:"Check receipts, and write the payouts to pay to a new batch."`
	Export  bankExportCommand  `cmd:"" help:"Write a batch to standard output as ISO 20022 pain.001.001.09."`
	Return  bankReturnCommand  `cmd:"" help:"Record that accepted payouts came back or were not executed."`
	Refuse  bankRefuseCommand  `cmd:"" help:"Record that the bank never pays some unpaid payouts, or their replacements."`
}

type ledgerFlags struct {
	State string `required:"" placeholder:"DIR" help:"The directory of the ledger."`
}

type keyListFlags struct {
	Keys         string   `required:"" placeholder:"FILE" help:"The bank's keys. Each line is KEYS [sole FROM [UNTIL]] [debits ACCOUNT], with a key ID, a range such as key-{0..99} or a namespace such as merchant-*, and RFC 3339 times."`
	OtherKeys    []string `sep:"none" xor:"other-banks" placeholder:"FILE" help:"The key list of another bank that has or had one of these keys. The command fails if their sole periods overlap. Repeatable."`
	NoOtherBanks bool     `xor:"other-banks" help:"State that no other bank has or had a sole period of these keys. A new sole period needs this or --other-keys."`
}

func (f *keyListFlags) loadKeyList(ctx context.Context) (*bank.KeyList, error) {
	keys, err := readKeyList(ctx, f.Keys)
	if err != nil {
		return nil, err
	}
	for _, path := range f.OtherKeys {
		other, err := readKeyList(ctx, path)
		if err != nil {
			return nil, err
		}
		keys.OtherLists = append(keys.OtherLists, other)
	}
	keys.HasNoOtherBanks = f.NoOtherBanks
	return keys, nil
}

// descriptorPathSyntax matches a path that names another file in each process.
var descriptorPathSyntax = regexp.MustCompile(`^/(dev/(stdin$|fd/)|proc/)`)

func readKeyList(ctx context.Context, path string) (*bank.KeyList, error) {
	file, err := process.OpenInput(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	keys, err := bank.ParseKeyList(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// The journal is JSON, and so holds only UTF-8.
	if path, err = filepath.Abs(path); file.IsRegular && !descriptorPathSyntax.MatchString(path) && utf8.ValidString(path) {
		keys.Path = path
	}
	return keys, err
}

type bankInitCommand struct {
	Ledger            ledgerFlags     `embed:""`
	Policy            string          `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt. The ledger follows later changes of membership."`
	Bank              string          `required:"" placeholder:"NAME" help:"The name that payouts for this bank have in executing_bank."`
	KeyList           keyListFlags    `embed:""`
	Paid              string          `required:"" xor:"history" placeholder:"FILE" help:"The request IDs that the bank has already paid, one a line. A line may also be a payout message, and must be for a replacement. Keep the file."`
	VerbatimIDs       bool            `name:"verbatim-ids" help:"State that each line of --paid is exactly one ID, even if it looks quoted or like a row of a table."`
	FirstLedger       bool            `help:"State that the payment system has never booked a batch, although --paid has messages of payouts that replace nothing."`
	NoEarlierPayments bool            `required:"" xor:"history" help:"State that the bank has paid no payout of this log before its first ledger."`
	Booked            string          `and:"successor" placeholder:"FILE" help:"To succeed a lost ledger: the lines of all batches that the payment system has booked, in any order, including omitted payouts. Give --paid or --no-earlier-payments as for the first ledger."`
	LastBatch         int             `and:"successor" placeholder:"N" help:"To succeed a lost ledger: the last batch that the payment system has booked. The next one is N+1."`
	HistoryHash       historyHashFlag `placeholder:"HEX" help:"To succeed a lost ledger: the history hash of that batch, from the payment system, or @FILE with it. The command verifies --paid, --booked, --refused and --keys against it."`
	NoHistoryHash     bool            `help:"State that there is no such hash, or that an earlier version wrote that batch, and that you have checked the files yourself. The journal records it."`
	Refused           string          `xor:"refusals" placeholder:"FILE" help:"To succeed a lost ledger: the receipts of all refusals up to that batch."`
	NoRefusals        bool            `xor:"refusals" help:"State that the lost ledger had no refusal. --no-history-hash needs this or --refused."`
	KeysChanged       bool            `help:"State that --keys is a later list than the one that the history hash covers. The first run then lists an empty batch."`
}

// openPayments refuses a pipe, since an import cannot be repeated.
func openPayments(ctx context.Context, path string) (*process.Input, error) {
	file, err := process.OpenInput(ctx, path)
	if err == nil && !file.IsRegular {
		return nil, errors.Join(fmt.Errorf("%s is not a regular file; a pipe also ends when its writer fails, and the missing payouts would be paid again", path), file.Close())
	}
	return file, err
}

func (c *bankInitCommand) Run(ctx context.Context) (err error) {
	config := bank.Config{Bank: c.Bank, HasNoEarlierPayments: c.NoEarlierPayments, HasVerbatimIDs: c.VerbatimIDs, LastBatch: c.LastBatch, IsFirstLedger: c.FirstLedger, PaidPath: c.Paid,
		HistoryHash: string(c.HistoryHash), HasNoHistoryHash: c.NoHistoryHash, HasNoRefusals: c.NoRefusals, HasChangedKeys: c.KeysChanged}
	if config.Policy, err = receipt.LoadPolicy(c.Policy); err != nil {
		return err
	}
	if config.Keys, err = c.KeyList.loadKeyList(ctx); err != nil {
		return err
	}
	for input, path := range map[*io.Reader]string{&config.Paid: c.Paid, &config.Booked: c.Booked, &config.Refused: c.Refused} {
		if path == "" {
			continue
		}
		file, err := openPayments(ctx, path)
		if err != nil {
			return err
		}
		defer file.Close()
		*input = file
	}
	importedCount, err := bank.Create(c.Ledger.State, config)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Created the ledger of %s in %s, with %s and %d earlier payments.\n", c.Bank, c.Ledger.State, config.Keys, importedCount)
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
	previousBatch := ledger.GetLastBatch()
	if err := ledger.SetKeys(keys); err != nil {
		return err
	}
	if number := ledger.GetLastBatch(); number > previousBatch {
		fmt.Fprintf(os.Stderr, "The list permits less than before, so the ledger has written the empty batch %d, which `custody bank accept` lists with its history hash. "+
			"Book it after all earlier batches, and before another bank takes over a key.\n", number)
	}
	_, err = fmt.Printf("The key list has %s.\n", keys)
	return err
}

type epochURLFlags struct {
	From []string `sep:"none" placeholder:"URL" help:"The log URL of a current party, if the ledger knows none. It is not trusted. Repeatable."`
}

// bankRunFlags are common to the commands that write a batch.
type bankRunFlags struct {
	Ledger                ledgerFlags     `embed:""`
	LastBatch             int             `required:"" placeholder:"N" help:"The last batch that the payment system has taken, by its own records; 0 at first."`
	HistoryHash           historyHashFlag `placeholder:"HEX" help:"The history hash that was printed for that batch, with any marks that return has printed since, by the same records, or @FILE with it. It reveals a backup that has another history under the same numbers, and is required if N is not 0."`
	NoHistoryHash         bool            `help:"State that the payment system has stored no hash of that batch. Still pass any marks as --history-hash. This risks paying again from a restored ledger, and the journal records it."`
	UnbookedBatch         []int           `placeholder:"N" help:"State that the payment system has not booked this batch, and has discarded every copy and export of it. The ledger then lists it without its void, returned and expired payouts, for good, and an empty batch after it. Repeatable."`
	NoUnknownReplacements bool            `help:"State that no payout that --paid gave as an ID is a replacement, except those whose receipts accept has been passed. The ledger keeps the statement."`
	epochURLFlags
	Receipts string `arg:"" help:"File with one JSON receipt a line."`
}

// useLedger calls use with the open ledger and the receipts.
func (f *bankRunFlags) useLedger(ctx context.Context, use func(*bank.Ledger, io.Reader, bank.AcceptOptions) error) error {
	receipts, err := process.OpenInput(ctx, f.Receipts)
	if err != nil {
		return err
	}
	defer receipts.Close()
	ledger, err := bank.Open(f.Ledger.State)
	if err != nil {
		return err
	}
	defer ledger.Close()
	return use(ledger, receipts, bank.AcceptOptions{LastBatch: f.LastBatch, HistoryHash: string(f.HistoryHash), HasNoHistoryHash: f.NoHistoryHash,
		UnbookedBatches: f.UnbookedBatch, EpochURLs: f.From, HasNoUnknownReplacements: f.NoUnknownReplacements})
}

// historyHashFlag is a history hash, or @FILE with one, because the marks of 10,000 stopped payouts exceed the size of an argument.
type historyHashFlag string

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *historyHashFlag) UnmarshalText(text []byte) error {
	if path, isFile := bytes.CutPrefix(text, []byte("@")); isFile {
		content, err := os.ReadFile(string(path))
		if err != nil {
			return err
		}
		if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
			return err
		}
	}
	if *h = historyHashFlag(bytes.Join(bytes.Fields(text), nil)); *h == "" {
		return errors.New("the value is empty")
	}
	return nil
}

func printBatches(ledger *bank.Ledger, batches []bank.Batch) error {
	for _, batch := range batches {
		for _, requestID := range ledger.ListOmittedPayouts(batch.Number) {
			fmt.Fprintf(os.Stderr, "Batch %d omits %q, which is returned at log size %d\n", batch.Number, requestID, ledger.GetReturnLogSize(requestID))
		}
		fmt.Fprintf(os.Stderr, "Batch %d has the history hash %s\n", batch.Number, ledger.GetHistoryHash(batch.Number))
		if _, err := fmt.Println(batch.Path); err != nil {
			return err
		}
	}
	return nil
}

type bankAcceptCommand struct {
	bankRunFlags
	Keys               *string  `placeholder:"FILE" help:"The bank's current key list. The run fails if the ledger has another one, as a backup from before set-keys does."`
	AcceptAccount      []string `sep:"none" placeholder:"ACCOUNT" help:"State that the bank can pay this account, although it looks like a placeholder or a damaged number. Repeatable."`
	AllowWithoutQuorum bool     `help:"If the parties do not prove the current log, decide with the voids of earlier runs. This risks paying a thief or a receipt of a fork, and the journal records it."`
}

func (*bankAcceptCommand) Help() string {
	return "Prints the path of each batch above N, one a line, and gives the reason for each rejected line on standard error. " +
		"Exit code 0: each line was accepted now or earlier. Exit code 2: some were rejected. Exit code 1: book nothing, and repeat the command when the cause is gone."
}

func (c *bankAcceptCommand) Run(ctx context.Context) error {
	defer runtime.KeepAlive(heap.AllocateBallast())
	return c.useLedger(ctx, func(ledger *bank.Ledger, receipts io.Reader, options bank.AcceptOptions) (err error) {
		options.AllowWithoutQuorum, options.CorrectAccounts = c.AllowWithoutQuorum, c.AcceptAccount
		if c.Keys != nil {
			if options.Keys, err = readKeyList(ctx, *c.Keys); err != nil {
				return err
			}
		}
		return c.acceptReceipts(ctx, ledger, receipts, options)
	})
}

func (c *bankAcceptCommand) acceptReceipts(ctx context.Context, ledger *bank.Ledger, receipts io.Reader, options bank.AcceptOptions) error {
	report := bufio.NewWriter(os.Stderr)
	defer report.Flush()
	options.ReportDecision = func(decision bank.Decision) {
		if decision.Verdict == bank.Rejected && decision.RequestID == "" {
			fmt.Fprintf(report, "%s: line %d: invalid line: %v\n", c.Receipts, decision.Line, decision.Reason)
		} else if decision.Verdict == bank.Rejected {
			fmt.Fprintf(report, "%s: line %d: request_id %q is rejected: %v\n", c.Receipts, decision.Line, decision.RequestID, decision.Reason)
		} else if decision.IsReturned {
			fmt.Fprintf(report, "%s: line %d: request_id %q was accepted earlier, but has a return and is not paid again\n", c.Receipts, decision.Line, decision.RequestID)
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
	if err := printBatches(ledger, result.Batches); err != nil {
		return err
	}
	switch {
	case result.RejectedCount > 0:
		return negativeResult(fmt.Sprintf("%s: rejected lines: %d", c.Receipts, result.RejectedCount))
	case result.AcceptedCount+result.AcceptedEarlierCount == 0:
		return errors.New(c.Receipts + " contains no receipt")
	}
	return nil
}

type bankRefuseCommand struct{ bankRunFlags }

func (*bankRefuseCommand) Help() string {
	return "Refuses the family of every line, or none, and cannot be undone. It writes an empty batch, and prints the path of each batch above N, one a line. " +
		"Book them before you confirm the refusal."
}

func (c *bankRefuseCommand) Run(ctx context.Context) error {
	return c.useLedger(ctx, func(ledger *bank.Ledger, receipts io.Reader, options bank.AcceptOptions) error {
		firstIDs, batches, err := ledger.RecordRefusals(ctx, receipts, options)
		if err != nil {
			return fmt.Errorf("do not confirm a refusal: %s: %w", c.Receipts, err)
		}
		for _, firstID := range firstIDs {
			fmt.Fprintf(os.Stderr, "%q and its replacements are refused.\n", firstID)
		}
		fmt.Fprintf(os.Stderr, "Batches to take before you confirm that: %d\n", len(batches))
		return printBatches(ledger, batches)
	})
}
