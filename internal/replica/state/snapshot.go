package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// snapshotVersion3 is the format before the first rules entry. It ends after the
	// memberships, so a replay yields the bytes that were first stored at that height.
	snapshotVersion3 = 3
	snapshotVersion4 = 4
	// snapshotVersion5 is the format from block version 5, which has pages.
	snapshotVersion5 = 5
	// Upper estimates of encoded sizes, to allocate a snapshot once.
	estimatedKeySize      = 512
	estimatedEnvelopeSize = 64
)

// CaptureSnapshot returns a function that encodes the state after the latest block. It may run at
// any later time, on any goroutine. Replicas that have applied the same blocks get the same bytes.
func (m *Machine) CaptureSnapshot() func() *paged.Snapshot {
	if m.governanceState.GetRulesVersion() >= protocol.BlockVersion5 {
		return m.capturePagedSnapshot()
	}
	snapshot := &paged.Snapshot{Root: m.marshalWithoutPages()}
	return func() *paged.Snapshot { return snapshot }
}

// MarshalSnapshot returns the state after the latest block.
func (m *Machine) MarshalSnapshot() *paged.Snapshot { return m.CaptureSnapshot()() }

func (m *Machine) marshalWithoutPages() []byte {
	registry := m.registry.Marshal()
	builder := cryptobyte.NewBuilder(make([]byte, 0,
		len(registry)+estimatedKeySize*m.governanceState.CountKeys()+estimatedEnvelopeSize*len(m.applied.byExpiry)))
	var version uint8 = snapshotVersion4
	if len(m.rulesIndexes) == 0 {
		version = snapshotVersion3
	}
	m.addHeader(builder, version)
	addSized(builder, registry)
	m.governanceState.MarshalSnapshot(builder)
	m.addLogKey(builder)
	builder.AddUint32(uint32(len(m.activationOrder)))
	for _, key := range m.activationOrder {
		builder.AddUint32(uint32(key.ordinal))
		addGroupKey(builder, &key.groupKey)
		builder.AddUint64(key.ceremonyID)
		builder.AddUint64(m.table.Get(key.number).ActivationIndex)
		builder.AddUint64(m.table.GetHead(key.number))
	}
	m.addHistory(builder)
	addAppliedEnvelopes(builder, m.applied.copyEnvelopes())
	m.governanceState.MarshalMemberships(builder)
	if version == snapshotVersion4 {
		m.addRules(builder)
	}
	return builder.BytesOrPanic()
}

func (m *Machine) addHeader(builder *cryptobyte.Builder, version uint8) {
	builder.AddUint8(version)
	builder.AddBytes(m.clusterID[:])
	builder.AddUint64(m.log.GetSize())
	builder.AddUint64(m.timestampMS)
}

func (m *Machine) addLogKey(builder *cryptobyte.Builder) {
	if m.logKey == nil {
		builder.AddUint32(0)
	} else {
		builder.AddUint32(1)
		addGroupKey(builder, m.logKey)
	}
}

// addHistory writes the holders, the ceremony indexes and the decisions.
func (m *Machine) addHistory(builder *cryptobyte.Builder) {
	builder.AddUint32(uint32(len(m.holders)))
	for _, ceremonyID := range slices.Sorted(maps.Keys(m.holders)) {
		builder.AddUint64(ceremonyID)
		builder.AddUint8(uint8(m.holders[ceremonyID]))
	}
	addIndexes(builder, m.ceremonyIndexes)
	builder.AddUint32(uint32(len(m.decisions)))
	for _, digest := range slices.SortedFunc(maps.Keys(m.decisions), func(a, b protocol.Digest) int { return bytes.Compare(a[:], b[:]) }) {
		builder.AddBytes(digest[:])
		builder.AddUint64(m.decisions[digest].index)
		if m.decisions[digest].needsQuorum {
			builder.AddUint8(1)
		} else {
			builder.AddUint8(0)
		}
	}
}

func (m *Machine) readHistory(input *cryptobyte.String) bool {
	return governance.ReadLists(input, m.readHolders, newIndexReader(&m.ceremonyIndexes), m.readDecision)
}

// addAppliedEnvelopes sorts envelopes by digest.
func addAppliedEnvelopes(builder *cryptobyte.Builder, envelopes []appliedEnvelope) {
	slices.SortFunc(envelopes, func(a, b appliedEnvelope) int { return bytes.Compare(a.digest[:], b.digest[:]) })
	builder.AddUint32(uint32(len(envelopes)))
	for _, envelope := range envelopes {
		builder.AddUint64(envelope.notAfterMS)
		builder.AddBytes(envelope.digest[:])
	}
}

func (m *Machine) addRules(builder *cryptobyte.Builder) {
	addIndexes(builder, m.rulesIndexes)
	m.governanceState.MarshalRules(builder)
}

func (m *Machine) readRules(input *cryptobyte.String) bool {
	return governance.ReadLists(input, newIndexReader(&m.rulesIndexes)) && m.governanceState.ReadRules(input)
}

func addIndexes(builder *cryptobyte.Builder, indexes []uint64) {
	builder.AddUint32(uint32(len(indexes)))
	for _, index := range indexes {
		builder.AddUint64(index)
	}
}

// newIndexReader returns a function that reads one index and appends it to indexes.
func newIndexReader(indexes *[]uint64) func(*cryptobyte.String) bool {
	return func(input *cryptobyte.String) bool {
		var index uint64
		ok := input.ReadUint64(&index)
		*indexes = append(*indexes, index)
		return ok
	}
}

