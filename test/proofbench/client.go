package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/polling"
)

const (
	pollTimeout = 10 * time.Second
	minTreeSize = 4
)

var errInvalidProof = errors.New("invalid proof")

// proofClient asks for a proof at a new, uniformly random position in every
// poll, so that the server's caches of the lower tree levels do not help.
type proofClient struct {
	baseURL    string
	options    loadOptions
	transport  polling.Transport
	verifier   *receipt.Verifier
	random     *rand.Rand
	checkpoint receipt.Checkpoint
}

func (c *proofClient) runPoll(ctx context.Context) (failureKinds []string) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var err error
	if !c.options.skipsCheckpoint {
		err = c.updateCheckpoint(ctx)
	}
	if err == nil && c.options.usesInclusion {
		err = c.checkInclusion(ctx)
	} else if err == nil {
		err = c.checkConsistency(ctx)
	}
	if err == nil {
		return nil
	}
	for errors.Unwrap(err) != nil { // The innermost error has no address or position.
		err = errors.Unwrap(err)
	}
	return []string{err.Error()}
}

func (c *proofClient) fetchPath(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.baseURL+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d", response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

func (c *proofClient) updateCheckpoint(ctx context.Context) error {
	note, err := c.fetchPath(ctx, "/checkpoint")
	if err != nil {
		return err
	}
	signed, err := c.verifier.VerifyCheckpoint(note)
	if err != nil {
		return err
	}
	if signed.Size < minTreeSize {
		return fmt.Errorf("the tree has %d entries, expected at least %d", signed.Size, minTreeSize)
	}
	c.checkpoint = signed.Checkpoint
	return nil
}

func (c *proofClient) fetchProof(ctx context.Context, kind string, position uint64) ([][32]byte, error) {
	body, err := c.fetchPath(ctx, fmt.Sprintf("/proof/%s/%d/%d", kind, position, c.checkpoint.Size))
	if err != nil {
		return nil, err
	}
	var response struct{ Hashes [][]byte }
	if json.Unmarshal(body, &response) != nil || len(response.Hashes) == 0 {
		return nil, errInvalidProof
	}
	hashes := make([][32]byte, len(response.Hashes))
	for i, hash := range response.Hashes {
		if len(hash) != len(hashes[i]) {
			return nil, errInvalidProof
		}
		hashes[i] = [32]byte(hash)
	}
	return hashes, nil
}

func (c *proofClient) checkInclusion(ctx context.Context) error {
	index := c.random.Uint64N(c.checkpoint.Size)
	proof, err := c.fetchProof(ctx, "inclusion", index)
	if err == nil && c.checkpoint.VerifyInclusion(index, receipt.HashLeaf(appendSyntheticEntry(nil, index)), proof) != nil {
		return errInvalidProof
	}
	return err
}

func (c *proofClient) checkConsistency(ctx context.Context) error {
	older := receipt.Checkpoint{Origin: c.checkpoint.Origin}
	for bits.OnesCount64(older.Size) < 2 {
		older.Size = c.random.Uint64N(c.checkpoint.Size)
	}
	proof, err := c.fetchProof(ctx, "consistency", older.Size)
	if err != nil {
		return err
	}
	older.Root = computeOldRoot(older.Size, c.checkpoint.Size, proof)
	if c.checkpoint.VerifyConsistency(older, proof) != nil {
		return errInvalidProof
	}
	return nil
}

// computeOldRoot returns the old root that a consistency proof implies; oldSize
// must not be a power of two. It replaces a stored checkpoint of every size.
// Each hash of the proof is still bound by the signed new root.
func computeOldRoot(oldSize, newSize uint64, proof [][32]byte) [32]byte {
	level := bits.TrailingZeros64(oldSize)
	index, root := (oldSize-1)>>level, proof[0]
	sharedLevel := bits.Len64(index ^ (newSize-1)>>level)
	for i, sibling := range proof[1:] {
		if isLeft := i >= sharedLevel || index>>i&1 == 1; isLeft {
			root = receipt.HashChildren(sibling, root)
		}
	}
	return root
}
