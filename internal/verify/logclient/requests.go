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

// HasRequest reports whether the log has a request entry for requestID. True is proven. False
// is what at least three parties say, of which one is honest, so it never permits a reissue.
func (c *Client) HasRequest(ctx context.Context, requestID string) (bool, error) {
	path := "/lookup/request/" + strings.ReplaceAll(url.PathEscape(requestID), ".", "%2E")
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) (bool, error) {
		body, err := c.fetchPath(ctx, source, path, maxLookupResponseSize)
		if errors.Is(err, ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		return c.verifyRequestLookup(body, requestID)
	})
	var failures []error
	for _, answer := range answers {
		if answer.Err != nil {
			failures = append(failures, answer.Err)
		} else if answer.Value {
			return true, nil
		}
	}
	if len(answers)-len(failures) < protocol.WeakQuorum {
		return false, fmt.Errorf("fewer than %d parties answered the lookup of request_id %q:\n%w", protocol.WeakQuorum, requestID, errors.Join(failures...))
	}
	return false, nil
}

// verifyRequestLookup reports whether body proves a request entry of requestID, and not, for
// example, its cancellation.
func (c *Client) verifyRequestLookup(body []byte, requestID string) (bool, error) {
	var response struct {
		Entry []byte
		Proof receipt.Proof
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return false, markInvalid(err)
	}
	checkpoint, err := c.VerifyCheckpoint(response.Proof.Checkpoint)
	if err != nil {
		return false, err
	}
	if err := checkpoint.VerifyInclusion(response.Proof.Index, receipt.HashLeaf(response.Entry), response.Proof.Hashes); err != nil {
		return false, markInvalid(err)
	}
	entry, err := receipt.ParseRequestEntry(response.Entry)
	return err == nil && string(entry.RequestID) == requestID, nil
}
