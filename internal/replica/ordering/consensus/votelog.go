package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

// A record is version (1), type (1) and a body. The body of recordRecovery is
// cluster ID (32), party (1), flags (1) and evidence floor (8); that of
// recordForce is cluster ID and party; that of recordMessage is an encoded Vote,
// Certificate or BackfillBlock. A vote log starts with recordRecovery, and each
// of its prefixes is a valid state.
const (
	// recordVersion1 differs in two ways: recordRecovery ends with a view (8) that
	// is now unused, and a Nullify vote covers one view of term 0.
	recordVersion1 = 1
	// Version 2 lacks only flagUncertain.
	recordVersion = 3

	recordRecovery = 1
	recordForce    = 2
	recordMessage  = 3

	flagStale     = 1
	flagUncertain = 2
)

// voteLog tracks the host's vote log.
type voteLog struct {
	// size counts all bytes, and compactedSize those of the last replacement.
	size, compactedSize int
	mustReplace         bool
	// deferred is a finalization that is not worth an fsync of its own. While there is
	// one, recordedView is the view of the last finalization in the records.
	deferred     *Certificate
	recordedView uint64
	// sequence and requiredSequence are the Sequence and RequiredSequence of the last Output.
	sequence, requiredSequence uint64
	// hasRecordedRejoin is true if the party had rejoined by that Output. A replacement clears it.
	hasRecordedRejoin bool
}

// CreateFirstStartRecord returns the first record of a party that has never
// voted. Only the set-up command writes it: a vote log without it is stale.
func CreateFirstStartRecord(membership *protocol.Membership, self protocol.PartyID) []byte {
	return encodeRecovery(membership.ComputeEpochID(), self, durableRecovery{})
}

// CreateForceRecord returns the record that lets a stale party resume voting
// once, if the cluster is stalled without it. The party may then contradict its
// lost votes, and counts as faulty until it has rejoined. The operator's command
// appends the record to the vote log while the replica is stopped.
func CreateForceRecord(membership *protocol.Membership, self protocol.PartyID) []byte {
	return startOwnedRecord(recordForce, membership.ComputeEpochID(), self)
}

// IsForceRecord reports whether record is a result of CreateForceRecord, of any version and epoch.
func IsForceRecord(record []byte) bool { return len(record) > 1 && record[1] == recordForce }

func startOwnedRecord(recordType byte, clusterID protocol.Digest, self protocol.PartyID) []byte {
	return append(append([]byte{recordVersion, recordType}, clusterID[:]...), byte(self))
}

func encodeRecovery(clusterID protocol.Digest, self protocol.PartyID, state durableRecovery) []byte {
	record := append(startOwnedRecord(recordRecovery, clusterID, self), state.encodeFlags())
	return binary.BigEndian.AppendUint64(record, state.evidenceFloor)
}

func (r *durableRecovery) encodeFlags() (flags byte) {
	if r.stale {
		flags |= flagStale
	}
	if r.uncertain {
		flags |= flagUncertain
	}
	return flags
}

func (r *durableRecovery) setFlags(flags byte) {
	r.stale, r.uncertain = flags&flagStale != 0, flags&flagUncertain != 0
}

// readFlags returns false if input is empty or starts with an unknown flag.
func (r *durableRecovery) readFlags(input *cryptobyte.String) bool {
	var flags uint8
	isRead := input.ReadUint8(&flags)
	r.setFlags(flags)
	return isRead && flags == r.encodeFlags()
}

func encodeMessageRecord(message Message) []byte {
	return slices.Concat([]byte{recordVersion, recordMessage}, message.Marshal())
}

func (c *Core) appendRecord(record []byte) {
	if deferred := c.voteLog.deferred; deferred != nil {
		c.voteLog.deferred = nil
		c.persistMessage(deferred)
	}
	c.output.Records = append(c.output.Records, record)
	c.voteLog.size += len(record)
}

func (c *Core) persistMessage(message Message) { c.appendRecord(encodeMessageRecord(message)) }

// deferRecord writes finalization ahead of the next record.
func (c *Core) deferRecord(finalization *Certificate) {
	c.voteLog.recordedView = c.getRecordedView()
	c.voteLog.deferred = finalization
}

// getRecordedView returns the highest finalized view in the records so far.
func (c *Core) getRecordedView() uint64 {
	if c.voteLog.deferred != nil {
		return c.voteLog.recordedView
	}
	return c.finalizedView
}

func (c *Core) persistRecovery() {
	c.appendRecord(encodeRecovery(c.clusterID, c.self, c.recovery.durableRecovery))
	if c.recovery.forced {
		c.appendRecord(startOwnedRecord(recordForce, c.clusterID, c.self))
	}
}

