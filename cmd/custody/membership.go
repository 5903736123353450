package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// loadLatestMembership follows the epochs from the genesis file at path.
func loadLatestMembership(ctx context.Context, path string) (*protocol.Membership, error) {
	known, err := config.LoadGenesis(path)
	if err != nil {
		return nil, err
	}
	return epochs.FetchLatest(ctx, known)
}

// confirmLatest allows for parties that are restarting or switching to the next epoch.
func confirmLatest(ctx context.Context, known *protocol.Membership) (*protocol.Membership, error) {
	const timeout = 10 * time.Second
	return epochs.ConfirmLatest(ctx, known, timeout)
}

// loadLatestPolicy follows the epochs from the policy at path. The caller's own
// requests report the parties that do not answer.
func loadLatestPolicy(ctx context.Context, path string) (*receipt.Policy, error) {
	policy, err := receipt.LoadPolicy(path)
	if err != nil {
		return nil, err
	}
	if policy, err = logclient.FetchLatestPolicy(ctx, policy, logclient.Options{}); errors.Is(err, logclient.ErrConflictingEpochs) {
		return nil, err
	}
	return policy, nil
}

func loadDescriptors(paths []string) (descriptors []*setup.Descriptor, err error) {
	for _, path := range paths {
		descriptor, err := config.LoadFile(path, setup.ParseDescriptor)
		if err != nil {
			return nil, err
		}
		descriptors = append(descriptors, descriptor)
	}
	return descriptors, nil
}

type changeMembersCommand struct {
	Descriptors []string `arg:"" type:"path" help:"The new descriptor of each party that changes. A change of any key needs all seven."`
}

func (c *changeMembersCommand) Run(ctx context.Context, propose *proposeCommand) error {
	current, err := loadLatestMembership(ctx, propose.Genesis)
	if err != nil {
		return err
	}
	descriptors, err := loadDescriptors(c.Descriptors)
	if err != nil {
		return err
	}
	next, err := setup.BuildSuccessor(current, descriptors)
	if err != nil {
		return err
	}
	return propose.writeProposalFor(ctx, current, governance.ChangeMembers(current, &next.Parties))
}

type cancelChangeCommand struct{}

func (*cancelChangeCommand) Run(ctx context.Context, propose *proposeCommand) error {
	current, err := loadLatestMembership(ctx, propose.Genesis)
	if err != nil {
		return err
	}
	return propose.writeProposalFor(ctx, current, governance.CancelChange(current))
}

type setupJoinCommand struct{ partyFlags }

func (*setupJoinCommand) Help() string {
	return "DIR holds the new secrets and descriptor.json. Back up the secrets first: once the new signer has acknowledged its shares, the old ones can be erased."
}

func (c *setupJoinCommand) Run(ctx context.Context) error {
	latest, err := c.loadLatest(ctx, confirmLatest)
	if err != nil {
		return err
	}
	descriptor, err := config.LoadFile(filepath.Join(c.Directory, setup.DescriptorFileName), setup.ParseDescriptor)
	if err != nil {
		return err
	}
	files, err := setup.JoinParty(c.Directory, latest, descriptor, c.getOptions())
	if err == nil {
		c.printStartCommands(files)
	}
	return err
}

type setupUpdateCommand struct {
	Genesis string   `type:"path" placeholder:"FILE" help:"A genesis file to update. Its fingerprint stays the same."`
	Policy  string   `type:"path" placeholder:"FILE" help:"A trust policy to update. It still verifies all earlier receipts."`
	From    []string `placeholder:"URL" help:"The public URL of a current party, for a file whose own addresses are all out of date. It need not be trusted."`
}

func (*setupUpdateCommand) Help() string {
	return "The exit code is 0 only if five parties confirm that no later epoch has begun. Otherwise the files still get every epoch that was proven."
}

func (c *setupUpdateCommand) Run(ctx context.Context) error {
	switch {
	case c.Genesis != "":
		return c.updateWithGenesis(ctx)
	case c.Policy != "":
		return c.updatePolicy(ctx)
	}
	return errors.New("expected --genesis, --policy or both")
}

func (c *setupUpdateCommand) updateWithGenesis(ctx context.Context) error {
	latest, unconfirmed := c.fetchLatestMembership(ctx)
	if unconfirmed != nil && !errors.Is(unconfirmed, epochs.ErrUnconfirmed) {
		return unconfirmed
	}
	if err := updateFile(c.Genesis, config.MarshalGenesis(latest), latest.Epoch, unconfirmed); err != nil || c.Policy == "" {
		return cmp.Or(err, unconfirmed)
	}
	policy, err := config.LoadFile(c.Policy, receipt.ParsePolicy)
	if err != nil {
		return err
	}
	if err := epochs.CheckSameCluster(policy, latest); err != nil {
		return errors.Join(fmt.Errorf("%s: %w", c.Policy, err), unconfirmed)
	}
	if policy, err = epochs.AlignPolicy(policy, latest); err != nil {
		return err
	}
	return cmp.Or(updateFile(c.Policy, policy.Text, policy.Epoch, unconfirmed), unconfirmed)
}

func (c *setupUpdateCommand) updatePolicy(ctx context.Context) error {
	policy, err := config.LoadFile(c.Policy, receipt.ParsePolicy)
	if err != nil {
		return err
	}
	policy, unconfirmed := logclient.ConfirmLatestPolicy(ctx, policy, logclient.Options{EpochURLs: c.From})
	if errors.Is(unconfirmed, logclient.ErrConflictingEpochs) {
		return unconfirmed
	}
	return cmp.Or(updateFile(c.Policy, policy.Text, policy.Epoch, unconfirmed), unconfirmed)
}

func (c *setupUpdateCommand) fetchLatestMembership(ctx context.Context) (*protocol.Membership, error) {
	known, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return nil, err
	}
	if len(c.From) > 0 {
		if known, err = logclient.FetchLatestMembership(ctx, known, logclient.Options{EpochURLs: c.From}); err != nil {
			return nil, err
		}
	}
	return confirmLatest(ctx, known)
}

func updateFile(path string, data []byte, epoch uint32, unconfirmed error) error {
	if err := config.ReplacePublicFile(path, data); err != nil {
		return err
	}
	if unconfirmed == nil {
		fmt.Printf("%s is at epoch %d.\n", path, epoch)
	} else {
		fmt.Printf("%s ends at epoch %d, and may be out of date.\n", path, epoch)
	}
	return nil
}
