package history

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/purlane/custody/client"
)

// keyState is what the log says of a payout key so far.
type keyState struct {
	publicKey [32]byte
	lastIndex uint64
}

// logScan compares the final log, entry by entry, with the recorded calls.
type logScan struct {
	*Checker
	keys        map[string]*keyState
	timestampMS uint64
	clusterID   [32]byte
	// namespaces is indexed by prefix.
	namespaces map[string]*namespace
	// unacknowledged maps the logged request IDs without a receipt to their indexes.
	unacknowledged map[digest]uint64
	cancelled      map[digest]bool
	totals         map[Limit]spending
	// spellings is indexed by the canonical form of the UUID.
	spellings    map[digest][]spelling
	rulesVersion uint8
	// latestSentAt is the latest first send of the requests so far, at latestIndex.
	latestSentAt tick
	latestIndex  uint64
}

func newLogScan(c *Checker) *logScan {
	return &logScan{Checker: c, namespaces: make(map[string]*namespace), keys: make(map[string]*keyState), unacknowledged: make(map[digest]uint64),
		cancelled: make(map[digest]bool), totals: make(map[Limit]spending), spellings: make(map[digest][]spelling)}
}

func (s *logScan) checkEntries(firstIndex uint64, entries [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset, data := range entries {
		s.checkEntry(firstIndex+uint64(offset), data)
	}
}

func (s *logScan) checkEntry(index uint64, data []byte) {
	acknowledged := s.getAcknowledgement(index)
	if acknowledged.entry != 0 && acknowledged.entry != s.hashEntry(data) {
		s.addViolation(LostRequest, "index %d was acknowledged at %s with another entry than the final %.200x", index, acknowledged.acknowledgedAt, data)
		acknowledged = acknowledgement{}
	}
	if len(data) < entryHeaderSize || (data[0] == genesisEntryType) != (index == 0) {
		s.addViolation(InvalidEntry, "entry %d is %.40x, expected a type and a timestamp, and type 3 at index 0 only", index, data)
		return
	}
	timestampMS := binary.BigEndian.Uint64(data[1:])
	if timestampMS < s.timestampMS {
		s.addViolation(InvalidEntry, "entry %d has timestamp_ms %d, after %d", index, timestampMS, s.timestampMS)
	}
	s.timestampMS = timestampMS
	switch data[0] {
	case activationEntryType:
		keyID, publicKey, err := parseActivationEntry(data)
		if err != nil || s.keys[keyID] != nil {
			s.addViolation(InvalidEntry, "entry %d activates key %q again or is malformed (%v)", index, keyID, err)
		}
		s.keys[keyID] = &keyState{publicKey, index}
		s.checkDerivedKey(index, keyID, publicKey)
	case genesisEntryType:
		s.clusterID = sha256.Sum256(data[entryHeaderSize:])
	case rootEntryType:
		s.checkRoot(index, data)
	case rulesEntryType:
		s.rulesVersion = data[len(data)-1]
	case cancellationEntryType:
		s.checkCancellation(index, data)
	case requestEntryType:
		entry, err := parseRequestEntry(data)
		if err != nil {
			s.addViolation(InvalidEntry, "index %d: %v", index, err)
			return
		}
		key := s.keys[entry.keyID]
		if key == nil || *key != (keyState{entry.publicKey, entry.previousIndex}) {
			s.addViolation(InvalidEntry, "entry %d of key %q has public key %x and previous_index %d, expected %v", index, entry.keyID, entry.publicKey, entry.previousIndex, key)
		}
		if key != nil {
			key.lastIndex = index
		}
		s.addCount(LoggedRequests, 1)
		s.checkRequest(index, entry, acknowledged)
	}
}

// findIndex returns the index of the request's receipt or else of its first entry.
func (s *logScan) findIndex(id digest) (index uint64, isLogged bool) {
	if index, isLogged = s.indexes[id]; !isLogged {
		index, isLogged = s.unacknowledged[id]
	}
	return index, isLogged
}

// checkUniqueID records the entry that owns requestID, and returns the ID's hash.
func (s *logScan) checkUniqueID(requestID string, index uint64) digest {
	s.checkSpelling(requestID, index)
	id := s.hashID(requestID)
	if other, isLogged := s.findIndex(id); !isLogged {
		s.unacknowledged[id] = index
	} else if other != index {
		s.addViolation(DuplicateID, "request %q is at indexes %d and %d", requestID, other, index)
	}
	return id
}

func (s *logScan) checkRequest(index uint64, entry requestEntry, acknowledged acknowledgement) {
	id := s.checkUniqueID(entry.requestID, index)
	if index < s.config.FirstIndex {
		return
	}
	released, isReleased := s.releases[id]
	if acknowledged.entry == 0 {
		s.addCount(UnacknowledgedRequests, 1)
		// The message is known only if a signer has seen the opening.
		acknowledged = acknowledgement{content: released.content, sentAt: never, acknowledgedAt: never}
	}
	s.checkLimits(index, entry, acknowledged.content)
	isSameRequest := func(failed failure) bool {
		return !failed.isFetch && failed.key == s.hashID(entry.keyID) && (acknowledged.content == 0 || failed.content == acknowledged.content)
	}
	sentAt := acknowledged.sentAt
	for _, failed := range s.failures[id] {
		if failed.code == client.CodeUnavailable && isSameRequest(failed) {
			sentAt = min(sentAt, failed.sentAt)
		}
	}
	if sentAt == never {
		if position := slices.IndexFunc(s.failures[id], isSameRequest); position >= 0 {
			s.addViolation(FalseRefusal, "request %q got only refusals (%s), and is logged at index %d", entry.requestID, s.failures[id][position].code, index)
		} else {
			s.addViolation(UnsentRequest, "no client sent request %q with key %q and the message at index %d", entry.requestID, entry.keyID, index)
		}
		return
	}
	if acknowledged.acknowledgedAt < s.latestSentAt {
		s.addViolation(ReorderedRequest, "request %q at index %d was acknowledged at %s, before the request at index %d was first sent at %s",
			entry.requestID, index, acknowledged.acknowledgedAt, s.latestIndex, s.latestSentAt)
	}
	if sentAt > s.latestSentAt {
		s.latestSentAt, s.latestIndex = sentAt, index
	}
	signedAt := acknowledged.acknowledgedAt
	if isReleased {
		signedAt = min(signedAt, released.releasedAt)
	}
	if acknowledged.entry != 0 {
		s.countIfWithoutQuorum(acknowledged.sentAt)
	}
	for _, period := range s.withoutQuorum {
		if period.begin < sentAt && signedAt < period.end {
			s.addViolation(SignedWithNoQuorum, "request %q was first sent at %s and had a share or receipt at %s, with no quorum from %s to %s",
				entry.requestID, sentAt, signedAt, period.begin, period.end)
		}
	}
}

// checkRemainingRecords checks the calls without a receipt against the whole log.
func (s *logScan) checkRemainingRecords() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkKeyRefusals()
	for id, failures := range s.failures {
		index, isLogged := s.findIndex(id)
		var acknowledged acknowledgement
		if isLogged {
			acknowledged = s.getAcknowledgement(index)
		}
		for _, failed := range failures {
			if isContradicted(failed, isLogged, s.cancelled[id], s.hasOtherSpelling(failed.requestID), acknowledged) || s.isFalseLimitRefusal(failed) || s.isFalseUnknownKey(failed) {
				s.addViolation(FalseRefusal, "request %q, sent at %s, got %s; logged: %t, index %d, acknowledged: %t at %s",
					failed.requestID, failed.sentAt, failed.code, isLogged, index, acknowledged.entry != 0, acknowledged.acknowledgedAt)
			}
			s.countIfWithoutQuorum(failed.sentAt)
		}
	}
}

func (s *logScan) countIfWithoutQuorum(sentAt tick) {
	if slices.ContainsFunc(s.withoutQuorum, func(period interval) bool { return period.begin < sentAt && sentAt < period.end }) {
		s.addCount(CallsWithNoQuorum, 1)
	}
}

func isContradicted(failed failure, isLogged, isCancelled, hasOtherSpelling bool, acknowledged acknowledgement) bool {
	wasAcknowledged := acknowledged.entry != 0 && acknowledged.acknowledgedAt < failed.sentAt
	isSameContent := acknowledged.entry != 0 && acknowledged.content == failed.content
	switch failed.code {
	case client.CodeRequestIDConflict:
		return (!isLogged || isCancelled) && !hasOtherSpelling || isSameContent
	case client.CodeCancelled:
		return !isCancelled
	case client.CodeNotFound:
		return wasAcknowledged
	case client.CodeForbidden, client.CodeUnknownKey, client.CodeInvalidRequest, client.CodeLimitExceeded, client.CodeApprovalRequired:
		return wasAcknowledged && (failed.isFetch || isSameContent)
	}
	return false
}
