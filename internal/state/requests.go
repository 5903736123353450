package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/storage"
	"github.com/purlane/custody/internal/wire"
	"github.com/purlane/custody/receipt"
)

var errRequestIDConflict = errors.New("request_id is logged with another key_id or message")

// requestEntryFixedSize is the size of a type 1 entry with three empty IDs.
var requestEntryFixedSize = len(new(receipt.RequestEntry).Append(nil))

// loggedRequest is the request that owns a request ID. The zero value means that
// the ID is unused.
type loggedRequest struct {
	index          uint64 // never 0, which is the genesis entry
	keyID, message []byte
}

// requestSequencer gives the requests of one envelope their entries.
type requestSequencer struct {
	machine     *Machine
	submitter   *governance.Submitter
	submitterID []byte
	batch       *requestBatch
	// logged is indexed by the first position of a request ID in the envelope.
	logged []loggedRequest

	firstIndex uint64 // of entries[0]
	entries    []storage.Entry
	entryKeys  []*activeKey // the key of each of entries
	buffer     []byte       // holds the Data of all entries
}

// applyRequests is the serial bottleneck of the service. It allocates for each
// envelope, not for each request, and takes the lock once.
func (m *Machine) applyRequests(origin location, prepared *Prepared) (*Outcome, error) {
	envelope := prepared.Envelope
	requestCount := len(envelope.Requests)
	outcome := outcomeBuilder{indexes: make([]uint64, 0, requestCount)}
	submitter := m.ledger.GetSubmitter(envelope.SubmitterID)
	if !m.isSignedBy(prepared, submitter) {
		for range requestCount {
			outcome.addResult(Refused, errNotAuthenticated)
		}
		return outcome.build(), nil
	}
	batch := prepared.batch
	if batch == nil {
		batch = m.prepareBatch(envelope.Requests)
	}
	logged, err := m.findLoggedRequests(batch)
	if err != nil {
		return nil, err
	}
	sequencer := requestSequencer{
		machine:     m,
		submitter:   submitter,
		submitterID: []byte(envelope.SubmitterID),
		batch:       batch,
		logged:      logged,
		firstIndex:  m.log.GetSize(),
		entries:     make([]storage.Entry, 0, requestCount),
		entryKeys:   make([]*activeKey, 0, requestCount),
		buffer:      make([]byte, 0, requestCount*(requestEntryFixedSize+len(envelope.SubmitterID))+batch.idBytes),
	}
	for position := range envelope.Requests {
		outcome.addResult(sequencer.sequenceRequest(position, &envelope.Requests[position]))
	}
	if err := m.appendEntries(origin, sequencer.entries); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range sequencer.entryKeys {
		key.readableHeadIndex = key.headIndex
	}
	return outcome.build(), nil
}

// findLoggedRequests returns, by position, the requests that earlier envelopes
// logged under the batch's IDs.
func (m *Machine) findLoggedRequests(batch *requestBatch) ([]loggedRequest, error) {
	logged := make([]loggedRequest, len(batch.commitments))
	matches, err := m.log.ResolveProbe(batch.probe)
	if err != nil {
		return nil, fmt.Errorf("look up request IDs: %w", err)
	}
	if len(matches) == 0 {
		return logged, nil
	}
	indexes := make([]uint64, len(matches))
	for i, match := range matches {
		indexes[i] = match.Index
	}
	records, err := m.log.ReadRecords(indexes)
	if err != nil {
		return nil, fmt.Errorf("read logged requests: %w", err)
	}
	for i, match := range matches {
		entry, err := receipt.ParseRequestEntry(records[i].Entry)
		if err != nil || len(records[i].Attachment) <= protocol.SaltSize {
			return nil, fmt.Errorf("request ID index points to entry %d, which is not a request: %w", match.Index, errors.Join(storage.ErrCorrupt, err))
		}
		logged[match.Position] = loggedRequest{match.Index, entry.KeyID, records[i].Attachment[protocol.SaltSize:]}
	}
	return logged, nil
}

// sequenceRequest returns the index of the request's entry, or why it has none.
// Access comes before the ID check, so that a submitter learns nothing about the
// messages of keys that it may not use. The ID check comes before the freeze
// check, so that a logged request is never reported as refused by a freeze.
func (s *requestSequencer) sequenceRequest(position int, request *protocol.Request) (uint64, error) {
	ledger := s.machine.ledger
	ordinal, err := ledger.CheckAccess(s.submitter, request.KeyID)
	if err != nil {
		return Refused, err
	}
	logged := &s.logged[s.batch.firstPositions[position]]
	if logged.index != 0 {
		if !bytes.Equal(logged.keyID, request.KeyID) || !bytes.Equal(logged.message, request.Message()) {
			return Refused, errRequestIDConflict
		}
		return logged.index, nil
	}
	if ledger.IsFrozen(ordinal) {
		return Refused, governance.ErrFrozen
	}
	*logged = loggedRequest{s.addEntry(position, request, s.machine.keys[ordinal]), request.KeyID, request.Message()}
	return logged.index, nil
}

func (s *requestSequencer) addEntry(position int, request *protocol.Request, key *activeKey) (index uint64) {
	entry := receipt.RequestEntry{
		TimestampMS:   s.machine.timestampMS,
		PreviousIndex: key.headIndex,
		PublicKey:     key.groupKey.PublicKey,
		Commitment:    s.batch.commitments[position],
		KeyID:         request.KeyID,
		RequestID:     request.ID,
		SubmitterID:   s.submitterID,
	}
	key.headIndex = s.firstIndex + uint64(len(s.entries))
	start := len(s.buffer)
	s.buffer = entry.Append(s.buffer)
	s.entries = append(s.entries, storage.Entry{
		Data:             s.buffer[start:len(s.buffer):len(s.buffer)],
		RequestID:        request.ID,
		AttachmentOffset: request.OpeningOffset,
		AttachmentLength: len(request.Opening),
	})
	s.entryKeys = append(s.entryKeys, key)
	return key.headIndex
}

// outcomeBuilder collects one result for each position. The capacity of indexes
// is the number of positions.
type outcomeBuilder struct {
	indexes  []uint64
	refusals []wire.Refusal // allocated at the first refusal, for all later positions
}

func (b *outcomeBuilder) addResult(index uint64, refusal error) {
	if refusal != nil {
		if b.refusals == nil {
			b.refusals = make([]wire.Refusal, 0, cap(b.indexes)-len(b.indexes))
		}
		b.refusals = append(b.refusals, wire.Refusal{Position: uint32(len(b.indexes)), Code: getRefusalCode(refusal), Detail: refusal.Error()})
	}
	b.indexes = append(b.indexes, index)
}

func (b *outcomeBuilder) build() *Outcome {
	outcome := &Outcome{Applied: true, Indexes: b.indexes, Refusals: make([]*wire.Refusal, len(b.refusals))}
	for i := range b.refusals {
		outcome.Refusals[i] = &b.refusals[i]
	}
	return outcome
}

func getRefusalCode(refusal error) wire.Refusal_Code {
	switch {
	case errors.Is(refusal, governance.ErrUnknownKey):
		return wire.Refusal_CODE_UNKNOWN_KEY
	case errors.Is(refusal, errRequestIDConflict):
		return wire.Refusal_CODE_REQUEST_ID_CONFLICT
	default:
		return wire.Refusal_CODE_FORBIDDEN
	}
}
