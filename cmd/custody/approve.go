package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/process"
)

// maxLargestCount bounds the time to keep the largest payouts in order.
const maxLargestCount = 1000

type approvePayoutsCommand struct {
	ApproverKey    string        `required:"" type:"path" placeholder:"KEY" help:"Your approver.key."`
	PassphraseFile string        `type:"path" placeholder:"FILE" help:"Passphrase of an encrypted approver.key."`
	Out            string        `required:"" placeholder:"APPROVAL" help:"File for the approval."`
	Yes            bool          `help:"Approve without asking."`
	ValidFor       time.Duration `default:"24h" placeholder:"DURATION" help:"How long the payouts can be signed, at most 72h (default: 24h)."`
	Largest        int           `default:"10" placeholder:"N" help:"How many payouts and payees to show for each currency (default: 10)."`
	Request        string        `arg:"" help:"A file of custody sign --request-approval."`
}

func (*approvePayoutsCommand) Help() string {
	return "It needs no network. All that it shows comes from the messages that it signs. Until an approval expires, only cancelling its request IDs withdraws it."
}

func (c *approvePayoutsCommand) Run(ctx context.Context) error {
	if c.ValidFor < time.Second || c.ValidFor > approval.MaxLifetime {
		return fmt.Errorf("--valid-for is %s, expected 1s to %.0fh", c.ValidFor, approval.MaxLifetime.Hours())
	}
	if c.Largest < 1 || c.Largest > maxLargestCount {
		return fmt.Errorf("--largest is %d, expected 1 to %d", c.Largest, maxLargestCount)
	}
	secrets, err := config.LoadSecrets(c.ApproverKey, c.PassphraseFile, config.RoleApprover)
	if err != nil {
		return err
	}
	defer secrets.Clear()
	output, err := approver.CreateOutput(c.Out, "an earlier approval of this key", func(input io.Reader) bool {
		old, err := approver.ReadApproval(input)
		return err == nil && old.GetApprover() == approval.PublicKey(secrets.GetPublicKey())
	})
	if err != nil {
		return err
	}
	defer output.Discard()
	review, err := readInput(ctx, c.Request, func(input io.Reader) (*approver.Review, error) { return approver.ReviewRequest(input, c.Largest) })
	if err != nil {
		return err
	}
	if _, err := fmt.Print(review); err != nil {
		return err
	}
	if !c.Yes && !askForConfirmation(ctx, fmt.Sprintf("Approve these %d payouts? Type yes: ", review.Tree.GetSize())) {
		return errors.New("nothing was approved")
	}
	signed := approval.Sign(secrets.GetPrivateKey(), review.ClusterID, time.Now().Add(c.ValidFor), review.Tree)
	encoded, err := signed.MarshalJSON()
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	if err == nil {
		err = output.Commit()
	}
	if err != nil {
		return err
	}
	fmt.Printf("Wrote the approval to %s. It expires at %s.\n", c.Out, signed.GetExpiry().Format(time.RFC3339))
	return nil
}

// readInput parses the file at path, which may be a pipe. An error names path.
func readInput[T any](ctx context.Context, path string, parse func(io.Reader) (*T, error)) (*T, error) {
	input, err := process.OpenInput(ctx, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	value, err := parse(input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func askForConfirmation(ctx context.Context, prompt string) bool {
	fmt.Print(prompt)
	answers := make(chan string, 1)
	go func() {
		lines := bufio.NewScanner(os.Stdin)
		lines.Scan()
		answers <- lines.Text()
	}()
	select {
	case answer := <-answers:
		return slices.Contains([]string{"yes", "y"}, strings.ToLower(strings.TrimSpace(answer)))
	case <-ctx.Done():
		return false
	}
}

// loadPayoutApprovals only warns of one that the parties will ignore, because the rows that are logged need none.
func loadPayoutApprovals(ctx context.Context, paths []string) (approvals []*client.Approval, err error) {
	if len(paths) > client.MaxApprovals {
		return nil, fmt.Errorf("--approval is given %d times, the limit is %d", len(paths), client.MaxApprovals)
	}
	for _, path := range paths {
		loaded, err := readInput(ctx, path, approver.ReadApproval)
		if err != nil {
			return nil, err
		}
		if err := loaded.Verify(loaded.GetClusterID(), time.Now()); err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v. Rows that are already logged still get their receipts.\n", path, err)
		}
		approvals = append(approvals, loaded)
	}
	return approvals, nil
}
