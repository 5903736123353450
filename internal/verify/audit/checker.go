package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// checker applies the rules that depend on the order of entries. Its memory is
// proportional to the number of keys, submitters and grants.
type checker struct {
	policy     *receipt.Policy
	governance governance.Checker
	ceremonies *dkg.Auditor // nil before entry 0

	// firstIndex is the size of the trusted prefix, or 0.
	firstIndex  uint64
	timestampMS uint64 // of the last entry
	// headIndexes holds the latest entry of each key, by its number in the governance state's key table.
	headIndexes []uint64
	derivations derivationQueue
	// prefixNamespaces holds the namespaces that had their roots at the end of the trusted prefix.
	prefixNamespaces  protocol.PrefixMap[*governance.Namespace]
	requestCount      uint64
	cancellationCount uint64
	proposalCount     int
	// hasKeyBeforeVersion5 is false if the log can have no request from before that version.
	hasKeyBeforeVersion5 bool
}

func newChecker(policy *receipt.Policy) *checker {
	return &checker{policy: policy, governance: governance.Checker{HasAllActivations: true}}
}

// checkEntry checks the next entry, but only queues its derivation. After an error the checker must not be used.
func (c *checker) checkEntry(index uint64, entry []byte) error {
	if err := c.applyEntry(index, entry); err != nil {
		return err
	}
	switch governanceState := c.governance.GetGovernanceState(); entry[0] {
	case receipt.TypeActivation:
		c.derivations.addActivation(governanceState, index, entry)
	case receipt.TypeEpoch:
		if size := governanceState.GetMembership().Switch.TreeSize; size != index+1 {
			return fmt.Errorf("epoch entry has tree size %d, expected %d", size, index+1)
		}
	}
	return nil
}

// applyEntry uses index only for the chains of keys, so it can also replay an entry
// that an earlier run has checked, and whose index is not stored.
func (c *checker) applyEntry(index uint64, entry []byte) error {
	entryType, timestampMS, err := receipt.ParseEntryHeader(entry)
	if err != nil {
		return err
	}
	if timestampMS < c.timestampMS {
		return fmt.Errorf("timestamp_ms is %d, below the previous entry's %d", timestampMS, c.timestampMS)
	}
	c.timestampMS = timestampMS
	if err := c.governance.CheckEntry(entry); err != nil {
		return err
	}
	switch {
	case entryType == receipt.TypeRequest:
		return c.checkRequest(index, entry)
	case entryType == receipt.TypeCancellation:
		c.cancellationCount++
		return protocol.ValidateRequestID(receipt.ParseRequestID(entry))
	case entryType == receipt.TypeActivation:
		return c.checkActivation(index, entry)
	case entryType == receipt.TypeRoot:
		root, _ := receipt.ParseRootEntry(entry) // The governance checker has parsed it.
		return c.ceremonies.VerifyActivation(string(root.Prefix)+protocol.NamespaceSuffix, root.PublicKey)
	case entryType == receipt.TypeGenesis:
		c.ceremonies = dkg.NewAuditor(c.governance.GetGenesis())
		return c.checkGenesis(c.governance.GetGenesis())
	case entryType == receipt.TypeApprovals:
		c.proposalCount++
	case entryType == receipt.TypeEpoch:
		return c.checkEpoch(c.governance.GetGovernanceState().GetMembership())
	case entryType == receipt.TypeProposal, entryType == receipt.TypeEpochStart, entryType == receipt.TypeRules:
	case dkg.IsCeremonyEntry(entryType):
		return c.ceremonies.Observe(entry)
	default:
		return fmt.Errorf("entry has unknown type %d", entryType)
	}
	return nil
}

// checkGenesis ties the operator and signer keys of entry 0, on which all later
// checks rest, to the cluster that the policy describes.
func (c *checker) checkGenesis(genesis *protocol.Membership) error {
	if genesis.Origin != c.policy.Log.Name {
		return fmt.Errorf("genesis has origin %q, the policy has %q", genesis.Origin, c.policy.Log.Name)
	}
	if len(c.policy.Witnesses) != protocol.PartyCount {
		return fmt.Errorf("genesis has %d parties, the policy has %d witnesses", protocol.PartyCount, len(c.policy.Witnesses))
	}
	return c.checkWitnesses(genesis)
}

// checkEpoch checks a membership whose approval the governance checker has checked.
func (c *checker) checkEpoch(next *protocol.Membership) error {
	if err := c.ceremonies.SwitchEpoch(next); err != nil || next.Epoch > c.policy.Epoch {
		return err
	}
	return c.checkWitnesses(next)
}

func (c *checker) checkWitnesses(membership *protocol.Membership) error {
	for _, witness := range c.policy.Witnesses {
		key := witness.GetKeyAt(membership.Switch.TreeSize + 1)
		if !slices.ContainsFunc(membership.Parties[:], func(party protocol.Party) bool { return party.CosignerKey.Equal(key.PublicKey) }) {
			return fmt.Errorf("the policy's key of %s is not a cosigner key of epoch %d", witness.Name, membership.Epoch)
		}
	}
	return nil
}

func (c *checker) checkActivation(index uint64, entry []byte) error {
	activation, err := receipt.ParseActivationEntry(entry)
	if err != nil {
		return err
	}
	// The governance checker has rejected a second activation of this key ID, and has numbered the key.
	c.headIndexes = append(c.headIndexes, index)
	c.hasKeyBeforeVersion5 = c.hasKeyBeforeVersion5 || c.governance.GetGovernanceState().GetRulesVersion() < protocol.BlockVersion5
	if activation.IsDerived() {
		return nil
	}
	return c.ceremonies.VerifyActivation(string(activation.KeyID), activation.PublicKey)
}

func (c *checker) checkRequest(index uint64, entry []byte) error {
	request, err := receipt.ParseRequestEntry(entry)
	if err != nil {
		return err
	}
	if err := protocol.ValidateRequestID(request.RequestID); err != nil {
		return err
	}
	table := c.governance.GetGovernanceState().GetKeyTable()
	number, _ := table.Find(request.KeyID) // The governance checker has found it.
	switch publicKey, headIndex := table.GetPublicKey(number), c.headIndexes[number]; {
	case request.PublicKey != publicKey:
		return fmt.Errorf("public_key is %x, but key %q was activated with %x", request.PublicKey, request.KeyID, publicKey)
	case headIndex <= request.PreviousIndex && request.PreviousIndex < c.firstIndex:
		// The key's last entry in the trusted prefix is unknown.
	case request.PreviousIndex != headIndex:
		return fmt.Errorf("previous_index is %d, but the previous entry of key %q is %d", request.PreviousIndex, request.KeyID, headIndex)
	}
	c.headIndexes[number] = index
	c.requestCount++
	return nil
}

// checkLogKey checks that the policy's log key comes from a logged ceremony.
// Every checkpoint that the key signed includes that ceremony.
func (c *checker) checkLogKey() error {
	if c.ceremonies == nil {
		return errors.New("the log has no genesis entry")
	}
	logKey, found := c.ceremonies.GetLogKey()
	if !found && c.firstIndex > 0 {
		return nil
	}
	if !found {
		return errors.New("the log has no completed ceremony of the log key")
	}
	if logKey != [32]byte(c.policy.Log.PublicKey) {
		return fmt.Errorf("the log key ceremony generated %x, the policy has %x", logKey, []byte(c.policy.Log.PublicKey))
	}
	return nil
}
