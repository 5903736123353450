// Package gatewayclient calls the gateway's HTTP API with the signatures of the
// SDK. It does not verify receipts: the caller does, with a receipt.Verifier.
package gatewayclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/statuscodes"
	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/internal/platform/httpauth"
	"github.com/purlane/custody/receipt"
)

const (
	// callTimeout covers the gateway's 10 seconds and the transfer of a large batch.
	callTimeout = 60 * time.Second
	// maxConnections is below the 28,232 ephemeral ports of a default Linux host.
	maxConnections = 24000
	// transportCount spreads calls over that many HTTP/2 connections. One goroutine at
	// each end serves a connection, and it saturates at about 10,000 calls a second.
	transportCount = 8
	// maxResponseSize exceeds the answer to a 64 MiB batch of 15,000 requests.
	maxResponseSize = 256 << 20
	maxProblemSize  = 64 << 10
)

// allowInvalidUTF8 lets the gateway refuse one bad ID without failing its batch.
var allowInvalidUTF8 = jsontext.AllowInvalidUTF8(true)

// Client calls one gateway. It is safe for concurrent use, never retries, and
// returns only errors of type *client.Error.
type Client struct {
	baseURL       string
	urlErr        error
	authorization string
	// transports take calls in turn.
	transports [transportCount]*http.Transport
	sentCount  atomic.Uint64
	// callCount is at most callLimit, so that a call is refused at once instead of waiting
	// for a connection. The limit does not apply if the latest response came over HTTP/2.
	isMultiplexed atomic.Bool
	callLimit     int
	callCount     atomic.Int64
}

// New returns a client of the gateway at baseURL. An https URL is verified
// against the system's roots, which SSL_CERT_FILE can replace.
func New(baseURL, token string) *Client { return NewWithTLS(baseURL, token, nil) }

// NewWithTLS is New with a TLS configuration.
func NewWithTLS(baseURL, token string, tlsConfig *tls.Config) *Client {
	c := &Client{
		baseURL:       strings.TrimRight(baseURL, "/"),
		urlErr:        CheckURL(baseURL),
		authorization: "Bearer " + strings.TrimSpace(token),
		callLimit:     descriptors.GetConnectionLimit(maxConnections),
	}
	go descriptors.GrowTable(c.callLimit)
	for i := range c.transports {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		limit := max(c.callLimit/transportCount, 1)
		transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost, transport.MaxIdleConns = limit, limit, limit
		transport.DisableCompression = true
		transport.TLSClientConfig = tlsConfig.Clone()
		c.transports[i] = transport
	}
	return c
}

// CheckURL returns an error unless a token can be sent to baseURL without
// exposing it on a network.
func CheckURL(baseURL string) error { return httpauth.CheckURL("gateway", baseURL) }

// Close closes the idle connections.
func (c *Client) Close() {
	for _, transport := range c.transports {
		transport.CloseIdleConnections()
	}
}

// Sign calls POST /v1/sign.
func (c *Client) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	body, err := json.Marshal(&request, allowInvalidUTF8)
	if err != nil {
		return nil, client.Errorf(client.CodeInvalidRequest, "encode request: %w", err)
	}
	return c.requestReceipt(ctx, http.MethodPost, "/v1/sign", body)
}

// GetReceipt calls GET /v1/receipts/{request_id}.
func (c *Client) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	// Escaped dots keep a proxy from resolving the IDs "." and ".." as path segments.
	path := "/v1/receipts/" + strings.ReplaceAll(url.PathEscape(requestID), ".", "%2E")
	if strings.Contains(requestID, "/") {
		// A proxy that normalizes the decoded path would select another ID.
		path += "?request_id=" + url.QueryEscape(requestID)
	}
	return c.requestReceipt(ctx, http.MethodGet, path, nil)
}

// GetReceipts calls POST /v1/lookups, for which an older gateway gives CodeUnknownRoute.
func (c *Client) GetReceipts(ctx context.Context, requestIDs []string) ([]client.Result, error) {
	body, err := json.Marshal(map[string][]string{"request_ids": requestIDs}, allowInvalidUTF8)
	if err != nil {
		return nil, client.Errorf(client.CodeInvalidRequest, "encode request IDs: %w", err)
	}
	return c.requestResults(ctx, "/v1/lookups", body, len(requestIDs))
}

