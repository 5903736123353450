package devnet

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
)

// maxSubmittersPerProposal keeps a proposal within governance.MaxProposalKeys for a network of any size.
const maxSubmittersPerProposal = 4

// Submitter holds the credentials of a submitter that may use every key of a network.
type Submitter struct {
	ID  string
	Key ed25519.PrivateKey
}

// AddSubmitters registers count submitters with new IDs and keys at the running network, by a vote of all its operators.
func (m *Manifest) AddSubmitters(ctx context.Context, count int) (submitters []Submitter, err error) {
	prefix := "bench-" + strings.ToLower(rand.Text()[:8])
	for index := range count {
		_, key, err := ed25519.GenerateKey(nil)
		if err != nil {
			return nil, err
		}
		submitters = append(submitters, Submitter{fmt.Sprintf("%s-%d", prefix, index), key})
	}
	keys := []string{fmt.Sprintf("key-{0..%d}", m.KeyCount-1)}
	if m.Namespace != "" {
		keys = append(keys, m.Namespace)
	}
	for part := range slices.Chunk(submitters, maxSubmittersPerProposal) {
		var operations []governance.Operation
		for _, added := range part {
			operations = append(operations, governance.AddSubmitter(added.ID, added.Key.Public().(ed25519.PublicKey)), governance.GrantKeys(added.ID, keys))
		}
		if err := m.SubmitOperations(ctx, operations...); err != nil {
			return nil, fmt.Errorf("add submitter %q: %w", part[0].ID, err)
		}
	}
	return submitters, nil
}

// SubmitOperations applies operations at the running network, by a vote of all its operators.
func (m *Manifest) SubmitOperations(ctx context.Context, operations ...governance.Operation) error {
	genesis, err := config.LoadFile(m.GenesisFile, config.ParseGenesis)
	if err != nil {
		return err
	}
	proposal, err := governance.NewProposal(genesis, time.Now().Add(time.Hour), operations...)
	if err != nil {
		return err
	}
	var approvals []governance.Approval
	for _, party := range m.Parties {
		operatorKey, err := config.LoadPrivateKey(party.OperatorKeyFile)
		if err != nil {
			return err
		}
		approvals = append(approvals, proposal.Approve(party.Party, operatorKey))
	}
	return submit.Submit(ctx, genesis, proposal, approvals)
}
