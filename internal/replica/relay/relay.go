// Package relay is the part of a replica that joins coordinators to the party's
// signers. It gives each coordinator one nonce pool at each signer, adds the
// evidence that a signer needs to each request, and feeds ceremony entries to
// the signers. It sees no secret, and a signer trusts nothing that it sends.
package relay

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/multiproof"
)

// Log is the replica's copy of the log.
type Log interface {
	multiproof.SubtreeReader
	ReadRecords(indexes []uint64) ([]storage.Record, error)
	// WaitForSize waits until the local tree has size leaves.
	WaitForSize(ctx context.Context, size uint64) error
	// WaitForCheckpoint returns the latest checkpoint with five cosignatures,
	// once it has minSize leaves.
	WaitForCheckpoint(ctx context.Context, minSize uint64) (*wire.Checkpoint, error)
	// ListCeremonyIndexes returns the ascending indexes in [from, to) of
	// ceremony entries.
	ListCeremonyIndexes(from, to uint64) []uint64
	// SubmitCeremonyMessage broadcasts body in an envelope, if the state admits it.
	SubmitCeremonyMessage(body []byte)
}

// Relay serves the connections of coordinators and signers.
type Relay struct {
	log         Log
	logger      *slog.Logger
	jobCounters *prometheus.CounterVec
	// readSlots holds a semaphore for each coordinator's reads of the log.
	readSlots [protocol.PartyCount]chan struct{}

	mutex        sync.Mutex // guards the fields below and those of each signerLink
	coordinators [protocol.PartyCount]*transport.Conn
	signers      map[*signerLink]struct{}
	pools        map[uint64]*pool
	lastPoolID   uint64
	lastJobID    uint64
}

// pool is the pairing of one coordinator connection and one signer connection.
// It ends with either, and its ID is not used again.
type pool struct {
	id          uint64
	party       protocol.PartyID
	coordinator *transport.Conn
	signer      *signerLink
}

// New returns a relay without connections.
func New(log Log, logger *slog.Logger, metrics prometheus.Registerer) *Relay {
	r := &Relay{log: log, logger: logger, signers: make(map[*signerLink]struct{}), pools: make(map[uint64]*pool)}
	for i := range r.readSlots {
		r.readSlots[i] = make(chan struct{}, maxConcurrentReads)
	}
	factory := promauto.With(metrics)
	r.jobCounters = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "custody_relay_jobs_total", Help: "Signing requests passed to a signer, with entries or for refusal.",
	}, []string{"coordinator", "outcome"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "custody_relay_signers", Help: "Signers that are ready to sign."},
		func() float64 { return float64(r.CountSigners()) })
	return r
}

// CountSigners returns the number of signers that are ready to sign.
func (r *Relay) CountSigners() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.signers)
}

// ServeSigner serves either of a signer's two connections until it ends.
func (r *Relay) ServeSigner(conn *transport.Conn) {
	defer conn.Close()
	var hello wire.SignerHello
	err := conn.Receive(&hello)
	switch {
	case err != nil:
	case hello.Purpose == wire.SignerHello_PURPOSE_SIGNING:
		err = r.forwardEvents(conn)
	case hello.Purpose == wire.SignerHello_PURPOSE_CEREMONY:
		err = r.serveCeremonies(conn)
	default:
		err = fmt.Errorf("hello has the unknown purpose %d", hello.Purpose)
	}
	r.logger.Info("signer connection ended", "purpose", hello.Purpose.String(), "error", err)
}

// ServeCoordinator serves the coordinator of party until conn ends. It replaces
// an earlier connection of that party.
func (r *Relay) ServeCoordinator(conn *transport.Conn, party protocol.PartyID) {
	r.addCoordinator(conn, party)
	var jobs sync.WaitGroup
	err := r.receiveRequests(conn, &jobs)
	conn.Close()
	r.removeCoordinator(conn, party)
	jobs.Wait()
	r.logger.Debug("coordinator connection ended", "coordinator", party.String(), "error", err)
}

func (r *Relay) addCoordinator(conn *transport.Conn, party protocol.PartyID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.coordinators[party-1]; previous != nil {
		previous.Close()
		r.closeCoordinatorPools(previous)
	}
	r.coordinators[party-1] = conn
	for signer := range r.signers {
		r.openPool(party, signer)
	}
}

func (r *Relay) removeCoordinator(conn *transport.Conn, party protocol.PartyID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.coordinators[party-1] == conn {
		r.coordinators[party-1] = nil
		r.closeCoordinatorPools(conn)
	}
}

// openPool requires the mutex.
func (r *Relay) openPool(party protocol.PartyID, signer *signerLink) {
	r.lastPoolID++
	r.pools[r.lastPoolID] = &pool{id: r.lastPoolID, party: party, coordinator: r.coordinators[party-1], signer: signer}
	signer.conn.Send(&wire.SignerCommand{Coordinator: uint32(party), Body: &wire.SignerCommand_OpenPool{OpenPool: r.lastPoolID}})
}

// closeCoordinatorPools requires the mutex.
func (r *Relay) closeCoordinatorPools(conn *transport.Conn) {
	for id, pool := range r.pools {
		if pool.coordinator == conn {
			delete(r.pools, id)
			pool.signer.conn.Send(&wire.SignerCommand{Coordinator: uint32(pool.party), Body: &wire.SignerCommand_ClosePool{ClosePool: true}})
		}
	}
}
