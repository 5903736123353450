package spool

import (
	"encoding/binary"
	"fmt"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// A record is recordMarker (1), the envelope's not_after (8), its digest (32) and its
// frame. The header lets a start skip the applied envelopes, which are almost all,
// without decoding them. A record of version 1 is only a frame, whose first byte is
// never recordMarker.
const (
	recordMarker     = 0
	recordHeaderSize = 1 + 8 + len(protocol.Digest{})
)

type record struct {
	notAfterMS uint64
	digest     protocol.Digest
	frame      []byte
}

func appendRecord(data []byte, envelope *protocol.Envelope) []byte {
	data = append(data, recordMarker)
	data = binary.BigEndian.AppendUint64(data, envelope.NotAfterMS)
	data = append(data, envelope.Digest[:]...)
	return append(data, envelope.Frame...)
}

// parseRecord returns a record whose frame is a part of data.
func parseRecord(data []byte) (record, error) {
	if len(data) > recordHeaderSize && data[0] == recordMarker {
		return record{notAfterMS: binary.BigEndian.Uint64(data[1:]), digest: protocol.Digest(data[1+8:]), frame: data[recordHeaderSize:]}, nil
	}
	envelope, err := protocol.ParseFrame(data)
	if err != nil {
		return record{}, err
	}
	return record{notAfterMS: envelope.NotAfterMS, digest: envelope.Digest, frame: data}, nil
}

// readRecords returns the records of the segment at path.
func readRecords(path string) ([]record, error) {
	log, encoded, err := durable.OpenRecordLog(path)
	if err != nil {
		return nil, err
	}
	if err := log.Close(); err != nil {
		return nil, err
	}
	records := make([]record, len(encoded))
	for index, data := range encoded {
		if records[index], err = parseRecord(data); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return records, nil
}
