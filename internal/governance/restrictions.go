package governance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// MaxCurrencies bounds the limits of one key or submitter.
const MaxCurrencies = 64

// recordWidening notes that the proposal widens the authority of subject, which
// was last restricted at sinceMS. It lifts only a restriction that its approvers
// could have known about.
func (t *transaction) recordWidening(subject string, sinceMS uint64) error {
	if sinceMS > t.createdMS {
		return fmt.Errorf("%s changed at %s, after the proposal was created; create a new proposal", subject, formatTime(sinceMS))
	}
	t.widenedSubject = subject
	return nil
}

// changeRules applies an operation of a kind with an owner to the rules of that owner.
// It judges widening against originalRules, which applied before the proposal, so that
// one proposal can give an unlimited owner several currencies.
func (t *transaction) changeRules(owner string, rules *spendingRules, originalRules spendingRules, operation *Operation) error {
	switch operation.Kind {
	case KindRemoveLimits:
		if rules.approvers != nil {
			rules.limitsRevision = t.getNextRevision(rules.limitsRevision)
		}
		t.recordRemovals(rules.approvers, nil)
		rules.limits, rules.approvers = nil, nil
		return t.recordWidening("the limits of "+owner, originalRules.limits.getLastChangeMS())
	case KindSetApprovers, KindSetApproverLimits:
		return t.changeApprovers(owner, rules, originalRules, operation)
	default:
		return t.setLimit(owner, &rules.limits, &rules.limitsRevision, originalRules.limits, operation.Limit)
	}
}

// setLimit replaces the element of limits in the currency of limit, and advances revision unless that only widens original.
func (t *transaction) setLimit(owner string, limits *limitSet, revision *uint64, original limitSet, limit Limit) error {
	*limits = slices.Clone(*limits)
	if current := limits.findLimit(limit.Currency); current != nil {
		current.Limit, current.sinceMS = limit, t.timestampMS
	} else {
		*limits = append(*limits, activeLimit{limit, t.timestampMS})
	}
	if len(*limits) > MaxCurrencies {
		return fmt.Errorf("%s would have limits in more than %d currencies", owner, MaxCurrencies)
	}
	previous := original.findLimit(limit.Currency)
	if previous == nil {
		previous = new(activeLimit) // An unlisted currency permits nothing.
	}
	widens := len(original) > 0 && limit.isWiderThan(previous.Limit)
	if t.rulesVersion >= protocol.BlockVersion4 && (!widens || previous.isWiderThan(limit)) {
		*revision = t.getNextRevision(*revision)
	}
	if widens {
		return t.recordWidening(fmt.Sprintf("the %s limit of %s", limit.Currency, owner), previous.sinceMS)
	}
	return nil
}

func (t *transaction) changeKeyRules(operation *Operation) error {
	var previous spendingRules
	return t.forEachKey(operation.keyIDs, func(ordinal int) error {
		name, key := t.keyIDs[ordinal], &t.keys[ordinal]
		// A derived key's first limit ends all of its default ones, which can narrow even if that limit widens.
		if len(key.limits) == 0 && operation.Kind == KindSetLimits && t.findParent(name) != nil {
			key.limitsRevision = t.getNextRevision(key.limitsRevision)
		}
		_, original := t.original.findRestrictions(name)
		err := t.changeRules("key "+name, &key.spendingRules, original, operation)
		key.shareMemory(previous)
		previous = key.spendingRules
		return err
	})
}

func (t *transaction) setPrefix(submitter, original *Submitter, operation *Operation) error {
	submitter.prefix, submitter.prefixSinceMS = operation.Prefix, t.getNextRevision(submitter.prefixSinceMS)
	if strings.HasPrefix(operation.Prefix, original.prefix) {
		return nil
	}
	return t.recordWidening("the request ID prefix of submitter "+operation.SubmitterID, original.prefixSinceMS)
}

// CheckPrefix returns an error if prefix can start a UUID whose canonical form lacks it. Before block
// version 6, a submitter with that prefix could take the UUIDs of another.
func CheckPrefix(prefix string) error {
	for _, spelling := range receipt.ListUUIDSpellings(strings.Repeat("0", 32)) {
		id := prefix + spelling[min(len(prefix), len(spelling)):]
		if canonical := receipt.CanonicalizeRequestID(id); !strings.HasPrefix(canonical, prefix) {
			return fmt.Errorf("the prefix %q permits the request ID %s, which takes the UUID %s; choose another prefix, or activate the rules of version %d first",
				prefix, id, canonical, protocol.BlockVersion6)
		}
	}
	return nil
}
