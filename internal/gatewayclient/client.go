// Package gatewayclient calls the gateway's HTTP API with the signatures of the
// SDK. It does not verify receipts: the caller does, with a receipt.Verifier.
package gatewayclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

const (
	// callTimeout covers the gateway's 10 seconds and the transfer of a large batch.
	callTimeout = 60 * time.Second
	// maxConnections is one for each call in a second of peak load. Further calls
	// wait for a connection, instead of exhausting the local ports.
	maxConnections = 12000
	// maxResponseSize exceeds the answer to a 64 MiB batch of 15,000 requests.
	maxResponseSize = 256 << 20
	maxProblemSize  = 64 << 10
)

// Client calls one gateway. It is safe for concurrent use, never retries, and
// returns only errors of type *client.Error.
type Client struct {
	baseURL       string
	authorization string
	httpClient    *http.Client
}

// New returns a client of the gateway at baseURL. An https URL is verified
// against the system's roots, which SSL_CERT_FILE can replace.
func New(baseURL, token string) *Client { return NewWithTLS(baseURL, token, nil) }

// NewWithTLS is New with a TLS configuration.
func NewWithTLS(baseURL, token string, tlsConfig *tls.Config) *Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost, transport.MaxIdleConns = maxConnections, maxConnections, maxConnections
	transport.DisableCompression = true
	transport.TLSClientConfig = tlsConfig
	return &Client{
		baseURL:       strings.TrimRight(baseURL, "/"),
		authorization: "Bearer " + strings.TrimSpace(token),
		httpClient: &http.Client{
			Transport:     transport,
			Timeout:       callTimeout,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Sign calls POST /v1/sign.
func (c *Client) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, client.Errorf(client.CodeInvalidRequest, "encode request: %w", err)
	}
	return c.requestReceipt(ctx, http.MethodPost, "/v1/sign", body)
}

// GetReceipt calls GET /v1/receipts/{request_id}.
func (c *Client) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	// Escaped dots keep a proxy from resolving the IDs "." and ".." as path segments.
	return c.requestReceipt(ctx, http.MethodGet, "/v1/receipts/"+strings.ReplaceAll(url.PathEscape(requestID), ".", "%2E"), nil)
}

// SignBatch calls POST /v1/sign-batch. After an error with CodeUnavailable the
// outcome of every request is unknown.
func (c *Client) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	body, err := json.Marshal(map[string][]client.Request{"requests": requests})
	if err != nil {
		return nil, client.Errorf(client.CodeInvalidRequest, "encode requests: %w", err)
	}
	if body, err = c.sendRequest(ctx, http.MethodPost, "/v1/sign-batch", body); err != nil {
		return nil, err
	}
	var response struct {
		Results []client.Result `json:"results"`
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, client.Errorf(client.CodeUnavailable, "decode the gateway's results: %w", err)
	}
	if len(response.Results) != len(requests) {
		return nil, client.Errorf(client.CodeUnavailable, "gateway returned %d results, expected %d", len(response.Results), len(requests))
	}
	for position, result := range response.Results {
		if (result.Receipt == nil) == (result.Err == nil) {
			return nil, client.Errorf(client.CodeUnavailable, "result %d of the gateway must have either a receipt or an error", position)
		}
	}
	return response.Results, nil
}

func (c *Client) requestReceipt(ctx context.Context, method, path string, body []byte) (*receipt.Receipt, error) {
	body, err := c.sendRequest(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	decoded := &receipt.Receipt{}
	if err := decoded.UnmarshalJSON(body); err != nil {
		return nil, client.Errorf(client.CodeUnavailable, "decode the gateway's receipt: %w", err)
	}
	return decoded, nil
}

// sendRequest returns the body of a response with status 200.
func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, client.Errorf(client.CodeInvalidRequest, "gateway URL: %w", err)
	}
	if scheme := request.URL.Scheme; scheme != "http" && scheme != "https" {
		return nil, client.Errorf(client.CodeInvalidRequest, "gateway URL %q must start with http:// or https://", c.baseURL)
	}
	request.Header.Set("Authorization", c.authorization)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, client.Errorf(client.CodeUnavailable, "%w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, readProblem(response)
	}
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseSize)); err != nil {
		return nil, client.Errorf(client.CodeUnavailable, "read the gateway's response: %w", err)
	}
	return body, nil
}

// readProblem treats any response other than a problem document, such as a
// proxy's error page, as an unknown outcome.
func readProblem(response *http.Response) *client.Error {
	problem := &client.Error{}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxProblemSize))
	if err != nil || json.Unmarshal(body, problem) != nil || problem.Code == "" {
		return client.Errorf(client.CodeUnavailable, "%s answered with status %d and no problem document", response.Request.URL.Host, response.StatusCode)
	}
	return problem
}
