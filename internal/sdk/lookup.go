package sdk

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// messageSearchTimeout bounds the wait for a message from the last two parties, if five lack it.
const messageSearchTimeout = time.Second

// messageRetryDelay separates two searches, because a throttled archive fails at once.
const messageRetryDelay = 250 * time.Millisecond

// loggedRequest is the verified entry that owns the request ID of a position.
type loggedRequest struct {
	position uint32
	index    uint64
	entry    receipt.RequestEntry
	// message opens the entry's commitment, or is empty.
	message []byte
}

// recordMessage takes the message of entry i of proven, or else expectedMessage if that
// opens the commitment. A salt that opens nothing is unverified, and disproves no message.
func (l *loggedRequest) recordMessage(proven *evidence, i int, expectedMessage []byte) {
	switch {
	case len(proven.messages[i]) > 0:
		l.message = proven.messages[i]
	case len(expectedMessage) > 0 && l.entry.Commitment == receipt.ComputeCommitment(proven.GetSalt(i), expectedMessage):
		l.message = expectedMessage
	}
}

// conflictsWith reports whether the entry lacks the key or message that request expects.
func (l *loggedRequest) conflictsWith(request *Request) bool {
	return request.KeyID != "" && request.KeyID != string(l.entry.KeyID) || len(request.Message) > 0 && !bytes.Equal(request.Message, l.message)
}

// readPositions resolves the positions of a lookup, a cancellation or a creation of keys that have an entry.
func (s *submission) readPositions(positions []uint32) {
	resolve, maxCount := s.resolveOwners, wire.MaxJobMessages
	if s.kind == protocol.KindKeys {
		resolve, maxCount = s.resolveKeys, wire.MaxReadItems
	}
	for part := range splitEvenly(positions, maxCount) {
		s.workers.Go(func() { resolve(part) })
	}
}

// resolveOwners signs the requests of several reads together, because a signing job has
// a fixed cost at four parties and their signers, and a read only at one party.
func (s *submission) resolveOwners(positions []uint32) {
	parts := slices.Collect(splitEvenly(positions, wire.MaxReadItems))
	complete := make([][]loggedRequest, len(parts))
	var readers sync.WaitGroup
	for i, part := range parts {
		readers.Go(func() { complete[i] = s.readOwners(part) })
	}
	readers.Wait()
	s.resolveLogged(slices.Concat(complete...))
}

// readOwners reads the entries of positions from one party, and returns the requests whose
// messages that has. It resolves the other positions in the background, so they delay none of those.
func (s *submission) readOwners(positions []uint32) (complete []loggedRequest) {
	release := s.getMessageBudget().reserveReads(s.ctx, len(positions))
	if release == nil {
		return nil
	}
	proven, source := s.runReadingTask(s.ctx, positions, protocol.AllParties)
	release()
	if proven == nil {
		return nil
	}
	s.getMessageBudget().recordMessages(proven.messages)
	complete = make([]loggedRequest, 0, len(positions))
	var incomplete []loggedRequest
	var cancelled []uint32
	var cancellations []*receipt.Cancellation
	for i, position := range positions {
		request := &s.items[position].Request
		entry, err := receipt.ParseRequestEntry(proven.Entries[i])
		if err != nil {
			cancelled = append(cancelled, position)
			cancellations = append(cancellations, &receipt.Cancellation{RequestID: request.RequestID, Entry: proven.Entries[i], Proof: proven.getProof(i)})
			continue
		}
		logged := loggedRequest{position: position, index: proven.Indexes[i], entry: entry}
		logged.recordMessage(proven, i, request.Message)
		if len(logged.message) > 0 {
			complete = append(complete, logged)
		} else {
			s.items[position].reportArchiveWait()
			incomplete = append(incomplete, logged)
		}
	}
	if len(incomplete) > 0 {
		s.workers.Go(func() { s.resolveIncomplete(incomplete, source, proven.hasPendingMessages) })
	}
	if len(cancelled) > 0 {
		s.workers.Go(func() {
			if note := s.waitForNote(proven.head); note != nil {
				s.resolvePositions(cancelled, true, func(i int) Result {
					cancellations[i].Proof.Checkpoint = note
					return Result{Err: &CancelledError{cancellations[i]}}
				})
			}
		})
	}
	return complete
}

// resolveIncomplete resolves the requests whose messages source has not sent. While slow archives may
// have a message, it asks again until the submission ends, so that its lookup gets no ErrArchived.
func (s *submission) resolveIncomplete(requests []loggedRequest, source protocol.PartySet, isPending bool) {
	if isPending {
		source = 0
	}
	for !s.searchMessages(requests, source) {
		var decided, pending []loggedRequest
		for _, logged := range requests {
			if len(logged.message) > 0 || logged.conflictsWith(&s.items[logged.position].Request) {
				decided = append(decided, logged)
			} else {
				pending = append(pending, logged)
			}
		}
		s.workers.Go(func() { s.resolveLogged(decided) })
		if len(pending) == 0 || wait.SleepFor(s.ctx, messageRetryDelay) != nil {
			return
		}
		requests, source = pending, 0
	}
	s.resolveLogged(requests)
}

