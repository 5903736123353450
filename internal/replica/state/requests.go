package state

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

var (
	errRequestIDConflict = errors.New("request_id is logged with another key_id or message")
	errCancelled         = errors.New("request_id is cancelled")
	errNotFound          = errors.New("request_id is not in the log; only a cancellation ensures that it never will be")
)

// loggedRequest is the request or cancellation that owns a request ID. The zero
// value means that the ID is unused. It has no message, which may be archived.
type loggedRequest struct {
	index       uint64 // never 0, which is the genesis entry
	isCancelled bool
	keyID, salt []byte
	commitment  [sha256.Size]byte
}

func parseLoggedRequest(match storage.Match) (loggedRequest, error) {
	if match.Entry[0] == receipt.TypeCancellation {
		entry, err := receipt.ParseCancellationEntry(match.Entry)
		return loggedRequest{index: match.Index, isCancelled: true, keyID: entry.KeyID}, err
	}
	if len(match.Salt) != protocol.SaltSize {
		return loggedRequest{}, errors.New("entry has no salt")
	}
	entry, err := receipt.ParseRequestEntry(match.Entry)
	return loggedRequest{index: match.Index, keyID: entry.KeyID, salt: match.Salt, commitment: entry.Commitment}, err
}

// requestSequencer gives the requests of one envelope their entries. Its slices
// are reused for the next envelope.
type requestSequencer struct {
	machine     *Machine
	submitter   *governance.Submitter
	submitterID []byte
	batch       *requestBatch
	// logged is indexed by the first position of a request ID in the envelope.
	logged []loggedRequest

	firstIndex uint64 // of entries[0]
	entries    []storage.Entry
	entryKeys  []*activeKey // the keys of the request entries
	buffer     []byte       // holds the Data of all entries
}

func newRequestSequencer(machine *Machine) *requestSequencer {
	const maxEntrySize = 512
	return &requestSequencer{
		machine:   machine,
		logged:    make([]loggedRequest, protocol.MaxEnvelopeRequests),
		entries:   make([]storage.Entry, 0, protocol.MaxEnvelopeRequests),
		entryKeys: make([]*activeKey, 0, protocol.MaxEnvelopeRequests),
		buffer:    make([]byte, 0, protocol.MaxEnvelopeRequests*maxEntrySize),
	}
}

func (s *requestSequencer) beginEnvelope(submitterID string, submitter *governance.Submitter, batch *requestBatch) error {
	// Clearing releases the previous envelope.
	clear(s.logged)
	clear(s.entries)
	s.submitter, s.submitterID, s.batch = submitter, append(s.submitterID[:0], submitterID...), batch
	s.logged, s.firstIndex = s.logged[:len(batch.commitments)], s.machine.log.GetSize()
	s.entries, s.entryKeys, s.buffer = s.entries[:0], s.entryKeys[:0], s.buffer[:0]
	return s.readLoggedRequests()
}

// applyRequests is the serial bottleneck of the service. It allocates only the
// outcome, and takes the lock once.
func (m *Machine) applyRequests(origin location, prepared *Prepared) (*Outcome, error) {
	envelope := prepared.Envelope
	requestCount := len(envelope.Requests)
	submitter := m.ledger.GetSubmitter(envelope.SubmitterID)
	if !m.isSignedBy(prepared, submitter) {
		return refuseRequests(requestCount, errNotAuthenticated), nil
	}
	if submitter.Revoked {
		return refuseRequests(requestCount, governance.ErrRevoked), nil
	}
	if envelope.Kind == protocol.KindAllowances {
		return m.answerAllowances(submitter, envelope.Requests[0].KeyID)
	}
	batch := prepared.batch
	if batch == nil {
		batch = m.prepareBatch(envelope.Requests)
	}
	sequencer := m.sequencer
	if err := sequencer.beginEnvelope(envelope.SubmitterID, submitter, batch); err != nil {
		return nil, err
	}
	outcome := outcomeBuilder{indexes: make([]uint64, 0, requestCount)}
	for position := range envelope.Requests {
		outcome.addResult(sequencer.sequenceRequest(envelope.Kind, position, &envelope.Requests[position]))
	}
	if err := m.appendEntries(origin, sequencer.entries); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range sequencer.entryKeys {
		key.readableHeadIndex = key.headIndex
	}
	return outcome.buildOutcome(), nil
}

func refuseRequests(requestCount int, cause error) *Outcome {
	outcome := outcomeBuilder{indexes: make([]uint64, 0, requestCount)}
	for range requestCount {
		outcome.addResult(Refused, cause)
	}
	return outcome.buildOutcome()
}

// readLoggedRequests finds the requests that earlier envelopes logged under the
// batch's IDs.
func (s *requestSequencer) readLoggedRequests() error {
	matches, err := s.machine.log.ResolveProbe(s.batch.probe)
	if err != nil {
		return fmt.Errorf("look up request IDs: %w", err)
	}
	for _, match := range matches {
		if s.logged[match.Position], err = parseLoggedRequest(match); err != nil {
			return fmt.Errorf("request ID index points to entry %d: %w", match.Index, errors.Join(storage.ErrCorrupt, err))
		}
	}
	return nil
}

