package state

import (
	"bytes"
	"fmt"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// requestSequencer gives the requests of one envelope their entries. Its slices
// are reused for the next envelope.
type requestSequencer struct {
	machine     *Machine
	submitter   *governance.Submitter
	submitterID []byte
	batch       *requestBatch
	approvals   *approval.Evidence
	ownerTable

	firstIndex uint64 // of entries[0]
	entries    []storage.Entry
	buffer     []byte // holds the Data of all entries
	// prefetchSum keeps the compiler from removing the loads of prefetchRequests.
	prefetchSum byte
}

func newRequestSequencer(machine *Machine) *requestSequencer {
	const maxEntrySize, maxLookupSize = 512, 2 * protocol.MaxEnvelopeRequests
	return &requestSequencer{
		machine:    machine,
		ownerTable: ownerTable{earlierOwners: make([]loggedRequest, 0, maxLookupSize), newOwners: make([]loggedRequest, 0, maxLookupSize)},
		entries:    make([]storage.Entry, 0, protocol.MaxEnvelopeRequests),
		buffer:     make([]byte, 0, protocol.MaxEnvelopeRequests*maxEntrySize),
	}
}

func (s *requestSequencer) beginEnvelope(submitterID string, submitter *governance.Submitter, batch *requestBatch) error {
	// Clearing releases the previous envelope.
	clear(s.entries)
	s.submitter, s.submitterID, s.batch = submitter, append(s.submitterID[:0], submitterID...), batch
	s.firstIndex = s.machine.log.GetSize()
	s.entries, s.buffer = s.entries[:0], s.buffer[:0]
	s.machine.table.Prefetch(batch.keyNumbers)
	return s.loadOwners(s.machine.log, s.machine.blockVersion, &batch.lookup)
}

// prefetchRequests loads the IDs and the commitments, which another core has written long
// before during a catch-up. In a loop of their own, the cache misses overlap.
func (s *requestSequencer) prefetchRequests(requests []protocol.Request) {
	var sum byte
	for position := range requests {
		if request := &requests[position]; len(request.ID) > 0 && len(request.Opening) > 0 {
			sum += request.ID[0] + request.Opening[0] + s.batch.commitments[position][0]
		}
	}
	s.prefetchSum += sum
}

// applyRequests is the serial bottleneck of the service. It allocates only the
// outcome, and takes no lock for each request.
func (m *Machine) applyRequests(origin location, prepared *Prepared) (*Outcome, error) {
	envelope := prepared.Envelope
	requestCount := len(envelope.Requests)
	submitter := m.governanceState.GetSubmitter(envelope.SubmitterID)
	if !m.isSignedBy(prepared, submitter) {
		return refuseRequests(requestCount, errNotAuthenticated), nil
	}
	if submitter.Revoked {
		return refuseRequests(requestCount, governance.ErrRevoked), nil
	}
	if envelope.Kind == protocol.KindAllowances {
		return m.answerAllowances(submitter, envelope.Requests[0].KeyID)
	}
	batch := m.getBatch(prepared)
	if envelope.Kind == protocol.KindKeys {
		return m.applyCreation(origin, submitter, envelope, batch.derivedKeys)
	}
	sequencer := m.sequencer
	if err := sequencer.beginEnvelope(envelope.SubmitterID, submitter, batch); err != nil {
		return nil, err
	}
	sequencer.approvals = m.checkApprovals(envelope, batch.approvals).evidence
	sequencer.prefetchRequests(envelope.Requests)
	outcome := outcomeBuilder{indexes: make([]uint64, 0, requestCount)}
	for position := range envelope.Requests {
		outcome.addResult(sequencer.sequenceRequest(envelope.Kind, position, &envelope.Requests[position]))
	}
	if err := m.appendEntries(origin, sequencer.entries); err != nil {
		return nil, err
	}
	m.table.PublishHeads()
	return outcome.buildOutcome(), nil
}

// sequenceRequest returns the index of the entry that answers the request, or why
// there is none. The rules for new entries do not apply to a logged ID, so a
// retry is never reported as refused by one of them.
func (s *requestSequencer) sequenceRequest(kind protocol.EnvelopeKind, position int, request *protocol.Request) (uint64, error) {
	logged := s.getOwner(position)
	var err error
	switch {
	case logged.index != 0:
		err = s.checkLoggedRequest(kind, position, request, logged)
	case kind == protocol.KindRequests:
		*logged, err = s.addRequest(position, request)
	case kind == protocol.KindCancellations:
		*logged, err = s.addCancellation(position, request)
	default:
		err = errNotFound
	}
	if err != nil {
		return Refused, err
	}
	return logged.index, nil
}

// findKey returns the number of the key of the request at position, or keytable.Absent. It searches only
// if Prepare found none: the key may have become active since, and a lookup's keyID comes from the log.
func (s *requestSequencer) findKey(position int, keyID []byte) keytable.Number {
	number := s.batch.keyNumbers[position]
	if number == keytable.Absent {
		number, _ = s.machine.table.Find(keyID)
	}
	return number
}

// checkLoggedRequest returns nil if logged answers request. Access comes first, so
// that a submitter learns nothing about the messages of keys that it may not use.
func (s *requestSequencer) checkLoggedRequest(kind protocol.EnvelopeKind, position int, request *protocol.Request, logged *loggedRequest) error {
	keyID := request.KeyID
	if kind == protocol.KindLookups {
		keyID = logged.keyID
	}
	if err := s.machine.governanceState.CheckAccess(s.submitter, s.findKey(position, keyID)); err != nil {
		return err
	}
	switch {
	case !bytes.Equal(logged.requestID, request.ID):
		return otherSpellingError{string(logged.requestID), logged.isCancelled}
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

func (s *requestSequencer) addCancellation(position int, request *protocol.Request) (loggedRequest, error) {
	if err := s.machine.governanceState.AuthorizeEntry(receipt.TypeCancellation, s.submitter, s.findKey(position, request.KeyID), request.ID); err != nil {
		return loggedRequest{}, err
	}
	entry := receipt.CancellationEntry{TimestampMS: s.machine.timestampMS, KeyID: request.KeyID, RequestID: request.ID, SubmitterID: s.submitterID}
	index := s.firstIndex + uint64(len(s.entries))
	s.entries = append(s.entries, storage.Entry{Data: entry.Append(nil), RequestID: request.ID})
	return loggedRequest{index: index, isCancelled: true, requestID: request.ID, keyID: request.KeyID}, nil
}

func (s *requestSequencer) addRequest(position int, request *protocol.Request) (loggedRequest, error) {
	number := s.findKey(position, request.KeyID)
	if err := s.machine.governanceState.AuthorizeEntry(receipt.TypeRequest, s.submitter, number, request.ID); err != nil {
		return loggedRequest{}, err
	}
	message := &s.batch.messages[position]
	if message.beforeVersion5 != nil && s.machine.blockVersion < protocol.BlockVersion5 {
		message = message.beforeVersion5
	}
	if message.isReplacement() && s.machine.blockVersion < protocol.BlockVersion3 {
		message = &replacementBeforeVersion3
	}
	if message.err != nil && s.machine.blockVersion >= protocol.BlockVersion2 {
		return loggedRequest{}, message.err
	}
	approvals := governance.RequestApprovals{Evidence: s.approvals, Position: position, IsReplacement: message.isReplacement()}
	if message.isReplacement() && s.machine.blockVersion >= protocol.BlockVersion5 {
		if err := s.checkFirstPayout(message.firstPayoutPosition, request.KeyID); err != nil {
			return loggedRequest{}, earlyReplacementError{err}
		}
		first := s.getOwner(message.firstPayoutPosition)
		if err := s.machine.governanceState.AuthorizeReplacement(s.machine.timestampMS, s.submitter, first.requestID, first.submitterID, &approvals); err != nil {
			return loggedRequest{}, err
		}
	}
	if err := s.machine.governanceState.ChargeAmount(s.machine.timestampMS, s.submitter, number, message.amount, approvals); err != nil {
		return loggedRequest{}, err
	}
	index := s.firstIndex + uint64(len(s.entries))
	entry := receipt.RequestEntry{
		TimestampMS:   s.machine.timestampMS,
		PreviousIndex: s.machine.table.ReplaceHead(number, index),
		PublicKey:     s.machine.table.GetPublicKey(number),
		Commitment:    s.batch.commitments[position],
		KeyID:         request.KeyID,
		RequestID:     request.ID,
		SubmitterID:   s.submitterID,
	}
	start := len(s.buffer)
	s.buffer = entry.Append(s.buffer)
	s.entries = append(s.entries, storage.Entry{
		Data:             s.buffer[start:len(s.buffer):len(s.buffer)],
		RequestID:        request.ID,
		AttachmentOffset: request.OpeningOffset,
		Attachment:       request.Opening,
		KeyNumber:        uint32(number) + 1,
		Probe:            s.batch.lookup.probe,
		ProbePosition:    position,
	})
	return loggedRequest{index: index, requestID: request.ID, keyID: request.KeyID, submitterID: s.submitterID, salt: request.Opening[:protocol.SaltSize], commitment: entry.Commitment}, nil
}

// checkFirstPayout returns an error unless the ID at position of the lookup is logged as a request
// of keyID, in that spelling. A bank needs that request's receipt to pay the replacement, and relies
// on the order when it searches the key's entries for the replacements of a payout.
func (s *requestSequencer) checkFirstPayout(position int, keyID []byte) error {
	first, firstID := s.getOwner(position), s.batch.lookup.ids[position]
	switch {
	case first.index == 0:
		return fmt.Errorf("replaces is %q, which is not in the log; send the replacement again once its first payout has a receipt", firstID)
	case !bytes.Equal(first.requestID, firstID):
		return fmt.Errorf("replaces is %q, but the log has that UUID as %q; expected the logged spelling", firstID, first.requestID)
	case first.isCancelled:
		return fmt.Errorf("replaces is %q, which is cancelled; only a signed payout can be replaced", firstID)
	case !bytes.Equal(first.keyID, keyID):
		return fmt.Errorf("replaces is %q, which is logged with another key_id than %q; a replacement needs the key of its first payout", firstID, keyID)
	}
	return nil
}
