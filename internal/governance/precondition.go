package governance

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// A proposal must not undo a restriction that its writer did not know, and no clock can
// tell which those are. So from block version 4 it states the restrictions that it lifts or
// copies, as its writer read them in the log. Each is identified by its revision: the block
// time of its last change, which getNextRevision makes unique.

// ErrStale rejects a proposal whose precondition does not hold.
var ErrStale = errors.New("a restriction that the proposal lifts or copies changed after the proposal was created, or its writer did not read the log; " +
	"create a new proposal on a machine that reaches the parties' public URLs")

// AddPrecondition returns operations with the precondition that the restrictions which
// they can lift or copy are still those of s. It adds none if there is no such restriction.
func (s *State) AddPrecondition(operations []Operation) ([]Operation, error) {
	expanded := slices.Clone(operations)
	for i := range expanded {
		var err error
		if expanded[i].keyIDs, err = ExpandKeyPatterns(expanded[i].KeyPatterns); err != nil {
			return nil, err
		}
	}
	digest := s.hashRevisions(expanded)
	if digest == (protocol.Digest{}) {
		return operations, nil
	}
	return append(slices.Clip(operations), Operation{Kind: KindPrecondition, RevisionsDigest: digest}), nil
}

// CanLiftRestriction reports whether an operation of this kind can need a precondition.
func (k Kind) CanLiftRestriction() bool {
	return k.AlwaysLiftsRestriction() || k == KindGrantKeys || k == KindSetLimits || k == KindSetPrefix || k == KindChangeMembers ||
		k == KindSetApprovers || k == KindSetApproverLimits
}

// AlwaysLiftsRestriction reports whether an operation of this kind is of no use without a precondition.
func (k Kind) AlwaysLiftsRestriction() bool {
	return k == KindUnfreezeKeys || k == KindRemoveLimits || k == KindRotateSubmitter
}

// checkPrecondition takes a proposal without one for a proposal that lifts no restriction.
func (p *permissions) checkPrecondition(proposal *Proposal) error {
	var stated protocol.Digest
	if last := &proposal.Operations[len(proposal.Operations)-1]; last.Kind == KindPrecondition {
		stated = last.RevisionsDigest
	}
	if stated != p.hashRevisions(proposal.Operations) {
		return ErrStale
	}
	return nil
}

// hashRevisions returns the SHA-256 hash of the revisions that operations depend on, or
// the zero digest if all are 0.
func (p *permissions) hashRevisions(operations []Operation) protocol.Digest {
	addsSubmitter := slices.ContainsFunc(operations, func(o Operation) bool { return o.Kind == KindAddSubmitter })
	var encoded []byte
	isRestricted := false
	for i := range operations {
		for _, revision := range p.listRevisions(&operations[i], addsSubmitter) {
			encoded, isRestricted = binary.BigEndian.AppendUint64(encoded, revision), isRestricted || revision != 0
		}
	}
	if !isRestricted {
		return protocol.Digest{}
	}
	return sha256.Sum256(encoded)
}

// listRevisions gives 0 for a key or submitter that does not exist yet. A proposal that
// adds a submitter counts as copying the one that it revokes.
func (p *permissions) listRevisions(operation *Operation, addsSubmitter bool) (revisions []uint64) {
	var submitter Submitter
	if existing := p.submitters[operation.SubmitterID]; existing != nil {
		submitter = *existing
	}
	for _, key := range operation.Approvers.Keys {
		revisions = append(revisions, p.approverKeys[key])
	}
	switch kind := operation.Kind; {
	case kind == KindUnfreezeKeys:
		for _, keyID := range operation.keyIDs {
			revisions = append(revisions, p.getKeyStatus(keyID).lastFreezeMS)
		}
	case kindSpecs[kind].hasOwner && operation.SubmitterID == "":
		for _, keyID := range operation.keyIDs {
			revisions = append(revisions, p.getKeyStatus(keyID).limitsRevision)
			// A derived key's own limits lift the default ones.
			if parent := p.findParent(keyID); parent != nil {
				revisions = append(revisions, p.keys[parent.ordinal].limitsRevision)
			}
		}
		if (kind == KindSetApprovers || kind == KindSetApproverLimits) && operation.namesNamespace() {
			return append(revisions, p.listExceptionRevisions(operation.keyIDs)...)
		}
	case kindSpecs[kind].hasOwner:
		return append(revisions, submitter.limitsRevision)
	case kind == KindRotateSubmitter:
		return []uint64{submitter.keySinceMS}
	case kind == KindGrantKeys:
		return []uint64{submitter.lastWithdrawalMS}
	case kind == KindSetPrefix:
		return []uint64{submitter.prefixSinceMS}
	case kind == KindRevokeSubmitter && addsSubmitter:
		return []uint64{submitter.lastWithdrawalMS, submitter.prefixSinceMS, submitter.limitsRevision}
	case kind == KindChangeMembers:
		return []uint64{p.lastChangeMS}
	}
	return revisions
}

// listExceptionRevisions returns the revisions of the own limits of the keys in the named
// namespaces. The approvers of a namespace lift those limits too.
func (p *permissions) listExceptionRevisions(names []string) (revisions []uint64) {
	isNamed := map[*Namespace]bool{}
	for _, name := range names {
		if namespace := p.FindNamespace([]byte(name)); namespace != nil && isNamespaceName(name) {
			isNamed[namespace] = true
		}
	}
	for ordinal, name := range p.keyIDs {
		if revision := p.keys[ordinal].limitsRevision; revision != 0 && isNamed[p.findParent(name)] {
			revisions = append(revisions, revision)
		}
	}
	return revisions
}

func (p *permissions) getKeyStatus(keyID string) keyStatus {
	if ordinal, exists := p.keyOrdinals[keyID]; exists {
		return p.keys[ordinal]
	}
	return keyStatus{}
}

// getNextRevision returns the block time, or from block version 4 a later one than
// previous, since consecutive blocks can have the same time.
func (t *transaction) getNextRevision(previous uint64) uint64 {
	if t.rulesVersion < protocol.BlockVersion4 {
		return t.timestampMS
	}
	return max(t.timestampMS, previous+1)
}

// initializeLimitsRevisions counts every limit from before block version 4 as a restriction.
func (p *permissions) initializeLimitsRevisions() {
	for ordinal := range p.keys {
		p.keys[ordinal].limitsRevision = p.keys[ordinal].limits.getLastChangeMS()
	}
	for id, current := range p.submitters {
		submitter := *current
		submitter.limitsRevision = submitter.limits.getLastChangeMS()
		p.submitters[id] = &submitter
	}
}
