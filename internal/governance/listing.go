package governance

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/protocol"
)

// Listing is the public part of a State. Its key lists hold IDs, ranges and namespaces.
type Listing struct {
	Submitters []ListedSubmitter `json:"submitters"`
	FrozenKeys []string          `json:"frozen_keys"`
	Namespaces []ListedNamespace `json:"namespaces"`
	// KeyGroups partitions the keys by their limits and by whether they are frozen. A namespace
	// stands for those of its keys that are not listed.
	KeyGroups []KeyGroup `json:"key_groups"`
	Voids     Voids      `json:"voids"`
}

// ListedSubmitter is one submitter of a Listing.
type ListedSubmitter struct {
	ID          string            `json:"submitter_id"`
	PublicKey   ed25519.PublicKey `json:"public_key"`
	Revoked     bool              `json:"revoked"`
	Prefix      string            `json:"request_id_prefix"`
	GrantedKeys []string          `json:"granted_keys"`
	// WithdrawnKeys are the keys of its granted namespaces that it may not use.
	WithdrawnKeys []string             `json:"withdrawn_keys,omitempty"`
	Limits        []protocol.Allowance `json:"limits"`
	Approvers     *protocol.Approvers  `json:"approvers,omitempty"`
}

// ListedNamespace is one namespace of a Listing. RootKey is empty until its generation has ended.
type ListedNamespace struct {
	Prefix  string `json:"prefix"`
	MaxKeys int    `json:"max_keys"`
	RootKey []byte `json:"root_key"`
}

// KeyGroup is a set of keys of which each has the same limits and approvers, and all or none are frozen.
type KeyGroup struct {
	Keys      []string             `json:"keys"`
	Limits    []protocol.Allowance `json:"limits"`
	Frozen    bool                 `json:"frozen,omitempty"`
	Approvers *protocol.Approvers  `json:"approvers,omitempty"`
}

// BuildListing returns the submitters, grants, freezes, limits and voids.
func (s *State) BuildListing() Listing {
	listing := Listing{Submitters: []ListedSubmitter{}, Namespaces: []ListedNamespace{}, KeyGroups: []KeyGroup{}, Voids: s.ListVoids()}
	listing.FrozenKeys = s.selectKeys(func(ordinal int) bool { return s.keys[ordinal].isFrozen })
	for _, id := range slices.Sorted(maps.Keys(s.submitters)) {
		submitter := s.submitters[id]
		granted, withdrawn := s.listGrants(submitter)
		if submitter.Revoked {
			granted, withdrawn = []string{}, nil
		}
		listing.Submitters = append(listing.Submitters, ListedSubmitter{
			id, submitter.PublicKey, submitter.Revoked, submitter.prefix, granted, withdrawn, submitter.limits.listBounds(), submitter.approvers.describeBounds(),
		})
	}
	for _, namespace := range s.namespaces.IterateAll() {
		listed := ListedNamespace{Prefix: namespace.Prefix, MaxKeys: namespace.MaxKeys}
		if namespace.Root != nil {
			listed.RootKey = namespace.Root.PublicKey[:]
		}
		listing.Namespaces = append(listing.Namespaces, listed)
	}
	groupIndexes := map[string]int{}
	for _, name := range s.keyIDs {
		isFrozen, rules := s.findRestrictions(name)
		limits, approvers := rules.limits.listBounds(), rules.approvers.describeBounds()
		description := fmt.Sprint(limits, isFrozen, approvers)
		if _, exists := groupIndexes[description]; !exists {
			groupIndexes[description] = len(listing.KeyGroups)
			listing.KeyGroups = append(listing.KeyGroups, KeyGroup{Limits: limits, Frozen: isFrozen, Approvers: approvers})
		}
		group := &listing.KeyGroups[groupIndexes[description]]
		group.Keys = append(group.Keys, name)
	}
	for i := range listing.KeyGroups {
		listing.KeyGroups[i].Keys = compressKeyIDs(listing.KeyGroups[i].Keys)
	}
	return listing
}

func (s *State) selectKeys(isSelected func(ordinal int) bool) []string {
	var keyIDs []string
	for ordinal, keyID := range s.keyIDs {
		if isSelected(ordinal) {
			keyIDs = append(keyIDs, keyID)
		}
	}
	return append([]string{}, compressKeyIDs(keyIDs)...)
}

