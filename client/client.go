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
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// CallTimeout is the time after which a call without a verified answer ends
// with CodeUnavailable.
const CallTimeout = 9 * time.Second

// maxUnorderedBytes bounds the envelopes that are sent and not yet ordered, below a
// replica's quota for one submitter.
const maxUnorderedBytes = 16 << 20

var (
	errClosed  = errors.New("client is closed")
	errTimeout = fmt.Errorf("no verified answer within %s", CallTimeout)
)

// Config identifies a cluster and a submitter.
type Config struct {
	// Genesis is the content of the cluster's genesis file.
	Genesis []byte
	// Policy is the content of the cluster's policy.txt.
	Policy       []byte
	SubmitterID  string
	SubmitterKey ed25519.PrivateKey
	// Addresses overrides the genesis address of a party, numbered from 1.
	Addresses map[int]string
	// BurstSize is the number of requests for which the signers keep nonces ready
	// from the start. Without it the reserve follows the load, and the first large
	// batch waits for its nonces.
	BurstSize int
	// Logger and Metrics are optional.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// LoadSubmitterKey reads a submitter.key file. If the file is encrypted, the
// passphrase comes from the file in $CUSTODY_PASSPHRASE_FILE or from the terminal.
func LoadSubmitterKey(path string) (ed25519.PrivateKey, error) { return config.LoadPrivateKey(path) }

// Client submits requests to one cluster. It is safe for concurrent use, and a
// process should share one Client so that its calls share envelopes.
type Client struct {
	clusterID    protocol.Digest
	submitterID  string
	submitterKey ed25519.PrivateKey
	callTimeout  time.Duration

	metrics        *metrics
	admission      *admission
	batchers       map[protocol.EnvelopeKind]*batcher
	unorderedBytes *semaphore.Weighted
	lastCallID     atomic.Uint64
	exchanges      exchangeTable
	connections    *connections
	readiness      readinessTracker
	epoch          atomic.Pointer[epoch]

	// ctx ends at Close.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
}

// New validates configuration and starts connecting to the parties. It does not
// wait for the connections; the first calls do.
func New(configuration Config) (*Client, error) {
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
	identity, err := transport.NewIdentity(configuration.SubmitterKey)
	if err != nil {
		return nil, err
	}
	configuration.Addresses = maps.Clone(configuration.Addresses)
	configuration.Logger = cmp.Or(configuration.Logger, slog.New(slog.DiscardHandler))
	c := &Client{
		clusterID:      genesis.ClusterID(),
		submitterID:    configuration.SubmitterID,
		submitterKey:   configuration.SubmitterKey,
		callTimeout:    CallTimeout,
		metrics:        newMetrics(configuration.Metrics),
		batchers:       make(map[protocol.EnvelopeKind]*batcher),
		unorderedBytes: semaphore.NewWeighted(maxUnorderedBytes),
		exchanges:      exchangeTable{added: make(chan struct{}, 1), byCallID: make(map[uint64]*exchange)},
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.admission = &admission{metrics: c.metrics}
	c.connections = newConnections(c.metrics, func(parties protocol.PartySet) { c.epoch.Load().coordinator.SetUnresponsive(parties) })
	if err := c.enterEpoch(&configuration, identity, genesis, policy); err != nil {
		return nil, err
	}
	for _, kind := range []protocol.EnvelopeKind{protocol.KindRequests, protocol.KindCancellations, protocol.KindLookups} {
		c.batchers[kind] = newBatcher(func(chunks []*chunk, total load) { c.submitChunks(kind, chunks, total) })
	}
	c.workers.Go(func() { c.followEpochs(&configuration, identity) })
	c.workers.Go(c.monitorParties)
	return c, nil
}

// Close ends the connections. Calls in progress end with CodeUnavailable.
func (c *Client) Close() {
	c.cancel(errClosed)
	c.workers.Wait()
}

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
// call sent nothing. If ctx ends after sending, the unanswered requests have
// results with CodeUnavailable. SignBatch does not retain requests.
func (c *Client) SignBatch(ctx context.Context, requests []Request) ([]Result, error) {
	if len(requests) == 0 {
		return nil, Errorf(CodeInvalidRequest, "requests has 0 elements, expected 1 to %d", MaxBatchSize)
	}
	if len(requests) > MaxBatchSize {
		return nil, Errorf(CodeTooLarge, "requests has %d elements, expected 1 to %d", len(requests), MaxBatchSize)
	}
	deadline := time.Now().Add(c.callTimeout)
	results := make([]Result, len(requests))
	positions := make([]int, 0, len(requests))
	var total load
	for position := range requests {
		if results[position].Err = requests[position].validateFields(); results[position].Err == nil {
			positions = append(positions, position)
			total = total.addLoad(load{1, requests[position].getEncodedSize()})
		}
	}
	if len(positions) > 0 {
		if err := c.admitCall(ctx, total, priorityWrite); err != nil {
			c.metrics.countResults(err.Code, len(requests))
			return nil, err
		}
		c.signPositions(ctx, deadline, requests, positions, results)
	}
	c.metrics.observeResults(results)
	return results, nil
}

// admitCall reserves callLoad, which the caller must release unless admitCall fails.
func (c *Client) admitCall(ctx context.Context, callLoad load, rank priority) *Error {
	if c.ctx.Err() != nil {
		return Errorf(CodeUnavailable, "%w; this call sent nothing", errClosed)
	}
	if err := c.connections.waitForQuorum(ctx); err != nil {
		return Errorf(CodeUnavailable, "%w; this call sent nothing", err)
	}
	return c.admission.acquireCapacity(ctx, callLoad, rank)
}
