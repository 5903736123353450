package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/term"

	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/receipt"
)

type auditCommand struct {
	Policy         string `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt."`
	State          string `placeholder:"DIR" help:"Keep the progress in DIR and resume from it. It needs 16 bytes per request."`
	FromCheckpoint string `placeholder:"FILE" help:"Trust the entries of this saved checkpoint, and audit only the later ones."`
	JSON           bool   `help:"Print the summary as JSON."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	policy, err := loadLatestPolicy(ctx, c.Policy)
	if err != nil {
		return err
	}
	options := audit.Options{StateDirectory: c.State, Progress: getProgressTerminal()}
	if c.FromCheckpoint != "" {
		if options.TrustedCheckpoint, err = readLimitedFile(ctx, c.FromCheckpoint, receipt.MaxNoteSize); err != nil {
			return err
		}
	}
	summary, err := audit.Run(ctx, policy, options)
	if summary != nil && c.JSON {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(summary))
	} else if summary != nil {
		err = errors.Join(err, printAuditSummary(summary))
	}
	if err != nil {
		return fmt.Errorf("audit failed: %w", err)
	}
	return nil
}

func printAuditSummary(summary *audit.Summary) error {
	for _, warning := range summary.Warnings {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
	_, err := fmt.Println(summary)
	return err
}

// getProgressTerminal returns standard error if it is a terminal, or else nil.
func getProgressTerminal() io.Writer {
	if term.IsTerminal(int(os.Stderr.Fd())) {
		return os.Stderr
	}
	return nil
}
