package governance

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

const (
	proposalPEMType = "CUSTODY PROPOSAL"
	approvalPEMType = "CUSTODY APPROVAL"
	// approvalFileVersion precedes the approval list in an approval file.
	approvalFileVersion = 1
)

// MarshalPEM returns the content of a proposal file.
func (p *Proposal) MarshalPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: proposalPEMType, Bytes: p.Bytes})
}

// MarshalPEM returns the content of an approval file.
func (a *Approval) MarshalPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: approvalPEMType, Bytes: appendApprovals([]byte{approvalFileVersion}, []Approval{*a})})
}

// ParseProposalPEM decodes a proposal file.
func ParseProposalPEM(text []byte) (*Proposal, error) {
	data, err := decodePEM(text, proposalPEMType)
	if err != nil {
		return nil, err
	}
	return ParseProposal(data)
}

// ParseApprovalPEM decodes an approval file. It does not verify the signature.
func ParseApprovalPEM(text []byte) (Approval, error) {
	data, err := decodePEM(text, approvalPEMType)
	if err != nil {
		return Approval{}, err
	}
	input := cryptobyte.String(data)
	var version uint8
	if !input.ReadUint8(&version) || version != approvalFileVersion {
		return Approval{}, fmt.Errorf("approval has version %d, expected %d", version, approvalFileVersion)
	}
	approvals, err := parseApprovals(&input)
	if err != nil {
		return Approval{}, err
	}
	if len(approvals) != 1 || !input.Empty() {
		return Approval{}, fmt.Errorf("file has %d approvals and %d trailing bytes, expected 1 and 0", len(approvals), len(input))
	}
	return approvals[0], nil
}

func decodePEM(text []byte, blockType string) ([]byte, error) {
	block, rest := pem.Decode(text)
	if block == nil || block.Type != blockType || len(bytes.TrimSpace(rest)) > 0 {
		return nil, fmt.Errorf("expected exactly one PEM block of type %q", blockType)
	}
	return block.Bytes, nil
}

// Describe returns everything that an approval of the proposal covers, in
// readable form. The caller must have checked that it is for membership's cluster.
func (p *Proposal) Describe(membership *protocol.Membership) string {
	quorum := fmt.Sprintf("%d of %d operators", p.GetQuorum(), protocol.PartyCount)
	if p.GetQuorum() < protocol.Quorum && slices.ContainsFunc(p.Operations, func(o Operation) bool { return kindSpecs[o.Kind].hasLimit || o.Kind == KindSetPrefix }) {
		quorum += fmt.Sprintf(", or %d if it permits anything that is refused when it is applied", protocol.Quorum)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Proposal  %s\nCluster   %s\nCreated   %s\nExpires   %s\nQuorum    %s\n",
		p.Digest, membership.Origin, formatTime(p.CreatedMS), formatTime(p.ExpiryMS), quorum)
	for i := range p.Operations {
		fmt.Fprintf(&text, "\n%d. %s\n", i+1, p.Operations[i].Kind)
		p.Operations[i].describeFields(&text)
		p.Operations[i].describeMembership(&text, membership)
	}
	if keyCount := p.countUnlimitedKeys(); keyCount > 0 {
		fmt.Fprintf(&text, "\n%d of the new keys will have no spending limits: for a submitter without limits, they will sign any amount and any message.\n", keyCount)
	}
	for _, name := range p.ListCreatedNamespaces() {
		if !p.setsLimitsOf(name) {
			fmt.Fprintf(&text, "\nThe keys of %s will have no spending limits: for a submitter without limits, they will sign any amount and any message.\n", name)
		}
	}
	return text.String()
}

func (k Kind) changesOwnerLimits() bool { return k == KindSetLimits || k == KindRemoveLimits }

// setsLimitsOf reports whether the last operation on the limits of name sets one.
func (p *Proposal) setsLimitsOf(name string) bool {
	for _, operation := range slices.Backward(p.Operations) {
		if operation.Kind.changesOwnerLimits() && slices.Contains(operation.keyIDs, name) {
			return operation.Kind == KindSetLimits
		}
	}
	return false
}

