package main

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
)

const (
	pollInterval   = 100 * time.Millisecond
	connectTimeout = 2 * time.Minute
	requestTimeout = 10 * time.Second
	// maxBatchBytes ends a batch before the linger time does.
	maxBatchBytes  = 256 << 10
	batchQueueSize = 4096
	// maxHeightLag is the lag in blocks beyond which --submit one skips a validator.
	maxHeightLag = 3
)

// An auditor checks the replies of one peer.
type auditor interface {
	// checkReply checks what does not depend on a batch.
	checkReply(message *reply) error
	// checkResult returns the index of each entry. It follows checkReply(message).
	checkResult(entries [][]byte, result *batchResult) ([]uint64, error)
	// auditRun makes the checks that are kept out of the measured time.
	auditRun(ctx context.Context) error
}

// target is a loadgen.Target that batches requests for a peer. Its receipts hold
// only the request and its index.
type target struct {
	linger        time.Duration
	isSubmitToAll bool

	// batchMutex guards openBatch, so that replies do not delay new requests.
	batchMutex sync.Mutex
	openBatch  *pendingBatch

	mutex       sync.Mutex // guards the fields below
	auditor     auditor
	connections []*clientConnection
	pending     map[digest]*pendingBatch
	sentCount   int
	maxHeight   int64
	// violation is the first wrong reply.
	violation error
}

type clientConnection struct {
	batches  chan []byte
	height   int64
	isClosed bool
}

type pendingBatch struct {
	data         []byte
	requestCount int
	timer        *time.Timer
	// done is closed after indexes or err is set.
	done    chan struct{}
	indexes []uint64
	err     error
}

// connectHost retries until host is ready. The connection lasts until ctx ends.
func (t *target) connectHost(ctx context.Context, host address) error {
	deadline := time.Now().Add(connectTimeout)
	for {
		socket, decoder, err := dialHost(ctx, host, deadline)
		if err == nil {
			connection := &clientConnection{batches: make(chan []byte, batchQueueSize)}
			t.mutex.Lock()
			t.connections = append(t.connections, connection)
			t.mutex.Unlock()
			go writeMessages(ctx, socket, connection.batches)
			go t.readReplies(ctx, host, decoder, connection)
			return nil
		}
		if time.Now().After(deadline) || wait.SleepFor(ctx, pollInterval) != nil {
			return fmt.Errorf("connect to %s: %w", host, errors.Join(context.Cause(ctx), err))
		}
	}
}

func dialHost(ctx context.Context, host address, deadline time.Time) (net.Conn, *gob.Decoder, error) {
	socket, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", host.String())
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	decoder := gob.NewDecoder(socket)
	if err := errors.Join(socket.SetDeadline(deadline), decoder.Decode(&reply{}), socket.SetDeadline(time.Time{})); err != nil {
		_ = socket.Close()
		return nil, nil, err
	}
	return socket, decoder, nil
}

func (t *target) readReplies(ctx context.Context, host address, decoder *gob.Decoder, connection *clientConnection) {
	for {
		message := &reply{}
		err := decoder.Decode(message)
		t.mutex.Lock()
		connection.isClosed = err != nil
		if err == nil {
			connection.height, t.maxHeight = message.Height, max(t.maxHeight, message.Height)
			if err := t.handleReply(message); err != nil && t.violation == nil {
				t.violation = fmt.Errorf("wrong reply from %s: %w", host, err)
			}
		}
		t.mutex.Unlock()
		if err != nil {
			if ctx.Err() == nil {
				slog.Warn("connection lost", "host", host, "error", err)
			}
			return
		}
	}
}

// handleReply completes each batch at its first reply from any server.
func (t *target) handleReply(message *reply) error {
	if err := t.auditor.checkReply(message); err != nil {
		return err
	}
	for i := range message.Batches {
		result := &message.Batches[i]
		batch := t.pending[result.Digest]
		if batch == nil {
			continue
		}
		if result.Refusal != "" {
			t.completeBatch(result.Digest, nil, client.Errorf(client.CodeOverloaded, "%s", result.Refusal))
			continue
		}
		entries, err := splitBatch(batch.data)
		if err != nil {
			return err
		}
		indexes, err := t.auditor.checkResult(entries, result)
		if err != nil {
			return err
		}
		t.completeBatch(result.Digest, indexes, nil)
	}
	return nil
}

// completeBatch requires t.mutex.
func (t *target) completeBatch(key digest, indexes []uint64, err error) {
	if batch := t.pending[key]; batch != nil {
		delete(t.pending, key)
		batch.timer.Stop()
		batch.indexes, batch.err = indexes, err
		close(batch.done)
	}
}

// flushBatch sends batch unless it has been sent.
func (t *target) flushBatch(batch *pendingBatch) {
	t.batchMutex.Lock()
	isOpen := t.openBatch == batch
	if isOpen {
		t.openBatch = nil
	}
	t.batchMutex.Unlock()
	if isOpen {
		t.sendBatch(batch)
	}
}

func (t *target) sendBatch(batch *pendingBatch) {
	key := sha256.Sum256(batch.data)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending[key] = batch
	batch.timer = time.AfterFunc(requestTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.completeBatch(key, nil, client.Errorf(client.CodeUnavailable, "no answer within %s", requestTimeout))
	})
	t.sentCount++
	for i := range t.connections {
		connection := t.connections[(t.sentCount+i)%len(t.connections)]
		if connection.isClosed || (!t.isSubmitToAll && connection.height < t.maxHeight-maxHeightLag) {
			continue
		}
		select {
		case connection.batches <- batch.data:
			if !t.isSubmitToAll {
				return
			}
		default: // The queue of a paused server is full.
		}
	}
}

// Sign returns when the peer has committed or published request.
func (t *target) Sign(_ context.Context, request client.Request) (*receipt.Receipt, error) {
	t.batchMutex.Lock()
	batch := t.openBatch
	if batch == nil {
		batch = &pendingBatch{done: make(chan struct{})}
		t.openBatch = batch
		time.AfterFunc(t.linger, func() { t.flushBatch(batch) })
	}
	offset := batch.requestCount
	batch.requestCount++
	batch.data = appendRequest(batch.data, request)
	isFull := len(batch.data) >= maxBatchBytes
	if isFull {
		t.openBatch = nil
	}
	t.batchMutex.Unlock()
	if isFull {
		t.sendBatch(batch)
	}
	<-batch.done
	if batch.err != nil {
		return nil, batch.err
	}
	answer := &receipt.Receipt{RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message}
	answer.Proof.Index = batch.indexes[offset]
	return answer, nil
}

// SignBatch is unsupported: the load uses one call for each request.
func (*target) SignBatch(context.Context, []client.Request) ([]client.Result, error) {
	return nil, errors.ErrUnsupported
}

// GetReceipt is unsupported: neither peer indexes requests by ID.
func (*target) GetReceipt(context.Context, string) (*receipt.Receipt, error) {
	return nil, errors.ErrUnsupported
}

// auditRun returns an error if any reply so far was wrong.
func (t *target) auditRun(ctx context.Context) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return errors.Join(t.violation, t.auditor.auditRun(ctx))
}
