package dkg

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

// Effects is what the state machine must do after a call to the Registry: log
// Records in order, then one key activation entry or root entry for each activated key.
type Effects struct {
	Records       []Record
	Activations   []Activation
	HolderUpdates []HolderUpdate
}

func (e *Effects) addEntry(entry []byte) { e.Records = append(e.Records, Record{Entry: entry}) }

// Record is a log entry. Its attachment is a range of the applied message's
// body; a length of 0 means none.
type Record struct {
	Entry                              []byte
	AttachmentOffset, AttachmentLength int
}

// Activation reports the keys of a ceremony that succeeded.
type Activation struct {
	CeremonyID uint64
	IsLogKey   bool
	// KeyIDs names Keys. It is empty for the log key.
	KeyIDs  []string
	Keys    []frost.GroupKey
	Holders protocol.PartySet
}

// HolderUpdate reports the complete, larger set of holders of a ceremony's keys.
type HolderUpdate struct {
	CeremonyID uint64
	Holders    protocol.PartySet
}

// Registry is the replicated state of key generation. It is deterministic and
// does no curve arithmetic. Its read-only methods may run concurrently with each
// other, but not with CreateKeys, Apply or Advance.
type Registry struct {
	membership *protocol.Membership
	state      registryState
	// pendingKeyIDs indexes the key IDs of state.Open and state.Queue.
	pendingKeyIDs map[string]bool
	// completedCount is local: no snapshot has it.
	completedCount uint64
}

// registryState is the content of a snapshot.
type registryState struct {
	Version        int
	LastCeremonyID uint64
	// Open is in ascending order of ceremony ID.
	Open []*tally
	// Queue holds the key IDs that wait for a ceremony, oldest first.
	Queue []string
	// Incomplete holds the activated ceremonies that lack a holder, by ID.
	Incomplete map[uint64]activatedCeremony
	// Refresh is not nil from the approval of a refresh until the switch. All open
	// ceremonies then belong to it.
	Refresh *refresh `json:",omitempty"`
}

// activatedCeremony holds what a late acknowledgement must match.
type activatedCeremony struct {
	Context, Result  protocol.Digest
	Round            uint8
	Dealers, Holders protocol.PartySet
}

// NewRegistry returns the state before the first block. The first call to
// Advance starts the log key's ceremony.
func NewRegistry(membership *protocol.Membership) *Registry {
	state := registryState{Version: formatVersion, Incomplete: make(map[uint64]activatedCeremony)}
	return &Registry{membership: membership, state: state, pendingKeyIDs: make(map[string]bool)}
}

// CreateKeys queues the generation of payout keys and roots. The caller passes valid names
// that are not active yet; CreateKeys skips an invalid or a pending one.
func (r *Registry) CreateKeys(timestampMS uint64, keyIDs []string) (effects Effects) {
	for _, keyID := range keyIDs {
		if !r.pendingKeyIDs[keyID] && protocol.ValidateKeyName(keyID) == nil {
			r.pendingKeyIDs[keyID] = true
			r.state.Queue = append(r.state.Queue, keyID)
		}
	}
	r.startQueuedCeremonies(timestampMS, &effects)
	return effects
}

// IsPending reports whether keyID is queued or belongs to an open ceremony.
func (r *Registry) IsPending(keyID string) bool { return r.pendingKeyIDs[keyID] }

// Admit returns an error if Apply would ignore m now. It changes nothing.
func (r *Registry) Admit(m *Message) error {
	if t := r.findOpenCeremony(m.CeremonyID); t != nil {
		return t.admitMessage(r.membership, m)
	}
	a, found := r.state.Incomplete[m.CeremonyID]
	if !found || m.Type != TypeAcknowledgement || a.Holders.Contains(m.Sender) || !m.isSignedIn(r.membership) {
		return fmt.Errorf("%v of %v is for ceremony %d, which is not open", m.Type, m.Sender, m.CeremonyID)
	}
	if m.Context != a.Context || m.Round != a.Round || m.Dealers != a.Dealers || m.Digest != a.Result {
		return fmt.Errorf("%v of %v does not match the activation of ceremony %d", m.Type, m.Sender, m.CeremonyID)
	}
	return nil
}