// describeNamespaces says what an operation that names a namespace means for its keys.
func (o *Operation) describeNamespaces(text *strings.Builder) {
	const multiplied = "so new keys multiply it, unless their submitter has a limit of its own"
	switch o.Kind {
	case KindCreateNamespace:
		writeField(text, "max keys", fmt.Sprint(o.MaxKeys), describeKeyMemory(o.MaxKeys))
		writeField(text, "effect", "a submitter that is granted the namespace creates keys in it without the operators", "a limit of the namespace applies to each key, "+multiplied)
	case KindGrantKeys:
		writeField(text, "namespace", "the submitter can create keys in it and use all its keys, including any that were withdrawn singly", "its limit applies to each key, "+multiplied)
	case KindSetLimits:
		writeField(text, "namespace", "the limit applies to each key, "+multiplied, "a key that has its own limits keeps them")
	case KindSetApprovers, KindSetApproverLimits:
		writeField(text, "namespace", "the limit applies to each key, "+multiplied, "a key that has its own approvers keeps them")
	case KindRemoveLimits:
		writeField(text, "namespace", "a key that has its own limits keeps them")
	case KindUnfreezeKeys:
		writeField(text, "namespace", "a key that was frozen singly stays frozen")
	default:
		writeField(text, "namespace", "this covers all its keys, and the creation of new ones")
	}
}

// describeKeyMemory uses the sizes of docs/reference/sizing.md.
func describeKeyMemory(keyCount uint64) string {
	const idleKeySize, busyKeySize = 190, 1290
	return fmt.Sprintf("they take about %d MB of each replica's memory, or %d MB if all sign under a limit in every quarter hour; no key can be deleted",
		(keyCount*idleKeySize+999_999)/1e6, (keyCount*busyKeySize+999_999)/1e6)
}

func (o *Operation) describeFields(text *strings.Builder) {
	if o.SubmitterID != "" {
		writeField(text, "submitter", o.SubmitterID)
	}
	if len(o.PublicKey) > 0 {
		writeField(text, "public key", base64.StdEncoding.EncodeToString(o.PublicKey))
	}
	if len(o.keyIDs) > 0 {
		if !o.namesNamespace() {
			writeField(text, "key count", strconv.Itoa(len(o.keyIDs)))
		}
		writeField(text, "keys", o.KeyPatterns...)
	}
	if o.namesNamespace() {
		o.describeNamespaces(text)
	}
	switch o.Kind {
	case KindSetLimits:
		writeField(text, "new limit", o.DescribeValue())
		writeField(text, "refused", "currencies without a limit, and messages that are not payouts")
	case KindSetApprovers:
		writeField(text, "approvers", fmt.Sprintf("%d of %d", o.Approvers.Quorum, len(o.Approvers.Keys)))
		for _, key := range o.Approvers.Keys {
			writeField(text, "public key", key.String())
		}
		writeField(text, "if approved", o.describeLimit())
		writeField(text, "effect", "they can approve payouts beyond the owner's limits; an owner without limits needs no approval",
			"they replace the owner's approvers, and keep the limits in other currencies only if the keys and the quorum are unchanged")
	case KindSetApproverLimits:
		writeField(text, "if approved", o.describeLimit())
	case KindRemoveApprover:
		writeField(text, "effect", "its approvals count for no key or submitter any more, and every quorum stays as it is",
			"every earlier proposal that names it as an approver is cancelled")
	case KindCopyGrants:
		writeField(text, "keys", o.DescribeValue())
	case KindRemoveLimits:
		writeField(text, "new limit", o.DescribeValue())
		if o.SubmitterID == "" {
			writeField(text, "exception", "a single key of a namespace returns to the limits of that namespace")
		}
	case KindSetPrefix:
		writeField(text, "request IDs", describePrefix(o.Prefix))
	case KindVoidPayouts:
		writeField(text, "since", formatTime(o.SinceMS))
		writeField(text, "effect", "the submitter is revoked, and banks pay nothing that it logged since then; this cannot be undone")
	case KindActivateRules:
		writeField(text, "rules", o.DescribeValue())
		writeField(text, "effect", "once this is submitted, no party can go back to a program that lacks these rules")
		if o.ExcludedParties != 0 {
			writeField(text, "without", o.ExcludedParties.String(), "an excluded party counts as faulty until it is upgraded")
		}
	case KindPrecondition:
		writeField(text, "revisions", o.RevisionsDigest.String())
		writeField(text, "effect", "the proposal lifts or copies no restriction that was logged after it was written")
	default:
	}
}

