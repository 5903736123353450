package governance

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var activateNewest = ActivateRules(protocol.MaxBlockVersion, 0)

func TestMalformedActivationIsNoProposal(t *testing.T) {
	freeze := FreezeKeys([]string{"a"})
	for expected, operations := range map[string][]Operation{
		"operation 1 is activate-rules, which must be the only": {activateNewest, freeze},
		"operation 2 is activate-rules, which must be the only": {freeze, activateNewest},
		"names block version 4, expected at least 5":            {ActivateRules(protocol.BlockVersion4, 0)},
		"more than 2 parties":                                   {ActivateRules(protocol.MaxBlockVersion, protocol.NewPartySet(1, 2, 3))},
		"excludes an unknown party":                             {ActivateRules(protocol.MaxBlockVersion, 1<<protocol.PartyCount)},
	} {
		_, err := NewProposalAt(cluster.Genesis, startTime, startTime.Add(time.Hour), operations...)
		assert.CheckErrorText(t, err, expected)
	}
}

func TestOnlyAnApprovedAndUnexpiredProposalIsAnActivation(t *testing.T) {
	proposal, other := proposeAt(startTime, activateNewest), proposeAt(startTime, FreezeKeys([]string{"a"}))
	future := proposeAt(startTime, ActivateRules(protocol.MaxBlockVersion+1, 0))
	approvals, expiry := collectApprovals(proposal, protocol.Quorum), time.UnixMilli(int64(proposal.ExpiryMS))
	body := MarshalBody(proposal, approvals)
	for name, test := range map[string]struct {
		kind     protocol.EnvelopeKind
		notAfter time.Time
		body     []byte
		expected uint8
	}{
		"five approvals":                {protocol.KindGovernance, expiry, body, protocol.MaxBlockVersion},
		"envelope outlives the expiry":  {protocol.KindGovernance, expiry.Add(time.Millisecond), body, 0},
		"other kind of envelope":        {protocol.KindCeremony, expiry, body, 0},
		"four approvals":                {protocol.KindGovernance, expiry, MarshalBody(proposal, approvals[:4]), 0},
		"one approval twice":            {protocol.KindGovernance, expiry, MarshalBody(proposal, slices.Concat(approvals[:4], approvals[:1])), 0},
		"approvals of another proposal": {protocol.KindGovernance, expiry, MarshalBody(proposal, collectApprovals(other, protocol.Quorum)), 0},
		"other operation":               {protocol.KindGovernance, expiry, MarshalBody(other, collectApprovals(other, protocol.Quorum)), 0},
		"unknown version":               {protocol.KindGovernance, expiry, MarshalBody(future, collectApprovals(future, protocol.Quorum)), 0},
		"no operation":                  {protocol.KindGovernance, expiry, body[:len(body)-len(proposal.Bytes)+proposalHeaderSize], 0},
	} {
		envelope := assert.RequireValue(protocol.ParseEnvelope(protocol.WrapBody(test.kind, test.notAfter, test.body)))
		if actual := GetActivatedVersion(cluster.Genesis, envelope); actual != test.expected {
			t.Errorf("%s: the envelope activates version %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestCheckerRequiresFiveApprovalsAfterNewRules(t *testing.T) {
	rules := [][]byte{MarshalRulesEntry(startTimeMS, protocol.MaxBlockVersion)}
	activation, request := marshalEntries(activateNewest), [][]byte{marshalRequest("s", "a")}
	if _, err := checkLog(slices.Concat(buildValidLog(), rules, activation, request)); err != nil {
		t.Fatal(err)
	}
	proposal := proposeAt(startTime, activateNewest)
	withFour := (&ApprovedProposal{proposal, collectApprovals(proposal, protocol.Quorum-1)}).MarshalEntries(startTimeMS)
	for expected, entries := range map[string][][]byte{
		"type 1 follows the rules entry of block version 6":                   slices.Concat(rules, request),
		"activates block version 0, but the preceding entry starts version 6": slices.Concat(rules, marshalEntries(FreezeKeys([]string{"a"}))),
		"activates block version 7, but the preceding entry starts version 6": slices.Concat(rules, marshalEntries(ActivateRules(7, 0))),
		"activates block version 6, but the preceding entry starts version 0": slices.Concat(rules, activation, marshalEntries(activateNewest)),
		"has 4 approvals": slices.Concat(rules, withFour),
	} {
		remaining, err := checkLog(slices.Concat(buildValidLog(), entries))
		assert.CheckErrorText(t, err, expected)
		if remaining != 0 {
			t.Errorf("error %v comes %d entries early", err, remaining)
		}
	}
}

func TestCheckerSaysThatItIsTooOld(t *testing.T) {
	_, err := checkLog(append(buildValidLog(), append(newEntry(receipt.TypeRules, startTimeMS), protocol.MaxBlockVersion+1)))
	if _, isOutdated := errors.AsType[*protocol.UnknownRulesError](err); !isOutdated {
		t.Errorf("the error is %v, expected an UnknownRulesError", err)
	}
}
