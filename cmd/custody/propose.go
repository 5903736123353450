package main

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
)

// maxKeyFileSize fits the largest number of IDs with CRLF line ends.
const maxKeyFileSize = governance.MaxOperationKeys * (protocol.MaxNameSize + 2)

type proposeCommand struct {
	Genesis   string        `required:"" help:"The cluster's genesis file." placeholder:"FILE"`
	Out       string        `required:"" help:"Proposal file to create." placeholder:"FILE"`
	ExpiresIn time.Duration `help:"How long the proposal can be approved and submitted; at most 720h." default:"72h"`

	CreateKeys      createKeysCommand      `cmd:"" help:"Generate payout keys under new IDs (5 approvals)."`
	AddSubmitter    addSubmitterCommand    `cmd:"" help:"Register a submitter (5 approvals)."`
	RotateSubmitter rotateSubmitterCommand `cmd:"" help:"Replace a submitter's public key (5 approvals)."`
	RevokeSubmitter revokeSubmitterCommand `cmd:"" help:"Revoke a submitter permanently (3 approvals)."`
	GrantKeys       grantKeysCommand       `cmd:"" help:"Let a submitter sign with keys (5 approvals)."`
	FreezeKeys      freezeKeysCommand      `cmd:"" help:"Refuse new requests for keys (3 approvals)."`
	UnfreezeKeys    unfreezeKeysCommand    `cmd:"" help:"Accept new requests for frozen keys again (5 approvals)."`
}

func (c *proposeCommand) writeProposal(operations ...governance.Operation) error {
	genesis, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	now := time.Now()
	proposal, err := governance.NewProposalAt(genesis, now, now.Add(c.ExpiresIn), operations...)
	if err != nil {
		return err
	}
	if err := config.CreateFile(c.Out, proposal.MarshalPEM(), config.PublicMode); err != nil {
		return err
	}
	fmt.Printf("%s\nWrote the proposal to %s\n", proposal.Describe(genesis), c.Out)
	return nil
}

// keySelection names keys on the command line, in a file, or both.
type keySelection struct {
	Keys     []string `arg:"" optional:"" help:"Key IDs, or ranges such as 'key-{0..1999}'."`
	KeysFile string   `help:"File with one key ID or range a line." placeholder:"FILE"`
}

// proposeForKeys proposes one operation on the selected keys for each of builders.
func (s *keySelection) proposeForKeys(propose *proposeCommand, builders ...func(keyIDs []string) governance.Operation) error {
	keyIDs := s.Keys
	if s.KeysFile != "" {
		text, err := readLimitedFile(s.KeysFile, maxKeyFileSize)
		if err != nil {
			return err
		}
		keyIDs = append(keyIDs, strings.Fields(strings.TrimPrefix(string(text), "\ufeff"))...)
	}
	var operations []governance.Operation
	for _, build := range builders {
		operations = append(operations, build(keyIDs))
	}
	return propose.writeProposal(operations...)
}

func bindGrant(submitterID string) func(keyIDs []string) governance.Operation {
	return func(keyIDs []string) governance.Operation { return governance.GrantKeys(submitterID, keyIDs) }
}

type createKeysCommand struct {
	keySelection
	GrantTo string `help:"Also grant the keys to this existing submitter." placeholder:"SUBMITTER"`
}

func (c *createKeysCommand) Run(propose *proposeCommand) error {
	if c.GrantTo == "" {
		return c.proposeForKeys(propose, governance.CreateKeys)
	}
	return c.proposeForKeys(propose, governance.CreateKeys, bindGrant(c.GrantTo))
}

type grantKeysCommand struct {
	Submitter string `arg:"" help:"Submitter ID."`
	keySelection
}

func (c *grantKeysCommand) Run(propose *proposeCommand) error {
	return c.proposeForKeys(propose, bindGrant(c.Submitter))
}

type freezeKeysCommand struct{ keySelection }

func (c *freezeKeysCommand) Run(propose *proposeCommand) error {
	return c.proposeForKeys(propose, governance.FreezeKeys)
}

type unfreezeKeysCommand struct{ keySelection }

func (c *unfreezeKeysCommand) Run(propose *proposeCommand) error {
	return c.proposeForKeys(propose, governance.UnfreezeKeys)
}

// submitterKeyArguments name a submitter and a new public key for it.
type submitterKeyArguments struct {
	Submitter string `arg:"" help:"Submitter ID."`
	PublicKey string `arg:"" help:"The submitter's public key file."`
}

func (a *submitterKeyArguments) proposeForSubmitter(propose *proposeCommand, build func(string, ed25519.PublicKey) governance.Operation) error {
	publicKey, err := config.LoadPublicKey(a.PublicKey)
	if err != nil {
		return err
	}
	return propose.writeProposal(build(a.Submitter, publicKey))
}

type addSubmitterCommand struct{ submitterKeyArguments }

func (c *addSubmitterCommand) Run(propose *proposeCommand) error {
	return c.proposeForSubmitter(propose, governance.AddSubmitter)
}

type rotateSubmitterCommand struct{ submitterKeyArguments }

func (c *rotateSubmitterCommand) Run(propose *proposeCommand) error {
	return c.proposeForSubmitter(propose, governance.RotateSubmitter)
}

type revokeSubmitterCommand struct {
	Submitter string `arg:"" help:"Submitter ID."`
}

func (c *revokeSubmitterCommand) Run(propose *proposeCommand) error {
	return propose.writeProposal(governance.RevokeSubmitter(c.Submitter))
}