// sequenceRequest returns the index of the entry that answers the request, or why
// there is none. The rules for new entries do not apply to a logged ID, so a
// retry is never reported as refused by one of them.
func (s *requestSequencer) sequenceRequest(kind protocol.EnvelopeKind, position int, request *protocol.Request) (uint64, error) {
	logged := &s.logged[s.batch.firstPositions[position]]
	var err error
	switch {
	case logged.index != 0:
		err = s.checkLoggedRequest(kind, request, logged)
	case kind == protocol.KindRequests:
		*logged, err = s.addRequest(position, request)
	case kind == protocol.KindCancellations:
		*logged, err = s.addCancellation(request)
	default:
		err = errNotFound
	}
	if err != nil {
		return Refused, err
	}
	return logged.index, nil
}

// checkLoggedRequest returns nil if logged answers request. Access comes first, so
// that a submitter learns nothing about the messages of keys that it may not use.
func (s *requestSequencer) checkLoggedRequest(kind protocol.EnvelopeKind, request *protocol.Request, logged *loggedRequest) error {
	keyID := request.KeyID
	if kind == protocol.KindLookups {
		keyID = logged.keyID
	}
	if _, err := s.machine.ledger.CheckAccess(s.submitter, keyID); err != nil {
		return err
	}
	switch {
	case logged.isCancelled && kind == protocol.KindRequests:
		return errCancelled
	case logged.isCancelled:
		return nil
	case !bytes.Equal(logged.keyID, keyID),
		kind == protocol.KindRequests && receipt.ComputeCommitment(logged.salt, request.GetMessage()) != logged.commitment:
		return errRequestIDConflict
	}
	return nil
}

func (s *requestSequencer) addCancellation(request *protocol.Request) (loggedRequest, error) {
	if _, err := s.machine.ledger.AuthorizeEntry(receipt.TypeCancellation, s.submitter, request.KeyID, request.ID); err != nil {
		return loggedRequest{}, err
	}
	entry := receipt.CancellationEntry{TimestampMS: s.machine.timestampMS, KeyID: request.KeyID, RequestID: request.ID, SubmitterID: s.submitterID}
	index := s.firstIndex + uint64(len(s.entries))
	s.entries = append(s.entries, storage.Entry{Data: entry.Append(nil), RequestID: request.ID})
	return loggedRequest{index: index, isCancelled: true, keyID: request.KeyID}, nil
}

func (s *requestSequencer) addRequest(position int, request *protocol.Request) (loggedRequest, error) {
	ordinal, err := s.machine.ledger.AuthorizeEntry(receipt.TypeRequest, s.submitter, request.KeyID, request.ID)
	if err != nil {
		return loggedRequest{}, err
	}
	message := &s.batch.messages[position]
	if message.isReplacement && s.machine.blockVersion < protocol.BlockVersion3 {
		message = &replacementBeforeVersion3
	}
	if message.err != nil && s.machine.blockVersion >= protocol.BlockVersion2 {
		return loggedRequest{}, message.err
	}
	if err := s.machine.ledger.ChargeAmount(s.machine.timestampMS, s.submitter, ordinal, message.amount); err != nil {
		return loggedRequest{}, err
	}
	key := s.machine.keys[ordinal]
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
		Attachment:       request.Opening,
	})
	s.entryKeys = append(s.entryKeys, key)
	return loggedRequest{index: key.headIndex, keyID: request.KeyID, salt: request.Opening[:protocol.SaltSize], commitment: entry.Commitment}, nil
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

func (b *outcomeBuilder) buildOutcome() *Outcome {
	outcome := &Outcome{Applied: true, Indexes: b.indexes, Refusals: make([]*wire.Refusal, len(b.refusals))}
	for i := range b.refusals {
		outcome.Refusals[i] = &b.refusals[i]
	}
	return outcome
}

func getRefusalCode(refusal error) wire.Refusal_Code {
	if _, isInvalid := errors.AsType[invalidMessageError](refusal); isInvalid {
		return wire.Refusal_CODE_INVALID_REQUEST
	}
	switch {
	case errors.Is(refusal, governance.ErrUnknownKey):
		return wire.Refusal_CODE_UNKNOWN_KEY
	case errors.Is(refusal, errRequestIDConflict):
		return wire.Refusal_CODE_REQUEST_ID_CONFLICT
	case errors.Is(refusal, governance.ErrLimitExceeded):
		return wire.Refusal_CODE_LIMIT_EXCEEDED
	case errors.Is(refusal, errCancelled):
		return wire.Refusal_CODE_CANCELLED
	case errors.Is(refusal, errNotFound):
		return wire.Refusal_CODE_NOT_FOUND
	default:
		return wire.Refusal_CODE_FORBIDDEN
	}
}