// FetchPolicy calls GET /v1/policy.
func (c *Client) FetchPolicy(ctx context.Context) (policy *receipt.Policy, err error) {
	if err := c.sendRequest(ctx, http.MethodGet, "/v1/policy", nil, func(input io.Reader) error {
		text, err := io.ReadAll(input)
		if err == nil {
			policy, err = receipt.ParsePolicy(text)
		}
		return err
	}); err != nil {
		return nil, err
	}
	return policy, nil
}

// Cancel is CancelRequest without a message.
func (c *Client) Cancel(ctx context.Context, requestID, keyID string) (client.CancelResult, error) {
	return c.CancelRequest(ctx, client.Request{RequestID: requestID, KeyID: keyID})
}

// CancelRequest calls POST /v1/cancel, with the request's message unless that is empty.
func (c *Client) CancelRequest(ctx context.Context, request client.Request) (client.CancelResult, error) {
	requestID := request.RequestID
	fields := map[string]string{"request_id": requestID, "key_id": request.KeyID}
	if len(request.Message) > 0 {
		fields["message"] = base64.StdEncoding.EncodeToString(request.Message)
	}
	body, err := json.Marshal(fields, allowInvalidUTF8)
	if err != nil {
		return client.CancelResult{}, client.Errorf(client.CodeInvalidRequest, "encode request: %w", err)
	}
	var result client.CancelResult
	if err := c.sendRequest(ctx, http.MethodPost, "/v1/cancel", body, func(input io.Reader) error { return json.UnmarshalRead(input, &result) }); err != nil {
		return client.CancelResult{}, err
	}
	isSigned := result.Cancellation == nil && result.Receipt != nil && result.Receipt.RequestID == requestID
	isCancelled := result.Receipt == nil && result.Cancellation != nil && result.Cancellation.RequestID == requestID
	if !isSigned && !isCancelled {
		return client.CancelResult{}, client.Errorf(client.CodeUnavailable, "the gateway's response must have either a cancellation or a receipt of request_id %q", requestID)
	}
	if isSigned && len(request.Message) > 0 && !bytes.Equal(result.Receipt.Message, request.Message) {
		return client.CancelResult{}, client.Errorf(client.CodeUnavailable, "the gateway's receipt of request_id %q has another message", requestID)
	}
	return result, nil
}

// SignBatch calls POST /v1/sign-batch. After an error with CodeUnavailable the
// outcome of every request is unknown. Like the SDK, it gets any valid request ID signed, so the caller checks the IDs.
func (c *Client) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	type element struct {
		client.Request
		AcceptedValues []string `json:"accept_values,omitempty"`
	}
	batch := struct {
		Requests  []element          `json:"requests"`
		Approvals []*client.Approval `json:"approvals,omitempty"`
	}{make([]element, len(requests)), listApprovals(requests)}
	for i, request := range requests {
		request.Approvals = nil
		batch.Requests[i].Request = request
		if lint.CheckMissingID(request.RequestID) != nil {
			batch.Requests[i].AcceptedValues = []string{request.RequestID}
		}
	}
	body, err := json.Marshal(batch, allowInvalidUTF8)
	if err != nil {
		return nil, client.Errorf(client.CodeInvalidRequest, "encode requests: %w", err)
	}
	return c.requestResults(ctx, "/v1/sign-batch", body, len(requests))
}

// SignPayouts calls POST /v1/payouts. Each request has a version 4 record in place of its message.
func (c *Client) SignPayouts(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	end := []byte("]}")
	if approvals := listApprovals(requests); len(approvals) > 0 {
		encoded, err := json.Marshal(approvals)
		if err != nil {
			return nil, client.Errorf(client.CodeInvalidRequest, "encode approvals: %w", err)
		}
		end = slices.Concat([]byte(`],"approvals":`), encoded, []byte("}"))
	}
	return c.requestResults(ctx, "/v1/payouts", joinRecords(requests, end), len(requests))
}

// joinRecords returns the member payouts of a body, followed by end.
func joinRecords(requests []client.Request, end []byte) []byte {
	records := make([][]byte, len(requests))
	for position, request := range requests {
		records[position] = request.Message
	}
	return slices.Concat([]byte(`{"payouts":[`), bytes.Join(records, []byte(",")), end)
}

