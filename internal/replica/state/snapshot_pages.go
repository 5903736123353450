package state

import (
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/platform/paged"
)

// The root of a snapshot of version 5 has the header, the schedule, the applied envelopes, and for
// each section its own root, after a size (4), and its number of pages (4).
const (
	keyTableSection = iota
	submitterTableSection
	registrySection
	// The last two are the encodedGovernance.
	groupKeysSection
	permissionsSection
	sectionCount
)

// encodedGovernance is the encoding of everything that only proposals, ceremonies and epochs change.
// It can have 100,000 keys, so it is encoded only after such a change, and not by the Apply goroutine.
// The group keys are apart, because most changes leave their pages as they are.
type encodedGovernance struct {
	groupKeys, permissions []*paged.Page
}

// beginGovernanceChange precedes each change of what encodedGovernance encodes. It waits for a
// snapshot that is still reading that. The caller must not hold the mutex.
func (m *Machine) beginGovernanceChange() {
	if m.getEncodedGovernance != nil {
		m.getEncodedGovernance()
		m.getEncodedGovernance = nil
	}
}

func (m *Machine) marshalGovernance() encodedGovernance {
	var groupKeys, permissions cryptobyte.Builder
	for _, key := range m.activationOrder {
		groupKeys.AddUint32(uint32(key.number))
		addSized(&groupKeys, key.groupKey.Commitments)
		groupKeys.AddUint64(key.ceremonyID)
	}
	m.governanceState.MarshalPermissions(&permissions)
	m.addLogKey(&permissions)
	m.addHistory(&permissions)
	m.governanceState.MarshalMemberships(&permissions)
	m.addRules(&permissions)
	m.marshalRoots(&permissions)
	return encodedGovernance{paged.Split(groupKeys.BytesOrPanic()), paged.Split(permissions.BytesOrPanic())}
}

// capturePagedSnapshot takes a time that does not depend on the number of keys.
func (m *Machine) capturePagedSnapshot() func() *paged.Snapshot {
	var root cryptobyte.Builder
	m.addHeader(&root, snapshotVersion5)
	m.schedule.marshalFields(&root)
	var sections [sectionCount]paged.Snapshot
	sections[keyTableSection], sections[submitterTableSection] = m.governanceState.CaptureTables()
	if m.getEncodedGovernance == nil {
		m.getEncodedGovernance = sync.OnceValue(m.marshalGovernance)
	}
	applied, marshalRegistry, getEncodedGovernance := m.applied.copyEnvelopes(), m.registry.Capture(), m.getEncodedGovernance
	return sync.OnceValue(func() *paged.Snapshot {
		encoded := getEncodedGovernance()
		sections[groupKeysSection].Pages, sections[permissionsSection].Pages = encoded.groupKeys, encoded.permissions
		sections[registrySection].Pages = paged.Split(marshalRegistry())
		addAppliedEnvelopes(&root, applied)
		var pages []*paged.Page
		for _, section := range sections {
			addSized(&root, section.Root)
			root.AddUint32(uint32(len(section.Pages)))
			pages = append(pages, section.Pages...)
		}
		return &paged.Snapshot{Root: root.BytesOrPanic(), Pages: pages}
	})
}

// restorePagedSnapshot continues after the header.
func (m *Machine) restorePagedSnapshot(input cryptobyte.String, pages []*paged.Page) error {
	ok := m.schedule.readFields(&input) && governance.ReadLists(&input, m.readAppliedEnvelope)
	var sections [sectionCount]paged.Snapshot
	for i := range sections {
		var pageCount uint32
		if ok = ok && readSized(&input, &sections[i].Root) && input.ReadUint32(&pageCount) && int(pageCount) <= len(pages); ok {
			sections[i].Pages, pages = pages[:pageCount:pageCount], pages[pageCount:]
		}
	}
	if !ok || !input.Empty() || len(pages) > 0 {
		return errMalformedSnapshot
	}
	encoded := encodedGovernance{sections[groupKeysSection].Pages, sections[permissionsSection].Pages}
	permissions := cryptobyte.String(paged.Join(encoded.permissions))
	governanceState, err := governance.ParseState(m.genesis, &permissions)
	if err != nil {
		return err
	}
	if err := governanceState.RestoreTables(sections[keyTableSection], sections[submitterTableSection]); err != nil {
		return err
	}
	m.governanceState, m.table = governanceState, governanceState.GetKeyTable()
	ok = governance.ReadLists(&permissions, m.readLogKey) && m.readHistory(&permissions) && governanceState.ReadMemberships(&permissions) &&
		m.readRules(&permissions) && m.readRoots(&permissions) && permissions.Empty()
	for groupKeys := cryptobyte.String(paged.Join(encoded.groupKeys)); ok && !groupKeys.Empty(); {
		ok = m.readCommitments(&groupKeys)
	}
	if !ok || len(m.activationOrder) != m.table.CountInNamespace(0) {
		return errMalformedSnapshot
	}
	// Copies of the lists let the journal's pages be released, which share an array with them.
	encoded = encodedGovernance{slices.Clone(encoded.groupKeys), slices.Clone(encoded.permissions)}
	m.getEncodedGovernance = func() encodedGovernance { return encoded }
	m.registry, err = dkg.UnmarshalRegistry(governanceState.GetMembership(), paged.Join(sections[registrySection].Pages))
	return err
}

// readCommitments reads one key of the groupKeysSection.
func (m *Machine) readCommitments(input *cryptobyte.String) bool {
	var number uint32
	var groupKey frost.GroupKey
	var ceremonyID uint64
	if !input.ReadUint32(&number) || int(number) >= m.table.Count() || !readSized(input, &groupKey.Commitments) || !input.ReadUint64(&ceremonyID) {
		return false
	}
	key := m.table.Get(keytable.Number(number))
	if int(key.Ordinal) >= m.governanceState.CountKeys() {
		return false
	}
	groupKey.PublicKey = key.PublicKey
	m.addKey(keytable.Number(number), groupKey, ceremonyID)
	return true
}