func addSized(builder *cryptobyte.Builder, data []byte) {
	builder.AddUint32(uint32(len(data)))
	builder.AddBytes(data)
}

// readSized copies the data, so that the machine does not retain the snapshot.
func readSized(input *cryptobyte.String, data *[]byte) bool {
	var size uint32
	if !input.ReadUint32(&size) || !input.ReadBytes(data, int(size)) {
		return false
	}
	*data = bytes.Clone(*data)
	return true
}

func addGroupKey(builder *cryptobyte.Builder, key *frost.GroupKey) {
	builder.AddBytes(key.PublicKey[:])
	addSized(builder, key.Commitments)
}

func readGroupKey(input *cryptobyte.String, key *frost.GroupKey) bool {
	return input.CopyBytes(key.PublicKey[:]) && readSized(input, &key.Commitments)
}

// HasClusterMismatch reports whether the root of a snapshot names another cluster than that of membership.
func HasClusterMismatch(membership *protocol.Membership, snapshot cryptobyte.String) bool {
	var clusterID protocol.Digest
	return snapshot.Skip(1) && snapshot.CopyBytes(clusterID[:]) && clusterID != membership.GetEpoch(0).ClusterID()
}

var errMalformedSnapshot = errors.New("encoding is truncated or inconsistent")

// restoreSnapshot fills a new machine and returns the snapshot's log size.
func (m *Machine) restoreSnapshot(snapshot *paged.Snapshot) (logSize uint64, err error) {
	input := cryptobyte.String(snapshot.Root)
	var version uint8
	if !input.ReadUint8(&version) || version < snapshotVersion3 || version > snapshotVersion5 {
		return 0, fmt.Errorf("version is %d, expected %d to %d", version, snapshotVersion3, snapshotVersion5)
	}
	var clusterID protocol.Digest
	if !input.CopyBytes(clusterID[:]) || !input.ReadUint64(&logSize) || !input.ReadUint64(&m.timestampMS) {
		return 0, errors.New("header is truncated")
	}
	if clusterID != m.clusterID {
		return 0, fmt.Errorf("cluster ID is %s, expected %s", clusterID, m.clusterID)
	}
	if version == snapshotVersion5 {
		err = m.restorePagedSnapshot(input, snapshot.Pages)
	} else {
		err = m.restoreWithoutPages(input, version)
	}
	if rulesVersion := m.governanceState.GetRulesVersion(); err == nil && (version == snapshotVersion5) != (rulesVersion >= protocol.BlockVersion5) {
		return 0, fmt.Errorf("version is %d, which does not match the block version %d of its rules", version, rulesVersion)
	}
	return logSize, err
}

func (m *Machine) restoreWithoutPages(input cryptobyte.String, version uint8) error {
	var registry []byte
	if !readSized(&input, &registry) {
		return errMalformedSnapshot
	}
	governanceState, err := governance.ParseState(m.genesis, &input)
	if err != nil {
		return err
	}
	m.governanceState, m.table = governanceState, governanceState.GetKeyTable()
	ok := governance.ReadLists(&input, m.readLogKey, m.readKey) && m.readHistory(&input) && governance.ReadLists(&input, m.readAppliedEnvelope) &&
		m.governanceState.ReadMemberships(&input) && (version == snapshotVersion3 || m.readRules(&input))
	if !ok || !input.Empty() {
		return errMalformedSnapshot
	}
	m.registry, err = dkg.UnmarshalRegistry(m.governanceState.GetMembership(), registry)
	return err
}

func (m *Machine) readLogKey(input *cryptobyte.String) bool {
	m.logKey = new(frost.GroupKey)
	return readGroupKey(input, m.logKey)
}

func (m *Machine) readKey(input *cryptobyte.String) bool {
	var ordinal uint32
	var groupKey frost.GroupKey
	var ceremonyID, activationIndex, headIndex uint64
	if !input.ReadUint32(&ordinal) || int(ordinal) >= m.governanceState.CountKeys() || !readGroupKey(input, &groupKey) ||
		!input.ReadUint64(&ceremonyID) || !input.ReadUint64(&activationIndex) || !input.ReadUint64(&headIndex) {
		return false
	}
	number, err := m.governanceState.ActivateKey(m.governanceState.GetKeyID(int(ordinal)), groupKey.PublicKey, activationIndex)
	if err != nil {
		return false
	}
	if headIndex != activationIndex {
		m.table.ReplaceHead(number, headIndex)
		m.table.PublishHeads()
	}
	m.addKey(number, groupKey, ceremonyID)
	return true
}

func (m *Machine) readHolders(input *cryptobyte.String) bool {
	var ceremonyID uint64
	var holders uint8
	ok := input.ReadUint64(&ceremonyID) && input.ReadUint8(&holders)
	m.holders[ceremonyID] = protocol.PartySet(holders)
	return ok
}

func (m *Machine) readDecision(input *cryptobyte.String) bool {
	var digest protocol.Digest
	var index uint64
	var needsQuorum uint8
	ok := input.CopyBytes(digest[:]) && input.ReadUint64(&index) && input.ReadUint8(&needsQuorum)
	m.decisions[digest] = decision{index: index, needsQuorum: needsQuorum != 0}
	return ok
}

func (m *Machine) readAppliedEnvelope(input *cryptobyte.String) bool {
	var envelope appliedEnvelope
	ok := input.ReadUint64(&envelope.notAfterMS) && input.CopyBytes(envelope.digest[:])
	m.applied.addEnvelope(envelope)
	return ok
}