// Apply logs m and whatever follows from it, or ignores it if Admit fails.
func (r *Registry) Apply(timestampMS uint64, blockVersion uint8, m *Message) (effects Effects) {
	if r.Admit(m) != nil {
		return effects
	}
	record := Record{Entry: append(encodeEntryHeader(m.Type, timestampMS), m.signedHeader...)}
	if m.Type == TypeDealing || m.Type == TypeAnswer {
		record.AttachmentOffset, record.AttachmentLength = signedHeaderSize, len(m.Payload)
	}
	effects.Records = append(effects.Records, record)

	t := r.findOpenCeremony(m.CeremonyID)
	if t == nil {
		activated := r.state.Incomplete[m.CeremonyID]
		activated.Holders = activated.Holders.With(m.Sender)
		r.setHolders(m.CeremonyID, activated)
		effects.HolderUpdates = append(effects.HolderUpdates, HolderUpdate{m.CeremonyID, activated.Holders})
		return effects
	}
	t.addMessage(timestampMS, blockVersion, m)
	if m.Type != TypeAcknowledgement {
		r.advanceCeremony(timestampMS, t, &effects)
	} else if holders := t.getMatchingParties(m.Digest); holders.Count() >= t.getRequiredHolders() {
		r.activateKeys(timestampMS, t, m, holders, &effects)
	}
	return effects
}

// Advance applies the timeouts. Call it once per block, before its envelopes.
func (r *Registry) Advance(timestampMS uint64) (effects Effects) {
	for _, t := range slices.Clone(r.state.Open) {
		r.advanceCeremony(timestampMS, t, &effects)
	}
	r.startQueuedCeremonies(timestampMS, &effects)
	return effects
}

// ListCeremonies describes the open ceremonies. Keys that wait for one appear as
// a last element with ID 0 and phase "queued".
func (r *Registry) ListCeremonies() (ceremonies []status.Ceremony) {
	for _, t := range r.state.Open {
		phase, waitingFor := t.getPhase()
		ceremony := status.Ceremony{ID: t.ID, KeyCount: t.GetKeyCount(), Phase: phase, Epoch: t.Epoch}
		for _, dealer := range t.Excluded.ListMembers() {
			ceremony.Excluded = append(ceremony.Excluded, dealer.String())
		}
		for _, party := range waitingFor.ListMembers() {
			ceremony.WaitingFor = append(ceremony.WaitingFor, party.String())
		}
		ceremonies = append(ceremonies, ceremony)
	}
	if len(r.state.Queue) > 0 {
		ceremonies = append(ceremonies, status.Ceremony{KeyCount: len(r.state.Queue), Phase: "queued", WaitingFor: []string{}})
	}
	return ceremonies
}

// CountCompletedCeremonies returns the number of ceremonies that have succeeded since NewRegistry or UnmarshalRegistry.
func (r *Registry) CountCompletedCeremonies() uint64 { return r.completedCount }

func (r *Registry) findOpenCeremony(id uint64) *tally {
	for _, t := range r.state.Open {
		if t.ID == id {
			return t
		}
	}
	return nil
}

func (r *Registry) closeCeremony(t *tally) {
	r.state.Open = slices.DeleteFunc(r.state.Open, func(open *tally) bool { return open == t })
}

func (r *Registry) startQueuedCeremonies(timestampMS uint64, effects *Effects) {
	if r.state.LastCeremonyID == 0 {
		r.startCeremony(timestampMS, Ceremony{IsLogKey: true}, 0, effects)
	}
	if pending := r.state.Refresh; pending != nil {
		if len(pending.Queue) > 0 && len(r.state.Open) == 0 {
			r.startCeremony(timestampMS, pending.Queue[0], 0, effects)
			pending.Queue, r.state.Open[0].Absent = pending.Queue[1:], pending.Absent
		}
		return
	}
	for len(r.state.Queue) > 0 && len(r.state.Open) < MaxOpenCeremonies {
		keyCount := min(len(r.state.Queue), MaxCeremonyKeys)
		r.startCeremony(timestampMS, Ceremony{KeyIDs: slices.Clone(r.state.Queue[:keyCount])}, 0, effects)
		r.state.Queue = r.state.Queue[keyCount:]
		if len(r.state.Queue) == 0 {
			r.state.Queue = nil
		}
	}
}