func (o *Operation) describeLimit() string {
	return describeLimits(limitSet{{Limit: o.Limit}}.listBounds())[0]
}

// DescribeValue returns the limit, approvers, prefix, time or version that the operation sets, or "".
func (o *Operation) DescribeValue() string {
	switch o.Kind {
	case KindSetLimits:
		return o.describeLimit()
	case KindSetApprovers:
		return fmt.Sprintf("%d of the approvers %s, for %s", o.Approvers.Quorum, o.Approvers.Keys, o.describeLimit())
	case KindSetApproverLimits:
		return "if approved, " + o.describeLimit()
	case KindRemoveApprover:
		return "approver " + base64.StdEncoding.EncodeToString(o.PublicKey)
	case KindCopyGrants:
		return fmt.Sprintf("those that submitter %s was granted, without those that were withdrawn from it", o.PredecessorID)
	case KindRemoveLimits:
		return "no spending limits: any amount and any message"
	case KindSetPrefix:
		return "request IDs: " + describePrefix(o.Prefix)
	case KindVoidPayouts:
		return "since " + formatTime(o.SinceMS)
	case KindActivateRules:
		return fmt.Sprint("version ", o.RulesVersion)
	case KindCreateNamespace:
		return fmt.Sprintf("at most %d keys", o.MaxKeys)
	default:
		return ""
	}
}

// countUnlimitedKeys returns the number of keys that the proposal creates without limits.
func (p *Proposal) countUnlimitedKeys() (keyCount int) {
	isLimited := map[string]bool{}
	for i := range p.Operations {
		if operation := &p.Operations[i]; operation.Kind.changesOwnerLimits() {
			for _, keyID := range operation.keyIDs {
				isLimited[keyID] = operation.Kind == KindSetLimits
			}
		}
	}
	return len(slices.DeleteFunc(p.ListCreatedKeys(), func(keyID string) bool { return isLimited[keyID] }))
}

// ComputePartyFingerprint returns a short hash of all keys and addresses of party,
// which its operator can read out to the others.
func ComputePartyFingerprint(party *protocol.Party) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %s %s", party.ListKeys(), party.Address, party.PublicURL))
	return fmt.Sprintf("%x-%x-%x-%x", digest[:4], digest[4:8], digest[8:12], digest[12:16])
}

// describeMembership also names what changes, if known has the preceding epoch.
func (o *Operation) describeMembership(text *strings.Builder, known *protocol.Membership) {
	if o.Kind.hasEpoch() {
		writeField(text, "epoch", fmt.Sprint(o.Epoch))
	}
	if !o.Kind.hasParties() {
		return
	}
	previous := known.GetEpoch(o.Epoch - 1)
	for _, id := range protocol.AllParties.ListMembers() {
		party, changes := &o.Parties[id-1], "unknown, since the genesis file lacks the previous epoch; run `custody setup update`"
		if previous.Epoch+1 == o.Epoch {
			changes = describeChanges(previous.GetParty(id), party)
		}
		writeField(text, id.String(), party.Address+" "+party.PublicURL, "fingerprint "+ComputePartyFingerprint(party), "new: "+changes)
	}
}

func describeChanges(previous, party *protocol.Party) string {
	var changes []string
	previousKeys, keys := previous.ListKeys(), party.ListKeys()
	for role, name := range []string{"replica key", "cosigner key", "signer key", "encryption key", "operator key"} {
		if !bytes.Equal(keys[role], previousKeys[role]) {
			changes = append(changes, name)
		}
	}
	if party.Address != previous.Address || party.PublicURL != previous.PublicURL {
		changes = append(changes, "addresses")
	}
	if len(changes) == 0 {
		return "nothing"
	}
	return strings.Join(changes, ", ")
}
