package logclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// readAheadPages is the number of pages of keys or heads that are in flight.
const readAheadPages = 16

// Namespace is a namespace whose root entry is verified.
type Namespace struct {
	Prefix string
	Root   ProvenEntry
}

// FetchNamespace proves that the log has a namespace with exactly this prefix. Every key whose ID
// starts with it then belongs to that namespace. An error does not show that there is none.
func (c *Client) FetchNamespace(ctx context.Context, prefix string) (*Namespace, error) {
	namespace, err := fetchFromAny(ctx, c, Sources{}, func(ctx context.Context, source *party) (*Namespace, error) {
		body, err := c.fetchPath(ctx, source, "/lookup/namespace/"+escapeID(prefix), maxLookupResponseSize)
		if err != nil {
			return nil, err
		}
		namespace := new(Namespace)
		if err := json.Unmarshal(body, namespace); err != nil {
			return nil, markInvalid(err)
		}
		if root, err := receipt.ParseRootEntry(namespace.Root.Entry); err != nil || string(root.Prefix) != prefix {
			return nil, fmt.Errorf("%w: the entry is not the root of the prefix %q", ErrInvalid, prefix)
		}
		namespace.Prefix = prefix
		return namespace, c.verifyEntry(&namespace.Root)
	})
	return namespace, describeLookupError("namespace", prefix+protocol.NamespaceSuffix, err)
}

// ProveKeyName returns nil if a party proves that the log has the key, or the namespace PREFIX*.
func (c *Client) ProveKeyName(ctx context.Context, name string) error {
	if err := protocol.ValidateKeyName(name); err != nil {
		return err
	}
	if prefix, isNamespace := protocol.CutNamespace(name); isNamespace {
		_, err := c.FetchNamespace(ctx, prefix)
		return err
	}
	_, err := c.FetchKeyProof(ctx, name)
	return describeLookupError("key", name, err)
}

func describeLookupError(kind, name string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrNotFound):
		return fmt.Errorf("%s %q does not exist at the parties that answered: %w", kind, name, ErrNotFound)
	}
	return fmt.Errorf("look up %s %q: %w", kind, name, err)
}

// keyPage is the state of GET /derived-keys/<size>/<prefix>?signed.
type keyPage struct{ Keys []ListedKey }

// visitDerivedKeyIDs calls visit with each page of the keys of namespace that are active under checkpoint,
// in activation order and without their public keys. Each page is what at least three parties have signed, of which one is
// honest. While too few sign such pages, it scans the log instead. Its memory does not grow with the number of keys.
func (c *Client) visitDerivedKeyIDs(ctx context.Context, checkpoint receipt.Checkpoint, namespace *Namespace, visit func([]ListedKey) error) error {
	nextIndex := namespace.Root.Proof.Index
	err := visitPages(ctx, func(ctx context.Context, pageNumber int) ([]ListedKey, error) {
		return c.fetchAgreedKeyPage(ctx, checkpoint.Size, namespace.Prefix, pageNumber*keysPerPage)
	}, func(page []ListedKey) (hasNext bool, err error) {
		if len(page) > 0 {
			nextIndex = page[len(page)-1].ActivationIndex + 1
		}
		return len(page) >= keysPerPage, visit(page)
	})
	if !errors.Is(err, errUnsigned) {
		return err
	}
	var page []ListedKey
	if err := c.ScanLog(ctx, checkpoint, nextIndex, checkpoint.Size, func(firstIndex uint64, entries [][]byte) (err error) {
		for offset, data := range entries {
			if activation, err := receipt.ParseActivationEntry(data); err == nil && bytes.HasPrefix(activation.KeyID, []byte(namespace.Prefix)) {
				page = append(page, ListedKey{KeyID: string(activation.KeyID), ActivationIndex: firstIndex + uint64(offset)})
			}
		}
		if len(page) >= keysPerPage {
			page, err = nil, visit(page)
		}
		return err
	}); err != nil {
		return err
	}
	return visit(page)
}

// visitPages calls visit with the pages in order, and reads ahead. The window grows with each page, so a short list costs one.
func visitPages[Page any](ctx context.Context, fetchPage func(ctx context.Context, pageNumber int) (Page, error), visit func(Page) (hasNext bool, err error)) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []func() (Page, error)
	for pageCount := 0; ; pageCount, pending = pageCount+1, pending[1:] {
		for len(pending) <= min(pageCount, readAheadPages-1) {
			pageNumber := pageCount + len(pending)
			pending = append(pending, startFetch(&readers, func() (Page, error) { return fetchPage(ctx, pageNumber) }))
		}
		page, err := pending[0]()
		if err != nil {
			return err
		}
		if hasNext, err := visit(page); err != nil || !hasNext {
			return err
		}
	}
}

// agreedHeads is a page that at least three parties have signed, of which one is honest.
type agreedHeads struct {
	protocol.HeadPage
	// omitters have given a page that lacks one of the heads, or has an earlier one.
	omitters receipt.WitnessSet
}