// startCeremony opens a ceremony under a new ID and context.
func (r *Registry) startCeremony(timestampMS uint64, ceremony Ceremony, restartCount uint32, effects *Effects) {
	r.state.LastCeremonyID++
	ceremony.ID = r.state.LastCeremonyID
	t := &tally{
		Ceremony:          ceremony,
		RestartCount:      restartCount,
		DealingDeadlineMS: computeDeadline(timestampMS, dealingTimeout, 0),
	}
	t.resetStallDeadline(timestampMS)
	entry := encodeStart(timestampMS, &t.Ceremony)
	t.Context = computeContext(r.membership, entry)
	r.state.Open = append(r.state.Open, t)
	effects.addEntry(entry)
}

func (r *Registry) advanceCeremony(timestampMS uint64, t *tally, effects *Effects) {
	t.excludeDealers(timestampMS, effects)
	t.selectDealers(timestampMS, effects)
	if t.isStalled(timestampMS) {
		r.abortCeremony(timestampMS, t, effects)
		r.startCeremony(timestampMS, t.Ceremony, t.RestartCount+1, effects)
	}
}

func (r *Registry) abortCeremony(timestampMS uint64, t *tally, effects *Effects) {
	_, waitingFor := t.getPhase()
	effects.addEntry(encodeDecision(TypeAbort, timestampMS, t.ID, Abort{waitingFor | t.Excluded}))
	r.closeCeremony(t)
}

// activateKeys takes the keys from m, the last acknowledgement needed. At least
// four honest parties computed the same bytes.
func (r *Registry) activateKeys(timestampMS uint64, t *tally, m *Message, holders protocol.PartySet, effects *Effects) {
	publicKeys, commitments := splitResult(m.Payload)
	outcome := Outcome{Round: m.Round, Dealers: m.Dealers, Holders: holders, CommitmentsDigest: sha256.Sum256(commitments)}
	effects.Records = append(effects.Records, Record{
		Entry:            append(encodeDecision(TypeActivation, timestampMS, t.ID, outcome), publicKeys...),
		AttachmentOffset: signedHeaderSize + len(m.Payload) - len(commitments),
		AttachmentLength: len(commitments),
	})
	if keys := t.decodeGroupKeys(publicKeys, slices.Clone(commitments)); t.Resharing != nil {
		r.state.Refresh.Keys = append(r.state.Refresh.Keys, keys...)
		r.state.Refresh.Absent, r.state.Refresh.SwitchTimeMS = t.getEligibleDealers()&^t.Dealt, computeDeadline(timestampMS, switchDelay, 0)
	} else {
		effects.Activations = append(effects.Activations, Activation{CeremonyID: t.ID, IsLogKey: t.IsLogKey, KeyIDs: t.KeyIDs, Holders: holders, Keys: keys})
	}
	for _, keyID := range t.KeyIDs {
		delete(r.pendingKeyIDs, keyID)
	}
	r.setHolders(t.ID, activatedCeremony{Context: t.Context, Result: m.Digest, Round: m.Round, Dealers: m.Dealers, Holders: holders})
	r.closeCeremony(t)
	r.completedCount++
	r.startQueuedCeremonies(timestampMS, effects)
}

func (r *Registry) setHolders(ceremonyID uint64, activated activatedCeremony) {
	if activated.Holders == protocol.AllParties {
		delete(r.state.Incomplete, ceremonyID)
	} else {
		r.state.Incomplete[ceremonyID] = activated
	}
}