// listApprovals returns each approval of requests once, as it is: the caller narrows a large one. It stops
// at a number that the gateway refuses.
func listApprovals(requests []client.Request) (approvals []*client.Approval) {
	for i := range requests {
		for _, candidate := range requests[i].Approvals {
			if len(approvals) <= client.MaxApprovals && !slices.Contains(approvals, candidate) {
				approvals = append(approvals, candidate)
			}
		}
	}
	return approvals
}

func (c *Client) requestResults(ctx context.Context, path string, body []byte, expectedCount int) ([]client.Result, error) {
	var response struct {
		Results []client.Result `json:"results"`
	}
	if err := c.sendRequest(ctx, http.MethodPost, path, body, func(input io.Reader) error {
		return json.UnmarshalRead(input, &response)
	}); err != nil {
		return nil, err
	}
	if len(response.Results) != expectedCount {
		return nil, client.Errorf(client.CodeUnavailable, "gateway returned %d results, expected %d", len(response.Results), expectedCount)
	}
	for position, result := range response.Results {
		if (result.Receipt == nil) == (result.Err == nil) {
			return nil, client.Errorf(client.CodeUnavailable, "result %d of the gateway must have either a receipt or an error", position)
		}
	}
	return response.Results, nil
}

func (c *Client) requestReceipt(ctx context.Context, method, path string, body []byte) (*receipt.Receipt, error) {
	decoded := &receipt.Receipt{}
	if err := c.sendRequest(ctx, method, path, body, func(input io.Reader) error { return json.UnmarshalRead(input, decoded) }); err != nil {
		return nil, err
	}
	return decoded, nil
}

// sendRequest calls decode with the body of a response with status 200. It
// follows no redirect.
func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte, decode func(io.Reader) error) *client.Error {
	if c.urlErr != nil {
		return client.Errorf(client.CodeInvalidRequest, "%w", c.urlErr)
	}
	defer c.callCount.Add(-1)
	if c.callCount.Add(1) > int64(c.callLimit) && !c.isMultiplexed.Load() {
		return client.Errorf(client.CodeOverloaded, "this client has %d calls in progress; this call sent nothing", c.callLimit)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return client.Errorf(client.CodeInvalidRequest, "gateway URL: %w", err)
	}
	request.Header.Set("Authorization", c.authorization)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := c.transports[c.sentCount.Add(1)%transportCount].RoundTrip(request)
	if err != nil {
		return client.Errorf(client.CodeUnavailable, "%s %s: %w", method, request.URL.Redacted(), err)
	}
	defer response.Body.Close()
	c.isMultiplexed.Store(response.ProtoMajor == 2)
	if response.StatusCode != http.StatusOK {
		return ReadProblem(request.URL.Host, response.StatusCode, response.Header.Get("Retry-After"), response.Body)
	}
	if err := decode(io.LimitReader(response.Body, maxResponseSize)); err != nil {
		return client.Errorf(client.CodeUnavailable, "decode the gateway's response: %w", err)
	}
	return nil
}

// ReadProblem returns the error for a response of host whose status is not 200. Unless the body has
// a code that the gateway uses with that status, it comes from a proxy, and the outcome is unknown.
// The exception is status 413: the gateway never received the whole body.
func ReadProblem(host string, status int, retryAfter string, body io.Reader) *client.Error {
	problem := &client.Error{}
	if json.UnmarshalRead(io.LimitReader(body, maxProblemSize), problem) != nil || statuscodes.GetStatus(problem.Code) != status {
		if status == http.StatusRequestEntityTooLarge {
			return client.Errorf(client.CodeTooLarge, "a proxy at %s refused the size of the body", host)
		}
		problem = client.Errorf(client.CodeUnavailable, "%s answered with status %d and no problem document of the gateway", host, status)
	}
	if seconds, err := strconv.ParseUint(retryAfter, 10, 16); err == nil {
		return client.Errorf(problem.Code, "%w", retryAfterError{problem.Detail, time.Duration(seconds) * time.Second})
	}
	return problem
}

// retryAfterError is the cause of a problem whose response has the header Retry-After.
type retryAfterError struct {
	detail string
	delay  time.Duration
}

func (e retryAfterError) Error() string { return e.detail }

// GetRetryAfter returns the Retry-After of the response that caused err, or 0.
func GetRetryAfter(err error) time.Duration {
	cause, _ := errors.AsType[retryAfterError](err)
	return cause.delay
}
