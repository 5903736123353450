package sdk

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// maxUnorderedBytes bounds the envelopes of one class that are sent and not yet ordered, below a
// replica's quota for one submitter. Each class has its own, so that no small call waits behind a large one.
const maxUnorderedBytes = 16 << 20

// ErrClosed is the cause of a call that ended because the Engine was closed.
var ErrClosed = errors.New("client is closed")

// Config holds validated settings. Only Addresses, BurstSize and Metrics are optional.
type Config struct {
	Genesis      *protocol.Membership
	Policy       *receipt.Policy
	SubmitterID  string
	SubmitterKey ed25519.PrivateKey
	// Addresses overrides the genesis address of a party, numbered from 1.
	Addresses map[int]string
	// BurstSize is the number of requests for which the signers keep nonces ready.
	BurstSize int
	// CallTimeout bounds the duration of a call.
	CallTimeout time.Duration
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Engine is safe for concurrent use.
type Engine struct {
	config    Config
	clusterID protocol.Digest
	identity  *transport.Identity
	metrics   *metrics

	dispatcher     *dispatcher
	unorderedBytes [classCount]*semaphore.Weighted
	oldCost        *semaphore.Weighted
	// readMessages is for classRead and messages for the other classes, so that no write waits behind the messages of a read.
	messages, readMessages *messageBudget
	allowances             allowanceQueries
	submissions            submissionTable
	readiness              readinessTracker
	epoch                  atomic.Pointer[epoch]
	// warnedAt holds when each party's invalid response was last logged. The goroutine of that party's connection owns it.
	warnedAt [protocol.PartyCount]time.Time

	// ctx ends at Close.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
}

// New starts connecting to the parties, and does not wait for the connections.
func New(config Config) (*Engine, error) {
	identity, err := transport.NewIdentity(config.SubmitterKey)
	if err != nil {
		return nil, err
	}
	registry := prometheus.NewRegistry()
	e := &Engine{
		config:       config,
		clusterID:    config.Genesis.ClusterID(),
		identity:     identity,
		metrics:      newMetrics(registry),
		oldCost:      semaphore.NewWeighted(maxOldCost),
		messages:     newMessageBudget(),
		readMessages: newMessageBudget(),
		allowances:   allowanceQueries{slots: semaphore.NewWeighted(maxAllowanceQueries), waiting: make(map[string]*allowanceQuery)},
		submissions:  submissionTable{activity: make(chan struct{}, 1), byID: make(map[uint64]*submission)},
	}
	for class := range classCount {
		e.unorderedBytes[class] = semaphore.NewWeighted(maxUnorderedBytes)
	}
	if config.Metrics != nil {
		if err := config.Metrics.Register(registry); err != nil {
			return nil, fmt.Errorf("register metrics: %w; give each client its own label with prometheus.WrapRegistererWith", err)
		}
	}
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.dispatcher = newDispatcher(e)
	if err := e.enterEpoch(config.Genesis, config.Policy); err != nil {
		return nil, err
	}
	e.workers.Go(e.dispatcher.dispatchCalls)
	e.workers.Go(e.followEpochs)
	e.workers.Go(e.monitorParties)
	return e, nil
}

// Close ends the connections and the calls in progress.
func (e *Engine) Close() {
	e.cancel(ErrClosed)
	e.workers.Wait()
}
