// Package client is the Go SDK of the custody service.
//
// A Client merges concurrent calls into signed envelopes, sends each to all seven
// parties, and coordinates the signing itself. It trusts no single party: it
// returns a receipt only after verifying it against the trust policy, and a
// refusal only after three parties have given the same one.
package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/sdk"
	"github.com/purlane/custody/receipt"
)

// CallTimeout is the time after which a call without a verified answer ends
// with CodeUnavailable.
const CallTimeout = 9 * time.Second

// Config identifies a cluster and a submitter.
type Config struct {
	// Genesis is the content of the cluster's genesis file.
	Genesis []byte
	// Policy is the content of the cluster's policy.txt.
	Policy       []byte
	SubmitterID  string
	SubmitterKey ed25519.PrivateKey
	// Addresses overrides the address of a party, numbered from 1. If the party has ever
	// moved and its override fails, the client dials its current address.
	Addresses map[int]string
	// BurstSize is the number of requests for which the signers keep nonces ready
	// from the start. If it is positive, the Client also fetches its keys at the start.
	// Without it both follow the load, and the first large batch waits for them.
	BurstSize int
	// Logger and Metrics are optional. Clients that share a registry each need
	// their own label, from prometheus.WrapRegistererWith.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// LoadSubmitterKey reads a submitter.key file. If the file is encrypted, the
// passphrase comes from the file in $CUSTODY_PASSPHRASE_FILE or from the terminal.
func LoadSubmitterKey(path string) (ed25519.PrivateKey, error) { return config.LoadPrivateKey(path) }

// Client submits requests to one cluster. It is safe for concurrent use, and a
// process should share one Client so that its calls share envelopes.
type Client struct {
	engine  *sdk.Engine
	metrics *metrics
}

// New validates configuration and starts connecting to the parties. It does not
// wait for the connections; the first calls do.
func New(configuration Config) (*Client, error) { return newClient(configuration, CallTimeout) }

func newClient(configuration Config, callTimeout time.Duration) (*Client, error) {
	genesis, err := config.ParseGenesis(configuration.Genesis)
	if err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	policy, err := receipt.ParsePolicy(configuration.Policy)
	if err != nil {
		return nil, fmt.Errorf("parse policy: %w", err)
	}
	if policy.Log.Name != genesis.Origin {
		return nil, fmt.Errorf("policy has origin %q, but genesis has origin %q", policy.Log.Name, genesis.Origin)
	}
	if err := protocol.ValidateName("submitter_id", configuration.SubmitterID); err != nil {
		return nil, err
	}
	if size := len(configuration.SubmitterKey); size != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("submitter key has %d bytes, expected %d", size, ed25519.PrivateKeySize)
	}
	for number := range configuration.Addresses {
		if number < 1 || number > protocol.PartyCount {
			return nil, fmt.Errorf("address override is for party %d, expected 1 to %d", number, protocol.PartyCount)
		}
	}
	engine, err := sdk.New(sdk.Config{
		Genesis:      genesis,
		Policy:       policy,
		SubmitterID:  configuration.SubmitterID,
		SubmitterKey: configuration.SubmitterKey,
		Addresses:    maps.Clone(configuration.Addresses),
		BurstSize:    configuration.BurstSize,
		CallTimeout:  callTimeout,
		Logger:       cmp.Or(configuration.Logger, slog.New(slog.DiscardHandler)),
		Metrics:      configuration.Metrics,
	})
	if err != nil {
		return nil, err
	}
	return &Client{engine: engine, metrics: newMetrics(configuration.Metrics)}, nil
}

// Close ends the connections. Calls in progress end with CodeUnavailable.
func (c *Client) Close() { c.engine.Close() }

// GetPolicy returns the configured trust policy, extended to the latest proven
// membership. It verifies every receipt that the Client has returned.
func (c *Client) GetPolicy() *receipt.Policy { return c.engine.GetPolicy() }

// CheckReady returns nil if a request would be signed now. Otherwise its error
// names the cause: the parties that are unreachable or unhealthy, a submitter
// that is revoked or unknown, a policy with another log key, or a wrong local
// clock. It sends nothing, and reflects a change within three seconds.
func (c *Client) CheckReady() error { return c.engine.CheckReady() }

// IsReady reports whether CheckReady returns nil.
func (c *Client) IsReady() bool { return c.CheckReady() == nil }

// Sign logs request and returns its verified receipt. Repeating a request
// returns a receipt for the same log entry. The error is an *Error.
func (c *Client) Sign(ctx context.Context, request Request) (*receipt.Receipt, error) {
	results, err := c.SignBatch(ctx, []Request{request})
	if err != nil {
		return nil, err
	}
	return results[0].Unpack()
}

// SignBatch signs 1 to MaxBatchSize requests and returns their results in the
// same order. Requests with the same ID take effect in that order; the log order
// of the others is unspecified. An error, which is an *Error, means that the
// call sent nothing. Otherwise a request that was sent and not answered in time has
// CodeUnavailable, and one that was not sent has CodeOverloaded. Repeat only the
// requests whose errors are retryable. SignBatch does not retain requests.
func (c *Client) SignBatch(ctx context.Context, requests []Request) ([]Result, error) {
	if err := checkBatchSize("requests", len(requests)); err != nil {
		return nil, err
	}
	results := make([]Result, len(requests))
	valid := make([]sdk.Request, 0, len(requests))
	for position := range requests {
		results[position].Err = requests[position].validateFields()
		if results[position].Err == nil {
			valid = append(valid, sdk.Request(requests[position]))
		}
	}
	if len(valid) > 0 {
		answers, err := c.engine.RunCall(ctx, protocol.KindRequests, valid)
		if err != nil {
			unsent := convertUnsentError(err)
			c.metrics.countErrors(unsent.Code, len(requests))
			return nil, unsent
		}
		for position := range results {
			if results[position].Err == nil {
				results[position], answers = convertResult(answers[0]), answers[1:]
			}
		}
	}
	c.metrics.countResults(results)
	return results, nil
}

// runRequest makes a call of one valid request.
func (c *Client) runRequest(ctx context.Context, kind protocol.EnvelopeKind, request Request) Result {
	return convertAnswer(c.engine.RunCall(ctx, kind, []sdk.Request{{RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message}}))
}

// convertAnswer converts the results of a call of one request.
func convertAnswer(answers []sdk.Result, err error) Result {
	if err != nil {
		return Result{Err: convertUnsentError(err)}
	}
	return convertResult(answers[0])
}
