package audit

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/verify/logclient"
)

const (
	stateFileName          = "audit.state"
	controlEntriesFileName = "control-entries"
)

// stateFormat also versions the spill files, which the state describes. Version 2 adds the flags of a record.
var (
	stateFormat             = durable.Format{Magic: "CUSTAUDT", Version: 2}
	stateFormatWithoutFlags = durable.Format{Magic: stateFormat.Magic, Version: 1}
)

// savedState is the audit's position after NextIndex entries. Checkpoint is empty before the first save.
type savedState struct {
	Checkpoint        string                   `json:"checkpoint"`
	NextIndex         uint64                   `json:"next_index"`
	TimestampMS       uint64                   `json:"timestamp_ms"`
	RequestCount      uint64                   `json:"request_count"`
	CancellationCount uint64                   `json:"cancellation_count"`
	HeadIndexes       []uint64                 `json:"head_indexes"` // by key number
	ControlEntries    extent                   `json:"control_entries"`
	FingerprintKey    [32]byte                 `json:"fingerprint_key"`
	Buckets           [bucketCount]savedBucket `json:"buckets"`
	// These describe the trusted prefix, and are absent after an audit of the whole log.
	FirstIndex       uint64 `json:"first_index,omitempty"`
	PrefixEntryCount int    `json:"prefix_entry_count,omitempty"`
	// LacksOldUUIDs means that version 1 has recorded the first entries, without flagOldUUID.
	LacksOldUUIDs bool `json:"lacks_old_uuids,omitempty"`
}

type savedBucket struct {
	extent
	UniqueCount int64 `json:"unique_count"`
}

func encodeControlEntry(entry []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(entry))), entry...)
}

// loadState restores the saved state, or initializes a new audit if there is none.
func (s *scanner) loadState() error {
	var state savedState
	body, err := durable.ReadDocument(s.directory.GetPath(stateFileName), stateFormat)
	if errors.Is(err, fs.ErrNotExist) {
		body, err = s.createState()
	} else if errors.Is(err, durable.ErrUnsupportedVersion) {
		if earlier, earlierErr := durable.ReadDocument(s.directory.GetPath(stateFileName), stateFormatWithoutFlags); earlierErr == nil {
			body, err, state.LacksOldUUIDs = earlier, nil, true
		}
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, &state); err != nil {
		return err
	}
	if state.Checkpoint != "" {
		if s.checkpoint, err = logclient.OpenSavedCheckpoint(s.checker.policy, []byte(state.Checkpoint)); err != nil {
			return fmt.Errorf("the state belongs to another policy: %w", err)
		}
	}

	s.nextIndex, s.prefixEntryCount = state.NextIndex, state.PrefixEntryCount
	s.lacksOldUUIDs = state.LacksOldUUIDs && state.NextIndex > 0
	s.controlEntries = &spillFile{path: s.directory.GetPath(controlEntriesFileName), written: state.ControlEntries}
	s.requestIDs = &idSet{key: state.FingerprintKey, tableRecords: maxTableRecords}
	for i, saved := range state.Buckets {
		s.requestIDs.buckets[i] = bucket{spillFile{path: s.directory.GetPath(fmt.Sprintf("ids-%02x", i)), written: saved.extent}, saved.UniqueCount}
	}
	if err := s.controlEntries.readWritten(func(input *bufio.Reader) error { return s.replayControlEntries(input, state.FirstIndex) }); err != nil {
		return err
	}
	if len(state.HeadIndexes) != len(s.checker.headIndexes) {
		return fmt.Errorf("the state has %d key heads for %d keys", len(state.HeadIndexes), len(s.checker.headIndexes))
	}
	s.checker.headIndexes = state.HeadIndexes
	s.checker.timestampMS, s.checker.requestCount, s.checker.cancellationCount = state.TimestampMS, state.RequestCount, state.CancellationCount
	return nil
}

// createState writes the state of a new audit before any spill file exists. So a spill file
// without a state shows the loss of a checkpoint, against which a fork would have shown.
func (s *scanner) createState() (body []byte, err error) {
	if _, err := os.Stat(s.directory.GetPath(controlEntriesFileName)); err == nil {
		return nil, fmt.Errorf("%s is missing although %s exists; restore it, or remove the state directory to audit from the start", stateFileName, controlEntriesFileName)
	}
	var state savedState
	rand.Read(state.FingerprintKey[:])
	if body, err = json.Marshal(&state); err != nil || s.isTemporary {
		return body, err
	}
	return body, durable.WriteDocument(s.directory.GetPath(stateFileName), stateFormat, body)
}

func (s *scanner) replayControlEntries(input *bufio.Reader, firstIndex uint64) error {
	for entryCount := 1; ; entryCount++ {
		var length uint16
		if err := binary.Read(input, binary.BigEndian, &length); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		entry := make([]byte, length)
		if _, err := io.ReadFull(input, entry); err != nil {
			return err
		}
		if s.checker.adoptPrefixKey(entry) {
			continue
		}
		// The index only initializes a key's head, which the caller overwrites.
		applyEntry := s.checker.applyEntry
		if entryCount <= s.prefixEntryCount {
			applyEntry = s.checker.applyPrefixEntry
		}
		if err := applyEntry(0, entry); err != nil {
			return err
		}
		if entryCount == s.prefixEntryCount {
			s.checker.endPrefix(firstIndex)
		}
	}
}

// saveState makes the spill files durable before the state that describes them.
// A crash in between leaves the old state, whose extents are still valid.
func (s *scanner) saveState() error {
	if s.isTemporary {
		return nil
	}
	err := s.controlEntries.flushBuffer(true)
	state := savedState{
		Checkpoint: string(s.checkpoint.Note), NextIndex: s.nextIndex, TimestampMS: s.checker.timestampMS,
		RequestCount: s.checker.requestCount, CancellationCount: s.checker.cancellationCount,
		ControlEntries: s.controlEntries.written, FingerprintKey: s.requestIDs.key,
		FirstIndex: s.checker.firstIndex, PrefixEntryCount: s.prefixEntryCount, HeadIndexes: s.checker.headIndexes, LacksOldUUIDs: s.lacksOldUUIDs,
	}
	for i := 0; i < bucketCount && err == nil; i++ {
		current := &s.requestIDs.buckets[i]
		err = current.file.flushBuffer(true)
		state.Buckets[i] = savedBucket{current.file.written, current.uniqueCount}
	}
	body, encodeErr := json.Marshal(&state)
	if err = errors.Join(err, encodeErr, durable.SyncDirectory(s.directory.GetPath("."))); err == nil {
		err = durable.WriteDocument(s.directory.GetPath(stateFileName), stateFormat, body)
	}
	if err != nil {
		return fmt.Errorf("save the audit's state: %w", err)
	}
	return nil
}
