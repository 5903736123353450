package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

const (
	// maxConcurrentReads bounds the log reads of one coordinator.
	maxConcurrentReads = 4
	// catchUpTimeout bounds the wait for a checkpoint that the local log has not
	// reached.
	catchUpTimeout = time.Second
	// jobOverhead bounds what a SignerCommand adds to a request and its entries.
	jobOverhead = 512
	// maxJobSize admits MaxSigningItems messages of the largest size.
	maxJobSize = 3 << 20
)

var errOverBudget = errors.New("the coordinator has too many unanswered bytes")

// job is a request that is charged to its coordinator until the signer answers.
type job struct {
	id        uint64
	pool      *pool
	byteCount int // guarded by Relay.mutex
}

// receiveRequests starts a job for each request, until conn ends or the
// coordinator exceeds a limit that an honest one keeps to.
func (r *Relay) receiveRequests(conn *transport.Conn, jobs *sync.WaitGroup) error {
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			return err
		}
		request, err := parseRequest(frame)
		if err != nil {
			return err
		}
		admitted, err := r.admitJob(conn, request.PoolId, len(frame)+jobOverhead)
		if err != nil {
			return err
		}
		if admitted != nil {
			jobs.Go(func() { r.forwardJob(admitted, request) })
		}
	}
}

func parseRequest(frame []byte) (*wire.SigningRequest, error) {
	if len(frame) > wire.MaxSigningRequestSize {
		return nil, fmt.Errorf("request has %d bytes, the limit is %d", len(frame), wire.MaxSigningRequestSize)
	}
	request := new(wire.SigningRequest)
	if err := transport.Unmarshal(frame, request); err != nil {
		return nil, fmt.Errorf("decode request: %w", err)
	}
	if len(request.Indexes) > wire.MaxSigningItems {
		return nil, fmt.Errorf("request has %d indexes, the limit is %d", len(request.Indexes), wire.MaxSigningItems)
	}
	if count := len(request.Checkpoint.GetCosignatures()); count > protocol.PartyCount {
		return nil, fmt.Errorf("checkpoint has %d cosignatures, the limit is %d", count, protocol.PartyCount)
	}
	return request, nil
}

// admitJob charges a job of byteCount bytes to the coordinator. It returns nil
// if conn has no such pool, which is normal just after a signer has left.
func (r *Relay) admitJob(conn *transport.Conn, poolID uint64, byteCount int) (*job, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pool := r.pools[poolID]
	if pool == nil || pool.coordinator != conn {
		return nil, nil
	}
	usage := &pool.signer.usages[pool.party-1]
	if usage.jobCount >= wire.MaxPoolJobs || usage.byteCount+byteCount > wire.MaxPoolJobBytes {
		return nil, fmt.Errorf("pool %d is at its limit with %d unanswered jobs of %d bytes", poolID, usage.jobCount, usage.byteCount)
	}
	r.lastJobID++
	admitted := &job{id: r.lastJobID, pool: pool, byteCount: byteCount}
	pool.signer.jobs[admitted.id] = admitted
	usage.jobCount++
	usage.byteCount += byteCount
	return admitted, nil
}

// chargeEntries adds the size of a job's entries to its coordinator's usage.
func (r *Relay) chargeEntries(admitted *job, byteCount int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usage := &admitted.pool.signer.usages[admitted.pool.party-1]
	if admitted.byteCount+byteCount > maxJobSize || usage.byteCount+byteCount > wire.MaxPoolJobBytes {
		return errOverBudget
	}
	admitted.byteCount += byteCount
	usage.byteCount += byteCount
	return nil
}

// forwardJob sends the request to the signer, even if its entries cannot be
// added: only the signer can delete the nonces and so make room for new ones.
func (r *Relay) forwardJob(admitted *job, request *wire.SigningRequest) {
	pool := admitted.pool
	message, outcome := &wire.SignerJob{Id: admitted.id, Request: request}, "forwarded"
	if len(request.Indexes) > 0 {
		entries, err := r.loadRequestEntries(pool.coordinator.Context(), pool.party, request)
		if err == nil {
			err = r.chargeEntries(admitted, proto.Size(entries))
		}
		if err == nil {
			message.Entries = entries
		} else {
			message.RelayError, outcome = fmt.Sprintf("%.100s", err), "refused"
		}
	}
	r.jobCounters.WithLabelValues(pool.party.String(), outcome).Inc()
	pool.signer.conn.Send(&wire.SignerCommand{Coordinator: uint32(pool.party), Body: &wire.SignerCommand_Job{Job: message}})
}

// loadRequestEntries reads the request's entries. Its checks only protect the
// replica's store from wasted reads; the signer decides what is signed.
func (r *Relay) loadRequestEntries(ctx context.Context, party protocol.PartyID, request *wire.SigningRequest) (*wire.ProvenEntries, error) {
	indexes, size := request.Indexes, request.Checkpoint.GetSize()
	for i, index := range indexes {
		if index >= size || i > 0 && index <= indexes[i-1] {
			return nil, fmt.Errorf("index %d is not ascending or not below size %d", index, size)
		}
	}
	catchUpCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if err := r.log.WaitForSize(catchUpCtx, size); err != nil {
		return nil, fmt.Errorf("wait for log size %d: %w", size, err)
	}
	select {
	case r.readSlots[party-1] <- struct{}{}:
		defer func() { <-r.readSlots[party-1] }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// A dealing's attachment is too large to read before its type is checked.
	for _, index := range r.log.ListCeremonyIndexes(indexes[0], indexes[len(indexes)-1]+1) {
		if _, found := slices.BinarySearch(indexes, index); found {
			return nil, fmt.Errorf("entry %d is not a request", index)
		}
	}
	records, err := r.log.ReadRecords(indexes)
	if err != nil {
		return nil, fmt.Errorf("read entries: %w", err)
	}
	for i, record := range records {
		if len(record.Entry) == 0 || record.Entry[0] != receipt.TypeRequest {
			return nil, fmt.Errorf("entry %d is not a request", indexes[i])
		}
	}
	return r.proveRecords(indexes, records, size)
}

func (r *Relay) proveRecords(indexes []uint64, records []storage.Record, size uint64) (*wire.ProvenEntries, error) {
	proof, err := multiproof.Build(r.log, indexes, size)
	if err != nil {
		return nil, fmt.Errorf("build proof at size %d: %w", size, err)
	}
	proven := &wire.ProvenEntries{Entries: make([][]byte, len(records)), Attachments: make([][]byte, len(records)), Proof: proof}
	for i, record := range records {
		proven.Entries[i], proven.Attachments[i] = record.Entry, record.Attachment
	}
	return proven, nil
}
