package gateway

import (
	"context"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
)

// decodeRequestIDs reads the body of POST /v1/lookups. It returns one ID and one result for each element. Only the result of an invalid element is set.
func decodeRequestIDs(body io.Reader) (requestIDs []string, results []client.Result, err error) {
	err = decodeList(body, "request_ids", true, nil, func(decoder *jsontext.Decoder) error {
		requestID, problem, err := readID(decoder, "request_id")
		requestIDs, results = append(requestIDs, requestID), append(results, client.Result{Err: problem})
		return err
	})
	return requestIDs, results, err
}

// serveReceipts answers each ID as serveReceipt does. The SDK merges the lookups.
func (h *Handler) serveReceipts(c *call) error {
	requestIDs, results, err := decodeRequestIDs(c)
	if err == nil {
		err = c.reserveBytes(int64(min(len(results), maxConcurrentLookups)) * lookupSize)
	}
	if err := c.admitCall(len(results), err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), client.CallTimeout)
	defer cancel()
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for i, requestID := range requestIDs {
		if results[i].Err == nil {
			lookups.Go(func() error {
				signed, err := c.reserveMessage(c.signer.GetReceipt(ctx, requestID))
				results[i] = client.Result{Receipt: signed, Err: client.AsError(err)}
				return nil
			})
		}
	}
	_ = lookups.Wait()
	writeResults(c.startResponse(), results)
	return nil
}
