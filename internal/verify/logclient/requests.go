package logclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// FindRequest returns the proven request entry of requestID, or nil if the log has none. Nil
// is what at least three parties say, of which one is honest, so it never permits a reissue.
func (c *Client) FindRequest(ctx context.Context, requestID string) (*ChainEntry, error) {
	path := "/lookup/request/" + strings.ReplaceAll(url.PathEscape(requestID), ".", "%2E")
	lookUpRequest := func(ctx context.Context, source *party) (*ChainEntry, error) {
		body, err := c.fetchPath(ctx, source, path, maxLookupResponseSize)
		if errors.Is(err, ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return c.verifyRequestLookup(body, requestID)
	}
	// One proof suffices, and a poll would wait for each party that has stopped.
	if entry, err := fetchFromAny(ctx, c, Sources{}, lookUpRequest); err == nil && entry != nil {
		return entry, nil
	}
	answers := fetchFromAll(ctx, c, lookUpRequest)
	var failures []error
	for _, answer := range answers {
		if answer.Err != nil {
			failures = append(failures, answer.Err)
		} else if answer.Value != nil {
			return answer.Value, nil
		}
	}
	if len(answers)-len(failures) < protocol.WeakQuorum {
		return nil, fmt.Errorf("fewer than %d parties answered the lookup of request_id %q:\n%w", protocol.WeakQuorum, requestID, errors.Join(failures...))
	}
	return nil, nil
}

// verifyRequestLookup returns nil if body proves another entry than a request of requestID, for
// example its cancellation.
func (c *Client) verifyRequestLookup(body []byte, requestID string) (*ChainEntry, error) {
	var response struct {
		Entry []byte
		Proof receipt.Proof
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, markInvalid(err)
	}
	checkpoint, err := c.VerifyCheckpoint(response.Proof.Checkpoint)
	if err != nil {
		return nil, err
	}
	if err := checkpoint.VerifyInclusion(response.Proof.Index, receipt.HashLeaf(response.Entry), response.Proof.Hashes); err != nil {
		return nil, markInvalid(err)
	}
	entry, err := receipt.ParseRequestEntry(response.Entry)
	if err != nil || string(entry.RequestID) != requestID {
		return nil, nil //nolint:nilerr // The entry is proven, and of another type.
	}
	return &ChainEntry{Index: response.Proof.Index, Data: response.Entry}, nil
}
