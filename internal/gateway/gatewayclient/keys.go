package gatewayclient

import (
	"context"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/client"
)

// CreateKeys calls POST /v1/keys. It checks that each entry activates its key, and verifies no proof.
func (c *Client) CreateKeys(ctx context.Context, keyIDs []string) ([]client.KeyResult, error) {
	body, err := json.Marshal(map[string][]string{"key_ids": keyIDs}, allowInvalidUTF8)
	if err != nil {
		return nil, client.Errorf(client.CodeInvalidRequest, "encode key IDs: %w", err)
	}
	var response struct {
		Results []client.KeyResult `json:"results"`
	}
	if err := c.sendRequest(ctx, http.MethodPost, "/v1/keys", body, func(input io.Reader) error { return json.UnmarshalRead(input, &response) }); err != nil {
		return nil, err
	}
	if len(response.Results) != len(keyIDs) {
		return nil, client.Errorf(client.CodeUnavailable, "gateway returned %d results, expected %d", len(response.Results), len(keyIDs))
	}
	for position, result := range response.Results {
		if (result.Key == nil) == (result.Err == nil) || result.Key != nil && (result.Key.KeyID != keyIDs[position] || result.Key.CheckEntry() != nil) {
			return nil, client.Errorf(client.CodeUnavailable, "result %d of the gateway must have either the activation of key %.64q or an error", position, keyIDs[position])
		}
	}
	return response.Results, nil
}
