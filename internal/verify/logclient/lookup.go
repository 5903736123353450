package logclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/receipt"
)

const (
	maxEntrySize          = math.MaxUint16
	maxLookupResponseSize = 1 << 20
)

// ProvenEntry is a log entry whose inclusion under Checkpoint is verified.
type ProvenEntry struct {
	Index      uint64
	Data       []byte
	Checkpoint *receipt.SignedCheckpoint
}

// FetchEntry returns the entry at index in the tree of checkpoint.
func (c *Client) FetchEntry(ctx context.Context, checkpoint receipt.Checkpoint, index uint64, sources Sources) ([]byte, error) {
	if index >= checkpoint.Size {
		return nil, fmt.Errorf("index %d is outside the tree of size %d", index, checkpoint.Size)
	}
	return fetchFromAny(ctx, c, sources, func(ctx context.Context, source *party) (entry []byte, err error) {
		var proof [][32]byte
		var requests errgroup.Group
		requests.Go(func() (err error) {
			proof, err = c.fetchProof(ctx, source, "inclusion", index, checkpoint.Size)
			return err
		})
		requests.Go(func() (err error) {
			entry, err = c.fetchPath(ctx, source, fmt.Sprintf("/entry/%d", index), maxEntrySize)
			return err
		})
		if err := requests.Wait(); err != nil {
			return nil, err
		}
		return entry, markInvalid(checkpoint.VerifyInclusion(index, receipt.HashLeaf(entry), proof))
	})
}

// entryResponse is an entry with its proof, as the lookup endpoints return it.
type entryResponse struct {
	Entry []byte
	Proof receipt.Proof
}

func (c *Client) verifyEntryResponse(response *entryResponse) (ProvenEntry, error) {
	checkpoint, err := c.VerifyCheckpoint(response.Proof.Checkpoint)
	if err != nil {
		return ProvenEntry{}, err
	}
	err = checkpoint.VerifyInclusion(response.Proof.Index, receipt.HashLeaf(response.Entry), response.Proof.Hashes)
	return ProvenEntry{response.Proof.Index, response.Entry, checkpoint}, markInvalid(err)
}

// fetchLookup returns the unverified response of /lookup/<kind>/<id>.
func fetchLookup[Response any](ctx context.Context, c *Client, source *party, kind, id string) (*Response, error) {
	// Dots are escaped because "." and ".." are valid IDs.
	path := "/lookup/" + kind + "/" + strings.ReplaceAll(url.PathEscape(id), ".", "%2E")
	body, err := c.fetchPath(ctx, source, path, maxLookupResponseSize)
	if err != nil {
		return nil, err
	}
	response := new(Response)
	return response, markInvalid(json.Unmarshal(body, response))
}

// LookUpRequest returns the request or cancellation that owns requestID. The log has
// no proofs of absence, so an error does not show that the request is not logged.
func (c *Client) LookUpRequest(ctx context.Context, requestID string) (ProvenEntry, error) {
	return fetchFromAny(ctx, c, Sources{}, func(ctx context.Context, source *party) (ProvenEntry, error) {
		response, err := fetchLookup[entryResponse](ctx, c, source, "request", requestID)
		if err != nil {
			return ProvenEntry{}, err
		}
		entry, err := c.verifyEntryResponse(response)
		if err != nil {
			return ProvenEntry{}, err
		}
		if actual := receipt.ParseRequestID(entry.Data); string(actual) != requestID {
			err = fmt.Errorf("entry %d has request ID %q, expected %q", entry.Index, actual, requestID)
		}
		return entry, markInvalid(err)
	})
}

// KeyHead is one party's answer about a key. Both entries are verified to be
// the key's. That Head is its last entry under Head.Checkpoint is only the
// party's claim.
type KeyHead struct {
	PublicKey       [32]byte
	ActivationIndex uint64
	Head            ProvenEntry
}

// LookUpKey asks every party for the head of keyID, and returns the answers by
// witness.
func (c *Client) LookUpKey(ctx context.Context, keyID string) []Answer[KeyHead] {
	return fetchFromAll(ctx, c, func(ctx context.Context, source *party) (KeyHead, error) {
		response, err := fetchLookup[struct{ Activation, Head entryResponse }](ctx, c, source, "key", keyID)
		if err != nil {
			return KeyHead{}, err
		}
		activationEntry, activationErr := c.verifyEntryResponse(&response.Activation)
		head, headErr := c.verifyEntryResponse(&response.Head)
		if err := errors.Join(activationErr, headErr); err != nil {
			return KeyHead{}, err
		}
		publicKey, err := parseActivatedKey(activationEntry.Data, keyID)
		if err != nil {
			return KeyHead{}, markInvalid(err)
		}
		if head.Index != activationEntry.Index {
			if request, err := receipt.ParseRequestEntry(head.Data); err != nil || string(request.KeyID) != keyID {
				return KeyHead{}, fmt.Errorf("%w: head %d is not a request with key %q", ErrInvalid, head.Index, keyID)
			}
		}
		return KeyHead{publicKey, activationEntry.Index, head}, nil
	})
}
