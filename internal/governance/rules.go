package governance

import (
	"fmt"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// MarshalRulesEntry returns the entry after which the rules of blockVersion apply.
func MarshalRulesEntry(timestampMS uint64, blockVersion uint8) []byte {
	return append(newEntry(receipt.TypeRules, timestampMS), blockVersion)
}

// CheckKnownRules returns an error that wraps a *protocol.UnknownRulesError if entry starts rules
// that this program lacks. It is for readers that do not apply every proposal to a State.
func CheckKnownRules(entry []byte) error {
	if len(entry) <= receipt.EntryHeaderSize || entry[0] != receipt.TypeRules {
		return nil
	}
	return checkKnownVersion(entry[receipt.EntryHeaderSize])
}

func checkKnownVersion(blockVersion uint8) error {
	if blockVersion > protocol.MaxBlockVersion {
		return fmt.Errorf("the log starts %w", &protocol.UnknownRulesError{BlockVersion: blockVersion})
	}
	return nil
}

// GetRulesVersion returns the block version of the last rules entry, or 0 before the first.
func (s *State) GetRulesVersion() uint8 { return s.rulesVersion }

// StartRules applies a rules entry with blockVersion.
func (s *State) StartRules(blockVersion uint8) error {
	if err := checkKnownVersion(blockVersion); err != nil {
		return err
	}
	if blockVersion < protocol.BlockVersion3 || blockVersion <= s.rulesVersion {
		return fmt.Errorf("rules entry has block version %d, expected one above %d", blockVersion, max(s.rulesVersion, protocol.BlockVersion2))
	}
	if s.rulesVersion < protocol.BlockVersion4 && blockVersion >= protocol.BlockVersion4 {
		s.initializeLimitsRevisions()
	}
	if s.rulesVersion < protocol.BlockVersion6 && blockVersion >= protocol.BlockVersion6 {
		s.recordEarlierRemovals()
	}
	s.rulesVersion = blockVersion
	return nil
}

// CheckKinds returns an error if proposal has a kind of operation, or a namespace, that the current
// rules lack. Under those rules, it is a proposal that cannot be parsed.
func (s *State) CheckKinds(proposal *Proposal) error {
	for i := range proposal.Operations {
		if blockVersion := max(proposal.Operations[i].getFirstRules(), proposal.ActivatedVersion); blockVersion > s.rulesVersion {
			return fmt.Errorf("operation %d (%s) needs block version %d, which the cluster has not reached", i+1, proposal.Operations[i].Kind, blockVersion)
		}
	}
	return nil
}

func (o *Operation) getFirstRules() uint8 {
	if o.namesNamespace() {
		return max(kindSpecs[o.Kind].firstRules, kindSpecs[KindCreateNamespace].firstRules)
	}
	return kindSpecs[o.Kind].firstRules
}

// GetFirstRules returns the lowest block version whose rules have all operations of the proposal, or 0 if that is below 3.
func (p *Proposal) GetFirstRules() (blockVersion uint8) {
	for i := range p.Operations {
		blockVersion = max(blockVersion, p.Operations[i].getFirstRules())
	}
	return blockVersion
}