// String returns the listing in readable form.
func (l Listing) String() string {
	var text strings.Builder
	for _, submitter := range l.Submitters {
		if submitter.Revoked {
			fmt.Fprintf(&text, "Submitter %s is revoked\n\n", submitter.ID)
			continue
		}
		fmt.Fprintf(&text, "Submitter %s\n", submitter.ID)
		writeField(&text, "public key", base64.StdEncoding.EncodeToString(submitter.PublicKey))
		writeField(&text, "request IDs", describePrefix(submitter.Prefix))
		writeField(&text, "keys", submitter.GrantedKeys...)
		if len(submitter.WithdrawnKeys) > 0 {
			writeField(&text, "except", submitter.WithdrawnKeys...)
		}
		writeField(&text, "limits", describeLimits(submitter.Limits)...)
		writeApprovers(&text, submitter.Approvers, submitter.Limits)
		text.WriteString("\n")
	}
	for _, namespace := range l.Namespaces {
		fmt.Fprintf(&text, "Namespace %s%s\n", namespace.Prefix, protocol.NamespaceSuffix)
		writeField(&text, "max keys", fmt.Sprint(namespace.MaxKeys))
		writeField(&text, "root key", cmp.Or(base64.StdEncoding.EncodeToString(namespace.RootKey), "in generation"))
		text.WriteString("\n")
	}
	for _, group := range l.KeyGroups {
		switch {
		case group.Frozen:
			text.WriteString("Frozen keys, which sign no new request\n")
		case len(group.Limits) == 0:
			text.WriteString("Keys with no spending limits, which only their submitters' limits restrict\n")
		default:
			text.WriteString("Keys with spending limits\n")
		}
		if len(group.Limits) > 0 {
			writeField(&text, "each key", describeLimits(group.Limits)...)
		}
		writeApprovers(&text, group.Approvers, group.Limits)
		writeField(&text, "keys", group.Keys...)
		text.WriteString("\n")
	}
	for _, void := range l.Voids {
		fmt.Fprintf(&text, "Void payouts of submitter %s\n", void.SubmitterID)
		writeField(&text, "since", formatTime(void.SinceMS))
		writeField(&text, "declared", formatTime(void.DeclaredMS))
		text.WriteString("\n")
	}
	if len(l.FrozenKeys) == 0 {
		text.WriteString("No key is frozen\n")
	}
	return strings.TrimRight(text.String(), "\n") + "\n"
}

// writeApprovers writes nothing for an owner without approvers.
func writeApprovers(text *strings.Builder, approvers *protocol.Approvers, ownerLimits []protocol.Allowance) {
	if approvers == nil {
		return
	}
	lines := []string{fmt.Sprintf("%d of %d", approvers.Quorum, len(approvers.PublicKeys))}
	switch {
	case len(ownerLimits) == 0:
		lines[0] += ", but no payout needs them until set-limits sets a limit"
	case approvers.Quorum > len(approvers.PublicKeys):
		lines[0] += ", so nothing can be approved"
	}
	for _, key := range approvers.PublicKeys {
		lines = append(lines, base64.StdEncoding.EncodeToString(key))
	}
	writeField(text, "approvers", lines...)
	writeField(text, "if approved", describeLimits(approvers.Limits)...)
}

// writeField writes one value a line, or "none".
func writeField(text *strings.Builder, name string, values ...string) {
	fmt.Fprintf(text, "   %-11s %s\n", name, cmp.Or(strings.Join(values, "\n               "), "none"))
}

func describePrefix(prefix string) string {
	if prefix == "" {
		return "any"
	}
	return fmt.Sprintf("only those that start with %q", prefix)
}

func describeLimits(limits []protocol.Allowance) (lines []string) {
	describeBound := func(bound string) string {
		if bound == "" {
			return "any amount"
		}
		return "at most " + bound
	}
	for _, limit := range limits {
		lines = append(lines, fmt.Sprintf("%s: %s in one payout, %s in any 24 hours", limit.Currency, describeBound(limit.MaxAmount), describeBound(limit.MaxDailyTotal)))
	}
	return lines
}
