package state

import (
	"fmt"
	"math"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/platform/rwlock"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// Log is the part of *storage.Store that the machine uses.
type Log interface {
	GetSize() uint64
	// AppendEntries must not retain entries or their bytes.
	AppendEntries(height uint64, envelopePosition int, entries []storage.Entry) error
	Prober
	ResolveProbe(probe *storage.Probe) ([]storage.Match, error)
}

// Refused is the element of Outcome.Indexes for a position without an entry.
const Refused = math.MaxUint64

// Outcome is the result of one envelope.
type Outcome struct {
	// Applied is false, and the other fields are empty, if the envelope was
	// outside its time window or was applied before.
	Applied bool
	// Indexes holds the new or earlier entry of each position, or Refused. For a
	// cancellation or a lookup it is the request or cancellation that owns the ID.
	// A governance envelope has one position and a ceremony envelope has none.
	Indexes []uint64
	// Refusals explains each refused position, in ascending order.
	Refusals []*wire.Refusal
}

// Machine is the replicated state. Apply and the methods for snapshots run on one
// goroutine, and every other method on any.
type Machine struct {
	genesis   *protocol.Membership
	clusterID protocol.Digest
	log       Log
	// table is the governance state's. It has its own rules for concurrent use.
	table     *keytable.Table
	sequencer *requestSequencer // belongs to the Apply goroutine
	// blockVersion selects the rules while Apply runs a block, which must yield the
	// entries that it first yielded. It belongs to the Apply goroutine.
	blockVersion uint8
	// The next two fields belong to the Apply goroutine. getEncodedGovernance is nil if that state has changed since the last snapshot.
	schedule             snapshotSchedule
	getEncodedGovernance func() encodedGovernance

	// mutex guards the fields below. Only the Apply goroutine writes them, so it
	// reads them without the lock. It never holds the lock during I/O. The governance state's
	// spending belongs to the Apply goroutine alone.
	mutex           rwlock.Mutex
	timestampMS     uint64 // of the latest block
	applied         *appliedSet
	governanceState *governance.State
	decisions       map[protocol.Digest]decision // by proposal
	registry        *dkg.Registry
	logKey          *frost.GroupKey // nil until its ceremony ends
	// keys is indexed by the governance state's ordinals; a pending key is nil or absent.
	keys            []*activeKey
	activationOrder []*activeKey
	roots           protocol.PrefixMap[*rootKey]
	holders         map[uint64]protocol.PartySet // by ceremony
	ceremonyIndexes []uint64                     // ascending
	rulesIndexes    []uint64                     // ascending
}

// New restores the machine from snapshot, or starts it empty if snapshot is nil.
// log must hold exactly the entries that it held when the snapshot was taken.
func New(genesis *protocol.Membership, log Log, snapshot *paged.Snapshot) (*Machine, error) {
	genesis = genesis.GetEpoch(0)
	m := &Machine{
		genesis:         genesis,
		clusterID:       genesis.ClusterID(),
		log:             log,
		applied:         newAppliedSet(),
		governanceState: governance.NewState(genesis),
		decisions:       map[protocol.Digest]decision{},
		registry:        dkg.NewRegistry(genesis),
		holders:         map[uint64]protocol.PartySet{},
	}
	m.table, m.sequencer = m.governanceState.GetKeyTable(), newRequestSequencer(m)
	var expectedSize uint64
	if snapshot != nil {
		var err error
		if expectedSize, err = m.restoreSnapshot(snapshot); err != nil {
			return nil, fmt.Errorf("restore state snapshot: %w", err)
		}
	}
	if size := log.GetSize(); size != expectedSize {
		return nil, fmt.Errorf("log has %d entries, but the state snapshot covers %d", size, expectedSize)
	}
	return m, nil
}

// location identifies the envelope that entries derive from. Entries that derive
// from the block itself have no attachment and use position 0.
type location struct {
	height   uint64
	position int
	envelope []byte
}

func (m *Machine) appendEntries(origin location, entries []storage.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	if err := m.log.AppendEntries(origin.height, origin.position, entries); err != nil {
		return fmt.Errorf("append %d entries of block %d: %w", len(entries), origin.height, err)
	}
	return nil
}

// Apply executes the next finalized block, whose envelopes are given in block
// order, and returns the outcome of each. It must see every block, empty ones
// too. An error comes from storage or a forged block, and the machine must not be used after it.
func (m *Machine) Apply(block *protocol.Block, envelopes []*Prepared) ([]*Outcome, error) {
	if err := m.beginBlock(block, envelopes); err != nil {
		return nil, err
	}
	outcomes := make([]*Outcome, len(envelopes))
	for position, prepared := range envelopes {
		var err error
		if outcomes[position], err = m.applyEnvelope(location{block.Height, position, prepared.Envelope.Bytes}, prepared); err != nil {
			return nil, err
		}
	}
	m.schedule.addBlock(block, m.timestampMS, envelopes)
	return outcomes, m.switchEpochIfDue(block)
}

func (m *Machine) beginBlock(block *protocol.Block, envelopes []*Prepared) error {
	// After a rules entry, no leader can select earlier rules.
	m.blockVersion = max(block.Version, m.governanceState.GetRulesVersion(), m.genesis.FirstRules)
	m.mutex.Lock()
	m.timestampMS = max(m.timestampMS, block.TimestampMS)
	m.applied.removeExpired(m.timestampMS)
	effects := m.registry.Advance(m.timestampMS)
	m.mutex.Unlock()
	origin := location{height: block.Height}
	if membership := m.governanceState.GetMembership(); m.log.GetSize() == membership.Switch.TreeSize {
		startEntry := storage.Entry{Data: membership.MarshalStartEntry(m.timestampMS)}
		if err := m.appendEntries(origin, []storage.Entry{startEntry}); err != nil {
			return err
		}
	}
	if err := m.startRulesIfDue(origin, envelopes); err != nil {
		return err
	}
	return m.applyEffects(origin, effects)
}

func (m *Machine) applyEnvelope(origin location, prepared *Prepared) (*Outcome, error) {
	envelope := prepared.Envelope
	if !envelope.IsValidAt(m.timestampMS) || m.applied.containsDigest(envelope.Digest) {
		return &Outcome{}, nil
	}
	// The envelope is spent whatever its outcome, so that a refusal cannot turn
	// into an entry when a faulty leader proposes it again.
	m.mutex.Lock()
	m.applied.addEnvelope(appliedEnvelope{envelope.NotAfterMS, envelope.Digest})
	m.mutex.Unlock()
	if envelope.Kind.HasSubmitter() {
		return m.applyRequests(origin, prepared)
	}
	m.beginGovernanceChange()
	if envelope.Kind == protocol.KindGovernance {
		return m.applyProposal(origin, m.renewPrepared(prepared))
	}
	return &Outcome{Applied: true}, m.applyCeremonyMessage(origin, m.renewPrepared(prepared))
}
