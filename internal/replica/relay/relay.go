package relay

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/quota"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/multiproof"
)

// Store is the replica's copy of the log.
type Store interface {
	multiproof.SubtreeReader
	ReadSaltedEntries(indexes []uint64) ([]storage.SaltedEntry, error)
	ReadRecords(indexes []uint64) ([]storage.Record, error)
	ReadOpenings(indexes []uint64) ([][]byte, error)
	FetchOpenings(ctx context.Context, indexes []uint64) (openings [][]byte, isPending bool)
	HoldEntries(ctx context.Context, indexes []uint64, notAfterMS uint64, reach storage.Reach) error
}

// State is the replica's finalized state.
type State interface {
	ListGrantedPublicKeys(envelope *protocol.Envelope, positions []uint32) []byte
	ListCeremonyIndexes(from, to uint64) []uint64
	GetRulesVersion() uint8
}

// Checkpoints provides checkpoints with five cosignatures that the Store covers.
type Checkpoints interface {
	// WaitForCheckpoint returns the latest one, once it has minSize entries.
	WaitForCheckpoint(ctx context.Context, minSize uint64) (*wire.Checkpoint, error)
	// WaitForHead returns the one of the given size or, failing that, a later one.
	WaitForHead(ctx context.Context, size uint64) (*wire.Checkpoint, error)
}

// Config holds the dependencies of a Relay.
type Config struct {
	Store       Store
	State       State
	Checkpoints Checkpoints
	// SavedCheckpoint is nil, or one that the Store covers and that an earlier relay passed
	// to SaveCheckpoint. With it the signers rebuild their shares while the replica catches up.
	SavedCheckpoint *wire.Checkpoint
	SaveCheckpoint  func(*wire.Checkpoint)
	// Submit starts the ordering of a ceremony envelope.
	Submit func(*protocol.Envelope) error
	// TransferBudget pays for the ceremony connections of other parties' signers.
	TransferBudget TransferBudget
	// CosignSeconds records a job's wait for five cosignatures, and SignSeconds
	// the time from then to its shares.
	CosignSeconds, SignSeconds prometheus.Observer
	Logger                     *slog.Logger
	Metrics                    prometheus.Registerer
}

// Relay serves the connections of coordinators and signers.
type Relay struct {
	config      Config
	jobCounters *prometheus.CounterVec
	// readBudget covers the open jobs of KIND_READ, which have no signer.
	readBudget *quota.Budget
	// waitingBudget covers the jobs that wait for a signer's budget.
	waitingBudget  *quota.Budget
	peerLimiters   [protocol.PartyCount]*rate.Limiter
	ceremonyMeters [protocol.PartyCount]*ceremonyMeter

	mutex        sync.Mutex // guards the fields below
	accounts     map[string]*account
	coordinators map[*Coordinator]struct{}
	peers        [protocol.PartyCount]*transport.Conn
	signers      map[*signerLink]struct{}
	// signerVersions holds the highest block version that each connection of the party's signers supports.
	signerVersions map[*transport.Conn]uint8
	pools          map[uint64]*pool
	lastPoolID     uint64
	lastJobID      uint64
}

// New returns a relay without connections.
func New(config Config) *Relay {
	r := &Relay{
		config: config, readBudget: quota.NewBudget(maxOpenReadBytes), accounts: make(map[string]*account),
		coordinators: make(map[*Coordinator]struct{}), signers: make(map[*signerLink]struct{}), pools: make(map[uint64]*pool),
		signerVersions: make(map[*transport.Conn]uint8), waitingBudget: quota.NewBudget(maxWaitingJobBytes),
	}
	for i := range r.peerLimiters {
		r.peerLimiters[i] = rate.NewLimiter(maxPeerJobRate, maxPeerJobRate)
		r.ceremonyMeters[i] = &ceremonyMeter{budget: config.TransferBudget}
	}
	factory := promauto.With(config.Metrics)
	r.jobCounters = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "custody_relay_jobs_total", Help: "Jobs whose result was forwarded to the coordinator, or that were refused.",
	}, []string{"coordinator", "outcome"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "custody_relay_signers", Help: "Signers that are ready to sign."},
		func() float64 { return float64(r.CountSigners()) })
	return r
}

// CountSigners returns the number of signers that are ready to sign and not silent.
func (r *Relay) CountSigners() (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for signer := range r.signers {
		if !signer.conn.IsSilent() {
			count++
		}
	}
	return count
}

// GetSupportedRulesVersion returns the highest block version that the replica and all its connected signers know.
func (r *Relay) GetSupportedRulesVersion() uint8 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var supported uint8 = protocol.MaxBlockVersion
	for _, version := range r.signerVersions {
		supported = min(supported, version)
	}
	return supported
}

func (r *Relay) addSignerVersion(conn *transport.Conn, version uint8) (remove func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.signerVersions[conn] = version
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.signerVersions, conn)
	}
}

// ServeSigner serves either of a signer's two connections until it ends.
func (r *Relay) ServeSigner(conn *transport.Conn) { r.serveSigner(conn, true, nil) }

// ServePendingSigner serves the ceremony connection of this party's signer of the next epoch.
func (r *Relay) ServePendingSigner(conn *transport.Conn) { r.serveSigner(conn, false, nil) }

// ServeOtherPendingSigner is ServePendingSigner for a signer of another party, within Config.TransferBudget.
func (r *Relay) ServeOtherPendingSigner(conn *transport.Conn, party protocol.PartyID) {
	meter := r.ceremonyMeters[party-1]
	meter.addConnection(conn)
	r.serveSigner(conn, false, meter)
}

func (r *Relay) serveSigner(conn *transport.Conn, maySign bool, meter *ceremonyMeter) {
	defer conn.Close()
	var hello wire.SignerHello
	err := conn.Receive(&hello)
	if err == nil && maySign {
		removeVersion := r.addSignerVersion(conn, protocol.DecodeRulesVersion(hello.SupportedRulesVersion))
		defer removeVersion()
	}
	switch {
	case err != nil:
	case hello.Purpose == wire.SignerHello_PURPOSE_SIGNING && maySign:
		err = r.receiveEvents(conn)
	case hello.Purpose == wire.SignerHello_PURPOSE_CEREMONY:
		err = r.serveCeremonies(conn, meter)
	default:
		err = fmt.Errorf("hello has the unknown purpose %d", hello.Purpose)
	}
	r.config.Logger.Info("signer connection ended", "purpose", hello.Purpose.String(), "error", err)
}