// compactVoteLog replaces the vote log with the live state once it has grown enough.
func (c *Core) compactVoteLog() {
	if log := &c.voteLog; !log.mustReplace && log.size < 2*log.compactedSize+c.limits.compactionBytes {
		return
	}
	c.voteLog, c.output.Records, c.output.ReplaceRecords = voteLog{sequence: c.voteLog.sequence}, nil, true
	c.persistRecovery()
	if c.finalization != nil {
		c.persistMessage(c.finalization)
	}
	for _, notarization := range c.notarizations {
		c.persistMessage(notarization)
	}
	if c.highest != nil && c.highest.Kind == Nullify {
		c.persistMessage(c.highest)
	}
	compareViews := func(a, b *heldBlock) int {
		return cmp.Or(cmp.Compare(a.block.View, b.block.View), slices.Compare(a.digest[:], b.digest[:]))
	}
	for _, held := range slices.SortedFunc(maps.Values(c.chain.blocks), compareViews) {
		if held.voted && held.block.View > c.chain.archivedView {
			c.persistMessage(&BackfillBlock{Block: held.block})
		}
	}
	for _, vote := range c.ownVotes {
		c.persistMessage(vote)
	}
	for _, id := range c.others.ListMembers() {
		for _, vote := range c.peers[id].listLatestVotes() {
			c.persistMessage(vote)
		}
	}
	c.voteLog.compactedSize = c.voteLog.size
}

// advanceSequences returns the Sequence and RequiredSequence of c.output. Only a party
// that has rejoined stores blocks ahead of its records, and not ahead of a replacement.
func (c *Core) advanceSequences() (sequence, requiredSequence uint64) {
	log := &c.voteLog
	if len(c.output.Records) > 0 {
		log.sequence++
	}
	if !log.hasRecordedRejoin {
		log.requiredSequence = log.sequence
	}
	log.hasRecordedRejoin = c.recovery.rejoined
	return log.sequence, log.requiredSequence
}

// replayVoteLog restores the state from the records. The host's checksums
// protect them, so their signatures are not verified again.
func (c *Core) replayVoteLog(stored Stored) error {
	for i, record := range stored.Records {
		if err := c.replayRecord(record); err != nil {
			return fmt.Errorf("vote log record %d: %w", i, err)
		}
	}
	if stored.VoteLogLost || len(stored.Records) == 0 || stored.Records[0][1] != recordRecovery {
		c.recovery.stale = true
	}
	if stored.VoteLogUncertain {
		c.recovery.uncertain = true
	}
	// Each start writes a new file, so that the host recognizes an earlier copy even if
	// that is written back into the file.
	c.voteLog.mustReplace = true
	for _, vote := range c.ownVotes {
		c.restoreVote(vote)
	}
	return nil
}

func (c *Core) replayRecord(record []byte) error {
	input := cryptobyte.String(record)
	var version, recordType uint8
	if !input.ReadUint8(&version) || !input.ReadUint8(&recordType) {
		return errors.New("record is truncated")
	}
	if version < recordVersion1 || version > recordVersion {
		return fmt.Errorf("record has version %d, expected %d to %d", version, recordVersion1, recordVersion)
	}
	if recordType == recordMessage {
		if version == recordVersion1 && isNullifyMessage(input) {
			// It forbids a Finalize vote in term 0, and no party casts one any more.
			return nil
		}
		return c.replayMessage(input)
	}
	var clusterID protocol.Digest
	var party protocol.PartyID
	if !input.CopyBytes(clusterID[:]) || !input.ReadUint8((*uint8)(&party)) {
		return errors.New("record is truncated")
	}
	if clusterID != c.clusterID || party != c.self {
		return fmt.Errorf("record belongs to %s of cluster %s, expected %s of cluster %s", party, clusterID, c.self, c.clusterID)
	}
	r := &c.recovery
	r.forced = recordType == recordForce
	isValid := r.forced || recordType == recordRecovery &&
		r.readFlags(&input) && input.ReadUint64(&r.evidenceFloor) && (version != recordVersion1 || input.Skip(8))
	if !isValid || !input.Empty() {
		return fmt.Errorf("record of type %d and %d bytes is malformed", recordType, len(record))
	}
	return nil
}

func isNullifyMessage(data []byte) bool {
	return len(data) > messageHeaderSize && (data[1] == typeVote || data[1] == typeCertificate) && VoteKind(data[messageHeaderSize]) == Nullify
}

func (c *Core) replayMessage(data []byte) error {
	message, err := ParseMessage(data)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *Vote:
		if message.Signer == c.self {
			c.ownVotes = append(c.ownVotes, message)
		} else {
			c.peers[message.Signer].recordVote(message)
		}
	case *Certificate:
		if c.isNewCertificate(message.Subject) {
			c.storeCertificate(message)
		}
	case *BackfillBlock:
		if message.Block.View > c.chain.archivedView {
			c.chain.addBlock(message.Block, message.Block.ComputeDigest()).voted = true
		}
	default:
		return fmt.Errorf("record holds a message of unexpected type %T", message)
	}
	return nil
}
