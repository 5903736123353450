// Package entrycodec encodes the log entries of a job's result. Of an entry that an
// envelope has just logged, its submitter lacks only the index, the timestamp and the
// previous index, so a result has only those. Other entries are sent whole.
package entrycodec

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// typicalEntrySize sizes the buffer of the rebuilt entries.
const typicalEntrySize = 144

// EntryList has an index, an entry and a salt for each of a list of positions.
type EntryList struct {
	Indexes []uint64
	Entries [][]byte
	// Salts concatenates the salts. That of a cancellation is zero.
	Salts []byte
}

// GetSalt returns the salt of entry i.
func (l *EntryList) GetSalt(i int) []byte {
	return slices.Clip(l.Salts[i*protocol.SaltSize:][:protocol.SaltSize])
}

// EncodeEntries encodes list, whose entry i answers positions[i] of envelope.
func EncodeEntries(list EntryList, envelope *protocol.Envelope, positions []uint32) *wire.ResultEntries {
	encoded := &wire.ResultEntries{
		IndexDeltas:       make([]int64, len(positions)),
		PreviousDistances: make([]uint64, len(positions)),
		TimestampDeltas:   make([]int64, 0, len(positions)),
	}
	var lastIndex, lastTimestampMS uint64
	for i, position := range positions {
		index := list.Indexes[i]
		encoded.IndexDeltas[i], lastIndex = int64(index-lastIndex), index
		entry, err := receipt.ParseRequestEntry(list.Entries[i])
		// A retry has another salt, and another submitter can log a copy of the request first.
		isFromEnvelope := err == nil && envelope.Kind == protocol.KindRequests && entry.PreviousIndex < index &&
			string(entry.SubmitterID) == envelope.SubmitterID && bytes.HasPrefix(envelope.Requests[position].Opening, list.GetSalt(i))
		if isFromEnvelope {
			encoded.PreviousDistances[i] = index - entry.PreviousIndex
			encoded.TimestampDeltas = append(encoded.TimestampDeltas, int64(entry.TimestampMS-lastTimestampMS))
			lastTimestampMS = entry.TimestampMS
		} else {
			encoded.Entries = append(encoded.Entries, list.Entries[i])
			encoded.Salts = append(encoded.Salts, list.GetSalt(i)...)
		}
	}
	return encoded
}

// DecodeEntries reverses EncodeEntries. publicKeys has the key of each of positions,
// or is nil if no entry may be rebuilt. encoded is untrusted, so the caller must verify
// the inclusion of every entry, and that it answers its request.
func DecodeEntries(encoded *wire.ResultEntries, envelope *protocol.Envelope, positions []uint32, publicKeys [][32]byte) (EntryList, error) {
	if err := checkCounts(encoded, len(positions), envelope.Kind == protocol.KindRequests && publicKeys != nil); err != nil {
		return EntryList{}, err
	}
	list := EntryList{
		Indexes: make([]uint64, len(positions)),
		Entries: make([][]byte, len(positions)),
		Salts:   make([]byte, 0, len(positions)*protocol.SaltSize),
	}
	whole, timestampDeltas := EntryList{Entries: encoded.GetEntries(), Salts: encoded.GetSalts()}, encoded.GetTimestampDeltas()
	buffer, submitterID := make([]byte, 0, len(timestampDeltas)*typicalEntrySize), []byte(envelope.SubmitterID)
	var index, timestampMS uint64
	wholeCount := 0
	for i, position := range positions {
		index += uint64(encoded.IndexDeltas[i])
		list.Indexes[i] = index
		if encoded.PreviousDistances[i] == 0 {
			list.Entries[i], list.Salts = whole.Entries[wholeCount], append(list.Salts, whole.GetSalt(wholeCount)...)
			wholeCount++
			continue
		}
		timestampMS += uint64(timestampDeltas[i-wholeCount])
		request := &envelope.Requests[position]
		entry := receipt.RequestEntry{
			TimestampMS:   timestampMS,
			PreviousIndex: index - encoded.PreviousDistances[i],
			PublicKey:     publicKeys[i],
			Commitment:    envelope.GetCommitment(int(position)),
			KeyID:         request.KeyID,
			RequestID:     request.ID,
			SubmitterID:   submitterID,
		}
		start := len(buffer)
		buffer = entry.Append(buffer)
		list.Entries[i], list.Salts = slices.Clip(buffer[start:]), append(list.Salts, request.Opening[:protocol.SaltSize]...)
	}
	return list, nil
}

func checkCounts(encoded *wire.ResultEntries, positionCount int, canRebuild bool) error {
	distances := encoded.GetPreviousDistances()
	if len(encoded.GetIndexDeltas()) != positionCount || len(distances) != positionCount {
		return fmt.Errorf("result has %d indexes and %d previous indexes for %d positions", len(encoded.GetIndexDeltas()), len(distances), positionCount)
	}
	wholeCount := 0
	for _, distance := range distances {
		if distance == 0 {
			wholeCount++
		}
	}
	if wholeCount < positionCount && !canRebuild {
		return fmt.Errorf("result has %d whole entries, expected %d", wholeCount, positionCount)
	}
	entryCount, saltSize, timestampCount := len(encoded.GetEntries()), len(encoded.GetSalts()), len(encoded.GetTimestampDeltas())
	if entryCount != wholeCount || saltSize != wholeCount*protocol.SaltSize || timestampCount != positionCount-wholeCount {
		return fmt.Errorf("result has %d entries, %d salt bytes and %d timestamps, expected %d whole entries among %d",
			entryCount, saltSize, timestampCount, wholeCount, positionCount)
	}
	return nil
}
