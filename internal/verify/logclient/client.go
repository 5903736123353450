// Package logclient reads the public log API of all parties of a policy. It
// trusts no party: everything that it returns is verified against a checkpoint,
// and a request fails over from parties that are down, slow or dishonest.
//
// An inclusion proof shows that an entry exists, so one party suffices for it: the client asks one,
// and asks the next when that fails or is late. No proof shows that a list is complete or that an
// ID is absent. For those the client asks all parties, and requires three or five that agree, as
// the comment of each such method states.
package logclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const (
	defaultTimeout = 5 * time.Second
	// maxRetryAfter caps the delay that a party can impose with status 429.
	maxRetryAfter       = 30 * time.Second
	defaultRetryAfter   = 250 * time.Millisecond
	checkpointCacheSize = 64
	maxIdleConnections  = 64
)

var (
	// ErrNotFound means that a party answered with status 404.
	ErrNotFound = errors.New("not found")
	// ErrInvalid means that a response with status 200 failed verification.
	ErrInvalid = errors.New("invalid response")
)

// Options configures a Client. The zero value is usable.
type Options struct {
	// Transport defaults to a connection pool that belongs to the Client.
	Transport http.RoundTripper
	// Timeout bounds one request to one party, and defaults to 5 seconds. The
	// delays of hedging and retrying are fractions of it.
	Timeout time.Duration
	// RateLimitTimeout replaces Timeout as the bound of the time for which a request obeys one party's
	// Retry-After, while at least three parties answer with status 429. Other parties are asked meanwhile.
	RateLimitTimeout time.Duration
	// EpochURLs are further base URLs of the log API, which are asked only about
	// epochs. They serve a policy whose own URLs are out of date, and are
	// not trusted.
	EpochURLs []string

	// silentURLs is shared by the clients of successive epochs. It holds the base URLs that
	// timed out in the last request for an epoch's proof, if that request found one.
	silentURLs *atomic.Pointer[[]string]
}

// Client is safe for concurrent use. Monitors that share one also share its
// connections and its cache of verified checkpoint signatures.
type Client struct {
	policy           *receipt.Policy
	options          Options
	httpClient       *http.Client
	timeout          time.Duration
	rateLimitTimeout time.Duration
	parties          []*party // those with a URL
	epochSources     []*party // of Options.EpochURLs
	checkpoints      *lru.Cache[string, *receipt.SignedCheckpoint]
	longWalks        chan struct{} // a semaphore
	logStart         *logStartCache
}

type party struct {
	witness int
	name    string
	baseURL string
	// retryAt and demotedUntil are Unix times in nanoseconds. No request of a budget is
	// sent before its retryAt; before demotedUntil, other parties are asked first.
	retryAt      [protocol.ReadBudgetCount]atomic.Int64
	demotedUntil atomic.Int64
	invalidCount atomic.Uint64
}

// New returns a client of the witnesses' URLs in policy.
func New(policy *receipt.Policy, options Options) (*Client, error) {
	if options.Transport == nil {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, maxIdleConnections
		transport.MaxResponseHeaderBytes = 64 << 10
		// Resuming saves the certificate chain and its verification on each further connection.
		transport.TLSClientConfig = &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(0)}
		options.Transport = transport
	}
	options.silentURLs = cmp.Or(options.silentURLs, new(atomic.Pointer[[]string]))
	checkpoints, err := lru.New[string, *receipt.SignedCheckpoint](checkpointCacheSize)
	if err != nil {
		return nil, err
	}
	client := &Client{
		policy:   policy,
		logStart: new(logStartCache),
		options:  options,
		httpClient: &http.Client{
			Transport: options.Transport,
			// A party must not be able to direct requests to a URL outside the policy.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		timeout:          cmp.Or(options.Timeout, defaultTimeout),
		rateLimitTimeout: cmp.Or(options.RateLimitTimeout, options.Timeout, defaultTimeout),
		longWalks:        make(chan struct{}, maxLongWalks),
		checkpoints:      checkpoints,
	}
	for index, witness := range policy.Witnesses {
		if witness.URL != "" {
			client.parties = append(client.parties, &party{witness: index, name: witness.Name, baseURL: strings.TrimRight(witness.URL, "/")})
		}
	}
	for _, url := range options.EpochURLs {
		client.epochSources = append(client.epochSources, &party{name: url, baseURL: strings.TrimRight(url, "/")})
	}
	if len(client.parties) == 0 {
		return nil, errors.New("the policy has no witness line with a URL")
	}
	return client, nil
}

