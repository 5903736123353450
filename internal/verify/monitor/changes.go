package monitor

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// Change is an operation of a logged proposal that concerns followed keys.
type Change struct {
	// Index is the entry at which the proposal took effect.
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`
	// Operation is its name on the command line, such as grant-keys.
	Operation string `json:"operation"`
	// KeyIDs are the followed keys and namespaces that it names, or that its submitter can use. They
	// include each key that it names in a followed namespace, and each followed key of a namespace that it names.
	KeyIDs []string `json:"key_ids"`
	// Namespaces are those that it names in place of followed keys. A key's own freeze and limits then remain.
	Namespaces  []string `json:"namespaces,omitempty"`
	SubmitterID string   `json:"submitter_id,omitempty"`
	// Detail is the limit, prefix or time that it sets.
	Detail string `json:"detail,omitempty"`
}

// keyPermissions is what a key's monitor has read of the proposals.
type keyPermissions struct {
	// ProposalsSize is a tree size below which all changes of the key have been emitted.
	ProposalsSize uint64 `json:"proposals_size,omitempty"`
	// Grants holds every submitter that was ever granted the key, and whether it still is.
	Grants map[string]bool `json:"grants,omitempty"`
}

// applyOperation updates the grants, and reports whether operation concerns the key. isNamed says that
// operation lists the key, and isPartial that it lists only some keys of the namespace.
func (p *keyPermissions) applyOperation(operation *governance.Operation, isNamed, isPartial bool) bool {
	isGranted, wasGranted := p.Grants[operation.SubmitterID]
	switch kind := operation.Kind; {
	case isNamed && (kind == governance.KindGrantKeys || kind == governance.KindWithdrawKeys && !isPartial):
		if p.Grants == nil {
			p.Grants = map[string]bool{}
		}
		p.Grants[operation.SubmitterID] = kind == governance.KindGrantKeys
		return true
	case kind == governance.KindCopyGrants && p.Grants[operation.PredecessorID]:
		p.Grants[operation.SubmitterID] = true
		return true
	case len(operation.KeyPatterns) > 0:
		return isNamed
	case kind == governance.KindRemoveApprover:
		// It names no owner, and the key's approvers can come from proposals that the monitor did not keep.
		return true
	case kind == governance.KindVoidPayouts:
		return wasGranted
	default:
		return isGranted
	}
}

// startChangesTask reads the proposals under checkpoint in the background, if that is due.
func (f *keyFollower) startChangesTask(ctx context.Context, checkpoint receipt.Checkpoint) {
	if f.config.EmitChanges == nil || time.Since(f.changesStartedAt) < f.config.getMaxLag() {
		return
	}
	f.changesTask.startUnlessRunning(func() {
		err := f.readChanges(ctx, checkpoint)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.changesErr = err
	})
	f.changesStartedAt = time.Now()
}

// readChanges records its progress after each proposal, so that a failure repeats none.
func (f *keyFollower) readChanges(ctx context.Context, checkpoint receipt.Checkpoint) error {
	firstIndex := uint64(math.MaxUint64)
	f.mutex.Lock()
	for _, key := range f.keys {
		firstIndex = min(firstIndex, key.ProposalsSize)
	}
	f.mutex.Unlock()
	if firstIndex >= checkpoint.Size {
		return nil
	}
	if err := f.client.Load().VisitProposals(ctx, checkpoint, firstIndex, f.emitChanges); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.advanceProposalsSize(checkpoint.Size)
	return nil
}

func (f *keyFollower) advanceProposalsSize(size uint64) {
	for _, key := range f.keys {
		key.ProposalsSize = max(key.ProposalsSize, size)
	}
}

// groupNames returns, for each followed key or namespace, what names covers of it: its own ID, or keys of the namespace.
func (f *keyFollower) groupNames(names []string) map[*keyState][]string {
	grouped := map[*keyState][]string{}
	for _, name := range names {
		owner := f.findOwner(name)
		if owner != nil {
			grouped[owner] = append(grouped[owner], name)
		}
		if _, isNamespace := protocol.CutNamespace(name); !isNamespace || owner != nil {
			continue
		}
		for _, key := range f.keys {
			if protocol.MatchKeyName(name, key.ID) {
				grouped[key] = append(grouped[key], key.ID)
			}
		}
	}
	return grouped
}

func (f *keyFollower) emitChanges(proposal *logclient.LoggedProposal) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var changes []Change
	for i := range proposal.Operations {
		operation := &proposal.Operations[i]
		namedIDs := f.groupNames(operation.ListKeyIDs())
		change := Change{
			Index: proposal.Index, Time: proposal.Time, Operation: operation.Kind.String(),
			SubmitterID: operation.SubmitterID, Detail: operation.DescribeValue(),
		}
		for _, key := range f.keys {
			names := namedIDs[key]
			isPartial := len(names) > 0 && !slices.Contains(names, key.ID)
			if key.ProposalsSize > proposal.Index || !key.applyOperation(operation, len(names) > 0, isPartial) {
				continue
			}
			if !isPartial {
				names = []string{key.ID}
			}
			change.KeyIDs = append(change.KeyIDs, names...)
			key.ChangeCount++
		}
		if len(change.KeyIDs) > 0 {
			change.Namespaces = slices.DeleteFunc(slices.Clone(operation.KeyPatterns), func(name string) bool {
				return !strings.HasSuffix(name, protocol.NamespaceSuffix) || f.keysByID[name] != nil ||
					!slices.ContainsFunc(change.KeyIDs, func(keyID string) bool { return protocol.MatchKeyName(name, keyID) })
			})
			changes = append(changes, change)
		}
	}
	f.advanceProposalsSize(proposal.Index + 1)
	if len(changes) > 0 && f.emitErr == nil {
		f.emitErr = f.config.EmitChanges(changes)
	}
	return f.emitErr
}

// MembershipChange is the start of an epoch.
type MembershipChange struct {
	Epoch uint32 `json:"epoch"`
	// SwitchSize is the tree size at which the previous epoch ended.
	SwitchSize uint64 `json:"switch_size"`
	// NewCosigners and NewURLs name the parties with another cosigning key or public URL.
	// Both are empty after a refresh of the shares alone.
	NewCosigners []string `json:"new_cosigners"`
	NewURLs      []string `json:"new_urls"`
	// IsUncompared means that both are empty because the monitor has not saved the earlier policy.
	IsUncompared bool `json:"uncompared,omitempty"`
}

// DescribeMembershipChange compares next with the policy of an earlier epoch, whose witnesses a user may have edited.
func DescribeMembershipChange(previous, next *receipt.Policy) *MembershipChange {
	var newCosigners, newURLs receipt.WitnessSet
	for index, witness := range next.Witnesses {
		if !slices.ContainsFunc(previous.Witnesses, func(earlier receipt.Witness) bool { return earlier.Key.PublicKey.Equal(witness.Key.PublicKey) }) {
			newCosigners = newCosigners.With(index)
		}
		if !slices.ContainsFunc(previous.Witnesses, func(earlier receipt.Witness) bool { return earlier.URL == witness.URL }) {
			newURLs = newURLs.With(index)
		}
	}
	return &MembershipChange{Epoch: next.Epoch, SwitchSize: next.SwitchSize, NewCosigners: next.ListNames(newCosigners), NewURLs: next.ListNames(newURLs)}
}

// String returns the change as one line.
func (c *MembershipChange) String() string {
	details := []string{fmt.Sprintf("membership epoch %d began at size %d", c.Epoch, c.SwitchSize)}
	if len(c.NewCosigners) > 0 {
		details = append(details, fmt.Sprintf("new cosigning key of %s, so offline verifiers must run `custody setup update`", strings.Join(c.NewCosigners, ", ")))
	}
	if len(c.NewURLs) > 0 {
		details = append(details, "new URL of "+strings.Join(c.NewURLs, ", "))
	}
	if c.IsUncompared {
		details = append(details, "the earlier cosigning keys and URLs are unknown, so compare the policy with an older copy")
	}
	if len(details) == 1 {
		details = append(details, "the parties keep their cosigning keys and URLs")
	}
	return strings.Join(details, "; ")
}

// String returns the change as one line.
func (c *Change) String() string {
	keyIDs := c.KeyIDs
	if len(keyIDs) > maxPrintedKeys {
		keyIDs = append(slices.Clone(keyIDs[:maxPrintedKeys]), fmt.Sprintf("(%d more)", len(keyIDs)-maxPrintedKeys))
	}
	text := fmt.Sprintf("change %d %s %s keys=%s", c.Index, c.Time.Format(time.RFC3339), c.Operation, strings.Join(keyIDs, ","))
	if len(c.Namespaces) > 0 {
		text += " through=" + strings.Join(c.Namespaces, ",")
	}
	if c.SubmitterID != "" {
		text += fmt.Sprintf(" submitter=%q", c.SubmitterID)
	}
	if c.Detail != "" {
		text += " (" + c.Detail + ")"
	}
	return text
}
