package logclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const maxProofResponseSize = 16 << 10

// MaxCheckpointAge is the age up to which a checkpoint stands for the end of the log. An idle
// cluster renews its cosignatures every second, so most of it is allowance for clock skew.
const MaxCheckpointAge = 2 * time.Minute

// FetchCheckpoints asks every party for its checkpoint, and returns the answers
// by witness. A checkpoint satisfies the policy only if Err is nil. If both
// Value and Err are set, Value reports the signatures that are valid.
func (c *Client) FetchCheckpoints(ctx context.Context) []Answer[*receipt.SignedCheckpoint] {
	return fetchFromAll(ctx, c, c.fetchCheckpoint)
}

// NewPoller returns a poller whose answers are those of FetchCheckpoints.
func (c *Client) NewPoller() *Poller[*receipt.SignedCheckpoint] {
	return newPoller(c, c.fetchCheckpoint)
}

func (c *Client) fetchCheckpoint(ctx context.Context, source *party) (*receipt.SignedCheckpoint, error) {
	note, err := c.fetchPath(ctx, source, "/checkpoint", receipt.MaxNoteSize)
	if err != nil {
		return nil, err
	}
	return c.openCheckpoint(note)
}

// VerifyCheckpoint is Policy.VerifyCheckpoint with the client's cache.
func (c *Client) VerifyCheckpoint(note []byte) (*receipt.SignedCheckpoint, error) {
	checkpoint, err := c.openCheckpoint(note)
	if err != nil {
		return nil, err
	}
	return checkpoint, nil
}

// OpenSavedCheckpoint returns a checkpoint that a reader accepted earlier. It requires only the
// log key's signature, which no epoch changes. The cosignatures were checked under the keys and
// quorum of that time, and may not satisfy policy any longer.
func OpenSavedCheckpoint(policy *receipt.Policy, note []byte) (*receipt.SignedCheckpoint, error) {
	checkpoint, err := policy.InspectCheckpoint(note)
	if err == nil && !checkpoint.HasLogSignature {
		return nil, errors.New("checkpoint has no signature of the log key")
	}
	return checkpoint, err
}

// openCheckpoint returns an error unless note satisfies the policy, and the
// checkpoint whenever it is well formed.
func (c *Client) openCheckpoint(note []byte) (*receipt.SignedCheckpoint, error) {
	key := string(note)
	checkpoint, found := c.checkpoints.Get(key)
	if !found {
		var err error
		if checkpoint, err = c.policy.InspectCheckpoint(note); err != nil {
			return nil, markInvalid(err)
		}
		c.checkpoints.Add(key, checkpoint)
	}
	return checkpoint, markInvalid(c.policy.CheckSignatures(checkpoint))
}

// GetCosigningTime returns the fifth-newest cosignature timestamp. Any five cosigners
// share an honest party with those of a larger tree, so the log had none before that time.
// Three would not: two honest parties that are cut off keep cosigning their last tree.
func GetCosigningTime(checkpoint *receipt.SignedCheckpoint) time.Time {
	const maxTimestamp = 253402300799 // the end of year 9999, the limit of RFC 3339
	timestamps := make([]uint64, 0, protocol.PartyCount)
	for _, cosignature := range checkpoint.Cosignatures {
		timestamps = append(timestamps, min(cosignature.Timestamp, maxTimestamp))
	}
	slices.Sort(timestamps)
	return time.Unix(int64(timestamps[max(len(timestamps)-protocol.Quorum, 0)]), 0).UTC()
}

// Prefix proves which root a tree had at an earlier size.
type Prefix struct {
	Root [32]byte
	// Proof is the RFC 6962 consistency proof from that size and Root to the tree.
	Proof [][32]byte
}

// FetchPrefix proves which root the tree of newer had at older.Size, which must
// not exceed newer.Size. The two checkpoints are consistent if that root is
// older.Root, and provably inconsistent otherwise. An error proves nothing.
func (c *Client) FetchPrefix(ctx context.Context, older, newer receipt.Checkpoint, sources Sources) (Prefix, error) {
	switch {
	case older.Size > newer.Size:
		return Prefix{}, fmt.Errorf("prefix size %d exceeds tree size %d", older.Size, newer.Size)
	case older.Size == newer.Size:
		return Prefix{Root: newer.Root}, nil
	case older.Size == 0:
		return Prefix{Root: receipt.HashEmptyTree()}, nil
	}
	return fetchFromAny(ctx, c, sources, func(ctx context.Context, source *party) (Prefix, error) {
		proof, err := c.fetchProof(ctx, source, "consistency", older.Size, newer.Size)
		if err != nil {
			return Prefix{}, err
		}
		if newer.VerifyConsistency(older, proof) == nil {
			return Prefix{older.Root, proof}, nil
		}
		// The inclusion proof of the last leaf of a tree consists of the perfect
		// subtrees of all earlier leaves, so it yields the root at older.Size.
		subtrees, err := c.fetchProof(ctx, source, "inclusion", older.Size, older.Size+1)
		if err != nil {
			return Prefix{}, err
		}
		slices.Reverse(subtrees)
		actual := receipt.Checkpoint{Size: older.Size, Root: mergeSubtrees(subtrees)}
		return Prefix{actual.Root, proof}, markInvalid(newer.VerifyConsistency(actual, proof))
	})
}

// mergeSubtrees returns the root of the tree that consists of the given perfect
// subtrees, from left to right.
func mergeSubtrees(subtrees [][32]byte) [32]byte {
	if len(subtrees) == 0 {
		return receipt.HashEmptyTree()
	}
	root := subtrees[len(subtrees)-1]
	for _, left := range slices.Backward(subtrees[:len(subtrees)-1]) {
		root = receipt.HashChildren(left, root)
	}
	return root
}

// fetchProof returns the unverified hashes of /proof/<kind>/<first>/<size>.
func (c *Client) fetchProof(ctx context.Context, source *party, kind string, first, size uint64) ([][32]byte, error) {
	body, err := c.fetchPath(ctx, source, fmt.Sprintf("/proof/%s/%d/%d", kind, first, size), maxProofResponseSize)
	if err != nil {
		return nil, err
	}
	hashes, err := parseProofResponse(body)
	if err != nil {
		return nil, markInvalid(fmt.Errorf("%s proof: %w", kind, err))
	}
	return hashes, nil
}

func parseProofResponse(body []byte) ([][32]byte, error) {
	var response struct{ Hashes []string }
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, err
	}
	hashes := make([][32]byte, len(response.Hashes))
	for i, text := range response.Hashes {
		var err error
		if hashes[i], err = receipt.ParseHash([]byte(text)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}
