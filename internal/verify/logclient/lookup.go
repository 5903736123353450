package logclient

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"strings"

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
