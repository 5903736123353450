package gatewayclient

import (
	"context"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/protocol"
)

// Preparation is a result of PreparePayouts. Exactly one field is set.
type Preparation struct {
	Payout *approver.Payout `json:"payout"`
	Err    *client.Error    `json:"error"`
}

// PreparePayouts calls POST /v1/payouts/prepare with the requests of SignPayouts, which must have no approvals.
func (c *Client) PreparePayouts(ctx context.Context, requests []client.Request) ([]Preparation, error) {
	var response struct {
		Results []Preparation `json:"results"`
	}
	if err := c.sendRequest(ctx, http.MethodPost, "/v1/payouts/prepare", joinRecords(requests, []byte("]}")), func(input io.Reader) error {
		return json.UnmarshalRead(input, &response)
	}); err != nil {
		return nil, err
	}
	if len(response.Results) != len(requests) {
		return nil, client.Errorf(client.CodeUnavailable, "gateway returned %d results, expected %d", len(response.Results), len(requests))
	}
	for position, result := range response.Results {
		if (result.Payout == nil) == (result.Err == nil) {
			return nil, client.Errorf(client.CodeUnavailable, "result %d of the gateway must have either a payout or an error", position)
		}
	}
	return response.Results, nil
}

// FetchClusterID calls GET /v1/cluster.
func (c *Client) FetchClusterID(ctx context.Context) (clusterID protocol.Digest, err error) {
	if err := c.sendRequest(ctx, http.MethodGet, "/v1/cluster", nil, func(input io.Reader) error {
		var response struct {
			ClusterID string `json:"cluster_id"`
		}
		if err = json.UnmarshalRead(input, &response); err == nil {
			clusterID, err = approver.ParseClusterID(response.ClusterID)
		}
		return err
	}); err != nil {
		return clusterID, err
	}
	return clusterID, nil
}