// WithPolicy returns a client of policy that shares the options and connections of c.
func (c *Client) WithPolicy(policy *receipt.Policy, epochURLs ...string) (*Client, error) {
	options := c.options
	options.EpochURLs = epochURLs
	return New(policy, options)
}

// Close closes idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// GetTimeout returns the timeout of one request to one party.
func (c *Client) GetTimeout() time.Duration { return c.timeout }

// GetPolicy returns the client's policy.
func (c *Client) GetPolicy() *receipt.Policy { return c.policy }

// ListInvalidResponders returns the parties that have sent a tile, entry or
// proof that failed verification. Such responses are unsigned, so this is a
// diagnostic and no proof.
func (c *Client) ListInvalidResponders() (witnesses receipt.WitnessSet) {
	for _, party := range c.parties {
		if party.invalidCount.Load() > 0 {
			witnesses = witnesses.With(party.witness)
		}
	}
	return witnesses
}

var errRateLimited = errors.New("status 429 Too Many Requests")

// waitForRetry obeys the last Retry-After of source, for a request that began at start. It waits beyond
// the timeout only while an honest party limits requests too, so that two faulty ones cannot hold a reader.
func (c *Client) waitForRetry(ctx context.Context, source *party, budget protocol.ReadBudget, start time.Time) bool {
	retryAt, timeoutAt := time.Unix(0, source.retryAt[budget].Load()), start.Add(c.timeout)
	if retryAt.After(start.Add(c.rateLimitTimeout)) {
		return false
	}
	if retryAt.After(timeoutAt) && (wait.SleepUntil(ctx, timeoutAt) != nil || c.countLimitingParties(budget) < min(protocol.WeakQuorum, len(c.parties))) {
		return false
	}
	return wait.SleepUntil(ctx, retryAt) == nil
}

// countLimitingParties counts the parties whose Retry-After for budget has not ended, or has within the last timeout.
func (c *Client) countLimitingParties(budget protocol.ReadBudget) (count int) {
	since := time.Now().Add(-c.timeout).UnixNano()
	for _, source := range c.parties {
		if source.retryAt[budget].Load() > since {
			count++
		}
	}
	return count
}

// fetchPath returns the unverified body at path, of at most maxSize bytes. It
// obeys Retry-After for as long as waitForRetry allows.
func (c *Client) fetchPath(ctx context.Context, source *party, path string, maxSize int) ([]byte, error) {
	for start := time.Now(); ; {
		if !c.waitForRetry(ctx, source, protocol.GetReadBudget(path), start) {
			return nil, fmt.Errorf("GET %s: %w", path, cmp.Or(ctx.Err(), errRateLimited))
		}
		body, err := c.sendRequest(ctx, source, path, maxSize)
		if err == nil {
			return body, nil
		}
		if !errors.Is(err, errRateLimited) {
			return nil, fmt.Errorf("GET %s: %w", path, err)
		}
	}
}

// sendRequest keeps the text of error responses out of its errors, since the
// party controls it.
func (c *Client) sendRequest(ctx context.Context, source *party, path string, maxSize int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source.baseURL+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, cmp.Or(errors.Unwrap(err), err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		// Reading a short error page keeps the connection reusable.
		_, _ = io.CopyN(io.Discard, response.Body, 4<<10)
	}
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusNotFound:
		return nil, ErrNotFound
	case http.StatusTooManyRequests:
		source.retryAt[protocol.GetReadBudget(path)].Store(time.Now().Add(parseRetryAfter(response.Header.Get("Retry-After"))).UnixNano())
		return nil, errRateLimited
	default:
		return nil, fmt.Errorf("status %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	var body bytes.Buffer
	body.Grow(int(min(max(response.ContentLength, 0), int64(maxSize), 1<<20)) + bytes.MinRead)
	if _, err := body.ReadFrom(io.LimitReader(response.Body, int64(maxSize)+1)); err != nil {
		return nil, err
	}
	if body.Len() > maxSize {
		return nil, fmt.Errorf("%w: body exceeds %d bytes", ErrInvalid, maxSize)
	}
	return slices.Clip(body.Bytes()), nil
}

func parseRetryAfter(header string) time.Duration {
	var delay time.Duration
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		delay = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(header); err == nil {
		delay = time.Until(date)
	}
	return min(max(delay, defaultRetryAfter), maxRetryAfter)
}

// markInvalid wraps a verification error in ErrInvalid. It returns nil for nil.
func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}