// searchMessages asks all parties outside answered for the messages of requests. It
// returns without one only if the submission ends, or after five parties have answered:
// three honest ones have then sent the true salt. isConclusive is false unless it has all
// messages, or five parties lack the others and wait for no source.
func (s *submission) searchMessages(requests []loggedRequest, answered protocol.PartySet) (isConclusive bool) {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	positions := make([]uint32, len(requests))
	for i := range requests {
		positions[i] = requests[i].position
	}
	type answer struct {
		proven *evidence
		source protocol.PartySet
	}
	answers := make(chan answer, protocol.PartyCount)
	for _, id := range (protocol.AllParties &^ answered).ListMembers() {
		readers.Go(func() {
			if proven, source := s.runReadingTask(ctx, positions, protocol.NewPartySet(id)); proven != nil {
				answers <- answer{proven, source}
			}
		})
	}
	lacking := answered
	awaited, timeout := s.epoch.connections.getResponsive(), time.After(messageSearchTimeout)
	for answered.Count() < protocol.Quorum || awaited&^answered != 0 {
		select {
		case received := <-answers:
			answered |= received.source
			if !received.proven.hasPendingMessages {
				lacking |= received.source
			}
			for i, position := range positions {
				requests[i].recordMessage(received.proven, i, s.items[position].Message)
			}
			if !slices.ContainsFunc(requests, func(logged loggedRequest) bool { return len(logged.message) == 0 }) {
				return true
			}
		case <-timeout:
			awaited = 0
		case <-ctx.Done():
			return false
		}
	}
	return lacking.Count() >= protocol.Quorum
}

// resolveLogged signs those of requests that are as expected and have their messages.
func (s *submission) resolveLogged(requests []loggedRequest) {
	var signed, failed []uint32
	var causes []error
	for _, logged := range requests {
		request := &s.items[logged.position].Request
		switch {
		case logged.conflictsWith(request):
			conflict := &ConflictError{Index: logged.index, SubmitterID: string(logged.entry.SubmitterID), KeyID: string(logged.entry.KeyID), Message: logged.message}
			failed, causes = append(failed, logged.position), append(causes, conflict)
		case len(logged.message) == 0:
			failed, causes = append(failed, logged.position), append(causes, ErrArchived)
		default:
			request.KeyID, request.Message = string(logged.entry.KeyID), logged.message
			signed = append(signed, logged.position)
		}
	}
	if s.ctx.Err() != nil {
		return // A search that the epoch's end cut short proves nothing.
	}
	s.resolvePositions(failed, true, func(i int) Result { return Result{Err: causes[i]} })
	s.signPositions(signed)
}

// runReadingTask returns the verified entries of positions and the one of sources
// that sent them, or nil if ctx ends.
func (s *submission) runReadingTask(ctx context.Context, positions []uint32, sources protocol.PartySet) (*evidence, protocol.PartySet) {
	task := s.epoch.coordinator.StartTask(coordinator.TaskOptions{Holders: sources, Threshold: 1})
	defer task.Close()
	for {
		kind, session, err := task.WaitForEvent(ctx)
		switch {
		case err != nil:
			return nil, 0
		case kind == coordinator.EventStarted:
			s.sendJobs(session, &wire.Job{Kind: wire.Job_KIND_READ, Positions: positions})
		case kind == coordinator.EventComplete:
			proven, err := s.verifyEvidence(positions, session.Results[0], s.matchOwner)
			if err == nil {
				session.ReportVerdict(0, nil)
				return proven, session.Signers
			}
			session.ReportVerdict(findCulprits(session.Signers, err), err)
		}
	}
}

// matchOwner checks that entry i owns the request ID, and that its message, unless
// it is absent, opens the entry's commitment. A cancellation has neither.
func (s *submission) matchOwner(v *evidence, i int) bool {
	if s.kind == protocol.KindKeys {
		return s.matchActivation(v, i)
	}
	if len(v.messages) != len(v.Entries) || string(receipt.ParseRequestID(v.Entries[i])) != s.items[v.positions[i]].RequestID {
		return false
	}
	entry, err := receipt.ParseRequestEntry(v.Entries[i])
	return len(v.messages[i]) == 0 || err == nil && entry.Commitment == receipt.ComputeCommitment(v.GetSalt(i), v.messages[i])
}