// visitDerivedHeads calls visit with each page of the keys of the namespace with prefix. A page has the last
// request below size of each key for which that is at firstIndex or later.
func (c *Client) visitDerivedHeads(ctx context.Context, size uint64, prefix string, firstIndex uint64, visit func(*agreedHeads) error) error {
	return visitPages(ctx, func(ctx context.Context, pageNumber int) (*agreedHeads, error) {
		return c.fetchAgreedHeads(ctx, size, prefix, firstIndex, pageNumber*protocol.KeysPerHeadPage)
	}, func(page *agreedHeads) (hasNext bool, err error) {
		return page.KeyCount >= protocol.KeysPerHeadPage, visit(page)
	})
}

func (c *Client) fetchAgreedHeads(ctx context.Context, size uint64, prefix string, firstIndex uint64, offset int) (*agreedHeads, error) {
	path := fmt.Sprintf("/derived-heads/%d/%s?from=%d&offset=%d", size, escapeID(prefix), firstIndex, offset)
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) ([]protocol.HeadPage, error) {
		page, err := fetchStatement[protocol.HeadPage](ctx, c, source, path, size, governance.FormatDerivedHeadsView(prefix, firstIndex, offset))
		return []protocol.HeadPage{page}, err
	})
	selected, err := selectList(c.policy, "head", answers, func(a, b protocol.HeadPage) bool { return a.KeyCount == b.KeyCount && slices.Equal(a.Heads, b.Heads) })
	if err != nil {
		return nil, err
	}
	agreed := &agreedHeads{HeadPage: selected[0]}
	for witness, answer := range answers {
		if answer.Err != nil || slices.Equal(answer.Value[0].Heads, agreed.Heads) {
			continue
		}
		reported := map[string]uint64{}
		for _, head := range answer.Value[0].Heads {
			reported[head.KeyID] = head.Index
		}
		if slices.ContainsFunc(agreed.Heads, func(head protocol.KeyHead) bool { return reported[head.KeyID] < head.Index }) {
			agreed.omitters = agreed.omitters.With(witness)
		}
	}
	return agreed, nil
}

func (c *Client) fetchAgreedKeyPage(ctx context.Context, size uint64, prefix string, offset int) ([]ListedKey, error) {
	path := fmt.Sprintf("/derived-keys/%d/%s?offset=%d&signed", size, escapeID(prefix), offset)
	return fetchAgreedList(ctx, c, "key", isSameKey, func(ctx context.Context, source *party) ([]ListedKey, error) {
		page, err := fetchStatement[keyPage](ctx, c, source, path, size, governance.FormatDerivedKeysView(prefix, offset))
		return page.Keys, err
	})
}

// FindAbsentKeys returns those of keyIDs that three parties, of which one is honest, report as not active below size.
func (c *Client) FindAbsentKeys(ctx context.Context, size uint64, keyIDs []string) (absentIDs []string, err error) {
	isAbsent := make([]bool, len(keyIDs))
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(readAheadPages)
	for first := 0; first < len(keyIDs); first += protocol.MaxHeadsPerRequest {
		requests.Go(func() error {
			part := keyIDs[first:min(first+protocol.MaxHeadsPerRequest, len(keyIDs))]
			answers := c.FetchSignedHeads(ctx, size, part)
			for position, keyID := range part {
				// The parties report no head for a key with very many later entries, but they prove it.
				if headIndex, _, isAgreed := FindAgreedHead(answers, position); isAgreed {
					isAbsent[first+position] = headIndex == 0
				} else if err := c.ProveKeyName(ctx, keyID); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	for position, keyID := range keyIDs {
		if isAbsent[position] {
			absentIDs = append(absentIDs, keyID)
		}
	}
	return absentIDs, nil
}

// VisitDerivedKeys is visitDerivedKeyIDs with the public keys, which it derives from the proven root,
// and with the freezes of the signed state.
func (c *Client) VisitDerivedKeys(ctx context.Context, checkpoint receipt.Checkpoint, namespace *Namespace, visit func([]ListedKey) error) error {
	names, err := c.fetchKeyNames(ctx, checkpoint)
	if err != nil {
		return err
	}
	genesis, err := c.fetchGenesis(ctx)
	if err != nil {
		return err
	}
	entry, _ := receipt.ParseRootEntry(namespace.Root.Entry) // FetchNamespace has parsed it.
	root, err := derive.NewRoot(genesis.ClusterID(), entry.PublicKey)
	if err != nil {
		return err
	}
	return c.visitDerivedKeyIDs(ctx, checkpoint, namespace, func(page []ListedKey) error {
		keys := make([]derive.Key, len(page))
		for i := range page {
			keys[i] = derive.Key{Root: root, ID: []byte(page[i].KeyID)}
		}
		derive.ComputeKeys(keys)
		for i := range page {
			page[i].PublicKey, page[i].Frozen = keys[i].PublicKey[:], names.frozen.Contains(keys[i].ID)
		}
		return visit(page)
	})
}
